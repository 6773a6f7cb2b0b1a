//! What a benchmark runs: stored inputs, and jobs whose stages run `regrow-operator`.
//!
//! A workload is plain data and does not know who runs it. Every runner builds its command lines
//! with [`Stage::arguments`], so all of them run the same programs on the same bytes.

mod draw;
mod inputs;
#[cfg(test)]
mod tests;

use std::time::Duration;

use anyhow::Result;
use regrow_core::ByteCount;
use serde::{Deserialize, Serialize};

use crate::machine::Scratch;

pub(crate) use draw::Shape;
pub(crate) use inputs::{Inputs, operator_program};

/// The size of the operators' rows.
const ROW_BYTES: u64 = 128;

/// What every runner is given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub(crate) workload: Workload,
    pub(crate) inputs: Inputs,
    /// How many tasks may run at once.
    pub(crate) slots: usize,
    /// The longest that a run may take.
    pub(crate) deadline: Duration,
}

impl Plan {
    /// Writes the workload's stored files, which last as long as the folder that is returned.
    pub(crate) async fn prepare(
        workload: Workload,
        slots: usize,
        deadline: Duration,
    ) -> Result<(Self, Scratch)> {
        let scratch = Scratch::new_in(&std::env::temp_dir())?;
        let inputs = Inputs::generate(&workload, scratch.path()).await?;
        Ok((Self { workload, inputs, slots, deadline }, scratch))
    }
}

/// A seed that is short enough to type again.
pub(crate) fn fresh_seed() -> u64 {
    rand::random::<u32>().into()
}

/// Jobs in the order in which they are submitted, and the files that they start from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Workload {
    pub(crate) stored: Vec<StoredFile>,
    pub(crate) jobs: Vec<Job>,
    /// Whether the outputs that are not kept have paths too, so that clients can read them.
    pub(crate) names_scratch: bool,
}

/// A file that exists before the clock starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredFile {
    pub(crate) name: String,
    pub(crate) format: Format,
    pub(crate) seed: u64,
    pub(crate) size: ByteCount,
}

/// A chain of stages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Job {
    pub(crate) stages: Vec<Stage>,
}

/// A stage, by its job's place in the workload and its own place in that job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct StageIndex {
    pub(crate) job: usize,
    pub(crate) stage: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stage {
    pub(crate) operator: Operator,
    pub(crate) format: Format,
    pub(crate) seed: u64,
    pub(crate) input: Input,
    /// What each task is expected to write, over all its outputs.
    pub(crate) task_sizes: Vec<ByteCount>,
    /// Whether its outputs have paths and are kept for good. Others are deleted once consumed.
    pub(crate) kept: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Input {
    /// Task `i` reads the `i`-th of these stored files.
    Stored(Vec<usize>),
    /// Task `i` reads the output of that stage's task `i`. From another job, this is a hand-off.
    OneToOne(StageIndex),
    /// Task `i` reads output `i` of each of that stage's tasks.
    Shuffle(StageIndex),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Operator {
    Map,
    Filter,
    Sort,
    /// Every task also reads this stored file.
    Join {
        table: usize,
    },
    /// Every task writes `ways` outputs, of which number `skewed` is the large one.
    Partition {
        ways: usize,
        skewed: usize,
    },
    /// Writes `ratio` rows for each one read, so the skewed partition's task is a straggler.
    Merge {
        ratio: f64,
    },
    Aggregate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Format {
    /// Compresses about as prose does.
    Text,
    /// Encrypted, and so incompressible.
    Sealed,
}

impl Workload {
    pub(crate) fn stage(&self, index: StageIndex) -> &Stage {
        &self.jobs[index.job].stages[index.stage]
    }

    /// Every stage, each after those that it reads.
    pub(crate) fn stages(&self) -> impl Iterator<Item = (StageIndex, &Stage)> {
        self.jobs.iter().enumerate().flat_map(|(job, Job { stages })| {
            stages.iter().enumerate().map(move |(stage, it)| (StageIndex { job, stage }, it))
        })
    }

    pub(crate) fn task_count(&self) -> usize {
        self.stages().map(|(_, stage)| stage.tasks()).sum()
    }

    /// The paths of the outputs that outlive their jobs, and that every run is checked by.
    pub(crate) fn kept_paths(&self) -> Vec<String> {
        let kept = self.stages().filter(|(_, stage)| stage.kept);
        kept.flat_map(|(index, stage)| (0..stage.tasks()).map(move |task| index.path(task)))
            .collect()
    }

    /// The most that any task is expected to read and write, together.
    pub(crate) fn largest_task(&self) -> ByteCount {
        let tasks = self.stages().flat_map(|(_, stage)| {
            let table = stage.table().map(|table| self.stored[table].size).unwrap_or_default();
            let sizes = self.input_sizes(&stage.input).into_iter().zip(&stage.task_sizes);
            sizes.map(move |(read, &written)| read + table + written)
        });
        tasks.max().unwrap_or_default()
    }

    /// What each task of a stage with this input is expected to read.
    pub(crate) fn input_sizes(&self, input: &Input) -> Vec<ByteCount> {
        match input {
            Input::Stored(files) => files.iter().map(|&file| self.stored[file].size).collect(),
            Input::OneToOne(source) => self.stage(*source).task_sizes.clone(),
            Input::Shuffle(source) => {
                let source = self.stage(*source);
                source.operator.output_shares().map(|share| source.size().scaled(share)).collect()
            }
        }
    }
}

impl StageIndex {
    /// The path of a task's output, if the stage is kept.
    pub(crate) fn path(self, task: usize) -> String {
        format!("/results/job-{:03}/stage-{:02}/part-{task:02}", self.job, self.stage)
    }
}

/// Where the outputs that are not kept are, in a workload that names them.
pub(crate) const SCRATCH: &str = "/scratch";

impl StoredFile {
    pub(crate) fn path(&self) -> String {
        format!("/inputs/{}", self.name)
    }
}

impl Stage {
    pub(crate) fn tasks(&self) -> usize {
        self.task_sizes.len()
    }

    pub(crate) fn size(&self) -> ByteCount {
        self.task_sizes.iter().copied().sum()
    }

    /// The stored file that all its tasks read beside their input.
    pub(crate) fn table(&self) -> Option<usize> {
        match self.operator {
            Operator::Join { table } => Some(table),
            _ => None,
        }
    }

    /// What follows the operator's name on a task's command line, given words for its files.
    pub(crate) fn arguments(&self, inputs: &[&str], table: &str, outputs: &[&str]) -> Vec<String> {
        let rows = self.task_sizes[0].0 / ROW_BYTES;
        let own = match self.operator {
            Operator::Merge { ratio } => format!("--ratio {ratio}"),
            Operator::Partition { skewed, .. } => {
                format!("--rows {rows} --skew {skewed} {}", Operator::SKEW_WEIGHT)
            }
            _ => format!("--rows {rows}"),
        };
        let settings = format!("--format {} --seed {} {own}", self.format.name(), self.seed);
        let table = self.table().map(|_| ["--table", table]).into_iter().flatten();
        let files = [&["--in"], inputs, &["--out"], outputs].concat();
        settings.split(' ').chain(table).chain(files).map(String::from).collect()
    }
}

impl Operator {
    /// A shuffle's skewed partition is this many times as large as each other.
    pub(crate) const SKEW_WEIGHT: usize = 3;

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Map => "map",
            Self::Filter => "filter",
            Self::Sort => "sort",
            Self::Join { .. } => "join",
            Self::Partition { .. } => "partition",
            Self::Merge { .. } => "merge",
            Self::Aggregate => "aggregate",
        }
    }

    /// How many files each task writes.
    pub(crate) fn outputs(self) -> usize {
        match self {
            Self::Partition { ways, .. } => ways,
            _ => 1,
        }
    }

    /// The share of a task's bytes that goes to each of its outputs.
    fn output_shares(self) -> impl Iterator<Item = f64> {
        let weight = move |output| match self {
            Self::Partition { skewed, .. } if skewed == output => Self::SKEW_WEIGHT as f64,
            _ => 1.0,
        };
        let total: f64 = (0..self.outputs()).map(weight).sum();
        (0..self.outputs()).map(move |output| weight(output) / total)
    }
}

impl Format {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Text => "text",
            Self::Sealed => "sealed",
        }
    }
}
