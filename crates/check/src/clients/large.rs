//! Clients that run jobs which are large in one way each. The store treats such jobs differently
//! from small ones, and a job drawn stage by stage would never be one.

use std::time::Duration;

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use regrow_core::{JobId, Mapping, Recipe, RequestToken};
use tokio::time::{Instant, sleep};

use super::{
    Load, RECOVERY_LIMIT, Recorded, insist,
    jobs::{look_at, upload_inputs},
    pause,
};
use crate::plan::{Plan, ROUNDS, Stage};

/// Where in the bucket these jobs write.
pub(super) const FOLDER: &str = "large";
const LOOKS_AFTER_THE_END: usize = 20;

/// Runs one job after another, and removes each while the next one runs.
pub(super) async fn submit(load: &Load, client: &Recorded, recipe: &Recipe, mut random: SmallRng) {
    let shapes = [long_lanes, hot_file, many_files, long_lanes, hot_file, long_description];
    let mut previous: Option<String> = None;
    for shape in shapes.iter().cycle().skip(load.number as usize) {
        sleep(Duration::from_millis(random.random_range(500..4000))).await;
        let folder = format!("/{}/{FOLDER}/{:016x}", load.bucket, random.random::<u64>());
        let Some((source, inputs)) = upload_inputs(client, &folder, &mut random).await else {
            continue;
        };
        let plan = Plan { folder, source, inputs, stages: shape(&mut random) };
        // A job whose outcome stayed unknown could never be removed, and these would pile up.
        let (token, deadline) = (RequestToken(random.random()), Instant::now() + RECOVERY_LIMIT);
        let Ok(job) = insist(deadline, || client.submit_again(&plan, recipe, token)).await else {
            continue;
        };
        if let Some(prefix) = previous.replace(format!("{}/", plan.folder)) {
            while client.remove_prefix(&prefix).await.is_err_and(|error| error.is_retryable()) {}
        }
        follow(client, &plan, job.id, &mut random).await;
    }
}

async fn follow(client: &Recorded, plan: &Plan, job: JobId, random: &mut SmallRng) {
    let outputs = plan.outputs();
    let mut has_ended = false;
    while !has_ended {
        has_ended = match client.watch(&plan.folder, job, Duration::from_secs(1)).await {
            Ok(job) => job.state.is_final(),
            Err(error) => !error.is_retryable(),
        };
        let _recorded = client.list_all(&format!("{}/", plan.folder)).await;
        let looks = if has_ended { LOOKS_AFTER_THE_END } else { 4 };
        for _ in 0..looks {
            if let Some(output) = outputs.choose(random) {
                look_at(client, output, random).await;
            }
            pause(random).await;
        }
    }
}

/// Runs of twelve one-to-one stages, with a shuffle between each two.
fn long_lanes(random: &mut SmallRng) -> Vec<Stage> {
    const STAGES: u32 = 48;
    const RUN: u32 = 12;
    let (width, written) = (random.random_range(2..=6), random.random_range(4..300) << 10);
    let stage = |number: u32| {
        let outputs = if number % RUN == RUN - 1 { width } else { 1 };
        let mapping = match (number, number % RUN) {
            (0, _) => Mapping::Broadcast,
            (_, 0) => Mapping::Shuffle,
            _ => Mapping::OneToOne,
        };
        let is_named = number == STAGES - 1 || random.random_ratio(1, 8);
        let plain = Stage::plain(random.random(), width, written / u64::from(outputs));
        Stage { mapping, outputs, is_named, ..plain }
    };
    (0..STAGES).map(stage).collect()
}

/// One file of up to a third of a worker's memory, which all workers want at the same moment.
fn hot_file(random: &mut SmallRng) -> Vec<Stage> {
    let size_max = if random.random() { 4 << 20 } else { 11 << 20 };
    vec![Stage::plain(random.random(), 1, size_max), Stage::plain(random.random(), 16, 2 << 10)]
}

/// Thousands of paths that go when the job ends, and as many that go with its prefix.
fn many_files(random: &mut SmallRng) -> Vec<Stage> {
    const SIDE: u32 = 66;
    let mut square = || Stage { outputs: SIDE, ..Stage::plain(random.random(), SIDE, 64) };
    vec![Stage { is_temporary: true, ..square() }, Stage { mapping: Mapping::Shuffle, ..square() }]
}

/// Megabytes of arguments, which the coordinators must log as one change.
fn long_description(random: &mut SmallRng) -> Vec<Stage> {
    const STAGES: u32 = 50;
    let stage = |number: u32| Stage {
        salt_copies: 5000,
        rounds: ROUNDS / 10,
        is_named: number == STAGES - 1,
        ..Stage::plain(random.random::<u64>() | 1 << 63, 1, 2 << 10)
    };
    (0..STAGES).map(stage).collect()
}
