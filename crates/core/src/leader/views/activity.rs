//! What is most exposed, lost or being rebuilt. Dashboards ask every few seconds, so it goes by
//! the stages' tallies, loads no stage, and stops at a fixed amount of work.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use rustc_hash::FxHashSet;

use crate::{
    Activity, ExposedStage, JobId, Loss, Purpose, StageLabel, TokenId,
    graph::{File, Stage},
    leader::Core,
};

const STAGES_VISITED_MAX: usize = 50_000;
const ANCESTORS_VISITED_MAX: usize = 50_000;
/// How many of a stage's files are searched for a path to show.
const FILES_VISITED_MAX: usize = 4096;
const ROWS_MAX: usize = 10;

impl Core {
    /// Of every job, or only of those of `owner`.
    pub(crate) fn activity(&self, owner: Option<TokenId>) -> Activity {
        let (mut lost, mut exposed) = (Vec::new(), Vec::new());
        for stage in self.graph.stages().take(STAGES_VISITED_MAX) {
            let is_shown =
                stage.plan.program.as_ref().is_some_and(|it| owner.is_none() || it.owner == owner);
            if is_shown && stage.tally.durable < stage.tally.files {
                lost.extend((stage.files_lost() > 0).then_some(stage));
                let is_live = stage.tally.named_not_durable + stage.tally.in_use > 0;
                exposed.extend((is_live || stage.status.is_held_by_job).then_some(stage));
            }
        }
        let (exposed, walked_all) = self.most_exposed(exposed);
        Activity {
            exposed,
            files_lost: lost.iter().map(|stage| stage.files_lost()).sum(),
            lost: self.losses(lost),
            is_partial: !walked_all || self.graph.stages().len() > STAGES_VISITED_MAX,
        }
    }

    /// Also says whether it got through all of `stages`.
    fn most_exposed(&self, mut stages: Vec<&Stage>) -> (Vec<ExposedStage>, bool) {
        // Children first: an ancestor is never more exposed, and so needs no walk of its own.
        stages.sort_unstable_by_key(|stage| Reverse(stage.id));
        let (mut covered, mut visited) = (FxHashSet::default(), 0);
        let mut by_job: BTreeMap<JobId, (Duration, &Stage)> = BTreeMap::new();
        for stage in stages {
            if covered.contains(&stage.id) || visited > ANCESTORS_VISITED_MAX {
                continue;
            }
            let ancestors = self.graph.exposed_ancestors(stage.id);
            visited += 1 + ancestors.len();
            let charges = ancestors.iter().map(|&id| self.graph.charge_bound(&self.graph[id]));
            let bound = charges.fold(self.graph.charge_bound(stage), Duration::saturating_add);
            covered.extend(ancestors);
            let most = by_job.entry(stage.plan.program().job).or_insert((bound, stage));
            if bound > most.0 {
                *most = (bound, stage);
            }
        }
        let mut rows: Vec<_> = by_job.into_values().collect();
        rows.sort_by_key(|&(bound, _)| Reverse(bound));
        let row = |(bound, stage): (Duration, &Stage)| ExposedStage {
            stage: self.label(stage, |file| !file.is_durable()),
            // The bound takes every task as needed. The gate has checked the exact figure (rule 1).
            exposure: bound.min(self.settings.budget),
        };
        (rows.into_iter().take(ROWS_MAX).map(row).collect(), visited <= ANCESTORS_VISITED_MAX)
    }

    /// By job, since the rebuild of one long chain would otherwise fill every row.
    fn losses(&self, mut stages: Vec<&Stage>) -> Vec<Loss> {
        // A job's stages are numbered together.
        stages.sort_unstable_by_key(|stage| Reverse(stage.id));
        let job = |stage: &Stage| stage.plan.program().job;
        let mut jobs: Vec<_> = stages.chunk_by(|one, other| job(one) == job(other)).collect();
        jobs.sort_by_cached_key(|stages| stages.iter().all(|stage| stage.tally.in_use == 0));
        jobs.into_iter().take(ROWS_MAX).map(|stages| self.loss(stages)).collect()
    }

    fn loss(&self, stages: &[&Stage]) -> Loss {
        let runs = stages.iter().flat_map(|stage| self.runs.of_stage(stage.id));
        let rebuilds = runs.filter(|(_, run)| run.purpose == Purpose::Rebuild);
        let mut rebuilds = rebuilds.map(|(&task, _)| task).peekable();
        Loss {
            stage: self.label(stages[0], |file| !file.is_available()),
            stages: stages.len() as u32,
            files_lost: stages.iter().map(|stage| stage.files_lost()).sum(),
            waiting_for: rebuilds.peek().and_then(|&task| self.why_waiting(task)),
            tasks_rebuilding: rebuilds.count() as u32,
        }
    }

    fn label(&self, stage: &Stage, is_in_question: impl Fn(&File) -> bool) -> StageLabel {
        let job = stage.plan.program().job;
        let mut files = stage.files().take(FILES_VISITED_MAX);
        let named = files.find(|(_, file)| file.is_named && is_in_question(file));
        StageLabel {
            id: stage.id,
            name: stage.plan.name.clone(),
            job,
            job_name: self.job_record(job).ok().map(|record| record.name),
            path: named.and_then(|(id, _)| stage.plan.path_of(id)),
        }
    }
}
