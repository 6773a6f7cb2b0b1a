//! Writing and reading checkpoints. Every error of storage is retryable and names the object.

mod compression;
mod describe;
mod format;
mod link;
mod mapped;
mod mark;
mod object;
mod pack;
mod plain;
mod reader;
mod stream;

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use object_store::{
    ObjectStore,
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};
use regrow_core::{ByteRate, Checkpoint, ClusterId, Content, Error, ObjectId, Result};
use regrow_proto::{Tls, Token};

use self::link::{Cause, Link};
pub use regrow_core::Compression;

pub use self::{
    format::VERSION as FORMAT, pack::MemoryFile, reader::CheckpointReader, stream::StreamWriter,
};
use crate::Target;

/// The most keys that S3 lists or deletes in one request.
const PAGE_MAX: usize = 1000;

/// One cluster's checkpoints. Cheap to clone.
///
/// Callers need no timeouts. A call waits for a slow service, and fails within about 10 s of the
/// service going silent.
#[derive(Clone)]
pub struct Checkpoints {
    link: Arc<Link>,
    cluster: ClusterId,
}

impl Checkpoints {
    /// Checks the settings. No connection is made until one is needed.
    pub fn connect(
        target: &Target,
        token: &Token,
        tls: Option<&Tls>,
        cluster: ClusterId,
    ) -> Result<Self> {
        let probe_key = Path::from(prefix(cluster) + "probe");
        Ok(Self { link: Arc::new(Link::new(target, token, tls, probe_key)?), cluster })
    }

    /// Writes `files` as one object, and gives a checkpoint for each, in order.
    pub async fn write(
        &self,
        object: ObjectId,
        files: Vec<MemoryFile>,
        compression: Compression,
    ) -> Result<Vec<Checkpoint>> {
        let written = pack::write(self, object, files, compression).await;
        written.map_err(|cause| self.error("write", object, cause))
    }

    /// Starts an object that holds one file of unknown length.
    pub fn stream(&self, object: ObjectId, compression: Compression) -> StreamWriter {
        StreamWriter::new(self.clone(), object, compression)
    }

    /// Reads a checkpoint's chunk digests, and verifies them against `content`.
    pub async fn open(&self, checkpoint: Checkpoint, content: Content) -> Result<CheckpointReader> {
        let opened = CheckpointReader::open(self.clone(), checkpoint, content).await;
        opened.map_err(|cause| self.error("read", checkpoint.object, cause))
    }

    /// Deletes objects. One that is not there counts as deleted.
    pub async fn delete(&self, objects: &[ObjectId]) -> Result<()> {
        for batch in objects.chunks(PAGE_MAX) {
            let keys: Vec<_> = batch.iter().map(|&object| Ok(self.key(object))).collect();
            let deleted = self.link.store.delete_stream(futures::stream::iter(keys).boxed());
            self.link.ask(deleted.try_collect::<Vec<_>>()).await.map_err(|cause| {
                let (first, others) = (self.key(batch[0]), batch.len() - 1);
                self.link.error(format_args!("delete {first} and {others} more"), cause)
            })?;
        }
        Ok(())
    }

    /// The cluster's objects, a page of at most 1,000 at a time.
    pub fn list(&self) -> BoxStream<'static, Result<Vec<ObjectId>>> {
        let this = self.clone();
        let pages = futures::stream::try_unfold(Some(None), move |next| {
            let this = this.clone();
            async move {
                let Some(page_token) = next else { return Ok(None) };
                let (objects, next_token) = this.list_page(page_token).await?;
                Ok(Some((objects, next_token.map(Some))))
            }
        });
        pages.boxed()
    }

    /// The rate at which this process's writes have lately been absorbed, once there were some.
    pub fn link_rate(&self) -> Option<ByteRate> {
        self.link.rate()
    }

    async fn list_page(
        &self,
        page_token: Option<String>,
    ) -> Result<(Vec<ObjectId>, Option<String>)> {
        let prefix = prefix(self.cluster);
        let options =
            PaginatedListOptions { page_token, max_keys: Some(PAGE_MAX), ..Default::default() };
        let page = self.link.ask(self.link.store.list_paginated(Some(&prefix), options)).await;
        let page = page.map_err(|cause| self.link.error(format_args!("list {prefix}"), cause))?;
        let keys = page.result.objects.iter().map(|object| object.location.as_ref());
        let objects = keys.filter_map(|key: &str| key.strip_prefix(&prefix)?.parse().ok());
        Ok((objects.collect(), page.page_token))
    }

    fn key(&self, object: ObjectId) -> Path {
        Path::from(format!("{}{object}", prefix(self.cluster)))
    }

    fn error(&self, verb: &str, object: ObjectId, cause: Cause) -> Error {
        self.link.error(format_args!("{verb} {}", self.key(object)), cause)
    }
}

fn prefix(cluster: ClusterId) -> String {
    format!("checkpoints/{cluster}/")
}
