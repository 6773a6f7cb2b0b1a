//! Raft, RocksDB and RPC around the core.
//!
//! The log carries the core's writes, not its inputs. Only the leader runs a core (`leader`); every
//! coordinator applies the writes to its copy of the state (`disk`). A coordinator that starts takes
//! no part in Raft until rule 9 allows it (`admission`). This crate does not know what a file or a
//! job is.

mod admission;
mod config;
mod disk;
mod leader;
mod listen;
mod membership;
mod metrics;
mod node;
mod peer;
mod retention;
mod service;
mod types;

use anyhow::Context;
use regrow_proto::{Tls, Token};
use regrow_web::HttpPort;

pub use config::{Config, Tuning};
pub use disk::format;

use crate::{disk::Disk, node::Node};

/// Runs a coordinator until it fails. It may be killed at any moment, and needs no shutdown.
///
/// Give it a single-threaded runtime: the core and all disk work have their own threads, and waking
/// more for each message doubled the CPU that a commit takes (journal/metadata-store.md).
pub async fn run(config: Config, http: HttpPort) -> anyhow::Result<()> {
    run_tuned(config, http, Tuning::default()).await
}

/// As [`run`], with sizes other than the usual ones.
pub async fn run_tuned(config: Config, http: HttpPort, tuning: Tuning) -> anyhow::Result<()> {
    let token = Token::read(&config.token_file)?;
    let tls = Tls::of_node(config.tls.as_deref())?;
    let dir = config.dir.clone();
    let disk = tokio::task::spawn_blocking(move || Disk::open(&dir, &tuning)).await??;
    let listener = tokio::net::TcpListener::bind(&config.listen)
        .await
        .with_context(|| format!("cannot listen on {}", config.listen))?;
    let address = config.advertised(listener.local_addr()?)?;
    tls.iter().try_for_each(|tls| tls.check_serves(&address))?;
    tracing::info!(address, "the coordinator is listening");
    let http_address = http.advertised(&address);
    let node = Node::new(config, address, http_address, token, tls, disk).await?;

    tokio::select! {
        result = listen::run(&node, listener) => result,
        result = http.serve(metrics::Gauges::of(&node)) => result,
        result = admission::run(&node) => result,
        result = leader::run(&node) => result,
        result = retention::run(&node, tuning.log_retention) => result,
    }
}
