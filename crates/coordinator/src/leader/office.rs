//! The core's event loop, from one election to the next.
//!
//! One group of batches is in the log at a time. While it is being fsynced the core goes on, and
//! what it emits gathers into the next group, so the busier the leader, the larger its commits. A
//! group that nothing waits for lingers a little for the same effect, if CPU is short.

use std::{collections::VecDeque, pin::Pin, time::Duration};

use anyhow::Context;
use futures::future::OptionFuture;
use regrow_core::{Action, Batch, Command, Core, Epoch, Event, WallTime, policy};
use tokio::{sync::mpsc, time::Instant};

use super::{
    callers::{Callers, Inbox, Input},
    commit::{Deposed, Term},
    crowding::Crowding,
    trace::Trace,
    watchdog::Pulse,
};
use crate::{
    node::Node,
    types::{Proposal, Stamp, encode_writes},
};

/// How many inputs the core takes before it is asked for a batch.
const INPUTS_PER_BATCH_MAX: usize = 256;
/// A group this large takes no more batches.
const GROUP_BYTES: usize = 1 << 20;
const GROUP_ACTIONS: usize = 16_384;
/// How long a group that nothing waits for is kept from the log, when CPU is short.
const LINGER_MAX: Duration = Duration::from_millis(12);
/// With this many groups waiting the core takes no input, which pushes back on callers.
const WAITING_GROUPS_MAX: usize = 4;
/// The most that the core's clock moves at once. A leader that was paused or overloaded has not
/// been listening, and must not take the silence for its workers'.
const CLOCK_STEP_MAX: Duration = Duration::from_millis(500);

/// Batches that are committed as one.
#[derive(Default)]
struct Group {
    last_batch: u64,
    writes: Vec<u8>,
    actions: Vec<Action>,
}

type Commit<'a> = Pin<Box<dyn Future<Output = Result<Group, Deposed>> + 'a>>;

struct Office<'a> {
    term: Term<'a>,
    core: Core,
    callers: Callers,
    trace: &'a mut Trace,
    inbox: Inbox,
    is_in_touch: bool,
    /// The stamp of the last proposal made.
    stamp: Stamp,
    waiting: VecDeque<Group>,
    /// When the groups that are waiting must go to the log.
    due: Instant,
    crowding: Crowding,
    elapsed: Duration,
    clock_read: Instant,
}

/// Leads in `epoch` until deposed.
pub(super) async fn hold(
    node: &Node,
    epoch: Epoch,
    trace: &mut Trace,
    pulse: &Pulse,
) -> anyhow::Result<()> {
    let term = Term { node, raft: node.raft.wait().await, epoch, pulse };
    let charter = node.disk.charter().context("this coordinator leads but has no charter")?;
    let mut stamp = Stamp { epoch, number: 0 };
    let Ok(()) = term.barrier().await else { return Ok(()) };
    if node.disk.state.is_blank() {
        let writes = encode_writes(Core::create(charter.cluster, &charter.settings), Vec::new());
        let Ok(()) = term.commit(Proposal::split(writes, &mut stamp)).await else {
            return Ok(());
        };
    }
    let Some(store) = node.disk.state.reader(epoch).await else { return Ok(()) };
    let core = Core::recover(store, epoch, policy::shipped())
        .context("the state holds no cluster; empty this coordinator's folder and restart it")?;
    let (inbox, inputs) = Inbox::new();
    let mut office = Office {
        term,
        core,
        callers: Callers::default(),
        trace,
        inbox,
        is_in_touch: false,
        stamp,
        waiting: VecDeque::new(),
        due: Instant::now(),
        crowding: Crowding::new(),
        elapsed: Duration::ZERO,
        clock_read: Instant::now(),
    };
    let Err(Deposed) = office.serve(inputs).await;
    office.turn_callers_away();
    Ok(())
}

/// Timers fire only when the runtime gets a turn, which a busy core gives it once in 128 of its own.
/// That can be seconds, so the clock is asked first.
async fn until(moment: Instant) {
    if Instant::now() < moment {
        tokio::time::sleep_until(moment).await;
    }
}

impl<'a> Office<'a> {
    async fn serve(
        &mut self,
        mut inputs: mpsc::Receiver<Input>,
    ) -> Result<std::convert::Infallible, Deposed> {
        let mut next_tick = Instant::now();
        let mut in_flight: Option<Commit<'a>> = None;
        let mut arrived = Vec::new();
        loop {
            let has_room = self.waiting.len() < WAITING_GROUPS_MAX || !self.is_in_touch;
            let is_lingering = in_flight.is_none() && !self.waiting.is_empty();
            tokio::select! {
                biased;
                Some(group) = OptionFuture::from(in_flight.as_mut()) => {
                    in_flight = None;
                    self.release(group?);
                }
                () = until(next_tick) => {
                    self.tick(has_room)?;
                    // From its end, so that slow ticks leave time for inputs in between.
                    next_tick = Instant::now() + Core::TICK;
                }
                () = tokio::time::sleep_until(self.due), if is_lingering => {}
                _ = inputs.recv_many(&mut arrived, INPUTS_PER_BATCH_MAX), if has_room => {
                    self.advance_clock();
                    arrived.drain(..).for_each(|input| self.take(input));
                }
                () = tokio::task::yield_now(), if has_room && self.core.is_behind() => {}
            }
            if let Some(batch) = self.core.take_batch() {
                self.gather(batch);
            }
            self.send_commands();
            if self.core.take_haste() || self.waiting.len() > 1 || self.core.is_behind() {
                self.due = self.due.min(Instant::now());
            }
            if in_flight.is_none() && self.due <= Instant::now() {
                // Only here, since a commit that never ends is as bad as a core that never returns.
                self.term.pulse.beat();
                in_flight = self.waiting.pop_front().map(|group| self.commit(group));
            }
        }
    }

    fn handle(&mut self, event: Event) {
        self.core.handle(self.elapsed, event);
    }

    fn advance_clock(&mut self) {
        self.advance_clock_by_up_to(if self.is_in_touch { CLOCK_STEP_MAX } else { Duration::ZERO });
    }

    fn advance_clock_by_up_to(&mut self, step_max: Duration) {
        let before = std::mem::replace(&mut self.clock_read, Instant::now());
        let passed = self.clock_read - before;
        self.elapsed += passed.min(step_max);
        self.core.skip_time(passed.saturating_sub(step_max));
        let since_1970 = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.core.set_wall_time(WallTime { unix_millis: since_1970.as_millis() as u64 });
    }

    fn tick(&mut self, is_listening: bool) -> Result<(), Deposed> {
        self.term.check()?;
        match (self.is_in_touch, self.term.node.is_in_touch()) {
            (false, true) => {
                tracing::info!("answering calls");
                self.is_in_touch = true;
                *self.term.node.inbox.lock() = Some(self.inbox.clone());
            }
            (true, false) => {
                tracing::warn!("cannot reach a majority of the coordinators; turning calls away");
                for session in self.turn_callers_away() {
                    self.handle(Event::SessionEnded(session));
                }
            }
            _ => {}
        }
        if self.is_in_touch && is_listening {
            self.advance_clock();
            self.inbox.take_heartbeats().into_iter().for_each(|input| self.take(input));
            self.handle(Event::Tick);
        } else {
            self.advance_clock_by_up_to(Duration::ZERO);
        }
        Ok(())
    }

    fn turn_callers_away(&mut self) -> Vec<regrow_core::SessionId> {
        self.is_in_touch = false;
        *self.term.node.inbox.lock() = None;
        self.callers.turn_away(&self.term.node.not_leader())
    }

    fn take(&mut self, input: Input) {
        // Dropping an input turns its caller away.
        if self.is_in_touch {
            let (core, elapsed) = (&mut self.core, self.elapsed);
            self.callers.take(input, |event| core.handle(elapsed, event));
        }
    }

    fn gather(&mut self, batch: Batch) {
        let is_open = |group: &mut Group| {
            group.writes.len() < GROUP_BYTES && group.actions.len() < GROUP_ACTIONS
        };
        if self.waiting.is_empty() {
            let linger = if self.crowding.is_crowded() { LINGER_MAX } else { Duration::ZERO };
            self.due = Instant::now() + linger;
        }
        let mut group = self.waiting.pop_back_if(is_open).unwrap_or_default();
        group.last_batch = batch.number;
        group.writes = encode_writes(batch.writes, group.writes);
        for action in batch.actions {
            match action {
                // It promises nothing, and a worker that misses it during a slow fsync would leave
                // a good leader. It must not overtake the welcome, though.
                Action::Command(session, Command::Alive) if self.callers.is_welcomed(session) => {
                    self.callers.command(session, Command::Alive);
                }
                action => group.actions.push(action),
            }
        }
        self.waiting.push_back(group);
    }

    fn commit(&mut self, mut group: Group) -> Commit<'a> {
        let (term, writes) = (self.term, std::mem::take(&mut group.writes));
        let parts = Proposal::split(writes, &mut self.stamp);
        Box::pin(async move {
            if !parts.is_empty() {
                term.commit(parts).await?;
            } else if !group.actions.is_empty() {
                term.confirm().await?;
            }
            Ok(group)
        })
    }

    fn release(&mut self, group: Group) {
        // Not after: the core takes this for a time before which no worker had these commands.
        self.advance_clock();
        for action in group.actions {
            match action {
                Action::Reply(request, answer) => self.callers.reply(request, answer),
                Action::Command(session, command) => self.callers.command(session, command),
                Action::EndSession(session) => self.callers.end(session),
                Action::Announce(fact) => self.trace.record(&fact),
            }
        }
        self.send_commands();
        self.trace.flush();
        self.handle(Event::Applied(group.last_batch));
    }

    fn send_commands(&mut self) {
        for session in self.callers.send_commands() {
            self.handle(Event::SessionEnded(session));
        }
    }
}
