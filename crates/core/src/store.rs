//! The ordered key-value store that holds the catalog. The core reads it directly, and changes it
//! only by handing [`Write`]s to the log.

use std::{collections::BTreeMap, ops::Bound};

use serde::{Deserialize, Serialize};

/// Read access to everything that the log has applied. A store that cannot read must stop the
/// process rather than answer wrongly.
pub trait Store {
    /// The value at `key`.
    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;

    /// The first `limit` entries with `start <= key < end`, in order.
    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)>;
}

/// One change to a [`Store`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// The key.
    pub key: Vec<u8>,
    /// Its new value, or none to delete it.
    pub value: Option<Vec<u8>>,
}

/// A [`Store`] in memory, for tests and the simulator. Clones share their contents.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore(std::rc::Rc<std::cell::RefCell<BTreeMap<Vec<u8>, Vec<u8>>>>);

impl MemoryStore {
    /// Applies `writes`, as the log does once they are committed.
    pub fn apply(&self, writes: impl IntoIterator<Item = Write>) {
        let mut entries = self.0.borrow_mut();
        for Write { key, value } in writes {
            match value {
                Some(value) => entries.insert(key, value),
                None => entries.remove(&key),
            };
        }
    }

    /// How many entries it has.
    pub fn entry_count(&self) -> usize {
        self.0.borrow().len()
    }
}

impl Store for MemoryStore {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.borrow().get(key).cloned()
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        let entries = self.0.borrow();
        let range = entries.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end)));
        range.take(limit).map(|(key, value)| (key.clone(), value.clone())).collect()
    }
}
