//! Batches on their way through the log: the attempts in them, and whether anything waits for them.
//!
//! A commit costs the same CPU however much it carries, and that CPU may be the tasks'. While every
//! slot that it concerns has work, it may as well wait for company (journal/background-cost.md).

use std::{collections::VecDeque, mem};

use super::Core;
use crate::{Action, AttemptId, Batch, Command, Report, SessionId};

#[derive(Default)]
pub(super) struct Outgoing {
    /// Attempts whose workers cannot have heard of them yet, in order, each with its batch's number.
    unsent: VecDeque<(u64, AttemptId)>,
    is_awaited: bool,
}

impl Core {
    /// Whether, since the last call, something has begun to wait for the batches made so far. If
    /// not, they may be kept from the log for some milliseconds. Only speed depends on this.
    pub fn take_haste(&mut self) -> bool {
        mem::take(&mut self.outgoing.is_awaited)
    }

    pub(super) fn note_outgoing(&mut self, batch: &Batch) {
        for action in &batch.actions {
            self.outgoing.is_awaited |= match action {
                Action::Command(session, Command::Run(spec)) => {
                    self.outgoing.unsent.push_back((batch.number, spec.attempt.id));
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
            Report::Finished(_) => self.awaits_attempt(session, 1),
            _ => false,
        };
    }

    /// Only now are these attempts sent. Dating them from their batch would count the commit
    /// against the time in which they certainly ran, and make their stages seem narrow.
    pub(super) fn on_applied(&mut self, batch: u64) {
        self.catalog.applied(batch);
        while let Some((_, id)) = self.outgoing.unsent.pop_front_if(|(its, _)| *its <= batch) {
            if let Some(attempt) = self.runs.attempts.get_mut(&id) {
                attempt.sent = attempt.sent.and(Some(self.now));
            }
        }
    }

    /// Whether, once `ending` of its attempts have ended, a worker has a slot for an unsent one.
    fn awaits_attempt(&self, session: SessionId, ending: usize) -> bool {
        let Some(worker) = self.workers.get(session) else { return false };
        let Some((_, first_unsent)) = self.outgoing.unsent.front() else { return false };
        let mut first_in_line = worker.attempts.iter().take(worker.info.slots as usize + ending);
        first_in_line.next_back().is_some_and(|id| id >= first_unsent)
    }
}
