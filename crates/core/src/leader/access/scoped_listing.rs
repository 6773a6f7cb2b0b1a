//! Listings for a scoped token, over a prefix that may span buckets which it cannot read.
//!
//! Each readable bucket is listed on its own. Filtering a page afterwards would leave a forbidden
//! path in its cursor.

use crate::{
    BucketInfo, BucketName, Entry, Listed, Page, Result, Right, Scope, TokenInfo,
    leader::{
        Core,
        clients::requests::{page, page_size},
    },
};

impl Core {
    pub(crate) fn list_readable(
        &mut self,
        caller: &TokenInfo,
        prefix: &str,
        after: Option<&str>,
        limit: u32,
    ) -> Result<Page<Entry>> {
        let parts = readable_parts(caller, prefix, after)?;
        let pages = parts.iter().map(|part| self.list(part, after, limit));
        Ok(first_with_more(pages, |entry| entry.path.as_str()))
    }

    pub(crate) fn browse_readable(
        &mut self,
        caller: &TokenInfo,
        prefix: &str,
        delimiter: &str,
        after: Option<String>,
        limit: u32,
    ) -> Result<Page<Listed>> {
        let mut parts = readable_parts(caller, prefix, after.as_deref())?;
        if delimiter.is_empty() || caller.scope.allows(Right::Read, prefix) {
            let pages = parts.iter().map(|part| self.browse(part, delimiter, after.clone(), limit));
            return Ok(first_with_more(pages, Listed::key));
        }
        if delimiter != "/" || prefix.is_empty() {
            caller.require(Right::Read, prefix)?;
        }
        parts.retain(|bucket| Some(bucket) > after.as_ref());
        parts.retain(|bucket| !self.browse(bucket, "", None, 1).items.is_empty());
        let folders = parts.into_iter().take(page_size(limit)).map(Listed::Folder).collect();
        Ok(page(folders, limit, |folder| folder.key().to_owned()))
    }

    /// The buckets in which the caller has any right. A scope has few enough for one page.
    pub(crate) fn own_buckets(
        &mut self,
        caller: &TokenInfo,
        after: Option<String>,
    ) -> Page<BucketInfo> {
        let granted = caller.scope.all_buckets();
        if granted.contains(Scope::EVERY_BUCKET) {
            return self.list_buckets(after);
        }
        let existing = granted.iter().filter_map(|name| self.show_bucket(name.parse().ok()?).ok());
        let mut items: Vec<_> = existing.filter(|it| Some(it.name.prefix()) > after).collect();
        items.sort_by_key(|bucket| bucket.name.prefix());
        Page { items, next: None }
    }
}

impl TokenInfo {
    pub(crate) fn require_any_right(&self, bucket: &BucketName) -> Result<()> {
        let granted = self.scope.all_buckets();
        match granted.contains(Scope::EVERY_BUCKET) || granted.contains(bucket.as_str()) {
            true => Ok(()),
            false => Err(self.refusal(&format!("has no right in bucket {bucket}"))),
        }
    }
}

/// Prefixes, in order, that cover all that the caller may read under `prefix` and after `after`.
fn readable_parts(caller: &TokenInfo, prefix: &str, after: Option<&str>) -> Result<Vec<String>> {
    let buckets = caller.scope.buckets(Right::Read).map(|bucket| format!("/{bucket}/"));
    let mut parts: Vec<_> = buckets.filter(|bucket| bucket.starts_with(prefix)).collect();
    if parts.is_empty() || caller.scope.allows(Right::Read, prefix) {
        return caller.require(Right::Read, prefix).map(|()| vec![prefix.to_owned()]);
    }
    parts.retain(|part| after.is_none_or(|after| after < part.as_str() || after.starts_with(part)));
    parts.sort();
    Ok(parts)
}

/// The first of `pages` that is not the empty end of its part, continued into the parts after it.
fn first_with_more<T>(
    mut pages: impl ExactSizeIterator<Item = Page<T>>,
    key: impl Fn(&T) -> &str,
) -> Page<T> {
    let found = pages.find(|page| !page.items.is_empty() || page.next.is_some());
    let mut page = found.unwrap_or(Page { items: Vec::new(), next: None });
    if page.next.is_none() && pages.len() > 0 {
        page.next = page.items.last().map(|last| key(last).to_owned());
    }
    page
}
