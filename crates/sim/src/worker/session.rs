//! A worker's sessions with the leader, and the messages in them.

use std::time::Duration;

use regrow_core::{
    AttemptResult, Command, Epoch, FileRef, Hello, Incarnation, Outcome, Report, SessionId,
    WorkerInfo,
};

use super::{Event, WorkerId};
use crate::{
    World,
    world::{CLUSTER, Happening},
};

const SILENCE_MAX: Duration = Duration::from_millis(2500);
const SILENT_HEARTBEATS_MIN: u32 = 3;
const RETRY_INTERVAL: std::ops::Range<Duration> =
    Duration::from_millis(25)..Duration::from_millis(75);
/// Small, so that an inventory comes in pieces.
const INVENTORY_PAGE_FILES: usize = 16;

pub(crate) struct Session {
    pub(crate) id: SessionId,
    pub(crate) epoch: Epoch,
    heartbeat: Duration,
    unanswered: u32,
    /// The reports that wait for the welcome, until it has come.
    withheld: Option<Vec<Report>>,
}

pub(super) fn outputs_of(result: &AttemptResult) -> impl Iterator<Item = FileRef> {
    let contents = match &result.outcome {
        Outcome::Succeeded(success) => &success.outputs[..],
        _ => &[],
    };
    let task = result.attempt.task;
    contents.iter().zip(0..).map(move |(&content, at)| FileRef { id: task.output(at), content })
}

impl World {
    pub(crate) fn send_to_leader(&mut self, id: WorkerId, epoch: Epoch, event: regrow_core::Event) {
        if self[id].is_cut_off || self[id].is_mute {
            return self[id].unsent.push((epoch, event));
        }
        self[id].last_up = self[id].last_up.max(self.now + self.latency());
        self.agenda.add(self[id].last_up, Happening::ToLeader(epoch, event));
    }

    pub(crate) fn send_to_worker(&mut self, id: WorkerId, event: Event) {
        self[id].last_down = self[id].last_down.max(self.now + self.latency());
        self.agenda.add(self[id].last_down, Happening::Worker(id, self[id].life, event));
    }

    pub(super) fn report(&mut self, id: WorkerId, report: Report) {
        match &mut self[id].session {
            None => {}
            Some(Session { withheld: Some(withheld), .. }) => withheld.push(report),
            &mut Some(Session { id: session, epoch, .. }) => {
                self.send_to_leader(id, epoch, regrow_core::Event::Report(session, report));
            }
        }
    }

    pub(crate) fn connect_soon(&mut self, id: WorkerId) {
        let pause = self.draw(RETRY_INTERVAL);
        self.later(id, pause, Event::Connect);
    }

    pub(super) fn connect(&mut self, id: WorkerId) {
        let session = SessionId(self.next_number());
        let is_cut_off = self[id].is_cut_off || self[id].is_mute || self[id].is_deaf;
        let Some(leader) = self.leader.as_mut().filter(|_| !is_cut_off) else {
            return self.connect_soon(id);
        };
        leader.sessions.insert(session, id);
        let (epoch, hello) = (leader.epoch, self.hello(id));
        let copies: Vec<_> = self[id].memory.kept().collect();
        let pages = copies.chunks(INVENTORY_PAGE_FILES).map(|page| Report::Gained(page.to_vec()));
        let withheld = Some(pages.chain([Report::InventoryDone]).collect());
        let heartbeat = self.config.settings.worker_timeout / 10;
        self[id].session = Some(Session { id: session, epoch, heartbeat, unanswered: 0, withheld });
        let hello = regrow_core::Event::Report(session, Report::Hello(Box::new(hello)));
        self.send_to_leader(id, epoch, hello);
        self.later(id, heartbeat, Event::Heartbeat(session));
    }

    fn hello(&mut self, id: WorkerId) -> Hello {
        let (slots, rack) = (self.config.slots, id.0 / self.config.rack_size);
        let worker = &mut self[id];
        worker.finished.retain(|_, result| outputs_of(result).all(|f| worker.memory.keeps(&f)));
        Hello {
            worker: WorkerInfo {
                peer: worker.peer.clone(),
                incarnation: Incarnation(worker.life),
                rack: format!("r{rack}"),
                pid: 0,
                dir: String::new(),
                memory: worker.memory.limit,
                slots,
                can_pin: true,
                warnings: Vec::new(),
            },
            cluster: worker.has_been_welcomed.then_some(CLUSTER),
            running: worker.running().collect(),
            finished: worker.finished.values().cloned().collect(),
        }
    }

    pub(super) fn session(&mut self, id: WorkerId, session: SessionId) -> Option<&mut Session> {
        self[id].session.as_mut().filter(|current| current.id == session)
    }

    pub(super) fn heartbeat(&mut self, id: WorkerId, session: SessionId) {
        let Some(current) = self.session(id, session) else { return };
        let interval = current.heartbeat;
        if current.unanswered >= SILENT_HEARTBEATS_MIN
            && interval * current.unanswered >= SILENCE_MAX
        {
            return self.leave_session(id, session);
        }
        current.unanswered += 1;
        self.report(id, Report::Alive { memory_used: self[id].memory.taken() });
        self.later(id, interval, Event::Heartbeat(session));
    }

    pub(super) fn leave_session(&mut self, id: WorkerId, session: SessionId) {
        let Some(&mut Session { epoch, .. }) = self.session(id, session) else { return };
        self[id].session = None;
        self.send_to_leader(id, epoch, regrow_core::Event::SessionEnded(session));
        self.abort_errands(id);
        self.connect_soon(id);
    }

    /// Keeps the outputs of unsettled results, for the reason given at [`Command::Drop`].
    fn drop_copies(&mut self, id: WorkerId, files: &[FileRef]) {
        let worker = &mut self[id];
        for file in files {
            let mut results =
                worker.finished.values().filter(|it| it.attempt.task == file.id.maker());
            if !results.any(|result| outputs_of(result).any(|output| output == *file)) {
                worker.memory.drop_copy(file);
            }
        }
    }

    pub(super) fn obey(&mut self, id: WorkerId, session: SessionId, command: Command) {
        let Some(current) = self.session(id, session) else { return };
        current.unanswered = 0;
        match command {
            Command::Welcome { .. } => {
                let withheld = current.withheld.take().expect("a session has one welcome");
                self[id].has_been_welcomed = true;
                withheld.into_iter().for_each(|report| self.report(id, report));
            }
            Command::Alive => {}
            Command::Run(spec) => self.begin_attempt(id, spec),
            Command::Settle(attempts) => attempts.into_iter().for_each(|a| self.settle(id, a)),
            Command::Drop(files) => self.drop_copies(id, &files),
            Command::Upload { object, files, .. } => self.upload(id, object, files),
            Command::Fetch(source) => self.order(id, session, source),
            Command::DeleteObjects(objects) => self.delete_objects(objects),
            Command::ListObjects => self.list_objects(id),
            Command::Retire { .. } => self.kill(id),
        }
    }
}
