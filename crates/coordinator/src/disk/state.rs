//! The state machine: the core's keys and values, and how far the log has been applied.
//!
//! It is never fsynced entry by entry and has no write-ahead log, since the Raft log is one. A crash
//! takes it back to its last flush, position included, and the entries since are applied again.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
};
use parking_lot::Mutex;
use regrow_core::{ByteCount, Epoch, Store};
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DB, DBCompressionType, Options, ReadOptions,
    WriteBatch, WriteOptions, properties,
};
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedMutexGuard;

use super::{
    Folder, Image, blocking, common_options, decode, encode,
    parts::{FIRST_KEY_OF_CORE, Parts},
    read_if_present, replace_file,
};
use crate::types::{
    Entry, LogId, Membership, Snapshot, SnapshotMeta, Stamp, Types, Verdict, decode_writes, term_of,
};

/// It sorts before [`FIRST_KEY_OF_CORE`].
const POSITION_KEY: &[u8] = b"";
const CURRENT_FILE: &str = "state";

/// A handle to the state machine. Clones share it.
#[derive(Clone)]
pub(crate) struct State(Arc<Shared>);

struct Shared {
    dir: PathBuf,
    options: Options,
    current: Mutex<Current>,
    /// Held by a core's reader, and while the first entry of a term is applied.
    term: Arc<tokio::sync::Mutex<()>>,
}

struct Current {
    database: Arc<Database>,
    position: Position,
    /// A position that a crash cannot undo.
    flushed: Position,
}

/// One copy of the state.
pub(crate) struct Database {
    pub(super) rocks: DB,
    // After `rocks`, which must close before its files go.
    folder: Folder,
}

/// How far the log has been applied. Written in the same batch as what the entries wrote.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Position {
    applied: Option<LogId>,
    membership: Membership,
    stamp: Option<Stamp>,
    parts: Parts,
}

impl State {
    pub(super) fn open(dir: &Path, cache: ByteCount) -> io::Result<Self> {
        let mut options = options(cache);
        let name = read_if_present(&dir.join(CURRENT_FILE))?;
        let name = name.map(|name| String::from_utf8_lossy(&name).into_owned());
        Folder::remove_all_but(dir, name.as_deref())?;
        let database = if let Some(name) = name {
            Database::open(&options, Folder::existing(dir.join(name)))?
        } else {
            options.create_if_missing(true);
            let database = Database::open(&options, Folder::temporary(dir))?;
            options.create_if_missing(false);
            database.make_current(dir)?;
            database
        };
        let current = Mutex::new(Current::new(database)?);
        Ok(Self(Arc::new(Shared { dir: dir.to_owned(), options, current, term: Arc::default() })))
    }

    /// The last entry applied.
    pub(crate) fn applied(&self) -> Option<LogId> {
        self.0.current.lock().position.applied
    }

    /// What its tables take on disk, which is what sending it would cost.
    pub(crate) fn size(&self) -> ByteCount {
        let size = self.database().rocks.property_int_value(properties::LIVE_SST_FILES_SIZE);
        ByteCount(size.ok().flatten().unwrap_or(u64::MAX))
    }

    /// Whether no proposal has ever been applied.
    pub(crate) fn is_blank(&self) -> bool {
        self.0.current.lock().position.stamp.is_none()
    }

    /// The state as the core of `epoch` reads it, unless the last entry applied is of another term.
    ///
    /// A deposed core runs on for a moment, and another core's writes would contradict what it has
    /// in RAM. So no entry of a later term is applied until the reader is dropped. A snapshot can
    /// be installed, since that leaves the reader with the old state.
    pub(crate) async fn reader(&self, epoch: Epoch) -> Option<Box<dyn Store>> {
        let _term = self.0.term.clone().lock_owned().await;
        let current = self.0.current.lock();
        let is_current = current.position.applied.as_ref().map(term_of) == Some(epoch.0);
        is_current.then(|| Box::new(Reader { database: current.database.clone(), _term }) as _)
    }

    /// A name for a folder on the same disk, which is removed after a crash.
    pub(crate) fn temporary_folder(&self) -> Folder {
        Folder::temporary(&self.0.dir)
    }

    /// Makes the files that have arrived in `folder` into a snapshot that can be installed.
    pub(crate) async fn received(&self, folder: Folder) -> io::Result<Snapshot> {
        let this = self.clone();
        blocking(move || {
            let database = Database::open(&this.0.options, folder)?;
            let meta = database.position()?.into();
            Ok(Snapshot { meta, snapshot: Image::Received(Box::new(database)) })
        })
        .await
    }

    fn database(&self) -> Arc<Database> {
        self.0.current.lock().database.clone()
    }

    fn apply_now(&self, entries: Vec<EntryResponder<Types>>) -> io::Result<()> {
        let mut position = self.0.current.lock().position.clone();
        let last_term = entries.last().map(|(entry, _)| term_of(&entry.log_id));
        let begins_term = last_term > position.applied.as_ref().map(term_of);
        let _no_reader = begins_term.then(|| self.0.term.blocking_lock());
        let (database, mut batch) = (self.database(), WriteBatch::default());
        let mut verdicts = Vec::new();
        for (entry, responder) in entries {
            // The next entry may be the last part, which reads the others back.
            if position.parts.are_waiting() {
                database.write(std::mem::take(&mut batch), &position)?;
            }
            let verdict = position.advance(entry, &database.rocks, &mut batch)?;
            verdicts.extend(responder.map(|responder| (responder, verdict)));
        }
        database.write(batch, &position)?;
        self.0.current.lock().position = position;
        verdicts.into_iter().for_each(|(responder, verdict)| responder.send(verdict));
        Ok(())
    }

    fn flush(&self) -> io::Result<()> {
        let (database, position) = {
            let current = self.0.current.lock();
            (current.database.clone(), current.position.clone())
        };
        database.rocks.flush().map_err(io::Error::other)?;
        let mut current = self.0.current.lock();
        // A newer state may have been installed meanwhile.
        if position.applied > current.flushed.applied {
            current.flushed = position;
        }
        Ok(())
    }

    /// A crash leaves the old state or the new one, as the file that names it was replaced or not.
    fn install(&self, database: Database) -> io::Result<()> {
        let new = Current::new(database)?;
        new.database.make_current(&self.0.dir)?;
        let old = std::mem::replace(&mut *self.0.current.lock(), new);
        old.database.folder.keep(false);
        Ok(())
    }

    fn snapshot(&self) -> Snapshot {
        let current = self.0.current.lock();
        let image = Image::Live(current.database.clone());
        Snapshot { meta: current.flushed.clone().into(), snapshot: image }
    }
}

impl Current {
    fn new(database: Database) -> io::Result<Self> {
        let position = database.position()?;
        Ok(Self { database: Arc::new(database), flushed: position.clone(), position })
    }
}

impl Database {
    fn open(options: &Options, folder: Folder) -> io::Result<Self> {
        let rocks = DB::open(options, folder.path()).map_err(io::Error::other)?;
        // Or the blocks of tables that have been compacted away stay until the cache is full.
        rocks.set_options(&[("uncache_aggressiveness", "300")]).map_err(io::Error::other)?;
        Ok(Self { rocks, folder })
    }

    fn position(&self) -> io::Result<Position> {
        let bytes = self.rocks.get(POSITION_KEY).map_err(io::Error::other)?;
        bytes.map_or_else(|| Ok(Position::default()), |bytes| decode(&bytes))
    }

    fn write(&self, mut batch: WriteBatch, position: &Position) -> io::Result<()> {
        batch.put(POSITION_KEY, encode(position));
        let mut unlogged = WriteOptions::default();
        unlogged.disable_wal(true);
        self.rocks.write_opt(batch, &unlogged).map_err(io::Error::other)
    }

    fn make_current(&self, dir: &Path) -> io::Result<()> {
        fs::File::open(self.folder.path())?.sync_all()?;
        self.folder.keep(true);
        replace_file(dir, CURRENT_FILE, self.folder.name())
    }
}

impl Position {
    fn advance(&mut self, entry: Entry, rocks: &DB, batch: &mut WriteBatch) -> io::Result<Verdict> {
        self.applied = Some(entry.log_id);
        let proposal = match entry.payload {
            EntryPayload::Normal(proposal) => proposal,
            EntryPayload::Blank => return Ok(Verdict::Applied),
            EntryPayload::Membership(membership) => {
                self.membership = Membership::new(Some(entry.log_id), membership);
                return Ok(Verdict::Applied);
            }
        };
        let verdict = proposal.stamp.judge(term_of(&entry.log_id), self.stamp);
        if verdict != Verdict::Applied {
            return Ok(verdict);
        }
        // A core that was deposed between two parts had taken none of their actions.
        if self.stamp.replace(proposal.stamp).is_some_and(|it| it.epoch != proposal.stamp.epoch) {
            self.parts.clear(batch);
        }
        if !proposal.is_last_part {
            self.parts.keep(&proposal.writes, batch);
        } else if self.parts.are_waiting() {
            add_writes(&self.parts.join(rocks, &proposal.writes)?, batch)?;
            self.parts.clear(batch);
        } else {
            add_writes(&proposal.writes, batch)?;
        }
        Ok(verdict)
    }
}

fn add_writes(encoded: &[u8], batch: &mut WriteBatch) -> io::Result<()> {
    for write in decode_writes(encoded) {
        match write? {
            (key, Some(value)) => batch.put(key, value),
            (key, None) => batch.delete(key),
        }
    }
    Ok(())
}

impl From<Position> for SnapshotMeta {
    fn from(position: Position) -> Self {
        Self { last_log_id: position.applied, last_membership: position.membership }
    }
}

impl RaftStateMachine<Types> for State {
    type SnapshotData = Image;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        let position = self.0.current.lock().position.clone();
        Ok((position.applied, position.membership))
    }

    async fn apply<Entries>(&mut self, entries: Entries) -> io::Result<()>
    where
        Entries: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let (this, entries) = (self.clone(), entries.try_collect().await?);
        blocking(move || this.apply_now(entries)).await
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _meta: &SnapshotMeta, image: Image) -> io::Result<()> {
        let database = match image {
            Image::Received(database) => *database,
            live @ Image::Live(_) => {
                let folder = live.into_files(self.temporary_folder()).await?;
                Database::open(&self.0.options, folder)?
            }
        };
        let this = self.clone();
        blocking(move || this.install(database)).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(Some(self.snapshot()).filter(|snapshot| snapshot.meta.last_log_id.is_some()))
    }
}

impl RaftSnapshotBuilder<Types> for State {
    type SnapshotData = Image;

    /// To purge the log, Raft needs only to know that the state is on disk.
    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let this = self.clone();
        blocking(move || this.flush()).await?;
        Ok(self.snapshot())
    }
}

struct Reader {
    database: Arc<Database>,
    _term: OwnedMutexGuard<()>,
}

const UNREADABLE: &str = "cannot read the state; empty this coordinator's folder and restart it";

impl Store for Reader {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.database.rocks.get(key).expect(UNREADABLE).filter(|_| key >= FIRST_KEY_OF_CORE)
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(end);
        let mut cursor = self.database.rocks.raw_iterator_opt(options);
        cursor.seek(start.max(FIRST_KEY_OF_CORE));
        let mut entries = Vec::new();
        while let Some((key, value)) = cursor.item().filter(|_| entries.len() < limit) {
            entries.push((key.to_vec(), value.to_vec()));
            // One step too many could cross any number of deleted keys.
            if entries.len() < limit {
                cursor.next();
            }
        }
        cursor.status().expect(UNREADABLE);
        entries
    }
}

/// Memory is bounded by the cache and four write buffers, whatever the number of keys.
fn options(cache: ByteCount) -> Options {
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(&Cache::new_lru_cache(cache.0 as usize));
    table.set_bloom_filter(10.0, false);
    table.set_cache_index_and_filter_blocks(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    let mut options = common_options();
    options.set_block_based_table_factory(&table);
    // This also bounds what a restart has to apply again.
    options.set_write_buffer_size(32 << 20);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_max_background_jobs(4);
    // The log's fsyncs wait while a table is synced or its space is freed, so both come in small
    // amounts. Each flush spans all keys, and the level that it is merged into is rewritten whole.
    options.set_target_file_size_base(8 << 20);
    options.set_max_bytes_for_level_base(64 << 20);
    // After a large removal, scans must step over each deleted key until a compaction drops it.
    // The steady collection of old stages leaves far fewer, and is not worth one for each flush.
    options.add_compact_on_deletion_collector_factory(128 << 10, 96 << 10, 0.0);
    options
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_state_that_keeps_changing_does_not_fill_the_cache() {
        let dir = tempfile::tempdir().unwrap();
        let state = State::open(dir.path(), ByteCount::mib(256)).unwrap();
        let rocks = &state.database().rocks;
        for round in 0..20 {
            (0..1024u32).for_each(|key| rocks.put(key.to_be_bytes(), [round; 1024]).unwrap());
            rocks.compact_range(None::<&[u8]>, None::<&[u8]>);
            (0..1024u32).for_each(|key| assert!(rocks.get(key.to_be_bytes()).unwrap().is_some()));
        }
        let cached = rocks.property_int_value(properties::BLOCK_CACHE_USAGE).unwrap().unwrap();
        assert!(cached < ByteCount::mib(5).0, "{cached} bytes are cached of a state of 1 MiB");
        assert!(state.size() > ByteCount::ZERO);
    }
}
