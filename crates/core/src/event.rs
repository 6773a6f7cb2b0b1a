//! What goes into the core and what comes out.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    AttemptId, Command, FileId, Report, Request, Response, Result, TaskId, TokenId, Write,
};

/// Numbers a client's request while it waits for its answer. Chosen by the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Numbers one session of a worker. Chosen by the caller, and never used twice with one core.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

/// Something that happened outside the core.
#[derive(Debug)]
pub enum Event {
    /// A client asks something. It gets exactly one [`Action::Reply`], if the core lives that long.
    Request(RequestId, Box<Request>),
    /// As [`Self::Request`], from the holder of a genuine scoped token.
    ScopedRequest(RequestId, TokenId, Box<Request>),
    /// A worker reports something.
    Report(SessionId, Report),
    /// A worker's connection has ended.
    SessionEnded(SessionId),
    /// The store now has the writes of every [`Batch`] up to the one with this number. It is due
    /// for batches without writes too, and its time may not be later than when the actions of those
    /// that it newly covers were taken.
    Applied(u64),
    /// Time has passed. Due every [`crate::Core::TICK`].
    Tick,
}

/// Something that the core wants done.
#[derive(Debug)]
pub enum Action {
    /// Answer a request.
    Reply(RequestId, Result<Response>),
    /// Send a command, if the session is still open.
    Command(SessionId, Command),
    /// End a session.
    EndSession(SessionId),
    /// Tell whoever is watching.
    Announce(Fact),
}

/// The core's output since the last batch.
///
/// The caller must log `writes` atomically and in the order of the batches, and may carry out
/// `actions` only once this batch and all before it are committed (rule 8). If there are no writes,
/// it must confirm instead that it was still the leader after the batch was made. If it cannot do
/// either, it drops the core with all its batches, and recovers a new one when it leads again.
#[derive(Debug, Default)]
pub struct Batch {
    /// Counts up from 1.
    pub number: u64,
    /// Changes to the store.
    pub writes: Vec<Write>,
    /// What to do after that, in order.
    pub actions: Vec<Action>,
}

/// Something that became true, for logs and for auditors outside the store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "fact", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Fact {
    /// A task's outputs were saved from this attempt, after being `held` at the gate for a time.
    Saved { task: TaskId, attempt: AttemptId, held: Duration },
    /// A file became durable.
    Durable { file: FileId },
    /// A task was run again, and gave the same bytes.
    Rebuilt { task: TaskId, attempt: AttemptId },
    /// A worker joined.
    WorkerJoined { name: String },
    /// A worker was taken for lost, and with it the last copies of `files_lost` live files.
    WorkerLost { name: String, files_lost: u64 },
    /// A recipe was quarantined.
    Quarantined { why: String },
}
