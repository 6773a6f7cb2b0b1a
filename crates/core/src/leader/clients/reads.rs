//! Tells clients where to read a file, and keeps them waiting while it is regrown.

use std::time::Duration;

use super::requests::Wait;
use crate::{
    Error, ErrorKind, FileId, FilePath, Located, RequestId, Response, Result, SessionId, Source,
    leader::{
        Core, Timer,
        tasks::runs::{Urgency, Waiter},
    },
};

/// How long a file stays wanted after a client has stopped waiting for it: long enough to read a
/// regrown file before it can be evicted, or to ask again without its rebuild being cancelled.
const LEASE: Duration = Duration::from_secs(5);
/// The most holders that a reader is told of.
const HOLDERS_OFFERED: usize = 3;

pub(crate) fn removed() -> Error {
    ErrorKind::NotFound.because("the file was removed while it was being read")
}

impl Core {
    pub(crate) fn open(
        &mut self,
        id: RequestId,
        path: &FilePath,
        wait: Duration,
    ) -> Result<Option<Response>> {
        let file = self.resolve(path)?;
        self.locate(id, file, &[], wait)
    }

    pub(crate) fn locate(
        &mut self,
        id: RequestId,
        file: FileId,
        failed: &[String],
        wait: Duration,
    ) -> Result<Option<Response>> {
        if !self.load(file.stage) || self.graph.file(file).is_none() {
            return Err(removed());
        }
        for name in failed {
            if let Some(session) = self.workers.session_of(name) {
                self.doubt_copy(session, file);
            }
        }
        if self.graph[file].is_available() {
            return self.located(file).map(Some);
        }
        if !self.graph[file].is_named {
            return Err(removed());
        }
        self.graph.update(file, |file| file.readers += 1);
        self.runs.add_waiter(file, Waiter::Read(id));
        self.wait(id, Wait::File(file), wait);
        self.want(file, Urgency::READER);
        Ok(None)
    }

    fn located(&mut self, file: FileId) -> Result<Response> {
        let source = self.source(file);
        let relay = source.checkpoint.and_then(|_| self.workers.any());
        let relay = relay.map(|session| self.workers[session].info.peer.clone());
        if source.holders.is_empty() && relay.is_none() {
            let why = format!("{} is durable, but no worker is up to read it", self.name_of(file));
            return Err(ErrorKind::TryAgain.because(why));
        }
        Ok(Response::Located(Located { source, relay }))
    }

    /// A few of a file's holders. They differ from call to call, to spread the reads of a hot file.
    pub(crate) fn offered_holders(&self, file: FileId) -> impl Iterator<Item = SessionId> + '_ {
        let holders = &self.graph[file].holders;
        let first = self.sequence as usize % holders.len().max(1);
        holders[first..].iter().chain(&holders[..first]).copied().take(HOLDERS_OFFERED)
    }

    pub(crate) fn source(&self, file: FileId) -> Source {
        let peer = |holder| self.workers[holder].info.peer.clone();
        Source {
            file: self.graph.file_ref(file),
            holders: self.offered_holders(file).map(peer).collect(),
            checkpoint: self.graph[file].checkpoint.as_deref().copied(),
        }
    }

    /// Answers a client whose file has become available.
    pub(crate) fn finish_read(&mut self, id: RequestId, file: FileId) {
        let answer = self.located(file);
        if self.end_wait(id, answer) {
            self.after(LEASE, Timer::LeaseEnds(file));
        }
    }

    /// Gives an error to every client that is waiting for `file`.
    pub(crate) fn fail_reads(&mut self, file: FileId, error: &Error) {
        for id in self.runs.take_reads(file) {
            if self.end_wait(id, Err(error.clone())) {
                self.release_reader(file);
            }
        }
    }

    pub(crate) fn read_timed_out(&mut self, id: RequestId, file: FileId) -> Error {
        self.runs.remove_waiter(file, Waiter::Read(id));
        self.after(LEASE, Timer::LeaseEnds(file));
        let why = self.why_waiting(file.maker()).unwrap_or_else(|| "it is about to start".into());
        ErrorKind::TryAgain.because(format!(
            "{} was lost and is being regrown: {why}; try again",
            self.name_of(file)
        ))
    }
}
