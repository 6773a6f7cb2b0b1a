//! The trace file: a line of JSON for each attempt whose program ran, for auditors and profiling.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    path::Path,
    time::{Duration, SystemTime},
};

use regrow_core::{Outcome, Purpose, TaskSpec};
use serde::Serialize;

/// Where one attempt's time went.
#[derive(Clone, Copy, Default)]
pub(super) struct Timings {
    /// From the arrival of the command to the start of the program. It includes `fetching`.
    pub(super) waiting: Duration,
    pub(super) fetching: Duration,
    /// The start and end of the program's last run, if it came to that. A trial has several.
    pub(super) ran: Option<(SystemTime, SystemTime)>,
    /// As the leader is told it: without pauses and the sandbox's setup.
    pub(super) run_time: Duration,
    pub(super) hashing: Duration,
}

#[derive(Serialize)]
struct Line<'a> {
    worker: &'a str,
    attempt: String,
    task: String,
    purpose: &'static str,
    is_follower: bool,
    inputs: Vec<String>,
    output_sizes: Vec<u64>,
    outcome: &'static str,
    start_us: u128,
    end_us: u128,
    run_us: u128,
    waiting_us: u128,
    fetching_us: u128,
    hashing_us: u128,
}

/// An open trace file.
pub(super) struct Trace(File);

impl Trace {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        OpenOptions::new().append(true).create(true).open(path).map(Self)
    }

    /// Appends with one write, so that workers may share a file.
    pub(super) fn record(&self, worker: &str, spec: &TaskSpec, outcome: &Outcome, times: Timings) {
        let Some((start, end)) = times.ran else { return };
        let micros = |at: SystemTime| {
            at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros()
        };
        let inputs = spec.inputs.iter().flatten();
        let line = Line {
            worker,
            attempt: spec.attempt.id.to_string(),
            task: spec.attempt.task.to_string(),
            purpose: purpose_name(spec.attempt.purpose),
            is_follower: spec.follows.is_some(),
            inputs: inputs.map(|input| input.source.file.id.to_string()).collect(),
            output_sizes: match outcome {
                Outcome::Succeeded(success) => success.outputs.iter().map(|o| o.size.0).collect(),
                _ => Vec::new(),
            },
            outcome: outcome_name(outcome),
            start_us: micros(start),
            end_us: micros(end),
            run_us: times.run_time.as_micros(),
            waiting_us: times.waiting.as_micros(),
            fetching_us: times.fetching.as_micros(),
            hashing_us: times.hashing.as_micros(),
        };
        let mut bytes = serde_json::to_vec(&line).expect("a line is plain data");
        bytes.push(b'\n');
        if let Err(error) = (&self.0).write_all(&bytes) {
            tracing::warn!(%error, "cannot write to the trace file");
        }
    }
}

fn purpose_name(purpose: Purpose) -> &'static str {
    match purpose {
        Purpose::Trial => "trial",
        Purpose::First => "first",
        Purpose::Rebuild => "rebuild",
        Purpose::Audit => "audit",
    }
}

fn outcome_name(outcome: &Outcome) -> &'static str {
    match outcome {
        Outcome::Succeeded(_) => "succeeded",
        Outcome::Failed { .. } => "failed",
        Outcome::Refused { .. } => "refused",
        Outcome::Outgrew { .. } => "outgrew",
        Outcome::InputsMissing { .. } => "inputs-missing",
        Outcome::Aborted { .. } => "aborted",
    }
}
