//! A worker's settings.

use std::{net::SocketAddr, path::PathBuf};

use regrow_core::ByteCount;
use regrow_durable::Target;
use serde::{Deserialize, Serialize};

/// What one worker needs to know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Unique in the cluster. A worker that joins under a name in use fences the older one.
    pub name: String,
    /// The group of machines that may fail together.
    #[serde(default = "Config::default_rack")]
    pub rack: String,
    /// Where the data port listens. Port 0 picks a free one.
    #[serde(default = "Config::default_listen")]
    pub listen: SocketAddr,
    /// The `host:port` at which others reach the data port. If absent: the address bound.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub advertise: Option<String>,
    /// The worker's own folder, for its socket and its caches of programs and runtimes. It may be
    /// emptied at any time that the worker is not running.
    pub dir: PathBuf,
    /// The file that holds the cluster's token.
    pub token_file: PathBuf,
    /// The folder that holds `ca.pem`, `cert.pem` and `key.pem`. With it, the node speaks only TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<PathBuf>,
    /// The coordinators' addresses.
    pub coordinators: Vec<String>,
    /// Memory for files. A task's heap has its own limit.
    #[serde(default = "Config::default_memory")]
    pub memory: ByteCount,
    /// How many tasks run at once.
    #[serde(default = "Config::default_slots")]
    pub slots: u32,
    /// Where checkpoints are kept.
    pub durable: Target,
    /// Host folders that recipes may ask to see, beside the system's.
    #[serde(default)]
    pub runtime: Vec<PathBuf>,
    /// A file that gains a line of JSON for each attempt whose program ran.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trace_file: Option<PathBuf>,
}

impl Config {
    /// The `rack` of a worker that does not name one.
    pub fn default_rack() -> String {
        "default".to_owned()
    }

    /// A free port on loopback.
    pub fn default_listen() -> SocketAddr {
        SocketAddr::from(([127, 0, 0, 1], 0))
    }

    /// The `memory` of a worker that does not set it.
    fn default_memory() -> ByteCount {
        ByteCount::gib(1)
    }

    /// The `slots` of a worker that does not set them.
    fn default_slots() -> u32 {
        1
    }
}
