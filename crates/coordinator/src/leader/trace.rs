//! Records the facts that the core announces.

use std::{
    fs::File,
    io::Write,
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::Context;
use regrow_core::Fact;
use serde::Serialize;

/// The trace file, if there is one.
pub(super) struct Trace {
    file: Option<File>,
    /// Whole lines only, so that a reader never sees half of one.
    unwritten: Vec<u8>,
}

#[derive(Serialize)]
struct Line<'a> {
    at_us: u64,
    #[serde(flatten)]
    fact: &'a Fact,
}

impl Trace {
    pub(super) fn open(path: Option<&Path>) -> anyhow::Result<Self> {
        let open = |path: &Path| {
            let file = File::options().create(true).append(true).open(path);
            file.with_context(|| format!("cannot open the trace file {}", path.display()))
        };
        Ok(Self { file: path.map(open).transpose()?, unwritten: Vec::new() })
    }

    pub(super) fn record(&mut self, fact: &Fact) {
        match fact {
            Fact::WorkerJoined { name } => tracing::info!(worker = name, "a worker joined"),
            Fact::WorkerLost { name, files_lost } => {
                tracing::warn!(worker = name, files_lost, "a worker was lost");
            }
            Fact::Quarantined { why } => tracing::warn!(why, "a recipe was quarantined"),
            _ => {}
        }
        if self.file.is_some() {
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            let line = Line { at_us: now.as_micros() as u64, fact };
            serde_json::to_writer(&mut self.unwritten, &line).expect("a fact is valid JSON");
            self.unwritten.push(b'\n');
        }
    }

    pub(super) fn flush(&mut self) {
        if let Some(Err(error)) = self.file.as_mut().map(|file| file.write_all(&self.unwritten)) {
            tracing::error!(%error, "cannot write the trace file; it ends here");
            self.file = None;
        }
        self.unwritten.clear();
    }
}
