//! The promises that an answer keeps or breaks whatever the order of the calls.

use std::collections::HashMap;

use regrow_core::{ErrorKind, JobState, Settings};

use crate::history::{Answer, Call, Operation, Promise, Violation};

pub(super) fn check(operations: &[Operation], settings: &Settings) -> Vec<Violation> {
    let mut violations = Vec::new();
    let mut files = HashMap::new();
    for operation in operations {
        let Some(answer) = operation.definite_answer() else { continue };
        if let Some(promise) = broken_by(&operation.call, answer, settings) {
            violations.push(promise.broken(operation.describe()));
        }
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

fn broken_by(call: &Call, answer: &Answer, settings: &Settings) -> Option<Promise> {
    match (call, answer) {
        (_, Answer::Error(error)) => {
            // Whether such an answer was true is for the checks of the namespace to say.
            let expected = match call {
                Call::Put { .. } => Some(ErrorKind::Exists),
                Call::Remove { .. } | Call::Stat { .. } | Call::Open { .. } | Call::Read { .. } => {
                    Some(ErrorKind::NotFound)
                }
                _ => None,
            };
            (expected != Some(error.kind)).then_some(Promise::RetryableErrors)
        }
        (Call::Put { .. }, Answer::File { durable: false, .. }) => Some(Promise::DurableWhenSaved),
        (Call::Put { blob, .. }, Answer::File { content, .. }) => {
            (*content != blob.content()).then_some(Promise::ExactBytes)
        }
        (_, Answer::File { exposure_us, .. }) => {
            (u128::from(*exposure_us) > settings.budget.as_micros()).then_some(Promise::Budget)
        }
        (_, Answer::Job(JobState::Failed(_) | JobState::Cancelled)) => Some(Promise::JobsSucceed),
        _ => None,
    }
}
