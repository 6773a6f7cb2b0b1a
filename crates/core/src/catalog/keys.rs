//! The catalog's tables. A key starts with its table's tag, and numbers in it are big-endian so
//! that keys sort as they do.

use std::marker::PhantomData;

use super::records::*;
use crate::{
    ContentHash, Epoch, FileId, JobId, Moment, ObjectId, RecipeId, RequestToken, Response, StageId,
    StorageMark, TaskId, TokenId, TokenInfo, WallTime,
};

/// The key of a record of type `T`, or a prefix of such keys.
pub(crate) struct Key<T> {
    pub(crate) bytes: Vec<u8>,
    record: PhantomData<T>,
}

impl<T> Key<T> {
    fn new(tag: u8, parts: &[&[u8]]) -> Self {
        let mut bytes = Vec::with_capacity(1 + parts.iter().map(|part| part.len()).sum::<usize>());
        bytes.push(tag);
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        Self { bytes, record: PhantomData }
    }

    /// The first key after all those that start with this one.
    pub(super) fn end(&self) -> Vec<u8> {
        let last = self.bytes.iter().rposition(|&byte| byte < 0xff).expect("a tag is ASCII");
        [&self.bytes[..last], &[self.bytes[last] + 1]].concat()
    }

    /// [`Self::end`], as the end of a range.
    pub(super) fn after_all(self) -> Self {
        Self { bytes: self.end(), ..self }
    }

    /// The prefix of every key in this one's table.
    pub(crate) fn table(mut self) -> Self {
        self.bytes.truncate(1);
        self
    }
}

/// What people call the table that a key is in. Small tables on one topic share a name.
pub(crate) fn table_name(key: &[u8]) -> &'static str {
    match key[0] {
        b'S' | b'G' => "stages",
        b'N' | b'F' | b'M' | b'B' => "paths",
        b'R' | b'r' | b'U' | b'P' | b'H' | b'Q' => "recipes",
        b'J' | b'j' => "jobs",
        b'O' | b'T' => "objects",
        b'A' => "answers",
        b'E' => "expiries",
        _ => "cluster",
    }
}

pub(crate) fn cluster() -> Key<ClusterRecord> {
    Key::new(b'C', &[])
}

pub(crate) fn storage() -> Key<StorageMark> {
    Key::new(b'D', &[])
}

pub(crate) fn counters() -> Key<Counters> {
    Key::new(b'c', &[])
}

pub(crate) fn name(path: &str) -> Key<NameRecord> {
    Key::new(b'N', &[path.as_bytes()])
}

/// The folder whose parts' paths start with `stem`, which ends with [`PART_PREFIX`].
pub(crate) fn folder(stem: &str) -> Key<FolderRecord> {
    Key::new(b'F', &[stem.as_bytes()])
}

/// When the folder, whose path ends with a slash here, was given its marker.
pub(crate) fn marker(folder: &str) -> Key<WallTime> {
    Key::new(b'M', &[folder.as_bytes()])
}

/// The bucket whose paths start with `prefix`, so that buckets sort as their paths do.
pub(crate) fn bucket(prefix: &str) -> Key<BucketRecord> {
    Key::new(b'B', &[prefix.as_bytes()])
}

pub(crate) fn recipe(id: RecipeId) -> Key<RecipeRecord> {
    Key::new(b'R', &[&id.0])
}

pub(crate) fn recipe_name(name: &str) -> Key<RecipeId> {
    Key::new(b'r', &[name.as_bytes()])
}

/// Absent for a recipe that is kept only for its name.
pub(crate) fn recipe_use(id: RecipeId) -> Key<RecipeUse> {
    Key::new(b'U', &[&id.0])
}

/// The recipe, if this is the key of a [`recipe_use`].
pub(crate) fn as_recipe_use(key: &[u8]) -> Option<RecipeId> {
    Some(ContentHash(key.strip_prefix(b"U")?.try_into().ok()?))
}

/// How many times recipes bundle a program file.
pub(crate) fn program(hash: ContentHash) -> Key<u32> {
    Key::new(b'P', &[&hash.0])
}

/// A scoped token that has shown that it has the bytes of a program file.
pub(crate) fn program_holder(hash: ContentHash, holder: TokenId) -> Key<TokenId> {
    Key::new(b'H', &[&hash.0, &holder.0.to_be_bytes()])
}

pub(crate) fn program_holders(hash: ContentHash) -> Key<TokenId> {
    Key::new(b'H', &[&hash.0])
}

pub(crate) fn token(id: TokenId) -> Key<TokenInfo> {
    Key::new(b'K', &[&id.0.to_be_bytes()])
}

/// A quarantined recipe, and why.
pub(crate) fn quarantine(id: RecipeId) -> Key<(RecipeId, String)> {
    Key::new(b'Q', &[&id.0])
}

pub(crate) fn job(id: JobId) -> Key<JobRecord> {
    Key::new(b'J', &[&id.0.to_be_bytes()])
}

/// Marks a job that has not ended, so that a new leader need not read those that have.
pub(crate) fn open_job(id: JobId) -> Key<JobId> {
    Key::new(b'j', &[&id.0.to_be_bytes()])
}

pub(crate) fn worker(name: &str) -> Key<WorkerRecord> {
    Key::new(b'W', &[name.as_bytes()])
}

/// The record that starts with the count of `first`.
pub(super) fn objects(first: ObjectId) -> Key<ObjectCounts> {
    Key::new(b'O', &[&first.epoch.0.to_be_bytes(), &first.sequence.to_be_bytes()])
}

pub(super) fn all_objects() -> Key<ObjectCounts> {
    Key::new(b'O', &[])
}

/// The first object of the record that has this key.
pub(super) fn object_of(key: &[u8]) -> ObjectId {
    ObjectId { epoch: Epoch(number_at(key, 1)), sequence: number_at(key, 9) }
}

fn number_at(key: &[u8], at: usize) -> u64 {
    u64::from_be_bytes(*key[at..].first_chunk().expect("the key holds a number there"))
}

pub(crate) fn ticket(id: ObjectId) -> Key<TicketRecord> {
    Key::new(b'T', &[&id.epoch.0.to_be_bytes(), &id.sequence.to_be_bytes()])
}

/// The answer that a change was given, for when it is retried.
pub(crate) fn answer(token: RequestToken) -> Key<crate::Result<Response>> {
    Key::new(b'A', &[&token.0.to_be_bytes()])
}

/// Marks a stage that the collector has yet to look at.
pub(crate) fn review(stage: StageId) -> Key<StageId> {
    Key::new(b'G', &[&stage.0.to_be_bytes()])
}

pub(super) fn expiry(expires: Moment, key: &[u8]) -> Key<()> {
    Key::new(b'E', &[&expires.as_micros().to_be_bytes(), key])
}

pub(super) fn expiring_key(expiry: &[u8]) -> &[u8] {
    &expiry[9..]
}

/// The prefix of all the records of one stage, so that one scan loads it. They sort in the order
/// of [`StagePart`].
pub(crate) fn stage(id: StageId) -> Key<()> {
    Key::new(b'S', &[&id.0.to_be_bytes()])
}

/// The stage that this is the key of a record of.
pub(crate) fn stage_of(key: &[u8]) -> StageId {
    StageId(number_at(key, 1))
}

pub(crate) fn plan(id: StageId) -> Key<StagePlan> {
    Key::new(b'S', &[&id.0.to_be_bytes(), &[0]])
}

pub(crate) fn status(id: StageId) -> Key<StageStatus> {
    Key::new(b'S', &[&id.0.to_be_bytes(), &[1]])
}

pub(crate) fn task(id: TaskId) -> Key<TaskRecord> {
    Key::new(b'S', &[&id.stage.0.to_be_bytes(), &[2], &id.index.to_be_bytes()])
}

/// The record that starts with the fate of `first`.
pub(crate) fn fates(first: FileId) -> Key<Fates> {
    let (stage, task, output) = (first.stage.0, first.task, first.output);
    Key::new(b'S', &[&stage.to_be_bytes(), &[3], &task.to_be_bytes(), &output.to_be_bytes()])
}

/// Which of a stage's records a key is.
pub(crate) enum StagePart {
    Plan,
    Status,
    Task { index: u32 },
    Fates { task: u32, output: u32 },
}

impl StagePart {
    pub(crate) fn of(key: &[u8]) -> Self {
        let number =
            |at: usize| u32::from_be_bytes([key[at], key[at + 1], key[at + 2], key[at + 3]]);
        match key[9] {
            0 => Self::Plan,
            1 => Self::Status,
            2 => Self::Task { index: number(10) },
            3 => Self::Fates { task: number(10), output: number(14) },
            part => unreachable!("no key has stage part {part}"),
        }
    }
}
