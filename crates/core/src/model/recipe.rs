//! Recipes: a program, an argument template, an environment and a runtime.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::{ByteCount, ContentHash};

/// The hash of a whole [`Recipe`].
pub type RecipeId = ContentHash;

/// Everything about a task's program that is the same for all tasks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    /// The program and its arguments. A task sees its bundle under `/program`, so an uploaded
    /// program is `/program/NAME` here; any other is looked up in the runtime. Placeholders:
    ///
    /// - `{in}`: the task's input files. `{in0}`, `{in1}`, ...: those of one of the stage's inputs.
    /// - `{out}`: its output files. `{out0}`, `{out1}`, ...: one of them.
    /// - `{task}`, `{tasks}`: its number, and how many tasks its stage has.
    /// - `{args}`: the stage's arguments, which go last if this placeholder is not used.
    ///
    /// A placeholder that is a whole argument gives one argument for each value. Inside a longer
    /// argument the values are joined with spaces, but `{args}` is left as it is there.
    pub command: Vec<String>,
    /// Variables that the task sees beside the sandbox's fixed ones.
    pub environment: BTreeMap<String, String>,
    /// The program's own files, by their paths under `/program`.
    pub bundle: BTreeMap<String, BundleFile>,
    /// Host folders that the task needs beside the system's, such as a virtual environment.
    /// The worker's operator must have allowed each.
    pub runtime: Vec<String>,
    /// The program is not deterministic, so its outputs are durable before they are saved.
    pub no_lineage: bool,
}

/// One file of a recipe's program. Its bytes are at [`super::FilePath::of_program`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BundleFile {
    /// The hash of its bytes.
    pub hash: ContentHash,
    /// Whether it can be run.
    pub executable: bool,
}

/// How far a recipe is trusted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecipeState {
    /// Its first task will be a trial.
    Untried,
    /// It passed its trial, or needs none.
    Approved,
    /// A rerun failed or gave other bytes. Its outputs are no longer trusted to lineage.
    Quarantined {
        /// Which task differed.
        why: String,
    },
}

/// What one task may use. An attempt that hits a limit is discarded; it never sees the limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Wall time.
    pub time: Duration,
    /// Memory of its processes, files aside.
    pub heap: ByteCount,
    /// Processes and threads at once.
    pub processes: u32,
}

impl Limits {
    /// For a rerun. The task has kept within its limits once, and a slower or busier machine must
    /// not make its files impossible to regrow.
    pub fn loosened(self) -> Self {
        Self {
            time: self.time.saturating_mul(4).saturating_add(Duration::from_secs(60)),
            heap: self.heap + self.heap,
            processes: self.processes.saturating_mul(2),
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self { time: Duration::from_secs(3600), heap: ByteCount::gib(4), processes: 256 }
    }
}

impl Recipe {
    /// The hash of all of it.
    pub fn id(&self) -> RecipeId {
        ContentHash::of(&postcard::to_stdvec(self).expect("a recipe is plain data"))
    }

    /// The command with a stage's arguments in place of `{args}`.
    pub fn with_arguments(&self, arguments: &[String]) -> Vec<String> {
        let at = self.command.iter().position(|word| word == "{args}");
        let (before, after) = match at {
            Some(at) => (&self.command[..at], &self.command[at + 1..]),
            None => (&self.command[..], &[][..]),
        };
        [before, arguments, after].concat()
    }
}
