//! Ray as a rival: works out the tasks, has `driver.py` run them, and times it.
//!
//! Its durable storage is a plain folder with no throttle. Tasks read stored files from there and
//! write kept outputs there, and every other file is an object in Ray's store.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    path::{Path, PathBuf},
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use regrow::local::Options;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::Command,
    time::timeout,
};

use super::Run;
use crate::{
    machine::{CpuTime, Scratch},
    no_store::{self, Graph},
    outcome::{Fingerprint, Outcome},
    usage::Meter,
    workload::{Plan, operator_program},
};

/// Names a Python that has Ray. `./dev bench rivals` installs one.
const PYTHON_VARIABLE: &str = "REGROW_RAY_PYTHON";
const DRIVER: &str = include_str!("driver.py");
/// For the driver to start its cluster or to end, beside the time that its jobs may take.
const PATIENCE: Duration = Duration::from_secs(180);

pub(super) async fn run(plan: &Plan, options: &Options) -> Result<Run> {
    let python = std::env::var_os(PYTHON_VARIABLE)
        .with_context(|| format!("{PYTHON_VARIABLE} is not set: use `./dev bench rivals`"))?;
    let scratch = Scratch::new_in(&std::env::temp_dir())?;
    let script = scratch.path().join("driver.py");
    fs::write(&script, DRIVER)?;
    let order = order(plan, options, scratch.path())?;

    let meter = Meter::new()?;
    let mut driver = Command::new("unshare")
        .args(["--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"])
        .args([python, script.into()])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .context("cannot run `unshare`: install util-linux")?;
    let pid = driver.id().context("Ray's driver has ended")?;
    let mut lifeline = driver.stdin.take().expect("it is piped");
    lifeline.write_all(format!("{order}\n").as_bytes()).await?;
    let mut answers = BufReader::new(driver.stdout.take().expect("it is piped")).lines();
    let mut next_answer = async |patience| {
        let line = timeout(patience, answers.next_line()).await.context("Ray's driver hangs")??;
        line.context("Ray's driver failed: see its errors above")
    };

    next_answer(PATIENCE).await?;
    let cpu_before = CpuTime::since_boot()?;
    let (times, usage) = meter.during(pid, next_answer(plan.deadline + PATIENCE)).await?;
    let cpu = CpuTime::since_boot()?.since(cpu_before);
    drop(lifeline);
    ensure!(timeout(PATIENCE, driver.wait()).await??.success(), "Ray's driver failed at its end");

    let times: Vec<Option<f64>> = serde_json::from_str(&times)?;
    let job_times: Vec<_> = times.iter().map(|time| time.map(Duration::from_secs_f64)).collect();
    let elapsed = job_times.iter().map(|time| time.unwrap_or(plan.deadline)).max();
    let reading_starts = Instant::now();
    let outputs = read_back(plan, scratch.path(), &job_times)?;
    let outcome = Outcome { elapsed: elapsed.unwrap_or_default(), cpu, job_times, outputs };
    Ok(Run {
        end: reading_starts,
        outcome,
        usage,
        read_back_time: reading_starts.elapsed(),
        limits: None,
    })
}

fn result_path(folder: &Path, path: &str) -> PathBuf {
    folder.join(path.trim_start_matches(['.', '/']).replace('/', "-"))
}

/// What the driver is told. A task finds its `n`th object as `in-n`, and leaves `out-n`.
fn order(plan: &Plan, options: &Options, folder: &Path) -> Result<Value> {
    let (graph, program) = (Graph::of(&plan.workload), operator_program()?);
    let stored = plan.workload.stored.iter().map(|file| plan.inputs.local_path(file));
    let mut durable: HashMap<_, _> = graph.files.iter().map(|it| &it.path).zip(stored).collect();
    for file in graph.files.iter().filter(|file| file.kept) {
        durable.entry(&file.path).or_insert_with(|| result_path(folder, &file.path));
    }
    let mut jobs = vec![Vec::new(); plan.workload.jobs.len()];
    for task in &graph.tasks {
        let place = |word: &String| {
            let among = |files: &[usize], prefix| {
                let at = files.iter().position(|&file| graph.files[file].path == *word)?;
                Some(PathBuf::from(format!("{prefix}-{at}")))
            };
            let object = || among(&task.needs, "in").or_else(|| among(&task.outputs, "out"));
            durable.get(word).cloned().or_else(object).unwrap_or_else(|| word.into())
        };
        let command = [program.clone()].into_iter().chain(task.arguments.iter().map(place));
        jobs[task.stage.job].push(json!({
            "command": command.collect::<Vec<_>>(),
            "needs": task.needs,
            "outputs": task.outputs,
            "is_kept": plan.workload.stage(task.stage).kept,
        }));
    }
    let slots_of = |rack| (rack..options.workers).step_by(options.racks as usize).count();
    Ok(json!({
        "folder": folder,
        "slots_by_rack": (0..options.racks).map(slots_of).collect::<Vec<_>>(),
        "memory_per_slot": options.memory.0,
        "deadline_s": plan.deadline.as_secs_f64(),
        "jobs": jobs,
    }))
}

/// The kept outputs of the jobs that succeeded. Others' may be half written.
fn read_back(
    plan: &Plan,
    folder: &Path,
    job_times: &[Option<Duration>],
) -> Result<BTreeMap<String, Fingerprint>> {
    let kept = plan.workload.stages().filter(|(at, it)| it.kept && job_times[at.job].is_some());
    let paths = kept.flat_map(|(index, stage)| (0..stage.tasks()).map(move |it| index.path(it)));
    no_store::read_back(&paths.collect::<Vec<_>>(), plan.slots, |path| result_path(folder, path))
}
