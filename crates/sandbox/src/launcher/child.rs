//! A task's first process, from `fork` to `exec`: its descriptors, environment and privileges.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    ffi::CString,
    fs::File,
    io::{self, Write},
    ptr,
};

use rustix::{
    process::{Resource, Rlimit, getrlimit, setrlimit},
    thread::CapabilitiesSecureBits,
};

use super::root::{MOUNT_POINT, outside};
use crate::{
    SCRATCH, Spec,
    error::{Context, checked},
};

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

/// Starts the task's first process, which calls `before_exec` last, and returns its id.
pub(crate) fn spawn(
    spec: &Spec,
    stderr: &File,
    before_exec: impl FnOnce() -> io::Result<()>,
) -> io::Result<i32> {
    let stdin = File::open(outside("/dev/null"))?;
    let stdout = spec.stdout.clone().unwrap_or_else(|| outside("/dev/null"));
    let stdout = File::create(&stdout).context(format_args!("create {}", stdout.display()))?;
    // SAFETY: the launcher has one thread, so its child may do anything.
    let process = checked(unsafe { libc::fork() }).context("start a process")?;
    if process != 0 {
        return Ok(process as i32);
    }
    let Err(error) =
        confine(spec, [&stdin, &stdout, stderr]).and_then(|()| exec(spec, before_exec));
    let program = spec.command.first().map_or("", String::as_str);
    let _ = writeln!(&*stderr, "regrow: cannot run `{program}`: {error}");
    // SAFETY: the child must not return into the launcher's loop.
    unsafe { libc::_exit(127) }
}

/// The launcher's other descriptors close at `exec`.
fn confine(spec: &Spec, [stdin, stdout, stderr]: [&File; 3]) -> io::Result<()> {
    rustix::stdio::dup2_stdin(stdin)?;
    rustix::stdio::dup2_stdout(stdout)?;
    rustix::stdio::dup2_stderr(stderr)?;
    // Or `kill(0, ...)` would reach the launcher's other half.
    rustix::process::setpgid(None, None)?;
    // Leaving this root takes a capability, and the kernel gives no new user namespace to a
    // process that is in one.
    rustix::process::chroot(MOUNT_POINT)?;
    rustix::process::chdir(SCRATCH)?;
    for resource in LIFTED_LIMITS {
        let maximum = getrlimit(resource).maximum;
        setrlimit(resource, Rlimit { current: maximum, maximum })?;
    }
    let processes = match spec.pins {
        Some(_) => (Resource::Nproc, PROCESSES_MAX),
        None => (Resource::Nproc, u64::from(spec.limits.processes) * 2 + 2048),
    };
    for (resource, wanted) in RESOURCE_LIMITS.into_iter().chain([processes]) {
        let most = getrlimit(resource).maximum;
        let current = Some(most.map_or(wanted, |most| most.min(wanted)));
        let maximum = if resource == Resource::Stack { most } else { current };
        setrlimit(resource, Rlimit { current, maximum })?;
    }
    super::watch::unblock_signals()
}

fn exec(spec: &Spec, before_exec: impl FnOnce() -> io::Result<()>) -> io::Result<Infallible> {
    let mut environment = BTreeMap::from(ENVIRONMENT);
    environment.extend(spec.pins.as_ref().map(|_| PINNED_ENVIRONMENT));
    environment.extend(spec.environment.iter().map(|(name, value)| (&name[..], &value[..])));
    let program = spec.command.first().ok_or_else(|| io::Error::other("the command is empty"))?;
    let candidates = if program.contains('/') {
        c_strings([program.clone()])?
    } else {
        c_strings(environment["PATH"].split(':').map(|folder| format!("{folder}/{program}")))?
    };
    let arguments = c_strings(spec.command.iter().cloned())?;
    let variables = c_strings(environment.iter().map(|(name, value)| format!("{name}={value}")))?;
    let pointers = |strings: &[CString]| -> Vec<_> {
        strings.iter().map(|string| string.as_ptr()).chain([ptr::null()]).collect()
    };
    let (argument_pointers, variable_pointers) = (pointers(&arguments), pointers(&variables));
    before_exec()?;
    for path in &candidates {
        // SAFETY: both lists end with a null pointer, and their strings are still alive.
        unsafe {
            libc::execve(path.as_ptr(), argument_pointers.as_ptr(), variable_pointers.as_ptr())
        };
        let error = io::Error::last_os_error();
        if error.kind() != io::ErrorKind::NotFound {
            return Err(error);
        }
    }
    Err(io::Error::other("it, or its interpreter, is not in the task's program or runtime"))
}

fn c_strings(strings: impl IntoIterator<Item = String>) -> io::Result<Vec<CString>> {
    strings.into_iter().map(|string| Ok(CString::new(string)?)).collect()
}
