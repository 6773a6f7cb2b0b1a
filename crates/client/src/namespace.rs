//! Paths, folders and buckets: describing, listing and removing them. No file's bytes move here.

use futures::stream::BoxStream;
use regrow_core::{
    BucketInfo, BucketName, Entry, Explanation, FileInfo, FilePath, Lineage, Listed, Page, Request,
    Response, Result,
};

use crate::{Client, client::fresh_token, responses::unexpected};

impl Client {
    /// Describes a file.
    pub async fn stat(&self, path: &FilePath) -> Result<FileInfo> {
        self.typed_call(Request::Stat { path: path.clone() }).await
    }

    /// The paths that start with `prefix`, in order, fetched a page at a time.
    pub fn list(&self, prefix: &str) -> BoxStream<'static, Result<Entry>> {
        let (prefix, limit) = (prefix.to_owned(), Request::PAGE_ITEMS_MAX);
        self.paged(move |after| Request::List { prefix: prefix.clone(), after, limit })
    }

    /// Up to `limit` of the paths that start with `prefix` and sort after `after`.
    pub async fn list_page(
        &self,
        prefix: &str,
        after: Option<String>,
        limit: u32,
    ) -> Result<Page<Entry>> {
        self.typed_call(Request::List { prefix: prefix.to_owned(), after, limit }).await
    }

    /// Removes a path.
    pub async fn remove(&self, path: &FilePath) -> Result<()> {
        self.typed_call(Request::Remove { token: fresh_token(), path: path.clone() }).await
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
        self.typed_call(Request::Lineage { path: path.clone() }).await
    }

    /// Where a file is, what rebuilding it would take, and what is waiting.
    pub async fn explain(&self, path: &FilePath) -> Result<Explanation> {
        self.typed_call(Request::Explain { path: path.clone() }).await
    }

    /// What a listing would say of `path`, if it names a file.
    pub async fn entry(&self, path: &FilePath) -> Result<Option<Entry>> {
        // A path sorts before all others that start with it.
        let mut page = self.list_page(path.as_str(), None, 1).await?;
        Ok(page.items.pop().filter(|entry| entry.path == *path))
    }

    /// The files, markers and folders that start with `prefix`, in order. The paths that have
    /// `delimiter` after the prefix are given as one folder, at the cost of one.
    pub fn browse(&self, prefix: &str, delimiter: &str) -> BoxStream<'static, Result<Listed>> {
        let (prefix, delimiter) = (prefix.to_owned(), delimiter.to_owned());
        self.paged(move |after| {
            let (prefix, delimiter) = (prefix.clone(), delimiter.clone());
            Request::Browse { prefix, delimiter, after, limit: Request::PAGE_ITEMS_MAX }
        })
    }

    /// Up to `limit` items of [`Self::browse`] that sort after `after`. It may be short and not last.
    pub async fn browse_page(
        &self,
        prefix: &str,
        delimiter: &str,
        after: Option<String>,
        limit: u32,
    ) -> Result<Page<Listed>> {
        let (prefix, delimiter) = (prefix.to_owned(), delimiter.to_owned());
        self.typed_call(Request::Browse { prefix, delimiter, after, limit }).await
    }

    /// Gives a folder a marker, so that [`Self::browse`] shows it even while it is empty, or takes
    /// that away. [`Self::remove_prefix`] removes markers too.
    pub async fn mark_folder(&self, folder: &FilePath, is_marked: bool) -> Result<()> {
        let (token, folder) = (fresh_token(), folder.clone());
        self.typed_call(Request::MarkFolder { token, folder, is_marked }).await
    }

    /// Describes a bucket.
    pub async fn bucket(&self, bucket: &BucketName) -> Result<BucketInfo> {
        self.typed_call(Request::ShowBucket { bucket: bucket.clone() }).await
    }

    /// Every bucket that has a path, or was created.
    pub fn list_buckets(&self) -> BoxStream<'static, Result<BucketInfo>> {
        self.paged(|after| Request::ListBuckets { after })
    }

    /// Creates a bucket if need be, so that it exists even while it is empty. If it allows
    /// overwrites, every upload to a path of it that exists points that path at the new file.
    pub async fn set_bucket(
        &self,
        bucket: &BucketName,
        allows_overwrite: Option<bool>,
    ) -> Result<BucketInfo> {
        let (token, bucket) = (fresh_token(), bucket.clone());
        self.typed_call(Request::SetBucket { token, bucket, allows_overwrite }).await
    }

    /// Removes a bucket, with its settings. If it is not empty, the error is `Exists`.
    pub async fn remove_bucket(&self, bucket: &BucketName) -> Result<()> {
        let (token, bucket) = (fresh_token(), bucket.clone());
        self.typed_call(Request::RemoveBucket { token, bucket }).await
    }
}
