//! A steady stream of jobs, whose results are read, kept for a while, read again and deleted.
//!
//! A *round* is one workload of the pool under paths of its own, from its uploads to its deletion.

use std::{
    cell::Cell,
    rc::Rc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, channel::mpsc, stream};
use regrow_core::{FilePath, InputSource, JobId, JobSpec, Naming};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{
    cluster::{Testbed, Translator},
    outcome::Fingerprint,
    setup::Setup,
};

const UPLOADS_AT_ONCE: usize = 2;

/// What the load has seen so far.
#[derive(Default)]
pub(super) struct Tally {
    pub(super) jobs: Cell<u64>,
    pub(super) failed_jobs: Cell<u64>,
    pub(super) reads_verified: Cell<u64>,
    /// Reads that gave other bytes than the no-store run's, or none.
    pub(super) wrong_outputs: Cell<u64>,
}

pub(super) struct Load<'a> {
    pub(super) testbed: &'a Testbed,
    pub(super) pool: &'a [Setup],
    pub(super) tally: &'a Tally,
    /// How long a result is kept at least.
    pub(super) life: Duration,
}

struct Round<'a> {
    folder: String,
    setup: &'a Setup,
    jobs_left: Cell<usize>,
}

/// A job that has been submitted.
struct Flight<'a> {
    round: Rc<Round<'a>>,
    number: usize,
    id: JobId,
    place: SemaphorePermit<'a>,
}

impl Load<'_> {
    /// Keeps a job in flight for each slot. No round starts after `end`, and when this returns all
    /// rounds have been deleted.
    pub(super) async fn run(&self, end: Instant) -> Result<()> {
        let places = Semaphore::new(self.pool[0].plan.slots);
        // The places bound it.
        let (flights, submitted) = mpsc::unbounded();
        let submitting = async {
            let flights = flights;
            let mut round = self.upload(0).await?;
            for next in 1.. {
                let submit = self.submit(round, &places, &flights);
                ((), round) = tokio::try_join!(submit, self.upload(next))?;
                if Instant::now() >= end {
                    return self.remove(&round, "").await;
                }
            }
            Ok(())
        };
        let following = submitted.map(Ok).try_for_each_concurrent(None, |job| self.follow(job));
        tokio::try_join!(submitting, following).map(drop)
    }

    async fn upload(&self, number: usize) -> Result<Round<'_>> {
        let setup = &self.pool[number % self.pool.len()];
        let jobs_left = Cell::new(setup.plan.workload.jobs.len());
        let round = Round { folder: format!("/soak/round-{number:05}"), setup, jobs_left };
        let uploads = stream::iter(&setup.plan.workload.stored).map(async |file| {
            let (local, path) = (setup.plan.inputs.local_path(file), round.path(&file.path())?);
            let upload = self.testbed.client.put_file(&local, &path, |_| {}).await;
            upload.map(drop).with_context(|| format!("cannot upload {path}"))
        });
        uploads.buffer_unordered(UPLOADS_AT_ONCE).try_collect::<()>().await?;
        Ok(round)
    }

    async fn submit<'a>(
        &self,
        round: Round<'a>,
        places: &'a Semaphore,
        flights: &mpsc::UnboundedSender<Flight<'a>>,
    ) -> Result<()> {
        let (workload, program) = (&round.setup.plan.workload, &self.testbed.program);
        let mut translator = Translator { workload, program, submitted: Vec::new() };
        let round = Rc::new(round);
        for number in 0..workload.jobs.len() {
            let place = places.acquire().await?;
            let job = self.testbed.client.submit(round.adopt(translator.next_job()?)?).await;
            let id =
                job.with_context(|| format!("job {number} of {} was refused", round.folder))?.id;
            translator.submitted.push(id);
            let flight = Flight { round: round.clone(), number, id, place };
            flights.unbounded_send(flight).ok().context("jobs are no longer followed")?;
        }
        Ok(())
    }

    /// A round's inputs go with its last job, while its results may still need them (rule 3). Half
    /// of the results are first read when they have lived through some failures.
    async fn follow(&self, Flight { round, number, id, place }: Flight<'_>) -> Result<()> {
        let ended = self.testbed.await_job(id, Instant::now() + round.setup.plan.deadline).await;
        drop(place);
        round.jobs_left.update(|left| left - 1);
        if round.jobs_left.get() == 0 {
            self.remove(&round, "inputs/").await?;
        }
        if let Err(error) = ended {
            eprintln!("job {id} failed: {error:#}");
            count(&self.tally.failed_jobs);
        } else {
            count(&self.tally.jobs);
            let results = round.results_of(number);
            self.verify(&round, &results[..results.len() / 2]).await;
            tokio::time::sleep(self.life).await;
            self.verify(&round, &results).await;
        }
        match Rc::into_inner(round) {
            Some(round) => self.remove(&round, "").await,
            None => Ok(()),
        }
    }

    async fn verify(&self, round: &Round<'_>, results: &[String]) {
        for result in results {
            match self.read(round, result).await {
                Ok(read) if round.setup.reference.outcome.outputs.get(result) == Some(&read) => {
                    count(&self.tally.reads_verified);
                }
                other => {
                    eprintln!("{}{result} is wrong: {other:?}", round.folder);
                    count(&self.tally.wrong_outputs);
                }
            }
        }
    }

    async fn read(&self, round: &Round<'_>, result: &str) -> Result<Fingerprint> {
        let (path, deadline) = (round.path(result)?, round.setup.plan.deadline);
        let bytes = tokio::time::timeout(deadline, self.testbed.client.read(&path)).await??;
        Ok(tokio::task::spawn_blocking(move || Fingerprint::of(&bytes)).await?)
    }

    async fn remove(&self, round: &Round<'_>, part: &str) -> Result<()> {
        let prefix = format!("{}/{part}", round.folder);
        let removal = self.testbed.client.remove_prefix(&prefix).await;
        removal.map(drop).with_context(|| format!("cannot remove {prefix}"))
    }
}

impl Round<'_> {
    /// Where a path of the workload is in this round.
    fn path(&self, path: &str) -> Result<FilePath> {
        Ok(format!("{}{path}", self.folder).parse()?)
    }

    /// Moves all the paths that a job names into this round's folder.
    fn adopt(&self, mut job: JobSpec) -> Result<JobSpec> {
        for stage in &mut job.stages {
            let read = stage.inputs.iter_mut().filter_map(|input| match &mut input.source {
                InputSource::Files(paths) => Some(paths),
                _ => None,
            });
            let written =
                if let Naming::Paths(paths) = &mut stage.naming { Some(paths) } else { None };
            for path in read.chain(written).flatten() {
                *path = self.path(path.as_str())?;
            }
        }
        Ok(job)
    }

    fn results_of(&self, job: usize) -> Vec<String> {
        let stages = self.setup.plan.workload.stages();
        let kept = stages.filter(|(index, stage)| index.job == job && stage.kept);
        kept.flat_map(|(index, stage)| (0..stage.tasks()).map(move |task| index.path(task)))
            .collect()
    }
}

fn count(counter: &Cell<u64>) {
    counter.update(|count| count + 1);
}
