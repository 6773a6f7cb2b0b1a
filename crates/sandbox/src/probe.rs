//! What this host has of what the sandbox needs, found by trying each thing.

use std::{fmt, fs, io, thread};

use serde::Serialize;

use crate::{
    Config, Error, Pins, Sandbox, Spec,
    launcher::filter::{self, ALLOW, Filter},
    tracer::cpu,
};

/// Something that the sandbox needs of a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Feature {
    /// User namespaces, and mounts in them.
    Namespaces,
    /// System call filters.
    Seccomp,
    /// The processor features that every task is told it has.
    CpuBaseline,
    /// Making `CPUID` fault.
    CpuidFaulting,
    /// Making `RDTSC` fault.
    TimeStampTrap,
    /// `ptrace`, and all else that a pinned run takes.
    Tracing,
    /// Huge pages for a tmpfs.
    HugePages,
}

/// What is lost without a [`Feature`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    /// The worker must run no tasks.
    Tasks,
    /// The worker must run tasks without pins, make their outputs durable, and run no rebuilds.
    Pins,
    /// Only speed.
    Speed,
}

/// The verdict on one [`Feature`]. As text it is a line for `regrow doctor` or a log.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    /// What was tried.
    pub feature: Feature,
    /// Why it did not work, if it did not.
    pub problem: Option<String>,
}

/// The verdicts on a host.
#[derive(Clone, Debug, Serialize)]
pub struct Probe {
    /// One for each [`Feature`].
    pub findings: Vec<Finding>,
}

impl Probe {
    /// Whether this host may run tasks at all.
    pub fn can_run_tasks(&self) -> bool {
        self.missing().all(|finding| finding.feature.loss() != Loss::Tasks)
    }

    /// Whether it can run them with [`Spec::pins`].
    pub fn can_pin(&self) -> bool {
        self.missing().all(|finding| finding.feature.loss() == Loss::Speed)
    }

    /// The findings that have a problem.
    pub fn missing(&self) -> impl Iterator<Item = &Finding> {
        self.findings.iter().filter(|finding| finding.problem.is_some())
    }
}

/// Tries everything, in some tens of milliseconds. It starts threads and processes.
pub fn probe() -> Probe {
    let install_filter = || {
        rustix::thread::set_no_new_privs(true)?;
        filter::install(&Filter::new().otherwise(ALLOW))
    };
    let results = [
        (Feature::Namespaces, run_a_task(None)),
        (Feature::Seccomp, on_a_spare_thread(install_filter)),
        (Feature::CpuBaseline, cpu::check_features()),
        (Feature::CpuidFaulting, on_a_spare_thread(cpu::trap_cpuid)),
        (Feature::TimeStampTrap, on_a_spare_thread(cpu::trap_time_stamp_counter)),
        (Feature::Tracing, run_a_task(Some(Pins::new(0)))),
        (Feature::HugePages, check_huge_pages()),
    ];
    let finding = |(feature, result): (Feature, io::Result<()>)| Finding {
        feature,
        problem: result.err().map(|error| error.to_string()),
    };
    Probe { findings: results.map(finding).into() }
}

fn run_a_task(pins: Option<Pins>) -> io::Result<()> {
    let folder = tempfile::tempdir()?;
    let mut spec = Spec::new(["true"], folder.path(), folder.path(), folder.path());
    spec.pins = pins;
    match Sandbox::start(Config::default()).and_then(|mut sandbox| sandbox.run(&spec)) {
        Ok(exit) if exit.status.is_success() => Ok(()),
        Ok(exit) => {
            Err(io::Error::other(format!("`true` {}: {}", exit.status, exit.stderr.trim())))
        }
        Err(Error::Host(problem)) => Err(io::Error::other(problem)),
        Err(other) => Err(io::Error::other(other)),
    }
}

/// For settings that stay with the thread that makes them.
fn on_a_spare_thread(attempt: fn() -> io::Result<()>) -> io::Result<()> {
    let outcome = thread::Builder::new().spawn(attempt)?.join();
    outcome.map_err(|_| io::Error::other("the attempt panicked"))?
}

fn check_huge_pages() -> io::Result<()> {
    let setting = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/shmem_enabled")?;
    if setting.contains("[deny]") {
        Err(io::Error::other("shmem_enabled is `deny`"))
    } else {
        Ok(())
    }
}

impl Feature {
    /// What is lost without it.
    pub fn loss(self) -> Loss {
        match self {
            Self::Namespaces | Self::Seccomp | Self::CpuBaseline => Loss::Tasks,
            Self::CpuidFaulting | Self::TimeStampTrap | Self::Tracing => Loss::Pins,
            Self::HugePages => Loss::Speed,
        }
    }

    /// How to get it.
    pub fn fix(self) -> &'static str {
        match self {
            Self::Namespaces => {
                "use Linux 5.12 or later, with the sysctls user.max_user_namespaces above 0, \
                 kernel.unprivileged_userns_clone=1 (Debian) and \
                 kernel.apparmor_restrict_unprivileged_userns=0 (Ubuntu); a container needs \
                 seccomp, AppArmor and systempaths unconfined"
            }
            Self::Seccomp => "use a kernel built with CONFIG_SECCOMP_FILTER",
            Self::CpuBaseline => {
                "use a processor from 2015 or later; give a virtual machine the host's CPU model"
            }
            Self::CpuidFaulting => {
                "use an Intel processor, a KVM guest, or on AMD a recent one with Linux 6.17 or later"
            }
            Self::TimeStampTrap => "allow prctl(PR_SET_TSC) in the container's seccomp profile",
            Self::Tracing => {
                "fix anything else that is missing; set the sysctl kernel.yama.ptrace_scope to 2 or \
                 less; use a kernel built with CONFIG_CHECKPOINT_RESTORE; do not run under a debugger"
            }
            Self::HugePages => {
                "write `never` or `advise` to /sys/kernel/mm/transparent_hugepage/shmem_enabled, on a \
                 kernel built with CONFIG_TRANSPARENT_HUGEPAGE"
            }
        }
    }
}

impl fmt::Display for Feature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Namespaces => "user namespaces",
            Self::Seccomp => "seccomp filters",
            Self::CpuBaseline => "the x86-64-v3 baseline",
            Self::CpuidFaulting => "CPUID faulting",
            Self::TimeStampTrap => "the time stamp counter trap",
            Self::Tracing => "tracing with ptrace",
            Self::HugePages => "huge pages for tmpfs",
        })
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Tasks => "this host can run no tasks",
            Self::Pins => {
                "tasks on this host are not repeatable, so their outputs must be durable before \
                 they are saved"
            }
            Self::Speed => "writing files is several times slower",
        })
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (feature, loss, fix) = (self.feature, self.feature.loss(), self.feature.fix());
        match &self.problem {
            None => write!(formatter, "{feature}: ok"),
            Some(problem) => {
                write!(formatter, "{feature}: missing ({problem}); {loss}; to fix it, {fix}")
            }
        }
    }
}
