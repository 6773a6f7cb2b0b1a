//! The stand-in for durable storage. It keeps no bytes, and is exactly as slow as it takes to leave
//! a share of the live files without a checkpoint.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use regrow_core::{Checkpoint, Epoch, FileRef, ObjectId, Report};

use super::stand_in::Outbox;

/// A listing goes at about the pace of S3's.
const LISTING_PAGE_OBJECTS: usize = 1000;
const LISTING_PAGE_TIME: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Storage(Mutex<State>);

#[derive(Default)]
struct State {
    /// How many checkpoints each object has, by its sequence number. Zero if there is none.
    objects: BTreeMap<Epoch, Vec<u16>>,
    checkpoints: u64,
    checkpoints_max: u64,
    waiting: VecDeque<(ObjectId, Vec<FileRef>, Outbox)>,
}

impl Storage {
    /// How many checkpoints it holds. No more files than that can be durable.
    pub(super) fn checkpoints(&self) -> u64 {
        self.0.lock().checkpoints
    }

    /// Makes uploads wait that would take it past this many checkpoints.
    pub(super) fn allow(&self, checkpoints_max: u64) {
        let mut state = self.0.lock();
        state.checkpoints_max = checkpoints_max;
        state.absorb();
    }

    pub(super) fn upload(&self, object: ObjectId, files: Vec<FileRef>, outbox: &Outbox) {
        let mut state = self.0.lock();
        state.waiting.push_back((object, files, outbox.clone()));
        state.absorb();
    }

    pub(super) fn delete(&self, objects: &[ObjectId]) {
        let mut state = self.0.lock();
        for &object in objects {
            state.checkpoints -= u64::from(std::mem::take(state.object(object)));
        }
        state.absorb();
    }

    /// Reports every object, unless the session ends first.
    pub(super) async fn list(self: Arc<Self>, outbox: Outbox) {
        let ends: Vec<_> = self.0.lock().objects.iter().map(|(&e, all)| (e, all.len())).collect();
        for (epoch, end) in ends {
            let mut ids = (0..end as u64).map(|sequence| ObjectId { epoch, sequence }).peekable();
            while ids.peek().is_some() {
                tokio::time::sleep(LISTING_PAGE_TIME).await;
                let mut state = self.0.lock();
                let page = ids.by_ref().filter(|&id| *state.object(id) > 0);
                let page = page.take(LISTING_PAGE_OBJECTS).collect();
                if outbox.send(Report::Objects(page)).is_err() {
                    return;
                }
            }
        }
    }
}

impl State {
    fn object(&mut self, id: ObjectId) -> &mut u16 {
        let (objects, index) = (self.objects.entry(id.epoch).or_default(), id.sequence as usize);
        objects.resize(objects.len().max(index + 1), 0);
        &mut objects[index]
    }

    fn absorb(&mut self) {
        while let Some((object, files, outbox)) = self.waiting.pop_front_if(|(_, files, _)| {
            self.checkpoints + files.len() as u64 <= self.checkpoints_max
        }) {
            let mut end = 0;
            let checkpoint = |file: &FileRef| {
                let offset = end;
                end += file.content.size.0;
                Checkpoint { object, offset, length: file.content.size }
            };
            let result = Ok(files.iter().map(checkpoint).collect());
            if outbox.send(Report::Uploaded { object, result }).is_ok() {
                *self.object(object) = files.len() as u16;
                self.checkpoints += files.len() as u64;
            }
        }
    }
}
