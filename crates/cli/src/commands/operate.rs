//! What an operator needs for real machines: `init`, `doctor`, `budget` and `drain`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use regrow_client::{Client, Config};
use regrow_core::{ByteRate, Settings};
use regrow_proto::admin::AdminRequest;
use regrow_sandbox::Finding;
use serde_json::{Value, json};

use super::output::{self, Format};

#[derive(clap::Args, Debug)]
pub(crate) struct Init {
    /// The advertised addresses of all the coordinators, which must be running and empty
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    coordinators: Vec<String>,
    /// The file that holds the cluster's token
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// Speak only TLS, and trust the ca.pem in this folder
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
    /// The most original job time that regrowing any file may take
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = regrow_core::duration::parse)]
    budget: Duration,
    /// How many slots the budget assumes; usually all that the workers will have
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    budget_slots: u32,
    /// What durable storage is expected to absorb, until that has been measured
    #[arg(long, value_name = "RATE", default_value = "100MB/s")]
    durable_rate: ByteRate,
    /// Take a worker for lost when it is silent for this long [default: 5s]
    #[arg(long, value_name = "TIME", value_parser = regrow_core::duration::parse)]
    worker_timeout: Option<Duration>,
    /// Also write a file for clients' REGROW_CONFIG
    #[arg(long, value_name = "FILE")]
    client_config: Option<PathBuf>,
}

impl Init {
    pub(crate) async fn run(self) -> Result<()> {
        let config = Config {
            coordinators: self.coordinators.clone(),
            token_file: std::path::absolute(&self.token_file)?,
            tls: self.tls.map(std::path::absolute).transpose()?,
            s3_endpoint: None,
            cluster_dir: None,
        };
        let settings = Settings {
            budget: self.budget,
            budget_slots: self.budget_slots,
            durable_rate: self.durable_rate,
            worker_timeout: self.worker_timeout.unwrap_or_else(Settings::default_worker_timeout),
        };
        let create = AdminRequest::Create { coordinators: self.coordinators, settings };
        let created = Client::from_config(&config)?.admin(&config.coordinators[0], create).await;
        created.context("cannot create the cluster")?;
        if let Some(file) = &self.client_config {
            config.write(file)?;
        }
        output::print("The cluster is created. Workers may join it now.")
    }
}

#[derive(clap::Args, Debug)]
pub(crate) struct Budget {
    /// The new budget, such as 15m
    #[arg(value_parser = regrow_core::duration::parse)]
    time: Duration,
}

impl Budget {
    pub(crate) async fn run(self, client: &Client) -> Result<()> {
        client.raise_budget(self.time).await?;
        output::print(format_args!("The budget is now {}.", output::time(self.time)))
    }
}

#[derive(clap::Args, Debug)]
pub(crate) struct Drain {
    /// The worker's name, as `status` shows it
    node: String,
}

impl Drain {
    pub(crate) async fn run(self, client: &Client) -> Result<()> {
        client.drain(&self.node).await?;
        output::print(format_args!("{} is drained. Its machine may be turned off.", self.node))
    }
}

/// Fails only if the machine can run no tasks at all.
pub(crate) fn doctor(format: Format) -> Result<()> {
    let probe = regrow_sandbox::probe();
    let finding = |finding: &Finding| {
        let Finding { feature, problem } = finding;
        let (loss, fix) = problem.as_ref().map(|_| (feature.loss(), feature.fix())).unzip();
        json!({ "feature": feature, "problem": problem, "loss": loss, "fix": fix })
    };
    let json = json!({
        "can_run_tasks": probe.can_run_tasks(),
        "can_pin": probe.can_pin(),
        "findings": Value::from_iter(probe.findings.iter().map(finding)),
    });
    let lines: Vec<String> = probe.findings.iter().map(Finding::to_string).collect();
    format.print(json, lines.join("\n"))?;
    ensure!(probe.can_run_tasks(), "this machine can run no tasks until that is fixed");
    Ok(())
}
