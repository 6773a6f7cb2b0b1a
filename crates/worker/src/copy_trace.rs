//! A line of JSON for each change in what the worker holds, so that an auditor can tell what a
//! failure took and what survived it. The file is the trace file's name with `.copies` added.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
    time::SystemTime,
};

use regrow_core::FileRef;
use serde::Serialize;

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Change {
    Kept,
    Dropped,
    /// The worker holds nothing any more.
    Emptied,
}

#[derive(Serialize)]
struct Line {
    at_us: u128,
    change: Change,
    files: Vec<String>,
}

/// The open file, if the worker traces.
pub(crate) struct CopyTrace(Option<File>);

impl CopyTrace {
    pub(crate) fn open(trace_file: Option<&Path>) -> io::Result<Self> {
        let open = |path: &Path| {
            let mut path = path.as_os_str().to_owned();
            path.push(".copies");
            File::options().append(true).create(true).open(path)
        };
        let trace = Self(trace_file.map(open).transpose()?);
        trace.record(Change::Emptied, []);
        Ok(trace)
    }

    pub(crate) fn record(&self, change: Change, files: impl IntoIterator<Item = FileRef>) {
        let Some(mut file) = self.0.as_ref() else { return };
        let at_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
        let files = files.into_iter().map(|file| file.id.to_string()).collect();
        let mut bytes = serde_json::to_vec(&Line { at_us, change, files }).expect("it is plain");
        bytes.push(b'\n');
        if let Err(error) = file.write_all(&bytes) {
            tracing::warn!(%error, "cannot write to the trace of copies");
        }
    }
}
