//! The run with no store, made once on one machine, and what it implies for any number of workers.
//!
//! Marlow's ratios are those of a no-store run with as many slots as the cluster has, and no one
//! machine need be that large. So the tasks' measured times are replayed on that many slots.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use regrow::local::Options;
use serde::{Deserialize, Serialize};

use crate::{
    no_store::{self, Graph, Medium},
    ratios::Ratios,
    setup::{self, Flags},
    workload::{Plan, Shape, Workload},
};

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Arguments {
    /// Where to save it
    file: PathBuf,
    /// How many workers it is for. `--slots` is only how many tasks run at once here
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..))]
    workers: u16,
    #[command(flatten)]
    flags: Flags,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Reference {
    pub(super) seed: u64,
    workers: usize,
    pub(super) workload: Workload,
    /// With the times that it would have had on a slot for each worker.
    pub(super) run: no_store::Run,
}

pub(super) async fn save(Arguments { file, workers, flags }: Arguments) -> Result<()> {
    let (workers, slots) = (usize::from(workers), flags.slots(1));
    flags.introduce("machines", slots)?;
    let workload = flags.shape(Shape::for_slots(workers)).draw(flags.seed);
    let (plan, _inputs) = Plan::prepare(workload, slots, flags.deadline).await?;
    let mut run = no_store::run(&plan, Medium::HugeTmpfs).await?;
    no_store::replay(&Graph::of(&plan.workload), &mut run.tasks, workers);
    run.outcome.job_times.fill(None);
    for task in &run.tasks {
        let end = &mut run.outcome.job_times[task.stage.job];
        *end = Some(task.end).max(*end);
    }
    run.outcome.elapsed = run.tasks.iter().map(|task| task.end).max().unwrap_or_default();

    let reference = Reference { seed: flags.seed, workers, workload: plan.workload.clone(), run };
    let (plan, ratios) = (Plan { slots: workers, ..plan }, Ratios::of(&reference.run));
    crate::report::print_workload(&plan, &reference.run, ratios, &reference.cluster_options())?;
    fs::write(&file, serde_json::to_vec(&reference)?)
        .with_context(|| format!("cannot write {}", file.display()))
}

impl Reference {
    pub(super) fn read(file: &Path, workers: usize) -> Result<Self> {
        let name = file.display();
        let bytes = fs::read(file).with_context(|| format!("cannot read {name}"))?;
        let reference: Self = serde_json::from_slice(&bytes)
            .with_context(|| format!("{name} is not from this version's `machines reference`"))?;
        let wanted = reference.workers;
        ensure!(wanted == workers, "{name} is for {wanted} workers, but {workers} are named");
        Ok(reference)
    }

    pub(super) fn cluster_options(&self) -> Options {
        setup::cluster_options(&self.workload, self.workers, Ratios::of(&self.run))
    }
}
