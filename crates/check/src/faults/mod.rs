//! A whole run on one machine: start a testbed, load it, break it, let it recover, and verify.

mod drills;
mod inject;
mod lanes;
mod schedule;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::{SeedableRng, rngs::SmallRng};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::{
    clients::{RECOVERY_LIMIT, settle},
    history::{Line, Promise, now},
    testbed::{Host, MemoryWatch, Role, Testbed},
    verify::{Verdict, verify},
};

/// A worker's files may take this much of its configured memory.
const MEMORY_OVER_LIMIT_MAX: f64 = 1.05;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(60);

/// What to run.
#[derive(Clone, Debug, clap::Args)]
pub struct Run {
    /// For how long to inject faults
    #[arg(long, default_value = "30m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Decides the faults and the load [default: drawn and printed]
    #[arg(long)]
    seed: Option<u64>,
    /// How many workers
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u8).range(3..=100))]
    workers: u8,
    /// How many native client processes. One for S3 and one for Python are added
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(2..=16))]
    clients: u8,
    /// Put every port inside TLS
    #[arg(long)]
    tls: bool,
    /// The store to check [default: the regrow beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// A new folder for the history and the logs [default: one that is kept only on failure]
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// What a run showed.
#[derive(Debug, Serialize)]
pub struct Outcome {
    seed: u64,
    duration_s: u64,
    /// From the last fault until every job had ended and every file had been read.
    recovery_s: u64,
    peak_memory_over_limit: f64,
    /// Drills that could not bring about the situation that they test.
    drills_inconclusive: u32,
    /// What its history showed.
    #[serde(flatten)]
    pub verdict: Verdict,
}

/// Drops `run`, and so its processes, at SIGINT, SIGTERM or SIGHUP.
async fn unless_interrupted(run: impl Future<Output = Result<Outcome>>) -> Result<Option<Outcome>> {
    use tokio::signal::unix::{SignalKind, signal};
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let run = async {
        let outcome = Box::pin(run).await;
        if outcome.is_err() {
            // A signal to the whole group can fail the run, through a child, before it is heard.
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        outcome
    };
    tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(None),
        _ = terminate.recv() => Ok(None),
        _ = hangup.recv() => Ok(None),
        outcome = run => outcome.map(Some),
    }
}

impl Run {
    /// Runs it. The process must have called [`crate::testbed::enter_namespaces`].
    pub async fn run(&self) -> Result<Outcome> {
        let dir = match &self.dir {
            Some(dir) => std::path::absolute(dir)?,
            None => tempfile::Builder::new().prefix("regrow-check-").tempdir()?.keep(),
        };
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        eprintln!("seed {seed}; the history and the logs are in {}", dir.display());
        let outcome = unless_interrupted(self.run_in(&dir, seed)).await?;
        let Some(outcome) = outcome else {
            if self.dir.is_none() {
                std::fs::remove_dir_all(dir)?;
            }
            anyhow::bail!("interrupted");
        };
        if self.dir.is_none() && outcome.verdict.violations.is_empty() {
            std::fs::remove_dir_all(dir)?;
        }
        Ok(outcome)
    }

    async fn run_in(&self, dir: &Path, seed: u64) -> Result<Outcome> {
        let beside = std::env::current_exe()?.with_file_name("regrow");
        let binary = std::path::absolute(self.binary.as_ref().unwrap_or(&beside))?;
        let testbed =
            Testbed::start(&binary, dir, self.workers.into(), self.clients.into(), self.tls)
                .await?;
        let memory = MemoryWatch::start(&testbed.role(Role::Worker));
        let drills_inconclusive = drills::run(&testbed, seed).await?;
        start_clients(&testbed, seed)?;
        let (is_alive, ()) = tokio::try_join!(
            self.break_things(&testbed, seed),
            self.break_gateway(&testbed, seed)
        )?;
        Host::kill(&testbed.role(Role::Bridged))?;
        Host::kill(&testbed.role(Role::Client))?;
        let calm_since = Instant::now();
        let is_alive = is_alive && settle(&testbed.place, "settle").await?;
        let recovery_s = calm_since.elapsed().as_secs();
        if is_alive {
            // A copy in memory can hide that a file's checkpoint or lineage is gone.
            let what = "Restart(All(Worker)), before everything is read again".to_owned();
            testbed.recorder.write(&Line::Fault { at: now(), what });
            Host::kill(&testbed.role(Role::Worker))?;
            testbed.role(Role::Worker).iter().try_for_each(|worker| worker.start())?;
            settle(&testbed.place, "settle-again").await?;
        }
        let peak_memory_over_limit = memory.peak_over_limit();
        ensure!(peak_memory_over_limit > 0.0, "the workers' memory could not be measured");
        if peak_memory_over_limit > MEMORY_OVER_LIMIT_MAX {
            let what = format!("a worker used {peak_memory_over_limit:.3} times its memory");
            testbed.recorder.report(Promise::MemoryLimit.broken(what));
        }
        Host::kill(&Vec::from_iter(&testbed.hosts))?;
        testbed.hosts.iter().try_for_each(Host::report_panics)?;
        let verdict = verify(&testbed.place.history)?;
        let duration_s = self.duration.as_secs();
        Ok(Outcome {
            seed,
            duration_s,
            recovery_s,
            peak_memory_over_limit,
            drills_inconclusive,
            verdict,
        })
    }

    async fn break_gateway(&self, testbed: &Testbed, seed: u64) -> Result<()> {
        let (started, faults) =
            (Instant::now(), schedule::of_gateway(SmallRng::seed_from_u64(!seed)));
        for fault in
            faults.take_while(|it| started.elapsed() + it.delay + it.duration < self.duration)
        {
            inject::inject(testbed, fault).await?;
        }
        Ok(())
    }

    /// Says whether the nodes came back each time that they had to.
    async fn break_things(&self, testbed: &Testbed, seed: u64) -> Result<bool> {
        let (started, mut reports, mut count) = (Instant::now(), 1, 0);
        let rounds = schedule::rounds(SmallRng::seed_from_u64(seed));
        for round in rounds.take_while(|_| started.elapsed() < self.duration) {
            sleep(round.calm).await;
            testbed.hosts.iter().try_for_each(Host::start)?;
            // The last bad disk must have been made good before there is another.
            if round.faults.iter().any(|fault| fault.kind.is_of_disk())
                && let Err(error) = testbed.await_nodes().await
            {
                let what = format!("after {RECOVERY_LIMIT:?} without a fault: {error}");
                testbed.recorder.report(Promise::Recovers.broken(what));
                return Ok(false);
            }
            try_join_all(round.faults.iter().map(|&fault| inject::inject(testbed, fault))).await?;
            count += round.faults.len();
            if started.elapsed() > PROGRESS_INTERVAL * reports {
                eprintln!("{count} faults in {:.0?}", started.elapsed());
                reports += 1;
            }
        }
        Ok(true)
    }
}

/// The first client is the doomed one. All run until they are killed.
fn start_clients(testbed: &Testbed, seed: u64) -> Result<()> {
    let clients = testbed.role(Role::Client);
    let count = clients.len() as u64;
    let native =
        (0..).zip(clients).map(|(index, it)| (index, it, (index == 0).then_some("--doomed")));
    // Their numbers are beyond all that the doomed client's lives will reach.
    let bridged = (1 << 32..).zip(testbed.role(Role::Bridged)).zip(["--via=s3", "--via=python"]);
    for (index, client, flag) in
        native.chain(bridged.map(|((index, it), via)| (index, it, Some(via))))
    {
        let place = testbed.place.clone();
        client.assign(&std::env::current_exe()?, move |life| {
            let arguments = [
                "record".to_owned(),
                format!("--config={}", place.config.display()),
                format!("--history={}", place.history.display()),
                format!("--number={}", life * count + index),
                format!("--seed={seed}"),
                "--duration=1year".to_owned(),
            ];
            arguments.into_iter().chain(flag.map(str::to_owned)).collect()
        })?;
    }
    Ok(())
}
