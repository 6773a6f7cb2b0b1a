//! The worker's way to durable storage, and the proof that it is the storage that the others use.
//!
//! The log names a mark, which only the cluster's storage holds. No write starts before the mark
//! has been seen, and none counts unless it is seen again afterwards: the storage behind an address
//! can be wiped or swapped at any time.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use regrow_core::{ClusterId, Error, ErrorKind, Report, Result, StorageMark};
use regrow_durable::Checkpoints;
use tokio::time::sleep;

use crate::{outbox::SessionOutbox, worker::Worker};

/// Between looks at a storage that does not answer.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The storage that the worker was given, as the storage of one cluster.
pub(crate) struct Storage {
    pub(crate) cluster: ClusterId,
    /// Write to them only within [`Storage::write`].
    pub(crate) checkpoints: Checkpoints,
    /// The mark that this session's leader named, if it was there when last looked for.
    mark: Mutex<Option<StorageMark>>,
    was_ever_right: AtomicBool,
    /// Whether the mark was there at the last look that got an answer.
    is_right: AtomicBool,
}

/// The cluster's mark, which the storage does not hold.
struct Missing(StorageMark);

impl Storage {
    pub(crate) fn connect(worker: &Worker, cluster: ClusterId) -> Result<Self> {
        let checkpoints = Checkpoints::connect(
            &worker.config.durable,
            &worker.token,
            worker.tls.as_ref(),
            cluster,
        )?;
        let (mark, was_ever_right, is_right) = Default::default();
        Ok(Self { cluster, checkpoints, mark, was_ever_right, is_right })
    }

    /// An operator may have replaced the mark between two sessions.
    pub(crate) fn forget_mark(&self) {
        *self.mark.lock() = None;
    }

    /// Gives what `write` gave, if it went to the cluster's storage.
    pub(crate) async fn write<T>(
        &self,
        worker: &Worker,
        write: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let refuse = |missing| self.refusal(worker, missing);
        let mark = self.recognise(worker).await?.map_err(refuse)?;
        let written = write.await?;
        self.look_for(mark).await?.map_err(refuse)?;
        Ok(written)
    }

    /// Says why the worker is not known to have the cluster's storage, if it is not.
    pub(crate) async fn readiness(&self, worker: &Worker) -> Result<()> {
        if self.is_right.load(Ordering::Relaxed) {
            return Ok(());
        }
        if !self.was_ever_right.load(Ordering::Relaxed) {
            let endpoint = &worker.config.durable.endpoint;
            let why =
                format!("it has yet to see the cluster's mark in durable storage at {endpoint}");
            return Err(ErrorKind::TryAgain.because(why));
        }
        // Otherwise only a write would show that the storage has been put back.
        self.recognise(worker).await?.map(drop).map_err(|missing| self.refusal(worker, missing))
    }

    async fn recognise(&self, worker: &Worker) -> Result<Result<StorageMark, Missing>> {
        if let Some(mark) = *self.mark.lock() {
            return Ok(Ok(mark));
        }
        let mark = match worker.client.storage_mark().await? {
            Some(mark) => mark,
            None => self.claim(worker).await?,
        };
        self.look_for(mark).await
    }

    /// The first claim wins, so of workers that start together with different storage, only those
    /// that share the winner's will find its mark.
    async fn claim(&self, worker: &Worker) -> Result<StorageMark> {
        let own = StorageMark(rand::random());
        self.checkpoints.mark(own).await?;
        let taken = worker.client.claim_storage(own, None).await?;
        if taken != own {
            // One that stays does no harm.
            let _ = self.checkpoints.unmark(own).await;
        }
        Ok(taken)
    }

    async fn look_for(&self, mark: StorageMark) -> Result<Result<StorageMark, Missing>> {
        let found = self.checkpoints.has_mark(mark).await?.then_some(mark);
        *self.mark.lock() = found;
        self.is_right.store(found.is_some(), Ordering::Relaxed);
        self.was_ever_right.fetch_or(found.is_some(), Ordering::Relaxed);
        Ok(found.ok_or(Missing(mark)))
    }

    fn refusal(&self, worker: &Worker, Missing(mark): Missing) -> Error {
        let (name, endpoint) = (&worker.config.name, &worker.config.durable.endpoint);
        let why = format!(
            "the durable storage of {name}, at {endpoint}, is not this cluster's: it lacks {}. Give \
             every worker the same storage, or put back what it held. To move to another, see \
             `regrow check --adopt`",
            self.checkpoints.key_of_mark(mark)
        );
        tracing::error!(why, "the durable storage is not the cluster's");
        ErrorKind::TryAgain.because(why)
    }
}

/// Tells the leader if the worker was started with the wrong storage, once that storage answers.
///
/// A worker whose storage was once right stays, and only refuses to write: if the storage has been
/// wiped, its copies may be all that is left.
pub(crate) async fn vet(worker: Arc<Worker>, outbox: SessionOutbox) {
    let Ok(storage) = worker.storage() else { return };
    while !storage.was_ever_right.load(Ordering::Relaxed) {
        match storage.recognise(&worker).await {
            Ok(Ok(_)) => {}
            Ok(Err(missing)) => {
                let why = storage.refusal(&worker, missing).message;
                return drop(outbox.send(Report::WrongStorage { why }));
            }
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}
