//! The caller's side: starts launchers, keeps them for reuse, and steers a running task.

use std::{
    io,
    os::{
        fd::OwnedFd,
        unix::{net::UnixStream, process::CommandExt},
    },
    path::{Component, Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

use regrow_core::ByteCount;

use crate::{
    Error, Exit, Spec,
    error::Context,
    launcher,
    wire::{self, News, Ready, Request, Shape},
};

/// Launchers kept by one sandbox. Each is two idle processes and a few mounts.
const LAUNCHERS_KEPT: usize = 4;
/// How long a launcher may take over something that it should do at once.
const PATIENCE: Duration = Duration::from_secs(60);

/// What the operator allows.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// Host folders that a [`Spec::runtime`] may name, whole or in part.
    pub runtime: Vec<PathBuf>,
    /// What no task may see, such as the token and the worker's folder. [`Sandbox::start`] fails
    /// if one is inside a runtime folder or the system's.
    pub secrets: Vec<PathBuf>,
}

/// Runs one task at a time. Its tasks die when it is dropped, or when this process dies.
#[derive(Debug)]
pub struct Sandbox {
    config: Config,
    /// The one used last comes last.
    launchers: Vec<Launcher>,
}

impl Sandbox {
    /// Checks the configuration, and that this host can run tasks at all.
    pub fn start(config: Config) -> Result<Self, Error> {
        let real = |path: &PathBuf| path.canonicalize().unwrap_or_else(|_| path.clone());
        for folder in config.runtime.iter().chain(&launcher::system_runtime(Path::new("/"))) {
            let shown = config.secrets.iter().find(|secret| real(secret).starts_with(real(folder)));
            if let Some(secret) = shown {
                let (folder, secret) = (folder.clone(), secret.clone());
                return Err(Error::RuntimeShowsSecret { folder, secret });
            }
        }
        Ok(Self { config, launchers: vec![Launcher::start(Shape::default())?] })
    }

    /// Starts a task, and returns without waiting for it.
    pub fn spawn(&mut self, spec: &Spec) -> Result<Running<'_>, Error> {
        let shape = Shape {
            pinned: spec.pins.is_some(),
            runtime: spec.runtime.clone(),
            restored_runtime: spec.restored_runtime.clone(),
        };
        self.launchers.retain(Launcher::is_idle);
        let launcher = match self.launchers.iter().position(|kept| kept.shape == shape) {
            Some(index) => self.launchers.remove(index),
            None => {
                self.check_allowed(&shape)?;
                Launcher::start(shape)?
            }
        };
        if self.launchers.len() == LAUNCHERS_KEPT {
            self.launchers.remove(0);
        }
        let launcher = self.launchers.push_mut(launcher);
        launcher.busy = true;
        wire::send(&launcher.socket, &Request::Run(Box::new(spec.clone())))
            .context("reach the launcher")?;
        Ok(Running { launcher, wanted_room: None })
    }

    /// Runs a task to its end.
    pub fn run(&mut self, spec: &Spec) -> Result<Exit, Error> {
        self.spawn(spec)?.wait()
    }

    fn check_allowed(&self, shape: &Shape) -> Result<(), Error> {
        // A symbolic link inside an allowed folder must not lead a mount out of it.
        let is_inside = |folder: &Path, allowed: &Path| match folder.canonicalize() {
            Ok(real) => allowed.canonicalize().is_ok_and(|allowed| real.starts_with(allowed)),
            Err(_) => folder.starts_with(allowed),
        };
        for folder in &shape.runtime {
            let is_plain = folder.is_absolute()
                && folder.components().all(|part| part != Component::ParentDir);
            let is_allowed = shape.restored_runtime.is_some()
                || self.config.runtime.iter().any(|allowed| is_inside(folder, allowed));
            if !is_plain || !is_allowed {
                return Err(Error::RuntimeNotAllowed(folder.clone()));
            }
        }
        Ok(())
    }
}

/// A task that has been started. Dropping it kills the task and waits until it is gone.
#[derive(Debug)]
pub struct Running<'sandbox> {
    launcher: &'sandbox mut Launcher,
    wanted_room: Option<ByteCount>,
}

impl Running<'_> {
    /// Waits for the end, which the task's time limit bounds unless it is paused.
    pub fn wait(mut self) -> Result<Exit, Error> {
        loop {
            if let Some(exit) = self.wait_for(PATIENCE)? {
                return Ok(exit);
            }
            self.grant_room();
        }
    }

    /// Waits for the end, or until the task wants room, or for at most `patience`. The end is
    /// returned only once.
    pub fn wait_for(&mut self, patience: Duration) -> Result<Option<Exit>, Error> {
        if !self.launcher.busy {
            return Err(Error::Host("the task has already ended".into()));
        }
        if !wire::is_readable(&self.launcher.socket, patience)? {
            return Ok(None);
        }
        match wire::receive(&self.launcher.socket).context("hear the launcher")? {
            News::WantsRoom(bytes) => {
                self.wanted_room = Some(bytes);
                Ok(None)
            }
            News::Ended(ended) => {
                self.launcher.busy = false;
                ended.map(Some).map_err(Error::Host)
            }
        }
    }

    /// What the task is about to write beyond its [`Spec::room`], if waiting has found it so. It is
    /// as if paused until [`Self::grant_room`].
    pub fn wanted_room(&self) -> Option<ByteCount> {
        self.wanted_room
    }

    /// Lets the write of [`Self::wanted_room`] go ahead, if there is one.
    pub fn grant_room(&mut self) {
        if self.wanted_room.take().is_some() {
            self.tell(&Request::GrantRoom);
        }
    }

    /// Ends the task. Waiting then gives [`crate::Status::Killed`], unless it had ended already.
    pub fn kill(&mut self) {
        self.tell(&Request::Kill);
    }

    /// Stops the task, and the clock of its run time and time limit, within moments.
    pub fn pause(&mut self) {
        self.tell(&Request::Pause);
    }

    /// Undoes [`Self::pause`].
    pub fn resume(&mut self) {
        self.tell(&Request::Resume);
    }

    fn tell(&self, request: &Request) {
        // A launcher that is gone has taken its task along, and waiting reports that.
        let _ = wire::send(&self.launcher.socket, request);
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        if self.launcher.busy {
            self.kill();
            self.wanted_room = None;
            // It may have asked for room just before it was killed.
            if self.wait_for(PATIENCE).is_ok() && self.wanted_room.is_some() {
                let _ = self.wait_for(PATIENCE);
            }
        }
    }
}

#[derive(Debug)]
struct Launcher {
    shape: Shape,
    socket: UnixStream,
    process: Child,
    busy: bool,
}

impl Launcher {
    fn start(shape: Shape) -> Result<Self, Error> {
        let (socket, theirs) = UnixStream::pair()?;
        socket.set_read_timeout(Some(PATIENCE))?;
        socket.set_write_timeout(Some(PATIENCE))?;
        let process = Command::new("/proc/self/exe")
            .arg0(launcher::name())
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            .process_group(0)
            .spawn()
            .context("start the launcher")?;
        let launcher = Self { shape, socket, process, busy: false };
        wire::send(&launcher.socket, &launcher.shape).context("reach the launcher")?;
        let ready: io::Result<Ready> = wire::receive(&launcher.socket);
        ready.context("hear the launcher")?.map_err(Error::Host)?;
        Ok(launcher)
    }

    /// An idle launcher says nothing, so one that can be read from has died.
    fn is_idle(&self) -> bool {
        !self.busy && matches!(wire::is_readable(&self.socket, Duration::ZERO), Ok(false))
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        // Asked this way, an idle launcher reaps its other half and leaves no zombie.
        let _ = self.socket.shutdown(std::net::Shutdown::Write);
        if self.busy || !matches!(wire::is_readable(&self.socket, PATIENCE), Ok(true)) {
            let _ = self.process.kill();
        }
        let _ = self.process.wait();
    }
}
