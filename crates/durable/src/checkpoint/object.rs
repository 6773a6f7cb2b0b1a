//! One object on its way out: a single PUT if it stays small, or else parts in parallel.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use object_store::{
    MultipartId, ObjectStore, PutMode, PutPayload,
    multipart::{MultipartStore, PartId},
    path::Path,
};
use regrow_core::ByteCount;
use tokio::task::JoinSet;

use super::link::{Cause, Link};

/// S3's limit.
pub(super) const PARTS_MAX: usize = 10_000;

/// How an object is cut up. The writer holds one part more than it has in flight.
#[derive(Clone, Copy)]
pub(super) struct Parts {
    pub(super) length: usize,
    pub(super) in_flight_max: usize,
}

/// Nothing is visible until [`finish`](Self::finish). Dropping it aborts the object.
pub(super) struct ObjectWriter {
    link: Arc<Link>,
    key: Path,
    parts: Parts,
    filling: Vec<Bytes>,
    filled: usize,
    upload: Option<MultipartId>,
    in_flight: JoinSet<Result<(usize, PartId), Cause>>,
    sent: BTreeMap<usize, PartId>,
}

impl ObjectWriter {
    pub(super) fn new(link: Arc<Link>, key: Path, parts: Parts) -> Self {
        let (filling, in_flight, sent) = Default::default();
        Self { link, key, parts, filling, filled: 0, upload: None, in_flight, sent }
    }

    pub(super) async fn append(&mut self, pieces: Vec<Bytes>) -> Result<(), Cause> {
        for mut piece in pieces {
            while !piece.is_empty() {
                if self.filled == self.parts.length {
                    self.send_part().await?;
                }
                let taken = piece.split_to(piece.len().min(self.parts.length - self.filled));
                self.filled += taken.len();
                self.filling.push(taken);
            }
        }
        Ok(())
    }

    pub(super) async fn finish(mut self) -> Result<(), Cause> {
        let link = self.link.clone();
        let Some(upload) = self.upload.clone() else {
            let (length, payload) = self.take_payload();
            let put = link.store.put_opts(&self.key, payload, PutMode::Create.into());
            return link.send(length, put).await.map(drop);
        };
        self.send_part().await?;
        self.wait_until_in_flight(0).await?;
        let parts = std::mem::take(&mut self.sent).into_values().collect();
        link.ask(link.store.complete_multipart(&self.key, &upload, parts)).await?;
        self.upload = None;
        Ok(())
    }

    fn take_payload(&mut self) -> (ByteCount, PutPayload) {
        (ByteCount(std::mem::take(&mut self.filled) as u64), self.filling.drain(..).collect())
    }

    async fn send_part(&mut self) -> Result<(), Cause> {
        let upload = match &self.upload {
            Some(upload) => upload.clone(),
            None => {
                let upload = self.begin_upload().await?;
                self.upload.insert(upload).clone()
            }
        };
        self.wait_until_in_flight(self.parts.in_flight_max - 1).await?;
        let index = self.sent.len() + self.in_flight.len();
        if index == PARTS_MAX {
            let most = ByteCount((PARTS_MAX * self.parts.length) as u64);
            return Err(format!("it is over {most}, and must be split").into());
        }
        let (length, payload) = self.take_payload();
        let (link, key) = (self.link.clone(), self.key.clone());
        self.in_flight.spawn(async move {
            let put = link.store.put_part(&key, &upload, index, payload);
            Ok((index, link.send(length, put).await?))
        });
        Ok(())
    }

    async fn begin_upload(&self) -> Result<MultipartId, Cause> {
        // Ids are never reused, so this only guards against a caller's mistake. It has to ask
        // first, because object_store cannot make the completion of an upload conditional.
        if self.link.exists(&self.key).await? {
            return Err("it exists already, and no object is rewritten".into());
        }
        self.link.ask(self.link.store.create_multipart(&self.key)).await
    }

    async fn wait_until_in_flight(&mut self, at_most: usize) -> Result<(), Cause> {
        while self.in_flight.len() > at_most
            && let Some(ended) = self.in_flight.join_next().await
        {
            let (index, part) = ended??;
            self.sent.insert(index, part);
        }
        Ok(())
    }
}

impl Drop for ObjectWriter {
    fn drop(&mut self) {
        if let Some(upload) = self.upload.take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let (link, key) = (self.link.clone(), self.key.clone());
            // If this fails too, the upload is left to expire.
            runtime.spawn(async move { link.ask(link.store.abort_multipart(&key, &upload)).await });
        }
    }
}
