//! What to run, and how it ended.

use std::{collections::BTreeMap, fmt, path::PathBuf, time::Duration};

use regrow_core::ByteCount;
use serde::{Deserialize, Serialize};

use crate::{Limits, Pins, RuntimeUse};

/// Where a task sees [`Spec::inputs`].
pub const INPUTS: &str = "/in";
/// Where a task sees [`Spec::outputs`].
pub const OUTPUTS: &str = "/out";
/// Where a task sees [`Spec::scratch`]. It is also its home and its working folder.
pub const SCRATCH: &str = "/tmp";
/// Where a task sees [`Spec::program`].
pub const PROGRAM: &str = "/program";

/// One run of one command. Start from [`Spec::new`]. All host paths are absolute.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Spec {
    /// The program and its arguments. A program with no `/` is looked up in the task's `PATH`.
    pub command: Vec<String>,
    /// Variables beside the fixed ones, such as `PATH` and `HOME`, which they may replace.
    pub environment: BTreeMap<String, String>,
    /// The host folder seen read-only at [`INPUTS`].
    pub inputs: PathBuf,
    /// The host folder seen writable at [`OUTPUTS`].
    pub outputs: PathBuf,
    /// The host folder seen writable at [`SCRATCH`].
    pub scratch: PathBuf,
    /// The host folder seen read-only at [`PROGRAM`].
    pub program: Option<PathBuf>,
    /// A host file to create for standard output, which is otherwise discarded.
    pub stdout: Option<PathBuf>,
    /// Host folders seen read-only at their own paths, beside the system's. Each must be in one
    /// of [`crate::Config::runtime`].
    pub runtime: Vec<PathBuf>,
    /// A folder made by [`crate::RuntimeManifest::restore`], to use in place of the host's
    /// runtime. [`Self::runtime`] must be as in the first run.
    pub restored_runtime: Option<PathBuf>,
    /// What it may use.
    pub limits: Limits,
    /// With `None` the task is shut off but not repeatable, and runs with no tracer.
    pub pins: Option<Pins>,
    /// What a pinned task's large writes may add to its files before it must ask for room: see
    /// [`crate::Running::wanted_room`]. With `None` it never asks.
    pub room: Option<ByteCount>,
}

impl Spec {
    /// A run with default limits, no pins, and only the system's runtime.
    pub fn new(
        command: impl IntoIterator<Item = impl Into<String>>,
        inputs: impl Into<PathBuf>,
        outputs: impl Into<PathBuf>,
        scratch: impl Into<PathBuf>,
    ) -> Self {
        Self {
            command: command.into_iter().map(Into::into).collect(),
            environment: BTreeMap::new(),
            inputs: inputs.into(),
            outputs: outputs.into(),
            scratch: scratch.into(),
            program: None,
            stdout: None,
            runtime: Vec::new(),
            restored_runtime: None,
            limits: Limits::default(),
            pins: None,
            room: None,
        }
    }
}

/// How a run ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Exit {
    /// Why it ended.
    pub status: Status,
    /// Wall time, without the time for which it was paused.
    pub run_time: Duration,
    /// The last 8 KiB of its standard error.
    pub stderr: String,
    /// What it saw of the runtime. Empty unless it was pinned.
    pub runtime: RuntimeUse,
}

/// Why a run ended. As text it completes the sentence "the task ...".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// Its first process exited with this code: 127 if the program could not be started.
    Exited(i32),
    /// Its first process died of this signal.
    Signalled(i32),
    /// The sandbox ended it.
    Limit(Limit),
    /// [`crate::Running::kill`] ended it.
    Killed,
}

/// Why the sandbox ended a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    /// [`Limits::time`].
    Time,
    /// [`Limits::heap`].
    Heap,
    /// [`Limits::processes`].
    Processes,
    /// A thread waited for another in a loop with no system call, so the other could never run.
    SpinWait,
    /// Every thread waited for another.
    Deadlock,
}

impl Status {
    /// Whether the outputs may be used.
    pub fn is_success(self) -> bool {
        self == Self::Exited(0)
    }
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Exited(code) => write!(formatter, "exited with code {code}"),
            Self::Signalled(signal) => write!(formatter, "died of signal {signal}"),
            Self::Killed => formatter.write_str("was killed"),
            Self::Limit(limit) => limit.fmt(formatter),
        }
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Time => "ran past its time limit; raise the limit, or see whether it hangs",
            Self::Heap => "used more memory than its heap limit; raise the limit",
            Self::Processes => "had more processes and threads than its limit; raise the limit",
            Self::SpinWait => {
                "is stuck in a spin-wait: its threads run one at a time and change turns only at \
                 system calls; wait with a lock or sched_yield, or run it with --no-lineage"
            }
            Self::Deadlock => "is deadlocked: all its threads wait, and nothing can wake them",
        })
    }
}
