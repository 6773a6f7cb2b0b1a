//! What queries return.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Addresses, WorkerInfo};
use crate::{
    BucketName, ByteCount, ByteRate, Checkpoint, ClusterId, Content, Digest, Epoch, Error, FileId,
    FilePath, FileRef, JobId, Mapping, Recipe, RecipeId, RecipeState, Scope, Settings, StageId,
    TokenId, WallTime,
};

/// One line of a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The file's path.
    pub path: FilePath,
    /// Its size.
    pub size: ByteCount,
    /// Its digest.
    pub digest: Digest,
    /// When it was saved. The parts of a stage's folder may all have the time of the first.
    pub saved: WallTime,
}

impl Entry {
    /// Its size and digest.
    pub fn content(&self) -> Content {
        Content { size: self.size, digest: self.digest }
    }
}

/// One line of a listing that knows of folders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Listed {
    /// A file.
    File(Entry),
    /// A folder's marker, which keeps it in listings while it is empty. It is not a file.
    Marker {
        /// The folder's path, and a slash.
        folder: String,
        /// When it was marked.
        saved: WallTime,
    },
    /// Stands for all the paths that start with this, which ends with the delimiter.
    Folder(String),
}

impl Listed {
    /// What it is sorted by.
    pub fn key(&self) -> &str {
        match self {
            Self::File(entry) => entry.path.as_str(),
            Self::Marker { folder, .. } | Self::Folder(folder) => folder,
        }
    }
}

/// A bucket. It exists while it has a path, or from its creation until its removal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketInfo {
    /// Its name.
    pub name: BucketName,
    /// When it was created, unless it only appeared with its first path.
    pub created: Option<WallTime>,
    /// Whether an upload to a path that exists points the path at the new file.
    pub allows_overwrite: bool,
}

/// A saved file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileInfo {
    /// Its id.
    pub id: FileId,
    /// Its size and digest.
    pub content: Content,
    /// Whether it has a checkpoint.
    pub durable: bool,
    /// The original job time needed to rebuild it if all memory were lost.
    pub exposure: Duration,
    /// The names of the workers that hold a copy.
    pub holders: Vec<String>,
}

/// A checkpoint, as the catalog has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordedCheckpoint {
    /// The file that it is of.
    pub file: FileRef,
    /// Where it is.
    pub checkpoint: Checkpoint,
    /// Whether its object is recorded too. If not, the collector will take that for an orphan.
    pub is_counted: bool,
}

/// How much of one kind the catalog holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableSize {
    /// What its records are: `stages`, `paths`, `jobs`, `answers` and so on.
    pub name: String,
    /// How many it has.
    pub records: u64,
    /// Their keys and values, uncompressed.
    pub size: ByteCount,
}

/// A registered recipe.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecipeInfo {
    /// Its id.
    pub id: RecipeId,
    /// The names that it was registered under.
    pub names: Vec<String>,
    /// The recipe.
    pub recipe: Recipe,
    /// How far it is trusted.
    pub state: RecipeState,
}

/// A scoped token, without its secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TokenInfo {
    /// Its id.
    pub id: TokenId,
    /// A label for people. It need not be unique.
    pub name: String,
    /// What it may do.
    pub scope: Scope,
    /// When it expires, if it does.
    pub expires: Option<WallTime>,
    /// Whether it may be used.
    pub state: TokenState,
}

/// Whether a scoped token may be used. One that may not never may again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenState {
    /// It may.
    Valid,
    /// A leader has seen its time pass.
    Expired,
    /// An operator has ended it.
    Revoked,
}

/// A job and its progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobInfo {
    /// Its id.
    pub id: JobId,
    /// Its label.
    pub name: String,
    /// Whether and how it has ended.
    pub state: JobState,
    /// The time from its submission to its end, or to now.
    pub elapsed: Duration,
    /// How many tasks it has.
    pub tasks: u64,
    /// How many of them have been saved.
    pub tasks_saved: u64,
    /// What holds it up, if anything does.
    pub waiting_for: Option<String>,
    /// Its stages, each after those that it reads.
    pub stages: Vec<StageInfo>,
}

/// Whether and how a job has ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobState {
    /// It waits for the cluster to have room for another job.
    Queued,
    /// It has tasks that are not saved yet.
    Running,
    /// All its tasks are saved.
    Succeeded,
    /// A task failed, or its recipe was refused.
    Failed(JobFailure),
    /// Someone ended it.
    Cancelled,
}

impl JobState {
    /// The word for it, which scripts depend on.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Queued => "queued",
            Self::Running => "running",
            Self::Succeeded => "succeeded",
            Self::Failed(_) => "failed",
            Self::Cancelled => "cancelled",
        }
    }

    /// Whether the job has ended.
    pub fn is_final(&self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

/// Why a job failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobFailure {
    /// What happened. It names the stage and the task.
    pub error: Error,
    /// The end of what the task wrote to its standard error.
    pub stderr: String,
}

/// One stage of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageInfo {
    /// Its id.
    pub id: StageId,
    /// Its name.
    pub name: String,
    /// How many tasks it has.
    pub tasks: u32,
    /// How many of them have been saved.
    pub tasks_saved: u32,
}

/// The stages behind a file, as far as its lineage is kept: up to durable files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// The file.
    pub file: FileInfo,
    /// The stage that made it, then its ancestors, each before those that it reads.
    pub stages: Vec<LineageStage>,
}

/// One stage of a [`Lineage`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LineageStage {
    /// Its id.
    pub id: StageId,
    /// Its name, or the path of an upload.
    pub name: String,
    /// Its job. An upload has none.
    pub job: Option<JobId>,
    /// Its recipe. An upload has none.
    pub recipe: Option<RecipeId>,
    /// The recipe's command, with the stage's arguments filled in.
    pub command: Vec<String>,
    /// The stages that it reads, if its lineage is still kept.
    pub parents: Vec<StageId>,
    /// How many of its tasks the file would need if all memory were lost.
    pub tasks_needed: u32,
    /// What those add to the file's exposure.
    pub charge: Duration,
    /// How many files it has saved.
    pub files: u64,
    /// How many of those are durable.
    pub files_durable: u64,
    /// How many have a copy in memory.
    pub files_in_memory: u64,
    /// How many are durable, in memory or both.
    pub files_available: u64,
    /// How many of the others someone may still read. The rest have been deleted.
    pub files_lost: u64,
    /// The size of all that it has saved.
    pub bytes: ByteCount,
    /// How many tasks it has.
    pub tasks: u32,
    /// How many of them have been saved.
    pub tasks_saved: u32,
    /// How many have an attempt on a worker.
    pub tasks_running: u32,
    /// How many are being run again, or wait to be.
    pub tasks_rebuilding: u32,
    /// Its `parents`, by the input through which it reads them.
    pub inputs: Vec<LineageInput>,
}

/// One input of a [`LineageStage`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LineageInput {
    /// Which task reads which of its files.
    pub mapping: Mapping,
    /// The stages that made those files.
    pub stages: Vec<StageId>,
}

/// Where a file is, what rebuilding it would take, and what is waiting.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Explanation {
    /// The file, unless it is still being made.
    pub file: Option<FileInfo>,
    /// What a rebuild would run now, if the file's own copies were lost: stages and task counts.
    pub rebuild: Vec<(String, u32)>,
    /// The run times of those tasks, added up.
    pub rebuild_task_time: Duration,
    /// What a read or the write of this path is waiting for, if anything.
    pub waiting_for: Option<String>,
}

/// The cluster as its leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Which cluster this is.
    pub cluster: ClusterId,
    /// The leader's epoch.
    pub epoch: Epoch,
    /// Its settings.
    pub settings: Settings,
    /// Every worker that has joined and not been drained.
    pub workers: Vec<WorkerStatus>,
    /// Jobs that have started and not ended.
    pub jobs_running: u64,
    /// Jobs that wait to start.
    pub jobs_queued: u64,
    /// The newest job. Ids count up by one.
    pub last_job: JobId,
    /// Tasks that are being run again, or wait to be.
    pub rebuilds_pending: u64,
    /// The checkpointer and the gate.
    pub checkpoints: CheckpointStatus,
    /// Recipes that turned out not to be repeatable.
    pub recipes_quarantined: u64,
    /// What has happened under this leader.
    pub totals: Totals,
    /// What an operator should know, each with its remedy.
    pub warnings: Vec<String>,
}

/// One worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// What it said of itself when it last joined.
    pub info: WorkerInfo,
    /// Known only once it has been connected to this leader.
    pub addresses: Addresses,
    /// Whether it is connected.
    pub up: bool,
    /// Whether it is being drained.
    pub draining: bool,
    /// How much of its memory is taken.
    pub memory_used: ByteCount,
    /// How many copies it holds.
    pub files: u64,
    /// How many attempts it is running or about to run.
    pub attempts: u32,
}

/// The checkpointer and the gate.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckpointStatus {
    /// Bytes that are being uploaded, or are due to be.
    pub backlog: ByteCount,
    /// What the link has been seen to absorb.
    pub link_rate: ByteRate,
    /// What the cuts of the running jobs need of the link.
    pub demand: ByteRate,
    /// Whether the last upload failed.
    pub is_failing: bool,
    /// Finished tasks that the gate is holding back.
    pub tasks_held: u64,
}

/// Counters that start from zero with each leader.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    /// Tasks saved.
    pub tasks_saved: u64,
    /// Bytes of their outputs.
    pub bytes_saved: ByteCount,
    /// Tasks that the gate held back, for however long.
    pub tasks_held: u64,
    /// Bytes written to durable storage as checkpoints, after compression.
    pub bytes_checkpointed: ByteCount,
    /// Bytes of inputs that a task's worker did not hold already.
    pub bytes_fetched: ByteCount,
    /// Workers lost.
    pub workers_lost: u64,
    /// Live files that were not durable and lost their last copy with a worker.
    pub files_lost: u64,
    /// Tasks run again to regrow a file.
    pub tasks_rebuilt: u64,
    /// Tasks run again only to see whether they give the same bytes.
    pub tasks_audited: u64,
    /// Attempts discarded because they needed more memory than they had.
    pub attempts_outgrown: u64,
    /// Copies of live files dropped to make room.
    pub files_evicted: u64,
}
