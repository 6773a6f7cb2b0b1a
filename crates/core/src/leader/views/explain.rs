//! Puts things into words: a file's lineage, and the reason for every wait (rule 7).

use std::{collections::BTreeSet, time::Duration};

use crate::{
    Explanation, FileId, FilePath, JobId, Lineage, LineageInput, LineageStage, Purpose, Response,
    Result, StageId, TaskId,
    graph::{Edge, File},
    leader::{Core, checkpoints::checkpointer::CutState, tasks::runs::RunState},
};

/// The most stages that one answer describes.
const STAGES_SHOWN_MAX: usize = 10_000;

fn lineage_input(edge: &Edge) -> LineageInput {
    let stages: BTreeSet<_> = edge.stages().collect();
    LineageInput { mapping: edge.mapping, stages: stages.into_iter().collect() }
}

/// Each of thousands of stages shows its command, which may be one recipe of a megabyte.
const COMMAND_BYTES_MAX: usize = 4 << 10;

impl Core {
    pub(crate) fn describe(&self, stage: StageId) -> String {
        let plan = &self.graph[stage].plan;
        format!("stage {:?} of job {}", plan.name, plan.program().job)
    }

    pub(crate) fn describe_task(&self, task: TaskId) -> String {
        format!("task {} of {}", task.index, self.describe(task.stage))
    }

    pub(crate) fn name_of(&self, file: FileId) -> String {
        let path = self.graph.stage(file.stage).and_then(|stage| stage.plan.path_of(file));
        path.unwrap_or_else(|| format!("file {file}"))
    }

    pub(crate) fn lineage(&mut self, path: &FilePath) -> Result<Lineage> {
        let file = self.resolve(path)?;
        let needed = self.graph.needed_for([file], File::is_durable);
        let mut stages = Vec::new();
        let mut frontier = BTreeSet::from([file.stage]);
        while let Some(id) = frontier.pop_last().filter(|_| stages.len() < STAGES_SHOWN_MAX) {
            let stage = self.lineage_stage(id, needed.get(&id).unwrap_or(&BTreeSet::new()));
            frontier.extend(&stage.parents);
            stages.push(stage);
        }
        Ok(Lineage { file: self.file_info(file), stages })
    }

    /// It loads nothing, so stages that have left RAM are left out.
    pub(crate) fn job_stages(&mut self, job: JobId) -> Result<Response> {
        let planned = self.job_record(job)?.stages.into_iter().map(|stage| stage.id);
        let resident = planned.filter(|&id| self.graph.stage(id).is_some());
        let resident: Vec<_> = resident.take(STAGES_SHOWN_MAX).collect();
        let describe = |id| {
            let stage = &self.graph[id];
            let charge = self.graph.charge_bound(stage).min(self.settings.budget);
            // Its own job's stages are linked as they were planned, even past a cut.
            let inputs = stage.plan.inputs.iter().map(lineage_input).collect();
            LineageStage { charge, inputs, ..self.lineage_stage(id, &BTreeSet::new()) }
        };
        Ok(Response::Stages(resident.into_iter().map(describe).collect()))
    }

    fn lineage_stage(&mut self, id: StageId, needed: &BTreeSet<u32>) -> LineageStage {
        let plan = self.graph[id].plan.clone();
        let program = plan.program.as_ref();
        let command = program.map(|p| self.recipe(p.recipe).recipe.with_arguments(&p.arguments));
        let stage = &self.graph[id];
        let inputs = if stage.status.has_lineage { &plan.inputs[..] } else { &[] };
        let runs = || self.runs.of_stage(id).map(|(_, run)| run);
        let running = runs().filter(|run| matches!(run.state, RunState::Dispatched(_)));
        let rebuilds = runs().filter(|run| run.purpose == Purpose::Rebuild);
        LineageStage {
            id,
            name: match program {
                Some(_) => plan.name.clone(),
                None => self.name_of(FileId::of_upload(id)),
            },
            job: program.map(|program| program.job),
            recipe: program.map(|program| program.recipe),
            command: shortened(command.unwrap_or_default()),
            parents: if stage.status.has_lineage { plan.parents() } else { Vec::new() },
            tasks_needed: needed.len() as u32,
            charge: self.graph.charge(id, needed),
            files: stage.tally.files,
            files_durable: stage.tally.durable,
            files_in_memory: stage.tally.in_memory,
            files_available: stage.tally.available,
            files_lost: stage.files_lost(),
            bytes: stage.tally.bytes(),
            tasks: plan.tasks,
            tasks_saved: stage.tasks_saved,
            tasks_running: running.count() as u32,
            tasks_rebuilding: rebuilds.count() as u32,
            inputs: inputs.iter().map(lineage_input).collect(),
        }
    }

    pub(crate) fn explain(&mut self, path: &FilePath) -> Result<Response> {
        let explanation = match (self.resolve(path), self.writer_of(path)) {
            (Ok(file), _) => self.explain_file(file),
            (Err(error), None) => return Err(error),
            (Err(_), Some(stage)) => Explanation {
                file: None,
                rebuild: Vec::new(),
                rebuild_task_time: Duration::ZERO,
                waiting_for: Some(self.why_unsaved(stage)),
            },
        };
        Ok(Response::Explanation(Box::new(explanation)))
    }

    fn explain_file(&self, id: FileId) -> Explanation {
        let file = &self.graph[id];
        let survives = |other: &File| {
            if std::ptr::eq(other, file) { other.is_durable() } else { other.is_available() }
        };
        let needed = self.graph.needed_for([id], survives);
        let run_times =
            needed.iter().flat_map(|(&stage, tasks)| self.graph.run_times(stage, tasks));
        let counts =
            needed.iter().map(|(&stage, tasks)| (self.describe(stage), tasks.len() as u32));
        let unwanted = || "it is lost, and will be regrown when it is read".to_owned();
        Explanation {
            file: Some(self.file_info(id)),
            rebuild: counts.take(STAGES_SHOWN_MAX).collect(),
            rebuild_task_time: run_times.fold(Duration::ZERO, Duration::saturating_add),
            waiting_for: (!file.is_available())
                .then(|| self.why_waiting(id.maker()).unwrap_or_else(unwanted)),
        }
    }

    fn why_unsaved(&self, stage: StageId) -> String {
        let own_run =
            self.runs.of_stage(stage).next().and_then(|(&task, _)| self.why_waiting(task));
        let job = self.graph[stage].plan.program().job;
        self.why_job_waits(job)
            .or(own_run)
            .unwrap_or_else(|| format!("{} waits for its inputs to be saved", self.describe(stage)))
    }

    /// What holds a job up, beyond its own tasks taking their time.
    pub(crate) fn why_job_waits(&self, id: JobId) -> Option<String> {
        if self.jobs.endings.contains_key(&id) {
            return Some("it has stopped, and the paths that it does not keep are going".into());
        }
        let job = self.jobs.open.get(&id)?;
        if !self.workers.iter().any(|(session, _)| self.takes_tasks(session)) {
            return Some("no worker that can run tasks is up".into());
        }
        if self.jobs.is_queued(id) {
            return Some(self.why_jobs_queue().unwrap_or("older jobs fill every slot").into());
        }
        let first_runs =
            self.open_stages(id).into_iter().flat_map(|stage| self.runs.of_stage(stage));
        let stuck = first_runs.take(STAGES_SHOWN_MAX).find(|(_, run)| {
            matches!(run.state, RunState::Blocked(_) | RunState::Resting) || run.setbacks.is_some()
        });
        self.why_waiting(*job.held.first().or(stuck.map(|(task, _)| task))?)
    }

    /// What a task's run is waiting for: the state of the run at the end of its chain of waits.
    pub(crate) fn why_waiting(&self, mut task: TaskId) -> Option<String> {
        let mut run = self.runs.by_task.get(&task)?;
        let mut lost = String::new();
        while let RunState::Blocked(file) = run.state
            && let Some(rebuild) = self.runs.by_task.get(&file.maker())
        {
            (task, run, lost) =
                (file.maker(), rebuild, "a lost input is being regrown, and ".into());
        }
        let name = |session| &self.workers[session].info.peer.name;
        let state = match &run.state {
            RunState::Pending if self.runs.deferred.contains(&task) => {
                "waits for workers to report to the new leader".into()
            }
            RunState::Pending => "waits for its recipe's trial".into(),
            RunState::Blocked(_) => "waits for an input".into(),
            RunState::Resting => "will be tried again".into(),
            RunState::Ready(_) if self.workers.iter().next().is_none() => {
                "waits for a worker, and none is up".into()
            }
            RunState::Ready(_) => "waits for a slot".into(),
            RunState::Parked(session) => format!("waits for memory on {}", name(*session)),
            RunState::Dispatched(id) => format!("runs on {}", name(self.runs.attempts[id].session)),
            RunState::Held(held) => self.why_held(task, held.needs_own_checkpoint),
        };
        // A rebuild that was given up starts afresh for the next reader, with no setbacks.
        let quarantine = self.graph.quarantined.get(&self.recipe_of(task));
        let setback = run.setbacks.as_ref().map(|setbacks| &setbacks.latest);
        let setback = setback.or(quarantine.filter(|_| run.purpose == Purpose::Rebuild));
        let setback = setback.map(|why| format!(" (earlier, {why})"));
        Some(format!("{lost}{} {state}{}", self.describe_task(task), setback.unwrap_or_default()))
    }

    fn why_held(&self, task: TaskId, needs_own_checkpoint: bool) -> String {
        let job = &self.jobs.open[&self.graph[task.stage].plan.program().job];
        let what = match job.cutting.state {
            _ if needs_own_checkpoint => "its outputs are durable",
            CutState::Idle | CutState::Planned(_) => "its outputs are durable, to keep the budget",
            _ => "a cut is durable, to keep the budget",
        };
        let link = match &self.link.failure {
            Some((why, _)) => format!("durable storage is failing: {why}"),
            None => format!("the link has {} to send at {}", self.backlog(), self.link.rate()),
        };
        format!("is held until {what}; {link}")
    }
}

fn shortened(command: Vec<String>) -> Vec<String> {
    let (mut shown, mut room) = (Vec::new(), COMMAND_BYTES_MAX);
    for word in command {
        if word.len() >= room {
            shown.push(format!("{}…", &word[..word.floor_char_boundary(room)]));
            break;
        }
        room -= word.len() + 1;
        shown.push(word);
    }
    shown
}
