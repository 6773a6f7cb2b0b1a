//! A task's first process, from its birth to its `exec`: its descriptors, environment and privileges.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    ffi::{CString, c_char},
    fs::File,
    io::{self, PipeReader, Read, Write},
    os::fd::{AsRawFd, BorrowedFd, RawFd},
    ptr,
    sync::atomic::{AtomicI32, Ordering},
};

use rustix::{
    path::Arg,
    process::{Resource, Rlimit, getrlimit, setrlimit},
    thread::CapabilitiesSecureBits,
};

use super::{
    root::{MOUNT_POINT, outside},
    spawner::Pass,
};
use crate::{SCRATCH, Spec, error::Context};

const ENVIRONMENT: [(&str, &str); 4] =
    [("PATH", "/usr/local/bin:/usr/bin:/bin"), ("HOME", SCRATCH), ("LC_ALL", "C"), ("TZ", "UTC")];

/// Java compiles on a thread of its own, which gets no turn while a hot loop runs. This makes the
/// loop wait for the compiler.
const PINNED_ENVIRONMENT: (&str, &str) = ("JAVA_TOOL_OPTIONS", "-Xbatch");

/// Programs can read these, and the stack's decides where memory is mapped, so they are the same
/// on every host.
const RESOURCE_LIMITS: [(Resource, u64); 8] = [
    (Resource::Stack, 8 << 20),
    (Resource::Core, 0),
    (Resource::Memlock, 64 << 10),
    (Resource::Sigpending, 4096),
    (Resource::Nofile, 4096),
    (Resource::Msgqueue, 0),
    (Resource::Nice, 0),
    (Resource::Rtprio, 0),
];
/// Only a backstop against a fork bomb. It cannot follow the task's own limit, which a rerun loosens.
const PROCESSES_MAX: u64 = 8192;
/// A task would see these as errors, so it has none of them.
const LIFTED_LIMITS: [Resource; 7] = [
    Resource::As,
    Resource::Cpu,
    Resource::Data,
    Resource::Fsize,
    Resource::Locks,
    Resource::Rss,
    Resource::Rttime,
];

/// Fails if the worker was started with a hard limit that its tasks would run into.
pub(crate) fn check_no_limit_is_inherited() -> io::Result<()> {
    match LIFTED_LIMITS.into_iter().find(|&resource| getrlimit(resource).maximum.is_some()) {
        Some(resource) => Err(io::Error::other(format!(
            "tasks would inherit a hard `ulimit` ({resource:?}); start the worker without it"
        ))),
        None => Ok(()),
    }
}

/// Sets, once, what every task inherits from the launcher.
pub(super) fn prepare_inheritance() -> io::Result<()> {
    for signal in 1..=libc::SIGRTMAX() {
        // SAFETY: the default action runs none of our code.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
    // With these, `exec` takes all capabilities away, although the user is root in the namespace.
    let bits = CapabilitiesSecureBits::NO_ROOT | CapabilitiesSecureBits::NO_ROOT_LOCKED;
    rustix::thread::set_capabilities_secure_bits(bits).context("give up root's privileges")?;
    Ok(rustix::thread::set_no_new_privs(true)?)
}

/// All that a task's first process needs before its `exec`. That process shares the launcher's
/// memory and may be killed at any moment, so it only reads this, and allocates nothing.
pub(crate) struct Child {
    program: String,
    /// Where the program may be.
    candidates: Vec<CString>,
    arguments: Strings,
    variables: Strings,
    stdin: File,
    stdout: File,
    stderr: RawFd,
    processes_max: u64,
    personality: Option<u64>,
    gate: Option<PipeReader>,
    /// Why the program did not start, or 0.
    errno: AtomicI32,
}

/// A list for `execve`.
struct Strings {
    pointers: Vec<*const c_char>,
    _strings: Vec<CString>,
}

impl Strings {
    fn new(strings: Vec<CString>) -> Self {
        let pointers = strings.iter().map(|string| string.as_ptr()).chain([ptr::null()]).collect();
        Self { pointers, _strings: strings }
    }
}

impl Child {
    /// `stderr` must stay open until the process has started.
    pub(crate) fn new(spec: &Spec, stderr: &File) -> io::Result<Self> {
        let mut environment = BTreeMap::from(ENVIRONMENT);
        environment.extend(spec.pins.as_ref().map(|_| PINNED_ENVIRONMENT));
        environment.extend(spec.environment.iter().map(|(name, value)| (&name[..], &value[..])));
        let program = spec.command.first().cloned().unwrap_or_default();
        let candidates = if program.contains('/') || program.is_empty() {
            c_strings([program.clone()])
        } else {
            c_strings(environment["PATH"].split(':').map(|folder| format!("{folder}/{program}")))
        };
        let arguments = c_strings(spec.command.iter().cloned());
        let variables = c_strings(environment.iter().map(|(name, it)| format!("{name}={it}")));
        let has_null_byte = candidates.is_none() || arguments.is_none() || variables.is_none();
        let stdout = spec.stdout.clone().unwrap_or_else(|| outside("/dev/null"));
        Ok(Self {
            program,
            candidates: candidates.unwrap_or_default(),
            arguments: Strings::new(arguments.unwrap_or_default()),
            variables: Strings::new(variables.unwrap_or_default()),
            stdin: File::open(outside("/dev/null"))?,
            stdout: File::create(&stdout).context(format_args!("create {}", stdout.display()))?,
            stderr: stderr.as_raw_fd(),
            processes_max: match spec.pins {
                Some(_) => PROCESSES_MAX,
                None => u64::from(spec.limits.processes) * 2 + 2048,
            },
            personality: None,
            gate: None,
            errno: AtomicI32::new(if has_null_byte { libc::EINVAL } else { 0 }),
        })
    }

    /// Has the process take this personality, and wait for a byte from `gate` before its `exec`.
    pub(crate) fn traced(self, personality: u64, gate: PipeReader) -> Self {
        Self { personality: Some(personality), gate: Some(gate), ..self }
    }

    /// Runs in the new process, which exits with 127 if the program cannot be started.
    pub(super) fn become_program(&self, pass: Pass) -> ! {
        // Passed first, so that the tracer finds the process whatever becomes of it.
        let passed = self.gate.as_ref().map_or(Ok(()), |mut gate| gate.read_exact(&mut [0]));
        if self.errno.load(Ordering::Relaxed) == 0 {
            let Err(error) = passed.and_then(|()| self.confine(pass)).and_then(|()| self.exec());
            self.errno.store(error.raw_os_error().unwrap_or(libc::EIO), Ordering::Relaxed);
        }
        // SAFETY: there is nothing of its own to clean up.
        unsafe { libc::_exit(127) }
    }

    pub(super) fn explain_failure(&self, mut stderr: &File) {
        let why = match self.errno.load(Ordering::Relaxed) {
            0 => return,
            libc::ENOENT => {
                "it, or its interpreter, is not in the task's program or runtime".into()
            }
            errno => io::Error::from_raw_os_error(errno).to_string(),
        };
        let _ = writeln!(stderr, "regrow: cannot run `{}`: {why}", self.program);
    }

    /// The launcher's other descriptors close at `exec`.
    fn confine(&self, pass: Pass) -> io::Result<()> {
        rustix::stdio::dup2_stdin(&self.stdin)?;
        rustix::stdio::dup2_stdout(&self.stdout)?;
        // SAFETY: this process has its own copy of the descriptor, which nothing closes.
        rustix::stdio::dup2_stderr(unsafe { BorrowedFd::borrow_raw(self.stderr) })?;
        // Or `kill(0, ...)` would reach the launcher's other half.
        rustix::process::setpgid(None, None)?;
        // Leaving this root takes a capability, and the kernel gives no new user namespace to a
        // process that is in one.
        for (call, path) in [(libc::SYS_chroot, MOUNT_POINT), (libc::SYS_chdir, SCRATCH)] {
            // SAFETY: the call only reads the path. One this short is copied to the stack.
            path.into_with_c_str(|path| Ok(unsafe { pass.call(call, path.as_ptr() as u64) }))??;
        }
        if let Some(personality) = self.personality {
            // SAFETY: takes a plain value.
            unsafe { pass.call(libc::SYS_personality, personality) }?;
        }
        for resource in LIFTED_LIMITS {
            let maximum = getrlimit(resource).maximum;
            setrlimit(resource, Rlimit { current: maximum, maximum })?;
        }
        let processes = (Resource::Nproc, self.processes_max);
        for (resource, wanted) in RESOURCE_LIMITS.into_iter().chain([processes]) {
            let most = getrlimit(resource).maximum;
            let current = Some(most.map_or(wanted, |most| most.min(wanted)));
            let maximum = if resource == Resource::Stack { most } else { current };
            setrlimit(resource, Rlimit { current, maximum })?;
        }
        super::watch::unblock_signals()
    }

    fn exec(&self) -> io::Result<Infallible> {
        let [arguments, variables] = [&self.arguments, &self.variables].map(|it| &it.pointers);
        for path in &self.candidates {
            // SAFETY: both lists end with a null pointer, and their strings are still alive.
            unsafe { libc::execve(path.as_ptr(), arguments.as_ptr(), variables.as_ptr()) };
            let error = io::Error::last_os_error();
            if error.kind() != io::ErrorKind::NotFound {
                return Err(error);
            }
        }
        Err(io::Error::from_raw_os_error(libc::ENOENT))
    }
}

/// `None` if one has a null byte.
fn c_strings(strings: impl IntoIterator<Item = String>) -> Option<Vec<CString>> {
    strings.into_iter().map(|string| CString::new(string).ok()).collect()
}
