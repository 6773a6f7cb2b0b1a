//! Gives slots to attempts in the order in which they arrived.
//!
//! A slot's thread starts the next attempt itself. Waking another to do so left the slot idle for
//! as long as a busy machine took to schedule it (journal/memory-tier.md).

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::oneshot, task::spawn_blocking, time::timeout};

use super::execute::{Ready, Slot};

/// An attempt that is ready waits this long for the one before it, which may be fetching from a
/// holder that has died. After that it goes first, since an idle slot helps nobody.
const OVERTAKE_AFTER: Duration = Duration::from_millis(100);

/// The worker's slots.
pub(super) struct Slots(Mutex<Line>);

struct Line {
    /// The programs ahead have time limits, which bound the wait.
    ready: VecDeque<Ready>,
    free: u32,
    /// Those of the free slots that have been used before.
    idle: Vec<Slot>,
    /// Closes when the attempt that arrived last is ready, or has ended.
    last: Option<oneshot::Receiver<()>>,
}

/// An attempt's place in the order. Dropping it lets the next attempt follow.
pub(super) struct Turn {
    before: Option<oneshot::Receiver<()>>,
    _after: oneshot::Sender<()>,
}

impl Slots {
    pub(super) fn new(count: u32) -> Arc<Self> {
        let line = Line { ready: VecDeque::new(), free: count, idle: Vec::new(), last: None };
        Arc::new(Self(Mutex::new(line)))
    }

    pub(super) fn next_turn(&self) -> Turn {
        let (_after, last) = oneshot::channel();
        Turn { before: self.0.lock().last.replace(last), _after }
    }

    /// Runs the attempt in a free slot, or else in the first that falls free.
    pub(super) async fn submit(self: &Arc<Self>, attempt: Ready, mut turn: Turn) {
        if let Some(before) = &mut turn.before {
            let _ = timeout(OVERTAKE_AFTER, before).await;
        }
        let mut line = self.0.lock();
        if attempt.is_settled() {
            return;
        }
        if line.free == 0 {
            return line.ready.push_back(attempt);
        }
        line.free -= 1;
        let (slots, slot) = (self.clone(), line.idle.pop());
        drop(line);
        spawn_blocking(move || slots.occupy(slot, attempt));
    }

    /// Frees the memory of waiting attempts that the leader no longer wants.
    pub(super) fn withdraw_settled(&self) {
        self.0.lock().ready.retain(|attempt| !attempt.is_settled());
    }

    fn occupy(&self, mut slot: Option<Slot>, mut attempt: Ready) {
        loop {
            let run = attempt.run_in(&mut slot);
            let mut line = self.0.lock();
            let Some(next) = line.ready.pop_front() else {
                line.free += 1;
                line.idle.extend(slot);
                drop(line);
                return attempt.conclude(run);
            };
            drop(line);
            let ended = std::mem::replace(&mut attempt, next);
            spawn_blocking(move || ended.conclude(run));
        }
    }
}
