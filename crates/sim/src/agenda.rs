//! Things that are due at a virtual time.

use std::{cmp::Ordering, collections::BinaryHeap, time::Duration};

/// Those that are due at the same time come out in the order in which they went in.
pub(crate) struct Agenda<T> {
    entries: BinaryHeap<Entry>,
    /// Kept apart, so that the heap moves only small entries.
    items: Vec<Option<T>>,
    free: Vec<u32>,
    added: u64,
}

#[derive(PartialEq, Eq)]
struct Entry {
    nanos: u64,
    order: u64,
    slot: u32,
}

impl Ord for Entry {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.nanos, other.order).cmp(&(self.nanos, self.order))
    }
}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { entries: BinaryHeap::new(), items: Vec::new(), free: Vec::new(), added: 0 }
    }
}

impl<T> Agenda<T> {
    pub(crate) fn add(&mut self, at: Duration, item: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() as u32 - 1
        });
        self.items[slot as usize] = Some(item);
        self.added += 1;
        self.entries.push(Entry { nanos: at.as_nanos() as u64, order: self.added, slot });
    }

    pub(crate) fn next_time(&self) -> Option<Duration> {
        self.entries.peek().map(|entry| Duration::from_nanos(entry.nanos))
    }

    /// The first item, if it is due by `limit`.
    pub(crate) fn take_due(&mut self, limit: Duration) -> Option<(Duration, T)> {
        let at = self.next_time().filter(|&at| at <= limit)?;
        let Entry { slot, .. } = self.entries.pop()?;
        self.free.push(slot);
        Some((at, self.items[slot as usize].take()?))
    }
}
