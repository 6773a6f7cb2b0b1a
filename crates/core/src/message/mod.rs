//! What clients and workers say to the coordinator, and what it says back. How these are encoded
//! and carried is the business of `regrow-proto`.

mod activity;
mod client;
mod views;
mod worker;

pub use activity::{Activity, ExposedStage, Loss, StageLabel};
pub use client::{Access, Located, Page, Precondition, Request, Response, UploadTicket};
pub use views::{
    BucketInfo, CheckpointStatus, ClusterStatus, Entry, Explanation, FileInfo, JobFailure, JobInfo,
    JobState, Lineage, LineageInput, LineageStage, Listed, RecipeInfo, RecordedCheckpoint,
    StageInfo, TableSize, TokenInfo, TokenState, Totals, WorkerStatus,
};
pub use worker::{
    Addresses, AttemptKey, AttemptResult, Command, Follows, Hello, Input, Outcome, Purpose, Report,
    Success, TaskSpec, WorkerInfo,
};
