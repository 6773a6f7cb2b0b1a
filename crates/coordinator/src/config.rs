//! How one coordinator is set up.

use std::{net::SocketAddr, path::PathBuf};

use regrow_core::ByteCount;
use serde::{Deserialize, Serialize};

/// One coordinator's settings. Those of the cluster as a whole are given when it is created.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// What people call it.
    pub name: String,
    /// The rack that it is on. No two coordinators should share one.
    #[serde(default)]
    pub rack: String,
    /// The `host:port` to listen on.
    #[serde(default = "Config::default_listen")]
    pub listen: String,
    /// The `host:port` at which others reach it, if not the address bound. The cluster knows a
    /// coordinator by this address, so it must be the same at every start.
    #[serde(default)]
    pub advertise: Option<String>,
    /// Its folder, for the log and the state. Keep it off the durable store's disk.
    pub dir: PathBuf,
    /// The file that holds the cluster's token.
    pub token_file: PathBuf,
    /// The folder that holds `ca.pem`, `cert.pem` and `key.pem`. With it, the node speaks only TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<PathBuf>,
    /// Other coordinators to ask if its folder is empty. Without them it waits to be called.
    #[serde(default)]
    pub peers: Vec<String>,
    /// Where to append a line of JSON for each fact that the core announces.
    #[serde(default)]
    pub trace_file: Option<PathBuf>,
}

impl Config {
    /// The `listen` of a coordinator that does not set one.
    pub fn default_listen() -> String {
        "127.0.0.1:7470".to_owned()
    }

    pub(crate) fn advertised(&self, bound: SocketAddr) -> anyhow::Result<String> {
        anyhow::ensure!(
            self.advertise.is_some() || !bound.ip().is_unspecified(),
            "others cannot reach this coordinator at {bound}; set `advertise` as well as `listen`"
        );
        Ok(self.advertise.clone().unwrap_or_else(|| bound.to_string()))
    }
}

/// Sizes that affect speed and never answers.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The log keeps between one and two times this much, or less if the state is smaller. A
    /// coordinator that falls further behind is sent the whole state.
    pub log_retention: ByteCount,
    /// Memory for the state's blocks, indexes and Bloom filters.
    pub cache: ByteCount,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { log_retention: ByteCount(128 << 20), cache: ByteCount(256 << 20) }
    }
}
