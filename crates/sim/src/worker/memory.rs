//! A worker's memory: the copies that it keeps, those that are only in use, and reservations.

use regrow_core::{ByteCount, FileRef};
use rustc_hash::FxHashMap;

const PAGE_BYTES: u64 = 4096;

pub(crate) fn footprint(file: &FileRef) -> ByteCount {
    ByteCount(file.content.size.0.next_multiple_of(PAGE_BYTES))
}

pub(crate) struct Memory {
    pub(crate) limit: ByteCount,
    taken: ByteCount,
    files: FxHashMap<FileRef, Copy>,
}

#[derive(Default)]
struct Copy {
    /// It has been reported, so only the leader may have it dropped.
    is_kept: bool,
    has_room: bool,
    has_arrived: bool,
    users: u32,
}

impl Memory {
    pub(crate) fn new(limit: ByteCount) -> Self {
        Self { limit, taken: ByteCount::ZERO, files: FxHashMap::default() }
    }

    pub(crate) fn taken(&self) -> ByteCount {
        self.taken
    }

    pub(crate) fn kept(&self) -> impl Iterator<Item = FileRef> {
        self.files.iter().filter(|(_, copy)| copy.is_kept).map(|(file, _)| *file)
    }

    pub(crate) fn keeps(&self, file: &FileRef) -> bool {
        self.files.get(file).is_some_and(|copy| copy.is_kept)
    }

    pub(crate) fn has_arrived(&self, file: &FileRef) -> bool {
        self.files.get(file).is_some_and(|copy| copy.has_arrived)
    }

    /// How much must be freed before `bytes` more would fit.
    pub(crate) fn lacking(&self, bytes: ByteCount) -> ByteCount {
        (self.taken + bytes).saturating_sub(self.limit)
    }

    pub(crate) fn reserve(&mut self, bytes: ByteCount) {
        self.taken += bytes;
        assert!(self.taken <= self.limit, "a worker took {} of {}", self.taken, self.limit);
    }

    pub(crate) fn release(&mut self, bytes: ByteCount) {
        self.taken -= bytes;
    }

    /// The memory that a file would take on top of what is taken.
    pub(crate) fn room_needed(&self, file: &FileRef) -> ByteCount {
        let has_room = self.files.get(file).is_some_and(|copy| copy.has_room);
        if has_room { ByteCount::ZERO } else { footprint(file) }
    }

    pub(crate) fn give_room(&mut self, file: FileRef) {
        self.reserve(self.room_needed(&file));
        self.files.entry(file).or_default().has_room = true;
    }

    pub(crate) fn arrive(&mut self, file: FileRef) {
        self.give_room(file);
        self.files.entry(file).or_default().has_arrived = true;
    }

    /// Keeps a file, and says whether that is news.
    pub(crate) fn keep(&mut self, file: FileRef) -> bool {
        self.arrive(file);
        !std::mem::replace(&mut self.files.entry(file).or_default().is_kept, true)
    }

    pub(crate) fn drop_copy(&mut self, file: &FileRef) {
        self.files.entry(*file).or_default().is_kept = false;
        self.free_if_unused(file);
    }

    pub(crate) fn start_using(&mut self, file: FileRef) {
        self.files.entry(file).or_default().users += 1;
    }

    pub(crate) fn stop_using(&mut self, file: &FileRef) {
        self.files.get_mut(file).expect("it is in use").users -= 1;
        self.free_if_unused(file);
    }

    fn free_if_unused(&mut self, file: &FileRef) {
        let Copy { is_kept, has_room, users, .. } = self.files[file];
        if !is_kept && users == 0 {
            self.files.remove(file);
            self.release(if has_room { footprint(file) } else { ByteCount::ZERO });
        }
    }
}
