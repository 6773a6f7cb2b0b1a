//! Gives slots to attempts in the order in which they arrived.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::timeout,
};

/// An attempt that is ready waits this long for the one before it, which may be fetching from a
/// holder that has died. After that it goes first, since an idle slot helps nobody.
const OVERTAKE_AFTER: Duration = Duration::from_millis(100);

/// The worker's slots.
pub(super) struct Slots {
    free: Arc<Semaphore>,
    /// Closes when the attempt that arrived last is queued for a slot, or has ended.
    last_in_line: Mutex<Option<oneshot::Receiver<()>>>,
}

/// An attempt's place in the order.
pub(super) struct Turn {
    free: Arc<Semaphore>,
    before: Option<oneshot::Receiver<()>>,
    after: oneshot::Sender<()>,
}

impl Slots {
    pub(super) fn new(count: u32) -> Self {
        Self { free: Arc::new(Semaphore::new(count as usize)), last_in_line: Mutex::default() }
    }

    pub(super) fn next_turn(&self) -> Turn {
        let (after, queued) = oneshot::channel();
        Turn { free: self.free.clone(), before: self.last_in_line.lock().replace(queued), after }
    }
}

impl Turn {
    /// Waits for a slot. The programs ahead have time limits, which bound the wait.
    pub(super) async fn wait(self) -> OwnedSemaphorePermit {
        if let Some(before) = self.before {
            let _ = timeout(OVERTAKE_AFTER, before).await;
        }
        // The semaphore is fair, so it is enough to be in its queue before the next attempt is.
        let queued = tokio::task::unconstrained(self.free.acquire_owned());
        let (slot, ()) = tokio::join!(biased; queued, async { drop(self.after) });
        slot.expect("the slots are never closed")
    }
}
