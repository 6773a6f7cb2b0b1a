//! The promises that an answer keeps or breaks whatever the order of the calls.

use std::collections::HashMap;

use regrow_core::{ErrorKind, JobState, Precondition, Settings};

use crate::history::{Answer, CALL_LIMIT, Call, Operation, Promise, Violation};

pub(super) fn check(operations: &[Operation], settings: &Settings) -> Vec<Violation> {
    let mut violations = Vec::new();
    let mut files = HashMap::new();
    for operation in operations {
        let answer = operation.definite_answer();
        if let Some(promise) = answer.and_then(|it| broken_by(&operation.call, it, settings)) {
            violations.push(promise.broken(operation.describe()));
        } else if is_late(operation) {
            let what = format!("after more than {CALL_LIMIT:?}, {}", operation.describe());
            violations.push(Promise::RetryableErrors.broken(what));
        }
        let Some(answer) = answer else { continue };
        if let Answer::File { id, content, .. } | Answer::Opened { id, content } = answer {
            let file = (operation.call.subject(), content);
            let first = *files.entry(id).or_insert(file);
            if first != file {
                let what = format!("{}, but that id was {first:?}", operation.describe());
                violations.push(Promise::UniqueIds.broken(what));
            }
        }
    }
    violations
}

/// A call whose client was killed has no answer, early or late.
fn is_late(operation: &Operation) -> bool {
    operation.answer.is_some()
        && u128::from(operation.returned.abs_diff(operation.sent)) > CALL_LIMIT.as_micros()
}

fn broken_by(call: &Call, answer: &Answer, settings: &Settings) -> Option<Promise> {
    match (call, answer) {
        (_, Answer::Error(error)) => {
            // Whether such an answer was true is for the checks of the namespace to say.
            let expected: &[ErrorKind] = match call {
                Call::Put { .. } | Call::Replace { only_if: Precondition::Absent, .. } => {
                    &[ErrorKind::Exists]
                }
                Call::Replace { only_if: Precondition::Matches(_), .. } => {
                    &[ErrorKind::Exists, ErrorKind::NotFound]
                }
                Call::Spoil { .. } => &[ErrorKind::Invalid, ErrorKind::Exists],
                Call::Probe { .. } => &[ErrorKind::Unauthorized],
                Call::Remove { .. } | Call::Stat { .. } | Call::Open { .. } | Call::Read { .. } => {
                    &[ErrorKind::NotFound]
                }
                _ => &[],
            };
            (!expected.contains(&error.kind)).then_some(Promise::RetryableErrors)
        }
        (Call::Spoil { .. }, _) => Some(Promise::ExactBytes),
        (Call::Put { .. } | Call::Replace { .. }, Answer::File { durable: false, .. }) => {
            Some(Promise::DurableWhenSaved)
        }
        (
            Call::Put { blob, .. } | Call::Replace { blob, .. },
            Answer::File { content, .. } | Answer::Described(content),
        ) => (*content != blob.content()).then_some(Promise::ExactBytes),
        (_, Answer::File { exposure_us, .. }) => {
            (u128::from(*exposure_us) > settings.budget.as_micros()).then_some(Promise::Budget)
        }
        (_, Answer::Job(JobState::Failed(_) | JobState::Cancelled)) => Some(Promise::JobsSucceed),
        _ => None,
    }
}
