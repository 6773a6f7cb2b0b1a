//! A slot like a worker's, for tests.
#![allow(dead_code, reason = "each test file uses a part")]
#![allow(clippy::unwrap_used, reason = "only tests use this")]

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use regrow_core::ContentHash;
use regrow_sandbox::{Config, Exit, Pins, Sandbox, Spec};
use tempfile::TempDir;

/// Both ways to run a task.
pub(crate) fn modes() -> [Option<Pins>; 2] {
    [None, Some(Pins::new(1))]
}

pub(crate) struct Slot {
    pub(crate) sandbox: Sandbox,
    folder: TempDir,
}

impl Slot {
    pub(crate) fn new() -> Self {
        Self::allowing(Vec::new())
    }

    pub(crate) fn allowing(runtime: Vec<PathBuf>) -> Self {
        let folder = tempfile::tempdir().unwrap();
        for name in ["in", "out", "tmp", "program"] {
            fs::create_dir(folder.path().join(name)).unwrap();
        }
        Self { sandbox: Sandbox::start(Config { runtime, secrets: Vec::new() }).unwrap(), folder }
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// A shell script whose standard output is the output `0`.
    pub(crate) fn script(&self, script: &str, pins: Option<Pins>) -> Spec {
        let command = ["sh", "-c", &format!("exec >/out/0; {script}")];
        let mut spec = Spec::new(command, self.path("in"), self.path("out"), self.path("tmp"));
        spec.program = Some(self.path("program"));
        spec.limits.time = Duration::from_secs(300);
        spec.pins = pins;
        spec
    }

    /// Runs with empty folders, and gives the output `0` too.
    pub(crate) fn run(&mut self, spec: &Spec) -> (Exit, Vec<u8>) {
        for name in ["out", "tmp"] {
            for entry in fs::read_dir(self.path(name)).unwrap() {
                let path = entry.unwrap().path();
                fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
            }
        }
        let exit = self.sandbox.run(spec).unwrap();
        (exit, fs::read(self.path("out/0")).unwrap_or_default())
    }

    /// The output of a run that has to succeed.
    #[track_caller]
    pub(crate) fn output(&mut self, spec: &Spec) -> String {
        let (exit, output) = self.run(spec);
        assert!(exit.status.is_success(), "{:?} {}: {}", spec.command, exit.status, exit.stderr);
        String::from_utf8(output).unwrap()
    }

    /// Compiles C to `/program/main`.
    pub(crate) fn compile(&self, source: &str) {
        fs::write(self.path("program/main.c"), source).unwrap();
        build(&self.path("program"), "cc -O1 -w main.c -o main -lm -pthread");
    }
}

#[track_caller]
pub(crate) fn build(folder: &Path, command: &str) {
    let built = Command::new("sh").args(["-c", command]).current_dir(folder).output().unwrap();
    let said = String::from_utf8_lossy(&built.stderr);
    assert!(built.status.success(), "`{command}` failed (`./dev test` installs compilers): {said}");
}

/// Keeps the runtime that a run saw, as a worker does, and gives what restores it into a folder.
pub(crate) fn keep_runtime(exit: &Exit) -> impl Fn(&Path) + use<> {
    let mut store = std::collections::BTreeMap::new();
    let manifest = exit.runtime.manifest(|file| {
        let bytes = file.read()?;
        let hash = ContentHash::of(&bytes);
        store.insert(hash, bytes);
        Ok::<_, std::io::Error>(hash)
    });
    let manifest = manifest.unwrap();
    move |folder| {
        manifest
            .restore(folder, |_, hash, file| std::io::Write::write_all(file, &store[&hash]))
            .unwrap();
    }
}
