//! Clients that fight over a few paths of a bucket that allows overwrites, mostly with conditions.

use rand::{Rng, rngs::SmallRng};
use regrow_core::{Content, Precondition};

use super::{Load, Recorded, names, pause, recorded::Reading};
use crate::{blob::Blob, history, verify::PATHS_PER_FOLDER};

pub(super) async fn churn(load: &Load, client: &Recorded, mut random: SmallRng) {
    let mut seen: [Option<Content>; PATHS_PER_FOLDER] = Default::default();
    loop {
        let age = if random.random_ratio(1, 10) { random.random_range(1..4) } else { 0 };
        let period = history::now() / names::FOLDER_LIFE_US - age;
        let folder = format!("/{}/names/{period}/", load.overwritable());
        let number = random.random_range(0..PATHS_PER_FOLDER);
        let path = format!("{folder}{number}");
        let size_max = if random.random_ratio(1, 30) { 600 << 10 } else { 8 << 10 };
        let blob = names::draw_blob(&mut random, size_max);
        let choice = random.random_range(0..100);
        // Most conditions are fresh, and race. The rest may be stale, or of another folder.
        if choice < 16 {
            seen[number] = client.stat(&path).await.ok();
        }
        let unchanged =
            seen[number].map_or(Precondition::Absent, |it| Precondition::Matches(it.digest));
        let _recorded = match choice {
            0..20 => client.replace(&path, blob, unchanged).await,
            20..28 => client.replace(&path, blob, Precondition::Always).await,
            28..31 => client.replace(&path, blob, Precondition::Absent).await,
            31..34 => client.remove(&path).await,
            34..36 => client.spoil(&path, blob).await,
            36..60 => client.read(&path, Reading::draw(&mut random, 8 << 10)).await.map(drop),
            60..68 => client.list(&folder).await.map(drop),
            _ => client.stat(&path).await.map(|content| seen[number] = Some(content)),
        };
        pause(&mut random).await;
    }
}

/// Uploads a job's inputs where [`overwrite_inputs`] can replace them.
pub(super) async fn upload_inputs(
    load: &Load,
    client: &Recorded,
    random: &mut SmallRng,
) -> Option<(String, Vec<Blob>)> {
    let prefix = format!("/{}/names/{:016x}/", load.overwritable(), random.random::<u64>());
    let count = random.random_range(1..=PATHS_PER_FOLDER);
    let blobs: Vec<Blob> = (0..count).map(|_| names::draw_blob(random, 100 << 10)).collect();
    for (number, &blob) in blobs.iter().enumerate() {
        client.replace(&format!("{prefix}{number}"), blob, Precondition::Always).await.ok()?;
    }
    Some((prefix, blobs))
}

/// The job that was submitted must still be run, and regrown, from the old bytes.
pub(super) async fn overwrite_inputs(client: &Recorded, plan: &crate::plan::Plan) {
    for (number, old) in plan.inputs.iter().enumerate() {
        let (path, new) = (format!("{}{number}", plan.source), Blob { seed: !old.seed, size: 99 });
        let _recorded =
            client.replace(&path, new, Precondition::Matches(old.content().digest)).await;
    }
}
