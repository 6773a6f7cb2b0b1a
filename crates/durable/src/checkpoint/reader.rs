//! Reading a checkpoint: one request for its table, and one for any run of its chunks.

use std::{ops::Range, sync::Arc};

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use object_store::{GetOptions, ObjectStore};
use regrow_core::{CHUNK_SIZE, Checkpoint, ChunkDigests, Content, ErrorKind, Result};

use super::{
    Checkpoints,
    format::{self, Damage, Table},
    link::{Cause, Link},
};

/// An open checkpoint. Cheap to clone.
#[derive(Clone)]
pub struct CheckpointReader {
    checkpoints: Checkpoints,
    checkpoint: Checkpoint,
    table: Arc<Table>,
    /// All the stored bytes of a small checkpoint, which came with its table.
    whole: Option<Bytes>,
}

impl CheckpointReader {
    pub(super) async fn open(
        checkpoints: Checkpoints,
        checkpoint: Checkpoint,
        content: Content,
    ) -> Result<Self, Cause> {
        let length = checkpoint.length.0;
        let trailer_length = format::trailer_length(content.size);
        let chunks_length = length.checked_sub(trailer_length).ok_or(Damage::Short)?;
        let is_small = chunks_length <= CHUNK_SIZE as u64;
        let start = if is_small { 0 } else { chunks_length };
        let mut body = Body::request(&checkpoints, checkpoint, start..length).await?;
        let tail = body.take(&checkpoints.link, (length - start) as usize).await?;
        let table = Arc::new(Table::parse(&tail, checkpoint.length, content)?);
        Ok(Self { checkpoints, checkpoint, table, whole: is_small.then_some(tail) })
    }

    /// The file's chunk digests, verified.
    pub fn digests(&self) -> &Arc<ChunkDigests> {
        &self.table.digests
    }

    /// These chunks in order, one an item, each verified. The stream ends at its first error.
    pub fn read_chunks(&self, chunks: Range<u64>) -> BoxStream<'static, Result<Bytes>> {
        let (object, count) = (self.checkpoint.object, self.digests().chunks.len() as u64);
        if !chunks.is_empty() && chunks.end > count {
            let why = format!("cannot read chunks {chunks:?} of {count}, in object {object}");
            return futures::stream::iter([Err(ErrorKind::Invalid.because(why))]).boxed();
        }
        let checkpoints = self.checkpoints.clone();
        let run = Run { reader: self.clone(), chunks, body: None };
        futures::stream::try_unfold(run, Run::next)
            .map_err(move |cause| checkpoints.error("read", object, cause))
            .boxed()
    }
}

/// What is left of a run of chunks.
struct Run {
    reader: CheckpointReader,
    chunks: Range<u64>,
    body: Option<Body>,
}

impl Run {
    async fn next(mut self) -> Result<Option<(Bytes, Self)>, Cause> {
        let Some(index) = self.chunks.next() else { return Ok(None) };
        let CheckpointReader { checkpoints, checkpoint, table, whole } = &self.reader;
        let rest = table.locate(index..self.chunks.end);
        let mut body = match (self.body.take(), whole) {
            (Some(body), _) => body,
            (None, Some(whole)) => Body::of(whole.slice(rest.start as usize..)),
            (None, None) => Body::request(checkpoints, *checkpoint, rest).await?,
        };
        let stored = body.take(&checkpoints.link, table.stored_length(index)).await?;
        self.body = Some(body);
        // Digesting a chunk takes less time than handing it to another thread does.
        let chunk = if table.is_compressed(index) {
            let table = table.clone();
            tokio::task::spawn_blocking(move || table.decode(index, stored)).await??
        } else {
            table.decode(index, stored)?
        };
        Ok(Some((chunk, self)))
    }
}

/// A response, cut into the lengths that its reader asks for.
struct Body {
    arrived: Bytes,
    rest: BoxStream<'static, object_store::Result<Bytes>>,
}

impl Body {
    fn of(bytes: Bytes) -> Self {
        Self { arrived: bytes, rest: futures::stream::empty().boxed() }
    }

    /// Asks for a range within `checkpoint`.
    async fn request(
        checkpoints: &Checkpoints,
        checkpoint: Checkpoint,
        range: Range<u64>,
    ) -> Result<Self, Cause> {
        let end = checkpoint.offset.checked_add(range.end).ok_or(Damage::Lengths)?;
        let range = Some((checkpoint.offset + range.start..end).into());
        let (link, key) = (&checkpoints.link, checkpoints.key(checkpoint.object));
        let get = link.store.get_opts(&key, GetOptions { range, ..Default::default() });
        Ok(Self { arrived: Bytes::new(), rest: link.ask(get).await?.into_stream() })
    }

    async fn take(&mut self, link: &Link, length: usize) -> Result<Bytes, Cause> {
        if self.arrived.len() >= length {
            return Ok(self.arrived.split_to(length));
        }
        // Past a chunk's worth, memory is taken only as bytes really arrive.
        let mut taken = BytesMut::with_capacity(length.min(CHUNK_SIZE));
        while taken.len() + self.arrived.len() < length {
            taken.extend_from_slice(&self.arrived);
            self.arrived = link.ask(self.rest.try_next()).await?.ok_or(Damage::Short)?;
        }
        taken.extend_from_slice(&self.arrived.split_to(length - taken.len()));
        Ok(taken.freeze())
    }
}
