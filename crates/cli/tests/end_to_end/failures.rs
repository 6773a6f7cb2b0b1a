//! Nodes die, and every saved file still gives its bytes.
//!
//! A test that needs files which are not durable pauses durable storage while they are made.

use regrow::local::{Node, Role};

use crate::{
    harness::{Site, User, eventually, items, noise},
    pipeline::{Pipeline, SHORT},
};

/// Leaves the results of [`SHORT`] under `/b` only in memory, and durable storage paused.
fn make_files_that_are_only_in_memory(site: &Site) {
    Pipeline::prepare(site);
    site.cluster.pause(&site.storage()).unwrap();
    site.submit_and_wait(&SHORT.job("/b")).succeeds();
    for path in SHORT.results("/b") {
        let file = site.json(&format!("stat {path}"));
        assert!(file["durable"] == false && file["exposure_s"].as_f64() > Some(0.0), "{file}");
    }
}

fn lose_every_worker_and_read_everything_back(site: &Site) {
    make_files_that_are_only_in_memory(site);
    site.cluster.kill(&site.workers()).unwrap();
    site.cluster.resume(&site.storage()).unwrap();
    site.up_again();

    SHORT.assert_result(site, "/b");
    assert!(site.counted("tasks_rebuilt") >= 4 * 8, "every task is needed, so each ran again");
}

#[test]
fn every_file_is_read_back_after_every_worker_is_killed_at_once() {
    lose_every_worker_and_read_everything_back(&Site::up(""));
}

#[test]
fn all_of_it_works_without_root() {
    let site = User::unprivileged().up("");
    let status = std::fs::read_to_string(format!("/proc/{}/status", site.pids()[0].unwrap()));
    assert!(!status.unwrap().contains("Uid:\t0\t"));
    lose_every_worker_and_read_everything_back(&site);
    site.regrow("doctor").succeeds();
    site.regrow("down").succeeds();
    assert!(site.pids().iter().all(Option::is_none));
}

#[test]
fn every_file_is_read_back_after_every_coordinator_is_killed_at_once() {
    let site = Site::up("");
    site.put("/up/kept", noise(1, 100_000));
    site.put("/up/removed", "gone");
    site.regrow("rm /up/removed").succeeds();
    make_files_that_are_only_in_memory(&site);
    let before = site.json("ls /");

    site.cluster.kill(&site.cluster.role(Role::Coordinator)).unwrap();
    site.cluster.resume(&site.storage()).unwrap();
    site.up_again();

    assert_eq!(site.json("ls /"), before);
    assert!(site.read("/up/kept") == noise(1, 100_000));
    SHORT.assert_result(&site, "/b");
    assert_eq!(site.counted("tasks_rebuilt"), 0, "the workers still had every file");
    site.assert_unharmed();
}

#[test]
fn every_file_is_read_back_after_every_node_is_killed_at_once() {
    let site = Site::up("");
    make_files_that_are_only_in_memory(&site);
    let before = site.json("ls /");
    site.cluster.kill(site.cluster.nodes()).unwrap();
    site.up_again();

    assert_eq!(site.json("ls /"), before);
    SHORT.assert_result(&site, "/b");
    assert!(site.counted("tasks_rebuilt") >= 4 * 8);
}

#[test]
fn a_file_regrows_through_ancestors_whose_paths_were_removed_and_reused() {
    let site = Site::up("");
    site.write("step", "#!/bin/sh\n{ cat \"$1\"; echo step; } > \"$2\"\n");
    let step = |from, to| {
        site.regrow(&format!("run --in {from} --out {to} -- ./step {{in}} {{out}}")).succeeds();
    };
    site.put("/b/0", "source\n");
    step("/b/0", "/b/warm-up");
    site.cluster.pause(&site.storage()).unwrap();
    step("/b/0", "/b/1");
    step("/b/1", "/b/2");
    step("/b/2", "/b/3");
    site.regrow("rm /b/0 /b/1 /b/2").succeeds();
    step("/b/warm-up", "/b/1");
    site.write("step", "the local program is gone too");
    assert_eq!(items(&site.json("lineage /b/3")["stages"]).len(), 4);

    site.cluster.kill(&site.workers()).unwrap();
    site.cluster.resume(&site.storage()).unwrap();
    site.up_again();

    assert_eq!(site.text("/b/3"), "source\nstep\nstep\nstep\n");
    assert!(site.counted("tasks_rebuilt") >= 3);
    assert_eq!(site.list("/b/"), ["/b/1", "/b/3", "/b/warm-up"]);
}

#[test]
fn a_reader_waits_while_no_worker_is_left_and_then_gets_the_bytes() {
    let site = Site::up("");
    site.run("--out /b/file", "printf patience > {out}").succeeds();
    site.cluster.kill(&site.workers()).unwrap();
    assert_eq!(site.regrow("--patience 1s cat /b/file").fails(75, &["/b/file"]).text(), "");

    let reader = site.command("cat /b/file").spawn().unwrap();
    site.up_again();
    assert_eq!(crate::harness::wait(reader).succeeds().text(), "patience");
}

/// Runs a long pipeline, calls `fail` a quarter of the way through, and checks the result.
pub(crate) fn fail_in_the_middle_of_a_job(site: &Site, fail: impl FnOnce()) {
    let pipeline = Pipeline { stages: 40, work: 50_000, keep_all: false };
    Pipeline::prepare(site);
    let job = site.submit(&pipeline.job("/b"));
    let saved = || site.json(&format!("job show {job}"))["tasks_saved"].as_u64().unwrap();
    eventually("a quarter of the job is saved", || saved() >= 40);
    fail();
    assert!(saved() < 160, "the job was over before the failure");
    site.regrow(&format!("job watch {job}")).succeeds();
    pipeline.assert_result(site, "/b");
}

#[test]
fn a_job_that_loses_the_leaders_rack_for_good_ends_with_the_right_bytes() {
    let site = Site::up("--workers 6 --racks 3");
    fail_in_the_middle_of_a_job(&site, || {
        let leader = site.cluster.leader().unwrap().unwrap();
        site.cluster.kill(&site.cluster.rack(&leader.rack)).unwrap();
    });
}

#[test]
fn a_job_carries_on_without_a_paused_rack_which_may_then_come_back() {
    let site = Site::up("--workers 6 --racks 3");
    let rack = site.cluster.rack("rack-1");
    fail_in_the_middle_of_a_job(&site, || site.cluster.pause(&rack).unwrap());
    site.cluster.resume(&rack).unwrap();
    site.up_again();
    site.assert_unharmed();
}

#[test]
fn a_job_outlives_the_death_of_every_node() {
    let site = Site::up("--workers 4");
    fail_in_the_middle_of_a_job(&site, || {
        site.cluster.kill(site.cluster.nodes()).unwrap();
        site.up_again();
    });
}

#[test]
fn the_gate_holds_a_job_back_rather_than_let_exposure_pass_the_budget() {
    const BUDGET_S: f64 = 0.5;
    let site = Site::up("--budget 500ms --budget-slots 1");
    let pipeline = Pipeline { stages: 20, work: 50_000, keep_all: true };
    let assert_within_budget = || {
        // The last of each stage is enough to see every depth, and keeps a round short.
        for path in site.list("/b/").iter().filter(|path| path.ends_with("00003")) {
            let file = site.json(&format!("stat {path}"));
            assert!(file["exposure_s"].as_f64().unwrap() <= BUDGET_S, "{path}: {file}");
        }
    };
    Pipeline::prepare(&site);
    site.cluster.pause(&site.storage()).unwrap();
    let job = site.submit(&pipeline.job("/b"));
    let state = || site.json(&format!("job show {job}"))["state"].clone();

    eventually("the gate holds a task", || {
        assert_within_budget();
        assert_ne!(state(), "succeeded", "the job ended with nothing durable");
        site.json("status")["checkpoints"]["tasks_held"].as_u64() > Some(0)
    });
    assert_within_budget();
    site.cluster.resume(&site.storage()).unwrap();
    eventually("the job ends", || {
        assert_within_budget();
        state() != "running"
    });
    assert_within_budget();
    pipeline.assert_result(&site, "/b");
}

#[test]
fn a_drained_worker_can_be_turned_off_with_nothing_to_regrow() {
    let site = Site::up("");
    make_files_that_are_only_in_memory(&site);
    let holder = site.json(&format!("stat {}", SHORT.results("/b")[0]))["holders"][0].clone();
    let holder = holder.as_str().unwrap();
    site.cluster.resume(&site.storage()).unwrap();

    site.regrow(&format!("drain {holder}")).succeeds();
    site.cluster.kill(&site.cluster.named(holder)).unwrap();

    SHORT.assert_result(&site, "/b");
    assert_eq!(site.counted("tasks_rebuilt"), 0);
    site.up_again();
    site.assert_unharmed();
}

#[test]
fn up_again_refills_a_coordinator_and_a_worker_whose_disks_were_emptied() {
    let site = Site::up("");
    site.put("/b/kept", "kept");
    let rack = site.cluster.rack(&site.cluster.leader().unwrap().unwrap().rack);
    site.cluster.kill(&rack).unwrap();
    for node in &rack {
        std::fs::remove_dir_all(site.cluster.data_dir(node)).unwrap();
    }
    site.up_again();

    // Without the refilled coordinator's vote there would now be no majority.
    let coordinators = site.cluster.role(Role::Coordinator).into_iter();
    let others: Vec<Node> = coordinators.filter(|node| !rack.contains(node)).collect();
    site.cluster.kill(&others[..1]).unwrap();
    site.put("/b/more", "more");
    assert_eq!(site.text("/b/kept"), "kept");
}

#[test]
fn restarted_coordinators_wait_for_a_missing_one_until_an_operator_overrides_it() {
    let site = Site::up("");
    site.put("/b/kept", "kept");
    let coordinators = site.cluster.role(Role::Coordinator);
    site.cluster.kill(&coordinators).unwrap();
    site.cluster.start(&coordinators[..2]).unwrap();

    site.regrow("--patience 3s cat /b/kept").fails(75, &[]);
    eventually("status says who is waited for", || {
        site.json("status")["warnings"].to_string().contains(&coordinators[2].address)
    });
    site.regrow("members force-start").fails(2, &["--accept-data-loss"]);
    site.regrow("members force-start --accept-data-loss").succeeds();
    assert_eq!(site.text("/b/kept"), "kept");
}
