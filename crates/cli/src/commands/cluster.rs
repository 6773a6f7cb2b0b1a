//! `up` and `down`: the command line of the launcher in [`regrow::local`].

use std::{
    env, io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use regrow::local::{Cluster, Options, Role};
use regrow_client::Config;
use regrow_core::{ByteCount, ByteRate, Error, ErrorKind};
use regrow_durable::Target;

use super::{
    exit::BadUsage,
    interrupt::{self, Interrupt},
    output::{self, note},
    python,
    storage::StorageFlags,
};

#[derive(clap::Args, Debug)]
pub(crate) struct Up {
    /// The cluster's folder [default: ~/.local/state/regrow/cluster]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// Return once the cluster serves, and leave it running
    #[arg(long, short)]
    detach: bool,
    /// How many workers [default: 4]
    #[arg(long, value_name = "N")]
    workers: Option<u32>,
    /// How many racks the workers are dealt into [default: one each, up to 4]
    #[arg(long, value_name = "N")]
    racks: Option<u32>,
    /// How many coordinators, each in a different rack [default: 3]
    #[arg(long, value_name = "N")]
    coordinators: Option<u32>,
    /// Each worker's memory for files [default: 1GiB, or its share of half the machine's]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteCount>,
    /// How many tasks each worker runs at once [default: its share of the cores]
    #[arg(long, value_name = "N")]
    slots: Option<u32>,
    /// What durable storage absorbs [default: 100MB/s]
    #[arg(long, value_name = "RATE")]
    durable_rate: Option<ByteRate>,
    /// The most original job time that regrowing any file may take [default: 10m]
    #[arg(long, value_name = "TIME", value_parser = regrow_core::duration::parse)]
    budget: Option<Duration>,
    /// How many slots the budget assumes [default: all that the cluster is created with]
    #[arg(long, value_name = "N")]
    budget_slots: Option<u32>,
    /// Take a worker for lost when it is silent for this long [default: 5s]
    #[arg(long, value_name = "TIME", value_parser = regrow_core::duration::parse)]
    worker_timeout: Option<Duration>,
    /// A folder, beside the system's, that recipes may ask to see. Repeatable [default: the Python
    /// that `pip` installed this command into, and its packages]
    #[arg(long, value_name = "DIR")]
    runtime: Vec<PathBuf>,
    /// Have coordinators and workers record what they do, in D/nodes/NAME/trace
    #[arg(long)]
    trace: bool,
    /// Speak only TLS on every port, under a private authority whose certificate is D/tls/ca.pem
    #[arg(long)]
    tls: bool,
    #[command(flatten, next_help_heading = "An outside S3 endpoint instead of the bundled one")]
    storage: StorageFlags,
}

#[derive(clap::Args, Debug)]
pub(crate) struct Down {
    /// The cluster's folder [default: that of the cluster that clients use]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// Be the watchdog of a `regrow::local::Guard`
    #[arg(long, hide = true)]
    when_stdin_ends: bool,
}

pub(crate) fn open_local(dir: &Path) -> Result<Cluster> {
    Cluster::open(&env::current_exe()?, dir)
}

/// Spares a client the whole wait for a leader when its local cluster is plainly not running.
pub(crate) async fn found_stopped(config: &Config) -> Option<Error> {
    // Most commands are over by then, and do not pay for the look.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let cluster = open_local(config.cluster_dir.as_deref()?).ok()?;
    let dir = cluster.dir().display();
    let why = format!("the cluster in {dir} is not running; `regrow up --dir {dir}` starts it");
    let is_stopped = cluster.nodes().iter().all(|node| cluster.pid(node).is_none());
    is_stopped.then(|| ErrorKind::TryAgain.because(why))
}

fn default_dir() -> Result<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").filter(|dir| !dir.is_empty()).map(PathBuf::from);
    let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
    Ok(state.context("this user has no home folder; give --dir")?.join("regrow/cluster"))
}

impl Up {
    pub(crate) async fn run(self) -> Result<()> {
        let dir = self.dir.clone().map_or_else(default_dir, Ok)?;
        let options = self.options(&dir)?;
        let mut interrupt = Interrupt::listen()?;
        let cluster = start(&dir, options, &mut interrupt).await?;
        tell_if_clients_move(&cluster);
        announce(&cluster);
        if self.detach {
            note(format_args!("Stop it with: regrow down --dir {}", cluster.dir().display()));
            return Ok(());
        }
        note("Stop it with Ctrl-C.");
        loop {
            tokio::select! {
                _ = interrupt.arrives() => return cluster.down(),
                () = tokio::time::sleep(Duration::from_millis(500)) => {}
            }
            // Looking at every node also reaps those that have died.
            if cluster.nodes().iter().filter_map(|node| cluster.pid(node)).count() == 0 {
                note("Every node has stopped.");
                return Ok(());
            }
        }
    }

    fn options(&self, dir: &Path) -> Result<Options> {
        if !Cluster::exists(dir) {
            let mut defaults = self.workers.map_or_else(Options::default, Options::with_workers);
            defaults.runtime = python::folders_around(&env::current_exe()?, dir);
            let options = self.laid_over(&defaults)?;
            options.check().map_err(|why| BadUsage(why.to_string()))?;
            warn_if_overcommitted(&options);
            return Ok(options);
        }
        let options = open_local(dir)?.options().clone();
        if self.tls && !options.tls {
            let why = format!("the cluster in {} was created without --tls", dir.display());
            return Err(BadUsage(format!("{why}. Give another --dir for a new cluster")).into());
        }
        if self.laid_over(&options)? != options {
            note(format_args!(
                "warning: the cluster in {} keeps the settings that it was created with, and these \
                 flags differ. Give another --dir for a new cluster",
                dir.display()
            ));
        }
        Ok(options)
    }

    fn laid_over(&self, base: &Options) -> Result<Options> {
        let runtime = if self.runtime.is_empty() { &base.runtime } else { &self.runtime };
        Ok(Options {
            workers: self.workers.unwrap_or(base.workers),
            racks: self.racks.unwrap_or(base.racks),
            coordinators: self.coordinators.unwrap_or(base.coordinators),
            memory: self.memory.unwrap_or(base.memory),
            slots: self.slots.unwrap_or(base.slots),
            durable_rate: self.durable_rate.unwrap_or(base.durable_rate),
            budget: self.budget.unwrap_or(base.budget),
            budget_slots: self.budget_slots.or(base.budget_slots),
            worker_timeout: self.worker_timeout.unwrap_or(base.worker_timeout),
            runtime: runtime.iter().map(std::path::absolute).collect::<io::Result<_>>()?,
            trace: self.trace || base.trace,
            tls: self.tls || base.tls,
            storage: self.outside_storage()?.or_else(|| base.storage.clone()),
        })
    }

    fn outside_storage(&self) -> Result<Option<Target>> {
        match self.storage.target() {
            Some(target) => {
                let secret_key_file =
                    target.secret_key_file.map(std::path::absolute).transpose()?;
                Ok(Some(Target { secret_key_file, ..target }))
            }
            None if self.storage == StorageFlags::default() => Ok(None),
            None => Err(BadUsage("outside storage needs a --durable-endpoint".to_owned()).into()),
        }
    }
}

fn warn_if_overcommitted(options: &Options) {
    let machine = rustix::system::sysinfo();
    let machine = ByteCount(machine.totalram * u64::from(machine.mem_unit));
    let wanted = ByteCount(options.memory.0.saturating_mul(options.workers.into()));
    if wanted > machine {
        note(format_args!(
            "warning: the workers may hold {wanted} in all, and this machine has {machine}. \
             --memory is for each worker"
        ));
    }
}

/// Clients follow the newest cluster, which would else look as if the files had vanished.
fn tell_if_clients_move(cluster: &Cluster) {
    let before = Config::discover().ok().and_then(|config| config.cluster_dir);
    let Some(other) = before.and_then(|dir| open_local(&dir).ok()) else { return };
    if other.dir() == cluster.dir() {
        return;
    }
    let dir = other.dir().display();
    if env::var_os("REGROW_CONFIG").is_some_and(|config| !config.is_empty()) {
        note(format_args!("warning: REGROW_CONFIG still sends your commands to {dir}"));
    } else if other.nodes().iter().any(|node| other.pid(node).is_some()) {
        note(format_args!(
            "The cluster in {dir} runs too. Commands now use the new one, unless REGROW_CONFIG \
             names that folder."
        ));
    }
}

async fn start(dir: &Path, options: Options, interrupt: &mut Interrupt) -> Result<Cluster> {
    let (binary, folder) = (env::current_exe()?, dir.to_owned());
    let mut starting = tokio::task::spawn_blocking(move || Cluster::up(&binary, &folder, &options));
    tokio::select! {
        started = &mut starting => return started?,
        _ = interrupt.arrives() => {}
    }
    // The launcher gives up as soon as one of the nodes that it waits for is gone.
    while !starting.is_finished() {
        let _ = open_local(dir).and_then(|cluster| cluster.kill(cluster.nodes()));
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    if Cluster::exists(dir) {
        open_local(dir)?.down()?;
    }
    anyhow::bail!("interrupted; nothing is left running")
}

fn announce(cluster: &Cluster) {
    let (options, config) = (cluster.options(), cluster.client_config_file());
    let settings = options.settings();
    let storage = options.storage.as_ref().map_or("the bundled service", |it| &it.endpoint);
    let workers = format!(
        "{} in {} racks, each with {} and {} slots",
        options.workers,
        options.racks.min(options.workers),
        options.memory,
        options.slots
    );
    let budget = format!("{} on {} slots", output::time(settings.budget), settings.budget_slots);
    let http = cluster.role(Role::Coordinator).into_iter().find_map(|node| node.http);
    let dashboard = http.map(|http| super::dashboard::url(&http, options.tls));
    let dashboard =
        dashboard.map(|url| format!("{url} (`regrow dashboard` prints a link that signs in)"));
    let fields = output::fields([
        ("  coordinators", output::list(cluster.coordinators())),
        ("  workers", workers),
        ("  durable storage", format!("{storage}, at {}", options.durable_rate)),
        ("  S3 endpoint", output::list(cluster.s3_endpoint())),
        ("  budget", budget),
        ("  extra runtime", output::list(options.runtime.iter().map(|it| it.display()))),
        ("  dashboard", output::list(dashboard)),
        ("  REGROW_CONFIG", config.display().to_string()),
    ]);
    if let Err(error) = Config::remember(&config) {
        note(format_args!("warning: clients will need REGROW_CONFIG to find it: {error}"));
    }
    // The cluster is up whether or not anyone reads this.
    let _ =
        output::print(format_args!("The cluster in {} serves.\n{fields}", cluster.dir().display()));
}

impl Down {
    pub(crate) async fn run(self) -> Result<()> {
        if self.when_stdin_ends {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
        }
        // One signal must not leave half a cluster running.
        let mut interrupt = Interrupt::listen()?;
        let insisting = async {
            interrupt.arrives().await;
            note("Still stopping the nodes. Ctrl-C again leaves them as they are.");
            interrupt.arrives().await
        };
        tokio::select! {
            stopped = tokio::task::spawn_blocking(|| self.stop()) => stopped?,
            signal = insisting => interrupt::die_of(signal),
        }
    }

    fn stop(self) -> Result<()> {
        let dir = match (self.dir, Config::discover()) {
            (Some(dir), _) => dir,
            (None, Ok(config)) => config.cluster_dir.context(
                "the cluster that clients use was not started by `regrow up`; give --dir",
            )?,
            (None, Err(_)) => Config::discover_folder().map_or_else(default_dir, Ok)?,
        };
        if !Cluster::exists(&dir) && Cluster::stop_orphans(&dir)? > 0 {
            let dir = dir.display();
            return output::print(format_args!("Stopped. Its data is gone: {dir} was deleted."));
        }
        open_local(&dir)?.down()?;
        let dir = dir.display();
        output::print(format_args!("Stopped. Its data stays: `regrow up --dir {dir}` resumes it."))
    }
}
