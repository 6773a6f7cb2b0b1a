//! The workload as it really ran, beside what it is meant to be, so that a reader can check it.

use std::time::Duration;

use anyhow::Result;
use comfy_table::CellAlignment;
use regrow::local::Options;
use regrow_core::{ByteCount, CHUNK_SIZE};

use crate::{
    no_store::{Run, TaskRecord},
    outcome::percentile,
    ratios::{BUDGET_OVER_MEAN_CHARGE, BUDGETS_OF_MEMORY, Ratios, WRITE_RATE_OVER_DURABLE_RATE},
    workload::{Format, Input, Operator, Plan, Workload},
};

/// A property, what is asked of it, and what it was.
type Row = Vec<String>;

fn row(property: &str, asked: impl ToString, realised: impl ToString) -> Row {
    vec![property.to_owned(), asked.to_string(), realised.to_string()]
}

/// Times and sizes are those measured in `run`, the no-store run.
pub(crate) fn print_workload(
    plan: &Plan,
    run: &Run,
    ratios: Ratios,
    options: &Options,
) -> Result<()> {
    let rows = [
        graph_rows(&plan.workload),
        sharing_rows(&plan.workload, run),
        task_rows(&plan.workload, run),
        vec![compression_row(plan, run)?, busy_row(plan, run)],
        setting_rows(ratios, options),
    ];
    super::print_table(&["workload", "asked", "realised"], rows.concat(), CellAlignment::Left);
    Ok(())
}

fn spread(counts: impl Iterator<Item = usize>) -> String {
    let counts: Vec<_> = counts.collect();
    let [least, most] = [0.0, 1.0].map(|share| percentile(counts.iter().copied(), share));
    let total: usize = counts.iter().sum();
    format!("{least} to {most}, mean {:.1}, {total} in all", total as f64 / counts.len() as f64)
}

fn graph_rows(workload: &Workload) -> Vec<Row> {
    let stages = || workload.stages().map(|(_, stage)| stage);
    let shuffles = stages().filter(|stage| matches!(stage.input, Input::Shuffle(_))).count();
    let spacing = stages().count() as f64 / shuffles as f64;
    vec![
        row("jobs", "at least 64 on 32 cores", workload.jobs.len()),
        row("stages a job", "40 to 60", spread(workload.jobs.iter().map(|job| job.stages.len()))),
        row("tasks a stage", "2 to 32, mean at least 8", spread(stages().map(|it| it.tasks()))),
        row("shuffles", "about every 5th stage", format!("every {spacing:.1}")),
        row(
            "skew",
            "one partition",
            format!("{}x the others, in each shuffle", Operator::SKEW_WEIGHT),
        ),
    ]
}

fn sharing_rows(workload: &Workload, run: &Run) -> Vec<Row> {
    let mut joins = vec![0; workload.stored.len()];
    let mut scans = joins.clone();
    let (mut hand_offs, mut while_running) = (0, 0);
    for (index, stage) in workload.stages() {
        stage.table().into_iter().for_each(|table| joins[table] += 1);
        match &stage.input {
            Input::Stored(files) => scans[files[0]] += 1,
            Input::OneToOne(source) if source.job != index.job => {
                let tasks = run.tasks.iter().filter(|task| task.stage == index);
                let first_read = tasks.map(|task| task.start).min();
                hand_offs += 1;
                while_running += usize::from(first_read < run.outcome.job_times[source.job]);
            }
            _ => {}
        }
    }
    let hottest = |mut reads: Vec<usize>| {
        reads.sort_unstable_by(|one, other| other.cmp(one));
        let reads = reads.iter().filter(|&&count| count > 0).take(8).map(usize::to_string);
        reads.collect::<Vec<_>>().join(", ")
    };
    vec![
        row("joins of the hottest tables", "Zipf", hottest(joins)),
        row("scans of the hottest inputs", "Zipf", hottest(scans)),
        row("hand-offs", "between jobs", format!("{hand_offs}, {while_running} from running jobs")),
    ]
}

fn task_rows(workload: &Workload, run: &Run) -> Vec<Row> {
    let time = |share| -> Duration { percentile(run.tasks.iter().map(TaskRecord::time), share) };
    let size = |share| percentile(run.tasks.iter().map(|task| task.written), share);
    let stages = run.tasks.chunk_by(|one, other| one.stage == other.stage);
    let sizes: Vec<ByteCount> = stages.map(|it| it.iter().map(|task| task.written).sum()).collect();
    let logs = || sizes.iter().map(|size| (size.0 as f64).ln());
    let mean = logs().sum::<f64>() / sizes.len() as f64;
    let sigma = (logs().map(|log| (log - mean).powi(2)).sum::<f64>() / sizes.len() as f64).sqrt();
    let median = percentile(sizes.iter().copied(), 0.5);
    let kept: ByteCount = run.outcome.outputs.values().map(|output| output.size).sum();
    vec![
        row(
            "median task's time",
            "about 50 ms",
            format!("{:.0?}, p99 {:.0?}", time(0.5), time(0.99)),
        ),
        row("median task's output", "about 10 MiB", format!("{}, p99 {}", size(0.5), size(0.99))),
        row("largest task's files", "fit in a worker", workload.largest_task()),
        row("stage sizes", "log-normal", format!("median {median}, sigma {sigma:.2}")),
        row(
            "outputs verified",
            "every final one",
            format!("{}, {kept}", run.outcome.outputs.len()),
        ),
    ]
}

/// Every operator writes a format with the same code, so stored files are a fair sample of it.
fn compression_row(plan: &Plan, run: &Run) -> Result<Row> {
    let lz4_ratio = |format| -> Result<f64> {
        let file = plan.workload.stored.iter().find(|file| file.format == format);
        let bytes = std::fs::read(plan.inputs.local_path(file.expect("both formats are stored")))?;
        let chunks = bytes.chunks(CHUNK_SIZE).map(|chunk| lz4_flex::compress(chunk).len());
        Ok(bytes.len() as f64 / chunks.sum::<usize>() as f64)
    };
    let bytes_of = |format| {
        let tasks = run.tasks.iter().filter(|it| plan.workload.stage(it.stage).format == format);
        tasks.map(|task| task.written.0 as f64).sum::<f64>()
    };
    let (sealed, text) = (bytes_of(Format::Sealed), bytes_of(Format::Text));
    let realised = format!(
        "{:.0}% (LZ4 gives {:.2}x, and {:.2}x on the rest)",
        100.0 * sealed / (sealed + text),
        lz4_ratio(Format::Sealed)?,
        lz4_ratio(Format::Text)?,
    );
    Ok(row("incompressible", "half", realised))
}

/// The rest is the baseline's own overhead and the run's tail: all that a better one could win.
fn busy_row(plan: &Plan, run: &Run) -> Row {
    let busy: Duration = run.tasks.iter().map(TaskRecord::time).sum();
    let share = busy.div_duration_f64(run.outcome.elapsed) / plan.slots as f64;
    row("no store's slots in tasks", "nearly always", format!("{:.1}%", 100.0 * share))
}

fn setting_rows(ratios: Ratios, options: &Options) -> Vec<Row> {
    let Options { workers, racks, memory, budget, durable_rate, .. } = options;
    let total = memory.scaled(f64::from(*workers));
    let budgets = total.0 as f64 / ratios.write_rate.bytes_in(*budget).0 as f64;
    vec![
        row("workers", "one a core, up to 8 racks", format!("{workers} in {racks} racks")),
        row(
            "durable rate",
            format!("write rate / {WRITE_RATE_OVER_DURABLE_RATE}"),
            format!("{durable_rate}, of {}", ratios.write_rate),
        ),
        row(
            "budget",
            format!("{BUDGET_OVER_MEAN_CHARGE} x mean stage's charge"),
            format!("{budget:.2?}, of {:.1?}", ratios.mean_charge),
        ),
        row(
            "memory",
            format!("{BUDGETS_OF_MEMORY} budgets of writes"),
            format!("{budgets:.2} budgets: {total}, {memory} a worker"),
        ),
    ]
}
