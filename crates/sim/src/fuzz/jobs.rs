//! Draws jobs of every shape.

use std::time::Duration;

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use regrow_core::{
    ByteCount, InputSource, InputSpec, JobId, JobSpec, Keep, Mapping, Naming, RecipeRef, StageSpec,
};

use crate::{Behaviour, Config, Work, script::path, stage};

/// Few, so that paths are used again and fought over.
const FOLDERS: u32 = 60;
const TASKS_MAX: u32 = 5;

/// Files that a new stage could read: `rows` tasks' outputs, or that many stored files.
#[derive(Clone)]
pub(super) struct Readable {
    pub(super) source: InputSource,
    pub(super) rows: u32,
    pub(super) columns: u32,
}

/// The stages of an accepted job, as another job could read them.
pub(super) fn readable_stages(job: Option<JobId>, stages: &[StageSpec]) -> Vec<Readable> {
    let readable = |stage: &StageSpec| Readable {
        source: InputSource::Stage { job, name: stage.name.clone() },
        rows: stage.tasks.unwrap_or(1),
        columns: stage.outputs,
    };
    stages.iter().map(readable).collect()
}

/// One of the folders whose files are kept until they are removed.
pub(super) fn lasting_folder(random: &mut SmallRng) -> String {
    format!("/keep/{:02}", random.random_range(0..FOLDERS))
}

pub(super) struct JobDrawer<'a> {
    pub(super) random: &'a mut SmallRng,
    pub(super) config: &'a Config,
    /// Stored files, and other jobs' stages.
    pub(super) outside: &'a [Readable],
    /// The most that a task writes.
    pub(super) task_bytes_max: ByteCount,
    pub(super) allows_treachery: bool,
}

impl JobDrawer<'_> {
    pub(super) fn job(&mut self) -> JobSpec {
        let count = *[1, 2, 3, 5, 8, 12, 20].choose(self.random).expect("there are some");
        let mut stages: Vec<StageSpec> = Vec::new();
        let mut folders = Vec::new();
        for index in 0..count {
            let mut next = self.stage(&format!("s{index}"), &readable_stages(None, &stages));
            if index + 1 == count || self.random.random_bool(0.25) {
                self.name(&mut next, &mut folders);
            } else if self.random.random_bool(0.2) {
                next.keep = Some(Keep::UntilJobEnds);
            }
            stages.push(next);
        }
        JobSpec { name: "job".into(), stages }
    }

    fn stage(&mut self, name: &str, earlier: &[Readable]) -> StageSpec {
        let main = match earlier.last() {
            Some(last) if self.random.random_bool(0.8) => Some(last),
            Some(_) => earlier.choose(self.random),
            None => self.outside.choose(self.random).filter(|_| self.random.random_bool(0.8)),
        };
        let tasks = match main {
            Some(main) if main.columns > 1 && self.random.random_bool(0.8) => main.columns,
            Some(main) if self.random.random_bool(0.7) => main.rows,
            _ => self.random.random_range(1..=TASKS_MAX),
        };
        let side = match self.random.random_range(0..10) {
            0 | 1 => earlier.choose(self.random),
            2 if self.random.random() => self.outside.choose(self.random),
            _ => None,
        };
        let inputs = main.into_iter().chain(side).map(|from| self.input(from, tasks)).collect();
        let mut next = stage(name, tasks, self.work(), inputs);
        next.recipe = RecipeRef::Inline(self.behaviour().recipe());
        if self.random.random_bool(0.25) {
            next.outputs = self.random.random_range(2..=TASKS_MAX);
        }
        next
    }

    fn input(&mut self, from: &Readable, tasks: u32) -> InputSpec {
        let can_shuffle = match from.source {
            InputSource::Stage { .. } => from.columns == tasks,
            _ => from.rows.is_multiple_of(tasks),
        };
        let fitting = [
            (Mapping::OneToOne, 6 * u32::from(from.rows == tasks)),
            (Mapping::Gather, 2 * u32::from(from.rows >= tasks)),
            (Mapping::Shuffle, 8 * u32::from(can_shuffle)),
            (Mapping::Broadcast, 1),
        ];
        let chosen = fitting.choose_weighted(self.random, |(_, weight)| *weight);
        InputSpec { source: from.source.clone(), mapping: chosen.expect("a broadcast fits").0 }
    }

    fn work(&mut self) -> Work {
        let budgets = match self.random.random_range(0..60) {
            0 => 1.5,
            1..=4 => 0.5,
            5 => 0.0,
            6..=30 => self.random.random_range(0.01..0.05),
            _ => self.random.random_range(0.05..0.3),
        };
        let share = if self.random.random_bool(0.05) { 0.0 } else { self.random.random() };
        Work {
            time: self.config.settings.budget.mul_f64(budgets).max(Duration::from_micros(1)),
            bytes: self.task_bytes_max.scaled(share / 2.0),
            spread: *[0.0, 0.3, 0.9].choose(self.random).expect("there are some"),
            skew: crate::Skew::None,
        }
    }

    fn behaviour(&mut self) -> Behaviour {
        match self.random.random_range(0..200) {
            0 => Behaviour::Crashing,
            1 => Behaviour::Random,
            2..=5 => Behaviour::NoLineage,
            6..=8 => Behaviour::Unpinned,
            9..=30 if self.allows_treachery => Behaviour::Treacherous,
            _ => Behaviour::Sound,
        }
    }

    fn name(&mut self, stage: &mut StageSpec, taken: &mut Vec<String>) {
        let keeps =
            [None, Some(Keep::Forever), Some(Keep::UntilJobEnds), Some(Keep::UntilConsumed)];
        stage.keep = *keeps.choose(self.random).expect("there are some");
        let mut folder = lasting_folder(self.random);
        if stage.keep.is_some_and(|keep| keep != Keep::Forever) {
            folder = folder.replace("keep", "temp");
        }
        if taken.contains(&folder) {
            folder = format!("{folder}/{}", stage.name);
        }
        taken.push(folder.clone());
        stage.naming = if self.random.random_bool(0.7) {
            Naming::Folder(folder)
        } else {
            let files = 0..stage.tasks.unwrap_or(1) * stage.outputs;
            Naming::Paths(files.map(|file| path(&format!("{folder}/{file}"))).collect())
        };
    }
}
