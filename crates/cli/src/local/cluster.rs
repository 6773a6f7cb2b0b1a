//! Starts, stops and disturbs the nodes of a local cluster.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use regrow_client::Client;
use regrow_core::Error;
use regrow_proto::{
    Tls, Token,
    tls::{Authority, CERTIFICATE_FILE},
};
use rustix::process::Signal;

use super::{
    Node, Options, Role,
    folder::{self, Folder},
    node_config,
    plan::Plan,
    ports::Ports,
    process::Process,
    serving,
};

/// Longer than any `up` can hold the lock.
const LOCK_PATIENCE: Duration = Duration::from_secs(600);
/// How long a process gets to leave by itself.
const GRACE: Duration = Duration::from_secs(3);
/// A killed worker has to give back all its memory before it is gone.
const KILL_PATIENCE: Duration = Duration::from_secs(60);

/// A cluster on this machine. Dropping this leaves it running; see [`super::Guard`].
#[derive(Clone, Debug)]
pub struct Cluster {
    binary: PathBuf,
    pub(super) folder: Folder,
    plan: Arc<Plan>,
    /// Keeps other clusters off the ports of nodes that are down.
    _ports: Arc<Ports>,
}

impl Cluster {
    /// Creates a cluster in `dir` whose nodes run `binary`, and returns once it serves. If `dir`
    /// holds a cluster already, `options` are ignored and this is [`Cluster::heal`].
    pub fn up(binary: &Path, dir: &Path, options: &Options) -> Result<Self> {
        if !Self::exists(dir) {
            // They would write into the new cluster's folders.
            Self::stop_orphans(dir)?;
        }
        let folder = Folder::create(dir)?;
        let _lock = folder.lock(LOCK_PATIENCE)?;
        let mut ports = Ports::default();
        let is_new = !folder.plan().exists();
        if is_new {
            let plan = Plan::new(options, &mut ports)?;
            if !folder.token().exists() {
                Token::generate().write(&folder.token()).context("cannot write the token")?;
            }
            File::create(folder.creating()).context("cannot write to the cluster's folder")?;
            folder::write_toml(&folder.plan(), &plan)?;
        }
        let cluster = Self::open_with(binary, dir, ports)?;
        cluster.bring_up().inspect_err(|_| {
            if is_new {
                cluster.forget();
            }
        })?;
        Ok(cluster)
    }

    /// Whether `dir` holds a cluster, running or not.
    pub fn exists(dir: &Path) -> bool {
        Folder(dir.to_owned()).plan().exists()
    }

    /// Stops the nodes of a cluster that was in `dir`, and that was deleted while they ran. Gives
    /// their number.
    pub fn stop_orphans(dir: &Path) -> Result<usize> {
        let orphans = Process::orphans_of(&Folder::at(dir)?.nodes());
        let count = orphans.len();
        stop(orphans).map(|()| count)
    }

    /// The cluster in `dir`, as it is. Nodes that are started through it run `binary`.
    pub fn open(binary: &Path, dir: &Path) -> Result<Self> {
        Self::open_with(binary, dir, Ports::default())
    }

    fn open_with(binary: &Path, dir: &Path, mut ports: Ports) -> Result<Self> {
        ensure!(Self::exists(dir), "there is no cluster in {}; check --dir", dir.display());
        let folder = Folder::at(dir)?;
        let plan: Arc<Plan> = Arc::new(folder::read_toml(&folder.plan())?);
        ports.claim_all(&plan.nodes);
        Ok(Self { binary: std::path::absolute(binary)?, folder, plan, _ports: Arc::new(ports) })
    }

    /// Starts whichever nodes are not running, and returns once the cluster serves and every node
    /// that is not paused has joined. If a node cannot start and none was running, none is left.
    pub fn heal(&self) -> Result<()> {
        let _lock = self.folder.lock(LOCK_PATIENCE)?;
        self.bring_up()
    }

    /// Stops every node, paused or not, and all that they started. The folder stays.
    pub fn down(&self) -> Result<()> {
        let _lock = self.folder.lock(LOCK_PATIENCE)?;
        self.stop_all()
    }

    /// Records a change of the coordinators, for clients and for the next `up`, and stops those that
    /// have left. `self` and its clones go on knowing the old ones.
    pub fn record_coordinators(&self, members: &[String]) -> Result<()> {
        let _lock = self.folder.lock(LOCK_PATIENCE)?;
        let mut plan: Plan = folder::read_toml(&self.folder.plan())?;
        // First, since `down` stops only the nodes of the plan.
        self.kill(&plan.set_coordinators(members))?;
        folder::write_toml(&self.folder.plan(), &plan)?;
        let config = node_config::of_clients(&self.folder, &plan);
        folder::write_toml(&self.folder.client_config(), &config)
    }

    /// The coordinators, with any that were added later and that the launcher does not run.
    pub(super) fn voters(&self) -> Vec<Node> {
        let added = self.plan.added_coordinators.iter().map(|address| Node {
            name: address.clone(),
            role: Role::Coordinator,
            rack: String::new(),
            address: address.clone(),
            http: None,
        });
        self.role(Role::Coordinator).into_iter().chain(added).collect()
    }

    /// Starts those of `nodes` that are not running, without waiting for them to join.
    pub fn start(&self, nodes: &[Node]) -> Result<()> {
        let _lock = self.folder.lock(LOCK_PATIENCE)?;
        self.start_missing(nodes)
    }

    /// Kills `nodes` all at once with SIGKILL, and returns when they are gone.
    pub fn kill(&self, nodes: &[Node]) -> Result<()> {
        kill_all(&self.running(nodes))
    }

    /// [`Cluster::kill`], then [`Cluster::start`].
    pub fn restart(&self, nodes: &[Node]) -> Result<()> {
        self.kill(nodes)?;
        self.start(nodes)
    }

    /// Freezes `nodes` with SIGSTOP.
    pub fn pause(&self, nodes: &[Node]) -> Result<()> {
        signal_all(&self.running(nodes), Signal::STOP)
    }

    /// Lets paused `nodes` carry on.
    pub fn resume(&self, nodes: &[Node]) -> Result<()> {
        signal_all(&self.running(nodes), Signal::CONT)
    }

    /// Every node, running or not.
    pub fn nodes(&self) -> &[Node] {
        &self.plan.nodes
    }

    /// The node with this name, as a list of one or none.
    pub fn named(&self, name: &str) -> Vec<Node> {
        self.nodes().iter().filter(|node| node.name == name).cloned().collect()
    }

    /// The workers of a rack, and its coordinator if it has one.
    pub fn rack(&self, rack: &str) -> Vec<Node> {
        self.nodes().iter().filter(|node| node.rack == rack).cloned().collect()
    }

    /// The nodes that play a role.
    pub fn role(&self, role: Role) -> Vec<Node> {
        self.nodes().iter().filter(|node| node.role == role).cloned().collect()
    }

    /// The coordinator that leads now, if one does.
    pub fn leader(&self) -> Result<Option<Node>> {
        serving::leader(self)
    }

    /// The node's process id, if it is running or paused.
    pub fn pid(&self, node: &Node) -> Option<u32> {
        self.folder.process(node).filter(Process::is_running).map(|process| process.pid)
    }

    /// The process id that the node has or last had.
    pub fn last_pid(&self, node: &Node) -> Option<u32> {
        self.folder.process(node).map(|process| process.pid)
    }

    /// Whether the node is frozen.
    pub fn is_paused(&self, node: &Node) -> bool {
        self.folder.process(node).is_some_and(|process| process.is_paused())
    }

    /// The options that the cluster was created with.
    pub fn options(&self) -> &Options {
        &self.plan.options
    }

    /// The cluster's folder.
    pub fn dir(&self) -> &Path {
        &self.folder.0
    }

    /// The node's disk. Empty or replace it while the node is down to see what happens.
    pub fn data_dir(&self, node: &Node) -> PathBuf {
        self.folder.data(node)
    }

    /// Where the node's output goes.
    pub fn log_file(&self, node: &Node) -> PathBuf {
        self.folder.log(node)
    }

    /// Where a coordinator or worker writes its trace, with [`Options::trace`].
    pub fn trace_file(&self, node: &Node) -> PathBuf {
        self.folder.trace(node)
    }

    /// The file for `REGROW_CONFIG`.
    pub fn client_config_file(&self) -> PathBuf {
        self.folder.client_config()
    }

    /// The coordinators' addresses.
    pub fn coordinators(&self) -> Vec<String> {
        self.plan.coordinators()
    }

    /// The URL of its gateway.
    pub fn s3_endpoint(&self) -> Option<String> {
        self.plan.s3_endpoint()
    }

    /// Where its durable storage is.
    pub fn storage(&self) -> regrow_durable::Target {
        node_config::storage(&self.plan)
    }

    /// The token that every connection presents.
    pub fn token(&self) -> Result<Token> {
        Ok(Token::read(&self.folder.token())?)
    }

    /// What its clients trust, if it speaks TLS.
    pub fn tls(&self) -> Result<Option<Tls>> {
        Ok(node_config::of_clients(&self.folder, &self.plan).tls()?)
    }

    /// A new client of it.
    pub fn client(&self) -> Result<Client> {
        Ok(Client::from_config(&node_config::of_clients(&self.folder, &self.plan))?)
    }

    /// Removing the certificate therefore renews it.
    fn issue_certificate_if_missing(&self) -> Result<()> {
        let dir = self.folder.tls();
        if self.options().tls && !dir.join(CERTIFICATE_FILE).exists() {
            Authority::open_or_create(&dir)?.issue(&["localhost", "127.0.0.1", "::1"], &dir)?;
        }
        Ok(())
    }

    fn bring_up(&self) -> Result<()> {
        self.issue_certificate_if_missing()?;
        let was_down = self.running(self.nodes()).is_empty();
        let has_served = !self.folder.creating().exists();
        let Err(error) = self.start_and_wait() else { return Ok(()) };
        // Coordinators that wait under rule 9 must stay up for an operator to override it.
        let is_waiting = has_served && error.downcast_ref().is_some_and(Error::is_retryable);
        let dir = self.dir().display();
        if was_down && !is_waiting {
            self.stop_all()?;
            return Err(error.context(format!("the cluster in {dir} did not start")));
        }
        Err(error.context(format!("the cluster in {dir} is left partly running")))
    }

    fn start_and_wait(&self) -> Result<()> {
        self.start_missing(&[self.role(Role::Coordinator), self.role(Role::Durable)].concat())?;
        serving::create_if_new(self)?;
        self.start_missing(&[self.role(Role::Worker), self.role(Role::Gateway)].concat())?;
        serving::await_all(self)?;
        super::prometheus::write_config(self)?;
        let config = node_config::of_clients(&self.folder, &self.plan);
        folder::write_toml(&self.folder.client_config(), &config)
    }

    /// Undoes a creation that failed, so that the next `up` may choose other options. No client
    /// has seen the cluster. Its logs stay.
    fn forget(&self) {
        let _ = fs::remove_file(self.folder.plan());
        for node in self.nodes() {
            let _ = fs::remove_dir_all(self.folder.data(node));
        }
    }

    fn start_missing(&self, nodes: &[Node]) -> Result<()> {
        for node in nodes.iter().filter(|node| self.pid(node).is_none()) {
            let program = self.binary.display();
            self.spawn(node).with_context(|| format!("cannot start {} ({program})", node.name))?;
        }
        Ok(())
    }

    fn spawn(&self, node: &Node) -> Result<()> {
        folder::create_private(&self.folder.data(node))?;
        let config = self.folder.of_node(node).join("config.toml");
        fs::write(&config, node_config::of_node(&self.folder, &self.plan, node)?)?;
        let log = File::options().create(true).append(true).open(self.folder.log(node))?;
        let mut command = Command::new(&self.binary);
        command.arg(node.role.to_string()).arg("--config").arg(config).current_dir("/");
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let process = Process::spawn(&mut command, super::cores::of(&self.plan, node))?;
        self.folder.record_process(node, &process).inspect_err(|_| {
            // Unrecorded, it could never be stopped.
            let _ = process.signal(Signal::KILL);
        })
    }

    fn running(&self, nodes: &[Node]) -> Vec<Process> {
        let processes = nodes.iter().filter_map(|node| self.folder.process(node));
        processes.filter(Process::is_running).collect()
    }

    fn stop_all(&self) -> Result<()> {
        stop(self.running(self.nodes()))
    }
}

fn stop(nodes: Vec<Process>) -> Result<()> {
    let everything = Process::in_sessions_of(&nodes);
    signal_all(&nodes, Signal::TERM)?;
    signal_all(&everything, Signal::CONT)?;
    kill_all(&survivors(nodes, GRACE))?;
    // What a node started ends with it, after clearing up behind it.
    kill_all(&survivors(everything, GRACE))
}

fn signal_all(processes: &[Process], signal: Signal) -> Result<()> {
    processes.iter().try_for_each(|process| {
        process.signal(signal).with_context(|| format!("cannot signal process {}", process.pid))
    })
}

fn survivors(mut processes: Vec<Process>, patience: Duration) -> Vec<Process> {
    let deadline = Instant::now() + patience;
    processes.retain(|process| !process.exits_by(deadline));
    processes
}

fn kill_all(processes: &[Process]) -> Result<()> {
    signal_all(processes, Signal::KILL)?;
    match survivors(processes.to_vec(), KILL_PATIENCE).first() {
        None => Ok(()),
        Some(stuck) => bail!("process {} outlives SIGKILL; is a disk hanging?", stuck.pid),
    }
}
