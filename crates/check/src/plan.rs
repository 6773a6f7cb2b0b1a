//! Jobs whose right answers are known: how one is drawn, what is submitted, and what it must write.
//! The answers follow from `docs/jobs.md` alone.

use std::path::Path;

use rand::{Rng, seq::IndexedRandom};
use regrow_client::Program;
use regrow_core::{
    InputSource, InputSpec, JobSpec, Keep, Limits, Mapping, Naming, Recipe, RecipeRef, StageSpec,
};
use serde::{Deserialize, Serialize};

use crate::blob::Blob;

/// About 5 ms of a core.
pub const ROUNDS: u64 = 1_000_000;

/// A job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// Its name, and the folder of all that it writes.
    pub folder: String,
    /// The prefix of the stored files that it starts from.
    pub source: String,
    /// Those files, in path order.
    pub inputs: Vec<Blob>,
    /// Each reads the one before it. The last is named.
    pub stages: Vec<Stage>,
}

/// One stage of a [`Plan`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    /// Makes its outputs differ from every other stage's.
    pub salt: u64,
    /// How often the salt is repeated in its arguments.
    pub salt_copies: usize,
    /// How long each task works. See [`ROUNDS`].
    pub rounds: u64,
    /// How it reads the stage before it.
    pub mapping: Mapping,
    /// An earlier stage that all its tasks read too.
    pub side: Option<usize>,
    /// How many tasks it has.
    pub tasks: u32,
    /// How many files each writes.
    pub outputs: u32,
    /// The most bytes in one of them.
    pub size_max: u64,
    /// Whether its outputs have paths.
    pub is_named: bool,
    /// Whether those paths go when the job ends.
    pub is_temporary: bool,
    /// Whether its recipe is declared to have no lineage.
    pub no_lineage: bool,
    /// Whether it gives other bytes each time.
    pub is_wild: bool,
}

/// A file with a path, that a job writes.
#[derive(Clone, Debug, PartialEq)]
pub struct Output {
    /// Its path.
    pub path: String,
    /// The stage and the task that write it.
    pub task: (usize, u32),
    /// Its bytes, unless the stage is wild.
    pub blob: Option<Blob>,
}

/// The operator, with its arguments left to each stage, so that one recipe serves them all.
pub fn program(operator: &Path) -> Program {
    Program::new([&*operator.to_string_lossy(), "{args}", "{in}", "--", "{out}"])
}

impl Stage {
    /// A named stage whose tasks each read all of the stage before it.
    pub fn plain(salt: u64, tasks: u32, size_max: u64) -> Self {
        Self {
            salt,
            salt_copies: 1,
            rounds: ROUNDS,
            mapping: Mapping::Broadcast,
            side: None,
            tasks,
            outputs: 1,
            size_max,
            is_named: true,
            is_temporary: false,
            no_lineage: false,
            is_wild: false,
        }
    }

    fn draw(random: &mut impl Rng, earlier: &[Self], input_count: u32) -> Self {
        let (width, fan) = earlier.last().map_or((input_count, 1), |it| (it.tasks, it.outputs));
        let (mapping, tasks) = match random.random_range(0..8) {
            _ if fan > 1 => (Mapping::Shuffle, fan),
            0 | 1 => (Mapping::Broadcast, random.random_range(1..=4)),
            2 if width.is_multiple_of(2) => (Mapping::Gather, width / 2),
            _ => (Mapping::OneToOne, width),
        };
        let outputs = if random.random_ratio(1, 3) { random.random_range(2..=4) } else { 1 };
        let written = [2 << 10, 100 << 10, 400 << 10, 700 << 10].choose(random).unwrap_or(&0);
        let has_side = earlier.len() > 1 && random.random_ratio(1, 8);
        Self {
            mapping,
            side: has_side.then(|| random.random_range(0..earlier.len() - 1)),
            outputs,
            is_named: random.random_ratio(1, 5),
            no_lineage: random.random_ratio(1, 40),
            ..Self::plain(random.random(), tasks, written / u64::from(outputs))
        }
    }

    /// `source` holds each source task's outputs.
    fn share(&self, source: &[Vec<Blob>], task: usize) -> Vec<Blob> {
        let run = source.len() / self.tasks as usize;
        match self.mapping {
            Mapping::OneToOne => source[task].clone(),
            Mapping::Gather => source[task * run..][..run].concat(),
            Mapping::Shuffle => source.iter().map(|outputs| outputs[task]).collect(),
            Mapping::Broadcast => source.concat(),
        }
    }
}

impl Plan {
    /// Draws a pipeline with shuffles, gathers and side inputs.
    pub fn draw(random: &mut impl Rng, folder: String, source: String, inputs: Vec<Blob>) -> Self {
        let length = if random.random_ratio(1, 10) { 40 } else { random.random_range(1..=14) };
        let mut stages = Vec::new();
        for _ in 0..length {
            stages.push(Stage::draw(random, &stages, inputs.len() as u32));
        }
        if let Some(last) = stages.last_mut() {
            last.is_named = true;
            last.is_wild = random.random_ratio(1, 8);
            last.no_lineage |= last.is_wild;
        }
        Self { folder, source, inputs, stages }
    }

    /// Makes it a job that Python's tasks can do: short, with small files, and never wild.
    pub fn lighten(&mut self) {
        self.stages.truncate(4);
        for stage in &mut self.stages {
            (stage.size_max, stage.is_wild) = (stage.size_max.min(16 << 10), false);
        }
        self.stages.last_mut().into_iter().for_each(|last| last.is_named = true);
    }

    /// The folder of a stage's outputs.
    pub fn folder_of(&self, stage: usize) -> String {
        format!("{}/{stage:02}", self.folder)
    }

    /// The job to submit.
    pub fn spec(&self, recipe: &Recipe) -> JobSpec {
        let of_stage = |number: usize| InputSource::Stage { job: None, name: number.to_string() };
        let spec = |(number, stage): (usize, &Stage)| {
            let stored = || InputSource::Prefix(self.source.clone());
            let source = number.checked_sub(1).map_or_else(stored, of_stage);
            let side = |side| InputSpec { source: of_stage(side), mapping: Mapping::Broadcast };
            let main = InputSpec { source, mapping: stage.mapping };
            let mode = if stage.is_wild { "wild" } else { "steady" };
            let salts = vec![stage.salt.to_string(); stage.salt_copies].join(",");
            let arguments = format!("{mode} {salts} {{task}} {} {}", stage.size_max, stage.rounds);
            StageSpec {
                name: number.to_string(),
                recipe: RecipeRef::Inline(Recipe {
                    no_lineage: stage.no_lineage,
                    ..recipe.clone()
                }),
                arguments: arguments.split(' ').map(str::to_owned).collect(),
                tasks: Some(stage.tasks),
                outputs: stage.outputs,
                inputs: std::iter::once(main).chain(stage.side.map(side)).collect(),
                naming: match stage.is_named {
                    true => Naming::Folder(self.folder_of(number)),
                    false => Naming::Unnamed,
                },
                keep: stage.is_temporary.then_some(Keep::UntilJobEnds),
                limits: Limits::default(),
            }
        };
        JobSpec {
            name: self.folder.clone(),
            stages: self.stages.iter().enumerate().map(spec).collect(),
        }
    }

    /// Every file with a path that the job must write, in path order.
    pub fn outputs(&self) -> Vec<Output> {
        let stored: Vec<Vec<Blob>> = self.inputs.iter().map(|&input| vec![input]).collect();
        let mut written: Vec<Vec<Vec<Blob>>> = Vec::new();
        let mut named = Vec::new();
        for (number, stage) in self.stages.iter().enumerate() {
            let run = |task: u32| -> Vec<Blob> {
                let mut inputs = stage.share(written.last().unwrap_or(&stored), task as usize);
                inputs.extend(stage.side.iter().flat_map(|&side| written[side].concat()));
                let derive =
                    |output| Blob::derive(stage.salt, task, output, &inputs, stage.size_max);
                (0..stage.outputs).map(derive).collect()
            };
            let tasks: Vec<_> = (0..stage.tasks).map(run).collect();
            for (task, blobs) in (0..).zip(&tasks).filter(|_| stage.is_named) {
                for (output, &blob) in blobs.iter().enumerate() {
                    let suffix = if stage.outputs > 1 { &format!("-{output:05}") } else { "" };
                    let path = format!("{}/part-{task:05}{suffix}", self.folder_of(number));
                    let blob = (!stage.is_wild).then_some(blob);
                    named.push(Output { path, task: (number, task), blob });
                }
            }
            written.push(tasks);
        }
        named
    }
}
