//! A workload's jobs, as regrow takes them.

use anyhow::Result;
use regrow_core::{
    InputSource, InputSpec, JobId, JobSpec, Keep, Limits, Mapping, Naming, Recipe, RecipeRef,
    StageSpec,
};

use crate::workload::{Input, Operator, SCRATCH, StageIndex, Workload};

/// Turns a workload's jobs into specs, in order.
pub(crate) struct Translator<'a> {
    pub(crate) workload: &'a Workload,
    /// The operator's binary, uploaded, with no arguments yet.
    pub(crate) program: &'a Recipe,
    /// The ids of the jobs before, by which hand-offs name them.
    pub(crate) submitted: Vec<JobId>,
}

impl Translator<'_> {
    pub(crate) fn next_job(&self) -> Result<JobSpec> {
        let job = self.submitted.len();
        let stages = 0..self.workload.jobs[job].stages.len();
        let stages = stages.map(|stage| self.stage(StageIndex { job, stage }));
        Ok(JobSpec { name: format!("job-{job:03}"), stages: stages.collect::<Result<_>>()? })
    }

    fn stage(&self, index: StageIndex) -> Result<StageSpec> {
        let stage = self.workload.stage(index);
        let mut inputs = vec![match &stage.input {
            Input::Stored(files) => self.stored(files, Mapping::OneToOne)?,
            Input::OneToOne(source) => self.outputs_of(*source, Mapping::OneToOne),
            Input::Shuffle(source) => self.outputs_of(*source, Mapping::Shuffle),
        }];
        if let Some(table) = stage.table() {
            inputs.push(self.stored(&[table], Mapping::Broadcast)?);
        }
        let (naming, keep) = if stage.kept {
            let paths = (0..stage.tasks()).map(|task| index.path(task).parse());
            (Naming::Paths(paths.collect::<Result<_, _>>()?), Keep::Forever)
        } else if self.workload.names_scratch {
            let folder = format!("{SCRATCH}/job-{:03}/stage-{:02}", index.job, index.stage);
            (Naming::Folder(folder), Keep::UntilConsumed)
        } else {
            (Naming::Unnamed, Keep::UntilConsumed)
        };
        Ok(StageSpec {
            name: self.name_of(index),
            recipe: RecipeRef::Inline(self.recipe(stage.operator)),
            arguments: stage.arguments(&["{in0}"], "{in1}", &["{out}"]),
            tasks: Some(stage.tasks() as u32),
            outputs: stage.operator.outputs() as u32,
            inputs,
            naming,
            keep: Some(keep),
            limits: Limits::default(),
        })
    }

    fn name_of(&self, index: StageIndex) -> String {
        format!("{}-{:02}", self.workload.stage(index).operator.name(), index.stage)
    }

    fn recipe(&self, operator: Operator) -> Recipe {
        let mut recipe = self.program.clone();
        recipe.command.push(operator.name().to_owned());
        recipe
    }

    fn stored(&self, files: &[usize], mapping: Mapping) -> Result<InputSpec> {
        let paths = files.iter().map(|&file| self.workload.stored[file].path().parse());
        Ok(InputSpec { source: InputSource::Files(paths.collect::<Result<_, _>>()?), mapping })
    }

    fn outputs_of(&self, source: StageIndex, mapping: Mapping) -> InputSpec {
        // The job that is being translated has no id yet, which is how a spec says "this job".
        let job = self.submitted.get(source.job).copied();
        InputSpec { source: InputSource::Stage { job, name: self.name_of(source) }, mapping }
    }
}
