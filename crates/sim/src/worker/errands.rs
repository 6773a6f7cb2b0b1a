//! What a worker does besides running tasks: checkpoints, copies and deletions for the leader, and
//! files for clients.

use std::time::Duration;

use regrow_core::{
    AttemptId, Checkpoint, Content, FileRef, Located, ObjectId, Report, SessionId, Source,
    UploadTicket,
};

use super::{Event, WorkerId};
use crate::{Health, World, durable::Transfer};

/// A client's upload stays in memory only below this share of it.
const EASY_SHARE: f64 = 0.75;

/// What a transfer to or from durable storage is for.
pub(crate) enum Purpose {
    Upload { object: ObjectId, files: Vec<FileRef> },
    Input { attempt: AttemptId, file: FileRef },
}

impl World {
    pub(super) fn upload(&mut self, id: WorkerId, object: ObjectId, files: Vec<FileRef>) {
        if let Some(file) = files.iter().find(|file| !self[id].memory.keeps(file)) {
            let result = Err(format!("it has no copy of {}", file.id));
            return self.report(id, Report::Uploaded { object, result });
        }
        files.iter().for_each(|&file| self[id].memory.start_using(file));
        let (number, bytes) = (self.next_number(), files.iter().map(|f| f.content.size).sum());
        self[id].transfers.insert(number, Purpose::Upload { object, files: files.clone() });
        let owner = (id, self[id].life, number);
        self.start_transfer(bytes, Transfer { object: Some((object, files)), owner });
    }

    pub(super) fn on_transferred(&mut self, id: WorkerId, number: u64, succeeded: bool) {
        match self[id].transfers.remove(&number) {
            None => {}
            Some(Purpose::Input { attempt, file }) => self.on_read(id, attempt, file, succeeded),
            Some(Purpose::Upload { object, files }) => {
                files.iter().for_each(|file| self[id].memory.stop_using(file));
                let checkpoint = |(file, offset): (&FileRef, u64)| Checkpoint {
                    object,
                    offset,
                    length: file.content.size,
                };
                let checkpoints =
                    succeeded.then(|| files.iter().zip(0..).map(checkpoint).collect());
                let result = checkpoints.ok_or_else(|| "the service did not answer".to_owned());
                self.report(id, Report::Uploaded { object, result });
            }
        }
    }

    /// No later session would hear how an upload went, so it ends with its own.
    pub(super) fn abort_errands(&mut self, id: WorkerId) {
        let worker = &mut self[id];
        let mut numbers = Vec::new();
        worker.transfers.retain(|&number, purpose| {
            let Purpose::Upload { files, .. } = purpose else { return true };
            files.iter().for_each(|file| worker.memory.stop_using(file));
            numbers.push(number);
            false
        });
        self.abort_transfers(&numbers);
    }

    pub(super) fn order(&mut self, id: WorkerId, session: SessionId, source: Source) {
        let time = self.receive(id, source.file.content.size);
        self.later(id, time, Event::Ordered(session, Box::new(source)));
    }

    pub(super) fn on_ordered(&mut self, id: WorkerId, session: SessionId, source: &Source) {
        if self.session(id, session).is_none() {
            return;
        }
        let (file, memory) = (source.file, &self[id].memory);
        if memory.lacking(memory.room_needed(&file)).0 > 0 || !self.can_receive(id, source) {
            self.report(id, Report::FetchFailed { file, why: "no room, or no holder".into() });
        } else if self[id].memory.keep(file) {
            self.report(id, Report::Gained(vec![file]));
        }
    }

    pub(super) fn delete_objects(&mut self, objects: Vec<ObjectId>) {
        if self.durable.health == Health::Absent {
            return;
        }
        for object in objects {
            let files = self.durable.delete(object);
            self.oracle.on_deleted(&files, &self.durable);
        }
        if self.config.is_thorough {
            self.oracle.check_live_files();
        }
    }

    pub(super) fn list_objects(&mut self, id: WorkerId) {
        if self.durable.health != Health::Absent {
            self.report(id, Report::Objects(self.durable.object_ids()));
        }
    }

    /// Sends a client's bytes through the ticket's worker to durable storage, if both can be reached.
    /// It takes no time: a client that is slow to commit stands for a slow upload.
    pub fn put(&mut self, ticket: &UploadTicket, content: Content) -> Option<Checkpoint> {
        let (id, file) = (WorkerId::of(&ticket.worker), FileRef { id: ticket.file, content });
        if !self[id].is_reachable() || self.durable.health == Health::Absent {
            return None;
        }
        self.durable.put(ticket.object, vec![file]);
        let memory = &mut self[id].memory;
        if memory.taken() + memory.room_needed(&file) <= memory.limit.scaled(EASY_SHARE) {
            memory.keep(file);
            self.report(id, Report::Gained(vec![file]));
        }
        Some(Checkpoint { object: ticket.object, offset: 0, length: content.size })
    }

    /// Reads a file as a client does. If it cannot, gives the names of the holders that failed.
    pub fn get(&self, Located { source, relay }: &Located) -> Result<Content, Vec<String>> {
        let has_relay = relay.as_ref().is_some_and(|peer| self[WorkerId::of(peer)].is_reachable());
        let is_relayed =
            has_relay && self.durable.health != Health::Absent && self.is_stored(source);
        if is_relayed || self.is_served(source) {
            return Ok(source.file.content);
        }
        Err(source.holders.iter().map(|peer| peer.name.clone()).collect())
    }

    /// How long from now until a worker has received this much more from others.
    pub(super) fn receive(&mut self, id: WorkerId, bytes: regrow_core::ByteCount) -> Duration {
        let start = self[id].receiving_until.max(self.now);
        self[id].receiving_until = start + self.config.network_rate.time_for(bytes);
        self[id].receiving_until - self.now + self.latency()
    }
}
