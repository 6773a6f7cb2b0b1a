//! What a worker's HTTP port says: whether it is ready, what it holds, and what it has done.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use regrow_core::{ByteCount, Outcome};
use regrow_proto::data::DataRequest;
use regrow_web::{DiskSpace, Observed, Sheet};

use crate::worker::Worker;

const OUTCOMES: [&str; 6] =
    ["succeeded", "failed", "refused", "outgrew", "inputs_missing", "aborted"];
const WAYS: [&str; 3] = ["sent", "mapped", "relayed"];

/// How bytes reached a reader, in the order of [`WAYS`].
pub(crate) enum Way {
    Sent,
    Mapped,
    Relayed,
}

/// What cannot be read from the worker's state afterwards.
pub(crate) struct Activity {
    /// Or why there is none.
    session: Mutex<Result<(), String>>,
    sessions: AtomicU64,
    attempts: [AtomicU64; OUTCOMES.len()],
    bytes_served: [AtomicU64; WAYS.len()],
}

impl Default for Activity {
    fn default() -> Self {
        let (sessions, attempts, bytes_served) = Default::default();
        let session = Mutex::new(Err("it has just started".to_owned()));
        Self { session, sessions, attempts, bytes_served }
    }
}

impl Activity {
    pub(crate) fn on_session(&self) {
        *self.session.lock() = Ok(());
        self.sessions.fetch_add(1, Relaxed);
    }

    pub(crate) fn on_no_session(&self, why: String) {
        *self.session.lock() = Err(why);
    }

    pub(crate) fn on_attempt_end(&self, outcome: &Outcome) {
        let at = match outcome {
            Outcome::Succeeded(_) => 0,
            Outcome::Failed { .. } => 1,
            Outcome::Refused { .. } => 2,
            Outcome::Outgrew { .. } => 3,
            Outcome::InputsMissing { .. } => 4,
            Outcome::Aborted { .. } => 5,
        };
        self.attempts[at].fetch_add(1, Relaxed);
    }

    pub(crate) fn on_served(&self, way: Way, ByteCount(bytes): ByteCount) {
        self.bytes_served[way as usize].fetch_add(bytes, Relaxed);
    }
}

pub(crate) fn kind_of(request: &DataRequest) -> &'static str {
    match request {
        DataRequest::Read { .. } => "read",
        DataRequest::ReadToForward { .. } => "forward",
        DataRequest::Map { .. } => "map",
        DataRequest::Put { .. } => "put",
    }
}

impl Observed for Worker {
    async fn readiness(&self) -> Result<(), String> {
        let session = self.activity.session.lock().clone();
        session.map_err(|why| format!("it has no session with a leader: {why}"))?;
        let storage = self.storage().map_err(|error| error.message)?;
        storage.readiness(self).await.map_err(|error| error.message)
    }

    async fn measure(&self, sheet: &mut Sheet) {
        let Self { info, holdings, activity, .. } = self;
        sheet.gauge("regrow_worker_memory_bytes", "Its memory for files", info.memory);
        sheet.gauge("regrow_worker_memory_used_bytes", "What of it is taken", self.tmpfs.used());
        sheet.gauge("regrow_worker_copies", "Copies of files that it holds", holdings.copies());
        sheet.gauge("regrow_worker_slots", "How many tasks it runs at once", info.slots);
        let attempts = holdings.attempts_running();
        sheet.gauge("regrow_worker_attempts", "Attempts running or about to", attempts);
        let help = "Whether its host can make a task repeatable";
        sheet.gauge("regrow_worker_can_pin", help, info.can_pin);
        let sessions = activity.sessions.load(Relaxed);
        sheet.counter("regrow_worker_sessions", "Sessions begun with a leader", sessions);
        let ended = rows(OUTCOMES, &activity.attempts);
        sheet.counters("regrow_worker_attempts_ended", "Attempts that ended", ["outcome"], ended);
        let help = "Bytes given to readers: over a socket, as a descriptor, or from a checkpoint";
        let served = rows(WAYS, &activity.bytes_served);
        sheet.counters("regrow_worker_served_bytes", help, ["way"], served);
        if let Ok(disk) = DiskSpace::of(&self.config.dir) {
            disk.measure(sheet);
        }
    }
}

fn rows<const N: usize>(
    labels: [&'static str; N],
    counts: &[AtomicU64; N],
) -> impl Iterator<Item = ([&'static str; 1], u64)> {
    labels.into_iter().zip(counts).map(|(label, count)| ([label], count.load(Relaxed)))
}
