//! Typed requests about the namespace, recipes and the cluster.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use regrow_core::{
    Activity, ClusterStatus, Entry, Explanation, FileInfo, FilePath, JobId, Lineage, LineageStage,
    ObjectId, Page, Recipe, RecipeInfo, RecordedCheckpoint, Request, Response, Result, StorageMark,
    TableSize,
};

use crate::{
    Client,
    client::{LONG_POLL, fresh_token, unexpected},
};

impl Client {
    /// Describes a file.
    pub async fn stat(&self, path: &FilePath) -> Result<FileInfo> {
        match self.call(Request::Stat { path: path.clone() }).await? {
            Response::File(file) => Ok(file),
            other => Err(unexpected(&other)),
        }
    }

    /// The paths that start with `prefix`, in order, fetched a page at a time.
    pub fn list(&self, prefix: &str) -> BoxStream<'static, Result<Entry>> {
        let (client, prefix) = (self.clone(), prefix.to_owned());
        paged(move |after| {
            let (client, prefix) = (client.clone(), prefix.clone());
            async move { client.list_page(&prefix, after, Request::PAGE_ITEMS_MAX).await }
        })
    }

    /// Up to `limit` of the paths that start with `prefix` and sort after `after`.
    pub async fn list_page(
        &self,
        prefix: &str,
        after: Option<String>,
        limit: u32,
    ) -> Result<Page<Entry>> {
        match self.call(Request::List { prefix: prefix.to_owned(), after, limit }).await? {
            Response::Entries(page) => Ok(page),
            other => Err(unexpected(&other)),
        }
    }

    /// The mark by which the cluster's durable storage is known, once it has one.
    pub async fn storage_mark(&self) -> Result<Option<StorageMark>> {
        match self.call(Request::ShowStorage).await? {
            Response::Storage(mark) => Ok(mark),
            other => Err(unexpected(&other)),
        }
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
        let client = self.clone();
        paged(move |after| {
            let client = client.clone();
            async move {
                match client.call(Request::ListCheckpoints { after }).await? {
                    Response::Checkpoints(page) => Ok(page),
                    other => Err(unexpected(&other)),
                }
            }
        })
    }

    /// Every object that is recorded, and how many checkpoints it is kept for.
    pub fn list_objects(&self) -> BoxStream<'static, Result<(ObjectId, u32)>> {
        let client = self.clone();
        paged(move |after| {
            let client = client.clone();
            async move {
                match client.call(Request::ListObjects { after }).await? {
                    Response::Objects(page) => Ok(page),
                    other => Err(unexpected(&other)),
                }
            }
        })
    }

    /// Counts the catalog's records, in pieces that add up. It reads them all, so it is slow.
    pub fn count_records(&self) -> BoxStream<'static, Result<TableSize>> {
        let client = self.clone();
        paged(move |after| {
            let client = client.clone();
            async move {
                match client.call(Request::CountRecords { after }).await? {
                    Response::Tables(page) => Ok(page),
                    other => Err(unexpected(&other)),
                }
            }
        })
    }

    /// Removes a path.
    pub async fn remove(&self, path: &FilePath) -> Result<()> {
        match self.call(Request::Remove { token: fresh_token(), path: path.clone() }).await? {
            Response::Done => Ok(()),
            other => Err(unexpected(&other)),
        }
    }

    /// Removes every path that starts with `prefix`, a page at a time, and counts them.
    pub async fn remove_prefix(&self, prefix: &str) -> Result<u64> {
        let mut removed = 0;
        loop {
            let (prefix, limit) = (prefix.to_owned(), Request::PAGE_ITEMS_MAX);
            match self.call(Request::RemovePrefix { token: fresh_token(), prefix, limit }).await? {
                Response::Removed { count, more: true } => removed += u64::from(count),
                Response::Removed { count, more: false } => return Ok(removed + u64::from(count)),
                other => return Err(unexpected(&other)),
            }
        }
    }

    /// The stages behind a file.
    pub async fn lineage(&self, path: &FilePath) -> Result<Lineage> {
        match self.call(Request::Lineage { path: path.clone() }).await? {
            Response::Lineage(lineage) => Ok(lineage),
            other => Err(unexpected(&other)),
        }
    }

    /// Where a file is, what rebuilding it would take, and what is waiting.
    pub async fn explain(&self, path: &FilePath) -> Result<Explanation> {
        match self.call(Request::Explain { path: path.clone() }).await? {
            Response::Explanation(explanation) => Ok(*explanation),
            other => Err(unexpected(&other)),
        }
    }

    /// Describes the cluster. For the coordinators, see [`crate::Coordinators::describe_all`].
    pub async fn status(&self) -> Result<ClusterStatus> {
        match self.call(Request::Status).await? {
            Response::Status(status) => Ok(*status),
            other => Err(unexpected(&other)),
        }
    }

    /// What is most exposed, lost or being rebuilt.
    pub async fn activity(&self) -> Result<Activity> {
        match self.call(Request::Activity).await? {
            Response::Activity(activity) => Ok(*activity),
            other => Err(unexpected(&other)),
        }
    }

    /// Those of a job's stages that are in the leader's RAM, and where their files are.
    pub async fn job_stages(&self, job: JobId) -> Result<Vec<LineageStage>> {
        match self.call(Request::JobStages { job }).await? {
            Response::Stages(stages) => Ok(stages),
            other => Err(unexpected(&other)),
        }
    }

    /// Sets the budget. It is refused if that would lower it.
    pub async fn raise_budget(&self, budget: Duration) -> Result<()> {
        match self.call(Request::RaiseBudget { budget }).await? {
            Response::Done => Ok(()),
            other => Err(unexpected(&other)),
        }
    }

    /// Moves everything off a worker, and returns once it has left.
    pub async fn drain(&self, worker: &str) -> Result<()> {
        match self.call(Request::Drain { worker: worker.to_owned(), wait: LONG_POLL }).await? {
            Response::Done => Ok(()),
            other => Err(unexpected(&other)),
        }
    }

    /// Names a recipe whose bundle is uploaded. Its first task will be its trial; to try it now, see
    /// [`Self::register_recipe`].
    pub async fn add_recipe(&self, name: &str, recipe: Recipe) -> Result<RecipeInfo> {
        let (token, name) = (fresh_token(), name.to_owned());
        match self.call(Request::AddRecipe { token, name, recipe }).await? {
            Response::Recipe(recipe) => Ok(*recipe),
            other => Err(unexpected(&other)),
        }
    }

    /// Describes the recipe with this name, or this id in hex.
    pub async fn show_recipe(&self, name: &str) -> Result<RecipeInfo> {
        match self.call(Request::ShowRecipe { name: name.to_owned() }).await? {
            Response::Recipe(recipe) => Ok(*recipe),
            other => Err(unexpected(&other)),
        }
    }

    /// All recipes, in the order of their ids.
    pub fn list_recipes(&self) -> BoxStream<'static, Result<RecipeInfo>> {
        let client = self.clone();
        paged(move |after| {
            let (client, limit) = (client.clone(), Request::PAGE_ITEMS_MAX);
            async move {
                match client.call(Request::ListRecipes { after, limit }).await? {
                    Response::Recipes(page) => Ok(page),
                    other => Err(unexpected(&other)),
                }
            }
        })
    }
}

/// The items of all the pages that `fetch` gives, each page fetched when it is needed.
pub(crate) fn paged<T: Send + 'static, Fetch: Future<Output = Result<Page<T>>> + Send + 'static>(
    fetch: impl Fn(Option<String>) -> Fetch + Send + 'static,
) -> BoxStream<'static, Result<T>> {
    let pages = stream::try_unfold(Some(None), move |after: Option<Option<String>>| {
        let page = after.map(&fetch);
        async move {
            let Some(page) = page else { return Ok::<_, regrow_core::Error>(None) };
            let Page { items, next } = page.await?;
            Ok(Some((stream::iter(items).map(Ok), next.map(Some))))
        }
    });
    pages.try_flatten().boxed()
}
