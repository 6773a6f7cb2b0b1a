//! The parts of one worker, which all its threads share.

use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use regrow_client::Client;
use regrow_core::{ClusterId, ErrorKind, Incarnation, Peer, Result, WorkerInfo};
use regrow_proto::{Tls, Token};
use tokio::runtime::Handle;

use crate::{
    Config,
    attempt::Attempts,
    copy_trace::CopyTrace,
    fetch::Fetches,
    holdings::Holdings,
    memory::{Room, Tmpfs},
    metrics::Activity,
    outbox::Outbox,
    storage::Storage,
};

/// One life of a worker.
pub(crate) struct Worker {
    pub(crate) config: Config,
    pub(crate) token: Token,
    pub(crate) tls: Option<Tls>,
    pub(crate) info: WorkerInfo,
    /// The data threads.
    pub(crate) data: Handle,
    pub(crate) tmpfs: Arc<Tmpfs>,
    pub(crate) room: Arc<Room>,
    pub(crate) holdings: Holdings,
    pub(crate) attempts: Attempts,
    pub(crate) fetches: Fetches,
    pub(crate) activity: Activity,
    /// For programs, and for its connections to peers.
    pub(crate) client: Client,
    storage: Mutex<Option<Arc<Storage>>>,
}

impl Worker {
    pub(crate) fn new(
        mut config: Config,
        token: Token,
        tls: Option<Tls>,
        peer: Peer,
        tmpfs: Arc<Tmpfs>,
        data: Handle,
    ) -> anyhow::Result<Arc<Self>> {
        let host = regrow_sandbox::probe();
        let warnings: Vec<_> = host.missing().map(ToString::to_string).collect();
        warnings.iter().for_each(|why| tracing::warn!(why, "this host lacks a feature"));
        if !host.can_run_tasks() {
            config.slots = 0;
        }
        let outbox = Arc::new(Outbox::default());
        let copy_trace = CopyTrace::open(config.trace_file.as_deref())
            .context("cannot open the trace of copies")?;
        let info = WorkerInfo {
            peer: Arc::new(peer),
            incarnation: Incarnation(rand::random()),
            rack: config.rack.clone(),
            pid: std::process::id(),
            dir: config.dir.display().to_string(),
            memory: config.memory,
            slots: config.slots,
            can_pin: host.can_pin(),
            warnings,
        };
        Ok(Arc::new(Self {
            info,
            data,
            room: Room::new(config.memory, tmpfs.clone(), outbox.clone()),
            tmpfs,
            holdings: Holdings::new(outbox, copy_trace),
            attempts: Attempts::new(&config, host.can_pin())?,
            fetches: Fetches::new(),
            activity: Activity::default(),
            client: Client::new(config.coordinators.clone(), token.clone(), tls.clone()),
            storage: Mutex::default(),
            config,
            token,
            tls,
        }))
    }

    /// Ends every attempt and drops every copy, to start afresh as a member of `cluster`.
    pub(crate) fn reset(&self, cluster: Option<ClusterId>) {
        self.holdings.reset(cluster);
        self.attempts.withdraw_settled();
    }

    /// Durable storage, for the cluster that the worker serves.
    pub(crate) fn storage(&self) -> Result<Arc<Storage>> {
        let cluster = self.holdings.cluster().ok_or_else(|| {
            let why =
                format!("worker {} has not joined a cluster yet; try again", self.config.name);
            ErrorKind::TryAgain.because(why)
        })?;
        let mut known = self.storage.lock();
        match &*known {
            Some(storage) if storage.cluster == cluster => Ok(storage.clone()),
            _ => Ok(known.insert(Arc::new(Storage::connect(self, cluster)?)).clone()),
        }
    }
}
