//! Submitting and following jobs, and the one-task jobs behind `run` and a recipe's trial.

use std::time::Duration;

use futures::stream::BoxStream;
use regrow_core::{
    Error, ErrorKind, FilePath, InputSource, InputSpec, JobId, JobInfo, JobSpec, JobState, Limits,
    LineageStage, Mapping, Naming, Recipe, RecipeInfo, RecipeRef, Request, Result, StageSpec,
};

use crate::{
    Client, Program,
    client::{LONG_POLL, fresh_token},
    retry::Retry,
};

/// How often a watcher hears of a job's progress. It hears of the job's end at once.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// A leader that answers early must not be asked in a tight loop.
const POLL_PAUSE: Duration = Duration::from_millis(5);

/// Why a job did not succeed, or could not be started or followed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{error}")]
pub struct JobError {
    /// What happened.
    pub error: Error,
    /// The end of what the failed task wrote to its standard error, if a task failed.
    pub stderr: String,
}

impl JobError {
    /// `job` itself, unless it failed or was cancelled.
    pub fn check(job: JobInfo) -> Result<JobInfo, Self> {
        match job.state {
            JobState::Failed(failure) => Err(Self { error: failure.error, stderr: failure.stderr }),
            JobState::Cancelled => {
                Err(ErrorKind::Failed.because(format!("job {} was cancelled", job.id)).into())
            }
            JobState::Queued | JobState::Running | JobState::Succeeded => Ok(job),
        }
    }

    /// One error, with the standard error at the end of its message.
    pub fn into_error(self) -> Error {
        let Self { error, stderr } = self;
        match stderr.trim_end() {
            "" => error,
            stderr => error.kind.because(format!("{error}\nits standard error:\n{stderr}")),
        }
    }
}

impl From<Error> for JobError {
    fn from(error: Error) -> Self {
        Self { error, stderr: String::new() }
    }
}

/// What else a one-task job may be given.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunOptions {
    /// The job's label. By default it is the program's name.
    pub name: Option<String>,
    /// Arguments for the recipe's `{args}`.
    pub arguments: Vec<String>,
    /// What the task may use.
    pub limits: Limits,
}

impl Client {
    /// Starts a job, once however often the request has to be sent.
    pub async fn submit(&self, job: JobSpec) -> Result<JobInfo> {
        self.typed_call(Request::Submit { token: fresh_token(), job }).await
    }

    /// Describes a job as it is now.
    pub async fn job(&self, job: JobId) -> Result<JobInfo> {
        self.typed_call(Request::WatchJob { job, wait: Duration::ZERO }).await
    }

    /// Waits for a job to end in any way. [`JobError::check`] turns a failure into an error.
    pub async fn wait_job(&self, job: JobId) -> Result<JobInfo> {
        self.follow(job, LONG_POLL, |_| {}).await
    }

    /// Like [`Self::wait_job`], and shows the job to `progress` a few times a second and at its end.
    pub async fn watch_job(&self, job: JobId, progress: impl FnMut(&JobInfo)) -> Result<JobInfo> {
        self.follow(job, PROGRESS_INTERVAL, progress).await
    }

    /// Ends a job. The files that it has saved for good stay.
    pub async fn cancel_job(&self, job: JobId) -> Result<JobInfo> {
        let info: JobInfo = self.typed_call(Request::CancelJob { job }).await?;
        if info.state.is_final() { Ok(info) } else { self.wait_job(job).await }
    }

    /// All jobs, oldest first, without their stages.
    pub fn list_jobs(&self) -> BoxStream<'static, Result<JobInfo>> {
        self.paged(|after| Request::ListJobs { after, limit: Request::PAGE_ITEMS_MAX })
    }

    /// Those of a job's stages that are in the leader's RAM, and where their files are.
    pub async fn job_stages(&self, job: JobId) -> Result<Vec<LineageStage>> {
        self.typed_call(Request::JobStages { job }).await
    }

    /// Submits a job and waits until it has succeeded.
    pub async fn run_job(&self, job: JobSpec) -> Result<JobInfo, JobError> {
        let job = self.submit(job).await?;
        JobError::check(self.wait_job(job.id).await?)
    }

    /// Runs `program` as one task, and returns once `outputs` are saved.
    pub async fn run(
        &self,
        inputs: &[FilePath],
        outputs: &[FilePath],
        program: &Program,
        options: &RunOptions,
    ) -> Result<JobInfo, JobError> {
        self.run_job(self.prepare_run(inputs, outputs, program, options).await?).await
    }

    /// Uploads `program`, and gives the job that [`Self::run`] would submit.
    pub async fn prepare_run(
        &self,
        inputs: &[FilePath],
        outputs: &[FilePath],
        program: &Program,
        options: &RunOptions,
    ) -> Result<JobSpec> {
        let recipe = RecipeRef::Inline(self.upload_program(program).await?);
        let count = u32::try_from(outputs.len()).unwrap_or(u32::MAX);
        Ok(one_task(recipe, inputs, count, Naming::Paths(outputs.to_vec()), options))
    }

    /// Like [`Self::run`], for a recipe that is registered or whose bundle is uploaded.
    pub async fn run_recipe(
        &self,
        inputs: &[FilePath],
        outputs: &[FilePath],
        recipe: RecipeRef,
        options: &RunOptions,
    ) -> Result<JobInfo, JobError> {
        let count = u32::try_from(outputs.len()).unwrap_or(u32::MAX);
        self.run_job(one_task(recipe, inputs, count, Naming::Paths(outputs.to_vec()), options))
            .await
    }

    /// Tries a recipe on the `samples`, in a task that writes `outputs` files which nobody keeps,
    /// and names it if it passes. One that is not deterministic gives [`ErrorKind::Refused`].
    pub async fn register_recipe(
        &self,
        name: &str,
        recipe: Recipe,
        samples: &[FilePath],
        outputs: u32,
        options: &RunOptions,
    ) -> Result<RecipeInfo, JobError> {
        let inline = RecipeRef::Inline(recipe.clone());
        let mut trial = one_task(inline, samples, outputs, Naming::Unnamed, options);
        trial.name = options.name.clone().unwrap_or_else(|| format!("trial of {name}"));
        self.run_job(trial).await?;
        Ok(self.add_recipe(name, recipe).await?)
    }

    async fn follow(
        &self,
        job: JobId,
        interval: Duration,
        mut progress: impl FnMut(&JobInfo),
    ) -> Result<JobInfo> {
        let retry = Retry::new(self.patience().job);
        loop {
            let wait = interval.min(retry.remaining());
            let info: JobInfo = self.typed_call(Request::WatchJob { job, wait }).await?;
            progress(&info);
            if info.state.is_final() {
                return Ok(info);
            }
            if retry.remaining().is_zero() {
                let why = info.waiting_for.map(|why| format!(" ({why})")).unwrap_or_default();
                return Err(ErrorKind::TryAgain.because(format!(
                    "job {job} has not ended after {:.0?}{why}. It goes on: wait again, or cancel it",
                    retry.elapsed()
                )));
            }
            tokio::time::sleep(POLL_PAUSE).await;
        }
    }
}

fn one_task(
    recipe: RecipeRef,
    inputs: &[FilePath],
    outputs: u32,
    naming: Naming,
    options: &RunOptions,
) -> JobSpec {
    let program = match &recipe {
        RecipeRef::Named(name) => name,
        RecipeRef::Inline(recipe) => recipe.command.first().map_or("", String::as_str),
    };
    let program = program.rsplit('/').next().unwrap_or_default().to_owned();
    // An input for each file, so that `{in0}` and `{in1}` mean the first and the second.
    let input = |path: &FilePath| InputSpec {
        source: InputSource::Files(vec![path.clone()]),
        mapping: Mapping::Broadcast,
    };
    let stage = StageSpec {
        name: "run".to_owned(),
        recipe,
        arguments: options.arguments.clone(),
        tasks: Some(1),
        outputs,
        inputs: inputs.iter().map(input).collect(),
        naming,
        keep: None,
        limits: options.limits,
    };
    JobSpec { name: options.name.clone().unwrap_or(program), stages: vec![stage] }
}
