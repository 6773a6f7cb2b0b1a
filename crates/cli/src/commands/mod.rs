//! The command line: its grammar and help, and which module carries out each command.

mod buckets;
mod certificates;
mod check;
mod cluster;
mod dashboard;
mod exit;
mod files;
mod interrupt;
mod jobs;
mod logs;
mod members;
mod mistakes;
mod observation;
mod operate;
mod output;
mod progress;
mod python;
mod recipes;
mod roles;
mod status;
mod storage;
mod tokens;
mod views;

use std::{process::ExitCode, sync::LazyLock, time::Duration};

use anyhow::Result;
use regrow_client::{Client, Config, Patience};

use output::Format;

/// How long a command that needs no leader waits for one node to say what it is.
const DESCRIBE_PATIENCE: Duration = Duration::from_secs(2);

const OVERVIEW: &str = "\
A first pipeline:
  regrow up --detach
  regrow put words.txt /demo/words
  regrow run --in /demo/words --out /demo/sorted -- sort -o {out} {in}
  regrow cat /demo/sorted
  regrow down

Environment:
  REGROW_CONFIG  The client.toml of the cluster to use [default: the one that you last started]
  REGROW_LOG     What a node logs, such as `debug` [default: warn,regrow=info]

Exit codes:
  0 done, 1 failed, 2 bad usage, 65 recipe refused, 75 try again";

const PLACEHOLDERS: &str = "\
Placeholders in the command:
  {in}  {out}      The task's input or output files, one argument each
  {in0}  {out1}    One input, or one output, by its number
  {task}  {tasks}  The task's number, and how many its stage has
  {args}           A stage's own arguments, which otherwise go last

A PROGRAM that is a local file outside the runtime is uploaded. A task has no network, and sees only
its inputs, its outputs, its program and the runtime. Its stdout is discarded; to keep that, write
  -- sh -c 'wc -l < {in} > {out}'";

const BY_HAND: &str = "\
A cluster on real machines:
  regrow token token                       once; copy the file to every machine
  regrow certificates pki HOST...          for TLS; give each machine its folder, as --tls
  regrow coordinator --config c.toml       on 3 or 5 machines, in different racks
  regrow init --coordinators A,B,C ...     once
  regrow durable --config d.toml           unless you have an S3 endpoint
  regrow worker --config w.toml            on every machine that runs tasks
  regrow gateway --config g.toml           wherever S3 clients are to reach the cluster

Give each node a --name, a --dir, the --token-file, and a --listen that others can reach. If that
is 0.0.0.0, a coordinator or worker needs --advertise too. Clients find the cluster through the file
that `regrow init --client-config` writes: name it in REGROW_CONFIG.

docs/operations.md is the whole guide, and deploy/ has systemd units.";

/// What an operator compares before an upgrade.
static VERSIONS: LazyLock<String> = LazyLock::new(|| {
    let (wire, checkpoints) = (regrow_proto::WIRE_VERSION, regrow_durable::FORMAT);
    let (version, folders) = (env!("CARGO_PKG_VERSION"), regrow_coordinator::format());
    format!("{version}\nwire version {wire}\n{folders}\ncheckpoints, format {checkpoints}")
});

/// A cluster file store for pipeline data. It keeps one copy of each file, in memory, and regrows
/// a lost file by rerunning the program that made it.
#[derive(clap::Parser, Debug)]
#[command(name = "regrow", version, after_help = OVERVIEW, max_term_width = 110)]
#[command(long_version = &**VERSIONS)]
pub(crate) struct Line {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
    /// Exit with 75 after waiting this long for a leader or a lost file [default: 1m, and 1h]
    #[arg(long, env = "REGROW_PATIENCE", value_name = "TIME")]
    #[arg(value_parser = regrow_core::duration::parse)]
    patience: Option<Duration>,
}

#[derive(clap::Subcommand, Debug)]
enum Command {
    /// Start a cluster on this machine, or whichever of its nodes are not running
    Up(cluster::Up),
    /// Stop a cluster that `up` started. Its data stays
    Down(cluster::Down),
    /// Show every node, and what the cluster is doing
    Status,
    /// Print a link to the dashboard. It holds your token, so keep it to yourself
    Dashboard,
    #[command(flatten)]
    Client(ClientCommand),
    /// Check whether this machine can run tasks, and say how to fix it if not
    Doctor,
    /// Print the token that opens only metrics and health checks, for Prometheus
    MetricsToken(observation::MetricsToken),
    /// Run one coordinator
    #[command(after_help = BY_HAND)]
    Coordinator(roles::Coordinator),
    /// Run one worker
    #[command(after_help = BY_HAND)]
    Worker(roles::Worker),
    /// Run the bundled durable storage: a throttled S3 service
    #[command(after_help = BY_HAND)]
    Durable(roles::Durable),
    /// Run an S3 endpoint for the cluster's files
    #[command(after_help = BY_HAND)]
    Gateway(roles::Gateway),
    /// Create a cluster of coordinators that were started by hand
    #[command(after_help = BY_HAND)]
    Init(operate::Init),
    /// Create, list and revoke tokens that are limited to buckets, or make a new cluster's own
    #[command(after_help = tokens::EXAMPLES)]
    Token(tokens::Line),
    /// Make a private certificate authority, and a `tls` folder for each host
    Certificates(certificates::Certificates),
}

/// The commands that need a cluster which serves.
#[derive(clap::Subcommand, Debug)]
enum ClientCommand {
    /// Save a local file. It is durable when this returns
    Put(files::Put),
    /// Copy a file to a local one, regrowing it first if it is lost
    Get(files::Get),
    /// Write a file to stdout, regrowing it first if it is lost
    Cat(files::Cat),
    /// List the paths that start with a prefix
    Ls(files::List),
    /// Remove paths. Files that were made from them can still be regrown
    Rm(files::Remove),
    /// Show a file's size, digest, exposure and holders
    Stat(files::Subject),
    /// Show the stages that made a file
    Lineage(files::Subject),
    /// Show where a file is, what regrowing it would take, and what it waits for
    Explain(files::Subject),
    /// List buckets, and choose which allow a path to be overwritten
    #[command(subcommand)]
    Bucket(buckets::Command),
    /// Run one task, and wait until its outputs are saved. Ctrl-C cancels it
    #[command(after_help = PLACEHOLDERS)]
    Run(recipes::Run),
    /// Register, list and show recipes
    #[command(subcommand)]
    Recipe(recipes::Command),
    /// Start the job that a TOML or JSON file describes, and print its id
    Submit(jobs::Submit),
    /// List, watch and cancel jobs, and read why one failed
    #[command(subcommand)]
    Job(jobs::Command),
    /// Raise the budget, so that jobs need less of durable storage. It cannot be lowered again
    Budget(operate::Budget),
    /// Move everything off a worker, and retire it
    Drain(operate::Drain),
    /// Check that every checkpoint which the metadata records is in durable storage
    Check(check::Check),
    /// Add, remove or replace a coordinator
    #[command(subcommand)]
    Members(members::Command),
    #[command(skip)]
    Token(tokens::Command),
}

impl Line {
    pub(crate) fn run(self) -> ExitCode {
        let format = self.format;
        exit::report(match self.command {
            Command::Up(up) => block_on(up.run()),
            Command::Down(down) => block_on(down.run()),
            Command::Status => block_on(status::run(format)),
            Command::Dashboard => block_on(dashboard::print_link(format)),
            Command::Client(command) => block_on(command.run(format, self.patience)),
            Command::Doctor => operate::doctor(format),
            Command::MetricsToken(token) => token.run(),
            Command::Coordinator(coordinator) => coordinator.run(),
            Command::Worker(worker) => worker.run(),
            Command::Durable(durable) => durable.run(),
            Command::Gateway(gateway) => gateway.run(),
            Command::Init(init) => block_on(init.run()),
            Command::Certificates(certificates) => certificates.run(),
            Command::Token(tokens::Line { command: Some(command), .. }) => {
                block_on(ClientCommand::Token(command).run(format, self.patience))
            }
            Command::Token(tokens::Line { file, .. }) => tokens::make_cluster_token(file),
        })
    }
}

impl ClientCommand {
    async fn run(self, format: Format, patience: Option<Duration>) -> Result<()> {
        let config = Config::discover()?;
        let mut client = Client::from_config(&config)?.on_wait(progress::tell_why_waiting());
        if let Some(limit) = patience {
            let patience = Patience { answer: limit, rebuild: limit, ..client.patience() };
            client = client.with_patience(patience);
        }
        tokio::select! {
            outcome = self.run_with(&client, format) => outcome,
            Some(error) = cluster::found_stopped(&config) => Err(error.into()),
        }
    }

    async fn run_with(self, client: &Client, format: Format) -> Result<()> {
        match self {
            Self::Put(put) => put.run(client, format).await,
            Self::Get(get) => get.run(client).await,
            Self::Cat(cat) => cat.run(client).await,
            Self::Ls(list) => list.run(client, format).await,
            Self::Rm(remove) => remove.run(client, format).await,
            Self::Stat(subject) => format.show(&client.stat(&subject.path).await?),
            Self::Lineage(subject) => format.show(&client.lineage(&subject.path).await?),
            Self::Explain(subject) => format.show(&client.explain(&subject.path).await?),
            Self::Bucket(command) => command.run(client, format).await,
            Self::Run(run) => run.run(client, format).await,
            Self::Recipe(command) => command.run(client, format).await,
            Self::Submit(submit) => submit.run(client, format).await,
            Self::Job(command) => command.run(client, format).await,
            Self::Budget(budget) => budget.run(client).await,
            Self::Drain(drain) => drain.run(client).await,
            Self::Check(check) => check.run(client, format).await,
            Self::Members(command) => command.run(client, format).await,
            Self::Token(command) => command.run(client, format).await,
        }
    }
}

/// One thread is enough for a client, and starts faster than one for each core.
fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(command);
    // A blocked read of stdin must not keep a command that has failed from exiting.
    runtime.shutdown_background();
    outcome
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn the_grammar_is_consistent() {
        super::Line::command().debug_assert();
    }
}
