//! Clients that run jobs, look at their files while they run and afterwards, and delete them.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use regrow_core::{JobId, JobState, Recipe};

use super::{Load, Recorded, names::draw_blob, overwrites, pause, recorded::Reading};
use crate::{
    blob::Blob,
    history::Via,
    plan::{Output, Plan},
};

/// With the other clients' jobs, about as many as fill the workers' memory.
pub(super) const KEPT_MAX: usize = 16;
/// One job in this many is never deleted, so that old files are there to be read at the end.
const SPARED_ONE_IN: u32 = 40;

/// A client's finished jobs, oldest first: each one's folder and files.
pub(super) struct Shelf {
    jobs: Mutex<VecDeque<(String, Vec<Output>)>>,
    capacity: usize,
}

impl Shelf {
    pub(super) fn new(capacity: usize) -> Self {
        Self { jobs: Mutex::default(), capacity }
    }

    /// Gives the folder of the job that has to make way.
    fn add(&self, plan: &Plan) -> Option<String> {
        let mut jobs = self.jobs.lock();
        jobs.push_back((plan.folder.clone(), plan.outputs()));
        if jobs.len() > self.capacity { jobs.pop_front().map(|job| job.0) } else { None }
    }

    fn pick(&self, random: &mut SmallRng) -> Option<Output> {
        let jobs = self.jobs.lock();
        jobs.get(random.random_range(0..jobs.len().max(1)))?.1.choose(random).cloned()
    }
}

/// Runs one job after another. Half of them start from the results of the one before, so that
/// lineage runs through jobs that are deleted later.
pub(super) async fn submit(
    load: &Load,
    client: &Recorded,
    recipe: &Recipe,
    shelf: &Shelf,
    mut random: SmallRng,
) {
    let mut previous: Option<Plan> = None;
    loop {
        pause(&mut random).await;
        let folder = format!("/{}/jobs/{:016x}", load.bucket, random.random::<u64>());
        let handed = previous.as_ref().filter(|_| random.random()).and_then(results);
        let is_overwritten = handed.is_none() && load.via != Via::Native && random.random();
        let source = match handed {
            Some(results) => Some(results),
            None if is_overwritten => overwrites::upload_inputs(load, client, &mut random).await,
            None => upload_inputs(client, &folder, &mut random).await,
        };
        let Some((source, inputs)) = source else { continue };
        let mut plan = Plan::draw(&mut random, folder, source, inputs);
        if load.via == Via::Python {
            plan.lighten();
        }
        let submitted = client.submit(&plan, recipe).await;
        // Only now may the job before be deleted. If the outcome is unknown it never may: the
        // request could still arrive.
        let Ok(job) = submitted else {
            previous = None;
            continue;
        };
        if is_overwritten {
            overwrites::overwrite_inputs(client, &plan).await;
        } else if random.random() {
            let _recorded = client.remove_prefix(&format!("{}/in/", plan.folder)).await;
        }
        if let Some(folder) = previous.take().and_then(|previous| shelf.add(&previous))
            && !random.random_ratio(1, SPARED_ONE_IN)
        {
            let prefix = format!("{folder}/");
            while client.remove_prefix(&prefix).await.is_err_and(|error| error.is_retryable()) {}
        }
        previous = follow(client, &plan, job, &mut random).await.then_some(plan);
    }
}

/// Reads finished jobs' files, which is what makes lost ones be rebuilt.
pub(super) async fn browse(client: &Recorded, shelf: &Shelf, mut random: SmallRng) {
    loop {
        if let Some(output) = shelf.pick(&mut random) {
            look_at(client, &output, &mut random).await;
        }
        pause(&mut random).await;
    }
}

fn results(plan: &Plan) -> Option<(String, Vec<Blob>)> {
    let last = plan.stages.len() - 1;
    let outputs = plan.outputs().into_iter().filter(|output| output.task.0 == last);
    let blobs: Vec<Blob> = outputs.map(|output| output.blob).collect::<Option<_>>()?;
    (blobs.len() <= 4).then(|| (format!("{}/", plan.folder_of(last)), blobs))
}

pub(super) async fn upload_inputs(
    client: &Recorded,
    folder: &str,
    random: &mut SmallRng,
) -> Option<(String, Vec<Blob>)> {
    let (prefix, count) = (format!("{folder}/in/"), random.random_range(1..=4));
    let blobs: Vec<Blob> = (0..count).map(|_| draw_blob(random, 100 << 10)).collect();
    for (number, &blob) in blobs.iter().enumerate() {
        client.put(&format!("{prefix}{number}"), blob, random.random()).await.ok()?;
    }
    Some((prefix, blobs))
}

/// Says whether the job succeeded.
async fn follow(client: &Recorded, plan: &Plan, job: JobId, random: &mut SmallRng) -> bool {
    let outputs = plan.outputs();
    loop {
        match client.watch(&plan.folder, job, Duration::from_millis(30)).await {
            Ok(job) if job.state.is_final() => return job.state == JobState::Succeeded,
            Err(error) if !error.is_retryable() => return false,
            _ => {}
        }
        let _recorded = client.list(&format!("{}/", plan.folder)).await;
        if let Some(output) = outputs.choose(random) {
            look_at(client, output, random).await;
        }
    }
}

pub(super) async fn look_at(client: &Recorded, output: &Output, random: &mut SmallRng) {
    let reading = match output.blob {
        Some(blob) => Reading { size_min: blob.size, ..Reading::draw(random, blob.size) },
        // A part of a wild file could not be told from any other bytes.
        None => Reading::whole(random.random()),
    };
    let _recorded = match random.random_ratio(1, 4) {
        true => client.read(&output.path, reading).await.map(drop),
        false => client.stat(&output.path).await.map(drop),
    };
}
