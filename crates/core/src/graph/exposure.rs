//! Exposure: the original job time needed to rebuild a file if all memory were lost.
//!
//! There are two walks. The one over stages is cheap, and an upper bound since it takes every task
//! of each stage as needed. The one over tasks is exact. The gate takes the first, and the second
//! only before it would hold a task back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{File, Graph, Stage};
use crate::{FileId, Mapping, StageId, TaskId};

/// The tasks that a rebuild would run, by stage.
pub(crate) type Needed = BTreeMap<StageId, BTreeSet<u32>>;

impl Graph {
    /// A saved file's exact exposure.
    pub(crate) fn exposure(&self, file: FileId) -> Duration {
        self.total_charge(&self.needed_for([file], File::is_durable))
    }

    /// Whether a task that took `run_time` could be saved now, without a checkpoint (rule 1).
    pub(crate) fn is_within_budget(&self, task: TaskId, run_time: Duration) -> bool {
        let stage = &self[task.stage];
        let Some(room) = self.settings.budget.checked_sub(run_time) else { return false };
        let ancestors = self.exposed_ancestors(task.stage);
        let bound = ancestors.iter().map(|&id| self.charge_bound(&self[id]));
        if bound.fold(Duration::ZERO, Duration::saturating_add) <= room {
            return true;
        }
        let needed = self.needed_for(stage.plan.inputs_of(task.index), File::is_durable);
        self.total_charge(&needed) <= room && needed.keys().all(|&id| self.is_repeatable(&self[id]))
    }

    /// Whether every file of the stage that is not durable could be made again (rule 6).
    pub(crate) fn is_recomputable(&self, id: StageId) -> bool {
        self.quarantined.is_empty()
            || self.is_repeatable(&self[id])
                && self.exposed_ancestors(id).iter().all(|&id| self.is_repeatable(&self[id]))
    }

    pub(crate) fn is_repeatable(&self, stage: &Stage) -> bool {
        let program = stage.plan.program.as_ref();
        program.is_none_or(|program| !self.quarantined.contains_key(&program.recipe))
    }

    /// The most that a stage adds to any file's exposure. For one whose reruns cannot be trusted it
    /// is more than the budget, so that it is cut like any other that costs too much.
    pub(crate) fn charge_bound(&self, stage: &Stage) -> Duration {
        if stage.tally.durable == stage.tally.files {
            Duration::ZERO
        } else if self.is_repeatable(stage) {
            stage.full_charge(self.settings.budget_slots)
        } else {
            self.settings.budget.saturating_add(Duration::from_secs(1))
        }
    }

    /// The ancestors of a stage, up to those that are durable. Children come before their parents.
    pub(crate) fn exposed_ancestors(&self, id: StageId) -> Vec<StageId> {
        let mut ancestors = Vec::new();
        let mut frontier: BTreeSet<_> = self[id].exposed_parents.iter().copied().collect();
        while let Some(id) = frontier.pop_last() {
            let stage = &self[id];
            if stage.is_exposed() {
                ancestors.push(id);
                frontier.extend(&stage.exposed_parents);
            }
        }
        ancestors
    }

    /// The tasks that must run to get `files`, if only those that pass `survives` can be read.
    pub(crate) fn needed_for(
        &self,
        files: impl IntoIterator<Item = FileId>,
        survives: impl Fn(&File) -> bool,
    ) -> Needed {
        let mark = |frontier: &mut Needed, id: FileId| {
            if !survives(&self[id]) {
                frontier.entry(id.stage).or_default().insert(id.task);
            }
        };
        let (mut needed, mut frontier) = (Needed::new(), Needed::new());
        files.into_iter().for_each(|file| mark(&mut frontier, file));
        // Highest id first, so that a stage is reached only after all its children.
        while let Some((id, tasks)) = frontier.pop_last() {
            let stage = &self[id];
            assert!(stage.status.has_lineage, "stage {id} is needed, but its lineage is gone");
            for edge in &stage.plan.inputs {
                let source = edge.whole_stage().map(|id| &self[id]);
                if source.is_some_and(|source| !source.is_exposed()) {
                    continue;
                }
                for &task in &tasks {
                    edge.files_of(task, stage.plan.tasks)
                        .for_each(|file| mark(&mut frontier, file));
                    let is_all_marked = source.is_some_and(|source| {
                        frontier.get(&source.id).map_or(0, BTreeSet::len) as u32
                            == source.plan.tasks
                    });
                    if is_all_marked || edge.mapping == Mapping::Broadcast {
                        break;
                    }
                }
            }
            needed.insert(id, tasks);
        }
        needed
    }

    /// The run times first recorded for some of a stage's tasks.
    pub(crate) fn run_times<'a>(
        &'a self,
        id: StageId,
        tasks: &'a BTreeSet<u32>,
    ) -> impl Iterator<Item = Duration> + 'a {
        let stage = &self[id];
        tasks.iter().filter_map(|&index| stage.task(index)).map(|task| task.run_time)
    }

    /// A stage's charge when these of its tasks are needed.
    pub(crate) fn charge(&self, id: StageId, tasks: &BTreeSet<u32>) -> Duration {
        let longest = self.run_times(id, tasks).max().unwrap_or_default();
        let sum = self.run_times(id, tasks).fold(Duration::ZERO, Duration::saturating_add);
        self[id].charge(longest, sum, self.settings.budget_slots)
    }

    fn total_charge(&self, needed: &Needed) -> Duration {
        let charges = needed.iter().map(|(&id, tasks)| self.charge(id, tasks));
        charges.fold(Duration::ZERO, Duration::saturating_add)
    }
}
