//! The coordinator around the core: a log that takes time to commit, and keeps the contract on
//! [`Batch`].

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rand::Rng;
use regrow_core::{
    Action, Batch, Command, Core, Epoch, Event, Report, Request, RequestId, SessionId,
};
use rustc_hash::FxHashMap;

use crate::{
    World,
    policies::CutsOnly,
    worker::{self, WorkerId},
    world::Happening,
};

/// A request may be answered this long after its wait is over: a tick and a slow commit.
const ANSWER_GRACE: Duration = Duration::from_secs(2);

pub(crate) struct Leader {
    core: Core,
    pub(crate) epoch: Epoch,
    elected: Duration,
    /// How far its clock has jumped.
    skipped: Duration,
    uncommitted: VecDeque<Batch>,
    last_commit: Duration,
    is_batch_due: bool,
    pub(crate) sessions: FxHashMap<SessionId, WorkerId>,
    /// The requests that it has not answered, and by when it must.
    unanswered: BTreeMap<RequestId, (Box<Request>, Duration)>,
}

impl World {
    pub(crate) fn elect(&mut self) {
        let epoch = Epoch(self.next_number());
        let mut policy = (self.config.policy)();
        if !self.config.uses_spare_bandwidth {
            policy = Box::new(CutsOnly(policy));
        }
        let core = Core::recover(Box::new(self.store.clone()), epoch, policy);
        self.trace(|| format!("epoch {epoch} begins"));
        self.leader = Some(Leader {
            core: core.expect("the cluster has been created"),
            epoch,
            elected: self.now,
            skipped: Duration::ZERO,
            uncommitted: VecDeque::new(),
            last_commit: self.now,
            is_batch_due: false,
            sessions: FxHashMap::default(),
            unanswered: BTreeMap::new(),
        });
        self.after(self.config.tick, Happening::ToLeader(epoch, Event::Tick));
    }

    /// Ends the leader's term, and elects another after `interregnum`. Some of its last batches turn
    /// out to be in the log, though it never acted on them, and the rest are lost.
    pub fn lose_leader(&mut self, interregnum: Duration) {
        let Some(leader) = &self.leader else { return };
        let logged = self.random.random_range(0..=leader.uncommitted.len());
        self.trace(|| format!("the leader is lost; {logged} more batches are in the log"));
        (0..logged).for_each(|_| drop(self.log_next_batch()));
        let leader = self.leader.take().expect("there is a leader");
        leader.unanswered.into_keys().for_each(|id| self.answer_no_leader(id));
        if self.random.random() {
            for (session, worker) in leader.sessions {
                self.send_to_worker(worker, worker::Event::SessionBroken(session));
            }
        }
        self.after(interregnum, Happening::Election);
    }

    /// Moves the leader's clock on, and nobody else's.
    pub fn skip_leader_clock(&mut self, time: Duration) {
        self.leader.iter_mut().for_each(|leader| leader.skipped += time);
    }

    fn leader_of(&mut self, epoch: Epoch) -> Option<&mut Leader> {
        self.leader.as_mut().filter(|leader| leader.epoch == epoch)
    }

    pub(crate) fn on_request(&mut self, id: RequestId, request: Box<Request>) {
        let Some(leader) = &mut self.leader else { return self.answer_no_leader(id) };
        let wait = match *request {
            Request::Open { wait, .. }
            | Request::Locate { wait, .. }
            | Request::WatchJob { wait, .. }
            | Request::Drain { wait, .. } => wait,
            _ => Duration::ZERO,
        };
        leader.unanswered.insert(id, (request.clone(), self.now + wait + ANSWER_GRACE));
        let epoch = leader.epoch;
        self.tell_leader(epoch, Event::Request(id, request));
    }

    pub(crate) fn tell_leader(&mut self, epoch: Epoch, event: Event) {
        let now = self.now;
        let Some(leader) = self.leader_of(epoch) else { return };
        match &event {
            Event::Report(session, _) if !leader.sessions.contains_key(session) => return,
            Event::SessionEnded(session) if leader.sessions.remove(session).is_none() => return,
            Event::Tick => {
                let late = leader.unanswered.values().find(|(_, deadline)| *deadline < now);
                assert!(late.is_none(), "a request was never answered: {late:?}");
                self.after(self.config.tick, Happening::ToLeader(epoch, Event::Tick));
            }
            Event::Report(_, Report::Alive { .. }) => {}
            event => self.trace(|| format!("<- {event:?}")),
        }
        let leader = self.leader_of(epoch).expect("it still leads");
        leader.core.handle(now - leader.elected + leader.skipped, event);
        if !std::mem::replace(&mut leader.is_batch_due, true) {
            let delay = self.draw(Duration::ZERO..self.config.commit_delay.start);
            self.after(delay, Happening::TakeBatch(epoch));
        }
    }

    pub(crate) fn take_batch(&mut self, epoch: Epoch) {
        let committed = self.now + self.draw(self.config.commit_delay.clone());
        let Some(leader) = self.leader_of(epoch) else { return };
        leader.is_batch_due = false;
        let Some(batch) = leader.core.take_batch() else { return };
        leader.uncommitted.push_back(batch);
        leader.last_commit = leader.last_commit.max(committed);
        let at = leader.last_commit;
        self.agenda.add(at, Happening::Commit(epoch));
    }

    /// Applies the oldest batch. From here on what it says is true, whether anyone hears it or not.
    fn log_next_batch(&mut self) -> (Vec<Action>, u64) {
        let leader = self.leader.as_mut().expect("there is a leader");
        let Batch { number, writes, actions } =
            leader.uncommitted.pop_front().expect("a batch is on its way");
        self.store.apply(writes);
        let request = |id| match leader.unanswered.get(&id) {
            Some((request, _)) => &**request,
            None => panic!("{id:?} was answered twice"),
        };
        self.oracle.observe(&actions, request, &self.durable);
        (actions, number)
    }

    pub(crate) fn commit_batch(&mut self, epoch: Epoch) {
        if self.leader_of(epoch).is_none() {
            return;
        }
        let (actions, number) = self.log_next_batch();
        actions.into_iter().for_each(|action| self.carry_out(action));
        self.tell_leader(epoch, Event::Applied(number));
    }

    fn carry_out(&mut self, action: Action) {
        if !matches!(action, Action::Command(_, Command::Alive)) {
            self.trace(|| format!("-> {action:?}"));
        }
        let leader = self.leader.as_mut().expect("there is a leader");
        match action {
            Action::Reply(id, answer) => {
                assert!(leader.unanswered.remove(&id).is_some(), "{id:?} was answered twice");
                self.answer(id, answer);
            }
            Action::Command(session, command) => {
                if let Some(&worker) = leader.sessions.get(&session) {
                    self.send_to_worker(worker, worker::Event::Command(session, command));
                }
            }
            Action::EndSession(session) => {
                if let Some(worker) = leader.sessions.remove(&session) {
                    self.send_to_worker(worker, worker::Event::SessionBroken(session));
                }
            }
            Action::Announce(_) => {}
        }
    }
}
