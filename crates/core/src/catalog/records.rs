//! What the catalog stores. A change to any of these types is a change of [`FORMAT`].

use std::{fmt::Write, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Checkpoint, ClusterId, Content, ContentHash, FileId, FilePath, Incarnation, JobId, JobState,
    Keep, Limits, Moment, Naming, Recipe, RecipeId, Seed, Settings, StageId, StageInfo, TokenId,
    WallTime, WorkerInfo, graph::Edge,
};

/// The version of the records and their keys.
pub(crate) const FORMAT: u32 = 4;

#[derive(Serialize, Deserialize)]
pub(crate) struct ClusterRecord {
    pub(crate) format: u32,
    pub(crate) id: ClusterId,
    pub(crate) settings: Settings,
}

/// Written with every batch.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Counters {
    pub(crate) last_stage: StageId,
    pub(crate) last_job: JobId,
    pub(crate) now: Moment,
}

/// What a path names. All but the id is here so that a listing reads no other table.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct NameRecord {
    pub(crate) file: FileId,
    pub(crate) content: Content,
    pub(crate) saved: WallTime,
}

/// A bucket that was created, rather than one that only has paths.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BucketRecord {
    pub(crate) created: WallTime,
    pub(crate) allows_overwrite: bool,
}

/// Stands for the [`NameRecord`]s of all a stage's parts. It exists while any of them has its path.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FolderRecord {
    pub(crate) stage: StageId,
    pub(crate) tasks: u32,
    pub(crate) outputs: u32,
    /// When the first of them was saved.
    pub(crate) saved: WallTime,
}

/// For each of [`OBJECTS_PER_RECORD`] objects that has checkpoints which are still needed: its place
/// among them, and how many. In order of place.
pub(crate) type ObjectCounts = Vec<(u8, u32)>;
pub(crate) const OBJECTS_PER_RECORD: u64 = 64;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RecipeRecord {
    pub(crate) recipe: Arc<Recipe>,
    pub(crate) names: Vec<String>,
    pub(crate) is_approved: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum RecipeUse {
    /// So many stages that have not been collected use it.
    Stages(u64),
    /// None does, and it is collected at this moment unless one comes, or it has a name.
    IdleUntil(Moment),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct JobRecord {
    pub(crate) id: JobId,
    pub(crate) name: String,
    /// The scoped token that started it, if one did.
    pub(crate) owner: Option<TokenId>,
    pub(crate) submitted: Moment,
    pub(crate) ending: Option<(JobState, Moment)>,
    /// Their `tasks_saved` are filled in when the job ends.
    pub(crate) stages: Vec<StageInfo>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct WorkerRecord {
    pub(crate) info: WorkerInfo,
    /// The latest of the earlier incarnations of this name, which may not come back.
    pub(crate) fenced: Vec<Incarnation>,
    pub(crate) standing: Standing,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// It had a session, so a new leader waits a little for its report.
    Up,
    Lost,
    Drained,
}

/// An upload that may still be committed. While this exists, its object is not an orphan.
#[derive(Serialize, Deserialize)]
pub(crate) struct TicketRecord {
    pub(crate) stage: StageId,
    pub(crate) expires: Moment,
    pub(crate) scoped: Option<ScopedUpload>,
}

/// What the ticket of a scoped token is good for.
#[derive(Serialize, Deserialize)]
pub(crate) struct ScopedUpload {
    pub(crate) holder: TokenId,
    pub(crate) path: FilePath,
    pub(crate) step: UploadStep,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) enum UploadStep {
    Begun,
    /// A worker is receiving it, and no other may.
    Sending,
    Stored(Content, Checkpoint),
}

/// The part of a stage that never changes: with its [`TaskRecord`]s, the lineage of all its files.
#[derive(Serialize, Deserialize)]
pub(crate) struct StagePlan {
    pub(crate) name: String,
    /// An upload has none.
    pub(crate) program: Option<Program>,
    pub(crate) tasks: u32,
    pub(crate) outputs: u32,
    pub(crate) inputs: Vec<Edge>,
    pub(crate) naming: Naming,
    pub(crate) keep: Keep,
}

/// What a stage's tasks run.
#[derive(Serialize, Deserialize)]
pub(crate) struct Program {
    pub(crate) job: JobId,
    /// That of the job, whose record is not kept for as long as this.
    pub(crate) owner: Option<TokenId>,
    pub(crate) recipe: RecipeId,
    pub(crate) arguments: Vec<String>,
    pub(crate) limits: Limits,
    /// Each task's seed is derived from this and its number.
    pub(crate) seed: Seed,
}

/// What all the paths of a [`Naming::Folder`] have after the folder.
pub(crate) const PART_PREFIX: &str = "/part-";
/// A stage of fewer files is listed faster from their own records than from a [`FolderRecord`].
const FOLDER_FILES_MIN: u32 = 8;
/// With more tasks, the numbers in the paths differ in length and no longer sort as the tasks do.
const FOLDER_TASKS_MAX: u32 = 100_000;

/// The path of a part of a stage whose tasks have so many `outputs`. `stem` comes in pieces.
pub(super) fn part_path(stem: &[&str], outputs: u32, file: FileId) -> String {
    let length = stem.iter().map(|piece| piece.len()).sum::<usize>() + "00000-00000".len();
    let mut path = String::with_capacity(length);
    path.extend(stem.iter().copied());
    let written = match outputs {
        1 => write!(path, "{:05}", file.task),
        _ => write!(path, "{:05}-{:05}", file.task, file.output),
    };
    written.expect("a string takes any text");
    path
}

impl StagePlan {
    /// The program of a stage that is known to have tasks.
    pub(crate) fn program(&self) -> &Program {
        self.program.as_ref().expect("an upload has no tasks to run")
    }

    /// The files that task `index` reads, from all inputs.
    pub(crate) fn inputs_of(&self, index: u32) -> impl Iterator<Item = FileId> + '_ {
        self.inputs.iter().flat_map(move |edge| edge.files_of(index, self.tasks))
    }

    /// The stages that it reads, each once.
    pub(crate) fn parents(&self) -> Vec<StageId> {
        let mut parents: Vec<_> = self.inputs.iter().flat_map(Edge::stages).collect();
        parents.sort_unstable();
        parents.dedup();
        parents
    }

    /// Its folder, if one [`FolderRecord`] stands for all its paths.
    pub(crate) fn recorded_folder(&self) -> Option<&str> {
        let suits = self.tasks <= FOLDER_TASKS_MAX && self.tasks * self.outputs >= FOLDER_FILES_MIN;
        match &self.naming {
            Naming::Folder(folder) if suits => Some(folder),
            _ => None,
        }
    }

    /// The path that a file gets when it is saved.
    pub(crate) fn path_of(&self, file: FileId) -> Option<String> {
        let FileId { task, output, .. } = file;
        match &self.naming {
            Naming::Unnamed => None,
            Naming::Folder(folder) => Some(part_path(&[folder, PART_PREFIX], self.outputs, file)),
            Naming::Paths(paths) => {
                paths.get((task * self.outputs + output) as usize).map(FilePath::to_string)
            }
        }
    }
}

/// The part of a stage that changes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct StageStatus {
    /// Its job is running, and some of its tasks are not saved yet.
    pub(crate) is_open: bool,
    /// Its files stay until its job ends, which it has not.
    pub(crate) is_held_by_job: bool,
    /// Its tasks may need to run again, so it counts among the dependents of its parents.
    /// Once this is false, every file of the stage that anything can still ask for is durable.
    pub(crate) has_lineage: bool,
    /// How many stages that have lineage read this one.
    pub(crate) dependents: u32,
    /// The most of its tasks that are known to have run at once.
    pub(crate) width: u32,
}

/// What has become of a file since it was saved.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fate {
    /// It had a path, and no longer has.
    pub(crate) is_removed: bool,
    pub(crate) checkpoint: Option<Checkpoint>,
}

/// The fates of up to [`FATES_PER_RECORD`] outputs of one task, in order.
pub(crate) type Fates = Vec<Fate>;
pub(crate) const FATES_PER_RECORD: u32 = 16;

/// A saved task.
#[derive(Serialize, Deserialize)]
pub(crate) struct TaskRecord {
    pub(crate) run_time: Duration,
    pub(crate) runtime: Option<ContentHash>,
    pub(crate) outputs: Vec<Content>,
}
