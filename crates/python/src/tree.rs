//! `_native.Tree`: buckets and folders, for the fsspec filesystem.

use futures::TryStreamExt;
use pyo3::prelude::*;
use regrow_core::{BucketName, Entry, Listed};

use crate::{
    client::Client,
    error::{file_path, raise},
    runtime::wait,
};

/// A file's size, its digest, and when it was saved, in seconds since 1970.
type Facts = (u64, String, f64);

#[pyclass(frozen, module = "regrow._native")]
pub(crate) struct Tree(Py<Client>);

#[pymethods]
impl Tree {
    #[new]
    fn new(client: Py<Client>) -> Self {
        Self(client)
    }

    fn entry(&self, py: Python<'_>, path: &str) -> PyResult<Option<Facts>> {
        let entry = wait(py, self.0.get().connected(py)?.entry(&file_path(path)?))?;
        Ok(entry.as_ref().map(facts))
    }

    /// All that starts with `prefix`, in order. A folder ends with a slash, and has no facts.
    fn browse(
        &self,
        py: Python<'_>,
        prefix: &str,
        is_deep: bool,
    ) -> PyResult<Vec<(String, Option<Facts>)>> {
        let listing = self.0.get().connected(py)?.browse(prefix, if is_deep { "" } else { "/" });
        let line = |listed: Listed| match &listed {
            Listed::File(entry) => (listed.key().to_owned(), Some(facts(entry))),
            Listed::Marker { .. } | Listed::Folder(_) => (listed.key().to_owned(), None),
        };
        wait(py, listing.map_ok(line).try_collect())
    }

    /// Whether any file or marker starts with `prefix`.
    fn has_any(&self, py: Python<'_>, prefix: &str) -> PyResult<bool> {
        let client = self.0.get().connected(py)?;
        wait(py, async {
            let mut after = None;
            loop {
                let page = client.browse_page(prefix, "/", after, 1).await?;
                if !page.items.is_empty() || page.next.is_none() {
                    return Ok(!page.items.is_empty());
                }
                after = page.next;
            }
        })
    }

    fn mark_folder(&self, py: Python<'_>, folder: &str, is_marked: bool) -> PyResult<()> {
        wait(py, self.0.get().connected(py)?.mark_folder(&file_path(folder)?, is_marked))
    }

    fn buckets(&self, py: Python<'_>) -> PyResult<Vec<String>> {
        let buckets = self.0.get().connected(py)?.list_buckets();
        wait(py, buckets.map_ok(|bucket| bucket.name.to_string()).try_collect())
    }

    /// Raises `NotFound` if there is no such bucket.
    fn allows_overwrite(&self, py: Python<'_>, bucket: &str) -> PyResult<bool> {
        Ok(wait(py, self.0.get().connected(py)?.bucket(&name(bucket)?))?.allows_overwrite)
    }

    fn set_bucket(
        &self,
        py: Python<'_>,
        bucket: &str,
        allows_overwrite: Option<bool>,
    ) -> PyResult<()> {
        wait(py, self.0.get().connected(py)?.set_bucket(&name(bucket)?, allows_overwrite)).map(drop)
    }

    fn remove_bucket(&self, py: Python<'_>, bucket: &str) -> PyResult<()> {
        wait(py, self.0.get().connected(py)?.remove_bucket(&name(bucket)?))
    }
}

fn facts(entry: &Entry) -> Facts {
    (entry.size.0, entry.digest.to_string(), entry.saved.since_unix_epoch().as_secs_f64())
}

fn name(bucket: &str) -> PyResult<BucketName> {
    bucket.parse().map_err(raise)
}
