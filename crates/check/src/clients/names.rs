//! Clients that fight over a few paths: each is written, read, removed and written again.
//!
//! Every client has one actor in each lane, and a lane's actors share a folder. They move to a new
//! folder every few seconds, which keeps each folder's history short enough to search.

use rand::{Rng, rngs::SmallRng};

use super::{Load, Recorded, pause, recorded::Reading};
use crate::{blob::Blob, history, verify::PATHS_PER_FOLDER};

pub(super) const LANES: u64 = 4;
pub(super) const FOLDER_LIFE_US: i64 = 5_000_000;

pub(super) async fn churn(load: &Load, client: &Recorded, lane: u64, mut random: SmallRng) {
    loop {
        // A look back notices what a new leader has forgotten.
        let age = if random.random_ratio(1, 10) { random.random_range(1..4) } else { 0 };
        let period = history::now() / FOLDER_LIFE_US - age;
        let folder = format!("/{}/names/{period}-{lane}/", load.bucket);
        let path = format!("{folder}{}", random.random_range(0..PATHS_PER_FOLDER));
        // The last lane waits for durable storage less often, and so goes on without it.
        let puts = if lane == LANES - 1 { 1 } else { 10 };
        let _recorded = match random.random_range(0..100) {
            choice if load.doomed && choice < 50 => {
                client.put_slowly(&path, draw_blob(&mut random, 600 << 10)).await.map(drop)
            }
            choice if choice < puts => {
                let size_max = if random.random_ratio(1, 30) { 600 << 10 } else { 8 << 10 };
                client.put(&path, draw_blob(&mut random, size_max), random.random()).await
            }
            10..16 => client.remove(&path).await,
            16 => client.remove_prefix(&folder).await.map(drop),
            17 if client.bridge().is_some() => {
                client.spoil(&path, draw_blob(&mut random, 8 << 10)).await
            }
            17..45 => client.read(&path, Reading::draw(&mut random, 8 << 10)).await.map(drop),
            45..65 => client.list(&folder).await.map(drop),
            _ => client.stat(&path).await.map(drop),
        };
        pause(&mut random).await;
    }
}

pub(super) fn draw_blob(random: &mut SmallRng, size_max: u64) -> Blob {
    Blob { seed: random.random(), size: random.random_range(Blob::SIZE_MIN..=size_max) }
}
