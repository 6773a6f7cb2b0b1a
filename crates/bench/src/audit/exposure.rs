//! Each file's exact exposure at the moment when it was saved.
//!
//! Walk up from the file, through deleted ancestors too, stopping at durable files. Charge each
//! stage met once: `max(its longest task needed, the sum of its tasks needed / width)`. The width
//! is the most of the stage's saved attempts that had run at once by then, up to `budget_slots`.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use anyhow::Result;

use super::trace::{Attempt, Fact, FileName, Micros, TaskName, Trace};

/// What the files of a run were exposed to.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Exposures {
    pub(crate) files: usize,
    /// Files that were saved neither durable nor within the budget.
    pub(crate) violations: usize,
    pub(crate) worst: Duration,
}

impl Exposures {
    pub(crate) fn audit(trace: &Trace, budget: Duration, budget_slots: u32) -> Result<Self> {
        let saved = trace.saved()?;
        let mut lineage = Lineage::of(&saved, budget_slots);
        let mut exposures = Self::default();
        let mut facts_seen = 0;
        for &(place, attempt) in &saved {
            for line in &trace.facts[facts_seen..place] {
                if let Fact::Durable { file } = line.fact {
                    lineage.durable.insert(file);
                }
            }
            facts_seen = place;
            let TaskName { stage, index: task } = attempt.task;
            let outputs = (0..attempt.outputs).map(|output| FileName { stage, task, output });
            let exposed = outputs.filter(|file| !lineage.durable.contains(file)).count();
            exposures.files += attempt.outputs as usize;
            if exposed > 0 {
                let exposure = lineage.exposure(attempt, trace.facts[place].at_us);
                exposures.worst = exposures.worst.max(exposure);
                exposures.violations += if exposure > budget { exposed } else { 0 };
            }
        }
        Ok(exposures)
    }
}

struct Lineage<'a> {
    makers: HashMap<TaskName, &'a Attempt>,
    /// For each stage, when each of its tasks started, and how many were running then.
    crowds: HashMap<u64, Vec<(Micros, u32)>>,
    budget_slots: u32,
    durable: HashSet<FileName>,
}

impl<'a> Lineage<'a> {
    fn of(saved: &[(usize, &'a Attempt)], budget_slots: u32) -> Self {
        let mut stages = HashMap::<u64, Vec<&Attempt>>::new();
        for (_, attempt) in saved {
            stages.entry(attempt.task.stage).or_default().push(attempt);
        }
        let crowd = |tasks: &[&Attempt]| {
            let running_at =
                |at| tasks.iter().filter(|it| (it.start..it.end).contains(&at)).count();
            tasks.iter().map(|task| (task.start, running_at(task.start) as u32)).collect()
        };
        Self {
            makers: saved.iter().map(|&(_, attempt)| (attempt.task, attempt)).collect(),
            crowds: stages.iter().map(|(&stage, tasks)| (stage, crowd(tasks))).collect(),
            budget_slots,
            durable: HashSet::new(),
        }
    }

    fn exposure(&self, attempt: &'a Attempt, now: Micros) -> Duration {
        let mut needed = HashSet::from([attempt.task]);
        let mut to_visit = vec![attempt];
        let mut stages = HashMap::<u64, (Duration, Duration)>::new();
        while let Some(attempt) = to_visit.pop() {
            let (longest, sum) = stages.entry(attempt.task.stage).or_default();
            *longest = attempt.run_time.max(*longest);
            *sum += attempt.run_time;
            for input in attempt.inputs.iter().filter(|input| !self.durable.contains(input)) {
                // A file that no task made is an upload, which is durable before it is saved.
                let maker = self.makers.get(&input.maker());
                to_visit.extend(maker.filter(|maker| needed.insert(maker.task)));
            }
        }
        stages
            .iter()
            .map(|(&stage, &(longest, sum))| longest.max(sum / self.width(stage, now)))
            .sum()
    }

    fn width(&self, stage: u64, now: Micros) -> u32 {
        let so_far = self.crowds[&stage].iter().filter(|&&(start, _)| start <= now);
        so_far.map(|&(_, running)| running).fold(1, u32::max).min(self.budget_slots)
    }
}
