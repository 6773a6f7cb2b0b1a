//! Checks one job's folder. Each of its paths is written once and removed at most once, so no search
//! is needed: a file must be there from when it or a sibling was first seen until its removal is
//! asked for, must be gone once that is answered, and must hold the bytes that the plan implies.
//! For a temporary file, the job's end is that removal.

use std::collections::{BTreeMap, HashMap, HashSet};

use regrow_core::{Content, ErrorKind};

use crate::{
    blob::{Blob, content_of},
    history::{Answer, Call, NEVER, Operation, Promise, Time, Violation},
    plan::Stage,
};

/// Files that are saved together: one task's outputs, or one upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Commit {
    Task((usize, u32)),
    Upload(Blob),
}

struct File {
    commit: Commit,
    blob: Option<Blob>,
    /// That of its blob, or for a wild file the first that was seen.
    content: Option<Content>,
    has_lineage: bool,
    is_temporary: bool,
    removal_asked: Time,
    removal_answered: Time,
}

type Files = BTreeMap<String, File>;

pub(super) fn check(operations: &[&Operation]) -> Vec<Violation> {
    let mut files = expected_files(operations);
    date_the_end(operations, &mut files);
    let mut saved_by: HashMap<Commit, Time> = HashMap::new();
    for operation in operations {
        let seen = sightings(operation, &files).into_iter().filter(|(_, is_there)| *is_there);
        for (file, _) in seen {
            let time = saved_by.entry(file.commit).or_insert(NEVER);
            *time = operation.returned.min(*time);
        }
    }
    let mut violations = Vec::new();
    for operation in operations {
        let broken = check_presence(operation, &files, &saved_by);
        let broken = broken.into_iter().chain(check_bytes(operation, &mut files));
        violations.extend(broken.map(|promise| promise.broken(operation.describe())));
    }
    violations
}

fn expected_files(operations: &[&Operation]) -> Files {
    let mut files = Files::new();
    let mut expect = |path: String, commit, blob, has_lineage, is_temporary| {
        let (removal_asked, removal_answered) = (NEVER, NEVER);
        let file = File {
            commit,
            blob,
            content: None,
            has_lineage,
            is_temporary,
            removal_asked,
            removal_answered,
        };
        files.insert(path, file);
    };
    for operation in operations {
        match &operation.call {
            Call::Put { path, blob } => {
                expect(path.clone(), Commit::Upload(*blob), Some(*blob), false, false)
            }
            Call::Submit(plan) => plan.outputs().into_iter().for_each(|output| {
                let Stage { no_lineage, is_temporary, .. } = plan.stages[output.task.0];
                let commit = Commit::Task(output.task);
                expect(output.path, commit, output.blob, !no_lineage, is_temporary);
            }),
            _ => {}
        }
    }
    for operation in operations {
        let Call::RemovePrefix { prefix } = &operation.call else { continue };
        for (_, file) in files.iter_mut().filter(|(path, _)| path.starts_with(prefix)) {
            file.removal_asked = file.removal_asked.min(operation.sent);
            if let Some(Answer::Removed(_)) = operation.answer {
                file.removal_answered = file.removal_answered.min(operation.returned);
            }
        }
    }
    files
}

/// A job had not ended while one of its lasting outputs was still to come, and had once it was seen
/// to have succeeded.
fn date_the_end(operations: &[&Operation], files: &mut Files) {
    let shows_work_left = |operation: &&&Operation| {
        sightings(operation, files).iter().any(|&(file, is_there)| {
            let is_lasting = !file.is_temporary && operation.returned < file.removal_asked;
            !is_there && is_lasting && matches!(file.commit, Commit::Task(_))
        })
    };
    let after = operations.iter().filter(shows_work_left).map(|it| it.sent).max().unwrap_or(0);
    let by = operations.iter().filter(|it| it.shows_success()).map(|it| it.returned).min();
    for file in files.values_mut().filter(|file| file.is_temporary) {
        file.removal_asked = file.removal_asked.min(after);
        file.removal_answered = file.removal_answered.min(by.unwrap_or(NEVER));
    }
}

/// The files of which an answer says that they are there, or that they are not. A job's success says
/// that all its outputs have been.
fn sightings<'a>(operation: &Operation, files: &'a Files) -> Vec<(&'a File, bool)> {
    let subject = operation.call.subject();
    let just = |is_there| Vec::from_iter(files.get(subject).map(|file| (file, is_there)));
    match &operation.answer {
        Some(Answer::File { .. } | Answer::Opened { .. } | Answer::Described(_)) => just(true),
        Some(Answer::Error(error)) if error.kind == ErrorKind::NotFound => just(false),
        Some(Answer::Entries(entries) | Answer::Page { entries, .. }) => {
            let listed: HashSet<&String> = entries.iter().map(|entry| &entry.0).collect();
            let covered = files.iter().filter(|(path, _)| is_covered(operation, path));
            covered.map(|(path, file)| (file, listed.contains(path))).collect()
        }
        _ if operation.shows_success() => {
            let outputs = files.values().filter(|file| matches!(file.commit, Commit::Task(_)));
            outputs.map(|file| (file, true)).collect()
        }
        _ => Vec::new(),
    }
}

/// Whether a listing would have shown `path`, had it been there.
fn is_covered(listing: &Operation, path: &String) -> bool {
    let is_too_early =
        matches!(&listing.call, Call::ListPage { after: Some(after), .. } if path <= after);
    let is_too_late =
        matches!(&listing.answer, Some(Answer::Page { next: Some(next), .. }) if path > next);
    path.starts_with(listing.call.subject()) && !is_too_early && !is_too_late
}

fn check_presence(
    operation: &Operation,
    files: &Files,
    saved_by: &HashMap<Commit, Time>,
) -> Option<Promise> {
    if matches!(&operation.answer, Some(Answer::Error(error)) if error.kind == ErrorKind::Exists) {
        return Some(Promise::Linearizable);
    }
    let sightings = sightings(operation, files);
    let there: HashSet<Commit> = sightings.iter().filter(|it| it.1).map(|it| it.0.commit).collect();
    sightings.iter().filter(|_| !operation.shows_success()).find_map(|&(file, is_there)| {
        if is_there {
            (file.removal_answered < operation.sent).then_some(Promise::Linearizable)
        } else if file.removal_asked <= operation.returned {
            None
        } else if there.contains(&file.commit) {
            Some(Promise::AllOrNone)
        } else {
            let was_saved = saved_by.get(&file.commit).is_some_and(|&by| by < operation.sent);
            was_saved.then_some(Promise::NothingLost)
        }
    })
}

fn check_bytes(operation: &Operation, files: &mut Files) -> Option<Promise> {
    let answer = operation.answer.as_ref()?;
    if let Answer::Entries(entries) | Answer::Page { entries, .. } = answer {
        let fits = |(path, size): &(String, u64)| {
            let file = files.get(path).filter(|_| is_covered(operation, path));
            file.is_some_and(|file| file.blob.is_none_or(|blob| blob.size == *size))
        };
        return (!entries.iter().all(fits)).then_some(Promise::ExactBytes);
    }
    let file = files.get_mut(operation.call.subject())?;
    let is_exact = match (&operation.call, answer, file.blob) {
        (_, Answer::File { durable: false, .. }, _) if !file.has_lineage => {
            return Some(Promise::DurableWhenSaved);
        }
        (
            _,
            Answer::File { content, .. }
            | Answer::Opened { content, .. }
            | Answer::Described(content),
            blob,
        ) => {
            content == file.content.get_or_insert_with(|| blob.map_or(*content, |it| it.content()))
        }
        (Call::Read { range, .. }, Answer::Bytes(got), Some(blob)) => {
            *got == content_of(&blob.range(range.clone()))
        }
        (Call::Read { opened, .. }, Answer::Bytes(got), None) => got == opened,
        _ => true,
    };
    (!is_exact).then_some(Promise::ExactBytes)
}
