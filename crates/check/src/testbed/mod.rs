//! A cluster on this machine that can be broken in every way: each node and each client has its own
//! network namespace, and each node its own small disk. It all lives in a user namespace, so it
//! needs no root and leaves nothing behind.

mod disk;
mod host;
mod memory;
mod network;
mod proxy;

use std::{
    fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use regrow_client::{Client, Config, Token};
use regrow_core::{ByteCount, ByteRate, ErrorKind, Settings};
use regrow_proto::admin::AdminRequest;
use tokio::time::Instant;

pub use self::{
    host::{Host, Role},
    memory::MemoryWatch,
    network::{Cut, Network},
    proxy::Tampering,
};
use crate::{
    clients::{Place, RECOVERY_LIMIT, insist},
    history::{Line, Recorder},
};

/// Each worker's memory for files: little, so that eviction is always at work.
pub const MEMORY: ByteCount = ByteCount::mib(32);
/// Also the number of coordinators, which have one rack each.
pub const RACKS: usize = 3;
const INSIDE: &str = "REGROW_CHECK_INSIDE";

/// A budget of a few stages, and a link that takes a fraction of what jobs write.
fn settings() -> Settings {
    Settings {
        budget: Duration::from_millis(200),
        budget_slots: 2,
        durable_rate: ByteRate(12_000_000),
        worker_timeout: Duration::from_secs(2),
    }
}

/// Starts this program again in its own user, mount and network namespaces, unless it is in them.
pub fn enter_namespaces() -> Result<()> {
    if std::env::var_os(INSIDE).is_some() {
        return Ok(());
    }
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "--net"]).arg(std::env::current_exe()?);
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
    let error = command.args(std::env::args_os().skip(1)).env(INSIDE, "1").env("PATH", path).exec();
    Err(error).context("cannot run `unshare`; install util-linux")
}

/// The cluster and its clients. Use it on the main thread: its processes end with the thread that
/// started them.
pub struct Testbed {
    /// The coordinators, the durable service, the workers, the native clients, the gateway and the other clients, in that order.
    pub hosts: Vec<Host>,
    /// What joins them.
    pub network: Network,
    /// Where clients find the cluster, and record.
    pub place: Place,
    /// A client that no partition cuts off, and that records nothing.
    pub client: Client,
    /// The history's file of faults.
    pub recorder: Arc<Recorder>,
    dir: PathBuf,
}

impl Testbed {
    /// Starts a cluster of `binary` in `dir`, and returns once it serves. No client runs yet.
    pub async fn start(
        binary: &Path,
        dir: &Path,
        workers: usize,
        clients: usize,
        has_tls: bool,
    ) -> Result<Self> {
        let place = Place { config: dir.join(Config::FILE_NAME), history: dir.join("history") };
        let recorder = Arc::new(Recorder::create(&place.history, "faults")?);
        recorder.write(&Line::Settings(settings()));
        let network = Network::new()?;
        let counts = [
            (Role::Coordinator, RACKS),
            (Role::Durable, 1),
            (Role::Worker, workers),
            (Role::Client, clients),
            (Role::Gateway, 1),
            (Role::Bridged, 2),
        ];
        let mut hosts = Vec::new();
        for (role, count) in counts {
            for number in 0..count {
                hosts.push(Host::new(role, number, network.attach()?, dir, recorder.clone())?);
            }
        }
        let of_role = |role| hosts.iter().filter(move |host| host.role == role);
        let coordinators: Vec<String> = of_role(Role::Coordinator).map(Host::address).collect();
        let config = Config {
            coordinators,
            token_file: dir.join("token"),
            tls: has_tls.then(|| certify(binary, dir, &hosts)).transpose()?,
            s3_endpoint: of_role(Role::Gateway).next().map(|host| url(host, has_tls)),
            cluster_dir: None,
        };
        Token::generate().write(&config.token_file)?;
        config.write(&place.config)?;
        let client = Client::from_config(&config)?;
        let testbed = Self { hosts, network, place, client, recorder, dir: dir.to_owned() };
        for host in testbed.hosts.iter().filter(|host| host.role.is_node()) {
            let file = dir.join(format!("{}.toml", host.name));
            fs::write(&file, testbed.node_config(host, &config).to_string())?;
            let arguments =
                [host.role.name(), "--config", &file.to_string_lossy()].map(String::from);
            host.assign(binary, move |_| arguments.to_vec())?;
        }
        let first = config.coordinators[0].clone();
        let create =
            AdminRequest::Create { coordinators: config.coordinators, settings: settings() };
        testbed.client.admin(&first, create).await.context("cannot create the cluster")?;
        testbed.await_nodes().await.context("the cluster did not start")?;
        Ok(testbed)
    }

    /// The hosts that play a role.
    pub fn role(&self, role: Role) -> Vec<&Host> {
        self.hosts.iter().filter(|host| host.role == role).collect()
    }

    /// The coordinator that leads, or else the first.
    pub async fn leader(&self) -> &Host {
        let answers = self.client.coordinators().describe_all(Duration::from_millis(300)).await;
        let leader =
            answers.iter().find(|(_, it)| it.as_ref().is_ok_and(|status| status.is_leader));
        let is_leader =
            |host: &&Host| leader.is_some_and(|(address, _)| *address == host.address());
        self.hosts.iter().find(is_leader).unwrap_or(&self.hosts[0])
    }

    /// Waits until every coordinator has caught up and every worker has joined.
    pub async fn await_nodes(&self) -> regrow_core::Result<()> {
        let check = || async {
            for (address, status) in self.client.coordinators().describe_all(RECOVERY_LIMIT).await {
                if let Some(why) = status?.waiting_for {
                    return Err(ErrorKind::TryAgain.because(format!("{address} waits: {why}")));
                }
            }
            let joined = self.client.status().await?.workers;
            let has_joined =
                |host: &Host| joined.iter().any(|it| it.up && Some(it.info.pid) == host.pid());
            match self.role(Role::Worker).into_iter().find(|host| !has_joined(host)) {
                Some(host) => Err(ErrorKind::TryAgain.because(format!("{} is absent", host.name))),
                None => Ok(()),
            }
        };
        insist(Instant::now() + RECOVERY_LIMIT, check).await
    }

    /// Where a copy of a host's disk may be kept.
    pub fn spare_disk(&self) -> PathBuf {
        self.dir.join("spare-disk")
    }

    fn node_config(&self, host: &Host, clients: &Config) -> toml::Table {
        let text = |path: &Path| toml::Value::from(&*path.to_string_lossy());
        let (name, rack, listen) = (&*host.name, format!("rack-{}", host.rack), host.listen());
        let (dir, token_file) = (text(host.disk.path()), text(&clients.token_file));
        let trace = text(&self.place.history.join(name).with_extension("trace"));
        let (coordinators, advertise) = (clients.coordinators.clone(), host.address());
        let (memory, rate) = (MEMORY.to_string(), settings().durable_rate.to_string());
        let slots = if host.number.is_multiple_of(2) { 1 } else { 3 };
        let endpoint = url(&self.hosts[RACKS], clients.tls.is_some());
        let mut config =
            toml::toml! { name = name listen = listen dir = dir token_file = token_file };
        config.extend(match host.role {
            Role::Coordinator => {
                toml::toml! { rack = rack peers = coordinators trace_file = trace }
            }
            Role::Worker => toml::toml! {
                rack = rack
                advertise = advertise
                coordinators = coordinators
                memory = memory
                slots = slots
                trace_file = trace
                durable = { endpoint = endpoint }
            },
            Role::Gateway => toml::toml! { coordinators = coordinators patience = "4s" },
            Role::Durable | Role::Client | Role::Bridged => toml::toml! { rate = rate },
        });
        config.extend(clients.tls.as_deref().map(|folder| ("tls".to_owned(), text(folder))));
        config
    }
}

fn url(host: &Host, has_tls: bool) -> String {
    format!("{}://{}", if has_tls { "https" } else { "http" }, host.address())
}

/// Makes one certificate for all the hosts, and gives its folder.
fn certify(binary: &Path, dir: &Path, hosts: &[Host]) -> Result<PathBuf> {
    let names: Vec<String> = hosts.iter().map(|host| host.port.address.to_string()).collect();
    run(Command::new(binary).arg("certificates").arg(dir.join("pki")).arg(names.join(",")))?;
    Ok(dir.join("pki").join(&names[0]))
}

/// Runs a tool to its end.
fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    if !output.status.success() {
        bail!("{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    }
    Ok(())
}
