//! Durable storage that is absent, slow or littered, and what the store says about its waits.

use std::{fs, path::PathBuf};

use regrow::local::Role;
use serde_json::Value;

use crate::{
    harness::{Site, eventually, items, noise, wait},
    pipeline::{Pipeline, SHORT},
};

/// The objects of checkpoints, as files of the bundled service.
fn objects(site: &Site) -> Vec<PathBuf> {
    let bucket = site.cluster.data_dir(&site.storage()[0]).join("buckets/regrow");
    let files = fs::read_dir(bucket).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|file| !file.to_string_lossy().contains("%2Fmark-")).collect()
}

fn says(answer: &Value, words: &str) -> bool {
    answer.to_string().contains(words)
}

#[test]
fn absent_storage_delays_only_the_writes_that_must_be_durable_and_they_say_why() {
    let site = Site::up("");
    Pipeline::prepare(&site);
    site.cluster.kill(&site.storage()).unwrap();

    site.write("upload", "late");
    let put = site.command("put upload /b/put").spawn().unwrap();
    let mut run = site.command("run --no-lineage --out /b/run -- sh -c");
    let run = run.arg("printf late > {out}").spawn().unwrap();
    site.submit_and_wait(&SHORT.job("/b")).succeeds();
    SHORT.assert_result(&site, "/b");
    eventually("explain says what the write waits for", || {
        let explained = site.regrow("explain /b/run").text();
        explained.contains("is held until") && explained.contains("durable storage is failing")
    });
    assert!(says(&site.json("status")["warnings"], "durable storage is failing"));
    site.regrow("stat /b/put").fails(1, &[]);

    site.up_again();
    wait(put).succeeds();
    wait(run).succeeds();
    assert_eq!([site.text("/b/put"), site.text("/b/run")], ["late", "late"]);
    assert!(!says(&site.json("status")["warnings"], "failing"));
}

#[test]
fn explain_says_what_a_rebuild_would_run_and_what_a_reader_waits_for() {
    let site = Site::up("");
    Pipeline::prepare(&site);
    site.cluster.kill(&site.storage()).unwrap();
    site.submit_and_wait(&SHORT.job("/b")).succeeds();
    let path = &SHORT.results("/b")[0];
    let explain = || site.json(&format!("explain {path}"));
    let tasks = |explained: Value| -> u64 {
        items(&explained["rebuild"]).iter().map(|stage| stage["tasks"].as_u64().unwrap()).sum()
    };
    assert!(explain()["waiting_for"].is_null());
    assert_eq!(tasks(explain()), 1, "its deleted parent is still in memory");

    site.cluster.kill(&site.workers()).unwrap();
    eventually("all is lost", || site.json("status")["totals"]["workers_lost"] == 3);
    assert!(says(&explain(), "will be regrown when it is read"));
    assert_eq!(tasks(explain()), 5 * 4 + 3, "all tasks up to the shuffle, then one a stage");

    let reader = site.command(&format!("cat {path}")).spawn().unwrap();
    eventually("the reader's wait is explained", || says(&explain(), "waits for a worker"));
    site.up_again();
    wait(reader).succeeds();
    assert_eq!(site.json("status")["totals"]["tasks_rebuilt"], 5 * 4 + 3);
}

#[test]
fn an_overloaded_link_queues_new_jobs_and_status_says_what_would_suffice() {
    const JOBS: usize = 64;
    const JOBS_AWAITED: usize = 2;
    let site = Site::up("--budget 1s --budget-slots 1 --durable-rate 1MB/s");
    site.put("/in/source", noise(1, 1_000_000));
    let script = "n=0; while [ $n -lt 60000 ]; do n=$((n + 1)); done; cat {in} > {out}";
    let job = |number: usize| {
        let mut job = format!("[recipes.step]\ncommand = ['sh', '-c', '{script}']\n");
        let mut input = "files = ['/in/source']".to_owned();
        for stage in 0..24 {
            job += &format!("[[stages]]\nname = 's{stage}'\nrecipe = 'step'\n");
            job += &format!("inputs = [{{ {input}, map = 'one-to-one' }}]\n");
            input = format!("stage = 's{stage}'");
        }
        job + &format!("output = '/b/{number}'\n")
    };
    let jobs: Vec<_> = (0..JOBS).map(|number| site.submit(&job(number))).collect();

    for words in ["That rate would suffice, or a budget of", "are queued because durable storage"] {
        eventually(words, || says(&site.json("status")["warnings"], words));
    }
    for job in &jobs[JOBS_AWAITED..] {
        site.regrow(&format!("job cancel {job}"));
    }
    for (number, job) in jobs[..JOBS_AWAITED].iter().enumerate() {
        site.regrow(&format!("job watch {job}")).succeeds();
        assert!(site.read(&format!("/b/{number}/part-00000")) == noise(1, 1_000_000));
    }
}

#[test]
fn a_checkpoint_goes_when_the_last_file_that_needs_it_does() {
    let site = Site::up("");
    site.put("/b/source", "b\na\n");
    let source = objects(&site);
    assert_eq!(source.len(), 1);
    site.regrow("run --in /b/source --out /b/sorted -- sort -o {out} {in}").succeeds();
    site.regrow("rm /b/source").succeeds();

    site.cluster.kill(&site.workers()).unwrap();
    site.up_again();
    assert_eq!(site.text("/b/sorted"), "a\nb\n");
    site.regrow("rm /b/sorted").succeeds();
    eventually("the source's checkpoint is deleted", || !source[0].exists());
}

#[test]
fn an_object_that_no_record_points_to_is_deleted_and_no_other() {
    let site = Site::up("");
    site.put("/b/kept", "kept");
    let kept = objects(&site).remove(0);
    let orphan = PathBuf::from(format!("{}000", kept.display()));

    site.cluster.kill(site.cluster.nodes()).unwrap();
    fs::copy(&kept, &orphan).unwrap();
    site.up_again();

    eventually("the orphan is deleted", || !orphan.exists());
    assert_eq!(site.text("/b/kept"), "kept");
}

#[test]
fn raising_the_budget_lets_a_held_job_through_and_outlives_the_leader() {
    let site = Site::up("--budget 1s --budget-slots 1");
    Pipeline::prepare(&site);
    site.cluster.kill(&site.storage()).unwrap();
    let deep = Pipeline { stages: 200, work: 2000, keep_all: false };
    let job = site.submit(&deep.job("/b"));
    eventually("the gate holds it", || site.json("status")["totals"]["tasks_held"] != 0);

    site.regrow("budget 1h").succeeds();
    site.regrow(&format!("job watch {job}")).succeeds();
    deep.assert_result(&site, "/b");

    site.cluster.kill(&site.cluster.role(Role::Coordinator)).unwrap();
    site.up_again();
    assert_eq!(site.json("status")["settings"]["budget_s"], 3600.0);
    site.regrow("budget 59m").fails(1, &["can only be raised"]);
}
