//! Keeps the worker within its memory: reservations, and the line of those who wait for one.
//!
//! What is taken is what the tmpfs says is in use, plus what has been reserved and not yet written.
//! Nothing here counts files, so nothing can drift from the truth.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use regrow_core::{ByteCount, Report};
use tokio::time::{Instant, timeout};

use super::Tmpfs;
use crate::outbox::Outbox;

/// Nothing tells the worker when a client unmaps a dropped file, so those who wait look again.
const RECHECK_INTERVAL: Duration = Duration::from_millis(20);
const SHORT_INTERVAL: Duration = Duration::from_millis(100);
/// A copy that nobody has asked for is made only below this share of memory.
const EASY_SHARE: f64 = 0.75;

/// The worker's memory for files.
pub(crate) struct Room {
    pub(crate) memory: ByteCount,
    tmpfs: Arc<Tmpfs>,
    outbox: Arc<Outbox>,
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
struct Ledger {
    unspent: ByteCount,
    line: BTreeSet<u64>,
    tickets_given: u64,
}

impl Room {
    pub(crate) fn new(memory: ByteCount, tmpfs: Arc<Tmpfs>, outbox: Arc<Outbox>) -> Arc<Self> {
        Arc::new(Self { memory, tmpfs, outbox, ledger: Mutex::default() })
    }

    /// A place at the end of the line.
    pub(crate) fn ticket(self: &Arc<Self>) -> Ticket {
        let mut ledger = self.ledger.lock();
        ledger.tickets_given += 1;
        let number = ledger.tickets_given;
        ledger.line.insert(number);
        Ticket { room: self.clone(), number }
    }

    /// Reserves `bytes` only if that leaves plenty for tasks.
    pub(crate) fn reserve_if_easy(self: &Arc<Self>, bytes: ByteCount) -> Option<Reservation> {
        self.reserve_within(bytes, self.memory.scaled(EASY_SHARE)).ok()
    }

    /// Fails with the number of bytes that are lacking.
    fn reserve_within(
        self: &Arc<Self>,
        bytes: ByteCount,
        limit: ByteCount,
    ) -> Result<Reservation, ByteCount> {
        let mut ledger = self.ledger.lock();
        match (self.tmpfs.used() + ledger.unspent + bytes).saturating_sub(limit) {
            ByteCount::ZERO => ledger.unspent += bytes,
            lacking => return Err(lacking),
        }
        Ok(Reservation { room: self.clone(), unspent: bytes })
    }

    /// What is in use, and what is reserved on top of it.
    pub(crate) fn taken(&self) -> ByteCount {
        let ledger = self.ledger.lock();
        self.tmpfs.used() + ledger.unspent
    }

    pub(crate) fn has_line(&self) -> bool {
        !self.ledger.lock().line.is_empty()
    }

    /// Whether a write may have failed for lack of space.
    pub(crate) fn is_overflowing(&self) -> bool {
        self.tmpfs.is_nearly_full(self.memory)
    }

    /// Starts a wait for memory that lasts `patience` at most.
    pub(crate) fn shortage(&self, patience: Duration) -> Shortage<'_> {
        let now = Instant::now();
        Shortage { room: self, deadline: now + patience, next_report: now }
    }
}

/// One wait for memory.
pub(crate) struct Shortage<'a> {
    room: &'a Room,
    deadline: Instant,
    next_report: Instant,
}

impl Shortage<'_> {
    /// Waits until `attempt` succeeds, or gives its last error at the deadline. An error is the
    /// number of bytes to ask the leader for, which may be zero.
    pub(crate) async fn until<T>(
        mut self,
        mut attempt: impl FnMut() -> Result<T, ByteCount>,
    ) -> Result<T, ByteCount> {
        loop {
            let mut changed = pin!(self.room.tmpfs.changed.notified());
            changed.as_mut().enable();
            let (result, now) = (attempt(), Instant::now());
            let (&Err(wanted), true) = (&result, now < self.deadline) else { return result };
            if wanted > ByteCount::ZERO && now >= self.next_report {
                self.next_report = now + SHORT_INTERVAL;
                let memory_used = self.room.tmpfs.used();
                self.room.outbox.send(Report::Short { memory_used, wanted });
            }
            let _ = timeout(RECHECK_INTERVAL, changed).await;
        }
    }
}

/// A place in the line. Only the first may reserve, so small needs cannot starve a large one.
pub(crate) struct Ticket {
    room: Arc<Room>,
    number: u64,
}

impl Ticket {
    /// Waits for its turn and for room. `need` is asked at each try, since it may shrink.
    pub(crate) async fn reserve(
        self,
        patience: Duration,
        need: impl Fn() -> ByteCount,
    ) -> Result<Reservation, String> {
        let room = &self.room;
        let attempt = || {
            if room.ledger.lock().line.first() != Some(&self.number) {
                return Err(ByteCount::ZERO);
            }
            room.reserve_within(need(), room.memory)
        };
        room.shortage(patience).until(attempt).await.map_err(|lacking| {
            let cause = match lacking {
                ByteCount::ZERO => "earlier work was still waiting for memory".to_owned(),
                _ => format!("{lacking} were still lacking"),
            };
            let (need, used, memory) = (need(), room.tmpfs.used(), room.memory);
            format!(
                "no room for {need} after {patience:?}: {cause}, with {used} of {memory} in use; \
                 files that clients still map count too"
            )
        })
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.room.ledger.lock().line.remove(&self.number);
        self.room.tmpfs.changed.notify_waiters();
    }
}

/// Memory that is promised and not yet written. Its holder lowers it as it writes, because the
/// tmpfs counts from then on.
pub(crate) struct Reservation {
    room: Arc<Room>,
    unspent: ByteCount,
}

impl Reservation {
    /// Moves up to `bytes` into a reservation of their own.
    pub(crate) fn split(&mut self, bytes: ByteCount) -> Self {
        let unspent = bytes.min(self.unspent);
        self.unspent -= unspent;
        Self { room: self.room.clone(), unspent }
    }

    pub(crate) fn unspent(&self) -> ByteCount {
        self.unspent
    }

    /// Says how much is still to be written.
    pub(crate) fn set_unspent(&mut self, unspent: ByteCount) {
        let mut ledger = self.room.ledger.lock();
        ledger.unspent -= self.unspent;
        ledger.unspent += unspent;
        self.unspent = unspent;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.unspent > ByteCount::ZERO {
            self.set_unspent(ByteCount::ZERO);
            self.room.tmpfs.changed.notify_waiters();
        }
    }
}
