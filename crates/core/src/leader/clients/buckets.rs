//! Buckets and their settings. A bucket needs no record: it appears with its first path.

use std::collections::BTreeSet;

use crate::{
    BucketInfo, BucketName, ErrorKind, FilePath, Page, Request, Response, Result,
    catalog::{BucketRecord, keys},
    leader::Core,
};

impl Core {
    pub(crate) fn allows_overwrite(&self, path: &FilePath) -> bool {
        let record = self.catalog.get(&keys::bucket(&format!("/{}/", path.bucket())));
        record.is_some_and(|record| record.allows_overwrite)
    }

    pub(crate) fn show_bucket(&mut self, name: BucketName) -> Result<BucketInfo> {
        let bucket = self.describe_bucket(name);
        if bucket.created.is_none() && self.is_empty(&bucket.name) {
            let why = format!("bucket {} does not exist; create it, or write to it", bucket.name);
            return Err(ErrorKind::NotFound.because(why));
        }
        Ok(bucket)
    }

    pub(crate) fn list_buckets(&mut self, after: Option<String>) -> Page<BucketInfo> {
        let (limit, after_key) = (Request::PAGE_ITEMS_MAX, after.as_deref().map(keys::bucket));
        let records = self.catalog.scan(&keys::bucket(""), after_key.as_ref(), limit as usize);
        let recorded: Vec<_> =
            records.iter().map(|(key, _)| String::from_utf8_lossy(key).into_owned()).collect();
        let with_paths = self.browse("/", "/", after, limit);
        // The page ends where the first of its two sources does.
        let next = with_paths.next.iter().chain(recorded.get(limit as usize - 1)).min().cloned();
        let mut prefixes = BTreeSet::from_iter(recorded);
        prefixes.extend(with_paths.items.iter().map(|folder| folder.key().to_owned()));
        prefixes.retain(|prefix| next.as_ref().is_none_or(|next| prefix <= next));
        let names = prefixes.iter().filter_map(|prefix| prefix.trim_matches('/').parse().ok());
        Page { items: names.map(|name| self.describe_bucket(name)).collect(), next }
    }

    pub(crate) fn set_bucket(&mut self, name: BucketName, overwrite: Option<bool>) -> Response {
        let old = self.describe_bucket(name);
        let record = BucketRecord {
            created: old.created.unwrap_or(self.wall_time),
            allows_overwrite: overwrite.unwrap_or(old.allows_overwrite),
        };
        self.catalog.put(keys::bucket(&old.name.prefix()), &record);
        Response::Bucket(self.describe_bucket(old.name))
    }

    pub(crate) fn remove_bucket(&mut self, name: BucketName) -> Result<Response> {
        let BucketInfo { name, .. } = self.show_bucket(name)?;
        if !self.is_empty(&name) {
            let why = format!("bucket {name} is not empty; remove its paths first");
            return Err(ErrorKind::Exists.because(why));
        }
        self.catalog.delete(keys::bucket(&name.prefix()));
        Ok(Response::Done)
    }

    fn describe_bucket(&self, name: BucketName) -> BucketInfo {
        let record = self.catalog.get(&keys::bucket(&name.prefix()));
        BucketInfo {
            name,
            created: record.map(|record| record.created),
            allows_overwrite: record.is_some_and(|record| record.allows_overwrite),
        }
    }

    fn is_empty(&mut self, name: &BucketName) -> bool {
        self.browse(&name.prefix(), "", None, 1).items.is_empty()
    }
}
