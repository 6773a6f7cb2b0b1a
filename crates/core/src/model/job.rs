//! Jobs as clients submit them: a graph of stages.

use serde::{Deserialize, Serialize};

use super::{FilePath, JobId, Limits, Recipe};

/// A graph of stages, in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSpec {
    /// A label for people. It need not be unique.
    pub name: String,
    /// The stages.
    pub stages: Vec<StageSpec>,
}

/// N tasks of one recipe, and how they map to earlier files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageSpec {
    /// Unique in the job.
    pub name: String,
    /// What each task runs.
    pub recipe: RecipeRef,
    /// Arguments for the recipe's `{args}`. They may use the same placeholders as its command.
    pub arguments: Vec<String>,
    /// How many tasks. If absent: as many as a one-to-one or shuffle input implies, or else one.
    pub tasks: Option<u32>,
    /// How many files each task writes.
    pub outputs: u32,
    /// What the tasks read.
    pub inputs: Vec<InputSpec>,
    /// What the outputs are called.
    pub naming: Naming,
    /// How long they live. If absent: forever if they have paths, and until consumed if not.
    pub keep: Option<Keep>,
    /// What each task may use.
    pub limits: Limits,
}

/// A stage's recipe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecipeRef {
    /// One that was registered under this name, or whose id is this in hex.
    Named(String),
    /// This one, which is registered if it is new. Its bundle must have been uploaded.
    Inline(Recipe),
}

/// One input of a stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputSpec {
    /// Which files.
    pub source: InputSource,
    /// Which task reads which of them.
    pub mapping: Mapping,
}

/// The files of one input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputSource {
    /// These stored files, in this order.
    Files(Vec<FilePath>),
    /// The stored files whose paths start with this when the job is submitted, in path order.
    Prefix(String),
    /// The outputs of a stage, by task and then by output.
    Stage {
        /// The job that the stage is in, if not this one. It may still be running.
        job: Option<JobId>,
        /// The stage's name.
        name: String,
    },
}

/// How a stage's tasks map to an input's files. A stored file counts as a task with one output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mapping {
    /// Task `i` reads the outputs of the source's task `i`.
    OneToOne,
    /// The source's tasks are split in order into equal runs, and each task reads one run.
    Gather,
    /// Task `i` reads output `i` of each of the source's tasks. Of stored files, it reads every
    /// `tasks`-th one, starting at `i`.
    Shuffle,
    /// Every task reads every file.
    Broadcast,
}

/// The paths of a stage's outputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Naming {
    /// None: only other stages can read them.
    Unnamed,
    /// `FOLDER/part-00007` for task 7, or `FOLDER/part-00007-00002` if tasks have several outputs.
    /// The folder is `/bucket` or `/bucket/key`.
    Folder(String),
    /// One path for each output, by task and then by output.
    Paths(Vec<FilePath>),
}

/// When a stage's outputs are deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Keep {
    /// Each once all the tasks that read it have been saved.
    UntilConsumed,
    /// When the job ends.
    UntilJobEnds,
    /// Never. They must have paths.
    Forever,
}
