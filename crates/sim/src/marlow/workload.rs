//! Draws a scenario's jobs, and works out the fewest bytes that could keep each within the budget.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::{Distribution, LogNormal};
use regrow_core::{ByteCount, JobSpec, Mapping, Naming};

use super::Scenario;
use crate::{Work, input, stage};

const TIME_SIGMA: f64 = 0.5;
const SHUFFLE_SHARE: f64 = 0.2;
const TASK_SPREAD: f64 = 0.2;

/// A chain of stages. The first reads from outside the store.
pub(super) struct Job {
    pub(super) arrival: Duration,
    stages: Vec<Stage>,
}

struct Stage {
    time: Duration,
    bytes: ByteCount,
    tasks: u32,
    is_shuffle: bool,
}

/// The jobs, in the order of their arrival.
pub(super) fn draw(scenario: &Scenario) -> Vec<Job> {
    let mut random = SmallRng::seed_from_u64(scenario.config.seed);
    let mut within = |time: Duration| time.mul_f64(random.random());
    let mut arrivals: Vec<_> = (0..scenario.jobs).map(|_| within(scenario.length)).collect();
    for &start in &scenario.rushes {
        arrivals.extend((0..scenario.rush.0).map(|_| start + within(scenario.rush.1)));
    }
    arrivals.sort_unstable();
    let job = |arrival| Job { arrival, stages: draw_stages(scenario, &mut random) };
    arrivals.into_iter().map(job).collect()
}

fn draw_stages(scenario: &Scenario, random: &mut SmallRng) -> Vec<Stage> {
    let around_one =
        |sigma: f64| LogNormal::new(-sigma * sigma / 2.0, sigma).expect("sigma is finite");
    let (times, sizes) = (around_one(TIME_SIGMA), around_one(scenario.size_sigma));
    let count = random.random_range(40..=60);
    let stage = |index| Stage {
        time: scenario.stage_time.mul_f64(times.sample(random)),
        bytes: scenario.stage_bytes.scaled(sizes.sample(random)),
        tasks: 0,
        is_shuffle: random.random_bool(SHUFFLE_SHARE) && index > 0 && scenario.has_shuffles,
    };
    let mut stages: Vec<_> = (0..count).map(stage).collect();
    // A shuffle reads the stage before it, so its tasks must be small enough for that one too.
    let mut handed_on = ByteCount::ZERO;
    for run in stages.chunk_by_mut(|_, next| !next.is_shuffle) {
        let largest = run.iter().map(|stage| stage.bytes).fold(handed_on, ByteCount::max);
        let needed = largest.0.div_ceil(scenario.task_bytes_max.0) as u32;
        let tasks = needed.max(random.random_range(scenario.tasks.clone()));
        run.iter_mut().for_each(|stage| (stage.tasks, handed_on) = (tasks, stage.bytes));
    }
    stages
}

impl Job {
    pub(super) fn spec(&self, scenario: &Scenario, folder: String) -> JobSpec {
        let spread = if scenario.has_shuffles { TASK_SPREAD } else { 0.0 };
        let mut stages = Vec::new();
        for (index, own) in self.stages.iter().enumerate() {
            let bytes = own.bytes.scaled(1.0 / f64::from(own.tasks));
            let mapping = if own.is_shuffle { Mapping::Shuffle } else { Mapping::OneToOne };
            let inputs = index.checked_sub(1).map(|before| input(&before.to_string(), mapping));
            let work = Work { spread, ..Work::even(own.time, bytes) };
            let mut spec = stage(&index.to_string(), own.tasks, work, Vec::from_iter(inputs));
            match self.stages.get(index + 1) {
                Some(next) if next.is_shuffle => spec.outputs = next.tasks,
                Some(_) => {}
                None => spec.naming = Naming::Folder(folder.clone()),
            }
            stages.push(spec);
        }
        JobSpec { name: folder, stages }
    }

    /// The fewest bytes that anyone could save, knowing the whole job in advance and with a link
    /// that takes no time. It is exact for plain chains whose tasks all start together.
    pub(super) fn optimum(&self, budget: Duration) -> ByteCount {
        // The least that it costs to have each stage durable. Before the first, that is nothing.
        let mut costs = vec![ByteCount::ZERO];
        let cheapest_start = |costs: &[ByteCount]| {
            let mut exposure = Duration::ZERO;
            let in_reach = (0..costs.len() - 1).rev().take_while(|&start| {
                exposure += self.stages[start].time;
                exposure <= budget
            });
            in_reach.map(|start| costs[start]).fold(costs[costs.len() - 1], ByteCount::min)
        };
        for stage in &self.stages {
            costs.push(cheapest_start(&costs) + stage.bytes);
        }
        cheapest_start(&costs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_optimum_takes_two_small_cuts_over_one_large() {
        let stage = |bytes| Stage {
            time: Duration::from_secs(1),
            bytes: ByteCount(bytes),
            tasks: 1,
            is_shuffle: false,
        };
        let job = Job { arrival: Duration::ZERO, stages: [9, 1, 9, 9, 2, 9, 9].map(stage).into() };
        let optimum = |seconds| job.optimum(Duration::from_secs(seconds)).0;
        assert_eq!([optimum(7), optimum(5), optimum(3), optimum(1)], [0, 1, 3, 19]);
    }
}
