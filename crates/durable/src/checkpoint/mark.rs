//! Marks: empty objects beside a cluster's checkpoints, by which workers know its storage.
//!
//! The mark is in the key, so it needs no conditional write, and looking for it moves no bytes.

use object_store::{ObjectStoreExt, PutPayload, path::Path};
use regrow_core::{Result, StorageMark};

use super::{Checkpoints, prefix};

impl Checkpoints {
    /// Leaves `mark` in this storage.
    pub async fn mark(&self, mark: StorageMark) -> Result<()> {
        let key = self.key_of_mark(mark);
        let put = self.link.ask(self.link.store.put(&key, PutPayload::new())).await;
        put.map(drop).map_err(|cause| self.link.error(format_args!("write {key}"), cause))
    }

    /// Whether this storage holds `mark`.
    pub async fn has_mark(&self, mark: StorageMark) -> Result<bool> {
        let key = self.key_of_mark(mark);
        let found = self.link.exists(&key).await;
        found.map_err(|cause| self.link.error(format_args!("look for {key}"), cause))
    }

    /// Deletes a mark that the cluster did not take.
    pub async fn unmark(&self, mark: StorageMark) -> Result<()> {
        let key = self.key_of_mark(mark);
        let deleted = self.link.ask(self.link.store.delete(&key)).await;
        deleted.map_err(|cause| self.link.error(format_args!("delete {key}"), cause))
    }

    /// Where `mark` is, if this storage holds it.
    pub fn key_of_mark(&self, mark: StorageMark) -> Path {
        Path::from(format!("{}mark-{mark}", prefix(self.cluster)))
    }
}
