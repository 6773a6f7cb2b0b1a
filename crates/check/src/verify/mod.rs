//! Holds a history against the promises. It reads files, and never talks to a cluster.

mod answers;
mod budget;
mod jobs;
mod names;
#[cfg(test)]
mod tests;
mod tokens;

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
};

use anyhow::{Context, Result};
use regrow_core::{JobState, Settings};
use serde::Serialize;

pub use self::names::PATHS_PER_FOLDER;
use crate::history::{Answer, Call, History, Line, Operation, Promise, Via, Violation};

const SHOWN_PER_PROMISE: usize = 5;

/// What a run showed.
#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    /// Faults injected.
    pub faults: usize,
    /// Calls that got a definite answer. Opening a file and reading it count as one.
    pub operations: usize,
    /// Calls that got a retryable error, or whose client died.
    pub operations_unanswered: usize,
    /// Of the operations, those through S3.
    pub operations_s3: usize,
    /// Those through Python.
    pub operations_python: usize,
    /// Writes to the bucket that allows overwrites, accepted or refused.
    pub overwrites: usize,
    /// Reads that were tried under a token, to see whether it is refused.
    pub token_probes: usize,
    /// Jobs of Python recipes that were seen to succeed.
    pub jobs_python: usize,
    /// Reads whose bytes were checked.
    pub reads: usize,
    /// Jobs seen to succeed.
    pub jobs: usize,
    /// What the traces showed.
    #[serde(flatten)]
    pub audit: budget::Audit,
    /// The broken promises.
    #[serde(serialize_with = "count")]
    pub violations: Vec<Violation>,
}

fn count<S: serde::Serializer>(violations: &[Violation], serializer: S) -> Result<S::Ok, S::Error> {
    violations.len().serialize(serializer)
}

/// Checks the history in `dir`, and the nodes' `*.trace` files if they are there too.
pub fn verify(dir: &Path) -> Result<Verdict> {
    let history = History::read(dir)?;
    let settings = history.notes.iter().find_map(|note| match note {
        Line::Settings(settings) => Some(settings),
        _ => None,
    });
    let settings = settings.context("the history lacks the cluster's settings")?;
    let mut verdict = judge(&history, settings);
    verdict.audit = budget::audit(dir, settings, &mut verdict.violations)?;
    Ok(verdict)
}

fn judge(history: &History, settings: &Settings) -> Verdict {
    let mut verdict = Verdict::default();
    for note in &history.notes {
        match note {
            Line::Fault { .. } => verdict.faults += 1,
            Line::Violation(violation) => verdict.violations.push(violation.clone()),
            _ => {}
        }
    }
    if !history.notes.contains(&Line::Settled) {
        let what = "nothing was read after the last fault; run `regrow-check settle`";
        verdict.violations.push(Promise::Recovers.broken(what));
    }
    verdict.violations.extend(answers::check(&history.operations, settings));
    verdict.violations.extend(tokens::check(&history.operations));
    let mut folders: HashMap<&str, Vec<&Operation>> = HashMap::new();
    for operation in &history.operations {
        folders.entry(operation.call.folder()).or_default().push(operation);
        match (&operation.call, operation.definite_answer()) {
            (_, None) => verdict.operations_unanswered += 1,
            (Call::Read { .. }, Some(_)) => verdict.reads += 1,
            (_, Some(_)) => verdict.count(operation),
        }
    }
    for (folder, operations) in folders {
        let has_succeeded = operations.iter().any(|it| it.shows_success());
        let is_of_python =
            |it: &&Operation| it.via == Via::Python && matches!(it.call, Call::Submit(_));
        verdict.jobs += usize::from(has_succeeded);
        verdict.jobs_python += usize::from(has_succeeded && operations.iter().any(is_of_python));
        verdict.violations.extend(match folder.split('/').nth(2) {
            Some("names") => names::check(folder, &operations),
            _ => jobs::check(&operations),
        });
    }
    verdict
}

impl Verdict {
    fn count(&mut self, operation: &Operation) {
        self.operations += 1;
        self.operations_s3 += usize::from(operation.via == Via::S3);
        self.operations_python += usize::from(operation.via == Via::Python);
        self.overwrites += usize::from(matches!(operation.call, Call::Replace { .. }));
        self.token_probes += usize::from(matches!(operation.call, Call::Probe { .. }));
    }

    /// Prints the first violations of each promise.
    pub fn print_violations(&self) {
        let mut by_promise: BTreeMap<Promise, Vec<&str>> = BTreeMap::new();
        for violation in &self.violations {
            by_promise.entry(violation.promise).or_default().push(&violation.what);
        }
        for (promise, cases) in by_promise {
            for what in cases.iter().take(SHOWN_PER_PROMISE) {
                println!("VIOLATION {promise:?}: {what} (one of {})", cases.len());
            }
        }
    }
}

impl Operation {
    /// Its answer, unless that leaves open what happened.
    fn definite_answer(&self) -> Option<&Answer> {
        self.answer
            .as_ref()
            .filter(|it| !matches!(it, Answer::Error(error) if error.is_retryable()))
    }

    fn shows_success(&self) -> bool {
        self.answer == Some(Answer::Job(JobState::Succeeded))
    }

    fn describe(&self) -> String {
        let call = match &self.call {
            Call::Submit(plan) => format!("Submit {}", plan.folder),
            call => format!("{call:?}"),
        };
        format!("[{}..{}] {:?} {call} gave {:?}", self.sent, self.returned, self.via, self.answer)
    }
}
