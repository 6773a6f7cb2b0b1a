//! An operator's requests: the cluster's status, its budget, its workers and its durable storage.

use std::time::Duration;

use futures::stream::BoxStream;
use regrow_core::{
    Activity, ClusterStatus, ObjectId, RecordedCheckpoint, Request, Response, Result, StorageMark,
    TableSize,
};

use crate::{Client, client::LONG_POLL, responses::unexpected};

impl Client {
    /// The mark by which the cluster's durable storage is known, once it has one.
    pub async fn storage_mark(&self) -> Result<Option<StorageMark>> {
        self.typed_call(Request::ShowStorage).await
    }

    /// Takes the storage that holds `mark` for the cluster's, if its mark is now `replaces`. Gives
    /// whichever mark it then has.
    pub async fn claim_storage(
        &self,
        mark: StorageMark,
        replaces: Option<StorageMark>,
    ) -> Result<StorageMark> {
        match self.call(Request::ClaimStorage { mark, replaces }).await? {
            Response::Storage(Some(mark)) => Ok(mark),
            other => Err(unexpected(&other)),
        }
    }

    /// Every checkpoint that is recorded.
    pub fn list_checkpoints(&self) -> BoxStream<'static, Result<RecordedCheckpoint>> {
        self.paged(|after| Request::ListCheckpoints { after })
    }

    /// Every object that is recorded, and how many checkpoints it is kept for.
    pub fn list_objects(&self) -> BoxStream<'static, Result<(ObjectId, u32)>> {
        self.paged(|after| Request::ListObjects { after })
    }

    /// Counts the catalog's records, in pieces that add up. It reads them all, so it is slow.
    pub fn count_records(&self) -> BoxStream<'static, Result<TableSize>> {
        self.paged(|after| Request::CountRecords { after })
    }

    /// Describes the cluster. For the coordinators, see [`crate::Coordinators::describe_all`].
    pub async fn status(&self) -> Result<ClusterStatus> {
        self.typed_call(Request::Status).await
    }

    /// What is most exposed, lost or being rebuilt.
    pub async fn activity(&self) -> Result<Activity> {
        self.typed_call(Request::Activity).await
    }

    /// Sets the budget. It is refused if that would lower it.
    pub async fn raise_budget(&self, budget: Duration) -> Result<()> {
        self.typed_call(Request::RaiseBudget { budget }).await
    }

    /// Moves everything off a worker, and returns once it has left.
    pub async fn drain(&self, worker: &str) -> Result<()> {
        self.typed_call(Request::Drain { worker: worker.to_owned(), wait: LONG_POLL }).await
    }
}
