//! Carries out the leader's commands about durable storage.

use std::sync::Arc;

use futures::StreamExt;
use regrow_core::{Checkpoint, FileRef, ObjectId, Report};
use regrow_durable::{Compression, MemoryFile};

use crate::{memory::FileCopy, outbox::SessionOutbox, worker::Worker};

/// Holds on to the copies at once, so that a later drop cannot take them from the upload.
pub(crate) fn upload(
    worker: Arc<Worker>,
    object: ObjectId,
    files: &[FileRef],
    compression: Compression,
    outbox: SessionOutbox,
) -> impl Future<Output = ()> + use<> {
    let held = |file: &FileRef| {
        worker.holdings.copy(file).ok_or_else(|| format!("it has no copy of file {}", file.id))
    };
    let copies: Result<Vec<_>, _> = files.iter().map(held).collect();
    async move {
        let result = async { write(&worker, object, copies?, compression).await }.await;
        let name = &worker.config.name;
        let result = result.map_err(|why| format!("worker {name} cannot upload {object}: {why}"));
        let _ = outbox.send(Report::Uploaded { object, result });
    }
}

async fn write(
    worker: &Worker,
    object: ObjectId,
    copies: Vec<Arc<FileCopy>>,
    compression: Compression,
) -> Result<Vec<Checkpoint>, String> {
    let in_memory = |copy: Arc<FileCopy>| {
        // SAFETY: a copy never changes.
        let map = |file| unsafe { MemoryFile::map(file, copy.digests.clone()) };
        copy.open().and_then(map).map_err(|error| format!("cannot map a copy: {error}"))
    };
    let files = copies.into_iter().map(in_memory).collect::<Result<_, String>>()?;
    let storage = worker.storage().map_err(|error| error.message)?;
    let write = storage.checkpoints.write(object, files, compression);
    storage.write(worker, write).await.map_err(|error| error.message)
}

pub(crate) async fn delete(worker: Arc<Worker>, objects: Vec<ObjectId>) {
    if let Err(error) = async { worker.storage()?.checkpoints.delete(&objects).await }.await {
        tracing::warn!(%error, "cannot delete objects from durable storage");
    }
}

pub(crate) async fn list(worker: Arc<Worker>, outbox: SessionOutbox) {
    let listing = async {
        let mut pages = worker.storage()?.checkpoints.list();
        while let Some(page) = pages.next().await {
            let _ = outbox.send(Report::Objects(page?));
        }
        Ok(())
    };
    let result: regrow_core::Result<()> = listing.await;
    if let Err(error) = result {
        tracing::warn!(%error, "cannot list durable storage");
    }
}
