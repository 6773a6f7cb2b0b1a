//! `bench metadata`: how the coordinators fare as they fill with files.
//!
//! The coordinators are real, and every file goes through the real commit path. Workers and durable
//! storage are stand-ins, since the files' bytes would come to 3 PB.

mod jobs;
mod load;
mod rig;
mod stand_in;
mod storage;

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};

use self::{
    load::{Churn, OUTPUTS},
    rig::{HALF_LOAD, Rig},
};
use crate::report::{Figures, announce};

const SIZES_ON_THE_WAY: [u64; 2] = [1_000_000, 10_000_000];
const BACKFILL_FILES: u64 = 1_000_000;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// How many live files to end with
    #[arg(long, default_value_t = 50_000_000, value_parser = clap::value_parser!(u64).range(20_000..))]
    files: u64,
    /// How many stand-ins for workers
    #[arg(long, default_value_t = 996, value_parser = clap::value_parser!(u32).range(1..=996))]
    workers: u32,
    /// How long each steady load is measured for
    #[arg(long, default_value = "6s", value_parser = humantime::parse_duration)]
    window: Duration,
}

pub(crate) async fn run(Arguments { files, workers, window }: Arguments) -> Result<()> {
    let rig = Rig::start(workers, window).await?;
    let mut sizes = Vec::new();
    for size in SIZES_ON_THE_WAY.into_iter().filter(|&size| size < files) {
        let growth = grow(&rig, size).await?;
        sizes.push(measure(&rig, growth).await?);
    }
    let before = rig.load.files_live();
    rig.load.grow_to(before + BACKFILL_FILES.min((files - before) / 2), true).await?;
    let backfill = rig.load.files_live() - before;
    let growth = grow(&rig, files).await?;
    sizes.push(measure(&rig, growth).await?);

    announce(&format!("listing and removing a prefix of {backfill} files"));
    let [list, remove] = rig.list_and_remove(backfill).await?;
    rig.load.grow_to(files, false).await?;
    announce("listing every file");
    let mut end = Figures::default();
    end.count("files", rig.verify().await?);
    end.count("files_not_durable", files_not_durable(&rig));
    end.count("copies_located", rig.copies_located().await?);
    end.add("rss_gib", gib(rig.peak_memory()?));
    end.count("prefix_files", backfill);
    end.seconds("list_prefix_s", list.time);
    end.milliseconds("list_stall_ms", list.stall);
    end.seconds("remove_prefix_s", remove.time);
    end.milliseconds("remove_stall_ms", remove.stall);
    let (first_runs, rebuilds) = (&rig.observed.first_runs, rig.observed.rebuilds.load(Relaxed));
    end.count("tasks_run_twice", first_runs.load(Relaxed) - rig.load.tasks_saved.load(Relaxed));
    end.count("sessions_broken", rig.observed.sessions_broken.load(Relaxed));
    end.count("tasks_rebuilt", rebuilds);
    Figures::print(&sizes, &end);
    ensure!(rebuilds == 0, "{rebuilds} tasks were rebuilt, though no copy was lost");
    Ok(())
}

/// Gives the files saved in a second meanwhile.
async fn grow(rig: &Rig, files: u64) -> Result<f64> {
    announce(&format!("growing to {files} files"));
    let (start, saved) = (Instant::now(), rig.load.files_saved.load(Relaxed));
    rig.load.grow_to(files, false).await?;
    Ok((rig.load.files_saved.load(Relaxed) - saved) as f64 / start.elapsed().as_secs_f64())
}

async fn measure(rig: &Rig, growth_per_s: f64) -> Result<Figures> {
    let files = rig.load.files_live();
    let mut figures = Figures::default();
    figures.count("files", files);
    figures.count("files_not_durable", files_not_durable(rig));
    figures.count("growth_per_s", growth_per_s as u64);

    announce("as many commits as it takes, and as many deletes");
    let peak = rig.throughput(Churn { outputs: OUTPUTS, files_per_s: None }).await?;
    figures.count("commits_per_s", peak.saved_per_s as u64);
    figures.count("deletes_per_s", peak.removed_per_s as u64);
    announce("one output a task");
    let single = rig.throughput(Churn { outputs: 1, files_per_s: None }).await?;
    figures.count("one_output_commits_per_s", single.saved_per_s as u64);
    announce("half of that peak, and then 25,000 files a second");
    let half_peak = Churn { files_per_s: Some(peak.saved_per_s / 2.0), ..HALF_LOAD };
    figures.milliseconds("half_peak_p99_ms", rig.throughput(half_peak).await?.commit_p99);
    figures.milliseconds("commit_p99_ms", rig.throughput(HALF_LOAD).await?.commit_p99);
    figures.count("disk_bytes_per_file", rig.disk_use().0 / files);

    announce("a failover, an empty coordinator, and a restart of all three");
    let failover = rig.failover().await?;
    figures.seconds("failover_s", failover.commit);
    figures.seconds("failover_job_s", failover.job);
    figures.seconds("failover_located_s", failover.locations);
    figures.seconds("catch_up_s", rig.catch_up().await?);
    let restart = rig.restart().await?;
    figures.seconds("restart_s", restart.commit);
    figures.count("false_deaths", failover.workers_lost + restart.workers_lost);
    figures.add("rss_gib", gib(rig.peak_memory()?));
    eprintln!("{}", figures.json());
    Ok(figures)
}

/// At least this many, since some checkpoints are of deleted files.
fn files_not_durable(rig: &Rig) -> u64 {
    rig.load.files_live().saturating_sub(rig.storage.checkpoints())
}

fn gib(bytes: regrow_core::ByteCount) -> f64 {
    bytes.0 as f64 / f64::from(1 << 30)
}
