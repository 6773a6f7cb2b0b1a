//! The Raft log and the vote.
//!
//! Appending only puts entries in memory. One thread writes and fsyncs whatever has gathered, so a
//! slow disk delays commits but never a heartbeat.

use std::{
    collections::BTreeMap,
    fmt::Debug,
    io,
    ops::{Bound, Range, RangeBounds},
    path::Path,
    sync::Arc,
};

use openraft::{
    EntryPayload, LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::Mutex;
use regrow_core::ByteCount;
use rocksdb::{
    ColumnFamily, DB, DBCompressionType, DEFAULT_COLUMN_FAMILY_NAME, ReadOptions, WriteBatch,
    WriteOptions,
};
use tokio::sync::{mpsc, oneshot};

use super::{blocking, common_options, decode, encode};
use crate::types::{Entry, LogId, Types, Vote};

/// The column family of these two keys. Among the entries they would make tables overlap, and
/// RocksDB would keep rewriting the log to sort it.
const MARKS: &str = "marks";
const VOTE_KEY: &[u8] = b"vote";
const PURGED_KEY: &[u8] = b"purged";
const QUEUED_CHANGES_MAX: usize = 1024;
/// This much of the log's end stays in memory after it is on disk, to be sent and applied.
const TAIL_BYTES: usize = 8 << 20;
/// One message to a follower is cut off after this much.
const MESSAGE_BYTES: usize = 4 << 20;

/// A handle to the log. Clones share it.
#[derive(Clone)]
pub(crate) struct Log {
    shared: Arc<Shared>,
    changes: mpsc::Sender<Change>,
}

struct Shared {
    database: DB,
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    vote: Option<Vote>,
    purged: Option<LogId>,
    last: Option<LogId>,
    /// The newest entries by index, among them all that are not yet on disk.
    tail: BTreeMap<u64, Entry>,
    tail_bytes: usize,
    appended_bytes: u64,
}

enum Change {
    Append(Vec<Entry>, IOFlushed<Types>),
    Vote(Vote, oneshot::Sender<()>),
    TruncateFrom(u64, oneshot::Sender<()>),
    Purge(LogId),
}

impl Log {
    pub(super) fn open(dir: &Path) -> io::Result<Self> {
        let mut options = common_options();
        options.create_if_missing(true);
        options.create_missing_column_families(true);
        options.set_write_buffer_size(8 << 20);
        // Or a mark that is not flushed would keep every write-ahead file since.
        options.set_max_total_wal_size(24 << 20);
        options.set_compression_type(DBCompressionType::None);
        let families = [DEFAULT_COLUMN_FAMILY_NAME, MARKS].map(|name| (name, options.clone()));
        let database = DB::open_cf_with_opts(&options, dir, families).map_err(io::Error::other)?;
        let memory = Mutex::new(Memory::load(&database)?);
        let shared = Arc::new(Shared { database, memory });
        let (changes, queue) = mpsc::channel(QUEUED_CHANGES_MAX);
        let writer = shared.clone();
        std::thread::Builder::new().name("log".to_owned()).spawn(move || writer.write(queue))?;
        Ok(Self { shared, changes })
    }

    pub(crate) fn vote(&self) -> Option<Vote> {
        self.shared.memory.lock().vote
    }

    pub(crate) fn last(&self) -> Option<LogId> {
        self.shared.memory.lock().last
    }

    /// Roughly how much has been appended since the log was opened.
    pub(crate) fn appended(&self) -> ByteCount {
        ByteCount(self.shared.memory.lock().appended_bytes)
    }

    async fn enqueue(&self, change: Change) -> io::Result<()> {
        self.changes.send(change).await.map_err(|_| writer_failed())
    }

    async fn persist(&self, change: impl FnOnce(oneshot::Sender<()>) -> Change) -> io::Result<()> {
        let (done, wait) = oneshot::channel();
        self.enqueue(change(done)).await?;
        wait.await.map_err(|_| writer_failed())
    }

    /// The entries in `range`, or the first of them that together pass `bytes_max`.
    async fn read(&self, range: Range<u64>, bytes_max: usize) -> io::Result<Vec<Entry>> {
        let (on_disk, in_memory) = {
            let memory = self.shared.memory.lock();
            let start = range.start.max(memory.purged.next_index());
            let end = range.end.min(memory.last.next_index()).max(start);
            let tail: Vec<Entry> =
                memory.tail.range(start..end).map(|(_, entry)| entry.clone()).collect();
            (start..tail.first().map_or(end, |entry| entry.log_id.index()), tail)
        };
        let mut entries = Vec::new();
        if !on_disk.is_empty() {
            let shared = self.shared.clone();
            entries = blocking(move || shared.read(on_disk, bytes_max)).await?;
        }
        let mut bytes: usize = entries.iter().map(size).sum();
        for entry in in_memory {
            if bytes >= bytes_max {
                break;
            }
            bytes += size(&entry);
            entries.push(entry);
        }
        Ok(entries)
    }
}

impl Shared {
    fn read(&self, range: Range<u64>, bytes_max: usize) -> io::Result<Vec<Entry>> {
        let mut cursor = self.database.raw_iterator_opt(within(range));
        let (mut entries, mut bytes) = (Vec::new(), 0);
        cursor.seek_to_first();
        while let Some(value) = cursor.value().filter(|_| bytes < bytes_max) {
            let entry = decode(value)?;
            bytes += size(&entry);
            entries.push(entry);
            cursor.next();
        }
        cursor.status().map_err(io::Error::other)?;
        Ok(entries)
    }

    /// The writer's thread. After a failure nothing more is written, and Raft stops the process.
    fn write(&self, mut queue: mpsc::Receiver<Change>) {
        let mut fsynced = WriteOptions::default();
        fsynced.set_sync(true);
        let mut changes = Vec::new();
        while queue.blocking_recv_many(&mut changes, QUEUED_CHANGES_MAX) > 0 {
            let mut batch = WriteBatch::default();
            changes.iter().for_each(|change| change.record(&mut batch, marks(&self.database)));
            if let Err(error) = self.database.write_opt(batch, &fsynced) {
                tracing::error!(%error, "cannot write the log");
                for change in changes {
                    if let Change::Append(_, flushed) = change {
                        flushed.io_completed(Err(io::Error::other(error.clone())));
                    }
                }
                return;
            }
            changes.drain(..).for_each(|change| self.finish(change));
        }
    }

    fn finish(&self, change: Change) {
        match change {
            Change::Append(entries, flushed) => {
                flushed.io_completed(Ok(()));
                if let Some(last) = entries.last() {
                    self.memory.lock().shorten_tail(last.log_id.index());
                }
            }
            Change::Vote(_, done) | Change::TruncateFrom(_, done) => _ = done.send(()),
            Change::Purge(last) => {
                // Frees the space now. If it fails, the next purge will.
                _ = self.database.delete_file_in_range(entry_key(0), entry_key(last.index()));
            }
        }
    }
}

impl Change {
    fn record(&self, batch: &mut WriteBatch, marks: &ColumnFamily) {
        match self {
            Self::Append(entries, _) => {
                for entry in entries {
                    batch.put(entry_key(entry.log_id.index()), encode(entry));
                }
            }
            Self::Vote(vote, _) => batch.put_cf(marks, VOTE_KEY, encode(vote)),
            Self::TruncateFrom(index, _) => {
                batch.delete_range(entry_key(*index), entry_key(u64::MAX));
            }
            // Nothing reads entries before this mark. They go a whole table at a time.
            Self::Purge(last) => batch.put_cf(marks, PURGED_KEY, encode(last)),
        }
    }
}

impl Memory {
    fn load(database: &DB) -> io::Result<Self> {
        let get = |key| database.get_cf(marks(database), key).map_err(io::Error::other);
        let vote = get(VOTE_KEY)?.map(|bytes| decode(&bytes)).transpose()?;
        let purged: Option<LogId> = get(PURGED_KEY)?.map(|bytes| decode(&bytes)).transpose()?;
        let mut cursor = database.raw_iterator_opt(within(purged.next_index()..u64::MAX));
        cursor.seek_to_last();
        cursor.status().map_err(io::Error::other)?;
        let last = cursor.value().map(decode::<Entry>).transpose()?.map(|entry| entry.log_id);
        Ok(Self { vote, purged, last: last.or(purged), ..Self::default() })
    }

    fn shorten_tail(&mut self, index_on_disk: u64) {
        while self.tail_bytes > TAIL_BYTES
            && let Some(oldest) = self.tail.first_entry()
            && *oldest.key() <= index_on_disk
        {
            self.tail_bytes -= size(&oldest.remove());
        }
    }

    fn keep_in_tail(&mut self, range: Range<u64>) {
        self.tail.retain(|index, _| range.contains(index));
        self.tail_bytes = self.tail.values().map(size).sum();
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<Indexes: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: Indexes,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(index) => index.saturating_add(1),
            Bound::Excluded(index) => *index,
            Bound::Unbounded => u64::MAX,
        };
        self.read(start..end, usize::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read(start..end, MESSAGE_BYTES).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let memory = self.shared.memory.lock();
        Ok(LogState { last_purged_log_id: memory.purged, last_log_id: memory.last })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.shared.memory.lock().vote = Some(*vote);
        self.persist(|done| Change::Vote(*vote, done)).await
    }

    async fn append<Entries>(
        &mut self,
        entries: Entries,
        flushed: IOFlushed<Types>,
    ) -> io::Result<()>
    where
        Entries: IntoIterator<Item = Entry> + Send,
        Entries::IntoIter: Send,
    {
        let entries: Vec<Entry> = entries.into_iter().collect();
        {
            let mut memory = self.shared.memory.lock();
            for entry in &entries {
                memory.last = Some(entry.log_id);
                memory.tail_bytes += size(entry);
                memory.appended_bytes += size(entry) as u64;
                memory.tail.insert(entry.log_id.index(), entry.clone());
            }
        }
        self.enqueue(Change::Append(entries, flushed)).await
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        {
            let mut memory = self.shared.memory.lock();
            if last.next_index() < memory.last.next_index() {
                memory.last = last.max(memory.purged);
            }
            memory.keep_in_tail(0..last.next_index());
        }
        self.persist(|done| Change::TruncateFrom(last.next_index(), done)).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        {
            let mut memory = self.shared.memory.lock();
            memory.purged = Some(last);
            if memory.last.next_index() <= last.index() + 1 {
                memory.last = Some(last);
            }
            memory.keep_in_tail(last.index() + 1..u64::MAX);
        }
        self.enqueue(Change::Purge(last)).await
    }
}

fn marks(database: &DB) -> &ColumnFamily {
    database.cf_handle(MARKS).expect("the log was opened with it")
}

fn entry_key(index: u64) -> [u8; 9] {
    let mut key = [b'e'; 9];
    key[1..].copy_from_slice(&index.to_be_bytes());
    key
}

fn within(range: Range<u64>) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_iterate_lower_bound(entry_key(range.start));
    options.set_iterate_upper_bound(entry_key(range.end));
    options.fill_cache(false);
    options
}

fn size(entry: &Entry) -> usize {
    let EntryPayload::Normal(proposal) = &entry.payload else { return size_of::<Entry>() };
    size_of::<Entry>() + proposal.writes.len()
}

fn writer_failed() -> io::Error {
    io::Error::other("the log can no longer be written; check the coordinator's disk")
}
