//! Finds the paths that start with a prefix, and the files that they name.
//!
//! A path has a record of its own unless it is one of a folder's parts. Those follow from their
//! stage's records, so the folder has one record for all of them: saving or removing a part writes
//! no name, and leaves no deleted key for later scans to step over.

use std::{iter, ops::Range};

use rustc_hash::FxHashSet;

use super::{
    Catalog, FATES_PER_RECORD, FolderRecord, NameRecord, PART_PREFIX, keys, keys::StagePart,
    part_path,
};
use crate::{FileId, FilePath};

/// How many folders' records are read at a time.
const FOLDERS_PER_SCAN: usize = 8;
/// The fewest parts that are read at a time, so that a run of removed ones takes few scans.
const PARTS_PER_SCAN_MIN: usize = 256;

/// A path, and what it names.
pub(crate) type Name = (String, NameRecord);

impl FolderRecord {
    /// Parts are numbered in the order of their paths.
    fn file(&self, part: u32) -> FileId {
        FileId { stage: self.stage, task: part / self.outputs, output: part % self.outputs }
    }

    /// The first part whose path fails `test`, which must pass all before that and none after.
    fn partition_point(&self, stem: &str, test: impl Fn(&str) -> bool) -> u32 {
        let (mut low, mut high) = (0, self.tasks * self.outputs);
        while low < high {
            let middle = low.midpoint(high);
            if test(&part_path(&[stem], self.outputs, self.file(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    }
}

impl Catalog {
    /// The one file that may have this path. A part may be unsaved or removed, or spelled otherwise.
    pub(crate) fn candidate_for(&self, path: &str) -> Option<FileId> {
        if let Some(NameRecord { file, .. }) = self.get(&keys::name(path)) {
            return Some(file);
        }
        let (stem, numbers) = path.split_at(path.rfind(PART_PREFIX)? + PART_PREFIX.len());
        let (task, output) = numbers.split_once('-').unwrap_or((numbers, "0"));
        let (task, output) = (task.parse().ok()?, output.parse().ok()?);
        Some(FileId { stage: self.get(&keys::folder(stem))?.stage, task, output })
    }

    /// The first `limit` paths that start with `prefix` and come after `after`, in order. Fates
    /// must have been saved.
    pub(crate) fn names(&self, prefix: &str, after: Option<&str>, limit: usize) -> Vec<Name> {
        let own = self.scan(&keys::name(prefix), after.map(keys::name).as_ref(), limit);
        let mut names: Vec<Name> = own.into_iter().map(|(key, name)| (text(key), name)).collect();
        let is_early = |path: &str| path < prefix || Some(path) <= after;
        for (stem, folder) in self.folders(prefix, after.unwrap_or_default().max(prefix)) {
            // No part of this folder or a later one sorts before its stem.
            let settled = names.partition_point(|(path, _)| *path < stem);
            if settled == limit {
                break;
            }
            let start = folder.partition_point(&stem, is_early);
            let end =
                folder.partition_point(&stem, |path| path < prefix || path.starts_with(prefix));
            let parts = self.named_parts(folder, start..end, limit - settled).into_iter();
            names.extend(parts.map(|name| (part_path(&[&stem], folder.outputs, name.file), name)));
            names[settled..].sort_by(|one, other| one.0.cmp(&other.0));
            names.truncate(limit);
        }
        names
    }

    /// The folders that may have paths under `prefix` from `start` on, in the order of their stems.
    fn folders(&self, prefix: &str, start: &str) -> impl Iterator<Item = (String, FolderRecord)> {
        let ends = start.match_indices(PART_PREFIX).map(|(at, _)| at + PART_PREFIX.len());
        let stems = ends.take_while(|&end| end < FilePath::BYTES_MAX).map(|end| &start[..end]);
        let around =
            stems.filter_map(|stem| Some((stem.to_owned(), self.get(&keys::folder(stem))?)));
        let mut after = Some(keys::folder(start));
        let pages = iter::from_fn(move || {
            let page = self.scan(&keys::folder(prefix), Some(&after.take()?), FOLDERS_PER_SCAN);
            let page: Vec<_> = page.into_iter().map(|(key, folder)| (text(key), folder)).collect();
            after = page.get(FOLDERS_PER_SCAN - 1).map(|(stem, _)| keys::folder(stem));
            Some(page)
        });
        around.chain(pages.flatten())
    }

    /// The first `limit` of these parts that are saved and not removed.
    fn named_parts(
        &self,
        folder: FolderRecord,
        parts: Range<u32>,
        limit: usize,
    ) -> Vec<NameRecord> {
        let (mut named, mut next) = (Vec::new(), parts.start);
        while next < parts.end && named.len() < limit {
            let end = parts.end.min(next + (limit - named.len()).max(PARTS_PER_SCAN_MIN) as u32);
            let (first, last) = (folder.file(next), folder.file(end - 1));
            let removed = self.removed_among(first, last);
            let (from, until) = (keys::task(first.maker()), keys::task(last.maker()).after_all());
            for (key, record) in self.scan_between(&from, &until, usize::MAX) {
                let StagePart::Task { index } = StagePart::of(&key) else { continue };
                let saved = (0..).zip(record.outputs).map(|(output, content)| NameRecord {
                    file: FileId { stage: folder.stage, task: index, output },
                    content,
                    saved: folder.saved,
                });
                let wanted = saved.filter(|name| (first..=last).contains(&name.file));
                named.extend(wanted.filter(|name| !removed.contains(&name.file)));
            }
            next = end;
        }
        named.truncate(limit);
        named
    }

    /// The removed files of a stage from `first` to `last`, and perhaps a few around them.
    fn removed_among(&self, first: FileId, last: FileId) -> FxHashSet<FileId> {
        let from = FileId { output: first.output - first.output % FATES_PER_RECORD, ..first };
        let (from, until) = (keys::fates(from), keys::fates(last).after_all());
        let mut removed = FxHashSet::default();
        for (key, fates) in self.scan_between(&from, &until, usize::MAX) {
            let StagePart::Fates { task, output } = StagePart::of(&key) else { continue };
            let outputs = (output..).zip(fates).filter(|(_, fate)| fate.is_removed);
            removed.extend(outputs.map(|(output, _)| FileId { task, output, ..first }));
        }
        removed
    }
}

fn text(untagged: Vec<u8>) -> String {
    String::from_utf8(untagged).expect("only paths are names")
}
