//! Clients' requests and the coordinator's responses.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    Activity, BucketInfo, ClusterStatus, Entry, Explanation, FileInfo, JobInfo, Lineage,
    LineageStage, Listed, RecipeInfo, RecordedCheckpoint, TableSize, TokenInfo,
};
use crate::{
    BucketName, ByteCount, Checkpoint, Content, ContentHash, Digest, FileId, FilePath, FileRef,
    JobId, JobSpec, ObjectId, Peer, Recipe, RequestToken, Scope, Source, StorageMark, TokenId,
};

/// A client's request. Each is safe to retry: one that changes something carries a token, and is
/// answered as it was the first time for [`Request::RETRY_WINDOW`].
///
/// A request with a `wait` is answered within that time. If what it waits for has not happened,
/// the error is retryable and says what is holding it up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Request {
    /// Describes a file. Gives [`Response::File`].
    Stat { path: FilePath },
    /// Up to `limit` paths that start with `prefix` and sort after `after`.
    /// Gives [`Response::Entries`].
    List { prefix: String, after: Option<String>, limit: u32 },
    /// Finds a file's bytes, rebuilding them if they are lost. Gives [`Response::Located`].
    Open { path: FilePath, wait: Duration },
    /// Finds an opened file again, after the workers named in `failed` did not serve it.
    /// Gives [`Response::Located`].
    Locate { file: FileId, failed: Vec<String>, wait: Duration },
    /// Removes a path. Gives [`Response::Done`].
    Remove { token: RequestToken, path: FilePath },
    /// Removes up to `limit` paths that start with `prefix`. Gives [`Response::Removed`].
    RemovePrefix { token: RequestToken, prefix: String, limit: u32 },
    /// Starts writing a file that has no recipe, through a worker on `host` if there is one.
    /// Gives [`Response::Upload`].
    BeginUpload { path: FilePath, size: Option<ByteCount>, host: String, only_if: Precondition },
    /// Saves an upload that its worker has made durable. Gives [`Response::File`].
    CommitUpload {
        token: RequestToken,
        path: FilePath,
        content: Content,
        checkpoint: Checkpoint,
        only_if: Precondition,
    },
    /// Names a recipe. Its first task will try it. Gives [`Response::Recipe`].
    AddRecipe { token: RequestToken, name: String, recipe: Recipe },
    /// Describes the recipe with this name, or this id in hex. Gives [`Response::Recipe`].
    ShowRecipe { name: String },
    /// Recipes in the order of their ids. Gives [`Response::Recipes`].
    ListRecipes { after: Option<String>, limit: u32 },
    /// Starts a job. Gives [`Response::Job`].
    Submit { token: RequestToken, job: JobSpec },
    /// Describes a job when it ends, or after `wait` if it has not. Gives [`Response::Job`].
    WatchJob { job: JobId, wait: Duration },
    /// Jobs, oldest first, without their stages. Gives [`Response::Jobs`].
    ListJobs { after: Option<String>, limit: u32 },
    /// Ends a job. The files that it has saved for good stay. Gives [`Response::Job`], which is
    /// still running if it has many paths to remove.
    CancelJob { job: JobId },
    /// The stages behind a file. Gives [`Response::Lineage`].
    Lineage { path: FilePath },
    /// Where a file is and what is waiting for it. Gives [`Response::Explanation`].
    Explain { path: FilePath },
    /// Moves everything off a worker and retires it. Gives [`Response::Done`] once it has left.
    Drain { worker: String, wait: Duration },
    /// Describes the cluster. Gives [`Response::Status`].
    Status,
    /// Every checkpoint that is recorded, by file. Gives [`Response::Checkpoints`].
    ListCheckpoints { after: Option<String> },
    /// Every object that is recorded, and how many checkpoints it is kept for.
    /// Gives [`Response::Objects`].
    ListObjects { after: Option<String> },
    /// The mark by which the cluster's durable storage is known, once it has one.
    /// Gives [`Response::Storage`].
    ShowStorage,
    /// Takes the storage that holds `mark` for the cluster's, if its mark is now `replaces`.
    /// Gives [`Response::Storage`], with whichever mark it then has.
    ClaimStorage { mark: StorageMark, replaces: Option<StorageMark> },
    /// As `List`, with markers too. The paths that have `delimiter` after `prefix` are given as one
    /// folder, at the cost of one. An empty delimiter makes no folders. Gives [`Response::Listing`].
    Browse { prefix: String, delimiter: String, after: Option<String>, limit: u32 },
    /// Gives a folder a marker, or takes it away. Neither touches a file. Gives [`Response::Done`].
    MarkFolder { token: RequestToken, folder: FilePath, is_marked: bool },
    /// Refuses what `BeginUpload` would, and begins nothing. Gives [`Response::Done`].
    CheckUpload { path: FilePath },
    /// Describes a bucket. Gives [`Response::Bucket`].
    ShowBucket { bucket: BucketName },
    /// Buckets, in the order of their paths. Gives [`Response::Buckets`].
    ListBuckets { after: Option<String> },
    /// Creates a bucket if need be, and changes the settings that are given.
    /// Gives [`Response::Bucket`].
    SetBucket { token: RequestToken, bucket: BucketName, allows_overwrite: Option<bool> },
    /// Removes an empty bucket, with its settings. Gives [`Response::Done`].
    RemoveBucket { token: RequestToken, bucket: BucketName },
    /// What is most exposed, lost or being rebuilt. Gives [`Response::Activity`].
    Activity,
    /// Those of a job's stages that are in the leader's RAM. Gives [`Response::Stages`].
    JobStages { job: JobId },
    /// Creates a scoped token, under an id that has never been used. Gives [`Response::Token`].
    CreateToken {
        token: RequestToken,
        id: TokenId,
        name: String,
        scope: Scope,
        life: Option<Duration>,
    },
    /// Scoped tokens, in the order of their ids. Gives [`Response::Tokens`].
    ListTokens { after: Option<String> },
    /// Refuses a scoped token from now on. Gives [`Response::Token`].
    RevokeToken { id: TokenId, cancel_jobs: bool },
    /// A worker asks whether the `holder` of a scoped token may have `access`.
    /// Gives [`Response::Cleared`], with the hash that an upload must have if its path names one.
    Clear { holder: TokenId, access: Access },
    /// Sets the budget, unless that would lower it. Gives [`Response::Done`].
    RaiseBudget { budget: Duration },
    /// Counts some of the catalog's records. Gives [`Response::Tables`], whose pages add up.
    CountRecords { after: Option<String> },
}

/// What the holder of a scoped token wants of a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Access {
    /// To read a file, from this checkpoint if the worker has no copy.
    Read { file: FileRef, checkpoint: Option<Checkpoint> },
    /// To send the bytes for a ticket, which it may do once.
    Put { token: RequestToken, file: FileId, object: ObjectId },
    /// To commit these bytes, which the worker has made durable for it.
    Stored { content: Content, checkpoint: Checkpoint },
}

impl Request {
    /// For how long the answer to a token is remembered. Clients give up well before.
    pub const RETRY_WINDOW: Duration = Duration::from_secs(30 * 60);
    /// The most items in one [`Page`], and the most paths that one request removes.
    pub const PAGE_ITEMS_MAX: u32 = 1000;
    /// A longer `wait` is cut to this. A client that is still interested asks again.
    pub const WAIT_MAX: Duration = Duration::from_secs(60);
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each request says which it gives")]
pub enum Response {
    Done,
    File(FileInfo),
    Entries(Page<Entry>),
    Located(Located),
    Removed { count: u32, more: bool },
    Upload(UploadTicket),
    Recipe(Box<RecipeInfo>),
    Recipes(Page<RecipeInfo>),
    Job(Box<JobInfo>),
    Jobs(Page<JobInfo>),
    Lineage(Lineage),
    Explanation(Box<Explanation>),
    Status(Box<ClusterStatus>),
    Checkpoints(Page<RecordedCheckpoint>),
    Objects(Page<(ObjectId, u32)>),
    Storage(Option<StorageMark>),
    Listing(Page<Listed>),
    Bucket(BucketInfo),
    Buckets(Page<BucketInfo>),
    Activity(Box<Activity>),
    Stages(Vec<LineageStage>),
    Token(Box<TokenInfo>),
    Tokens(Page<TokenInfo>),
    Cleared(Option<ContentHash>),
    Tables(Page<TableSize>),
}

/// What an upload's path must name at the moment of its commit. Whatever this says, a path is
/// pointed at a new file only in a bucket that allows overwrites.
///
/// If a file is there that should not be, the error is `Exists`. If none is, it is `NotFound`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Precondition {
    /// Anything or nothing.
    #[default]
    Always,
    /// Nothing.
    Absent,
    /// Any file.
    Present,
    /// A file with this digest.
    Matches(Digest),
}

/// Part of a listing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page<T> {
    /// The items. There may be none even if more follow.
    pub items: Vec<T>,
    /// The `after` that gives the next page, if there may be one.
    pub next: Option<String>,
}

/// Where to read a file. It has a holder, or a checkpoint and a relay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Located {
    /// The file, its holders and its checkpoint.
    pub source: Source,
    /// A worker that will read the checkpoint for the client, if the file is durable.
    pub relay: Option<Arc<Peer>>,
}

/// Permission to write one object through one worker. A failed upload starts over with a new one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UploadTicket {
    /// The id that the file will have.
    pub file: FileId,
    /// The object to write.
    pub object: ObjectId,
    /// The worker to send the bytes to.
    pub worker: Arc<Peer>,
}
