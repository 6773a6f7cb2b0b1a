//! The launcher behind `regrow up` and `regrow down`: a whole cluster on this machine, each node
//! its own process. Tests and benchmarks also use it to kill, pause and restart nodes.
//!
//! No daemon watches the nodes. All that is known of a cluster is in its folder, so any process
//! can [`Cluster::open`] it:
//!
//! ```text
//! cluster.toml            the plan: nodes, ports and settings
//! client.toml             what clients need
//! token
//! tls/                    with TLS: the authority, and the certificate that all nodes share
//! prometheus.yml          scrapes every node, with the token in metrics-token
//! processes/NAME          which process the node last was
//! nodes/NAME/config.toml  written from the plan at each start
//! nodes/NAME/log
//! nodes/NAME/data/        the node's disk
//! ```
//!
//! Every call blocks. None minds being made inside a tokio runtime.
//!
//! ```no_run
//! # use std::path::Path;
//! # use regrow::local::{Guard, Options};
//! let options = Options { racks: 4, ..Options::with_workers(8) };
//! let cluster = Guard::up(Path::new("target/release/regrow"), Path::new("/tmp/demo"), &options)?;
//! cluster.kill(&cluster.rack("rack-1"))?;
//! cluster.heal()?;
//! # anyhow::Ok(())
//! ```

mod cluster;
mod cores;
mod folder;
mod guard;
mod node_config;
mod plan;
mod ports;
mod process;
mod prometheus;
mod serving;

pub use cluster::Cluster;
pub use guard::{Guard, Watchdog};
pub use plan::{Node, Options, Role};
