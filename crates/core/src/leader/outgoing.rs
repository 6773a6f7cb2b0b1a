//! Batches on their way through the log: the attempts in them, and whether anything waits for them.
//!
//! A commit costs the same CPU however much it carries, and that CPU may be the tasks'. While every
//! slot that it concerns has work, it may as well wait for company (journal/background-cost.md).

use std::{collections::VecDeque, mem};

use super::Core;
use crate::{Action, AttemptId, Batch, Command, Follows, Report, SessionId};

#[derive(Default)]
pub(super) struct Outgoing {
    /// Attempts whose workers cannot have heard of them yet, in order.
    unsent: VecDeque<Unsent>,
    is_awaited: bool,
}

struct Unsent {
    batch: u64,
    id: AttemptId,
    follows: Option<Follows>,
}

impl Outgoing {
    fn is_unsent(&self, id: AttemptId) -> bool {
        self.unsent.front().is_some_and(|first| id >= first.id)
    }
}

impl Core {
    /// Whether, since the last call, something has begun to wait for the batches made so far. If
    /// not, they may be kept from the log for some milliseconds. Only speed depends on this.
    pub fn take_haste(&mut self) -> bool {
        // The CPU that is saved by waiting would run no more tasks while most slots are idle.
        mem::take(&mut self.outgoing.is_awaited) || self.slots_taken() < 0.5
    }

    pub(super) fn note_outgoing(&mut self, batch: &Batch) {
        for action in &batch.actions {
            self.outgoing.is_awaited |= match action {
                Action::Command(session, Command::Run(spec)) => {
                    let (id, follows) = (spec.attempt.id, spec.follows);
                    self.outgoing.unsent.push_back(Unsent { batch: batch.number, id, follows });
                    self.awaits_attempt(*session, 0)
                }
                Action::Command(_, Command::Welcome { .. }) | Action::Reply(..) => true,
                // A checkpoint holds up tasks only at the gate.
                Action::Command(_, Command::Upload { .. }) => {
                    !self.checkpointer.jobs_held.is_empty()
                }
                _ => false,
            };
        }
    }

    /// What a worker now lacks may be in a batch that was made earlier.
    pub(super) fn hasten_for(&mut self, session: SessionId, report: &Report) {
        self.outgoing.is_awaited |= match report {
            Report::Short { .. } => true,
            Report::Finished(result) => {
                let attempt = self.runs.attempts.get(&result.attempt.id);
                match attempt.and_then(|attempt| attempt.follower.as_ref()) {
                    Some(follower) => self.outgoing.is_unsent(follower.id),
                    None => self.awaits_attempt(session, 1),
                }
            }
            _ => false,
        };
    }

    /// Only now are these attempts sent. Dating them from their batch would count the commit
    /// against the time in which they certainly ran, and make their stages seem narrow.
    pub(super) fn on_applied(&mut self, batch: u64) {
        self.catalog.applied(batch);
        while let Some(Unsent { id, follows, .. }) =
            self.outgoing.unsent.pop_front_if(|it| it.batch <= batch)
        {
            let attempt = match follows.and_then(|it| self.runs.attempts.get_mut(&it.attempt)) {
                Some(followed) => followed.follower.as_mut().map(|it| &mut it.attempt),
                None => self.runs.attempts.get_mut(&id),
            };
            if let Some(attempt) = attempt {
                (attempt.sent, attempt.skipped) = (attempt.sent.and(Some(self.now)), self.skipped);
            }
        }
    }

    /// Whether, once `ending` of its attempts have ended, a worker has a slot for an unsent one.
    fn awaits_attempt(&self, session: SessionId, ending: usize) -> bool {
        let Some(worker) = self.workers.get(session) else { return false };
        let mut first_in_line = worker.attempts.iter().take(worker.info.slots as usize + ending);
        first_in_line.next_back().is_some_and(|&id| self.outgoing.is_unsent(id))
    }
}
