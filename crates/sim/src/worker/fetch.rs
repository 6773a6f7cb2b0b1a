//! Gets an attempt's inputs: from a holder if one answers, and else from a checkpoint.

use std::time::Duration;

use regrow_core::{AttemptId, ByteCount, FileRef, Outcome, Report, Source};

use super::{Event, WorkerId, attempts::Phase, errands::Purpose};
use crate::{World, durable::Transfer};

/// How long it takes to give up on holders that say nothing.
const HOLDER_PATIENCE: Duration = Duration::from_secs(1);

impl World {
    /// Whether one of the source's holders would send the file now.
    pub(super) fn is_served(&self, source: &Source) -> bool {
        let mut holders = source.holders.iter().map(|peer| &self[WorkerId::of(peer)]);
        holders.any(|holder| {
            holder.is_reachable() && !holder.is_garbling && holder.memory.keeps(&source.file)
        })
    }

    pub(super) fn can_receive(&self, id: WorkerId, source: &Source) -> bool {
        !self[id].is_cut_off && self.is_served(source)
    }

    /// Whether the source's checkpoint is there. One that is must have the file's bytes.
    pub(super) fn is_stored(&self, source: &Source) -> bool {
        let stored = source.checkpoint.and_then(|checkpoint| self.durable.file_at(checkpoint));
        assert!(stored.is_none_or(|file| file == source.file), "{source:?} points to {stored:?}");
        stored.is_some()
    }

    /// The inputs of an attempt that the worker does not have yet.
    fn absent_inputs(&self, id: WorkerId, at: usize) -> impl Iterator<Item = &Source> {
        let sources = self[id].attempts[at].inputs().map(|input| &input.source);
        sources.filter(move |source| !self[id].memory.has_arrived(&source.file))
    }

    pub(super) fn start_fetching(&mut self, id: WorkerId, at: usize) {
        if self.absent_inputs(id, at).next().is_none() {
            self[id].attempts[at].phase = Phase::Ready;
            return;
        }
        let (mut bytes, mut patience) = (ByteCount::ZERO, Duration::ZERO);
        for source in self.absent_inputs(id, at) {
            if self.can_receive(id, source) {
                bytes += source.file.content.size;
            } else if source.holders.iter().any(|peer| !self[WorkerId::of(peer)].is_reachable()) {
                patience = HOLDER_PATIENCE;
            }
        }
        let time = self.receive(id, bytes).max(patience);
        let attempt = &mut self[id].attempts[at];
        attempt.phase = Phase::Fetching { reads: 0 };
        let attempt = attempt.spec.attempt.id;
        self.later(id, time, Event::Received(attempt));
    }

    /// A file has come only if its holder was there to the end.
    pub(super) fn on_received(&mut self, id: WorkerId, attempt: AttemptId) {
        let Some(at) = self[id].position(attempt) else { return };
        let (mut received, mut to_read, mut missing) = (Vec::new(), Vec::new(), Vec::new());
        for source in self.absent_inputs(id, at) {
            if self.can_receive(id, source) {
                received.push(source.file);
            } else if !self[id].is_cut_off && self.is_stored(source) {
                to_read.push(source.file);
            } else {
                missing.push(source.file);
            }
        }
        received.into_iter().for_each(|file| self.land(id, at, file));
        if !missing.is_empty() {
            let why = "no holder served it".to_owned();
            return self.finish(id, at, Outcome::InputsMissing { files: missing, why });
        }
        self[id].attempts[at].phase = match to_read.len() {
            0 => Phase::Ready,
            reads => Phase::Fetching { reads },
        };
        for file in to_read {
            let number = self.next_number();
            self[id].transfers.insert(number, Purpose::Input { attempt, file });
            self.oracle.history.bytes_read += file.content.size;
            let owner = (id, self[id].life, number);
            self.start_transfer(file.content.size, Transfer { object: None, owner });
        }
    }

    pub(super) fn on_read(&mut self, id: WorkerId, attempt: AttemptId, file: FileRef, ok: bool) {
        let Some(at) = self[id].position(attempt) else { return };
        if !ok {
            let why = "durable storage did not answer".to_owned();
            return self.finish(id, at, Outcome::InputsMissing { files: vec![file], why });
        }
        self.land(id, at, file);
        let phase = &mut self[id].attempts[at].phase;
        *phase = match *phase {
            Phase::Fetching { reads } if reads > 1 => Phase::Fetching { reads: reads - 1 },
            _ => Phase::Ready,
        };
    }

    fn land(&mut self, id: WorkerId, at: usize, file: FileRef) {
        let worker = &mut self[id];
        worker.memory.arrive(file);
        let keep = worker.attempts[at].inputs().any(|one| one.keep && one.source.file == file);
        if keep && worker.memory.keep(file) {
            self.report(id, Report::Gained(vec![file]));
        }
    }
}
