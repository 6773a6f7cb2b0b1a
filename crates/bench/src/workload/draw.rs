//! Draws the workload of `pipelines` from a seed. Every distribution and its limits are here.

use std::ops::RangeInclusive;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rand_distr::{StandardNormal, Zipf};
use regrow_core::ByteCount;

use super::{Format, Input, Job, Operator, Stage, StageIndex, StoredFile, Workload};

const STAGES_A_JOB: RangeInclusive<usize> = 40..=60;
/// From one shuffle to the next.
const STAGES_A_SHUFFLE: RangeInclusive<usize> = 3..=7;

/// The number of tasks in a stage is log-normal, and changes at each shuffle.
const TASKS_A_STAGE: RangeInclusive<usize> = 2..=32;
const TASKS_MEDIAN: f64 = 7.5;
const TASKS_SIGMA: f64 = 0.6;
const TASKS_MEAN_MIN: usize = 8;

/// So is what each of them writes, which makes the stage's size log-normal too.
const SIZE_SIGMA: f64 = 0.7;
/// Both tails are cut off at this factor from the median, which is two sigmas.
const SIZE_FACTOR_MAX: f64 = 4.0;
/// The skewed partition, and the output made of it, are at most this many median tasks. That keeps
/// a task's files to about a third of a worker's memory.
const SKEWED_FACTOR_MAX: f64 = 8.0;

const JOBS_A_SHARED_INPUT: usize = 8;
const ZIPF_EXPONENT: f64 = 1.0;
/// A table that is joined with, as a share of the median task's output.
const TABLE_FACTOR: f64 = 0.4;
/// A hand-off comes from one of this many jobs before, so that job is often still running.
const HAND_OFF_REACH: usize = 8;
/// Each try fails with a chance well under 0.99, so running out means a wrong constant above.
const REDRAWS_MAX: usize = 10_000;

/// The scale of a workload.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shape {
    pub(crate) jobs: usize,
    /// What the median task writes.
    pub(crate) task_size: ByteCount,
}

impl Shape {
    /// The full size for a machine with this many slots: about a minute of work.
    pub(crate) fn for_slots(slots: usize) -> Self {
        Self { jobs: (2 * slots).max(4), task_size: ByteCount::mib(10) }
    }

    pub(crate) fn draw(self, seed: u64) -> Workload {
        let mut seeds = StdRng::seed_from_u64(seed);
        let mut workloads = (0..REDRAWS_MAX).map(|_| Drawing::new(self, seeds.random()).finish());
        workloads
            .find(|workload| workload.task_count() >= TASKS_MEAN_MIN * workload.stages().count())
            .expect("most workloads have stages that are wide enough")
    }
}

struct Drawing {
    shape: Shape,
    random: StdRng,
    workload: Workload,
    /// The files of the data sets that jobs share, hottest first.
    data_sets: Vec<Vec<usize>>,
    /// The tables that joins share, hottest first.
    tables: Vec<usize>,
}

impl Drawing {
    fn new(shape: Shape, seed: u64) -> Self {
        let (random, workload) = (StdRng::seed_from_u64(seed), Workload::default());
        let mut drawing = Self { shape, random, workload, data_sets: vec![], tables: vec![] };
        for rank in 0..(shape.jobs / JOBS_A_SHARED_INPUT).max(2) {
            let format = [Format::Text, Format::Sealed][rank % 2];
            let data_set = drawing.store_data_set(&format!("shared-{rank}"), format);
            drawing.data_sets.push(data_set);
            let size = shape.task_size.scaled(TABLE_FACTOR);
            let table = drawing.store(format!("table-{rank}"), format, size);
            drawing.tables.push(table);
        }
        drawing
    }

    fn finish(mut self) -> Workload {
        (0..self.shape.jobs).for_each(|job| self.add_job(job));
        self.workload
    }

    fn add_job(&mut self, job: usize) {
        let format = self.scarcer_format();
        let mut input = self.first_input(job, format);
        self.workload.jobs.push(Job { stages: Vec::new() });
        let stages = self.random.random_range(STAGES_A_JOB);
        let mut next_shuffle = self.random.random_range(STAGES_A_SHUFFLE) - 1;
        for stage in 0..stages {
            let read = self.workload.input_sizes(&input);
            let (index, last) = (StageIndex { job, stage }, stage + 1 == stages);
            let ((operator, task_sizes), next_input) = if stage + 1 == next_shuffle && !last {
                (self.partition(read.len()), Input::Shuffle(index))
            } else if stage == next_shuffle {
                next_shuffle += self.random.random_range(STAGES_A_SHUFFLE);
                (self.reduce(&read), Input::OneToOne(index))
            } else {
                (self.transform(&read), Input::OneToOne(index))
            };
            let seed = self.random.random();
            let stage = Stage { operator, format, seed, input, task_sizes, kept: last };
            self.workload.jobs[job].stages.push(stage);
            input = next_input;
        }
    }

    /// A job keeps to one format, or a checkpointer could always pick a compressible cut.
    fn scarcer_format(&self) -> Format {
        let bytes_of = |format| -> ByteCount {
            let stages = self.workload.stages().filter(|(_, stage)| stage.format == format);
            stages.map(|(_, stage)| stage.size()).sum()
        };
        if bytes_of(Format::Text) < bytes_of(Format::Sealed) {
            Format::Text
        } else {
            Format::Sealed
        }
    }

    /// Of four jobs, one has an input of its own, two share theirs, and one is handed its input.
    fn first_input(&mut self, job: usize, format: Format) -> Input {
        match job % 4 {
            0 => Input::Stored(self.store_data_set(&format!("job-{job}"), format)),
            2 => Input::OneToOne(self.hand_off(job)),
            _ => {
                let rank = self.zipf_rank(self.data_sets.len());
                Input::Stored(self.data_sets[rank].clone())
            }
        }
    }

    fn hand_off(&mut self, taker: usize) -> StageIndex {
        let job = self.random.random_range(taker.saturating_sub(HAND_OFF_REACH)..taker);
        let stages = &mut self.workload.jobs[job].stages;
        let whole: Vec<_> =
            (0..stages.len()).filter(|&at| stages[at].operator.outputs() == 1).collect();
        let stage = *whole.choose(&mut self.random).expect("a job's last stage is no partition");
        stages[stage].kept = true;
        StageIndex { job, stage }
    }

    fn transform(&mut self, read: &[ByteCount]) -> (Operator, Vec<ByteCount>) {
        let size = self.task_size(1.0);
        let shrinks = read.iter().all(|&read| size < read);
        let operator = match self.random.random_range(0..4) {
            0 => {
                let rank = self.zipf_rank(self.tables.len());
                Operator::Join { table: self.tables[rank] }
            }
            1 => Operator::Sort,
            _ if shrinks => Operator::Filter,
            _ => Operator::Map,
        };
        (operator, vec![size; read.len()])
    }

    fn partition(&mut self, tasks: usize) -> (Operator, Vec<ByteCount>) {
        let ways = self.task_count();
        let operator = Operator::Partition { ways, skewed: self.random.random_range(0..ways) };
        let skewed_share = operator.output_shares().fold(0.0, f64::max);
        (operator, vec![self.task_size(tasks as f64 * skewed_share); tasks])
    }

    fn reduce(&mut self, read: &[ByteCount]) -> (Operator, Vec<ByteCount>) {
        let size = self.task_size(Operator::SKEW_WEIGHT as f64);
        let ordinary = *read.iter().min().expect("a stage has tasks");
        if size < ordinary && self.random.random() {
            return (Operator::Aggregate, vec![size; read.len()]);
        }
        let ratio = size.0 as f64 / ordinary.0 as f64;
        (Operator::Merge { ratio }, read.iter().map(|read| read.scaled(ratio)).collect())
    }

    fn store_data_set(&mut self, name: &str, format: Format) -> Vec<usize> {
        let size = self.task_size(1.0);
        let parts = 0..self.task_count();
        parts.map(|part| self.store(format!("{name}-part-{part:02}"), format, size)).collect()
    }

    fn store(&mut self, name: String, format: Format, size: ByteCount) -> usize {
        self.workload.stored.push(StoredFile { name, format, seed: self.random.random(), size });
        self.workload.stored.len() - 1
    }

    fn task_count(&mut self) -> usize {
        let (least, most) = (*TASKS_A_STAGE.start() as f64, *TASKS_A_STAGE.end() as f64);
        self.log_normal(TASKS_MEDIAN, TASKS_SIGMA, least..=most).round() as usize
    }

    /// What an ordinary task writes, in a stage whose skewed partition is `skew` times that.
    fn task_size(&mut self, skew: f64) -> ByteCount {
        let factors = 1.0 / SIZE_FACTOR_MAX..=SIZE_FACTOR_MAX.min(SKEWED_FACTOR_MAX / skew);
        let factor = self.log_normal(1.0, SIZE_SIGMA, factors);
        self.shape.task_size.scaled(factor)
    }

    fn log_normal(&mut self, median: f64, sigma: f64, within: RangeInclusive<f64>) -> f64 {
        let normals = (&mut self.random).sample_iter::<f64, _>(StandardNormal).take(REDRAWS_MAX);
        normals
            .map(|normal| median * (sigma * normal).exp())
            .find(|value| within.contains(value))
            .expect("the limits leave part of the distribution")
    }

    fn zipf_rank(&mut self, count: usize) -> usize {
        let zipf = Zipf::new(count as f64, ZIPF_EXPONENT).expect("there are shared inputs");
        self.random.sample(zipf) as usize - 1
    }
}
