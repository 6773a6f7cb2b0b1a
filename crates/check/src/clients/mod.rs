//! The load: clients that use a cluster in every way at once, and record all that they send and get.
//! They judge nothing, and need only a `client.toml`.

mod bridge;
mod bridged;
mod jobs;
mod large;
mod names;
mod overwrites;
mod recorded;
mod settle;
mod tokens;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail};
use futures::future::{join_all, join4};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use regrow_client::{Client, Config, Patience};
use regrow_core::Recipe;
use tokio::time::{Instant, sleep, timeout};

use self::bridge::Bridge;
pub use self::{
    recorded::Recorded,
    settle::{RECOVERY_LIMIT, insist, settle},
};
use crate::{
    blob::mix,
    history::{Recorder, Via},
    plan,
};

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
    /// Use this interface, a scoped token, and more buckets whose names begin as the first's. The
    /// Python of REGROW_PYTHON_VENV, or else python3, must have boto3, fsspec and cloudpickle
    #[arg(long, value_enum, default_value_t, conflicts_with = "doomed")]
    via: Via,
}

impl Load {
    /// Runs the client until its time is up. Calls that are under way then are left open.
    pub async fn run(&self) -> Result<()> {
        let client = self.place.client(&self.name())?;
        if self.via != Via::Native {
            return timeout(self.duration, self.run_bridged(client)).await.unwrap_or(Ok(()));
        }
        let random = |actor| self.random(actor);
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

    async fn run_bridged(&self, client: Recorded) -> Result<()> {
        let (operator, deadline) = (client.unrecorded().clone(), Instant::now() + RECOVERY_LIMIT);
        let overwritable = self.overwritable();
        let (bucket, buckets) = (overwritable.parse()?, [&*self.bucket, &overwritable]);
        insist(deadline, || operator.set_bucket(&bucket, Some(true))).await?;
        let (token, _) = insist(deadline, || tokens::create(&operator, &buckets)).await?;
        let (bridge, mut python) =
            Bridge::start(self.via, &self.place, &self.name(), token.clone())
                .context("cannot start Python")?;
        let client = client.bridged(operator.with_token(token), bridge);
        let (recipe, shelf) = (upload_operator(client.unrecorded()).await?, jobs::Shelf::new(8));
        let names =
            (0..names::LANES).map(|lane| names::churn(self, &client, lane, self.random(lane)));
        let overwrites =
            (400..403).map(|actor| overwrites::churn(self, &client, self.random(actor)));
        tokio::select! {
            status = python.wait() => bail!("Python ended with {}", status?),
            _ = join_all(names) => {}
            _ = join_all(overwrites) => {}
            () = jobs::submit(self, &client, &recipe, &shelf, self.random(100)) => {}
            _ = join_all((200..202).map(|actor| jobs::browse(&client, &shelf, self.random(actor)))) => {}
            () = tokens::churn(self, &operator, &client, self.random(500)) => {}
        }
        Ok(())
    }

    fn name(&self) -> String {
        format!("client-{}", self.number)
    }

    /// The bucket that allows overwrites.
    fn overwritable(&self) -> String {
        format!("{}-overwritable", self.bucket)
    }

    fn random(&self, actor: u64) -> SmallRng {
        SmallRng::seed_from_u64(mix(mix(self.seed) ^ self.number) ^ actor)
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
