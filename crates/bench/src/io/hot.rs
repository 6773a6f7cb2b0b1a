//! One new file that a task on every worker reads at once, and who sends it to whom.
//!
//! On one machine no link is the limit, so the time says little. What would limit separate machines
//! is the most that any one worker has to send, which is counted by the kernel.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use regrow::local::{Options, Role};
use regrow_client::JobError;
use regrow_core::{
    ByteCount, InputSource, InputSpec, JobSpec, Limits, Mapping, Naming, RecipeRef, StageSpec,
};

use super::{
    median,
    store::{self, Store},
};

/// The time is the median round's, and the counts of copies are the worst round's.
pub(super) struct Hot {
    pub(super) workers: u32,
    pub(super) time: Duration,
    /// The fewest workers that fetched the file.
    pub(super) fetchers: f64,
    pub(super) copies_from_first_holder: f64,
    pub(super) copies_from_any_worker: f64,
}

pub(super) async fn measure(workers: u32, size: usize, rounds: u32, tls: bool) -> Result<Hot> {
    let memory = ByteCount(4 * size as u64).max(ByteCount::mib(64));
    let store =
        Store::with(&Options { slots: 1, memory, tls, ..Options::with_workers(workers) }, 0)
            .await?;
    let mut measured = Vec::new();
    for label in 0..=rounds {
        measured.push(round(&store, label, size).await?);
        store.remove_all().await?;
    }
    let all = |figure: fn(&Hot) -> f64| measured[1..].iter().map(figure);
    Ok(Hot {
        workers,
        time: median(measured[1..].iter().map(|round| round.time).collect()),
        fetchers: all(|round| round.fetchers).fold(f64::MAX, f64::min),
        copies_from_first_holder: all(|round| round.copies_from_first_holder).fold(0.0, f64::max),
        copies_from_any_worker: all(|round| round.copies_from_any_worker).fold(0.0, f64::max),
    })
}

async fn round(store: &Store, label: u32, size: usize) -> Result<Hot> {
    let (client, workers) = (&store.client, store.cluster.role(Role::Worker));
    store::write(client, &store.program, label..label + 1, size).await?;
    let holders = client.stat(&store::path_of(label)?).await?.holders;
    let first_holder = workers.iter().position(|worker| holders.contains(&worker.name));
    let sent = || -> Result<Vec<u64>> {
        let pids = workers.iter().map(|worker| store.cluster.pid(worker).context("a worker died"));
        pids.map(|pid| bytes_read_from_files(pid?)).collect()
    };
    let job = readers(store, label, size, workers.len() as u32)?;
    let (before, started) = (sent()?, Instant::now());
    client.run_job(job).await.map_err(JobError::into_error)?;
    let time = started.elapsed();
    let copies = |(after, before)| (after - before) as f64 / size as f64;
    let copies: Vec<f64> = sent()?.into_iter().zip(before).map(copies).collect();
    Ok(Hot {
        workers: workers.len() as u32,
        time,
        fetchers: copies.iter().sum(),
        copies_from_first_holder: copies[first_holder.context("nobody holds the file")?],
        copies_from_any_worker: copies.iter().copied().fold(0.0, f64::max),
    })
}

fn readers(store: &Store, label: u32, size: usize, tasks: u32) -> Result<JobSpec> {
    let source = InputSource::Files(vec![store::path_of(label)?]);
    let arguments = ["check", &label.to_string(), &size.to_string(), "{in}", "{out}"];
    let stage = StageSpec {
        name: "check".to_owned(),
        recipe: RecipeRef::Inline(store.program.clone()),
        arguments: arguments.map(str::to_owned).into(),
        tasks: Some(tasks),
        outputs: 1,
        inputs: vec![InputSpec { source, mapping: Mapping::Broadcast }],
        naming: Naming::Unnamed,
        keep: None,
        limits: Limits::default(),
    };
    Ok(JobSpec { name: "readers".to_owned(), stages: vec![stage] })
}

/// This counts what `sendfile` sends, and not what is mapped or received from a socket.
fn bytes_read_from_files(pid: u32) -> Result<u64> {
    let counts = std::fs::read_to_string(format!("/proc/{pid}/io"))?;
    let count = counts.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse().ok());
    count.with_context(|| format!("/proc/{pid}/io has no rchar"))
}
