//! Brings one file into the tmpfs, from its holders or its checkpoint, verified chunk by chunk.

use std::{
    collections::{HashMap, VecDeque},
    io,
    os::unix::fs::FileExt,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::StreamExt;
use memmap2::{MmapMut, MmapOptions};
use parking_lot::Mutex;
use regrow_client::data::{Chunks, Offer, Read};
use regrow_core::{ByteCount, CHUNK_SIZE, Checkpoint, ChunkDigests, FileRef, Peer, Source};
use tokio::sync::watch;

use super::Progress;
use crate::{
    memory::{Draft, FileCopy, HUGE_PAGE_SIZE, Reservation, footprint},
    worker::Worker,
};

/// A holder that took this long to fail was silent, and for a while is tried last.
const SILENT_AFTER: Duration = Duration::from_millis(1500);
const SILENT_FOR: Duration = Duration::from_secs(5);
/// Each referral leads one level down a binary tree.
const REFERRALS_MAX: usize = 16;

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
    /// Takes note of a holder that failed, having been asked at `asked`.
    fn note_failure(&self, holder: &Peer, asked: Instant) {
        if asked.elapsed() > SILENT_AFTER {
            let mut holders = self.0.lock();
            holders.retain(|_, since| since.elapsed() < SILENT_FOR);
            holders.insert(holder.address.clone(), Instant::now());
        }
    }

    fn has(&self, holder: &Peer) -> bool {
        self.0.lock().get(&holder.address).is_some_and(|since| since.elapsed() < SILENT_FOR)
    }
}

enum Place {
    /// A holder of a hot file, or a worker to which that referred this one after so many referrals.
    Tree(Arc<Peer>, usize),
    Holder(Arc<Peer>),
    Checkpoint(Checkpoint),
}

/// Best first.
fn places(worker: &Worker, source: &Source) -> VecDeque<Place> {
    let others = source.holders.iter().filter(|holder| holder.name != worker.config.name).cloned();
    let (silent, sound): (Vec<_>, Vec<_>) =
        others.partition(|holder| worker.fetches.silent_holders.has(holder));
    let sound = sound.into_iter().map(Place::Holder);
    let silent = silent.into_iter().map(Place::Holder);
    sound.chain(source.checkpoint.map(Place::Checkpoint)).chain(silent).collect()
}

/// Tries each place in turn. One that fails half way is followed from where it stopped.
///
/// With `followers`, the first holder may refer this worker to another fetcher. If that fails, the
/// holders are asked in the ordinary way, so no file is ever missing because of a referral.
pub(super) async fn transfer(
    worker: &Worker,
    source: &Source,
    reservation: Reservation,
    followers: Option<&watch::Sender<Progress>>,
) -> Result<Arc<FileCopy>, Failure> {
    let silent_holders = &worker.fetches.silent_holders;
    let mut places = places(worker, source);
    if let (Some(_), Some(Place::Holder(first))) = (followers, places.front()) {
        places[0] = Place::Tree(first.clone(), 0);
    }
    let mut landing = Landing::new(worker, source.file, reservation, followers)?;
    let mut reasons = Vec::new();
    while let Some(place) = places.pop_front() {
        let asked = Instant::now();
        let landed = match &place {
            Place::Tree(peer, referrals) => match landing.join_tree(worker, peer).await {
                Ok(Offer::Chunks(chunks)) => landing.receive(chunks).await,
                Ok(Offer::Referral(other)) => {
                    if *referrals == 0 {
                        places.push_front(Place::Holder(peer.clone()));
                    }
                    let is_usable = other.name != worker.config.name && !silent_holders.has(&other);
                    if is_usable && *referrals < REFERRALS_MAX {
                        places.push_front(Place::Tree(other, referrals + 1));
                    }
                    continue;
                }
                Err(error) => Err(error.into()),
            },
            Place::Holder(holder) => landing.read(worker, holder).await,
            Place::Checkpoint(checkpoint) => landing.restore(worker, *checkpoint).await,
        };
        match landed {
            Ok(digests) => return Ok(landing.seal(digests)?),
            Err(Failure::Missing(why)) => reasons.push(why),
            Err(local) => return Err(local),
        }
        if let Place::Tree(peer, _) | Place::Holder(peer) = &place {
            silent_holders.note_failure(peer, asked);
        }
    }
    if reasons.is_empty() {
        reasons.push("it has no other holder and no checkpoint".to_owned());
    }
    Err(Failure::Missing(format!("cannot fetch file {}: {}", source.file.id, reasons.join("; "))))
}

/// A file on its way in.
struct Landing<'a> {
    file: FileRef,
    draft: Draft,
    /// The part of the file that fills whole huge pages. Receiving straight into those is cheapest,
    /// whereas small pages are cheaper to write than to fault in (journal/memory-tier.md).
    huge_part: Option<MmapMut>,
    /// So many bytes are written and verified.
    landed: u64,
    reservation: Reservation,
    followers: Option<&'a watch::Sender<Progress>>,
}

impl<'a> Landing<'a> {
    fn new(
        worker: &Worker,
        file: FileRef,
        reservation: Reservation,
        followers: Option<&'a watch::Sender<Progress>>,
    ) -> io::Result<Self> {
        let (draft, size) = (Draft::create(&worker.tmpfs)?, file.content.size.0);
        let huge_part = match size - size % HUGE_PAGE_SIZE {
            0 => None,
            length => {
                draft.file.set_len(size)?;
                // SAFETY: nobody else writes a draft, or reads what has not landed.
                Some(unsafe { MmapOptions::new().len(length as usize).map_mut(&draft.file) }?)
            }
        };
        Ok(Self { file, draft, huge_part, landed: 0, reservation, followers })
    }

    fn chunks_left(&self) -> std::ops::Range<u64> {
        let chunk_size = CHUNK_SIZE as u64;
        self.landed.div_ceil(chunk_size)..self.file.content.size.0.div_ceil(chunk_size)
    }

    async fn join_tree(&self, worker: &Worker, peer: &Arc<Peer>) -> regrow_core::Result<Offer> {
        worker.client.connections().read_to_forward(peer, self.file, worker.info.peer.clone()).await
    }

    async fn read(
        &mut self,
        worker: &Worker,
        holder: &Arc<Peer>,
    ) -> Result<Arc<ChunkDigests>, Failure> {
        let read = Read { chunks: self.chunks_left(), ..Read::whole(self.file) };
        self.receive(worker.client.connections().read(holder, read).await?).await
    }

    async fn receive(&mut self, mut chunks: Chunks) -> Result<Arc<ChunkDigests>, Failure> {
        self.begin(chunks.digests())?;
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
        self.begin(reader.digests())?;
        let mut chunks = reader.read_chunks(self.chunks_left());
        while let Some(chunk) = chunks.next().await {
            self.append(&chunk?)?;
        }
        Ok(reader.digests().clone())
    }

    fn begin(&self, digests: &Arc<ChunkDigests>) -> io::Result<()> {
        if let Some(followers) = self.followers {
            let target = (Arc::new(self.draft.file.try_clone()?), digests.clone());
            followers.send_modify(|progress| progress.target = Some(target));
        }
        Ok(())
    }

    fn append(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.draft.file.write_all_at(chunk, self.landed)?;
        self.advance(chunk.len());
        Ok(())
    }

    fn advance(&mut self, length: usize) {
        self.landed += length as u64;
        if let Some(followers) = self.followers {
            followers.send_modify(|progress| progress.landed = self.landed);
        }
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
