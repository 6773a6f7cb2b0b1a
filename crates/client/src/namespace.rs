//! Buckets and folders, for tools that see paths as a tree.

use futures::stream::BoxStream;
use regrow_core::{
    BucketInfo, BucketName, Entry, FilePath, Listed, Page, Request, Response, Result,
};

use crate::{
    Client,
    client::{fresh_token, unexpected},
    queries::paged,
};

impl Client {
    /// What a listing would say of `path`, if it names a file.
    pub async fn entry(&self, path: &FilePath) -> Result<Option<Entry>> {
        // A path sorts before all others that start with it.
        let mut page = self.list_page(path.as_str(), None, 1).await?;
        Ok(page.items.pop().filter(|entry| entry.path == *path))
    }

    /// The files, markers and folders that start with `prefix`, in order. The paths that have
    /// `delimiter` after the prefix are given as one folder, at the cost of one.
    pub fn browse(&self, prefix: &str, delimiter: &str) -> BoxStream<'static, Result<Listed>> {
        let (client, prefix, delimiter) = (self.clone(), prefix.to_owned(), delimiter.to_owned());
        paged(move |after| {
            let (client, prefix, delimiter) = (client.clone(), prefix.clone(), delimiter.clone());
            async move { client.browse_page(&prefix, &delimiter, after, Request::PAGE_ITEMS_MAX).await }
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
        match self.call(Request::Browse { prefix, delimiter, after, limit }).await? {
            Response::Listing(page) => Ok(page),
            other => Err(unexpected(&other)),
        }
    }

    /// Gives a folder a marker, so that [`Self::browse`] shows it even while it is empty, or takes
    /// that away. [`Self::remove_prefix`] removes markers too.
    pub async fn mark_folder(&self, folder: &FilePath, is_marked: bool) -> Result<()> {
        let (token, folder) = (fresh_token(), folder.clone());
        match self.call(Request::MarkFolder { token, folder, is_marked }).await? {
            Response::Done => Ok(()),
            other => Err(unexpected(&other)),
        }
    }

    /// Describes a bucket.
    pub async fn bucket(&self, bucket: &BucketName) -> Result<BucketInfo> {
        match self.call(Request::ShowBucket { bucket: bucket.clone() }).await? {
            Response::Bucket(bucket) => Ok(bucket),
            other => Err(unexpected(&other)),
        }
    }

    /// Every bucket that has a path, or was created.
    pub fn list_buckets(&self) -> BoxStream<'static, Result<BucketInfo>> {
        let client = self.clone();
        paged(move |after| {
            let client = client.clone();
            async move {
                match client.call(Request::ListBuckets { after }).await? {
                    Response::Buckets(page) => Ok(page),
                    other => Err(unexpected(&other)),
                }
            }
        })
    }

    /// Creates a bucket if need be, so that it exists even while it is empty. If it allows
    /// overwrites, every upload to a path of it that exists points that path at the new file.
    pub async fn set_bucket(
        &self,
        bucket: &BucketName,
        allows_overwrite: Option<bool>,
    ) -> Result<BucketInfo> {
        let (token, bucket) = (fresh_token(), bucket.clone());
        match self.call(Request::SetBucket { token, bucket, allows_overwrite }).await? {
            Response::Bucket(bucket) => Ok(bucket),
            other => Err(unexpected(&other)),
        }
    }

    /// Removes a bucket, with its settings. If it is not empty, the error is `Exists`.
    pub async fn remove_bucket(&self, bucket: &BucketName) -> Result<()> {
        let (token, bucket) = (fresh_token(), bucket.clone());
        match self.call(Request::RemoveBucket { token, bucket }).await? {
            Response::Done => Ok(()),
            other => Err(unexpected(&other)),
        }
    }
}
