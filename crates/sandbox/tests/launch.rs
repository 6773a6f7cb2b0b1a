//! What makes a launch cheap cannot be seen or reached by a task.

mod support;

use regrow_sandbox::{Pins, Status};
use support::{Slot, modes};

fn pins() -> Option<Pins> {
    Some(Pins::new(7))
}

#[test]
fn a_task_cannot_reach_the_thread_that_started_it() {
    let mut slot = Slot::new();
    // Its id is 2 in a launcher of unpinned tasks, where no task's first process has that id.
    for (pins, thread) in modes().into_iter().zip([2, 32_767]) {
        let script = format!(
            "kill -0 {thread} && echo there; prlimit --pid {thread} --nofile=9:9 || echo refused; \
             ls /proc/{thread}/root; kill -STOP {thread}; kill -9 {thread}; kill -33 {thread}"
        );
        assert_eq!(slot.output(&slot.script(&script, pins.clone())), "there\nrefused\n");
        assert_eq!(slot.output(&slot.script("echo $PPID $(ulimit -n)", pins)), "1 4096\n");
    }
}

#[test]
fn a_pinned_task_cannot_make_the_calls_that_started_it() {
    let mut slot = Slot::new();
    slot.compile(
        r#"
        #include <errno.h>
        #include <stdio.h>
        #include <sys/syscall.h>
        int main(void) {
            syscall(SYS_personality, 0, 0, 0, 0, 0L); printf("%d ", errno);
            syscall(SYS_chroot, "/tmp", 0, 0, 0, 0L); printf("%d ", errno);
            syscall(SYS_clone, 0x800011, 0, 0, 0, 0L); printf("%d", errno);
        }"#,
    );
    let expected = format!("{0} {0} {1}", libc::ENOSYS, libc::EINVAL);
    assert_eq!(slot.output(&slot.script("/program/main", pins())), expected);
}

#[test]
fn a_task_starts_the_same_whatever_ran_before_it() {
    let state =
        "umask; ulimit -a; pwd; ls /dev/fd/; env --list-signal-handling true 2>&1; date +%N";
    let litter = "umask 77; ulimit -n 9; cd /; trap '' INT; exec 7</dev/null; sleep 5 & date";
    let mut slot = Slot::new();
    let spec = slot.script(state, pins());
    let first = slot.output(&spec);
    assert!(!first.contains("BLOCK") && !first.contains("IGNORE"), "{first}");
    slot.output(&slot.script(litter, pins()));
    assert_eq!(slot.output(&spec), first);
}

#[test]
fn a_command_that_cannot_be_passed_fails_the_task_and_not_the_next() {
    let mut slot = Slot::new();
    for pins in modes() {
        for command in [vec![], vec!["echo".into(), "a\0b".into()]] {
            let mut spec = slot.script("", pins.clone());
            spec.command = command;
            let (exit, _) = slot.run(&spec);
            assert_eq!(exit.status, Status::Exited(127));
            assert!(exit.stderr.starts_with("regrow: cannot run"), "{}", exit.stderr);
        }
        assert_eq!(slot.run(&slot.script("true", pins)).0.stderr, "");
    }
}
