//! What a task cannot do, with pins and without.

mod support;

use std::{
    env,
    fs::{self, File},
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::Path,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use regrow_core::ByteCount;
use regrow_sandbox::{Config, Error, Limit, Pins, Sandbox, Status, probe};
use support::{Slot, modes};

#[track_caller]
fn eventually(what: &str, is_true: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_true() {
        assert!(Instant::now() < deadline, "timed out waiting until {what}");
        thread::sleep(Duration::from_millis(5));
    }
}

fn size(path: &Path) -> u64 {
    fs::metadata(path).map_or(0, |found| found.len())
}

/// The host's processes that have `word` in their command line.
fn processes_with(word: &str) -> usize {
    let command = |entry: fs::DirEntry| fs::read_to_string(entry.path().join("cmdline")).ok();
    let all = fs::read_dir("/proc").into_iter().flatten().flatten();
    all.filter_map(command).filter(|command| command.contains(word)).count()
}

#[test]
fn this_host_has_all_that_pinning_needs() {
    let probe = probe();
    assert!(probe.can_pin(), "{:#?}", probe.missing().map(ToString::to_string).collect::<Vec<_>>());
}

#[test]
fn a_task_sees_no_host_file_descriptor_or_variable() {
    let mut slot = Slot::new();
    fs::write(slot.path("token"), "secret").unwrap();
    let token = File::open(slot.path("token")).unwrap();
    rustix::io::fcntl_setfd(&token, rustix::io::FdFlags::empty()).unwrap();
    slot.sandbox = Sandbox::start(Config::default()).unwrap();
    let (path, descriptor) = (slot.path("token"), token.as_raw_fd());
    let script = format!(
        "cat {0} /in/../token /../..{0} /proc/1/root{0} /dev/fd/{descriptor} /etc/shadow; \
         ls /proc/1; env | cut -d= -f1 | grep -v JAVA_TOOL | sort | xargs; ls / | grep -v -e ^lib -e bin | xargs",
        path.display()
    );
    for pins in modes() {
        let seen = slot.output(&slot.script(&script, pins));
        assert_eq!(seen, "HOME LC_ALL PATH PWD TZ\ndev etc in out proc program tmp usr var\n");
    }
}

#[test]
fn a_task_cannot_change_an_input_its_program_or_the_runtime() {
    let mut slot = Slot::new();
    fs::write(slot.path("in/0"), "input").unwrap();
    let mode = fs::metadata(slot.path("in/0")).unwrap().mode();
    let attempts = [
        "echo more >>/in/0",
        "chmod 777 /in/0",
        "rm /in/0",
        "ln /in/0 /out/link",
        "exec 3</in/0; echo more >/dev/fd/3",
        "mount -o remount,rw,bind /in",
        "unshare -Urm true",
        "chroot /usr/.. true",
        "touch /program/new",
        "touch /usr/new",
        "touch /etc/new",
        "chmod 666 /dev/null",
    ];
    for (attempt, pins) in attempts.iter().flat_map(|it| modes().map(|pins| (it, pins))) {
        let script = format!("PATH=$PATH:/usr/sbin; {attempt}");
        let (exit, _) = slot.run(&slot.script(&script, pins));
        assert!(matches!(exit.status, Status::Exited(1..127)), "`{attempt}` {}", exit.status);
    }
    assert_eq!(fs::read(slot.path("in/0")).unwrap(), b"input");
    assert_eq!(fs::metadata(slot.path("in/0")).unwrap().mode(), mode);
}

#[test]
fn a_task_cannot_reach_the_network() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let connect = format!("exec 3<>/dev/tcp/127.0.0.1/{}", listener.local_addr().unwrap().port());
    assert!(Command::new("bash").args(["-c", &connect]).status().unwrap().success());
    let mut slot = Slot::new();
    for pins in modes() {
        let (exit, _) = slot.run(&slot.script(&format!("bash -c '{connect}'"), pins));
        assert_eq!(exit.status, Status::Exited(1), "{}", exit.stderr);
    }
}

#[test]
fn a_task_leaves_nothing_for_the_next() {
    let mut slot = Slot::new();
    let marker = slot.path("marker").display().to_string();
    let litter = format!(
        "setsid sh -c 'while sleep 1; do :; done' {marker} & ipcmk -M 4096; \
         prlimit --pid 1 --fsize=1; kill -9 1; chmod 0 /tmp; echo said >&2"
    );
    for pins in modes() {
        slot.sandbox.run(&slot.script(&litter, pins.clone())).unwrap();
        assert_eq!(processes_with(&marker), 0);
        let exit =
            slot.sandbox.run(&slot.script("touch /tmp/a && ! ipcs | grep 0x", pins)).unwrap();
        assert_eq!((exit.status, &exit.stderr[..]), (Status::Exited(0), ""));
    }
}

#[test]
fn each_task_sees_the_folders_that_it_was_given() {
    let (mut slot, other) = (Slot::new(), Slot::new());
    fs::write(slot.path("in/a"), "").unwrap();
    fs::write(other.path("in/b"), "").unwrap();
    fs::write(slot.path("program/c"), "").unwrap();
    for pins in modes() {
        let mut spec = slot.script("ls /in; ls /program", pins);
        assert_eq!(slot.output(&spec), "a\nc\n");
        (spec.inputs, spec.program) = (other.path("in"), None);
        assert_eq!(slot.output(&spec), "b\n");
    }
}

#[test]
fn a_task_dies_with_its_worker() {
    // This test runs itself again, as the worker that is killed.
    if let Ok(marker) = env::var("REGROW_TEST_MARKER") {
        let mut slot = Slot::new();
        let pins = marker.ends_with("pinned").then(|| Pins::new(1));
        slot.run(&slot.script(&format!("while :; do :; done # {marker}"), pins));
    }
    for mode in ["free", "pinned"] {
        let folder = tempfile::tempdir().unwrap();
        let marker = folder.path().join(mode).display().to_string();
        let mut worker = Command::new(env::current_exe().unwrap())
            .arg("a_task_dies_with_its_worker")
            .envs([("REGROW_TEST_MARKER", marker.as_ref()), ("TMPDIR", folder.path())])
            .stdout(Stdio::null())
            .spawn()
            .unwrap();
        eventually("the task runs", || processes_with(&marker) == 1);
        worker.kill().unwrap();
        worker.wait().unwrap();
        eventually("the task is gone", || processes_with(&marker) == 0);
    }
}

#[test]
fn a_task_that_hits_a_limit_is_ended_without_seeing_it() {
    let mut slot = Slot::new();
    for pins in modes() {
        for (script, limit) in [
            ("while :; do :; done", Limit::Time),
            ("tail /dev/zero", Limit::Heap),
            ("for n in $(seq 50); do sleep 200 & done; wait", Limit::Processes),
        ] {
            let mut spec = slot.script(&format!("{script}; echo carried on"), pins.clone());
            (spec.limits.heap, spec.limits.processes) = (ByteCount::mib(64), 20);
            if limit == Limit::Time {
                spec.limits.time = Duration::from_millis(200);
            }
            let (exit, output) = slot.run(&spec);
            assert_eq!((exit.status, &exit.stderr[..]), (Status::Limit(limit), ""));
            assert_eq!(output, b"");
        }
    }
}

#[test]
fn a_paused_task_does_nothing_and_is_not_charged_for_the_time() {
    let mut slot = Slot::new();
    let (output, pause) = (slot.path("out/0"), Duration::from_millis(300));
    for pins in modes() {
        let spec = slot.script("while :; do echo; done", pins);
        let _ = fs::remove_file(&output);
        let started = Instant::now();
        let mut running = slot.sandbox.spawn(&spec).unwrap();
        eventually("it writes", || size(&output) > 0);
        running.pause();
        eventually("it is still", || {
            let before = size(&output);
            thread::sleep(pause * 2);
            size(&output) == before
        });
        let paused_at = size(&output);
        running.resume();
        eventually("it writes again", || size(&output) > paused_at);
        running.kill();
        let exit = running.wait().unwrap();
        assert_eq!(exit.status, Status::Killed);
        assert!(exit.run_time + pause <= started.elapsed());
    }
}

#[test]
fn a_failure_comes_with_its_status_and_the_end_of_stderr() {
    let mut slot = Slot::new();
    for pins in modes() {
        let (exit, _) = slot.run(&slot.script("seq 100000 >&2; exit 3", pins.clone()));
        assert_eq!((exit.status, exit.stderr.len()), (Status::Exited(3), 8192));
        assert!(exit.stderr.ends_with("\n100000\n"));
        for signal in [libc::SIGSEGV, libc::SIGKILL] {
            let (exit, _) = slot.run(&slot.script(&format!("kill -{signal} $$"), pins.clone()));
            assert_eq!(exit.status, Status::Signalled(signal));
        }
        let mut spec = slot.script("", pins);
        spec.command = vec!["no-such-program".into()];
        let (exit, _) = slot.run(&spec);
        assert_eq!(exit.status, Status::Exited(127));
        assert!(exit.stderr.contains("cannot run `no-such-program`"), "{}", exit.stderr);
    }
}

#[test]
fn a_runtime_folder_must_be_allowed_and_hold_no_secret() {
    let allowed = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("/etc", allowed.path().join("link")).unwrap();
    let mut slot = Slot::allowing(vec![allowed.path().into()]);
    for folder in ["/etc".into(), allowed.path().join(".."), allowed.path().join("link")] {
        let mut spec = slot.script("true", None);
        spec.runtime = vec![folder];
        assert!(matches!(slot.sandbox.run(&spec), Err(Error::RuntimeNotAllowed(_))));
    }
    let (runtime, secrets) = (vec![allowed.path().into()], vec![allowed.path().join("token")]);
    let refused = Sandbox::start(Config { runtime, secrets });
    assert!(matches!(refused, Err(Error::RuntimeShowsSecret { .. })));
}
