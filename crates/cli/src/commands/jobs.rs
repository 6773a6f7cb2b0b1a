//! The commands on jobs: `submit`, and `job ls | show | watch | cancel | logs`.

use std::path::PathBuf;

use anyhow::Result;
use futures::TryStreamExt;
use regrow_client::{Client, JobError};
use regrow_core::{JobId, JobInfo, JobState};
use serde_json::json;

use super::{
    interrupt::{self, Interrupt},
    output::{self, Format, note},
    progress::Bar,
};

#[derive(clap::Args, Debug)]
pub(crate) struct Submit {
    /// The job file, in TOML or JSON. Local paths in it start at its folder
    #[arg(value_name = "JOB")]
    file: PathBuf,
    /// Wait until the job ends, and fail if it does. The job goes on if you stop waiting
    #[arg(long, short)]
    wait: bool,
}

impl Submit {
    pub(crate) async fn run(self, client: &Client, format: Format) -> Result<()> {
        let job = client.submit_file(&self.file).await?;
        if !self.wait {
            return if format.json { format.show(&job) } else { output::print(job.id) };
        }
        if !format.json {
            // The exit code must say how the job ended even if nobody reads its id.
            let _ = output::print(job.id);
        }
        watch(client, job.id, format).await
    }
}

#[derive(clap::Subcommand, Debug)]
pub(crate) enum Command {
    /// List jobs, oldest first
    #[command(visible_alias = "list")]
    Ls,
    /// Show a job and its stages
    Show(Subject),
    /// Wait until a job ends, and fail if it does
    #[command(visible_alias = "wait")]
    Watch(Subject),
    /// End a job. The files that it has saved for good stay
    Cancel(Subject),
    /// Print the end of the stderr of the task that failed a job
    Logs(Subject),
}

#[derive(clap::Args, Debug)]
pub(crate) struct Subject {
    /// The id that `submit` printed
    job: JobId,
}

impl Command {
    pub(crate) async fn run(self, client: &Client, format: Format) -> Result<()> {
        match self {
            Self::Ls => format.show(&client.list_jobs().try_collect::<Vec<_>>().await?),
            Self::Show(Subject { job }) => format.show(&client.job(job).await?),
            Self::Watch(Subject { job }) => watch(client, job, format).await,
            Self::Cancel(Subject { job }) => format.show(&client.cancel_job(job).await?),
            Self::Logs(Subject { job }) => logs(&client.job(job).await?, format),
        }
    }
}

async fn watch(client: &Client, job: JobId, format: Format) -> Result<()> {
    let mut bar = Bar::for_job();
    let mut interrupt = Interrupt::listen()?;
    let job = tokio::select! {
        ended = client.watch_job(job, move |job| bar.show_job(job)) => ended?,
        signal = interrupt.arrives() => {
            note(format_args!("Job {job} goes on. `regrow job cancel {job}` ends it."));
            interrupt::die_of(signal)
        }
    };
    let shown = format.show_to_scripts(&job);
    let JobInfo { id, tasks, elapsed, .. } = JobError::check(job).map_err(JobError::into_error)?;
    note(format_args!("Job {id} succeeded: {tasks} tasks in {}.", output::time(elapsed)));
    shown
}

fn logs(job: &JobInfo, format: Format) -> Result<()> {
    let JobState::Failed(failure) = &job.state else {
        let state = job.state.name();
        note(format_args!("No task of job {} has failed (its state: {state}).", job.id));
        let nothing = json!({ "error": null, "stderr": null });
        return if format.json { output::print(nothing) } else { Ok(()) };
    };
    note(&failure.error);
    let json = json!({ "error": failure.error.message, "stderr": failure.stderr });
    format.print(json, failure.stderr.trim_end())
}
