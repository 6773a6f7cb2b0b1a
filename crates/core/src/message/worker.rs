//! A worker's session with the leader: reports go up, commands come down, each in order.
//!
//! A session starts with [`Report::Hello`], then [`Report::Gained`] for every copy that the worker
//! holds and [`Report::InventoryDone`]. When it ends, the leader forgets all that it knew of the
//! worker, while the worker keeps its copies, carries on with its attempts and starts another
//! session. Uploads, fetches and listings are not reported across sessions.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    AttemptId, ByteCount, Checkpoint, ClusterId, Compression, Content, ContentHash, Epoch, FileRef,
    Incarnation, Limits, ObjectId, Peer, Recipe, Seed, Source, TaskId,
};

/// What a worker says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerInfo {
    /// Its name and addresses.
    pub peer: Arc<Peer>,
    /// This life of the process. A newer one with the same name fences it.
    pub incarnation: Incarnation,
    /// The group of machines that may fail together.
    pub rack: String,
    /// Its process id.
    pub pid: u32,
    /// Its folder.
    pub dir: String,
    /// Its memory for files.
    pub memory: ByteCount,
    /// How many tasks it runs at once. Zero if its host cannot run any.
    pub slots: u32,
    /// Whether its host can make a task repeatable. If not, it can neither try nor rerun one.
    pub can_pin: bool,
    /// What its host cannot guarantee, and how to fix that.
    pub warnings: Vec<String>,
}

/// From a worker to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Report {
    /// Opens a session.
    Hello(Box<Hello>),
    /// The worker holds these copies, verified. Sent for the inventory, and for copies kept from a
    /// fetch or a client's upload, but not for the outputs in a [`Report::Finished`].
    Gained(Vec<FileRef>),
    /// Every copy held at the [`Report::Hello`] has been reported.
    InventoryDone,
    /// Sent whenever the worker has sent nothing, or heard nothing, for the `heartbeat` in
    /// [`Command::Welcome`]. `memory_used` counts all that is in the tmpfs, with rounding,
    /// unfinished outputs and dropped files that are still mapped.
    Alive { memory_used: ByteCount },
    /// Joins other reports that have made a [`Report::Alive`] needless, and gets no answer.
    Memory { used: ByteCount },
    /// The worker is waiting for `wanted` more bytes than it has free. Sent at once, and then
    /// every 100 ms or so while it lasts.
    Short { memory_used: ByteCount, wanted: ByteCount },
    /// An attempt has ended. Its outputs are ordinary copies now. The worker repeats the result in
    /// each [`Hello`] until it is told [`Command::Settle`].
    Finished(Box<AttemptResult>),
    /// A [`Command::Upload`] has ended. On success: a checkpoint for each file, in order.
    Uploaded { object: ObjectId, result: Result<Vec<Checkpoint>, String> },
    /// A [`Command::Fetch`] failed. One that succeeds is reported with [`Report::Gained`].
    FetchFailed { file: FileRef, why: String },
    /// Some of the objects in durable storage, after a [`Command::ListObjects`].
    Objects(Vec<ObjectId>),
    /// The worker was started with durable storage that is not the cluster's.
    WrongStorage { why: String },
    /// Sent once in each session, for operators.
    Addresses(Box<Addresses>),
}

/// What a worker was configured with, which the leader only shows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Addresses {
    /// The `host:port` of its HTTP port, if it has one.
    pub http: Option<String>,
    /// The URL of its durable storage, if that is the bundled service.
    pub durable: Option<String>,
}

/// The first report of a session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// The worker.
    pub worker: WorkerInfo,
    /// The cluster that last welcomed this incarnation, if any did.
    pub cluster: Option<ClusterId>,
    /// Its attempts that have not ended.
    pub running: Vec<AttemptKey>,
    /// Its attempts that have ended and are not settled.
    pub finished: Vec<AttemptResult>,
}

/// From the leader to a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Command {
    /// Answers a [`Hello`]. A worker that has seen a higher epoch ends the session instead.
    Welcome { cluster: ClusterId, epoch: Epoch, heartbeat: Duration },
    /// Answers each [`Report::Alive`], so that a worker can tell a silent leader from an idle one.
    Alive,
    /// Run a task. Attempts take slots in the order sent, and may fetch inputs while they wait.
    /// One that is slow to get its inputs is overtaken by the next.
    Run(Box<TaskSpec>),
    /// End these attempts if they are running, and forget them. No result is wanted.
    /// Outputs that were already reported stay until they are dropped.
    Settle(Vec<AttemptId>),
    /// Drop these copies. Those that are in use are freed when their last user is done. A worker
    /// drops no copy that it has reported unless it is told to (rule 6).
    ///
    /// It keeps an output of a result that is not settled. The leader settles a result before it
    /// drops any of it, so this command crossed that result, and the leader will count the copy.
    Drop(Vec<FileRef>),
    /// Write these copies to durable storage as one object.
    Upload { object: ObjectId, files: Vec<FileRef>, compression: Compression },
    /// Get a copy of this file and keep it.
    Fetch(Source),
    /// Delete these objects from durable storage. A failure is not reported: a listing finds them.
    DeleteObjects(Vec<ObjectId>),
    /// Report every object of this cluster in durable storage.
    ListObjects,
    /// Exit. The worker has been drained, or fenced.
    Retire { why: String },
}

/// Identifies an attempt and what it is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptKey {
    /// The attempt.
    pub id: AttemptId,
    /// Its task.
    pub task: TaskId,
    /// Why it is run.
    pub purpose: Purpose,
}

/// Why a task is run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// For the first time, and to try its recipe: the worker runs it several times with what a
    /// deterministic program must not depend on changed, and refuses it if the outputs differ.
    Trial,
    /// For the first time.
    First,
    /// Again, to regrow a file.
    Rebuild,
    /// Again, to see whether it gives the same bytes.
    Audit,
}

/// All that a worker needs to run a task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskSpec {
    /// The attempt.
    pub attempt: AttemptKey,
    /// The program.
    pub recipe: Arc<Recipe>,
    /// The stage's arguments.
    pub arguments: Vec<String>,
    /// How many tasks the stage has.
    pub tasks: u32,
    /// The task's files from each of the stage's inputs.
    pub inputs: Vec<Vec<Input>>,
    /// How many files it must write.
    pub outputs: u32,
    /// A guess at their total size, to reserve before starting. The task may outgrow it.
    pub output_estimate: ByteCount,
    /// Its randomness, the same in every attempt.
    pub seed: Seed,
    /// For a rerun: the [`Success::runtime`] of the first run, which it must see again.
    pub runtime: Option<ContentHash>,
    /// What it may use.
    pub limits: Limits,
    /// The attempt that it starts after, if it was sent before its input was written.
    pub follows: Option<Follows>,
}

/// Says that one of a task's inputs is the outputs of another attempt on the same worker.
///
/// The task starts once that attempt's success has been reported. If there is none, it is aborted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Follows {
    /// The other attempt.
    pub attempt: AttemptId,
    /// Which of [`TaskSpec::inputs`] that is. It is sent empty.
    pub input: u32,
}

impl TaskSpec {
    /// Fills in the outputs of the attempt that it follows.
    pub fn follow(&mut self, outputs: impl IntoIterator<Item = FileRef>) {
        let local = |file| Source { file, holders: Vec::new(), checkpoint: None };
        let files = outputs.into_iter().map(|file| Input { source: local(file), keep: false });
        if let Some(input) = self.follows.and_then(|it| self.inputs.get_mut(it.input as usize)) {
            *input = files.collect();
        }
    }

    /// What [`Self::follow`] filled in.
    pub fn unsaved_inputs(&self) -> Vec<FileRef> {
        let input = self.follows.and_then(|it| self.inputs.get(it.input as usize));
        input.into_iter().flatten().map(|input| input.source.file).collect()
    }
}

/// One input file of a task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Input {
    /// The file, and where to get it if the worker has no copy.
    pub source: Source,
    /// Whether a fetched copy is kept and reported. If not, it is freed when the attempt ends.
    pub keep: bool,
}

/// How an attempt ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttemptResult {
    /// The attempt.
    pub attempt: AttemptKey,
    /// What came of it.
    pub outcome: Outcome,
}

/// What came of an attempt. Only a success leaves any output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Outcome {
    /// The program exited with 0 and wrote every output.
    Succeeded(Success),
    /// The program is at fault: it crashed, passed a limit or left an output unwritten.
    Failed { why: String, stderr: String },
    /// A trial gave different outputs. `why` names the cause and the fix.
    Refused { why: String },
    /// Its files needed at least `wanted` bytes, inputs aside, and the worker could not find them.
    Outgrew { wanted: ByteCount },
    /// These inputs could be had neither from a holder nor from a checkpoint.
    InputsMissing { files: Vec<FileRef>, why: String },
    /// The worker is at fault, or something that it depends on. Another try may work.
    Aborted { why: String },
}

/// A successful attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Success {
    /// Its outputs, in order.
    pub outputs: Vec<Content>,
    /// From the arrival of the [`Command::Run`] to the start of the timed run.
    pub waited: Duration,
    /// How long the program ran, waits excluded. Of a trial: the run whose outputs these are.
    pub run_time: Duration,
    /// Names the list of runtime files that it opened. The list and the files are durable.
    pub runtime: Option<ContentHash>,
    /// False if the host could not pin the task, so that its outputs must be made durable.
    pub repeatable: bool,
    /// Its [`TaskSpec::unsaved_inputs`]. It counts only if they have been saved with these bytes.
    pub unsaved_inputs: Vec<FileRef>,
}
