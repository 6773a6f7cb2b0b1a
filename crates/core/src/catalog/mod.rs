//! The catalog: everything that must survive a leader, as typed records over a [`Store`].
//!
//! The leader reads its own writes at once, through an overlay that holds each until the log has
//! applied it. Nobody else can see them early, since actions wait for the log too.

pub(crate) mod keys;
mod names;
mod objects;
mod records;

use std::{
    collections::{BTreeMap, btree_map::Entry},
    iter, mem,
    ops::Bound,
};

pub(crate) use keys::Key;
pub(crate) use names::Name;
pub(crate) use records::*;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Moment, ObjectId, Store, Write};

pub(crate) struct Catalog {
    store: Box<dyn Store>,
    overlay: BTreeMap<Vec<u8>, Unapplied>,
    /// The batch that writes go into now, and the last write to each key in it.
    batch: u64,
    written: Vec<Write>,
    /// The records of objects that have changed since they were last written.
    unsaved_objects: BTreeMap<ObjectId, ObjectCounts>,
    /// No entry of the expiry index is before this. It saves scanning over deleted entries.
    expired_through: Moment,
}

struct Unapplied {
    batch: u64,
    /// Where it is among its batch's writes.
    position: usize,
    value: Option<Vec<u8>>,
}

pub(crate) fn encode(record: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(record).expect("records are plain data")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("the catalog holds only records of this format")
}

impl Catalog {
    pub(crate) fn new(store: Box<dyn Store>) -> Self {
        Self {
            store,
            overlay: BTreeMap::new(),
            batch: 1,
            written: Vec::new(),
            unsaved_objects: BTreeMap::new(),
            expired_through: Moment::default(),
        }
    }

    pub(crate) fn get<T: DeserializeOwned>(&self, key: &Key<T>) -> Option<T> {
        match self.overlay.get(&key.bytes) {
            Some(unapplied) => unapplied.value.as_deref().map(decode),
            None => self.store.get(&key.bytes).as_deref().map(decode),
        }
    }

    pub(crate) fn put<T: Serialize>(&mut self, key: Key<T>, record: &T) {
        self.write(key.bytes, Some(encode(record)));
    }

    pub(crate) fn delete<T>(&mut self, key: Key<T>) {
        self.write(key.bytes, None);
    }

    /// Puts a record that [`Self::expire`] deletes at `expires`.
    pub(crate) fn put_until<T: Serialize>(&mut self, key: Key<T>, record: &T, expires: Moment) {
        self.put(keys::expiry(expires, &key.bytes), &());
        self.put(key, record);
    }

    /// Deletes, before its time, a record that was put until `expires`.
    pub(crate) fn delete_early<T>(&mut self, key: Key<T>, expires: Moment) {
        self.delete(keys::expiry(expires, &key.bytes));
        self.delete(key);
    }

    /// Adds `change` to a count, which is absent when it is zero, and gives the sum.
    pub(crate) fn count(&mut self, key: Key<u32>, change: i32) -> u32 {
        let count = self.get(&key).unwrap_or(0).checked_add_signed(change);
        let count = count.expect("nothing is released more often than it was counted");
        self.write(key.bytes, (count > 0).then(|| encode(&count)));
        count
    }

    /// Deletes up to `limit` records whose time came before `now`, and gives their keys.
    pub(crate) fn expire(&mut self, now: Moment, limit: usize) -> Vec<Vec<u8>> {
        let start = keys::expiry(self.expired_through, &[]).bytes;
        let due = self.scan_bytes(start, &keys::expiry(now, &[]).bytes, limit);
        if due.len() < limit {
            self.expired_through = now;
        }
        let expired: Vec<_> = due.iter().map(|(at, _)| keys::expiring_key(at).to_vec()).collect();
        let entries = due.into_iter().map(|(entry, _)| entry);
        entries.chain(expired.clone()).for_each(|key| self.write(key, None));
        expired
    }

    /// Up to `limit` records whose keys start with `prefix` and come after `after`, in order, each
    /// with the part of its key that follows the table's tag.
    pub(crate) fn scan<T: DeserializeOwned>(
        &self,
        prefix: &Key<T>,
        after: Option<&Key<T>>,
        limit: usize,
    ) -> Vec<(Vec<u8>, T)> {
        let entries = self.scan_raw(prefix, after.map(|after| &after.bytes[..]), limit);
        entries.into_iter().map(|(key, value)| (key[1..].to_vec(), decode(&value))).collect()
    }

    /// Up to `limit` records from `start` until `end`, each with its whole key.
    fn scan_between<T: DeserializeOwned>(
        &self,
        start: &Key<T>,
        end: &Key<T>,
        limit: usize,
    ) -> Vec<(Vec<u8>, T)> {
        let entries = self.scan_bytes(start.bytes.clone(), &end.bytes, limit);
        entries.into_iter().map(|(key, value)| (key, decode(&value))).collect()
    }

    /// Up to `limit` raw entries whose keys start with `prefix` and come after `after`.
    pub(crate) fn scan_raw<T>(
        &self,
        prefix: &Key<T>,
        after: Option<&[u8]>,
        limit: usize,
    ) -> Vec<(Vec<u8>, Vec<u8>)> {
        let start = after.map(|after| [after, &[0]].concat()).unwrap_or_default();
        self.scan_bytes(start.max(prefix.bytes.clone()), &prefix.end(), limit)
    }

    /// Up to `limit` raw entries, of any table, that come after `after`.
    pub(crate) fn scan_tables(
        &self,
        after: Option<&[u8]>,
        limit: usize,
    ) -> Vec<(Vec<u8>, Vec<u8>)> {
        self.scan_bytes([after.unwrap_or_default(), &[0]].concat(), &[u8::MAX], limit)
    }

    /// The raw entries whose keys start with `prefix`.
    pub(crate) fn scan_all<T>(&self, prefix: &Key<T>) -> Vec<(Vec<u8>, Vec<u8>)> {
        self.scan_bytes(prefix.bytes.clone(), &prefix.end(), usize::MAX)
    }

    fn scan_bytes(&self, mut start: Vec<u8>, end: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut found = Vec::new();
        // The overlay may hide some of a page from the store, so it can take several.
        while found.len() < limit && start.as_slice() < end {
            let page = self.store.scan(&start, end, limit);
            let page_end = match page.last() {
                Some((last, _)) if page.len() == limit => [&last[..], &[0]].concat(),
                _ => end.to_vec(),
            };
            let range = (Bound::Included(&start[..]), Bound::Excluded(&page_end[..]));
            let mut page = page.into_iter().peekable();
            for (key, unapplied) in self.overlay.range::<[u8], _>(range) {
                found.extend(iter::from_fn(|| page.next_if(|(stored, _)| stored < key)));
                page.next_if(|(stored, _)| stored == key);
                found.extend(unapplied.value.clone().map(|value| (key.clone(), value)));
            }
            found.extend(page);
            start = page_end;
        }
        found.truncate(limit);
        found
    }

    fn write(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) {
        let (batch, position) = (self.batch, self.written.len());
        match self.overlay.entry(key) {
            Entry::Occupied(mut earlier) if earlier.get().batch == batch => {
                self.written[earlier.get().position].value.clone_from(&value);
                earlier.get_mut().value = value;
            }
            entry => {
                self.written.push(Write { key: entry.key().clone(), value: value.clone() });
                entry.insert_entry(Unapplied { batch, position, value });
            }
        }
    }

    pub(crate) fn has_writes(&self) -> bool {
        !self.written.is_empty() || !self.unsaved_objects.is_empty()
    }

    /// Closes the current batch, and gives its number and its writes.
    pub(crate) fn take_writes(&mut self) -> (u64, Vec<Write>) {
        self.save_objects();
        self.batch += 1;
        (self.batch - 1, mem::take(&mut self.written))
    }

    /// The store has every batch up to `number`.
    pub(crate) fn applied(&mut self, number: u64) {
        // The overlay holds only a few commits, and one pass is cheaper than a search for each key.
        self.overlay.retain(|_, unapplied| unapplied.batch > number);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::MemoryStore;

    fn put(catalog: &mut Catalog, name: &str) {
        catalog.put(keys::recipe_name(name), &crate::ContentHash::of(name.as_bytes()));
    }

    fn names(catalog: &Catalog, limit: usize) -> String {
        let found = catalog.scan(&keys::recipe_name(""), None, limit);
        found.into_iter().map(|(name, _)| String::from_utf8(name).unwrap()).collect()
    }

    #[test]
    fn a_scan_sees_writes_that_the_log_has_not_applied() {
        let store = MemoryStore::default();
        let mut catalog = Catalog::new(Box::new(store.clone()));
        ["a", "b", "c", "e"].into_iter().for_each(|name| put(&mut catalog, name));
        let (first, writes) = catalog.take_writes();
        catalog.delete(keys::recipe_name("a"));
        catalog.delete(keys::recipe_name("b"));
        put(&mut catalog, "d");
        assert_eq!(names(&catalog, 2), "cd");

        store.apply(writes);
        catalog.applied(first);
        assert_eq!(names(&catalog, 2), "cd");
        assert_eq!(names(&catalog, 9), "cde");
    }

    #[test]
    fn a_record_expires_at_its_time_and_not_before() {
        let mut catalog = Catalog::new(Box::new(MemoryStore::default()));
        let at = |seconds| Moment::default() + Duration::from_secs(seconds);
        catalog.put_until(keys::recipe_name("a"), &crate::ContentHash::of(b"a"), at(10));
        catalog.expire(at(9), 100);
        assert_eq!(names(&catalog, 9), "a");
        catalog.expire(at(11), 100);
        assert_eq!(names(&catalog, 9), "");
    }
}
