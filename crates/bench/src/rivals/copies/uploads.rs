//! The rival's use of durable storage: oldest job first, and one object for all of a task's files.

use std::collections::{BTreeMap, BTreeSet};

use regrow_core::{ByteCount, Checkpoint, Command, Compression, ObjectId};

use super::{
    Protection,
    leader::{EPOCH, Leader},
};

/// Enough that the link stays busy while some are compressed or synced.
const UPLOADS_AT_ONCE_MAX: usize = 32;

#[derive(Default)]
pub(super) struct Uploads {
    queue: BTreeSet<usize>,
    /// The worker and the files of each.
    under_way: BTreeMap<ObjectId, (usize, Vec<usize>)>,
    /// How many of each object's files are still wanted.
    wanted: BTreeMap<ObjectId, usize>,
    started: u64,
    /// After compression.
    pub(super) bytes_written: ByteCount,
}

impl Leader {
    pub(super) fn queue_upload(&mut self, file: usize) {
        if !self.files[file].is_uploading {
            self.uploads.queue.insert(file);
        }
    }

    pub(super) fn start_uploads(&mut self) {
        while self.uploads.under_way.len() < UPLOADS_AT_ONCE_MAX
            && let Some(first) = self.uploads.queue.pop_first()
        {
            if !self.files[first].is_only_in_memory() {
                continue;
            }
            let (worker, maker) = (self.files[first].holders[0], self.files[first].maker);
            let mut files = vec![first];
            while let Some(next) = self.uploads.queue.first().map(|&next| &self.files[next])
                && next.maker == maker
                && next.holders.contains(&worker)
            {
                files.extend(self.uploads.queue.pop_first());
            }
            self.upload(worker, files);
        }
    }

    fn upload(&mut self, worker: usize, files: Vec<usize>) {
        self.uploads.started += 1;
        let object = ObjectId { epoch: EPOCH, sequence: self.uploads.started };
        let is_link_short = self.protection == Protection::WriteThrough
            || self.uploads.under_way.len() + 1 == UPLOADS_AT_ONCE_MAX;
        let compression = if is_link_short { Compression::LinkIsShort } else { Compression::Never };
        files.iter().for_each(|&file| self.files[file].is_uploading = true);
        let copies = files.iter().filter_map(|&file| self.files[file].reference()).collect();
        self.workers[worker].send(Command::Upload { object, files: copies, compression });
        self.uploads.under_way.insert(object, (worker, files));
    }

    pub(super) fn on_uploaded(
        &mut self,
        object: ObjectId,
        result: Result<Vec<Checkpoint>, String>,
    ) {
        let Some((_, files)) = self.uploads.under_way.remove(&object) else { return };
        files.iter().for_each(|&file| self.files[file].is_uploading = false);
        let Ok(checkpoints) = result else { return self.uploads.queue.extend(files) };
        self.uploads.wanted.insert(object, files.len());
        for (file, checkpoint) in files.into_iter().zip(checkpoints) {
            self.uploads.bytes_written += checkpoint.length;
            self.files[file].checkpoint = Some(checkpoint);
            self.on_better_protected(file);
        }
    }

    pub(super) fn abandon_uploads(&mut self, worker: usize) {
        let its_own = self.uploads.under_way.iter().filter(|(_, upload)| upload.0 == worker);
        for object in its_own.map(|(&object, _)| object).collect::<Vec<_>>() {
            self.on_uploaded(object, Err("its worker was lost".to_owned()));
        }
    }

    pub(super) fn release_checkpoint(&mut self, Checkpoint { object, .. }: Checkpoint) {
        let Some(wanted) = self.uploads.wanted.get_mut(&object) else { return };
        *wanted -= 1;
        if *wanted == 0 {
            self.uploads.wanted.remove(&object);
            if let Some(worker) = self.take_turn(|_, _| true) {
                self.workers[worker].send(Command::DeleteObjects(vec![object]));
            }
        }
    }
}
