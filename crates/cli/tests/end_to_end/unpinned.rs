//! A host that cannot pin tasks says so, makes their outputs durable, and is given no reruns.

use std::{io, os::unix::process::CommandExt};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, sock_filter, sock_fprog};
use serde_json::json;

use crate::{
    harness::{Ended, Site, User, eventually, finish, items},
    lineage_only::stage,
};

/// Runs `regrow`, and all that it starts, as a container without `ptrace` would.
fn without_ptrace(user: &User, line: &str) -> Ended {
    let deny = || {
        let step = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
        let mut filter = [
            step(BPF_LD | BPF_W | BPF_ABS, 0, 0),
            step(BPF_JMP | BPF_JEQ, libc::SYS_ptrace as u32, 1),
            step(BPF_RET, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32, 0),
            step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
        ];
        let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
        // SAFETY: the kernel only reads the program, which outlives the call.
        let failed = unsafe {
            libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0
                || libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &raw const program)
                    != 0
        };
        if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
    };
    let mut command = user.command(line);
    // SAFETY: `deny` makes two system calls, and neither allocates nor takes a lock.
    finish(unsafe { command.pre_exec(deny) })
}

/// Starts the first `count` workers again, without `ptrace`.
fn take_ptrace_from(site: &Site, count: usize) {
    site.cluster.kill(&site.workers()[..count]).unwrap();
    without_ptrace(site, "up --dir cluster --detach").succeeds();
}

#[test]
fn a_host_that_cannot_pin_says_so_and_makes_outputs_durable_and_approves_no_recipe() {
    let site = Site::up("--workers 2");
    take_ptrace_from(&site, 2);
    for command in ["doctor", "status"] {
        let said = without_ptrace(&site, command).succeeds().text();
        for words in ["ptrace: missing", "not repeatable", "must be durable", "ptrace_scope"] {
            assert!(said.contains(words), "{said}");
        }
    }
    site.run("--out /b/out", "date +%N > {out}").succeeds();
    assert!(site.is_durable("/b/out"));
    let bytes = site.read("/b/out");
    site.lose_all_memory();
    assert_eq!(site.read("/b/out"), bytes);
    site.run("--out /b/again", "date +%N > {out}").fails(65, &["the clock"]);
}

#[test]
fn where_no_host_can_pin_tasks_do_not_queue_behind_a_trial() {
    let site = Site::up("--workers 2");
    take_ptrace_from(&site, 2);
    site.submit("[[stages]]\nname = 'a'\ncommand = ['sleep', '1h']\ntasks = 2");
    eventually("both tasks run", || {
        let nodes = site.json("status")["nodes"].clone();
        items(&nodes).iter().filter_map(|it| it["attempts"].as_u64()).sum::<u64>() == 2
    });
}

#[test]
fn in_a_mixed_cluster_trials_and_rebuilds_go_only_to_hosts_that_can_pin() {
    let site = Site::up("--workers 4 --slots 2 --trace");
    let mut many = stage("echo {task} > {out}", None, "many");
    (many["tasks"], many["output"]) = (json!(20), json!("/b/many"));
    site.save_by_lineage([many]);
    site.lose_all_memory();
    take_ptrace_from(&site, 3);

    site.regrow("run --in /b/many/part-00019 --out /b/copy -- cp {in} {out}").succeeds();
    for task in 0..20 {
        assert_eq!(site.text(&format!("/b/many/part-{task:05}")), format!("{task}\n"));
    }
    assert_eq!(site.counted("tasks_rebuilt"), 20);
    for _ in 0..4 {
        site.run("--out /b/date", "date > {out}").fails(65, &["the clock"]);
    }
    for worker in &site.workers()[..3] {
        let log = std::fs::read_to_string(site.cluster.log_file(worker)).unwrap();
        assert!(!log.contains("reruns none"), "{log}");
    }
}
