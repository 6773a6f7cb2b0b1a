//! Counts the checkpoints in each object that are still needed.
//!
//! Large files have an object each, and the store's cost is by the key. Objects that were begun
//! together mostly go together, so neighbouring ids share a record, written once for each batch.

use super::{Catalog, OBJECTS_PER_RECORD, ObjectCounts, keys};
use crate::ObjectId;

/// The first of the objects that share a record with this one, and this one's place in it.
fn place_of(object: ObjectId) -> (ObjectId, u8) {
    let place = object.sequence % OBJECTS_PER_RECORD;
    (ObjectId { sequence: object.sequence - place, ..object }, place as u8)
}

impl Catalog {
    /// Adds `change` to the number of an object's checkpoints, and gives the sum.
    pub(crate) fn count_checkpoints(&mut self, object: ObjectId, change: i32) -> u32 {
        let (first, place) = place_of(object);
        if !self.unsaved_objects.contains_key(&first) {
            let counts = self.get(&keys::objects(first)).unwrap_or_default();
            self.unsaved_objects.insert(first, counts);
        }
        let counts = self.unsaved_objects.get_mut(&first).expect("it was just inserted");
        let at = counts.binary_search_by_key(&place, |&(place, _)| place).unwrap_or_else(|at| {
            counts.insert(at, (place, 0));
            at
        });
        let count = counts[at].1.checked_add_signed(change);
        let count = count.expect("nothing is released more often than it was counted");
        counts[at].1 = count;
        if count == 0 {
            counts.remove(at);
        }
        count
    }

    /// Whether any checkpoint in the object is still needed.
    pub(crate) fn has_object(&self, object: ObjectId) -> bool {
        let (first, place) = place_of(object);
        let has_it = |counts: &ObjectCounts| counts.iter().any(|&(other, _)| other == place);
        match self.unsaved_objects.get(&first) {
            Some(counts) => has_it(counts),
            None => self.get(&keys::objects(first)).as_ref().is_some_and(has_it),
        }
    }

    /// Up to `limit` objects that come after `after`, in order, each with its count.
    pub(crate) fn objects(
        &mut self,
        after: Option<ObjectId>,
        limit: usize,
    ) -> Vec<(ObjectId, u32)> {
        self.save_objects();
        let first = after.map(|after| place_of(after).0);
        let start = first.map_or_else(keys::all_objects, keys::objects);
        // Every record but the first has at least one object to give.
        let records = self.scan_between(&start, &keys::all_objects().after_all(), limit + 1);
        let objects = records.into_iter().flat_map(|(key, counts)| {
            let first = keys::object_of(&key);
            let object = move |place| ObjectId { sequence: first.sequence + place, ..first };
            counts.into_iter().map(move |(place, count)| (object(u64::from(place)), count))
        });
        objects.filter(|&(object, _)| Some(object) > after).take(limit).collect()
    }

    pub(super) fn save_objects(&mut self) {
        for (first, counts) in std::mem::take(&mut self.unsaved_objects) {
            if counts.is_empty() {
                self.delete(keys::objects(first));
            } else {
                self.put(keys::objects(first), &counts);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, MemoryStore};

    #[test]
    fn objects_that_share_a_record_are_counted_listed_and_released_apart() {
        let store = MemoryStore::default();
        let mut catalog = Catalog::new(Box::new(store.clone()));
        let object = |sequence| ObjectId { epoch: Epoch(2), sequence };
        for sequence in [5, 3, 64, 3, 63, 200] {
            catalog.count_checkpoints(object(sequence), 1);
        }
        store.apply(catalog.take_writes().1);

        let mut catalog = Catalog::new(Box::new(store.clone()));
        assert_eq!(catalog.count_checkpoints(object(5), -1), 0);
        assert!(catalog.has_object(object(3)) && !catalog.has_object(object(5)));
        assert_eq!(catalog.objects(None, 2), [(object(3), 2), (object(63), 1)]);
        assert_eq!(catalog.objects(Some(object(63)), 2), [(object(64), 1), (object(200), 1)]);

        for sequence in [3, 3, 63, 64, 200] {
            catalog.count_checkpoints(object(sequence), -1);
        }
        store.apply(catalog.take_writes().1);
        assert_eq!(store.entry_count(), 0);
    }
}
