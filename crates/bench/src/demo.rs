//! The demo: one 40-stage pipeline on a real cluster, which loses a rack in the middle.
//!
//! One middle stage's outputs have paths, so that the demo can show by name what was lost, and can
//! choose a rack that holds the only copy of some of them.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use regrow::local::Options;
use regrow_core::{ByteCount, ByteRate, FileInfo, FilePath, JobId};

use crate::{
    cluster::Testbed,
    machine,
    no_store::{self, Medium},
    outcome::Outcome,
    workload::{Format, Input, Job, Operator, Plan, Stage, StageIndex, StoredFile, Workload},
};

const STAGES: usize = 40;
const TASKS: usize = 8;
const RACKS: u32 = 4;
/// When half of the stages are saved, all that read this one are too, so it gains no more copies.
const MIDDLE: StageIndex = StageIndex { job: 0, stage: STAGES / 2 - 2 };
const DEADLINE: Duration = Duration::from_secs(600);
const POLL_PERIOD: Duration = Duration::from_millis(20);

/// A file that had one copy and no checkpoint when its holder was killed.
struct Lost {
    path: FilePath,
    before: FileInfo,
}

pub(crate) async fn run() -> Result<()> {
    // Sized so that the pipeline takes a few seconds, however many of its tasks can run at once.
    let cores = machine::cores().min(TASKS);
    let task_size = ByteCount::mib(2 * cores as u64);
    let workload = pipeline(task_size, rand::random());
    let (plan, _inputs) = Plan::prepare(workload, TASKS, DEADLINE).await?;

    println!("1. A pipeline of {STAGES} stages, each of {TASKS} tasks that write {task_size}.");
    println!("   Every fifth stage is a shuffle. First, a plain run with no store.");
    let plain = no_store::run(&plan, Medium::HugeTmpfs).await?.outcome;
    println!("   It took {:.1?}.\n", plain.elapsed);

    let options = Options {
        racks: RACKS,
        slots: 1,
        memory: task_size.scaled(64.0),
        durable_rate: ByteRate(task_size.0 / 4),
        ..Options::with_workers(TASKS as u32)
    };
    println!("2. Starting 3 coordinators, {TASKS} workers in {RACKS} racks, and durable storage.");
    println!("   Each file gets one copy, in memory. Checkpoints get {}.\n", options.durable_rate);
    let testbed = Testbed::start(&plan, &options, None).await?;

    println!("3. The same pipeline, on regrow.");
    let start = Instant::now();
    let job = testbed.submit(&plan.workload).await?[0];
    follow(&testbed, job, STAGES / 2, start + DEADLINE).await?;
    println!("   {} stages are saved after {:.1?}.\n", STAGES / 2, start.elapsed());

    let lost = lose_a_rack(&testbed).await?;
    follow(&testbed, job, STAGES, start + DEADLINE).await?;
    testbed.await_job(job, start + DEADLINE).await?;
    println!("5. The pipeline finished all the same, after {:.1?}.", start.elapsed());

    let outputs = testbed.read_back(&plan).await;
    show_regrown(&testbed, &lost).await?;
    let verdict = Outcome { outputs, ..plain.clone() }.check(&plan.workload, &plain);
    ensure!(verdict.wrong_outputs == 0, "{} outputs are wrong or missing", verdict.wrong_outputs);
    let bytes: ByteCount = plain.outputs.values().map(|output| output.size).sum();
    println!("6. All {} outputs ({bytes}) are identical to the plain run's.", plain.outputs.len());
    Ok(())
}

fn pipeline(task_size: ByteCount, seed: u64) -> Workload {
    // Small, because an upload has to pass the slow durable link.
    let (format, size) = (Format::Sealed, task_size.scaled(1.0 / 64.0));
    let file = |part| StoredFile { name: format!("part-{part}"), format, seed: seed ^ part, size };
    let stored = (0..=TASKS as u64).map(file).collect();
    let stages = (0..STAGES).map(|stage| {
        let previous = StageIndex { job: 0, stage: stage.saturating_sub(1) };
        let one_to_one = Input::OneToOne(previous);
        let (operator, input) = match stage % 5 {
            _ if stage == 0 => (Operator::Map, Input::Stored((0..TASKS).collect())),
            0 => (Operator::Map, one_to_one),
            1 => (Operator::Join { table: TASKS }, one_to_one),
            2 => (Operator::Partition { ways: TASKS, skewed: stage % TASKS }, one_to_one),
            3 => (Operator::Aggregate, Input::Shuffle(previous)),
            _ => (Operator::Sort, one_to_one),
        };
        let kept = [MIDDLE.stage, STAGES - 1].contains(&stage);
        Stage { operator, format, seed, input, task_sizes: vec![task_size; TASKS], kept }
    });
    Workload { stored, jobs: vec![Job { stages: stages.collect() }], names_scratch: false }
}

/// Shows the job's progress on a terminal until its first `stages` stages are saved.
async fn follow(testbed: &Testbed, job: JobId, stages: usize, deadline: Instant) -> Result<()> {
    let style = ProgressStyle::with_template("   {bar:40} {pos}/{len} tasks  {wide_msg}")?;
    let bar = ProgressBar::new((STAGES * TASKS) as u64).with_style(style);
    loop {
        let now = testbed.client.job(job).await?;
        let unsaved = now.stages.iter().take(stages).find(|it| it.tasks_saved < it.tasks);
        let Some(stage) = unsaved else { break };
        if now.state.is_final() || Instant::now() > deadline {
            return testbed.await_job(job, deadline).await;
        }
        bar.set_position(now.tasks_saved);
        bar.set_message(match testbed.status().await?.rebuilds_pending {
            0 => stage.name.clone(),
            pending => format!("{}, waiting while {pending} tasks are run again", stage.name),
        });
        tokio::time::sleep(POLL_PERIOD).await;
    }
    bar.finish_and_clear();
    Ok(())
}

/// Kills the rack that holds the only copy of the most outputs of the middle stage.
async fn lose_a_rack(testbed: &Testbed) -> Result<Vec<Lost>> {
    let workers = testbed.status().await?.workers;
    let mut at_risk = BTreeMap::<&str, Vec<Lost>>::new();
    for task in 0..TASKS {
        let path = MIDDLE.path(task).parse()?;
        let before = testbed.client.stat(&path).await?;
        let holder = workers.iter().find(|it| before.holders == [it.info.peer.name.as_str()]);
        if let Some(holder) = holder.filter(|_| !before.durable) {
            at_risk.entry(&holder.info.rack).or_default().push(Lost { path, before });
        }
    }
    let worst = at_risk.into_iter().max_by_key(|(_, files)| files.len());
    let (rack, lost) = worst.context("every file has a second copy, so there is none to lose")?;
    let killed = testbed.kill_rack(rack).await?;
    println!("4. kill -9 {rack}: {}. Among the files that it held:", killed.join(" and "));
    for Lost { path, before } in &lost {
        let (size, holder) = (before.content.size, &before.holders[0]);
        println!("   lost     {path}  {size}, only on {holder}, no checkpoint");
    }
    println!();
    Ok(lost)
}

async fn show_regrown(testbed: &Testbed, lost: &[Lost]) -> Result<()> {
    for Lost { path, before } in lost {
        let holders = testbed.client.stat(path).await?.holders.join(" and ");
        println!("   regrown  {path}  {}, now on {holders}", before.content.size);
    }
    let totals = testbed.status().await?.totals;
    let (files, tasks) = (totals.files_lost, totals.tasks_rebuilt);
    ensure!(files > 0 && tasks > 0, "the rack's death should have cost something: {totals:?}");
    println!(
        "   In all, {files} files were lost, and {tasks} tasks were run again from lineage.\n"
    );
    Ok(())
}
