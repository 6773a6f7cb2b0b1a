//! Answers workers' heartbeats while the core is too busy to.
//!
//! A worker leaves a leader that has been silent for a few seconds, and the leader then forgets
//! its copies and starts its tasks again. If all do, a brief stall becomes a long one. Whether a
//! stall has gone on for too long is for the watchdog to say, and the cover ends with the term.

use std::sync::Arc;

use parking_lot::Mutex;
use regrow_core::Command;
use regrow_proto::control::Commands;
use tokio::sync::mpsc;
use tonic::Status;

type Message = Result<Commands, Status>;

/// The cover for one core. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Cover(Arc<Mutex<Shared>>);

#[derive(Default)]
struct Shared {
    /// Weak, since a session ends when the core drops its sender.
    sessions: Vec<mpsc::WeakSender<Message>>,
    is_core_answering: bool,
}

impl Cover {
    /// Covers a session whose welcome has been sent.
    pub(super) fn add(&self, session: &mpsc::Sender<Message>) {
        self.0.lock().sessions.push(session.downgrade());
    }

    /// The core is answering heartbeats itself.
    pub(super) fn stand_down(&self) {
        self.0.lock().is_core_answering = true;
    }

    /// Answers every worker, unless the core has been answering since the last call.
    pub(super) fn step_in(&self) {
        let mut shared = self.0.lock();
        shared.sessions.retain(|session| session.strong_count() > 0);
        if std::mem::take(&mut shared.is_core_answering) {
            return;
        }
        tracing::warn!("the core is busy, or waits for the log; answering heartbeats for it");
        for session in shared.sessions.iter().filter_map(mpsc::WeakSender::upgrade) {
            _ = session.try_send(Ok(vec![Command::Alive]));
        }
    }
}
