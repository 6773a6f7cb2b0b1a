//! A job's life: submitted, queued, running, ended. It lives here and outlives its client.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use super::{endings::Endings, plan::Planned};
use crate::{
    ErrorKind, JobFailure, JobId, JobInfo, JobSpec, JobState, Keep, Page, RequestId, Response,
    Result, StageId, StageInfo, TaskId, TokenId, TokenInfo,
    catalog::{JobRecord, StageStatus, keys},
    graph::Stage,
    leader::{
        Core,
        checkpoints::checkpointer::Cutting,
        clients::{
            namespace::{Claims, claims_of},
            requests::{Wait, page, page_size},
        },
    },
};

/// How long a job can be asked about after it has ended.
pub(crate) const RECORD_LIFE: Duration = Duration::from_secs(24 * 3600);

/// The jobs that have not ended.
#[derive(Default)]
pub(crate) struct Jobs {
    pub(crate) open: BTreeMap<JobId, Job>,
    /// Those that have not started, oldest first. They are younger than all that have.
    pub(crate) queued: VecDeque<JobId>,
    pub(crate) claims: Claims,
    pub(crate) endings: Endings,
}

pub(crate) struct Job {
    pub(crate) record: JobRecord,
    open_stages: u32,
    /// Its stages that no other stage of it reads.
    pub(crate) sinks: Vec<StageId>,
    /// Its finished tasks that the gate is holding.
    pub(crate) held: BTreeSet<TaskId>,
    pub(crate) cutting: Cutting,
    /// The rack that its tasks run in, as far as there is room.
    pub(crate) rack: Option<String>,
    watchers: Vec<RequestId>,
}

impl Jobs {
    pub(crate) fn is_queued(&self, job: JobId) -> bool {
        self.queued.front().is_some_and(|&first| job >= first)
    }

    /// The requests that wait for a job to end, unless it has.
    fn watchers(&mut self, job: JobId) -> Option<&mut Vec<RequestId>> {
        let ending = self.endings.get_mut(&job).map(|ending| &mut ending.watchers);
        self.open.get_mut(&job).map(|job| &mut job.watchers).or(ending)
    }
}

impl Core {
    pub(crate) fn job_mut(&mut self, job: JobId) -> &mut Job {
        self.jobs.open.get_mut(&job).expect("the job is open")
    }

    pub(crate) fn submit(&mut self, spec: JobSpec, caller: Option<&TokenInfo>) -> Result<Response> {
        let (id, owner) = (JobId(self.counters.last_job.0 + 1), caller.map(|caller| caller.id));
        let planned = self.plan_job(id, owner, &spec)?;
        if let Some(caller) = caller {
            self.require_consuming(caller, &planned)?;
        }
        self.counters.last_job = id;
        let stages = planned.into_iter().map(|stage| self.create_stage(stage)).collect();
        let record =
            JobRecord { id, name: spec.name, owner, submitted: self.now, ending: None, stages };
        self.catalog.put(keys::job(id), &record);
        self.catalog.put(keys::open_job(id), &id);
        self.open_job(record);
        self.describe_job(id)
    }

    fn create_stage(&mut self, Planned { id, plan, recipe }: Planned) -> StageInfo {
        assert_eq!(id, self.next_stage_id(), "a job's stages are numbered as they were planned");
        let recipe = self.register(recipe);
        self.count_stages(recipe, 1);
        for parent in plan.parents() {
            self.graph[parent].status.dependents += 1;
            self.save_status(parent);
        }
        let status = StageStatus {
            is_open: true,
            is_held_by_job: plan.keep == Keep::UntilJobEnds,
            has_lineage: true,
            dependents: 0,
            width: 1,
        };
        self.catalog.put(keys::plan(id), &plan);
        self.catalog.put(keys::status(id), &status);
        let info = StageInfo { id, name: plan.name.clone(), tasks: plan.tasks, tasks_saved: 0 };
        self.graph.insert(Stage::new(id, plan, status, self.now));
        info
    }

    /// Picks up the jobs that the last leader left open.
    pub(crate) fn resume_jobs(&mut self) {
        let (mut last_started, mut ending) = (None, Vec::new());
        for (_, id) in self.catalog.scan(&keys::open_job(JobId(0)).table(), None, usize::MAX) {
            let record = self.catalog.get(&keys::job(id)).expect("an open job has a record");
            if record.ending.is_some() {
                ending.push(record);
                continue;
            }
            for stage in &record.stages {
                if !self.load(stage.id) || self.graph[stage.id].tasks_saved > 0 {
                    last_started = Some(id);
                }
            }
            self.open_job(record);
        }
        ending.into_iter().for_each(|record| self.begin_ending(record, Vec::new()));
        if let Some(job) = last_started {
            self.start_jobs_through(job);
        }
    }

    /// Queues a job whose stages are resident, and counts its tasks as readers of their inputs.
    fn open_job(&mut self, record: JobRecord) {
        let is_open = |id: &StageId| self.graph.stage(*id).is_some_and(|s| s.status.is_open);
        let open: Vec<_> = record.stages.iter().map(|stage| stage.id).filter(is_open).collect();
        open.iter().for_each(|&stage| self.open_stage(stage));
        let sinks =
            open.iter().copied().filter(|&id| self.graph[id].consumers.is_empty()).collect();
        let job = Job {
            open_stages: open.len() as u32,
            sinks,
            held: BTreeSet::new(),
            cutting: Cutting::default(),
            rack: None,
            watchers: Vec::new(),
            record,
        };
        self.jobs.queued.push_back(job.record.id);
        self.jobs.open.insert(job.record.id, job);
    }

    fn open_stage(&mut self, id: StageId) {
        let plan = self.graph[id].plan.clone();
        let mut unsaved_inputs = vec![0; plan.tasks as usize];
        for edge in &plan.inputs {
            let source = edge.whole_stage().map(|source| &mut self.graph[source]);
            let has_saved_nothing = source.is_some_and(|source| {
                if source.status.is_open && !source.consumers.contains(&id) {
                    source.consumers.push(id);
                }
                source.tasks_saved == 0
            });
            for (index, unsaved) in (0..).zip(&mut unsaved_inputs) {
                if has_saved_nothing {
                    *unsaved += edge.file_count(index, plan.tasks) as u32;
                } else if self.graph[id].task(index).is_none() {
                    for file in edge.files_of(index, plan.tasks) {
                        match self.graph.file(file) {
                            Some(_) => self.graph.update(file, |file| file.readers += 1),
                            None => *unsaved += 1,
                        }
                    }
                }
            }
        }
        self.graph[id].unsaved_inputs = unsaved_inputs;
        claims_of(&plan.naming).into_iter().for_each(|claim| self.jobs.claims.add(claim, id));
    }

    /// Starts every queued job up to this one. Jobs start in order, since one may read an older one.
    pub(crate) fn start_jobs_through(&mut self, last: JobId) {
        while let Some(id) = self.jobs.queued.pop_front_if(|id| *id <= last) {
            for stage in self.open_stages(id) {
                for index in 0..self.graph[stage].plan.tasks {
                    let task = TaskId { stage, index };
                    let is_ready = self.graph[stage].unsaved_inputs[index as usize] == 0;
                    if is_ready && !self.graph.is_saved(task) {
                        self.add_first_run(task);
                    }
                }
            }
            self.checkpointer.plan_again(id);
        }
    }

    pub(crate) fn open_stages(&self, job: JobId) -> Vec<StageId> {
        let stages = self.jobs.open[&job].record.stages.iter().map(|stage| stage.id);
        stages.filter(|&id| self.graph.stage(id).is_some_and(|s| s.status.is_open)).collect()
    }

    /// Closes a stage whose tasks are all saved, and its job if it was the last.
    pub(crate) fn finish_stage(&mut self, stage: StageId) {
        let charge = self.graph[stage].full_charge(self.settings.budget_slots);
        let bytes = self.graph[stage].tally.bytes();
        let id = self.graph[stage].plan.program().job;
        self.close_stage(stage);
        let job = self.jobs.open.get_mut(&id).expect("an open stage's job is open");
        job.cutting.observe_stage(charge, bytes);
        job.open_stages -= 1;
        if job.open_stages == 0 {
            self.end_job(id, JobState::Succeeded);
        } else {
            self.checkpointer.plan_again(id);
        }
    }

    /// Gives the stages that were waiting for its files.
    fn close_stage(&mut self, id: StageId) -> Vec<StageId> {
        let stage = &mut self.graph[id];
        stage.status.is_open = false;
        (stage.unsaved_inputs, stage.spans) = Default::default();
        let consumers = std::mem::take(&mut stage.consumers);
        self.jobs.claims.release(&stage.plan.naming);
        self.save_status(id);
        self.collector.review(id);
        consumers
    }

    pub(crate) fn fail_job(&mut self, task: TaskId, kind: ErrorKind, why: &str, stderr: String) {
        let error = kind.because(format!("{}: {why}", self.describe_task(task)));
        let job = self.graph[task.stage].plan.program().job;
        self.end_job(job, JobState::Failed(JobFailure { error, stderr }));
    }

    pub(crate) fn cancel_job(&mut self, job: JobId) -> Result<Response> {
        self.end_job(job, JobState::Cancelled);
        self.describe_job(job)
    }

    /// Ends a job, and any that was waiting for files that it will now never save.
    fn end_job(&mut self, id: JobId, state: JobState) {
        let mut ending = vec![(id, state)];
        while let Some((id, state)) = ending.pop() {
            if !self.jobs.open.contains_key(&id) {
                continue;
            }
            for stage in self.open_stages(id).into_iter().rev() {
                for consumer in self.abandon_stage(stage) {
                    let (reader, source) = (self.describe(consumer), self.describe(stage));
                    let why = format!("{reader} reads {source}, which ended unfinished");
                    let failure =
                        JobFailure { error: ErrorKind::Failed.because(why), stderr: String::new() };
                    let reader = self.graph[consumer].plan.program().job;
                    ending.push((reader, JobState::Failed(failure)));
                }
            }
            self.close_job(id, state);
        }
    }

    /// Gives up a stage's unsaved tasks, and gives the stages that were waiting for them.
    fn abandon_stage(&mut self, id: StageId) -> Vec<StageId> {
        let plan = self.graph[id].plan.clone();
        for task in (0..plan.tasks).map(|index| TaskId { stage: id, index }) {
            if !self.graph.is_saved(task) {
                self.remove_run(task);
                self.release_inputs(task);
            }
        }
        for source in plan.inputs.iter().filter_map(|edge| edge.whole_stage()) {
            self.graph[source].consumers.retain(|&consumer| consumer != id);
        }
        self.close_stage(id)
    }

    fn close_job(&mut self, id: JobId, state: JobState) {
        self.stop_cutting(id);
        self.jobs.queued.retain(|&queued| queued != id);
        let Job { mut record, watchers, .. } = self.jobs.open.remove(&id).expect("the job is open");
        record.stages = self.stage_progress(&record);
        record.ending = Some((state, self.now));
        self.begin_ending(record, watchers);
    }

    /// A stage of an open job leaves RAM only when all its tasks are saved.
    fn stage_progress(&self, record: &JobRecord) -> Vec<StageInfo> {
        let progress = |info: &StageInfo| StageInfo {
            tasks_saved: self.graph.stage(info.id).map_or(info.tasks, |stage| stage.tasks_saved),
            ..info.clone()
        };
        record.stages.iter().map(progress).collect()
    }

    pub(crate) fn job_info(&self, record: JobRecord) -> JobInfo {
        let is_ending = self.jobs.endings.contains_key(&record.id);
        let (state, until, stages) = match record.ending {
            Some(_) if is_ending => (JobState::Running, self.now, record.stages),
            Some((state, ended)) => (state, ended, record.stages),
            None if self.jobs.is_queued(record.id) => (JobState::Queued, self.now, record.stages),
            None => (JobState::Running, self.now, self.stage_progress(&record)),
        };
        JobInfo {
            id: record.id,
            name: record.name,
            elapsed: until - record.submitted,
            tasks: stages.iter().map(|stage| u64::from(stage.tasks)).sum(),
            tasks_saved: stages.iter().map(|stage| u64::from(stage.tasks_saved)).sum(),
            waiting_for: self.why_job_waits(record.id),
            state,
            stages,
        }
    }

    pub(crate) fn job_record(&self, id: JobId) -> Result<JobRecord> {
        self.catalog.get(&keys::job(id)).ok_or_else(|| {
            ErrorKind::NotFound.because(format!("there is no job {id}; see `regrow job ls`"))
        })
    }

    fn describe_job(&self, id: JobId) -> Result<Response> {
        Ok(Response::Job(Box::new(self.job_info(self.job_record(id)?))))
    }

    pub(crate) fn watch_job(
        &mut self,
        request: RequestId,
        id: JobId,
        wait: Duration,
    ) -> Result<Option<Response>> {
        let Some(watchers) = self.jobs.watchers(id).filter(|_| !wait.is_zero()) else {
            return self.describe_job(id).map(Some);
        };
        watchers.push(request);
        self.wait(request, Wait::Job(id), wait);
        Ok(None)
    }

    pub(crate) fn watch_timed_out(&mut self, request: RequestId, id: JobId) -> Result<Response> {
        if let Some(watchers) = self.jobs.watchers(id) {
            watchers.retain(|&watcher| watcher != request);
        }
        self.describe_job(id)
    }

    /// Every job, or only those of `owner`.
    pub(crate) fn list_jobs(
        &self,
        after: Option<&str>,
        limit: u32,
        owner: Option<TokenId>,
    ) -> Result<Response> {
        let after = after.map(str::parse).transpose();
        let after = after.map_err(|_| ErrorKind::Invalid.because("`after` is not a job's id"))?;
        let table = keys::job(JobId(0)).table();
        let found = self.catalog.scan(&table, after.map(keys::job).as_ref(), page_size(limit));
        let Page { items, next } = page(found, limit, |(_, record)| record.id.to_string());
        let own = items.into_iter().filter(|(_, record)| owner.is_none() || record.owner == owner);
        let brief = |(_, record)| JobInfo { stages: Vec::new(), ..self.job_info(record) };
        Ok(Response::Jobs(Page { items: own.map(brief).collect(), next }))
    }
}
