//! The bundled durable service: S3 over one folder, synced and throttled.

use std::{net::SocketAddr, path::PathBuf};

use regrow_core::ByteRate;
use serde::{Deserialize, Serialize};

/// The settings of `regrow durable`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The node's name, for its log.
    #[serde(default = "default_name")]
    pub name: String,
    /// Where to listen.
    #[serde(default = "default_listen")]
    pub listen: SocketAddr,
    /// The folder that holds the objects.
    pub dir: PathBuf,
    /// What all writers together may write, and what all readers together may read.
    #[serde(default = "default_rate")]
    pub rate: ByteRate,
    /// The file that holds the cluster's token, which is the secret key.
    pub token_file: PathBuf,
}

fn default_name() -> String {
    "durable".to_owned()
}

fn default_listen() -> SocketAddr {
    ([127, 0, 0, 1], 7480).into()
}

fn default_rate() -> ByteRate {
    ByteRate(100_000_000)
}

/// Serves until the process ends.
pub async fn run(config: Config) -> anyhow::Result<()> {
    anyhow::bail!("{} cannot serve: the durable service is not written yet", config.name)
}
