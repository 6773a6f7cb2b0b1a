//! Retires a worker with nothing to rebuild: its tasks finish, and its files move to other workers.

use std::{collections::BTreeMap, time::Duration};

use super::roster::Worker;
use crate::{
    Command, ErrorKind, FileId, Moment, RequestId, Response, Result, SessionId,
    catalog::Standing,
    leader::{Core, checkpoints::link::Reason, clients::requests::Wait},
};

/// How many files are on their way from one worker at a time.
const HAND_OVERS_MAX: usize = 64;
/// A file that has not reached another worker in this time goes to durable storage instead.
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Drain {
    /// The files that other workers have been asked to fetch, and until when they may take.
    hand_overs: BTreeMap<FileId, Moment>,
    waiting: Vec<RequestId>,
}

impl Core {
    pub(crate) fn drain(
        &mut self,
        id: RequestId,
        name: String,
        wait: Duration,
    ) -> Result<Option<Response>> {
        let Some(member) = self.workers.members.get(&name) else {
            let why = format!("there is no worker {name:?}; see `regrow status`");
            return Err(ErrorKind::NotFound.because(why));
        };
        let Some(session) = member.session else {
            match member.record.standing {
                Standing::Drained => {}
                Standing::Lost => self.set_standing(&name, Standing::Drained),
                Standing::Up => {
                    let why = format!("{name} has yet to find the new leader; try again");
                    return Err(ErrorKind::TryAgain.because(why));
                }
            }
            return Ok(Some(Response::Done));
        };
        self.workers[session].drain.get_or_insert_default().waiting.push(id);
        self.note_load(session);
        self.withdraw_waiting_runs(session);
        self.wait(id, Wait::Drain(name), wait);
        Ok(None)
    }

    pub(crate) fn continue_drains(&mut self) {
        let draining = self.workers.iter().filter(|(_, worker)| worker.drain.is_some());
        for session in draining.map(|(session, _)| session).collect::<Vec<_>>() {
            let worker = &self.workers[session];
            let is_only_here = |&id: &FileId| {
                let file = &self.graph[id];
                let stays = |holder: &SessionId| self.workers[*holder].drain.is_none();
                self.graph.is_live(id) && !file.is_durable() && !file.holders.iter().any(stays)
            };
            let left: Vec<_> = worker.copies.iter().filter(is_only_here).collect();
            let is_done = left.is_empty() && worker.attempts.is_empty() && worker.held.is_empty();
            if is_done && worker.is_inventory_taken && !self.workers.may_yet_report() {
                self.retire(session);
            } else {
                self.hand_over(session, &left[..left.len().min(HAND_OVERS_MAX)]);
            }
        }
    }

    fn hand_over(&mut self, session: SessionId, files: &[FileId]) {
        let mut spills = Vec::new();
        for &file in files {
            let deadline = self.now + HAND_OVER_PATIENCE;
            let hand_overs = &mut self.workers[session].drain.get_or_insert_default().hand_overs;
            if let Some(&deadline) = hand_overs.get(&file) {
                spills.extend((deadline <= self.now).then_some(file));
                continue;
            }
            hand_overs.insert(file, deadline);
            let size = self.graph[file].content.size;
            let has_room =
                |worker: &Worker| worker.copy_bytes + size <= worker.info.memory.scaled(0.8);
            match self.workers.next_that(has_room) {
                Some(taker) => self.command(taker, Command::Fetch(self.source(file))),
                None => self.on_hand_over_failed(file),
            }
        }
        self.upload(spills, Reason::Rescue);
    }

    pub(crate) fn on_hand_over_failed(&mut self, file: FileId) {
        for holder in self.graph.file(file).map(|file| file.holders.clone()).unwrap_or_default() {
            if let Some(drain) = &mut self.workers[holder].drain {
                drain.hand_overs.insert(file, self.now);
            }
        }
    }

    fn retire(&mut self, session: SessionId) {
        let worker = &mut self.workers[session];
        let (name, drain) = (worker.info.peer.name.clone(), worker.drain.take());
        self.command(session, Command::Retire { why: format!("{name} has been drained") });
        self.close_session(session);
        self.set_standing(&name, Standing::Drained);
        for request in drain.into_iter().flat_map(|drain| drain.waiting) {
            self.end_wait(request, Ok(Response::Done));
        }
    }
}
