//! Streams a client's file to durable storage, and keeps a copy if that is easy.

use std::{io, io::Write, sync::Arc};

use bytes::{BufMut, Bytes};
use regrow_core::{Access, ByteCount, ErrorKind, FileId, FileRef, ObjectId, RequestToken, Result};
use regrow_durable::Compression;
use regrow_proto::{
    Caller,
    data::{DataReply, PIECE_BYTES_MAX, REQUEST_BYTES_MAX, read_frame},
};
use tokio::{io::AsyncReadExt, time::timeout};

use super::{Connection, STALL_DEADLINE, Server, Socket};
use crate::memory::{Draft, footprint};

impl Server {
    /// Any failure drops the writer and the draft, which leaves nothing behind.
    pub(super) async fn put<S: Socket>(
        &self,
        caller: &mut Connection<S>,
        who: Caller,
        id: FileId,
        object: ObjectId,
        keep: bool,
    ) -> Result<DataReply> {
        // Even a stream that makes no sense may only have been damaged on the way.
        let broken = |error: io::Error| {
            ErrorKind::TryAgain.because(format!("the upload of file {id} broke off: {error}"))
        };
        let put = Access::Put { token: RequestToken(rand::random()), file: id, object };
        let promised = self.clear(who, put).await?;
        let _place = self.stream_place().await?;
        let storage = self.worker.storage()?;
        let receive = async {
            let mut writer = storage.checkpoints.stream(object, Compression::WhenItPays);
            let mut draft = keep.then(|| Draft::create(&self.worker.tmpfs).ok()).flatten();
            let mut hasher = promised.map(|_| blake3::Hasher::new());
            while let Some(piece) = within_deadline(caller.next_piece()).await.map_err(broken)? {
                draft = draft.and_then(|draft| self.append_if_easy(draft, &piece));
                hasher.as_mut().map(|hasher| hasher.update(&piece));
                writer.write(piece).await?;
            }
            let declared = within_deadline(read_frame(&mut caller.socket, REQUEST_BYTES_MAX));
            let content = declared.await.map_err(broken)?;
            if hasher.map(|hasher| *hasher.finalize().as_bytes()) != promised.map(|hash| hash.0) {
                let why = format!("the bytes of file {id} do not have the hash that names them");
                return Err(ErrorKind::Invalid.because(why));
            }
            Ok((draft, content, writer.finish(content).await?))
        };
        let (draft, content, (checkpoint, digests)) = storage.write(&self.worker, receive).await?;
        self.clear(who, Access::Stored { content, checkpoint }).await?;
        if let Some(copy) = draft.and_then(|draft| draft.seal(Arc::new(digests)).ok()) {
            self.worker.holdings.keep(storage.cluster, FileRef { id, content }, &copy);
        }
        Ok(DataReply::Stored(content, checkpoint))
    }

    fn append_if_easy(&self, mut draft: Draft, piece: &[u8]) -> Option<Draft> {
        let _room = self.worker.room.reserve_if_easy(footprint(ByteCount(piece.len() as u64)))?;
        draft.file.write_all(piece).ok()?;
        Some(draft)
    }
}

impl<S: Socket> Connection<S> {
    async fn next_piece(&mut self) -> io::Result<Option<Bytes>> {
        let length = self.socket.read_u32().await? as usize;
        if length > PIECE_BYTES_MAX {
            let why = format!("a piece of {length} bytes is over the limit of {PIECE_BYTES_MAX}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
        let mut piece = Vec::with_capacity(length).limit(length);
        while piece.has_remaining_mut() {
            if self.socket.read_buf(&mut piece).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok((length > 0).then(|| piece.into_inner().into()))
    }
}

async fn within_deadline<T>(step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(STALL_DEADLINE, step).await?
}
