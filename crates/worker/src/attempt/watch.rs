//! Watches the memory of a running task, and pauses it rather than let it pass the worker's limit.

use std::time::{Duration, Instant};

use regrow_core::{ByteCount, ByteRate, Outcome};
use regrow_sandbox::{Exit, Running};
use tokio_util::sync::CancellationToken;

use super::{
    aborted,
    workspace::{Outputs, Workspace},
};
use crate::{memory::Reservation, worker::Worker};

/// The worker looks again before tasks that write this fast could pass `OVERSHOOT` times its memory.
const WRITE_RATE: ByteRate = ByteRate(10 << 30);
const OVERSHOOT: f64 = 1.03;
const INTERVAL_MIN: Duration = Duration::from_millis(1);
const INTERVAL_MAX: Duration = Duration::from_millis(25);
/// For the leader to make room for a task that has outgrown its estimate.
const GROWTH_PATIENCE: Duration = Duration::from_secs(4);
/// Left alone for this long, a task could fill the tmpfs, see the error and hide the evidence.
const UNWATCHED_MAX: Duration = Duration::from_secs(3);

/// An attempt's claim to memory for the files that it writes.
pub(super) struct Claim {
    pub(super) reservation: Reservation,
    /// What was reserved.
    pub(super) estimate: ByteCount,
    /// The worker's memory, less the attempt's inputs.
    pub(super) ceiling: ByteCount,
}

/// Holds one attempt to its claim. It blocks.
pub(super) struct Watch<'a> {
    pub(super) worker: &'a Worker,
    pub(super) claim: &'a mut Claim,
    pub(super) settled: &'a CancellationToken,
}

/// Whether a task was stopped while its memory was seen to.
enum Stopped {
    No,
    Meanwhile,
}

impl Watch<'_> {
    /// Waits for the task to end. On an error it is killed.
    pub(super) fn until_exit(
        &mut self,
        mut task: Running<'_>,
        workspace: &Workspace,
    ) -> Result<Exit, Outcome> {
        let room = &self.worker.room;
        let (mut unwatched, mut last_look) = (Duration::ZERO, Instant::now());
        let exit = loop {
            let exit = task.wait_for(self.interval()).map_err(aborted)?;
            unwatched = unwatched.max(last_look.elapsed());
            last_look = Instant::now();
            if room.is_overflowing() {
                self.check_ceiling(workspace.usage())?;
                return Err(aborted("the worker's tmpfs may have been full while the task ran"));
            }
            match exit {
                Some(exit) => break exit,
                None if self.settled.is_cancelled() => return Err(aborted("it was settled")),
                None => {}
            }
            match self.keep_within_memory(&mut task, workspace) {
                Ok(Stopped::No) => {}
                Ok(Stopped::Meanwhile) => last_look = Instant::now(),
                Err(Outcome::Outgrew { wanted }) => {
                    let had = workspace.usage() + self.kill(task);
                    return Err(Outcome::Outgrew { wanted: wanted.max(had) });
                }
                Err(outcome) => return Err(outcome),
            }
        };
        if unwatched.min(exit.run_time) > UNWATCHED_MAX {
            return Err(aborted(format!("the worker stalled for {unwatched:.1?} while it ran")));
        }
        Ok(exit)
    }

    fn keep_within_memory(
        &mut self,
        task: &mut Running<'_>,
        workspace: &Workspace,
    ) -> Result<Stopped, Outcome> {
        let room = &self.worker.room;
        if let Some(bytes) = task.wanted_room() {
            self.extend_claim(workspace.usage(), bytes)?;
            task.grant_room();
            return Ok(Stopped::Meanwhile);
        }
        // Until memory is tight, it does no harm to count a task's files twice.
        if room.taken() <= room.memory && !room.has_line() {
            return Ok(Stopped::No);
        }
        let usage = workspace.usage();
        self.claim.reservation.set_unspent(self.claim.estimate.saturating_sub(usage));
        if self.lacking(usage) == ByteCount::ZERO {
            return Ok(Stopped::No);
        }
        task.pause();
        self.make_room(usage)?;
        task.resume();
        Ok(Stopped::Meanwhile)
    }

    /// Waits until `bytes` are reserved for a task that has written `usage`.
    fn extend_claim(&mut self, usage: ByteCount, bytes: ByteCount) -> Result<(), Outcome> {
        self.claim.estimate = self.claim.estimate.min(usage);
        self.claim.reservation.set_unspent(bytes);
        self.make_room(usage + bytes)?;
        self.claim.estimate = usage + bytes;
        Ok(())
    }

    /// Waits until there is room for outputs that grew after the last look.
    pub(super) fn admit(&mut self, outputs: &Outputs) -> Result<(), Outcome> {
        self.check_ceiling(outputs.footprint)?;
        self.claim.reservation.set_unspent(outputs.holes);
        if outputs.footprint <= self.claim.estimate {
            return Ok(());
        }
        self.make_room(outputs.footprint)
    }

    /// Gives the memory that the task's death freed: that of files which it had unlinked.
    fn kill(&self, task: Running<'_>) -> ByteCount {
        let before = self.worker.tmpfs.used();
        drop(task);
        before.saturating_sub(self.worker.tmpfs.used())
    }

    fn interval(&self) -> Duration {
        let spare =
            self.worker.room.memory.scaled(OVERSHOOT).saturating_sub(self.worker.tmpfs.used());
        (WRITE_RATE.time_for(spare) / self.worker.config.slots).clamp(INTERVAL_MIN, INTERVAL_MAX)
    }

    /// How many bytes must be freed before a task that has written `usage` may go on.
    fn lacking(&self, usage: ByteCount) -> ByteCount {
        let room = &self.worker.room;
        // A task that seems to be within its estimate may have files that it has unlinked, so it
        // too is stopped by memory that is really in use, though not by others' reservations.
        let taken =
            if usage > self.claim.estimate { room.taken() } else { self.worker.tmpfs.used() };
        taken.saturating_sub(room.memory)
    }

    fn check_ceiling(&self, usage: ByteCount) -> Result<(), Outcome> {
        if usage > self.claim.ceiling { Err(Outcome::Outgrew { wanted: usage }) } else { Ok(()) }
    }

    fn make_room(&self, usage: ByteCount) -> Result<(), Outcome> {
        self.check_ceiling(usage)?;
        let Claim { estimate, ceiling, .. } = *self.claim;
        // One that seems blameless waits longer, so that a neighbour at fault is ended first.
        let patience = if usage > estimate { GROWTH_PATIENCE } else { 2 * GROWTH_PATIENCE };
        // It asks for more than is lacking, or a growing task would be paused at every look.
        let margin = usage.scaled(0.25).min(ceiling.saturating_sub(usage));
        let wait = self.worker.room.shortage(patience).until(|| match self.lacking(usage) {
            ByteCount::ZERO => Ok(()),
            lacking => Err(lacking + margin),
        });
        match self.worker.data.block_on(self.settled.run_until_cancelled(wait)) {
            Some(Ok(())) => Ok(()),
            Some(Err(_)) if usage > estimate => Err(Outcome::Outgrew { wanted: usage }),
            Some(Err(_)) => Err(Outcome::Outgrew { wanted: estimate + self.lacking(usage) }),
            None => Err(aborted("it was settled")),
        }
    }
}
