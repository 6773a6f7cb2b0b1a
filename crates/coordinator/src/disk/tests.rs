//! The log and the state on a real RocksDB: openraft's own suite, fencing, and commits in parts.

use futures::stream;
use openraft::{
    EntryPayload, RaftLogReader, RaftSnapshotBuilder, StorageError,
    storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine},
    testing::log::{StoreBuilder, Suite},
};
use regrow_core::Epoch;
use tempfile::TempDir;

use super::*;
use crate::types::{Entry, LogId, Proposal, Stamp, Types, encode_writes, term_of};

struct Fresh;

impl StoreBuilder<Types, Log, State, TempDir> for Fresh {
    async fn build(&self) -> Result<(TempDir, Log, State), StorageError<Types>> {
        let dir = TempDir::new().unwrap();
        let disk = open(&dir);
        Ok((dir, disk.log, disk.state))
    }
}

fn open(dir: &TempDir) -> Disk {
    Disk::open(dir.path(), &Tuning::default()).unwrap()
}

/// An entry logged in `term` that carries proposal `number` of `epoch`, and sets `key`.
fn entry(term: u64, index: u64, (epoch, number): (u64, u64), key: &str, value: Vec<u8>) -> Entry {
    let write = regrow_core::Write { key: key.into(), value: Some(value) };
    let writes = encode_writes(vec![write], Vec::new()).into();
    let stamp = Stamp { epoch: Epoch(epoch), number };
    logged(term, index, Proposal { stamp, writes, is_last_part: true })
}

fn logged(term: u64, index: u64, proposal: Proposal) -> Entry {
    Entry { log_id: LogId::new(term.into(), index), payload: EntryPayload::Normal(proposal) }
}

async fn apply(state: &mut State, entries: Vec<Entry>) {
    state.apply(stream::iter(entries.into_iter().map(|entry| Ok((entry, None))))).await.unwrap();
}

async fn keys(state: &State) -> Vec<String> {
    let epoch = Epoch(term_of(&state.applied().unwrap()));
    let entries = state.reader(epoch).await.unwrap().scan(b"", b"\xff", 100);
    entries.into_iter().map(|(key, _)| String::from_utf8(key).unwrap()).collect()
}

#[tokio::test]
async fn the_store_passes_the_storage_suite_of_openraft() {
    Suite::test_all(Fresh).await.unwrap();
}

#[tokio::test]
async fn a_deposed_core_a_gap_and_a_repeat_write_nothing() {
    let dir = TempDir::new().unwrap();
    let mut state = open(&dir).state;
    let entries = vec![
        entry(1, 1, (1, 1), "first", vec![]),
        entry(1, 2, (1, 1), "repeated", vec![]),
        entry(1, 3, (1, 3), "after a gap", vec![]),
        entry(1, 4, (1, 2), "second", vec![]),
        entry(3, 5, (1, 3), "from a deposed core", vec![]),
        entry(3, 6, (3, 2), "without a first", vec![]),
        entry(3, 7, (3, 1), "third", vec![]),
    ];
    apply(&mut state, entries).await;
    assert_eq!(keys(&state).await, ["first", "second", "third"]);
    assert_eq!(state.applied().unwrap().index(), 7);
}

/// The entries, from `first_index` on, by which a new core sets each of `keys` to a large value.
fn large_commit(epoch: u64, first_index: u64, keys: &[&str]) -> Vec<Entry> {
    let value = Some(vec![7; Proposal::BYTES_MAX]);
    let write = |&key: &&str| regrow_core::Write { key: key.into(), value: value.clone() };
    let writes = encode_writes(keys.iter().map(write).collect(), Vec::new());
    let parts = Proposal::split(writes, &mut Stamp { epoch: Epoch(epoch), number: 0 });
    assert!(parts.iter().all(|part| part.writes.len() <= Proposal::BYTES_MAX));
    (first_index..).zip(parts).map(|(index, part)| logged(epoch, index, part)).collect()
}

#[tokio::test]
async fn a_commit_in_parts_is_applied_whole_even_by_a_snapshot_taken_between_them() {
    let dirs = [(); 2].map(|()| TempDir::new().unwrap());
    let [mut sender, mut receiver] = dirs.each_ref().map(|dir| open(dir).state);
    let mut entries = large_commit(1, 1, &["a", "b", "c"]);
    let rest = entries.split_off(2);
    apply(&mut sender, entries).await;
    assert!(keys(&sender).await.is_empty());

    let snapshot = sender.build_snapshot().await.unwrap();
    receiver.install_snapshot(&snapshot.meta, snapshot.snapshot).await.unwrap();
    apply(&mut receiver, rest).await;
    assert_eq!(keys(&receiver).await, ["a", "b", "c"]);
    let reader = receiver.reader(Epoch(1)).await.unwrap();
    assert!(reader.get(b"b") == Some(vec![7; Proposal::BYTES_MAX]));
}

#[tokio::test]
async fn the_parts_of_a_core_that_was_deposed_between_them_write_nothing() {
    let dir = TempDir::new().unwrap();
    let mut state = open(&dir).state;
    let mut entries = large_commit(1, 1, &["a", "b", "c"]);
    entries.truncate(3);
    entries.extend(large_commit(2, 4, &["d"]));
    apply(&mut state, entries).await;
    assert_eq!(keys(&state).await, ["d"]);
}

#[tokio::test]
async fn a_deposed_core_never_sees_what_the_next_one_writes() {
    let dir = TempDir::new().unwrap();
    let mut state = open(&dir).state;
    apply(&mut state, vec![entry(1, 1, (1, 1), "first", vec![])]).await;
    let reader = state.reader(Epoch(1)).await.unwrap();
    apply(&mut state, vec![entry(1, 2, (1, 2), "own", vec![])]).await;
    assert!(reader.get(b"own").is_some());

    let mut follower = state.clone();
    let mut applied = Box::pin(apply(&mut follower, vec![entry(2, 3, (2, 1), "next", vec![])]));
    _ = tokio::time::timeout(std::time::Duration::from_millis(500), &mut applied).await;
    assert_eq!(reader.get(b"next"), None);
    drop(reader);
    applied.await;
    assert!(state.reader(Epoch(1)).await.is_none());
    assert_eq!(keys(&state).await, ["first", "next", "own"]);
}

#[tokio::test]
async fn entries_are_read_across_the_disk_and_the_tail_in_memory() {
    let dir = TempDir::new().unwrap();
    let mut log = open(&dir).log;
    for index in 0..20 {
        log.blocking_append([entry(1, index, (1, index), "key", vec![7; 1 << 20])]).await.unwrap();
    }
    log.purge(LogId::new(1.into(), 1)).await.unwrap();
    let indexes = |entries: Vec<Entry>| -> Vec<u64> {
        entries.iter().map(|entry| entry.log_id.index()).collect()
    };
    assert_eq!(indexes(log.try_get_log_entries(..).await.unwrap()), Vec::from_iter(2..20));
    for start in 2..16 {
        let message = log.limited_get_log_entries(start, 20).await.unwrap();
        assert_eq!(indexes(message), Vec::from_iter(start..start + 4));
    }
}

#[tokio::test]
async fn a_received_state_counts_only_once_it_is_installed() {
    let (sender, receiver) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let mut source = open(&sender).state;
    apply(&mut source, vec![entry(2, 9, (2, 1), "new", vec![])]).await;
    let reopen = || State::open(receiver.path(), Tuning::default().cache).unwrap();
    let receive = async |state: &State| {
        let image = source.clone().build_snapshot().await.unwrap().snapshot;
        state.received(image.into_files(state.temporary_folder()).await.unwrap()).await.unwrap()
    };

    let mut state = reopen();
    apply(&mut state, vec![entry(1, 1, (1, 1), "old", vec![])]).await;
    state.build_snapshot().await.unwrap();
    // As in a crash, nothing cleans up.
    std::mem::forget(receive(&state).await);
    drop(state);
    let mut state = reopen();
    assert_eq!(keys(&state).await, ["old"]);
    let folders =
        fs::read_dir(receiver.path()).unwrap().filter(|x| x.as_ref().unwrap().path().is_dir());
    assert_eq!(folders.count(), 1);

    let snapshot = receive(&state).await;
    state.install_snapshot(&snapshot.meta, snapshot.snapshot).await.unwrap();
    assert_eq!(keys(&state).await, ["new"]);
    assert_eq!(state.applied().unwrap().index(), 9);
}

#[test]
fn a_folder_in_use_or_of_another_format_is_refused() {
    let dir = TempDir::new().unwrap();
    let error = || format!("{:#}", Disk::open(dir.path(), &Tuning::default()).err().unwrap());
    let disk = open(&dir);
    assert!(error().contains("another coordinator is using it"));
    drop(disk);
    fs::write(dir.path().join("format"), "regrow coordinator, format 99").unwrap();
    assert!(error().contains("format 99"));
}

#[test]
fn a_new_folder_is_closed_to_other_users() {
    use std::os::unix::fs::PermissionsExt;

    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join("coordinator");
    let _disk = Disk::open(&dir, &Tuning::default()).unwrap();
    assert_eq!(dir.metadata().unwrap().permissions().mode() & 0o077, 0);
}
