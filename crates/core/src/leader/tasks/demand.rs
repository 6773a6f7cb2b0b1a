//! How much of a worker's memory a run needs, with a guess at outputs that it has yet to write.

use smallvec::SmallVec;

use crate::{
    ByteCount, FileId, TaskId,
    graph::Stage,
    leader::{Core, workers::copies::footprint},
};

/// The least that is reserved for the outputs of a stage that has saved none.
const OUTPUT_ESTIMATE_MIN: ByteCount = ByteCount::mib(1);

/// The memory that a run needs.
pub(crate) struct Demand {
    pub(crate) inputs: ByteCount,
    /// What its outputs are known to need at least, and a guess at what they will.
    outputs_min: ByteCount,
    outputs_guess: ByteCount,
}

impl Demand {
    pub(super) fn least(&self) -> ByteCount {
        self.inputs + self.outputs_min
    }

    /// What to reserve for its outputs on a worker with this much memory.
    pub(crate) fn outputs_within(&self, memory: ByteCount) -> ByteCount {
        self.outputs_guess.min(memory.saturating_sub(self.inputs).scaled(0.5)).max(self.outputs_min)
    }
}

impl Core {
    pub(crate) fn demand(&self, task: TaskId) -> Demand {
        self.demand_with(task, ByteCount::ZERO)
    }

    /// That of a task whose inputs that are not saved yet are guessed to be of this size.
    pub(crate) fn demand_with(&self, task: TaskId, unsaved: ByteCount) -> Demand {
        let stage = &self.graph[task.stage];
        // A worker holds a file once, however many of the task's inputs name it.
        let mut files: SmallVec<[FileId; 32]> = stage.plan.inputs_of(task.index).collect();
        files.sort_unstable();
        files.dedup();
        let saved = files.into_iter().filter_map(|file| self.graph.file(file));
        let inputs = unsaved + saved.map(|file| footprint(file.content.size)).sum();
        let setbacks = self.runs.by_task.get(&task).and_then(|run| run.setbacks.as_ref());
        let outgrown = setbacks.map(|setbacks| setbacks.output_bytes).unwrap_or_default();
        let (known, outputs_guess) = match stage.task(task.index) {
            Some(saved) => {
                (saved.files.iter().map(|file| footprint(file.content.size)).sum(), ByteCount::ZERO)
            }
            None if stage.tasks_saved == 0 => (ByteCount::ZERO, self.first_guess(stage, inputs)),
            None => {
                (ByteCount::ZERO, stage.tally.bytes().scaled(1.25 / f64::from(stage.tasks_saved)))
            }
        };
        let outputs_guess = outputs_guess.max(outgrown + outgrown);
        Demand { inputs, outputs_min: outgrown.max(known), outputs_guess }
    }

    /// A guess at a task's outputs when none of its stage is saved: its share of its job's mean stage.
    /// Going by its inputs would reserve twice a huge stage's size just when memory is shortest, and
    /// nearly nothing after a small one (journal/checkpoint-choice.md).
    fn first_guess(&self, stage: &Stage, inputs: ByteCount) -> ByteCount {
        let job = self.jobs.open.get(&stage.plan.program().job);
        let mean = job.map(|job| job.cutting.stage_bytes()).filter(|&mean| mean > ByteCount::ZERO);
        let share = mean.map(|mean| mean.scaled(1.0 / f64::from(stage.plan.tasks)));
        share.unwrap_or(inputs).max(OUTPUT_ESTIMATE_MIN)
    }
}
