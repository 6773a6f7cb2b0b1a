//! Durable storage: its objects, and two links whose transfers share the rate equally.

use std::{collections::BTreeMap, mem, time::Duration};

use rand::Rng;
use regrow_core::{ByteCount, ByteRate, Checkpoint, FileId, FileRef, ObjectId};
use rustc_hash::FxHashMap;

use crate::{
    World,
    worker::{self, WorkerId},
    world::Happening,
};

/// How long it takes to find out that the service is not there.
const FAILURE_DELAY: Duration = Duration::from_millis(300);

/// How durable storage is doing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Health {
    /// As configured.
    Sound,
    /// At this share of its rates.
    Slow(f64),
    /// Half of all transfers fail, and a write that fails may have landed all the same.
    Failing,
    /// Every transfer fails.
    Absent,
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Write,
    Read,
}

pub(crate) struct Durable {
    /// A file's offset in its object is its place in this list.
    objects: BTreeMap<ObjectId, Vec<FileRef>>,
    copies: FxHashMap<FileId, Vec<FileRef>>,
    links: [Link; 2],
    pub(crate) health: Health,
}

/// Bytes on their way to or from durable storage.
pub(crate) struct Transfer {
    /// What a write stores when it ends.
    pub(crate) object: Option<(ObjectId, Vec<FileRef>)>,
    /// The life of a worker that is told of its end, and the number by which that knows it.
    pub(crate) owner: (WorkerId, u64, u64),
}

struct Link {
    rate: ByteRate,
    /// How many bytes a transfer that had always been under way would have moved by `as_of`.
    progress: f64,
    as_of: Duration,
    /// By the progress at which they end.
    transfers: BTreeMap<(u64, u64), Transfer>,
    version: u64,
}

impl Durable {
    pub(crate) fn new(write_rate: ByteRate, read_rate: ByteRate) -> Self {
        let link = |rate| Link {
            rate,
            progress: 0.0,
            as_of: Duration::ZERO,
            transfers: BTreeMap::new(),
            version: 0,
        };
        let (objects, copies) = Default::default();
        Self { objects, copies, links: [write_rate, read_rate].map(link), health: Health::Sound }
    }

    pub(crate) fn object_ids(&self) -> Vec<ObjectId> {
        self.objects.keys().copied().collect()
    }

    pub(crate) fn file_at(&self, checkpoint: Checkpoint) -> Option<FileRef> {
        self.objects.get(&checkpoint.object)?.get(checkpoint.offset as usize).copied()
    }

    /// The copies of a file that are in any object.
    pub(crate) fn copies_of(&self, file: FileId) -> &[FileRef] {
        self.copies.get(&file).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn put(&mut self, object: ObjectId, files: Vec<FileRef>) {
        files.iter().for_each(|file| self.copies.entry(file.id).or_default().push(*file));
        assert!(self.objects.insert(object, files).is_none(), "object {object} was rewritten");
    }

    /// Gives the files that the object had.
    pub(crate) fn delete(&mut self, object: ObjectId) -> Vec<FileRef> {
        let files = self.objects.remove(&object).unwrap_or_default();
        for file in &files {
            let copies = self.copies.get_mut(&file.id).expect("every stored file is indexed");
            copies.swap_remove(copies.iter().position(|copy| copy == file).expect("as above"));
            if copies.is_empty() {
                self.copies.remove(&file.id);
            }
        }
        files
    }

    /// The rate of each transfer on a link.
    fn share(&self, direction: Direction) -> f64 {
        let link = &self.links[direction as usize];
        let slowness = if let Health::Slow(share) = self.health { share } else { 1.0 };
        link.rate.0 as f64 * slowness / link.transfers.len().max(1) as f64
    }
}

impl World {
    /// How many objects durable storage has.
    pub fn durable_objects(&self) -> usize {
        self.durable.objects.len()
    }

    /// Whether any bytes are on their way to durable storage.
    pub fn is_uploading(&self) -> bool {
        !self.durable.links[Direction::Write as usize].transfers.is_empty()
    }

    /// Changes how durable storage is doing.
    pub fn set_durable_health(&mut self, health: Health) {
        self.trace(|| format!("durable storage is {health:?}"));
        let directions = [Direction::Write, Direction::Read];
        directions.into_iter().for_each(|direction| self.advance(direction));
        self.durable.health = health;
        for direction in directions {
            if health == Health::Absent {
                let cut = mem::take(&mut self.durable.links[direction as usize].transfers);
                cut.into_values().for_each(|transfer| self.end_transfer(transfer));
            }
            self.reschedule(direction);
        }
    }

    pub(crate) fn start_transfer(&mut self, bytes: ByteCount, transfer: Transfer) {
        if self.durable.health == Health::Absent {
            return self.end_transfer(transfer);
        }
        let direction = if transfer.object.is_some() { Direction::Write } else { Direction::Read };
        self.advance(direction);
        let link = &mut self.durable.links[direction as usize];
        link.transfers.insert((link.progress as u64 + bytes.0, transfer.owner.2), transfer);
        self.reschedule(direction);
    }

    /// Stops the transfers that a worker knows by these numbers. A write whose last byte may have
    /// been sent goes on, and lands when nobody expects it any more.
    pub(crate) fn abort_transfers(&mut self, numbers: &[u64]) {
        for direction in [Direction::Write, Direction::Read] {
            self.advance(direction);
            let link = &mut self.durable.links[direction as usize];
            link.transfers.retain(|(_, number), transfer| {
                !numbers.contains(number)
                    || transfer.object.is_some() && self.random.random_bool(0.25)
            });
            self.reschedule(direction);
        }
    }

    pub(crate) fn on_link(&mut self, direction: Direction, version: u64) {
        if self.durable.links[direction as usize].version != version {
            return;
        }
        self.advance(direction);
        let ended = self.durable.links[direction as usize].transfers.pop_first();
        self.end_transfer(ended.expect("a transfer was due to end").1);
        self.reschedule(direction);
    }

    fn end_transfer(&mut self, Transfer { object, owner: (worker, life, number) }: Transfer) {
        let (succeeded, landed) = match self.durable.health {
            Health::Sound | Health::Slow(_) => (true, true),
            Health::Failing => self.random.random(),
            Health::Absent => (false, false),
        };
        if let Some((object, files)) = object.filter(|_| succeeded || landed) {
            self.oracle.history.bytes_written += files.iter().map(|file| file.content.size).sum();
            self.durable.put(object, files);
        }
        let delay = if succeeded { self.latency() } else { FAILURE_DELAY };
        let event = worker::Event::Transferred { number, succeeded };
        self.after(delay, Happening::Worker(worker, life, event));
    }

    fn advance(&mut self, direction: Direction) {
        let share = self.durable.share(direction);
        let link = &mut self.durable.links[direction as usize];
        if !link.transfers.is_empty() {
            link.progress += share * (self.now - link.as_of).as_secs_f64();
        }
        link.as_of = self.now;
    }

    fn reschedule(&mut self, direction: Direction) {
        let share = self.durable.share(direction);
        let link = &mut self.durable.links[direction as usize];
        link.version += 1;
        if let Some((&(end, _), _)) = link.transfers.first_key_value() {
            let left = Duration::from_secs_f64((end as f64 - link.progress).max(0.0) / share);
            let version = link.version;
            self.after(left, Happening::Link(direction, version));
        }
    }
}
