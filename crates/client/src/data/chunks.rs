//! Reading a run of chunks from one peer, each verified before the caller sees it.

use std::{io, ops::Range, sync::Arc};

use regrow_core::{CHUNK_SIZE, Checkpoint, ChunkDigests, ErrorKind, FileRef, Peer, Result};
use regrow_proto::data::{DataReply, DataRequest};
use tokio::io::AsyncReadExt;

use super::connection::{Connections, Pace, Port, Socket, fault};

/// What to read from a peer.
#[derive(Clone, Debug)]
pub struct Read {
    /// The file.
    pub file: FileRef,
    /// The numbers of the chunks. Any past the file's end are left out.
    pub chunks: Range<u64>,
    /// The file's digests, from [`Chunks::digests`] of an earlier read. If absent they are fetched.
    pub digests: Option<Arc<ChunkDigests>>,
    /// Makes the peer a relay, which may be much slower than a holder.
    pub checkpoint: Option<Checkpoint>,
}

impl Read {
    /// All of `file`, from a holder.
    pub fn whole(file: FileRef) -> Self {
        Self { file, chunks: 0..u64::MAX, digests: None, checkpoint: None }
    }

    fn existing_chunks(&self) -> Range<u64> {
        let end = self.chunks.end.min(chunk_count(self.file));
        self.chunks.start.min(end)..end
    }

    fn pace(&self) -> Pace {
        if self.checkpoint.is_some() { Pace::DurableStorage } else { Pace::Memory }
    }
}

/// One verified chunk.
#[derive(Debug)]
pub struct Chunk<'a> {
    /// Where in the file it starts.
    pub offset: u64,
    /// Its bytes.
    pub bytes: &'a [u8],
}

/// What a worker gets when it asks for a file that it will forward.
pub enum Offer {
    /// All of the file.
    Chunks(Chunks),
    /// Another worker to ask.
    Referral(Arc<Peer>),
}

/// A read in progress. Its connection goes back to the pool with the last chunk. After an error, or
/// a call that was dropped half way, the rest has to be asked for again.
pub struct Chunks {
    connections: Connections,
    peer: Arc<Peer>,
    pace: Pace,
    socket: Option<Socket>,
    digests: Arc<ChunkDigests>,
    remaining: Range<u64>,
    buffer: Vec<u8>,
}

impl Connections {
    /// Reads all of `file` from a holder, and gives each verified chunk and its offset to `sink`, in
    /// order. An error of the sink is [`ErrorKind::Failed`].
    pub async fn fetch(
        &self,
        peer: &Arc<Peer>,
        file: FileRef,
        mut sink: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> Result<Arc<ChunkDigests>> {
        let mut chunks = self.read(peer, Read::whole(file)).await?;
        while let Some(chunk) = chunks.next().await? {
            sink(chunk.offset, chunk.bytes).map_err(|error| {
                ErrorKind::Failed.because(format!("cannot keep file {}: {error}", file.id))
            })?;
        }
        Ok(chunks.digests().clone())
    }

    /// Starts a read from one peer.
    pub async fn read(&self, peer: &Arc<Peer>, read: Read) -> Result<Chunks> {
        let Read { file, checkpoint, .. } = read;
        let (chunks, with_digests) = (read.existing_chunks(), read.digests.is_none());
        let request = DataRequest::Read { file, chunks, with_digests, checkpoint };
        let answer = self.exchange(peer, Port::Tcp, read.pace(), &request).await?;
        self.start(peer, read, answer)
    }

    /// Starts a read of all of `file` for the worker `fetcher`, which must be ready to forward it.
    pub async fn read_to_forward(
        &self,
        peer: &Arc<Peer>,
        file: FileRef,
        fetcher: Arc<Peer>,
    ) -> Result<Offer> {
        let request = DataRequest::ReadToForward { file, fetcher };
        match self.exchange(peer, Port::Tcp, Pace::Memory, &request).await? {
            (socket, DataReply::Referral(other)) => {
                self.give_back(peer, socket);
                Ok(Offer::Referral(other))
            }
            answer => self.start(peer, Read::whole(file), answer).map(Offer::Chunks),
        }
    }

    fn start(&self, peer: &Arc<Peer>, read: Read, answer: (Socket, DataReply)) -> Result<Chunks> {
        let (chunks, pace, (socket, reply)) = (read.existing_chunks(), read.pace(), answer);
        let digests = match (read.digests, reply) {
            (Some(known), DataReply::Chunks(_)) => known,
            (None, DataReply::Chunks(sent)) => committed(peer, read.file, sent)?,
            _ => return Err(fault(peer, format!("it did not offer file {}", read.file.id))),
        };
        let mut started = Chunks {
            connections: self.clone(),
            peer: peer.clone(),
            pace,
            socket: None,
            digests,
            remaining: chunks,
            buffer: Vec::new(),
        };
        started.keep_or_give_back(socket);
        Ok(started)
    }
}

fn chunk_count(file: FileRef) -> u64 {
    file.content.size.0.div_ceil(CHUNK_SIZE as u64)
}

/// The digests that `peer` sent, if they are those of the committed file.
pub(super) fn committed(
    peer: &Peer,
    file: FileRef,
    sent: Option<ChunkDigests>,
) -> Result<Arc<ChunkDigests>> {
    sent.filter(|sent| {
        sent.chunks.len() as u64 == chunk_count(file) && sent.content() == file.content
    })
    .map(Arc::new)
    .ok_or_else(|| fault(peer, format!("it sent wrong digests for file {}", file.id)))
}

impl Chunks {
    /// The file's chunk digests, which have been checked against its content.
    pub fn digests(&self) -> &Arc<ChunkDigests> {
        &self.digests
    }

    /// The numbers of the chunks that are still to come.
    pub fn remaining(&self) -> Range<u64> {
        self.remaining.clone()
    }

    /// The next chunk, in a buffer that is used again for the one after.
    pub async fn next(&mut self) -> Result<Option<Chunk<'_>>> {
        if self.remaining.is_empty() {
            return Ok(None);
        }
        let offset = self.remaining.start * CHUNK_SIZE as u64;
        let mut buffer = std::mem::take(&mut self.buffer);
        if buffer.is_empty() {
            buffer = self.connections.take_buffer();
        }
        let length = self.next_into(&mut buffer).await;
        self.buffer = buffer;
        Ok(Some(Chunk { offset, bytes: &self.buffer[..length?] }))
    }

    /// Reads the next chunk straight into the start of `target`, and gives its length, or zero at the
    /// end. After an error `target` holds bytes that are not verified.
    ///
    /// # Panics
    /// If `target` is shorter than the chunk.
    pub async fn next_into(&mut self, target: &mut [u8]) -> Result<usize> {
        if self.remaining.is_empty() {
            return Ok(0);
        }
        let (index, peer) = (self.remaining.start, &*self.peer);
        let after = self.digests.size.0 - index * CHUNK_SIZE as u64;
        let target = &mut target[..after.min(CHUNK_SIZE as u64) as usize];
        let mut socket =
            self.socket.take().ok_or_else(|| fault(peer, "the read was broken off"))?;
        let mut filled = 0;
        while filled < target.len() {
            let step = socket.read(&mut target[filled..]);
            match self.connections.watch(peer, self.pace, step).await {
                Ok(0) => return Err(fault(peer, format!("it hung up in chunk {index}"))),
                Ok(count) => filled += count,
                Err(error) => return Err(fault(peer, error)),
            }
        }
        if !self.digests.verifies(index, target) {
            return Err(fault(peer, format!("chunk {index} does not match its digest")));
        }
        self.remaining.start += 1;
        self.keep_or_give_back(socket);
        Ok(filled)
    }

    /// The buffer that the last call of [`Self::next`] filled.
    pub(crate) fn buffer(&self) -> &[u8] {
        &self.buffer
    }

    fn keep_or_give_back(&mut self, socket: Socket) {
        if self.remaining.is_empty() {
            self.connections.give_back(&self.peer, socket);
        } else {
            self.socket = Some(socket);
        }
    }
}

impl Drop for Chunks {
    fn drop(&mut self) {
        self.connections.give_back_buffer(std::mem::take(&mut self.buffer));
    }
}
