//! Watches for the most memory that any worker has in use.

use std::{
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;
use regrow::local::Cluster;
use regrow_core::ByteCount;

use crate::mount::Mount;

const SAMPLE_PERIOD: Duration = Duration::from_millis(1);

/// Samples until it is read or dropped.
pub(super) struct Gauge {
    stop: mpsc::Sender<()>,
    sampler: JoinHandle<Reading>,
}

#[derive(Default)]
pub(super) struct Reading {
    /// The most that any one worker had in use.
    pub(super) peak: ByteCount,
    /// How often all workers were sampled.
    pub(super) samples: u64,
}

impl Gauge {
    pub(super) fn start(cluster: &Cluster) -> Result<Self> {
        let mounts = Mount::all_of(cluster)?;
        let (stop, stopped) = mpsc::channel();
        let sampler = thread::spawn(move || {
            let mut reading = Reading::default();
            while stopped.recv_timeout(SAMPLE_PERIOD) == Err(RecvTimeoutError::Timeout) {
                let living = mounts.iter().filter_map(Mount::used);
                reading.peak = living.fold(reading.peak, ByteCount::max);
                reading.samples += 1;
            }
            reading
        });
        Ok(Self { stop, sampler })
    }

    pub(super) fn read(self) -> Reading {
        drop(self.stop);
        self.sampler.join().expect("the sampler does not panic")
    }
}
