//! Runs the binary as a user would, in a scratch folder that is also that user's home.

use std::{
    ffi::OsStr,
    fs,
    ops::Deref,
    os::unix::{fs::chown, process::CommandExt},
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use rand::{RngCore, SeedableRng, rngs::StdRng};
use regrow::local::{Cluster, Node, Role, Watchdog};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// Only ends a test that hangs. Nothing here asserts a speed.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);
const NOBODY: u32 = 65534;

/// A user with a home and no cluster.
pub(crate) struct User {
    home: TempDir,
    pub(crate) binary: PathBuf,
    id: Option<u32>,
}

/// How a command ended.
#[derive(Debug)]
pub(crate) struct Ended {
    pub(crate) code: Option<i32>,
    pub(crate) stdout: Vec<u8>,
    pub(crate) stderr: String,
    command: String,
}

impl User {
    pub(crate) fn new() -> Self {
        let home = tempfile::Builder::new().prefix("regrow-test-").tempdir().unwrap();
        Self { home, binary: env!("CARGO_BIN_EXE_regrow").into(), id: None }
    }

    /// `nobody` if the tests run as root, and else whoever runs them.
    pub(crate) fn unprivileged() -> Self {
        let user = Self::new();
        if !rustix::process::geteuid().is_root() {
            return user;
        }
        chown(user.home.path(), Some(NOBODY), Some(NOBODY)).unwrap();
        // The build may be closed to `nobody`. Another process copies it, because a descriptor
        // that another test's child inherited from this one would keep the copy from being run.
        let binary = user.path("regrow");
        let mut install = Command::new("install");
        assert!(install.arg("-m755").arg(&user.binary).arg(&binary).status().unwrap().success());
        Self { binary, id: Some(NOBODY), ..user }
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    pub(crate) fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), bytes).unwrap();
        chown(self.path(name), self.id, self.id).unwrap();
    }

    /// Compiles C at home.
    #[track_caller]
    pub(crate) fn compile(&self, source: &str, flags: &str) {
        self.write("source.c", source);
        let mut compiler = Command::new("cc");
        compiler.arg("source.c").args(flags.split(' ')).current_dir(self.path(""));
        assert!(compiler.status().unwrap().success());
    }

    /// `regrow` with the words of `line`.
    pub(crate) fn command(&self, line: &str) -> Command {
        let mut command = self.program(&self.binary);
        command.args(line.split_whitespace());
        command
    }

    /// Any program, run by this user at home.
    pub(crate) fn program(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.home.path());
        command.env_clear().env("HOME", self.home.path()).env("PATH", "/usr/bin:/bin");
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        if let Some(id) = self.id {
            command.uid(id).gid(id);
        }
        command
    }

    pub(crate) fn regrow(&self, line: &str) -> Ended {
        finish(&mut self.command(line))
    }

    /// `regrow run` of a shell script.
    pub(crate) fn run(&self, flags: &str, script: &str) -> Ended {
        finish(self.command(&format!("run {flags} -- sh -c")).arg(script))
    }

    #[track_caller]
    pub(crate) fn json(&self, line: &str) -> Value {
        self.regrow(&format!("{line} --json")).succeeds().json()
    }

    #[track_caller]
    pub(crate) fn put(&self, path: &str, bytes: impl AsRef<[u8]>) {
        self.write("upload", bytes);
        self.regrow(&format!("put upload {path}")).succeeds();
    }

    #[track_caller]
    pub(crate) fn read(&self, path: &str) -> Vec<u8> {
        self.regrow(&format!("cat {path}")).succeeds().stdout
    }

    #[track_caller]
    pub(crate) fn text(&self, path: &str) -> String {
        String::from_utf8(self.read(path)).unwrap()
    }

    #[track_caller]
    pub(crate) fn list(&self, prefix: &str) -> Vec<String> {
        let entries = self.json(&format!("ls {prefix}"));
        items(&entries).iter().map(|entry| entry["path"].as_str().unwrap().to_owned()).collect()
    }

    /// Starts a job, and gives its id.
    #[track_caller]
    pub(crate) fn submit(&self, job: &str) -> String {
        self.write("job.toml", job);
        self.regrow("submit job.toml").succeeds().text().trim().to_owned()
    }

    pub(crate) fn submit_and_wait(&self, job: &str) -> Ended {
        self.write("job.toml", job);
        self.regrow("submit job.toml --wait")
    }

    /// `regrow up --detach`, with three small workers unless `flags` say otherwise.
    #[track_caller]
    pub(crate) fn up(self, flags: &str) -> Site {
        let dir = self.path("cluster");
        let watchdog = Watchdog::start(&self.binary, &dir).unwrap();
        let mut line = format!("up --dir cluster --detach {flags}");
        for (flag, value) in [("--workers", "3"), ("--slots", "1"), ("--memory", "128MiB")] {
            if !flags.contains(flag) {
                line = format!("{line} {flag} {value}");
            }
        }
        self.regrow(&line).succeeds();
        Site {
            cluster: Cluster::open(&self.binary, &dir).unwrap(),
            _watchdog: watchdog,
            user: self,
        }
    }
}

/// A node that is killed when this is dropped.
pub(crate) struct Running(Child);

impl Running {
    pub(crate) fn start(mut command: Command) -> Self {
        Self(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A user and the cluster that they started.
pub(crate) struct Site {
    pub(crate) cluster: Cluster,
    // Dropped before the folder in which it finds the nodes.
    _watchdog: Watchdog,
    user: User,
}

impl Site {
    #[track_caller]
    pub(crate) fn up(flags: &str) -> Self {
        User::new().up(flags)
    }

    /// Starts whichever nodes are not running.
    #[track_caller]
    pub(crate) fn up_again(&self) {
        self.regrow("up --dir cluster --detach").succeeds();
    }

    pub(crate) fn workers(&self) -> Vec<Node> {
        self.cluster.role(Role::Worker)
    }

    pub(crate) fn storage(&self) -> Vec<Node> {
        self.cluster.role(Role::Durable)
    }

    /// One of the totals in `status`.
    pub(crate) fn counted(&self, total: &str) -> u64 {
        self.json("status")["totals"][total].as_u64().unwrap()
    }

    pub(crate) fn pids(&self) -> Vec<Option<u32>> {
        self.cluster.nodes().iter().map(|node| self.cluster.pid(node)).collect()
    }

    /// Asserts that no node has died, and that a file can be put, worked on and read.
    #[track_caller]
    pub(crate) fn assert_unharmed(&self) {
        assert!(self.pids().iter().all(Option::is_some), "a node has died: {:?}", self.pids());
        self.put("/health/in", "b\na\n");
        self.regrow("run --in /health/in --out /health/out -- sort -o {out} {in}").succeeds();
        assert_eq!(self.text("/health/out"), "a\nb\n");
        self.regrow("rm -r /health").succeeds();
    }
}

impl Deref for Site {
    type Target = User;

    fn deref(&self) -> &User {
        &self.user
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        let log = |node: &Node| fs::read_to_string(self.cluster.log_file(node)).unwrap_or_default();
        if !thread::panicking() {
            for node in self.cluster.nodes() {
                assert!(
                    !log(node).contains("panicked at"),
                    "{} panicked: {}",
                    node.name,
                    log(node)
                );
            }
            return;
        }
        eprintln!("{}", self.regrow("status").text());
        eprintln!("{}", self.regrow("--patience 2s job ls").text());
        for node in self.cluster.nodes() {
            let log = log(node);
            let lines: Vec<&str> = log.lines().collect();
            eprintln!("== {}\n{}", node.name, lines[lines.len().saturating_sub(10)..].join("\n"));
        }
    }
}

impl Ended {
    #[track_caller]
    pub(crate) fn succeeds(self) -> Self {
        assert_eq!(self.code, Some(0), "{}\n{}", self.command, self.stderr);
        self
    }

    /// Asserts the exit code, and that the error has each of `words` in it.
    #[track_caller]
    pub(crate) fn fails(self, code: i32, words: &[&str]) -> Self {
        assert_eq!(self.code, Some(code), "{}\n{}", self.command, self.stderr);
        for word in words {
            assert!(
                self.stderr.contains(word),
                "{}\nno {word:?} in: {}",
                self.command,
                self.stderr
            );
        }
        self
    }

    pub(crate) fn text(&self) -> String {
        String::from_utf8_lossy(&self.stdout).into_owned()
    }

    #[track_caller]
    pub(crate) fn json(&self) -> Value {
        serde_json::from_slice(&self.stdout).unwrap()
    }
}

/// Runs `command` until it has exited and its stdout and stderr are closed.
pub(crate) fn finish(command: &mut Command) -> Ended {
    let words: Vec<_> = command.get_args().map(|word| word.to_string_lossy()).collect();
    let line = format!("regrow {}", words.join(" "));
    Ended { command: line, ..wait(command.spawn().unwrap()) }
}

/// A child that hangs is killed, and has no exit code.
pub(crate) fn wait(child: Child) -> Ended {
    let pid = Pid::from_child(&child);
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(child.wait_with_output().unwrap()));
    let output = receiver.recv_timeout(PATIENCE).unwrap_or_else(|_| {
        let _ = kill_process(pid, Signal::KILL);
        receiver.recv_timeout(PATIENCE).expect("something else holds its stdout or stderr")
    });
    Ended {
        code: output.status.code(),
        stdout: output.stdout,
        stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
        command: String::new(),
    }
}

#[track_caller]
pub(crate) fn eventually(what: &str, mut has_happened: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !has_happened() {
        assert!(Instant::now() < deadline, "it never happened that {what}");
        thread::sleep(Duration::from_millis(25));
    }
}

#[track_caller]
pub(crate) fn items(list: &Value) -> &[Value] {
    list.as_array().unwrap()
}

pub(crate) fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

/// Bytes that do not compress.
pub(crate) fn noise(seed: u64, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}
