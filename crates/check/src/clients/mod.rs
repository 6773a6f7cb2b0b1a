//! The load: clients that use a cluster in every way at once, and record all that they send and get.
//! They judge nothing, and need only a `client.toml`.

mod jobs;
mod large;
mod names;
mod recorded;
mod settle;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use futures::future::{join_all, join4};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use regrow_client::{Client, Config, Patience};
use regrow_core::Recipe;
use tokio::time::{Instant, sleep, timeout};

pub use self::{
    recorded::Recorded,
    settle::{RECOVERY_LIMIT, insist, settle},
};
use crate::{blob::mix, history::Recorder, plan};

/// Shorter than some faults, so that calls whose outcome is unknown are part of every run.
const PATIENCE: Duration = Duration::from_secs(4);

/// Where a client finds the cluster, and where it records.
#[derive(Clone, Debug, clap::Args)]
pub struct Place {
    /// The cluster's client.toml
    #[arg(long)]
    pub config: PathBuf,
    /// The history's folder. All its clients must run on one machine
    #[arg(long)]
    pub history: PathBuf,
}

impl Place {
    /// A client whose record is the history's file `name`.
    pub fn client(&self, name: &str) -> Result<Recorded> {
        let patience = Patience { answer: PATIENCE, rebuild: PATIENCE * 2, job: PATIENCE };
        let client = Client::from_config(&Config::read(&self.config)?)?.with_patience(patience);
        Ok(Recorded::new(client, Recorder::create(&self.history, name)?))
    }
}

/// What one client process does.
#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    #[command(flatten)]
    place: Place,
    /// Tells this client from the history's others
    #[arg(long)]
    number: u64,
    /// The bucket, which all the history's clients share and nothing else uses
    #[arg(long, default_value = "check")]
    bucket: String,
    /// How long to go on
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Decides what is asked
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Spend most of the time in mid-write and keep little, as suits a client that will be killed
    #[arg(long)]
    doomed: bool,
}

impl Load {
    /// Runs the client until its time is up. Calls that are under way then are left open.
    pub async fn run(&self) -> Result<()> {
        let client = self.place.client(&format!("client-{}", self.number))?;
        let random =
            |actor: u64| SmallRng::seed_from_u64(mix(mix(self.seed) ^ self.number) ^ actor);
        let work = async {
            let recipe = upload_operator(client.unrecorded()).await?;
            let shelf = jobs::Shelf::new(if self.doomed { 1 } else { jobs::KEPT_MAX });
            let (submitters, readers) = if self.doomed { (1, 0) } else { (2, 3) };
            let names =
                (0..names::LANES).map(|lane| names::churn(self, &client, lane, random(lane)));
            let submit =
                |actor: u64| jobs::submit(self, &client, &recipe, &shelf, random(100 + actor));
            let browse = |actor: u64| jobs::browse(&client, &shelf, random(200 + actor));
            let (submitters, readers) = ((0..submitters).map(submit), (0..readers).map(browse));
            let large = (!self.doomed).then(|| large::submit(self, &client, &recipe, random(300)));
            join4(join_all(names), join_all(submitters), join_all(readers), join_all(large)).await;
            Ok(())
        };
        timeout(self.duration, work).await.unwrap_or(Ok(()))
    }
}

/// Uploads the operator, which is beside this program, and gives its recipe.
pub async fn upload_operator(client: &Client) -> Result<Recipe> {
    let program = plan::program(&std::env::current_exe()?.with_file_name("regrow-check-operator"));
    let deadline = Instant::now() + RECOVERY_LIMIT;
    insist(deadline, || client.upload_program(&program)).await.context("cannot upload the operator")
}

/// Keeps an actor from taking a whole core.
async fn pause(random: &mut SmallRng) {
    sleep(Duration::from_millis(random.random_range(0..12))).await;
}
