//! A cluster's settings at Marlow's ratios, with time compressed to that of a no-store run.
//!
//! Marlow is the platform that regrow is designed for. It writes 35 GB/s against 2 GB/s of durable
//! storage, has a budget of 10 minutes against stages of about 30 s, and has 25.6 TB of memory,
//! which is 1.2 budgets of those writes.

use std::time::Duration;

use regrow_core::{ByteCount, ByteRate};

use crate::no_store::{Run, TaskRecord};

pub(crate) const WRITE_RATE_OVER_DURABLE_RATE: f64 = 17.5;
pub(crate) const BUDGET_OVER_MEAN_CHARGE: u32 = 20;
pub(crate) const BUDGETS_OF_MEMORY: f64 = 1.2;

/// What a no-store run measured, from which the settings follow.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ratios {
    pub(crate) write_rate: ByteRate,
    pub(crate) mean_charge: Duration,
}

impl Ratios {
    pub(crate) fn of(run: &Run) -> Self {
        Self::of_tasks(&run.tasks, run.outcome.elapsed)
    }

    pub(crate) fn of_tasks(tasks: &[TaskRecord], elapsed: Duration) -> Self {
        let written = tasks.iter().map(|task| task.written).sum();
        let stages = tasks.chunk_by(|one, other| one.stage == other.stage);
        let charges: Vec<_> = stages.map(charge).collect();
        Self {
            write_rate: ByteRate::of(written, elapsed),
            mean_charge: charges.iter().sum::<Duration>() / charges.len() as u32,
        }
    }

    pub(crate) fn durable_rate(self) -> ByteRate {
        ByteRate((self.write_rate.0 as f64 / WRITE_RATE_OVER_DURABLE_RATE) as u64)
    }

    pub(crate) fn budget(self) -> Duration {
        self.mean_charge * BUDGET_OVER_MEAN_CHARGE
    }

    /// Of all workers together.
    pub(crate) fn memory(self) -> ByteCount {
        self.write_rate.bytes_in(self.budget()).scaled(BUDGETS_OF_MEMORY)
    }
}

/// What a whole stage adds to exposure: `max(its longest task, the sum of its tasks / width)`.
fn charge(tasks: &[TaskRecord]) -> Duration {
    let running_at =
        |moment| tasks.iter().filter(|it| (it.start..it.end).contains(&moment)).count();
    let width = tasks.iter().map(|task| running_at(task.start)).fold(1, usize::max);
    let longest = tasks.iter().map(TaskRecord::time).max().unwrap_or_default();
    longest.max(tasks.iter().map(TaskRecord::time).sum::<Duration>() / width as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::StageIndex;

    fn charge_s(spans_s: &[(u64, u64)]) -> u64 {
        let record = |&(start, end)| TaskRecord {
            stage: StageIndex { job: 0, stage: 0 },
            start: Duration::from_secs(start),
            end: Duration::from_secs(end),
            written: ByteCount::ZERO,
        };
        charge(&spans_s.iter().map(record).collect::<Vec<_>>()).as_secs()
    }

    #[test]
    fn a_stage_is_charged_by_how_many_of_its_tasks_really_ran_at_once() {
        assert_eq!(charge_s(&[(0, 2), (0, 2), (1, 3), (1, 3)]), 2);
        assert_eq!(charge_s(&[(0, 2), (0, 2), (2, 4), (50, 52)]), 4, "waits are not charged");
        assert_eq!(charge_s(&[(0, 9), (0, 1), (1, 2)]), 9, "a straggler is");
    }

    #[test]
    fn marlows_figures_give_back_marlows_cluster() {
        let marlow =
            Ratios { write_rate: ByteRate(35_000_000_000), mean_charge: Duration::from_secs(30) };
        assert_eq!(marlow.durable_rate(), ByteRate(2_000_000_000));
        assert_eq!(marlow.budget(), Duration::from_secs(600));
        assert_eq!(marlow.memory().0 / 400 / 1_000_000_000, 63);
    }
}
