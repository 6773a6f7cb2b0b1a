//! The settings of a cluster as a whole.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::ByteRate;

/// Given when a cluster is created, and kept in its log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// The most exposure that a saved file may have.
    #[serde(with = "super::duration")]
    pub budget: Duration,
    /// Caps a stage's width when its charge is worked out.
    pub budget_slots: u32,
    /// What durable storage is expected to absorb. It guides the checkpointer until the link has
    /// been measured; no promise depends on it.
    pub durable_rate: ByteRate,
    /// A worker that is silent for this long is taken for lost.
    #[serde(with = "super::duration", default = "Settings::default_worker_timeout")]
    pub worker_timeout: Duration,
}

impl Settings {
    /// The `worker_timeout` of a cluster that does not set one.
    pub fn default_worker_timeout() -> Duration {
        Duration::from_secs(5)
    }
}
