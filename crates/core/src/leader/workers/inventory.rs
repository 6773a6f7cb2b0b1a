//! Inventories: the copies that workers already hold when their sessions begin.
//!
//! A new leader is told of every copy in the cluster within a second or so, and has to load a stage
//! from the catalog for most. Commits and heartbeats must not wait behind that, so only the copies
//! that running jobs need are taken at once. The rest are taken a little with each batch.

use std::collections::VecDeque;

use crate::{FileRef, SessionId, leader::Core};

/// How many copies one batch takes, and files it loads for them. That is a few milliseconds.
const WORK_PER_BATCH: u64 = 4096;
/// Past this many waiting copies (2.5 GiB), they are taken as they come, whatever that delays.
const COPIES_WAITING_MAX: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct Inventories {
    /// In the order in which they were reported.
    waiting: VecDeque<(SessionId, Part)>,
    copies_waiting: usize,
    work_in_batch: u64,
}

enum Part {
    Copies(Vec<FileRef>),
    End,
}

impl Inventories {
    pub(crate) fn is_behind(&self) -> bool {
        !self.waiting.is_empty()
    }
}

impl Core {
    pub(crate) fn on_inventory(&mut self, session: SessionId, mut copies: Vec<FileRef>) {
        if self.inventories.copies_waiting >= COPIES_WAITING_MAX {
            return copies.into_iter().for_each(|copy| self.accept_copy(session, copy));
        }
        // One that is known already must not wait either: it could be dropped, and then taken again.
        let known = &self.workers[session].copies;
        let is_urgent = |copy: &mut FileRef| self.is_urgent(copy) || known.contains(&copy.id);
        let urgent: Vec<_> = copies.extract_if(.., is_urgent).collect();
        urgent.into_iter().for_each(|copy| self.accept_copy(session, copy));
        // Copied, so that the memory is this thread's to use again for the stages that it loads.
        let copies: Vec<_> = copies.iter().rev().copied().collect();
        self.inventories.copies_waiting += copies.len();
        self.inventories.waiting.push_back((session, Part::Copies(copies)));
        self.take_waiting_copies();
    }

    pub(crate) fn on_inventory_done(&mut self, session: SessionId) {
        self.inventories.waiting.push_back((session, Part::End));
        self.take_waiting_copies();
    }

    fn is_urgent(&self, copy: &FileRef) -> bool {
        self.graph.stage(copy.id.stage).is_some_and(|stage| {
            stage.status.is_open
                || stage.tally.in_use > 0 && stage.file(copy.id).is_some_and(|f| f.readers > 0)
        })
    }

    /// Does what is left of this batch's share.
    pub(crate) fn continue_inventories(&mut self) {
        self.take_waiting_copies();
        self.inventories.work_in_batch = 0;
    }

    fn take_waiting_copies(&mut self) {
        while let Some((session, part)) = self.inventories.waiting.front_mut() {
            let session = *session;
            match part {
                Part::End => self.finish_inventory(session),
                Part::Copies(copies) if copies.is_empty() => {}
                Part::Copies(_) if self.inventories.work_in_batch >= WORK_PER_BATCH => return,
                Part::Copies(copies) => {
                    let copy = copies.pop().expect("it is not empty");
                    self.take_waiting_copy(session, copy);
                    continue;
                }
            }
            self.inventories.waiting.pop_front();
        }
    }

    fn take_waiting_copy(&mut self, session: SessionId, copy: FileRef) {
        let loaded = self.graph.files_loaded();
        if self.workers.get(session).is_some() {
            self.accept_copy(session, copy);
        }
        self.inventories.copies_waiting -= 1;
        self.inventories.work_in_batch += 1 + self.graph.files_loaded() - loaded;
    }
}
