//! One machine of the testbed, and the process on it. Faults overlap, so every call is harmless when
//! what it asks for is so already.

use std::{
    cell::{Cell, RefCell},
    fs::{self, File},
    os::unix::process::{CommandExt, ExitStatusExt},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

use super::{
    RACKS,
    disk::Disk,
    network::Port,
    proxy::{Proxy, Tampering},
};
use crate::history::{Promise, Recorder};

const PUBLIC_PORT: u16 = 7000;
const PROXIED_PORT: u16 = 7001;

/// What a host is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Role {
    Coordinator,
    Durable,
    Worker,
    Client,
    Gateway,
    /// A client that goes through S3 or Python.
    Bridged,
}

impl Role {
    /// Whether it is part of the store.
    pub fn is_node(self) -> bool {
        !matches!(self, Self::Client | Self::Bridged)
    }

    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Coordinator => "coordinator",
            Self::Durable => "durable",
            Self::Worker => "worker",
            Self::Client => "client",
            Self::Gateway => "gateway",
            Self::Bridged => "bridged",
        }
    }
}

/// Gives a process's arguments from the number of processes that the host had before it.
type Arguments = Box<dyn Fn(u64) -> Vec<String>>;

/// One machine.
pub struct Host {
    /// Such as `worker-2`.
    pub name: String,
    /// What it is for.
    pub role: Role,
    /// Counts the hosts of its role.
    pub(super) number: usize,
    /// Its rack.
    pub rack: usize,
    /// Its disk.
    pub disk: Disk,
    pub(super) port: Port,
    /// Zero while it has no process.
    pub(super) pid: Arc<AtomicU32>,
    proxy: Option<Proxy>,
    log: PathBuf,
    recorder: Arc<Recorder>,
    program: RefCell<Option<(PathBuf, Arguments)>>,
    process: RefCell<Option<Child>>,
    lives: Cell<u64>,
    is_disk_full: Cell<bool>,
    /// Whether the process has met a full disk, and so may stop with an error.
    may_stop: Cell<bool>,
}

impl Host {
    pub(super) fn new(
        role: Role,
        number: usize,
        port: Port,
        dir: &Path,
        recorder: Arc<Recorder>,
    ) -> Result<Self> {
        let name = format!("{}-{number}", role.name());
        let carries_files = matches!(role, Role::Worker | Role::Durable);
        let proxy = carries_files.then(|| Proxy::start(&port, PUBLIC_PORT, PROXIED_PORT));
        Ok(Self {
            role,
            number,
            rack: number % RACKS,
            disk: Disk::mount(dir.join(&name))?,
            pid: Arc::default(),
            proxy: proxy.transpose()?,
            port,
            log: dir.join(&name).with_extension("log"),
            name,
            recorder,
            program: RefCell::default(),
            process: RefCell::default(),
            lives: Cell::default(),
            is_disk_full: Cell::default(),
            may_stop: Cell::default(),
        })
    }

    /// Where others reach it.
    pub fn address(&self) -> String {
        format!("{}:{PUBLIC_PORT}", self.port.address)
    }

    pub(super) fn listen(&self) -> String {
        self.proxy.as_ref().map_or_else(|| self.address(), |_| format!("127.0.0.1:{PROXIED_PORT}"))
    }

    pub(super) fn pid(&self) -> Option<u32> {
        self.process.borrow().as_ref().map(Child::id)
    }

    /// Says what the host runs from now on, and starts it.
    pub fn assign(
        &self,
        program: &Path,
        arguments: impl Fn(u64) -> Vec<String> + 'static,
    ) -> Result<()> {
        self.program.replace(Some((program.to_owned(), Box::new(arguments))));
        self.start()
    }

    /// Starts its process unless that is running.
    pub fn start(&self) -> Result<()> {
        self.notice_exit()?;
        let (None, Some((program, arguments))) = (self.pid(), &*self.program.borrow()) else {
            return Ok(());
        };
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(program);
        command.args(arguments(self.lives.replace(self.lives.get() + 1)));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.port.confine(&mut command);
        // SAFETY: one system call, which neither allocates nor takes a lock.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let process = command.spawn().with_context(|| format!("cannot run {program:?}"))?;
        self.pid.store(process.id(), Ordering::Relaxed);
        self.process.replace(Some(process));
        self.may_stop.set(self.is_disk_full.get());
        Ok(())
    }

    /// Kills the processes of all `hosts` at once, and waits until they are gone.
    pub fn kill(hosts: &[&Self]) -> Result<()> {
        hosts.iter().try_for_each(|host| host.notice_exit())?;
        hosts.iter().try_for_each(|host| host.signal(Signal::KILL))?;
        for host in hosts {
            let status = host.take_process().map(|mut process| process.wait()).transpose()?;
            if let Some(status) = status.filter(|it| it.signal() != Some(Signal::KILL.as_raw())) {
                host.judge_exit(status);
            }
        }
        Ok(())
    }

    /// Sends a signal to its process, if it has one.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        let pid = self.process.borrow().as_ref().map(Pid::from_child);
        Ok(pid.map_or(Ok(()), |pid| kill_process(pid, signal))?)
    }

    /// Sets what happens to the file bytes that pass its port.
    pub fn tamper(&self, tampering: Option<Tampering>) {
        self.proxy.iter().for_each(|proxy| proxy.set(tampering));
    }

    /// Fills its disk, or makes room on it again.
    pub fn set_disk_full(&self, is_full: bool) -> Result<()> {
        self.is_disk_full.set(is_full);
        self.may_stop.set(true);
        if is_full { self.disk.fill() } else { self.disk.make_room() }
    }

    /// Reports each panic in its log.
    pub fn report_panics(&self) -> Result<()> {
        let log = if self.log.exists() { fs::read(&self.log)? } else { Vec::new() };
        let log = String::from_utf8_lossy(&log);
        for (at, _) in log.match_indices("panicked at") {
            let what = log[at..].lines().take(2).collect::<Vec<_>>().join(" ");
            self.recorder.report(Promise::NoCrash.broken(format!("{} {what}", self.name)));
        }
        Ok(())
    }

    fn take_process(&self) -> Option<Child> {
        self.pid.store(0, Ordering::Relaxed);
        self.process.take()
    }

    fn notice_exit(&self) -> Result<()> {
        let status = self.process.borrow_mut().as_mut().map(Child::try_wait).transpose()?;
        if let Some(status) = status.flatten() {
            self.take_process();
            self.judge_exit(status);
        }
        Ok(())
    }

    fn judge_exit(&self, status: ExitStatus) {
        if !(self.may_stop.get() && status.code().is_some()) {
            let what = format!("{} ended by itself ({status}); see {:?}", self.name, self.log);
            self.recorder.report(Promise::NoCrash.broken(what));
        }
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        let _ = Self::kill(&[self]);
    }
}
