//! What a new user does wrong or breaks off, and what they are told.

use std::{fs, io::Read, os::unix::process::ExitStatusExt, process::Child};

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Site, eventually, items, wait};

const SMALL: &str = "--workers 1 --coordinators 1";
const ENDLESS: &str = "while :; do :; done > {out}";

fn running_jobs(site: &Site) -> usize {
    site.regrow("job ls").succeeds().text().matches("running").count()
}

fn interrupt_once_it_runs(site: &Site, child: &Child, signal: Signal) {
    eventually("the job runs", || running_jobs(site) == 1);
    kill_process(Pid::from_child(child), signal).unwrap();
}

#[test]
fn an_interrupted_run_cancels_its_task_and_dies_of_the_signal() {
    let site = Site::up(SMALL);
    for signal in [Signal::INT, Signal::TERM] {
        let mut run = site.command("run --out /b/out -- sh -c").arg(ENDLESS).spawn().unwrap();
        interrupt_once_it_runs(&site, &run, signal);
        assert_eq!(run.wait().unwrap().signal(), Some(signal.as_raw()));
        eventually("the job ends", || running_jobs(&site) == 0);
    }
    // The only slot and the path are free again.
    site.run("--out /b/out", "echo > {out}").succeeds();
}

#[test]
fn a_job_outlives_an_interrupted_wait() {
    let site = Site::up(SMALL);
    site.write("job.toml", format!("[[stages]]\nname = 'a'\ncommand = ['sh', '-c', '{ENDLESS}']"));
    let submit = site.command("submit job.toml --wait").spawn().unwrap();
    interrupt_once_it_runs(&site, &submit, Signal::TERM);
    assert_eq!(wait(submit).code, None);
    assert_eq!(running_jobs(&site), 1);
}

#[test]
fn an_interrupted_down_still_stops_every_node() {
    let site = Site::up(SMALL);
    let lock = fs::File::create(site.path("cluster/lock")).unwrap();
    lock.lock().unwrap();
    let down = site.command("down").spawn().unwrap();
    eventually("down waits for the lock", || {
        let open = fs::read_dir(format!("/proc/{}/fd", down.id())).unwrap().flatten();
        open.filter_map(|it| fs::read_link(it.path()).ok()).any(|it| it.ends_with("cluster/lock"))
    });
    kill_process(Pid::from_child(&down), Signal::TERM).unwrap();
    lock.unlock().unwrap();
    wait(down).succeeds();
    assert!(site.pids().iter().all(Option::is_none));
}

#[test]
fn a_hang_up_stops_a_foreground_cluster_whose_output_is_redirected() {
    let site = Site::up(SMALL);
    // The tests themselves may run under `nohup`.
    let mut up = site.program("env");
    up.arg("--default-signal=HUP").arg(&site.binary).args(["up", "--dir", "cluster"]);
    let mut up = up.spawn().unwrap();
    up.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    kill_process(Pid::from_child(&up), Signal::HUP).unwrap();
    wait(up).succeeds();
    assert!(site.pids().iter().all(Option::is_none));
}

#[test]
fn down_and_up_stop_the_nodes_of_a_cluster_whose_folder_was_deleted() {
    for command in ["down", &format!("up --dir cluster --detach {SMALL}")] {
        let (site, bystander) = (Site::up(SMALL), Site::up(SMALL));
        let nodes = site.json("status")["nodes"].clone();
        eventually("the folder is gone", || fs::remove_dir_all(site.path("cluster")).is_ok());

        site.regrow(command).succeeds();
        for node in items(&nodes) {
            // A zombie has no command line.
            let line = fs::read(format!("/proc/{}/cmdline", node["pid"].as_u64().unwrap()));
            assert!(line.unwrap_or_default().is_empty(), "{node} outlives {command}");
        }
        bystander.assert_unharmed();
    }
}

#[test]
fn down_does_not_stop_another_cluster_than_the_one_that_is_named() {
    let site = Site::up(SMALL);
    let down = site.command("down").env("REGROW_CONFIG", "typo/client.toml").spawn().unwrap();
    wait(down).fails(1, &["there is no cluster in typo"]);
    site.assert_unharmed();
}

#[test]
fn the_usual_mistakes_in_a_command_get_advice() {
    let site = Site::up(SMALL);
    site.put("/b/in", "b\na\n");
    site.write("local.txt", "text");
    site.write("bare.sh", "sort $1 > $2");
    for (command, advice) in [
        ("sort {in}", "stdout is discarded"),
        ("sort {in} > {out}", "no shell reads"),
        ("sort -o {out} /b/in", "its own name for /b/in"),
        ("sort -o {out} local.txt", "--bundle local.txt"),
        ("/usr/bin/python3 typo.py {in} {out}", "no local file typo.py"),
        ("./bare.sh {in} {out}", "#!/bin/sh"),
    ] {
        site.regrow(&format!("run --in /b/in --out /b/out -- {command}")).fails(1, &[advice]);
    }
    site.regrow("run --out /b/out sort {in}").fails(2, &["a program goes after --"]);
    let forgetful = site.regrow("run --out /b/out -- sort -o {out} {in}").succeeds();
    assert!(forgetful.stderr.contains("there is no --in"));
}
