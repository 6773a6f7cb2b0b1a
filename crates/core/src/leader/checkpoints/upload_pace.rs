//! Keeps the leader's work for uploads from delaying commits.
//!
//! A fast link can take long-lived files quicker than the leader can record them, and thousands of
//! uploads can end together. So the former start at a pace, and the latter are spread over several
//! batches. One whose session ends while it waits here has failed, as if its report had been lost.

use std::collections::VecDeque;

use crate::{Checkpoint, Moment, ObjectId, SessionId, leader::Core};

/// How many ends one batch takes as they come. That is a fraction of a millisecond.
const ENDS_PER_BATCH: usize = 48;
/// It also takes one in this many of those that wait, so that they cannot pile up.
const WAITING_SHARE: usize = 8;

/// Spare bandwidth gets a file for each that is saved, and so many more to catch up with.
const SPARE_FILES_PER_S: f64 = 16_000.0;
/// They go in lots that can be packed, and no more than a large lot is saved up.
const SPARE_LOT_MIN: f64 = 256.0;
const SPARE_LOT_MAX: f64 = 2048.0;

type Outcome = Result<Vec<Checkpoint>, String>;

#[derive(Default)]
pub(crate) struct UploadPace {
    waiting: VecDeque<(SessionId, ObjectId, Outcome)>,
    taken_in_batch: usize,
    /// How many files spare bandwidth could have had at `spare_counted`.
    spare_files: f64,
    spare_counted: Moment,
}

impl UploadPace {
    pub(crate) fn is_behind(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub(crate) fn note_saved(&mut self, files: usize) {
        self.spare_files += files as f64;
    }

    /// The most files that may go to spare bandwidth now.
    pub(crate) fn spare_files(&mut self, now: Moment) -> usize {
        let time = now - std::mem::replace(&mut self.spare_counted, now);
        self.spare_files += (time.as_secs_f64() * SPARE_FILES_PER_S).min(SPARE_LOT_MAX);
        if self.spare_files < SPARE_LOT_MIN { 0 } else { self.spare_files as usize }
    }

    pub(crate) fn note_spare(&mut self, files: usize) {
        self.spare_files = (self.spare_files - files as f64).min(SPARE_LOT_MAX);
    }
}

impl Core {
    pub(crate) fn on_upload_end(&mut self, session: SessionId, object: ObjectId, outcome: Outcome) {
        if self.upload_pace.is_behind() || self.upload_pace.taken_in_batch >= ENDS_PER_BATCH {
            return self.upload_pace.waiting.push_back((session, object, outcome));
        }
        self.upload_pace.taken_in_batch += 1;
        self.on_uploaded(session, object, outcome);
    }

    /// Does what is left of this batch's share.
    pub(crate) fn continue_upload_ends(&mut self) {
        let UploadPace { waiting, taken_in_batch, .. } = &mut self.upload_pace;
        let share = ENDS_PER_BATCH - std::mem::take(taken_in_batch) + waiting.len() / WAITING_SHARE;
        let due: Vec<_> = waiting.drain(..share.min(waiting.len())).collect();
        for (session, object, outcome) in due {
            self.on_uploaded(session, object, outcome);
        }
    }
}
