//! Checks one job's folder. Each of its paths is written once and removed at most once, so no search
//! is needed: a file must be there from when it or a sibling was first seen until its removal is
//! asked for, must be gone once that is answered, and must hold the bytes that the plan implies.

use std::collections::{BTreeMap, HashMap};

use regrow_core::{Content, ErrorKind};

use crate::{
    blob::{Blob, content_of},
    history::{Answer, Call, NEVER, Operation, Promise, Time, Violation},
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
    removal_asked: Time,
    removal_answered: Time,
}

type Files = BTreeMap<String, File>;

pub(super) fn check(operations: &[&Operation]) -> Vec<Violation> {
    let mut files = expected_files(operations);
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
    let mut expect = |path: String, commit, blob, has_lineage| {
        let (removal_asked, removal_answered) = (NEVER, NEVER);
        let file =
            File { commit, blob, content: None, has_lineage, removal_asked, removal_answered };
        files.insert(path, file);
    };
    for operation in operations {
        match &operation.call {
            Call::Put { path, blob } => {
                expect(path.clone(), Commit::Upload(*blob), Some(*blob), false)
            }
            Call::Submit(plan) => plan.outputs().into_iter().for_each(|output| {
                let has_lineage = !plan.stages[output.task.0].no_lineage;
                expect(output.path, Commit::Task(output.task), output.blob, has_lineage);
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

/// The files of which an answer says that they are there, or that they are not. A job's success says
/// that all its outputs have been.
fn sightings<'a>(operation: &Operation, files: &'a Files) -> Vec<(&'a File, bool)> {
    let subject = operation.call.subject();
    let just = |is_there| Vec::from_iter(files.get(subject).map(|file| (file, is_there)));
    match &operation.answer {
        Some(Answer::File { .. } | Answer::Opened { .. }) => just(true),
        Some(Answer::Error(error)) if error.kind == ErrorKind::NotFound => just(false),
        Some(Answer::Entries(entries)) => {
            let covered = files.iter().filter(|(path, _)| path.starts_with(subject));
            covered.map(|(path, file)| (file, entries.iter().any(|it| it.0 == *path))).collect()
        }
        _ if operation.shows_success() => {
            let outputs = files.values().filter(|file| matches!(file.commit, Commit::Task(_)));
            outputs.map(|file| (file, true)).collect()
        }
        _ => Vec::new(),
    }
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
    sightings.iter().filter(|_| !operation.shows_success()).find_map(|&(file, is_there)| {
        let is_sibling_there = || sightings.iter().any(|it| it.1 && it.0.commit == file.commit);
        if is_there {
            (file.removal_answered < operation.sent).then_some(Promise::Linearizable)
        } else if file.removal_asked <= operation.returned {
            None
        } else if is_sibling_there() {
            Some(Promise::AllOrNone)
        } else {
            let was_saved = saved_by.get(&file.commit).is_some_and(|&by| by < operation.sent);
            was_saved.then_some(Promise::NothingLost)
        }
    })
}

fn check_bytes(operation: &Operation, files: &mut Files) -> Option<Promise> {
    let answer = operation.answer.as_ref()?;
    if let Answer::Entries(entries) = answer {
        let fits = |(path, size): &(String, u64)| {
            files.get(path).is_some_and(|file| file.blob.is_none_or(|blob| blob.size == *size))
        };
        return (!entries.iter().all(fits)).then_some(Promise::ExactBytes);
    }
    let file = files.get_mut(operation.call.subject())?;
    let is_exact = match (&operation.call, answer, file.blob) {
        (_, Answer::File { durable: false, .. }, _) if !file.has_lineage => {
            return Some(Promise::DurableWhenSaved);
        }
        (_, Answer::File { content, .. } | Answer::Opened { content, .. }, blob) => {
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
