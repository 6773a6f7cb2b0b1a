//! `model`: the workload of `pipelines` in the simulator, to compare ways of scheduling it.
//!
//! The core is the product's, and the settings are derived from a modelled no-store run as they are
//! from a real one. Nothing here takes CPU from a task, and nothing compresses. So its shares say
//! only what is lost to idle slots and reruns, and the bytes moved must be read beside them.

use std::{thread, time::Duration};

use anyhow::{Result, ensure};
use comfy_table::CellAlignment;
use regrow_core::{ByteCount, ByteRate, JobId, JobState, Settings};
use regrow_sim::{Behaviour, Config, Skew, Work, World};

use crate::{
    cluster::Translator,
    no_store::{Graph, TaskRecord, replay},
    ratios::Ratios,
    report::print_table,
    setup::RACKS_MAX,
    workload::{Format, Operator, Shape, Stage, StageIndex, Workload},
};

/// A task's time with no store, fitted to a trace of `pipelines`.
const TASK_MS: f64 = 6.0;
const MS_A_MIB_READ: f64 = 0.5;
const MS_A_MIB_WRITTEN: f64 = 4.3;
const TEXT_OVER_SEALED: f64 = 0.78;
/// By what share a task may be quicker than the slowest of its kind.
const SPREAD: f64 = 0.2;
/// What a stage's tasks take under regrow, over what they take with no store.
const TASK_SLOWDOWN: f64 = 1.08;

const COLUMNS: [&str; 7] = [
    "share",
    "checkpointed, GiB",
    "fetched, GiB",
    "held",
    "reruns",
    "reruns on read-back",
    "median job's end, s",
];

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// How many workloads are drawn, from seed 1 on
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    seeds: u16,
    /// How many slots there are in all
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(2..))]
    slots: u16,
    /// How many of them each worker has
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    slots_a_worker: u16,
}

type Figures = [f64; COLUMNS.len()];

pub(crate) fn run(arguments: &Arguments) -> Result<()> {
    ensure!(arguments.slots >= 2 * arguments.slots_a_worker, "there must be two workers or more");
    let runs = thread::scope(|scope| {
        let spawn = |seed| scope.spawn(move || both_runs(arguments, u64::from(seed)));
        let threads: Vec<_> = (1..=arguments.seeds).map(spawn).collect();
        threads.into_iter().map(|it| it.join().expect("a run panicked")).collect::<Result<Vec<_>>>()
    })?;
    let mean = |run: usize, column: usize| {
        runs.iter().map(|both| both[run][column]).sum::<f64>() / runs.len() as f64
    };
    let row = |(run, title): (usize, &str)| {
        let digits = |column| [3, 1, 1, 0, 0, 0, 1][column];
        let figures = (0..COLUMNS.len()).map(|at| format!("{:.*}", digits(at), mean(run, at)));
        [title.to_owned()].into_iter().chain(figures).collect()
    };
    let rows = ["no fault", "rack lost"].into_iter().enumerate().map(row).collect();
    print_table(&[&["mean of the seeds"], &COLUMNS[..]].concat(), rows, CellAlignment::Right);
    println!("{}", serde_json::json!({ "share": mean(0, 0), "share_rack_loss": mean(1, 0) }));
    Ok(())
}

fn both_runs(arguments: &Arguments, seed: u64) -> Result<[Figures; 2]> {
    let slots = usize::from(arguments.slots);
    let workload = Shape::for_slots(slots).draw(seed);
    let tasks = with_no_store(&workload, slots);
    let elapsed = tasks.iter().map(|task| task.end).max().unwrap_or_default();
    let ratios = Ratios::of_tasks(&tasks, elapsed);
    let workers = slots / usize::from(arguments.slots_a_worker);
    let config = Config {
        seed,
        settings: Settings {
            budget: ratios.budget(),
            budget_slots: slots as u32,
            durable_rate: ratios.durable_rate(),
            worker_timeout: Settings::default_worker_timeout(),
        },
        durable_read_rate: ratios.durable_rate(),
        workers,
        rack_size: workers.div_ceil(RACKS_MAX),
        memory: ratios.memory().scaled(1.0 / workers as f64),
        slots: arguments.slots_a_worker.into(),
        network_rate: ByteRate(1_500_000_000 * u64::from(arguments.slots_a_worker)),
        latency: Duration::from_micros(300)..Duration::from_micros(1500),
        is_thorough: false,
        ..Config::default()
    };
    let no_fault = on_regrow(&workload, config.clone(), None, elapsed)?;
    let half_time = elapsed.div_f64(2.0 * no_fault[0]);
    Ok([no_fault, on_regrow(&workload, config, Some(half_time), elapsed)?])
}

/// What each task of a stage does with no store.
fn work_of(workload: &Workload, stage: &Stage) -> Work {
    let read = workload.input_sizes(&stage.input).into_iter().min().unwrap_or_default();
    let read = read + stage.table().map(|table| workload.stored[table].size).unwrap_or_default();
    let sizes = (0..).zip(stage.task_sizes.iter().copied());
    let bytes = stage.task_sizes.iter().copied().min().unwrap_or_default();
    let (index, most) = sizes.max_by_key(|&(_, size)| size).unwrap_or_default();
    let skew = match stage.operator {
        Operator::Partition { skewed, .. } => {
            Skew::Output { index: skewed as u32, times: Operator::SKEW_WEIGHT as f64 }
        }
        _ => Skew::Task { index, times: most.0 as f64 / bytes.0 as f64 },
    };
    let mib = |size: ByteCount| size.0 as f64 / ByteCount::mib(1).0 as f64;
    let ms = TASK_MS + MS_A_MIB_READ * mib(read) + MS_A_MIB_WRITTEN * mib(bytes);
    let ms = if stage.format == Format::Text { ms * TEXT_OVER_SEALED } else { ms };
    let time = Duration::from_secs_f64(ms / 1000.0 / (1.0 - SPREAD / 2.0));
    Work { time, bytes, spread: SPREAD, skew }
}

fn with_no_store(workload: &Workload, slots: usize) -> Vec<TaskRecord> {
    let graph = Graph::of(workload);
    let records = graph.tasks.iter().enumerate().map(|(index, task)| {
        let stage = workload.stage(task.stage);
        let (work, written) = (work_of(workload, stage), stage.task_sizes[task.number]);
        // Evenly spread, and the same in every run.
        let quickness = SPREAD * (index as f64 * std::f64::consts::E).fract();
        let end = work.time.mul_f64((1.0 - quickness) * (written.0 as f64 / work.bytes.0 as f64));
        TaskRecord { stage: task.stage, start: Duration::ZERO, end, written }
    });
    let mut records: Vec<_> = records.collect();
    replay(&graph, &mut records, slots);
    records
}

fn submit(world: &mut World, workload: &Workload) -> Result<Vec<JobId>> {
    let program = Behaviour::Sound.recipe();
    let mut translator = Translator { workload, program: &program, submitted: Vec::new() };
    for job in 0..workload.jobs.len() {
        let mut stages = translator.next_job()?.stages;
        for (stage, spec) in stages.iter_mut().enumerate() {
            let work = work_of(workload, workload.stage(StageIndex { job, stage }));
            spec.arguments = Work { time: work.time.mul_f64(TASK_SLOWDOWN), ..work }.arguments();
        }
        translator.submitted.push(world.submit(stages));
    }
    Ok(translator.submitted)
}

fn on_regrow(
    workload: &Workload,
    config: Config,
    rack_loss: Option<Duration>,
    with_no_store: Duration,
) -> Result<Figures> {
    let mut world = World::new(config);
    for file in &workload.stored {
        world.write(&file.path(), file.size)?;
    }
    let start = world.now();
    let jobs = submit(&mut world, workload)?;
    if let Some(at) = rack_loss {
        world.pass(at.saturating_sub(world.now() - start));
        world.rack(0).into_iter().for_each(|worker| world.kill(worker));
    }
    let mut times = Vec::new();
    for job in jobs {
        let info = world.await_job(job);
        ensure!(info.state == JobState::Succeeded, "job {job} ended as {:?}", info.state);
        times.push(info.elapsed);
    }
    times.sort_unstable();
    let (elapsed, totals) = (world.now() - start, world.status().totals);
    for path in workload.kept_paths() {
        world.read(&path)?;
    }
    let gib = |bytes: ByteCount| bytes.0 as f64 / ByteCount::mib(1024).0 as f64;
    Ok([
        with_no_store.div_duration_f64(elapsed),
        gib(totals.bytes_checkpointed),
        gib(totals.bytes_fetched),
        totals.tasks_held as f64,
        totals.tasks_rebuilt as f64,
        (world.status().totals.tasks_rebuilt - totals.tasks_rebuilt) as f64,
        times[times.len() / 2].as_secs_f64(),
    ])
}
