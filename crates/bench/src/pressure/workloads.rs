//! The workloads of `pressure`, sized by the cluster's memory. None of their bytes compress.

use regrow_core::ByteCount;

use crate::workload::{Format, Input, Job, Operator, Stage, StageIndex, StoredFile, Workload};

/// How many bursts there are. Each has the same number of jobs.
pub(super) const BURSTS: usize = 3;
/// An ordinary task's output fits this many times in a worker.
const FILES_A_WORKER: usize = 16;
const TASKS_A_STAGE: usize = 8;
/// Stored files are small, so that loading them through a slow link takes little time.
const STORED_SIZE: ByteCount = ByteCount::kib(64);

/// The cluster that a workload is to press on.
#[derive(Clone, Copy)]
pub(super) struct Scale {
    pub(super) seed: u64,
    pub(super) workers: usize,
    /// Of each worker.
    pub(super) memory: ByteCount,
}

impl Scale {
    /// Job 0 writes an eighth of memory, for a client to map and delete. The next jobs write and
    /// keep three times memory, and the last ones read a third of that again, oldest first.
    pub(super) fn live_data(self) -> Workload {
        const STAGES: usize = 6;
        let mut builder = Builder::new(self);
        let stored = builder.store(2 * self.workers);
        builder.job().stage(Operator::Map, stored, 2 * self.workers, self.file_size(), true);

        let writers = (3 * self.workers * FILES_A_WORKER).div_ceil(STAGES * TASKS_A_STAGE);
        for _ in 0..writers {
            let stored = builder.store(TASKS_A_STAGE);
            builder.job().chain(stored, STAGES, |_| true);
        }
        for (job, stage) in (1..=writers).flat_map(|job| [(job, 2), (job, STAGES - 1)]) {
            let input = Input::OneToOne(StageIndex { job, stage });
            builder.job().stage(Operator::Filter, input, TASKS_A_STAGE, STORED_SIZE, true);
        }
        builder.workload
    }

    /// Each burst fills every slot with chains that are longer than the budget, writes six times
    /// memory, and keeps three eighths of memory. So the last finds memory full.
    pub(super) fn bursts(self) -> Workload {
        const STAGES: usize = 48;
        let mut builder = Builder::new(self);
        for _ in 0..BURSTS * (2 * self.workers).div_ceil(TASKS_A_STAGE) {
            let stored = builder.store(TASKS_A_STAGE);
            builder.job().chain(stored, STAGES, |stage| (stage + 1) % (STAGES / 3) == 0);
        }
        builder.workload
    }

    /// Three stages of equally many tasks. The second writes twice memory, all of which must exist
    /// before the first task of the third can start.
    pub(super) fn shuffle(self) -> Workload {
        let (tasks, size) = (self.workers * FILES_A_WORKER / 2, self.file_size().scaled(4.0));
        let mut builder = Builder::new(self);
        let stored = builder.store(tasks);
        let rows = builder.job().stage(Operator::Map, stored, tasks, size.scaled(0.25), false);
        // No output has the skewed one's number.
        let partition = Operator::Partition { ways: tasks, skewed: tasks };
        let parts = builder.stage(partition, Input::OneToOne(rows), tasks, size, false);
        let merge = Operator::Merge { ratio: 0.125 };
        builder.stage(merge, Input::Shuffle(parts), tasks, size.scaled(0.125), true);
        builder.workload
    }

    fn file_size(self) -> ByteCount {
        self.memory.scaled(1.0 / FILES_A_WORKER as f64)
    }
}

struct Builder {
    scale: Scale,
    workload: Workload,
    last_seed: u64,
}

impl Builder {
    fn new(scale: Scale) -> Self {
        Self { scale, workload: Workload::default(), last_seed: scale.seed }
    }

    fn next_seed(&mut self) -> u64 {
        self.last_seed = self.last_seed.wrapping_add(1);
        self.last_seed
    }

    fn store(&mut self, count: usize) -> Input {
        let numbers = self.workload.stored.len()..self.workload.stored.len() + count;
        for number in numbers.clone() {
            let (name, seed) = (format!("part-{number:04}"), self.next_seed());
            let file = StoredFile { name, format: Format::Sealed, seed, size: STORED_SIZE };
            self.workload.stored.push(file);
        }
        Input::Stored(numbers.collect())
    }

    /// Starts a job, which the stages that follow are part of.
    fn job(&mut self) -> &mut Self {
        self.workload.jobs.push(Job { stages: Vec::new() });
        self
    }

    fn stage(
        &mut self,
        operator: Operator,
        input: Input,
        tasks: usize,
        task_size: ByteCount,
        kept: bool,
    ) -> StageIndex {
        let (job, seed) = (self.workload.jobs.len() - 1, self.next_seed());
        let (format, task_sizes) = (Format::Sealed, vec![task_size; tasks]);
        let stages = &mut self.workload.jobs[job].stages;
        stages.push(Stage { operator, format, seed, input, task_sizes, kept });
        StageIndex { job, stage: stages.len() - 1 }
    }

    fn chain(&mut self, mut input: Input, stages: usize, is_kept: impl Fn(usize) -> bool) {
        let size = self.scale.file_size();
        for stage in 0..stages {
            let operator = [Operator::Map, Operator::Sort][stage % 2];
            input =
                Input::OneToOne(self.stage(operator, input, TASKS_A_STAGE, size, is_kept(stage)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn live_data_is_three_times_memory_and_the_shuffle_twice_at_any_scale() {
        for workers in [2, 5, 32] {
            let scale = Scale { seed: 0, workers, memory: ByteCount::mib(128) };
            let memory = scale.memory.scaled(workers as f64);
            let live = scale.live_data();
            let kept = live.stages().filter(|(index, stage)| index.job > 0 && stage.kept);
            assert!(kept.map(|(_, stage)| stage.size()).sum::<ByteCount>() >= memory.scaled(3.0));
            assert_eq!(scale.shuffle().jobs[0].stages[1].size(), memory.scaled(2.0));
        }
    }
}
