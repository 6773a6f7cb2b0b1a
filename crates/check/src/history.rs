//! The record of a run: a folder with one file of JSON lines for each process that took part.
//!
//! A call is written before it is sent, so a client that is killed leaves its last calls open. Times
//! are the machine's monotonic clock, so one history comes from one machine. Clients on several
//! machines keep a history and a bucket each.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    ops::Range,
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use regrow_core::{Content, Error, ErrorKind, FileId, JobState, Precondition, TokenId};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::{blob::Blob, plan::Plan};

const EXTENSION: &str = "history";

/// Microseconds of the machine's monotonic clock.
pub type Time = i64;

/// When a call that never returned is taken to have.
pub const NEVER: Time = Time::MAX;

/// Many times the libraries' patience, so a call that takes this long hangs.
pub const CALL_LIMIT: Duration = Duration::from_secs(120);

/// The time now.
pub fn now() -> Time {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}

/// The promises that a run can find broken. `docs/promises.md` words them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[expect(missing_docs, reason = "docs/promises.md describes each")]
pub enum Promise {
    ExactBytes,
    RetryableErrors,
    NothingLost,
    Linearizable,
    AllOrNone,
    UniqueIds,
    DurableWhenSaved,
    JobsSucceed,
    Budget,
    MemoryLimit,
    Recovers,
    NoCrash,
    Refusal,
    Quarantine,
    Tokens,
}

/// The interface that a call goes through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Via {
    /// The Rust client.
    #[default]
    Native,
    /// boto3 and a gateway.
    S3,
    /// The `regrow` package, and its filesystem for fsspec.
    Python,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// The evidence.
    pub what: String,
}

impl Promise {
    /// A violation of this promise.
    pub fn broken(self, what: impl Into<String>) -> Violation {
        Violation { promise: self, what: what.into() }
    }
}

/// What a client sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are the client API's")]
pub enum Call {
    Put {
        path: String,
        blob: Blob,
    },
    /// A write to a bucket that allows overwrites.
    Replace {
        path: String,
        blob: Blob,
        only_if: Precondition,
    },
    /// A write that is abandoned, or whose checksum is wrong.
    Spoil {
        path: String,
        blob: Blob,
    },
    Remove {
        path: String,
    },
    RemovePrefix {
        prefix: String,
    },
    Stat {
        path: String,
    },
    List {
        prefix: String,
    },
    ListPage {
        prefix: String,
        after: Option<String>,
    },
    Open {
        path: String,
    },
    Read {
        path: String,
        opened: Content,
        range: Range<u64>,
        is_remote: bool,
    },
    Submit(Box<Plan>),
    Watch {
        folder: String,
    },
    Revoke {
        token: TokenId,
    },
    /// A read, under that token, of a file that is never removed.
    Probe {
        token: TokenId,
        is_in_scope: bool,
    },
}

impl Call {
    /// The path or prefix that it concerns.
    pub fn subject(&self) -> &str {
        match self {
            Self::Put { path, .. }
            | Self::Replace { path, .. }
            | Self::Spoil { path, .. }
            | Self::Remove { path }
            | Self::Stat { path }
            | Self::Open { path }
            | Self::Read { path, .. } => path,
            Self::RemovePrefix { prefix }
            | Self::List { prefix }
            | Self::ListPage { prefix, .. } => prefix,
            Self::Submit(plan) => &plan.folder,
            Self::Watch { folder } => folder,
            Self::Revoke { .. } | Self::Probe { .. } => "",
        }
    }

    /// `/BUCKET/names/GROUP`, `/BUCKET/jobs/JOB` or `/BUCKET/large/JOB`. No call concerns two such folders.
    pub fn folder(&self) -> &str {
        let subject = self.subject();
        subject.match_indices('/').nth(3).map_or(subject, |(end, _)| &subject[..end])
    }
}

/// What a client got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are the client API's")]
pub enum Answer {
    Done,
    /// The path is not there now. S3 does not say whether it was.
    Gone,
    /// A file, from an interface that gives no id.
    Described(Content),
    Removed(u64),
    File {
        id: FileId,
        content: Content,
        durable: bool,
        exposure_us: u64,
    },
    Opened {
        id: FileId,
        content: Content,
    },
    Entries(Vec<(String, u64)>),
    Page {
        entries: Vec<(String, u64)>,
        next: Option<String>,
    },
    Bytes(Content),
    Job(JobState),
    Error(Error),
}

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Line {
    /// A call is about to be sent. Its `number` is unique in the file.
    Sent {
        number: u64,
        at: Time,
        call: Call,
        #[serde(default)]
        via: Via,
    },
    /// That call has returned.
    Got { number: u64, at: Time, answer: Answer },
    /// A fault begins.
    Fault { at: Time, what: String },
    /// A promise was seen to break, in a way that no call shows.
    Violation(Violation),
    /// The cluster's settings.
    Settings(regrow_core::Settings),
    /// Since the faults ended, every job has been waited for and every file read.
    Settled,
}

/// Appends to one file of a history.
pub struct Recorder {
    file: Mutex<File>,
    calls: AtomicU64,
    call_limit: Duration,
}

impl Recorder {
    /// Starts the file `name` of the history in `dir`.
    pub fn create(dir: &Path, name: &str) -> Result<Self> {
        fs::create_dir_all(dir)?;
        let path = dir.join(name).with_extension(EXTENSION);
        let file = File::create_new(&path).with_context(|| format!("cannot create {path:?}"))?;
        Ok(Self { file: Mutex::new(file), calls: AtomicU64::new(0), call_limit: CALL_LIMIT })
    }

    /// Writes a line. A history with a hole proves nothing, so a failure ends the process.
    pub fn write(&self, line: &Line) {
        let mut text = serde_json::to_vec(line).expect("a line is plain data");
        text.push(b'\n');
        self.file.lock().write_all(&text).expect("the history can be written");
    }

    /// Writes that a promise was seen to break.
    pub fn report(&self, violation: Violation) {
        eprintln!("VIOLATION {:?}: {}", violation.promise, violation.what);
        self.write(&Line::Violation(violation));
    }

    /// Writes `call`, runs `work`, and writes what came of it. Work that outlasts [`CALL_LIMIT`] is
    /// given up with an error that is not retryable, so a hang is a violation.
    pub async fn record<T>(
        &self,
        call: Call,
        work: impl Future<Output = Result<T, Error>>,
        describe: impl FnOnce(&T) -> Answer,
    ) -> Result<T, Error> {
        self.record_via(Via::Native, call, work, describe).await
    }

    /// As [`Self::record`], for any interface.
    pub async fn record_via<T>(
        &self,
        via: Via,
        call: Call,
        work: impl Future<Output = Result<T, Error>>,
        describe: impl FnOnce(&T) -> Answer,
    ) -> Result<T, Error> {
        let number = self.calls.fetch_add(1, Ordering::Relaxed);
        self.write(&Line::Sent { number, at: now(), call, via });
        let outcome = tokio::time::timeout(self.call_limit, work).await.unwrap_or_else(|_| {
            Err(ErrorKind::Failed.because(format!("it gave no answer in {:?}", self.call_limit)))
        });
        let at = now();
        let answer = outcome.as_ref().map_or_else(|error| Answer::Error(error.clone()), describe);
        self.write(&Line::Got { number, at, answer });
        outcome
    }
}

/// A call and its answer.
#[derive(Clone, Debug, PartialEq)]
pub struct Operation {
    /// What was sent.
    pub call: Call,
    /// Through what.
    pub via: Via,
    /// When.
    pub sent: Time,
    /// What came back, if the client lived to see it.
    pub answer: Option<Answer>,
    /// When, or [`NEVER`].
    pub returned: Time,
}

/// A whole history.
#[derive(Debug, Default)]
pub struct History {
    /// In the order in which they were sent.
    pub operations: Vec<Operation>,
    /// The lines that are not part of an operation.
    pub notes: Vec<Line>,
}

impl History {
    /// Reads every file of the history in `dir`.
    pub fn read(dir: &Path) -> Result<Self> {
        let mut history = Self::default();
        for entry in fs::read_dir(dir).with_context(|| format!("cannot read {dir:?}"))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == EXTENSION) {
                history.read_file(&path).with_context(|| format!("cannot read {path:?}"))?;
            }
        }
        history.operations.sort_by_key(|operation| operation.sent);
        Ok(history)
    }

    fn read_file(&mut self, path: &Path) -> Result<()> {
        let (mut reader, mut text) = (BufReader::new(File::open(path)?), String::new());
        let mut open = HashMap::new();
        // A client that was killed may have left half a line at the end.
        while reader.read_line(&mut text)? > 0 && text.ends_with('\n') {
            match serde_json::from_str(&text)? {
                Line::Sent { number, at, call, via } => {
                    open.insert(
                        number,
                        Operation { call, via, sent: at, answer: None, returned: NEVER },
                    );
                }
                Line::Got { number, at, answer } => {
                    let sent = open.remove(&number).context("an answer has no call")?;
                    self.operations.push(Operation { answer: Some(answer), returned: at, ..sent });
                }
                note => self.notes.push(note),
            }
            text.clear();
        }
        self.operations.extend(open.into_values());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_native_call_that_never_returns_is_given_up_and_breaks_a_promise() {
        let (dir, call_limit) = (tempfile::tempdir().unwrap(), Duration::from_millis(10));
        let recorder = Recorder { call_limit, ..Recorder::create(dir.path(), "client").unwrap() };
        recorder.write(&Line::Settings(regrow_core::Settings {
            budget: call_limit,
            budget_slots: 1,
            durable_rate: regrow_core::ByteRate(1),
            worker_timeout: call_limit,
        }));
        recorder.write(&Line::Settled);
        let call = Call::Stat { path: "/b/names/g/0".into() };
        let hang = recorder.record(call, std::future::pending(), |()| Answer::Done);
        tokio::time::timeout(CALL_LIMIT, hang).await.expect("it is given up").unwrap_err();
        let violations = crate::verify::verify(dir.path()).unwrap().violations;
        let broken: Vec<_> = violations.iter().map(|violation| violation.promise).collect();
        assert_eq!(broken, [Promise::RetryableErrors]);
    }
}
