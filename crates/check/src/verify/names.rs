//! Checks one folder of paths that were written and removed again and again: Porcupine searches for
//! an order of the calls that a single map would have answered the same way.

use std::{collections::HashMap, time::Duration};

use porcupine_rs::{CheckResult, Model};
use regrow_core::{Content, ErrorKind, Precondition};

use crate::{
    blob::content_of,
    history::{Answer, Call, NEVER, Operation, Promise, Time, Violation},
};

/// A folder's paths end in the numbers below this.
pub const PATHS_PER_FOLDER: usize = 3;
const SEARCH_LIMIT: Duration = Duration::from_secs(120);

type Files = [Option<Content>; PATHS_PER_FOLDER];

#[derive(Clone, Debug)]
enum Step {
    /// A write, and whether it was accepted, if that is known.
    Put(usize, Content, Option<bool>),
    /// The same, where overwrites are allowed.
    Replace(usize, Content, Precondition, Option<bool>),
    /// A removal that does not say whether it found the path.
    Erase(usize),
    /// A removal, and whether it found the path, if that is known.
    Remove(usize, Option<bool>),
    /// A removal of all paths, and how many it found, if that is known.
    Clear(Option<u64>),
    Saw(usize, Option<Content>),
    /// An open file could not be read, because it had been removed.
    Missed(usize, Content),
    Listed([Option<u64>; PATHS_PER_FOLDER]),
    /// Follows every answer. A change with no answer either has an effect or comes after this. If it
    /// could also do nothing at any earlier time, the search would try every subset of such changes.
    End,
}

#[derive(Clone)]
struct Folder;

/// For each path, whether its file is from an overwrite with no answer, and nothing has looked at it
/// yet. Such a write may as well come after [`Step::End`] as be wiped out unseen, so the search is
/// spared those orders.
type Unseen = [bool; PATHS_PER_FOLDER];

impl Model for Folder {
    /// `None` after [`Step::End`].
    type State = Option<(Files, Unseen)>;
    type Op = Step;
    type Metadata = ();

    fn init() -> Self::State {
        Some(Default::default())
    }

    fn step(state: &Self::State, step: &Step) -> (bool, Self::State) {
        let Some((mut files, mut unseen)) = *state else { return (true, None) };
        match *step {
            Step::Replace(path, _, Precondition::Always, _) | Step::Erase(path) if unseen[path] => {
                return (false, None);
            }
            Step::Replace(path, .., accepted) => unseen[path] = accepted.is_none(),
            Step::Put(path, ..)
            | Step::Remove(path, _)
            | Step::Saw(path, _)
            | Step::Missed(path, _) => unseen[path] = false,
            Step::Clear(_) | Step::Listed(_) => unseen = Unseen::default(),
            Step::Erase(_) | Step::End => {}
        }
        let is_possible = match *step {
            Step::Replace(path, _, only_if, Some(false)) => !holds(only_if, files[path]),
            Step::Replace(path, content, only_if, _) => {
                holds(only_if, files[path].replace(content))
            }
            Step::Erase(path) => {
                files[path] = None;
                true
            }
            Step::Put(path, _, Some(false)) => files[path].is_some(),
            Step::Put(path, content, _) => files[path].replace(content).is_none(),
            Step::Remove(path, found) => files[path].take().is_some() == found.unwrap_or(true),
            Step::Clear(count) => {
                let found = std::mem::take(&mut files).iter().flatten().count() as u64;
                count.map_or(found > 0, |count| count == found)
            }
            Step::Saw(path, content) => files[path] == content,
            Step::Missed(path, content) => files[path] != Some(content),
            Step::Listed(sizes) => files.map(|file| file.map(|file| file.size.0)) == sizes,
            Step::End => return (true, None),
        };
        (is_possible, Some((files, unseen)))
    }
}

fn holds(only_if: Precondition, file: Option<Content>) -> bool {
    match only_if {
        Precondition::Always => true,
        Precondition::Absent => file.is_none(),
        Precondition::Present => file.is_some(),
        Precondition::Matches(digest) => file.is_some_and(|file| file.digest == digest),
    }
}

pub(super) fn check(folder: &str, operations: &[&Operation]) -> Vec<Violation> {
    let mut violations = check_reads(operations);
    match search(operations, NEVER - 1) {
        CheckResult::Ok => {}
        CheckResult::Illegal => {
            let culprit = first_impossible(operations).map(Operation::describe).unwrap_or_default();
            let what = format!("no order of the calls on {folder} explains {culprit}");
            violations.push(Promise::Linearizable.broken(what));
        }
        CheckResult::Unknown => {
            let what = format!("no order of the calls on {folder} was found in {SEARCH_LIMIT:?}");
            violations.push(Promise::Linearizable.broken(what));
        }
    }
    violations
}

fn check_reads(operations: &[&Operation]) -> Vec<Violation> {
    let mut written = HashMap::new();
    let mut violations = Vec::new();
    for operation in operations {
        match (&operation.call, &operation.answer) {
            (Call::Put { blob, .. } | Call::Replace { blob, .. }, _) => {
                written.insert(blob.content(), blob);
            }
            (Call::Read { opened, range, .. }, Some(Answer::Bytes(got))) => {
                let expected =
                    written.get(opened).map(|blob| content_of(&blob.range(range.clone())));
                if expected != Some(*got) {
                    violations.push(Promise::ExactBytes.broken(operation.describe()));
                }
            }
            _ => {}
        }
    }
    violations
}

/// Searches the history as it stood at the time `until`.
fn search(operations: &[&Operation], until: Time) -> CheckResult {
    let timed = |call_time, return_time, op| porcupine_rs::Operation::<Folder> {
        client_id: None,
        call_time,
        return_time,
        op,
        metadata: None,
    };
    let steps = operations.iter().filter(|it| it.sent <= until).filter_map(|operation| {
        let answer = operation.definite_answer().filter(|_| operation.returned <= until);
        let step = step(&operation.call, answer)?;
        // An error that is a violation in itself leaves the outcome open, as no answer does.
        let is_open = matches!(
            step,
            Step::Put(.., None)
                | Step::Replace(.., None)
                | Step::Remove(_, None)
                | Step::Clear(None)
        );
        Some(timed(operation.sent, if is_open { NEVER } else { operation.returned }, step))
    });
    let steps: Vec<_> = steps.chain([timed(NEVER - 1, NEVER - 1, Step::End)]).collect();
    porcupine_rs::check_operations_timeout(&steps, SEARCH_LIMIT)
}

/// The first answer after which there was no order.
fn first_impossible<'a>(operations: &[&'a Operation]) -> Option<&'a Operation> {
    let mut answered: Vec<_> = operations.iter().filter(|it| it.returned < NEVER).collect();
    answered.sort_by_key(|operation| operation.returned);
    let first = answered.partition_point(|it| search(operations, it.returned) == CheckResult::Ok);
    answered.get(first).map(|operation| **operation)
}

fn step(call: &Call, answer: Option<&Answer>) -> Option<Step> {
    let number = |path: &str| {
        path.rsplit('/').next()?.parse().ok().filter(|&number| number < PATHS_PER_FOLDER)
    };
    let is = |kind| matches!(answer, Some(Answer::Error(error)) if error.kind == kind);
    let outcome = |refusal| match answer {
        Some(Answer::Error(_)) => is(refusal).then_some(false),
        answer => answer.map(|_| true),
    };
    Some(match (call, answer) {
        (Call::Put { path, blob }, _) => {
            Step::Put(number(path)?, blob.content(), outcome(ErrorKind::Exists))
        }
        (Call::Replace { path, blob, only_if }, _) => {
            let accepted = outcome(ErrorKind::Exists).or(outcome(ErrorKind::NotFound));
            Step::Replace(number(path)?, blob.content(), *only_if, accepted)
        }
        (Call::Spoil { .. }, _) => return None,
        (Call::Remove { path }, Some(Answer::Gone)) => Step::Erase(number(path)?),
        (Call::Remove { path }, _) => Step::Remove(number(path)?, outcome(ErrorKind::NotFound)),
        (Call::RemovePrefix { .. }, Some(Answer::Removed(count))) => Step::Clear(Some(*count)),
        (Call::RemovePrefix { .. }, _) => Step::Clear(None),
        (
            _,
            Some(
                Answer::File { content, .. }
                | Answer::Opened { content, .. }
                | Answer::Described(content),
            ),
        ) => Step::Saw(number(call.subject())?, Some(*content)),
        (Call::Read { path, opened, .. }, _) if is(ErrorKind::NotFound) => {
            Step::Missed(number(path)?, *opened)
        }
        _ if is(ErrorKind::NotFound) => Step::Saw(number(call.subject())?, None),
        (Call::List { prefix }, Some(Answer::Entries(entries))) => {
            let size = |number: usize| {
                let path = format!("{prefix}{number}");
                entries.iter().find(|entry| entry.0 == path).map(|entry| entry.1)
            };
            let sizes = std::array::from_fn(size);
            let is_sound = sizes.iter().flatten().count() == entries.len() && entries.is_sorted();
            // No file has this size, so a listing with a stray or repeated path fits nowhere.
            Step::Listed(if is_sound { sizes } else { [Some(u64::MAX); PATHS_PER_FOLDER] })
        }
        _ => return None,
    })
}
