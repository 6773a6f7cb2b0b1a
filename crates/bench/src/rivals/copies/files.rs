//! Where the rival keeps each file's copies, and which it drops when a worker is full.

use std::{cmp::Reverse, collections::BTreeSet};

use regrow_core::{ByteCount, Checkpoint, Command, Content, FileId, FileRef, Source};

use super::{Protection, leader::Leader};

/// The rest is for the program, rounding, and files that are dropped but not yet freed.
const USABLE_SHARE: f64 = 0.97;
/// A copy goes to a fuller worker than this only if it must, since tasks need room there too.
const EASY_SHARE: f64 = 0.6;

pub(super) struct File {
    pub(super) id: FileId,
    pub(super) maker: Option<usize>,
    pub(super) content: Option<Content>,
    pub(super) is_saved: bool,
    is_kept: bool,
    /// Those that are not saved yet.
    pub(super) readers: BTreeSet<usize>,
    pub(super) holders: Vec<usize>,
    /// The workers that have been told to fetch it.
    fetchers: Vec<usize>,
    pub(super) checkpoint: Option<Checkpoint>,
    pub(super) is_uploading: bool,
}

impl File {
    pub(super) fn output(id: FileId, maker: usize, is_kept: bool) -> Self {
        Self {
            id,
            maker: Some(maker),
            content: None,
            is_saved: false,
            is_kept,
            readers: BTreeSet::new(),
            holders: Vec::new(),
            fetchers: Vec::new(),
            checkpoint: None,
            is_uploading: false,
        }
    }

    pub(super) fn stored(&Source { file, checkpoint, .. }: &Source) -> Self {
        let content = Some(file.content);
        Self { maker: None, content, is_saved: true, checkpoint, ..Self::output(file.id, 0, true) }
    }

    pub(super) fn reference(&self) -> Option<FileRef> {
        Some(FileRef { id: self.id, content: self.content? })
    }

    pub(super) fn size(&self) -> ByteCount {
        self.content.map(|content| content.size).unwrap_or_default()
    }

    pub(super) fn is_wanted(&self) -> bool {
        self.is_kept || !self.readers.is_empty()
    }

    /// Whether it is wanted, is not durable, and has a copy from which to make another.
    pub(super) fn is_only_in_memory(&self) -> bool {
        self.is_wanted() && self.checkpoint.is_none() && !self.holders.is_empty()
    }
}

impl Leader {
    pub(super) fn source(&self, file: usize) -> Option<Source> {
        let file = &self.files[file];
        let holders = file.holders.iter().rev().map(|&it| self.workers[it].info.peer.clone());
        let (holders, checkpoint) = (holders.take(3).collect(), file.checkpoint);
        Some(Source { file: file.reference()?, holders, checkpoint })
    }

    fn racks<'a>(&self, workers: impl IntoIterator<Item = &'a usize>) -> BTreeSet<&str> {
        workers.into_iter().map(|&worker| self.workers[worker].info.rack.as_str()).collect()
    }

    pub(super) fn is_protected(&self, file: usize) -> bool {
        let File { checkpoint, holders, .. } = &self.files[file];
        checkpoint.is_some()
            || matches!(self.protection, Protection::Copies(it) if self.racks(holders).len() >= it)
    }

    /// Orders whatever a file lacks. Results go to durable storage too, in the background, because
    /// their copies would soon fill all memory. So does a file for whose copy there is no room.
    pub(super) fn protect(&mut self, file: usize) {
        if !self.files[file].is_only_in_memory() {
            return;
        }
        let Protection::Copies(wanted) = self.protection else { return self.queue_upload(file) };
        if self.files[file].is_kept {
            self.queue_upload(file);
        }
        while self.racks_reached(file).len() < wanted {
            let (Some(worker), Some(source)) = (self.next_holder(file), self.source(file)) else {
                return self.queue_upload(file);
            };
            self.make_room(worker, source.file.content.size, None);
            self.files[file].fetchers.push(worker);
            self.workers[worker].copies.insert(file);
            self.workers[worker].send(Command::Fetch(source));
        }
    }

    fn racks_reached(&self, file: usize) -> BTreeSet<&str> {
        self.racks(self.files[file].holders.iter().chain(&self.files[file].fetchers))
    }

    /// All of a reader's inputs go to the same workers. So a shuffle's transfer is its copy.
    fn next_holder(&mut self, file: usize) -> Option<usize> {
        let (size, reader) = (self.files[file].size(), self.files[file].readers.first().copied());
        let suits = |leader: &Self, worker: usize, share: f64| {
            let info = &leader.workers[worker].info;
            !leader.racks_reached(file).contains(info.rack.as_str())
                && leader.pinned(worker, None) + size <= info.memory.scaled(share)
        };
        let mut homes = reader.iter().flat_map(|&reader| self.tasks[reader].homes.iter().copied());
        let home = homes.find(|&home| self.workers[home].is_up && suits(self, home, USABLE_SHARE));
        home.or_else(|| {
            let home = [EASY_SHARE, USABLE_SHARE]
                .into_iter()
                .find_map(|share| self.take_turn(|leader, worker| suits(leader, worker, share)))?;
            reader.into_iter().for_each(|reader| self.tasks[reader].homes.push(home));
            Some(home)
        })
    }

    pub(super) fn on_copy(&mut self, worker: usize, copy: FileRef) {
        let Some(&file) = self.file_by_id.get(&copy.id) else { return };
        if self.files[file].content != Some(copy.content) {
            return self.workers[worker].send(Command::Drop(vec![copy]));
        }
        self.forget_copy(worker, file);
        self.files[file].holders.push(worker);
        self.workers[worker].copies.insert(file);
        self.on_better_protected(file);
    }

    pub(super) fn on_better_protected(&mut self, file: usize) {
        if let Some(maker) = self.files[file].maker {
            self.save_if_protected(maker);
        }
        self.release_if_unread(file);
    }

    pub(super) fn on_fetch_failed(&mut self, worker: usize, copy: FileRef) {
        let file = self.file_by_id[&copy.id];
        if self.files[file].fetchers.contains(&worker) {
            self.forget_copy(worker, file);
            self.protect(file);
        }
    }

    pub(super) fn forget_copy(&mut self, worker: usize, file: usize) {
        self.workers[worker].copies.remove(&file);
        self.files[file].holders.retain(|&holder| holder != worker);
        self.files[file].fetchers.retain(|&fetcher| fetcher != worker);
    }

    fn drop_copy(&mut self, worker: usize, file: usize) {
        self.forget_copy(worker, file);
        self.workers[worker]
            .send(Command::Drop(self.files[file].reference().into_iter().collect()));
    }

    pub(super) fn release_if_unread(&mut self, file: usize) {
        let File { readers, is_kept, maker, checkpoint, holders, .. } = &self.files[file];
        if readers.is_empty() && (checkpoint.is_some() || !is_kept) {
            // One copy of a result stays while there is room, for whoever reads it back.
            let spared = usize::from(*is_kept && maker.is_some());
            holders
                .clone()
                .into_iter()
                .skip(spared)
                .for_each(|holder| self.drop_copy(holder, file));
        }
        if !self.files[file].is_wanted()
            && let Some(checkpoint) = self.files[file].checkpoint.take()
        {
            self.release_checkpoint(checkpoint);
        }
    }

    pub(super) fn used(&self, worker: usize) -> ByteCount {
        let worker = &self.workers[worker];
        let copies = worker.copies.iter().map(|&file| self.files[file].size());
        copies.chain(worker.attempts.iter().map(|attempt| attempt.reserved)).sum()
    }

    /// The worker's copies that are durable, and that neither its attempts nor `next_task` read.
    fn spare_copies(&self, worker: usize, next_task: Option<usize>) -> impl Iterator<Item = usize> {
        let tasks = self.workers[worker].attempts.iter().map(|it| it.task).chain(next_task);
        self.workers[worker].copies.iter().copied().filter(move |&file| {
            let File { checkpoint, holders, readers, .. } = &self.files[file];
            checkpoint.is_some()
                && holders.contains(&worker)
                && !tasks.clone().any(|task| readers.contains(&task))
        })
    }

    /// The worker's memory that cannot be freed at once.
    pub(super) fn pinned(&self, worker: usize, next_task: Option<usize>) -> ByteCount {
        let spare = self.spare_copies(worker, next_task).map(|file| self.files[file].size());
        self.used(worker).saturating_sub(spare.sum())
    }

    pub(super) fn usable_memory(&self, worker: usize) -> ByteCount {
        self.workers[worker].info.memory.scaled(USABLE_SHARE)
    }

    pub(super) fn make_room(&mut self, worker: usize, bytes: ByteCount, next_task: Option<usize>) {
        let lacking = (self.used(worker) + bytes).saturating_sub(self.usable_memory(worker));
        self.evict(worker, lacking, next_task);
    }

    /// Drops first the copies that no task will read, then those that others hold too, and then
    /// those that will be read last.
    pub(super) fn evict(&mut self, worker: usize, mut bytes: ByteCount, next_task: Option<usize>) {
        while bytes > ByteCount::ZERO {
            let worth = |&file: &usize| {
                let File { holders, readers, .. } = &self.files[file];
                (!readers.is_empty(), holders.len() == 1, Reverse(readers.first().copied()))
            };
            let Some(file) = self.spare_copies(worker, next_task).min_by_key(worth) else { return };
            bytes -= self.files[file].size();
            self.drop_copy(worker, file);
        }
    }
}
