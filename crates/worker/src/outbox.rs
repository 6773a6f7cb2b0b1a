//! The queue of reports to the leader, which lasts as long as one session.

use parking_lot::Mutex;
use regrow_core::Report;
use tokio::sync::mpsc;

/// Takes reports for one session only. The queue is bounded in time: heartbeats pass through it, so
/// a session whose queue does not move ends within seconds.
pub(crate) type SessionOutbox = mpsc::UnboundedSender<Report>;

/// Takes reports for whichever session is open. Between sessions they are discarded.
#[derive(Default)]
pub(crate) struct Outbox(Mutex<Option<SessionOutbox>>);

impl Outbox {
    pub(crate) fn send(&self, report: Report) {
        if let Some(session) = &*self.0.lock() {
            let _ = session.send(report);
        }
    }

    /// Lets the stream of reports end, so that the leader sees the session end.
    pub(crate) fn close(&self) {
        *self.0.lock() = None;
    }

    pub(crate) fn redirect(&self, session: SessionOutbox) {
        *self.0.lock() = Some(session);
    }
}
