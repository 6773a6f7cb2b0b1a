//! Listings, flat or by folder, and the markers that keep an empty folder in them.
//!
//! A marker is not a file, so no job reads one. Only [`crate::Request::Browse`] shows them.

use super::{
    namespace::is_internal,
    requests::{page, page_size},
};
use crate::{
    Entry, ErrorKind, FilePath, Listed, Page, Response, Result,
    catalog::{Name, keys},
    leader::Core,
};

/// How many scans one page takes at most. Each folder costs one, and everything else waits meanwhile.
const SCANS_PER_PAGE_MAX: usize = 128;
/// How many times longer a scan is than the last, while they meet only files.
const SCAN_GROWTH: usize = 8;

fn entry((path, record): Name) -> Entry {
    Entry {
        path: path.try_into().expect("only paths are names"),
        size: record.content.size,
        digest: record.content.digest,
        saved: record.saved,
    }
}

/// The folder that stands for `path` in a listing of `prefix`.
fn folder_of<'a>(path: &'a str, prefix: &str, delimiter: &str) -> Option<&'a str> {
    let at = path.strip_prefix(prefix)?.find(delimiter).filter(|_| !delimiter.is_empty())?;
    Some(&path[..prefix.len() + at + delimiter.len()])
}

impl Core {
    pub(crate) fn list(&mut self, prefix: &str, after: Option<&str>, limit: u32) -> Page<Entry> {
        let entries = self.names(prefix, after, page_size(limit)).into_iter().map(entry).collect();
        let mut page = page(entries, limit, |entry| entry.path.to_string());
        if !is_internal(prefix) {
            page.items.retain(|entry| !entry.path.is_internal());
        }
        page
    }

    /// A folder that does not sort after `after` is left out with all that is in it, as in S3.
    pub(crate) fn browse(
        &mut self,
        prefix: &str,
        delimiter: &str,
        after: Option<String>,
        limit: u32,
    ) -> Page<Listed> {
        let (mut items, limit) = (Vec::new(), page_size(limit));
        let (mut cursor, mut scan_length) = (after, if delimiter.is_empty() { limit } else { 1 });
        for _ in 0..SCANS_PER_PAGE_MAX {
            let in_folder = cursor.as_deref().and_then(|at| folder_of(at, prefix, delimiter));
            // Nearly all of a folder sorts before this. The rest is stepped over below.
            let past_folder = in_folder.map(|folder| format!("{folder}{}", char::MAX));
            let wanted = scan_length.min(limit - items.len());
            let found = self.files_and_markers(prefix, past_folder.max(cursor.clone()), wanted);
            let is_last = found.len() < wanted;
            for listed in found {
                let before = cursor.replace(listed.key().to_owned());
                match folder_of(listed.key(), prefix, delimiter) {
                    Some(folder) if Some(folder) <= before.as_deref() => scan_length = 0,
                    Some(folder) => {
                        items.push(Listed::Folder(folder.to_owned()));
                        scan_length = 0;
                    }
                    None => items.push(listed),
                }
            }
            scan_length = (scan_length * SCAN_GROWTH).clamp(1, limit);
            if is_last {
                cursor = None;
            }
            if is_last || items.len() == limit {
                break;
            }
        }
        items.retain(|listed| is_internal(prefix) || !is_internal(listed.key()));
        Page { items, next: cursor }
    }

    fn files_and_markers(
        &mut self,
        prefix: &str,
        after: Option<String>,
        limit: usize,
    ) -> Vec<Listed> {
        let names = self.names(prefix, after.as_deref(), limit).into_iter();
        let mut found: Vec<_> = names.map(|name| Listed::File(entry(name))).collect();
        let after = after.as_deref().map(keys::marker);
        for (key, saved) in self.catalog.scan(&keys::marker(prefix), after.as_ref(), limit) {
            found.push(Listed::Marker { folder: String::from_utf8_lossy(&key).into(), saved });
        }
        found.sort_by(|one, other| one.key().cmp(other.key()));
        found.truncate(limit);
        found
    }

    pub(crate) fn mark_folder(&mut self, folder: &FilePath, is_marked: bool) -> Result<Response> {
        if folder.is_internal() {
            let why = format!("{folder} is in a bucket that is the store's own");
            return Err(ErrorKind::Invalid.because(why));
        }
        let key = keys::marker(&format!("{folder}/"));
        match (self.catalog.get(&key), is_marked) {
            (None, true) => self.catalog.put(key, &self.wall_time),
            (Some(_), false) => self.catalog.delete(key),
            _ => {}
        }
        Ok(Response::Done)
    }

    /// Removes up to `limit` markers that start with `prefix`, and says whether there may be more.
    pub(crate) fn remove_markers(&mut self, prefix: &str, limit: usize) -> bool {
        let markers = self.catalog.scan(&keys::marker(prefix), None, limit);
        for (folder, _) in &markers {
            self.catalog.delete(keys::marker(&String::from_utf8_lossy(folder)));
        }
        markers.len() == limit
    }
}
