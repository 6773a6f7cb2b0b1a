//! Answers reads: from a copy, as a descriptor, or by relaying a checkpoint.

use std::{fs::File, io, ops::Range, sync::Arc};

use futures::StreamExt;
use regrow_core::{ByteCount, CHUNK_SIZE, Checkpoint, ChunkDigests, ErrorKind, FileRef, Result};
use regrow_proto::data::DataReply;

use super::{Connection, Server, Socket};
use crate::metrics::Way;

impl Server {
    pub(super) async fn read<S: Socket>(
        &self,
        caller: &mut Connection<S>,
        file: FileRef,
        chunks: Range<u64>,
        with_digests: bool,
        checkpoint: Option<Checkpoint>,
    ) -> io::Result<()> {
        let size = file.content.size.0;
        let count = size.div_ceil(CHUNK_SIZE as u64);
        if chunks.start > chunks.end || chunks.end > count {
            let why = format!("file {} has {count} chunks, so not {chunks:?}", file.id);
            return caller.reply(Err(ErrorKind::Invalid.because(why))).await;
        }
        match (self.open(file), checkpoint) {
            (Ok((opened, digests)), _) => {
                caller.reply(Ok(chunks_reply(&digests, with_digests))).await?;
                let offset = |chunk: u64| (chunk * CHUNK_SIZE as u64).min(size);
                let bytes = offset(chunks.start)..offset(chunks.end);
                self.worker.activity.on_served(Way::Sent, ByteCount(bytes.end - bytes.start));
                caller.send_range(&opened, bytes).await
            }
            (Err(_), Some(checkpoint)) => {
                Box::pin(self.relay(caller, file, chunks, with_digests, checkpoint)).await
            }
            (Err(error), None) => caller.reply(Err(error)).await,
        }
    }

    pub(super) async fn map<S: Socket>(
        &self,
        caller: &mut Connection<S>,
        file: FileRef,
    ) -> io::Result<()> {
        if !S::CARRIES_DESCRIPTORS {
            let why = "a file can only be mapped through the worker's Unix socket";
            return caller.reply(Err(ErrorKind::Invalid.because(why))).await;
        }
        match self.open(file) {
            Ok((opened, digests)) => {
                caller.reply(Ok(DataReply::Descriptor((*digests).clone()))).await?;
                self.worker.activity.on_served(Way::Mapped, file.content.size);
                caller.send_descriptor(&opened).await
            }
            Err(error) => caller.reply(Err(error)).await,
        }
    }

    pub(super) fn open(&self, file: FileRef) -> Result<(File, Arc<ChunkDigests>)> {
        let (name, id) = (&self.worker.config.name, file.id);
        let copy = self.worker.holdings.copy(&file).ok_or_else(|| {
            ErrorKind::TryAgain.because(format!("worker {name} has no copy of file {id}"))
        })?;
        let opened = copy.open().map_err(|error| {
            ErrorKind::TryAgain.because(format!("worker {name} cannot open file {id}: {error}"))
        })?;
        Ok((opened, copy.digests.clone()))
    }

    async fn relay<S: Socket>(
        &self,
        caller: &mut Connection<S>,
        file: FileRef,
        chunks: Range<u64>,
        with_digests: bool,
        checkpoint: Checkpoint,
    ) -> io::Result<()> {
        let open = async {
            let place = self.stream_place().await?;
            let checkpoints = self.worker.storage()?.checkpoints.clone();
            Ok((place, checkpoints.open(checkpoint, file.content).await?))
        };
        let (_place, reader) = match open.await {
            Ok(opened) => opened,
            Err(error) => return caller.reply(Err(error)).await,
        };
        caller.reply(Ok(chunks_reply(reader.digests(), with_digests))).await?;
        let mut chunks = reader.read_chunks(chunks);
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(io::Error::other)?;
            self.worker.activity.on_served(Way::Relayed, ByteCount(chunk.len() as u64));
            caller.send(&chunk).await?;
        }
        Ok(())
    }
}

fn chunks_reply(digests: &ChunkDigests, with_digests: bool) -> DataReply {
    DataReply::Chunks(with_digests.then(|| digests.clone()))
}
