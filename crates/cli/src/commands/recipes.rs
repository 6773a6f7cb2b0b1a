//! The commands that take a program: `run`, and `recipe add | ls | show`.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use futures::{FutureExt, TryStreamExt};
use regrow_client::{Client, JobError, Program, RunOptions};
use regrow_core::{ByteCount, FilePath, JobInfo, JobSpec, Limits};

use super::{
    interrupt::{self, Interrupt},
    mistakes,
    output::{Format, note},
};

const CANCEL_PATIENCE: Duration = Duration::from_secs(5);

/// A recipe, and the limits of a task that runs it.
#[derive(clap::Args, Debug)]
#[command(next_help_heading = "The recipe")]
struct ProgramFlags {
    /// A variable that the task sees. NAME alone passes yours on. Repeatable
    #[arg(long = "env", value_name = "NAME=VALUE", value_parser = variable)]
    environment: Vec<(String, String)>,
    /// A local file or folder to upload, which the task sees as /program/NAME. Repeatable
    #[arg(long, value_name = "LOCAL")]
    bundle: Vec<PathBuf>,
    /// A folder of the workers' hosts that the task needs, and they allow. Repeatable
    #[arg(long, value_name = "DIR")]
    runtime: Vec<PathBuf>,
    /// The program is not deterministic: make its outputs durable instead of regrowing them
    #[arg(long)]
    no_lineage: bool,
    /// Fail the task if it runs for longer [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = regrow_core::duration::parse)]
    timeout: Option<Duration>,
    /// Fail the task if its processes use more memory, files aside [default: 4GiB]
    #[arg(long, value_name = "SIZE")]
    heap: Option<ByteCount>,
    /// Fail the task if it has more processes and threads at once [default: 256]
    #[arg(long, value_name = "N")]
    processes: Option<u32>,
    /// The program and its arguments
    #[arg(last = true, required = true, value_name = "PROGRAM", help_heading = "Arguments")]
    command: Vec<String>,
}

fn variable(text: &str) -> Result<(String, String), String> {
    let (name, value) = match text.split_once('=') {
        Some(("", _)) => return Err("it has no name before the =".to_owned()),
        Some((name, value)) => (name, value.to_owned()),
        None => (text, std::env::var(text).map_err(|why| format!("{why}; write NAME=VALUE"))?),
    };
    Ok((name.to_owned(), value))
}

impl ProgramFlags {
    fn into_parts(self) -> (Program, RunOptions) {
        let defaults = Limits::default();
        let limits = Limits {
            time: self.timeout.unwrap_or(defaults.time),
            heap: self.heap.unwrap_or(defaults.heap),
            processes: self.processes.unwrap_or(defaults.processes),
        };
        let program = Program {
            environment: self.environment.into_iter().collect(),
            bundle: self.bundle,
            runtime: self.runtime,
            no_lineage: self.no_lineage,
            ..Program::new(self.command)
        };
        (program, RunOptions { limits, ..RunOptions::default() })
    }
}

#[derive(clap::Args, Debug)]
pub(crate) struct Run {
    /// A saved file that the task reads. Repeatable
    #[arg(long = "in", value_name = "PATH", num_args = 1.., value_parser = stored_path)]
    inputs: Vec<FilePath>,
    /// A path, not taken yet, for a file that the task writes. Repeatable
    #[arg(long = "out", value_name = "PATH", num_args = 1.., required = true)]
    #[arg(value_parser = stored_path)]
    outputs: Vec<FilePath>,
    #[command(flatten)]
    program: ProgramFlags,
}

impl Run {
    pub(crate) async fn run(self, client: &Client, format: Format) -> Result<()> {
        let (program, options) = self.program.into_parts();
        if self.inputs.is_empty() && program.command.iter().any(|word| word.contains("{in}")) {
            note("warning: there is no --in, so {in} stands for nothing");
        }
        let job = client.prepare_run(&self.inputs, &self.outputs, &program, &options).await?;
        let job = JobError::check(run_unless_interrupted(client, job).await?);
        let advise = |failure| mistakes::with_advice(failure, &program.command, &self.inputs);
        format.show_to_scripts(&job.map_err(advise)?)
    }
}

/// The program looks like a child of this command, so it must not go on without it.
async fn run_unless_interrupted(client: &Client, job: JobSpec) -> Result<JobInfo> {
    let mut interrupt = Interrupt::listen()?;
    // Shared, because a request that is under way may start the job even after the signal.
    let submitted = client.submit(job).shared();
    let signal = tokio::select! {
        ended = async { client.wait_job(submitted.clone().await?.id).await } => return Ok(ended?),
        signal = interrupt.arrives() => signal,
    };
    let cancel = async { client.cancel_job(submitted.await?.id).await };
    let ended = tokio::select! {
        ended = tokio::time::timeout(CANCEL_PATIENCE, cancel) => ended.ok().and_then(Result::ok),
        _ = interrupt.arrives() => None,
    };
    match ended {
        Some(job) => note(format_args!("Interrupted. Job {}: {}.", job.id, job.state.name())),
        None => note("Interrupted. The task may go on: see `regrow job ls`, and `job cancel`."),
    }
    interrupt::die_of(signal)
}

/// Both flags take several paths, so they also swallow a program that has no `--` before it.
fn stored_path(text: &str) -> Result<FilePath, String> {
    text.parse().map_err(|why| {
        format!("{why}. A local file must be `put` first, and a program goes after --")
    })
}

#[derive(clap::Subcommand, Debug)]
pub(crate) enum Command {
    /// Register a recipe under a name that job files can use
    ///
    /// With sample inputs, or if it takes no inputs, it is tried now and refused if it is not
    /// deterministic. Otherwise its first task is its trial.
    #[command(after_help = super::PLACEHOLDERS)]
    Add(Box<Add>),
    /// List recipes
    #[command(visible_alias = "list")]
    Ls,
    /// Show a recipe
    Show {
        /// Its name or its id
        name: String,
    },
}

#[derive(clap::Args, Debug)]
pub(crate) struct Add {
    /// The name to register it under
    name: String,
    /// A saved file to try it on. Repeatable
    #[arg(long = "in", value_name = "SAMPLE")]
    samples: Vec<FilePath>,
    /// An argument for {args} in the trial. Repeatable
    #[arg(long = "arg", value_name = "ARG", allow_hyphen_values = true)]
    arguments: Vec<String>,
    /// How many files it writes in the trial
    #[arg(long, value_name = "N", default_value_t = 1)]
    outputs: u32,
    /// Do not try it now: its first task is its trial
    #[arg(long, conflicts_with_all = ["samples", "arguments"])]
    untried: bool,
    #[command(flatten)]
    program: ProgramFlags,
}

impl Command {
    pub(crate) async fn run(self, client: &Client, format: Format) -> Result<()> {
        match self {
            Self::Add(add) => add.run(client, format).await,
            Self::Ls => format.show(&client.list_recipes().try_collect::<Vec<_>>().await?),
            Self::Show { name } => format.show(&client.show_recipe(&name).await?),
        }
    }
}

impl Add {
    async fn run(self, client: &Client, format: Format) -> Result<()> {
        let can_try = self.can_try();
        let (program, options) = self.program.into_parts();
        let recipe = client.upload_program(&program).await?;
        if !can_try {
            return format.show(&client.add_recipe(&self.name, recipe).await?);
        }
        let options = RunOptions { arguments: self.arguments, ..options };
        let tried =
            client.register_recipe(&self.name, recipe, &self.samples, self.outputs, &options);
        format.show(&tried.await.map_err(JobError::into_error)?)
    }

    fn can_try(&self) -> bool {
        let uses = |placeholder| self.program.command.iter().any(|it| it.contains(placeholder));
        let is_complete = uses("{out") && !uses("{in") && !uses("{args}");
        let is_asked = !self.samples.is_empty() || !self.arguments.is_empty();
        is_asked || (is_complete && !self.untried && !self.program.no_lineage)
    }
}
