//! Brings one file into the tmpfs, from its holders or its checkpoint, verified chunk by chunk.

use std::{
    collections::HashMap,
    io,
    os::unix::fs::FileExt,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::StreamExt;
use memmap2::{MmapMut, MmapOptions};
use parking_lot::Mutex;
use regrow_client::data::Read;
use regrow_core::{ByteCount, CHUNK_SIZE, Checkpoint, ChunkDigests, FileRef, Peer, Source};

use crate::{
    memory::{Draft, FileCopy, HUGE_PAGE_SIZE, Reservation, footprint},
    worker::Worker,
};

/// A holder that took this long to fail was silent, and for a while is tried last.
const SILENT_AFTER: Duration = Duration::from_millis(1500);
const SILENT_FOR: Duration = Duration::from_secs(5);

/// Why a file could not be fetched.
pub(super) enum Failure {
    /// No place that should have it gave it.
    Missing(String),
    /// This worker could not keep it.
    Local(String),
}

impl From<regrow_core::Error> for Failure {
    fn from(error: regrow_core::Error) -> Self {
        Self::Missing(error.message)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Local(format!("cannot keep a fetched file in memory: {error}"))
    }
}

/// Holders that were silent lately, by address, so that a shuffle waits for each only once.
#[derive(Default)]
pub(super) struct SilentHolders(Mutex<HashMap<String, Instant>>);

impl SilentHolders {
    fn add(&self, holder: &Peer) {
        let mut holders = self.0.lock();
        holders.retain(|_, since| since.elapsed() < SILENT_FOR);
        holders.insert(holder.address.clone(), Instant::now());
    }

    fn has(&self, holder: &Peer) -> bool {
        self.0.lock().get(&holder.address).is_some_and(|since| since.elapsed() < SILENT_FOR)
    }
}

enum Place<'a> {
    Holder(&'a Arc<Peer>),
    Checkpoint(Checkpoint),
}

/// Tries each place in turn. One that fails half way is followed from where it stopped.
pub(super) async fn transfer(
    worker: &Worker,
    source: &Source,
    reservation: Reservation,
) -> Result<Arc<FileCopy>, Failure> {
    let silent_holders = &worker.fetches.silent_holders;
    let others = source.holders.iter().filter(|holder| holder.name != worker.config.name);
    let (silent, sound): (Vec<_>, Vec<_>) = others.partition(|holder| silent_holders.has(holder));
    let mut places: Vec<_> = sound.into_iter().map(Place::Holder).collect();
    places.extend(source.checkpoint.map(Place::Checkpoint));
    places.extend(silent.into_iter().map(Place::Holder));

    let mut landing = Landing::new(worker, source.file, reservation)?;
    let mut reasons = Vec::new();
    for place in places {
        let started = Instant::now();
        let landed = match place {
            Place::Holder(holder) => landing.receive(worker, holder).await,
            Place::Checkpoint(checkpoint) => landing.restore(worker, checkpoint).await,
        };
        match landed {
            Ok(digests) => return Ok(landing.seal(digests)?),
            Err(Failure::Missing(why)) => reasons.push(why),
            Err(local) => return Err(local),
        }
        if let (Place::Holder(holder), true) = (place, started.elapsed() > SILENT_AFTER) {
            silent_holders.add(holder);
        }
    }
    if reasons.is_empty() {
        reasons.push("it has no other holder and no checkpoint".to_owned());
    }
    Err(Failure::Missing(format!("cannot fetch file {}: {}", source.file.id, reasons.join("; "))))
}

/// A file on its way in.
struct Landing {
    file: FileRef,
    draft: Draft,
    /// The part of the file that fills whole huge pages. Receiving straight into those is cheapest,
    /// whereas small pages are cheaper to write than to fault in (journal/memory-tier.md).
    huge_part: Option<MmapMut>,
    /// So many bytes are written and verified.
    landed: u64,
    reservation: Reservation,
}

impl Landing {
    fn new(worker: &Worker, file: FileRef, reservation: Reservation) -> io::Result<Self> {
        let (draft, size) = (Draft::create(&worker.tmpfs)?, file.content.size.0);
        let huge_part = match size - size % HUGE_PAGE_SIZE {
            0 => None,
            length => {
                draft.file.set_len(size)?;
                // SAFETY: nobody else can reach a draft.
                Some(unsafe { MmapOptions::new().len(length as usize).map_mut(&draft.file) }?)
            }
        };
        Ok(Self { file, draft, huge_part, landed: 0, reservation })
    }

    fn chunks_left(&self) -> std::ops::Range<u64> {
        let chunk_size = CHUNK_SIZE as u64;
        self.landed.div_ceil(chunk_size)..self.file.content.size.0.div_ceil(chunk_size)
    }

    async fn receive(
        &mut self,
        worker: &Worker,
        holder: &Arc<Peer>,
    ) -> Result<Arc<ChunkDigests>, Failure> {
        let read = Read { chunks: self.chunks_left(), ..Read::whole(self.file) };
        let mut chunks = worker.client.connections().read(holder, read).await?;
        while let Some(mapped @ [_, ..]) =
            self.huge_part.as_mut().and_then(|part| part.get_mut(self.landed as usize..))
        {
            let length = chunks.next_into(mapped).await?;
            self.advance(length);
        }
        while let Some(chunk) = chunks.next().await? {
            self.append(chunk.bytes)?;
        }
        Ok(chunks.digests().clone())
    }

    async fn restore(
        &mut self,
        worker: &Worker,
        checkpoint: Checkpoint,
    ) -> Result<Arc<ChunkDigests>, Failure> {
        let reader = worker.storage()?.checkpoints.open(checkpoint, self.file.content).await?;
        let mut chunks = reader.read_chunks(self.chunks_left());
        while let Some(chunk) = chunks.next().await {
            self.append(&chunk?)?;
        }
        Ok(reader.digests().clone())
    }

    fn append(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.draft.file.write_all_at(chunk, self.landed)?;
        self.advance(chunk.len());
        Ok(())
    }

    fn advance(&mut self, length: usize) {
        self.landed += length as u64;
        let left = footprint(self.file.content.size.saturating_sub(ByteCount(self.landed)));
        self.reservation.set_unspent(left.min(self.reservation.unspent()));
    }

    fn seal(self, digests: Arc<ChunkDigests>) -> io::Result<Arc<FileCopy>> {
        if self.landed != self.file.content.size.0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        drop(self.huge_part);
        self.draft.seal(digests)
    }
}
