//! The demo and a small version of each benchmark, run as a user runs them, on real clusters.

use std::{
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};

const SMALL_PIPELINES: &str = "pipelines --slots 4 --jobs 4 --task-size 256KiB";

fn bench(arguments: &str, scratch: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_regrow-bench"));
    command.args(arguments.split(' ')).env("TMPDIR", scratch);
    command
}

/// Whether there is a file in `scratch`, or a process whose command line names it.
fn left_something(scratch: &Path) -> std::io::Result<bool> {
    let mut commands = std::fs::read_dir("/proc")?
        .filter_map(|process| std::fs::read_to_string(process.ok()?.path().join("cmdline")).ok());
    let process = commands.any(|command| command.contains(&*scratch.to_string_lossy()));
    Ok(process || std::fs::read_dir(scratch)?.next().is_some())
}

fn stdout_of(arguments: &str) -> std::io::Result<String> {
    let scratch = tempfile::tempdir()?;
    let output = bench(arguments, scratch.path()).output()?;
    let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(output.status.success(), "{stdout}{}", String::from_utf8_lossy(&output.stderr));
    assert!(!left_something(scratch.path())?);
    Ok(stdout)
}

fn last_line(stdout: &str) -> serde_json::Value {
    serde_json::from_str(stdout.lines().last().unwrap_or_default()).expect("it ends with JSON")
}

#[test]
fn the_demo_loses_files_regrows_them_and_matches_a_plain_run() {
    let stdout = stdout_of("demo").unwrap();
    for expected in ["lost     /results/", "regrown  /results/", "identical to the plain run's"] {
        assert!(stdout.contains(expected), "{stdout}");
    }
}

#[test]
fn pipelines_survives_a_rack_and_ends_with_a_line_of_json() {
    let stdout = stdout_of(&format!("{SMALL_PIPELINES} --only system-tmpfs,rack-loss")).unwrap();
    let line = last_line(&stdout);
    assert!(line["wrong_outputs"] == 0 && line["failed_jobs"] == 0, "{stdout}");
    assert!(line["share_rack_loss"].is_f64() && line["share"].is_null(), "{stdout}");
    assert!(line["with_read_back"]["share_rack_loss"].is_f64(), "{stdout}");
}

#[test]
fn rivals_that_copy_give_the_right_outputs_through_a_rack_loss() {
    let small = "rivals --slots 4 --jobs 2 --task-size 128KiB";
    let stdout =
        stdout_of(&format!("{small} --only two-copies,three-copies,write-through")).unwrap();
    let line = last_line(&stdout);
    assert!(line["wrong_outputs"] == 0 && line["failed_jobs"] == 0, "{stdout}");
    for rival in ["two_copies", "three_copies", "write_through"] {
        assert!(line["jobs_per_hour"][rival].as_u64() > Some(0), "{stdout}");
    }
}

#[test]
fn tail_survives_a_rack_and_the_leader_and_its_saved_episodes_give_the_same_figures() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let file = file.path().display();
    let small = "tail --slots 4 --jobs 2 --task-size 128KiB --episodes 1";
    let stdout = stdout_of(&format!("{small} --save {file}")).unwrap();
    let line = last_line(&stdout);
    assert!(line["wrong_outputs"] == 0 && line["failed_jobs"] == 0, "{stdout}");
    assert!(line["jobs"] == 2 && line["p99_over_no_fault_leader_too"].is_f64(), "{stdout}");
    let merged = stdout_of(&format!("tail --merge {file}")).unwrap();
    assert_eq!(merged.lines().last(), stdout.lines().last());
}

#[test]
fn an_auditor_finds_the_budget_kept_and_nothing_lost_when_racks_and_all_workers_die() {
    let stdout =
        stdout_of("recovery --slots 4 --task-size 256KiB --only rack,all,one-slot").unwrap();
    let line = last_line(&stdout);
    assert!(line["budget_violations"] == 0 && line["lost_files"] == 0, "{stdout}");
    assert!(line["rerun_over_minimum"].is_f64() && line["detection_s"].is_f64(), "{stdout}");
}

#[test]
fn jobs_that_do_not_fit_in_memory_end_with_the_right_outputs() {
    let stdout = stdout_of("pressure --slots 3 --memory 16MiB").unwrap();
    let line = last_line(&stdout);
    assert!(line["failed_jobs"] == 0 && line["lost_files"] == 0, "{stdout}");
    let peak = line["peak_memory_over_limit"].as_f64().unwrap();
    assert!(peak > 0.5 && peak <= 1.05, "{stdout}");
}

#[test]
fn io_checks_what_it_writes_and_reads_and_ends_with_a_line_of_json() {
    let small = "--clients 2 --files 2 --file-size 4MiB --rounds 1 --hot-workers 3";
    let stdout = stdout_of(&format!("io {small} --no-alluxio")).unwrap();
    let line = last_line(&stdout);
    for figure in ["write_share", "local_read_share", "remote_read_share", "hot_fetchers"] {
        assert!(line[figure].is_f64(), "{stdout}");
    }
    assert!(line["write_over_alluxio"].is_null(), "{stdout}");
}

#[test]
fn an_interrupted_demo_leaves_nothing_behind() {
    for step in ["1.", "3."] {
        let scratch = tempfile::tempdir().unwrap();
        let mut child = bench("demo", scratch.path()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().starts_with(step)));
        kill_process(Pid::from_child(&child), Signal::INT).unwrap();
        assert!(!child.wait().unwrap().success());
        assert!(!left_something(scratch.path()).unwrap());
    }
}

#[test]
fn soak_verifies_every_result_through_failures_and_draws_what_it_measured() {
    let out = tempfile::tempdir().unwrap();
    let small = "soak --slots 4 --jobs 2 --task-size 64KiB --workloads 2 --duration 12s";
    let stdout = stdout_of(&format!(
        "{small} --allow-growth --failure-period 3s --out {}",
        out.path().display()
    ))
    .unwrap();
    let line = last_line(&stdout);
    assert!(line["wrong_outputs"] == 0 && line["failed_jobs"] == 0, "{stdout}");
    assert!(line["reads_verified"].as_u64() > Some(0) && line["failures"].as_u64() > Some(2));
    let records = &line["third_quarter_last_quarter_remains"]["records"];
    assert_eq!(records["jobs"][2].as_f64(), line["jobs"].as_f64(), "{stdout}");
    assert!(out.path().join("soak.svg").exists() && out.path().join("soak.csv").exists());
}
