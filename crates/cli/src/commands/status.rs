//! `status`: every node, up or down, and the cluster as its leader sees it.
//!
//! This is what people run when something is wrong, so it never waits for a leader. It asks each
//! coordinator directly, and for a local cluster it also looks at the processes.

use std::time::Duration;

use anyhow::Result;
use regrow::local::{Cluster, Role};
use regrow_client::{Config, Coordinators};
use regrow_core::{ClusterStatus, ErrorKind, Request, Response, WorkerStatus};
use regrow_durable::{Checkpoints, Target};
use regrow_proto::{Tls, Token, admin::CoordinatorStatus, control};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{
    DESCRIBE_PATIENCE,
    cluster::open_local,
    output::{self, Format},
};

const LEADER_PATIENCE: Duration = Duration::from_secs(5);

/// One line of the list of nodes. A coordinator that does not answer is known by its address alone.
#[derive(Serialize)]
struct NodeLine {
    name: String,
    role: Role,
    rack: String,
    pid: Option<u32>,
    dir: String,
    up: bool,
    leader: bool,
    address: String,
    /// Where its metrics and health checks are.
    http: Option<String>,
    #[serde(flatten)]
    load: Option<WorkerLoad>,
    /// Why it is not doing its work, if it is not.
    condition: Option<String>,
    #[serde(skip)]
    warnings: Vec<String>,
}

#[derive(Serialize)]
struct WorkerLoad {
    memory: regrow_core::ByteCount,
    memory_used: regrow_core::ByteCount,
    files: u64,
    slots: u32,
    attempts: u32,
}

pub(crate) async fn run(format: Format) -> Result<()> {
    let config = Config::discover()?;
    let (token, tls) = (config.token()?, config.tls()?);
    let local = config.cluster_dir.as_deref().and_then(|dir| open_local(dir).ok());

    let coordinators = describe_all(&config.coordinators, &token, tls.as_ref()).await?;
    let leader = ask_leader(&coordinators, &token, tls.as_ref()).await?;
    let status = leader.as_ref().map(|(_, status)| status);
    let mut nodes = coordinators;
    for node in &mut nodes {
        // A deposed leader may still claim the title, but it cannot give a status.
        node.leader = leader.as_ref().is_some_and(|(address, _)| *address == node.address);
    }
    nodes.extend(status.iter().flat_map(|status| &status.workers).map(NodeLine::of_worker));
    if let Some(local) = &local {
        nodes = with_local_nodes(nodes, local, status.is_some());
    } else if let Some(status) = status {
        nodes.extend(durable_node(status, &token, tls.as_ref()).await);
    }

    let warnings = warnings(&nodes, status, local.as_ref());
    format.print(to_json(&nodes, status, &warnings), to_text(&nodes, status, &warnings))?;
    if nodes.iter().any(|node| node.up) {
        Ok(())
    } else {
        Err(ErrorKind::TryAgain.because("no node of the cluster is up").into())
    }
}

/// The coordinators at `addresses`, and any others that those know of.
async fn describe_all(
    addresses: &[String],
    token: &Token,
    tls: Option<&Tls>,
) -> Result<Vec<NodeLine>> {
    let describe = async |addresses: &[String]| {
        Coordinators::new(addresses.to_vec(), token.clone(), tls.cloned())
            .describe_all(DESCRIBE_PATIENCE)
            .await
    };
    let mut answers = describe(addresses).await;
    let described = || answers.iter().filter_map(|(_, answer)| answer.as_ref().ok());
    let mut others: Vec<String> = described().flat_map(|it| it.members.clone()).collect();
    others.retain(|it| !addresses.contains(it) && !described().any(|known| known.address == *it));
    others.sort();
    others.dedup();
    answers.extend(describe(&others).await);

    // If one answers, this client's token and `tls` are right, so any other's failure is its own.
    let is_client_right = answers.iter().any(|(_, answer)| answer.is_ok());
    // One that refuses the token then is a stranger at a coordinator's address.
    let is_stranger =
        |error: &regrow_core::Error| is_client_right && error.kind == ErrorKind::Unauthorized;
    let line = |(address, answer): (String, regrow_core::Result<_>)| match answer {
        Ok(status) => Ok(NodeLine::of_coordinator(address, status)),
        Err(error) if error.is_retryable() || is_stranger(&error) => {
            Ok(NodeLine::silent(Role::Coordinator, address))
        }
        Err(error) if is_client_right => Ok(NodeLine {
            condition: Some("unusable".to_owned()),
            warnings: vec![error.message],
            ..NodeLine::silent(Role::Coordinator, address)
        }),
        Err(error) => Err(error.into()),
    };
    answers.into_iter().map(line).collect()
}

async fn ask_leader(
    coordinators: &[NodeLine],
    token: &Token,
    tls: Option<&Tls>,
) -> Result<Option<(String, ClusterStatus)>> {
    for node in coordinators.iter().filter(|node| node.leader) {
        let Ok(mut client) = control::connect(&node.address, token, tls) else { continue };
        let answer = timeout(LEADER_PATIENCE, client.call(Request::Status)).await;
        match answer.ok().and_then(|answer| Some(answer.ok()?.into_inner())) {
            Some(Ok(Response::Status(status))) => return Ok(Some((node.address.clone(), *status))),
            // Only the leader knows that a token is revoked.
            Some(Err(error)) if error.kind == ErrorKind::Unauthorized => return Err(error.into()),
            _ => {}
        }
    }
    Ok(None)
}

/// The bundled durable service, which the leader knows of only through its workers.
async fn durable_node(
    status: &ClusterStatus,
    token: &Token,
    tls: Option<&Tls>,
) -> Option<NodeLine> {
    let workers = status.workers.iter().filter(|worker| worker.addresses.durable.is_some());
    let endpoint = workers.max_by_key(|worker| worker.up)?.addresses.durable.clone()?;
    let storage =
        Checkpoints::connect(&Target::bundled(&endpoint), token, tls, status.cluster).ok()?;
    let address = endpoint.rsplit("://").next()?.trim_end_matches('/').to_owned();
    let silent = NodeLine::silent(Role::Durable, address);
    let Ok(Ok(node)) = timeout(DESCRIBE_PATIENCE, storage.describe_service()).await else {
        // Only the cluster's own token is its key, so to any other it would always seem down.
        return token.id().is_none().then_some(silent);
    };
    // It may listen on every address, and then does not know by which it is reached.
    let host = silent.address.rsplit_once(':').map_or(&*silent.address, |(host, _)| host);
    let http = node.http.map(|http| match http.parse::<std::net::SocketAddr>() {
        Ok(bound) if bound.ip().is_unspecified() => format!("{host}:{}", bound.port()),
        _ => http,
    });
    let (name, pid, dir, condition) = (node.name, Some(node.pid), node.dir, node.not_ready);
    Some(NodeLine { name, pid, dir, http, condition, up: true, ..silent })
}

/// Adds what only the launcher knows: nodes that nobody has heard from, and processes that have
/// died too recently for the leader to have noticed.
fn with_local_nodes(mut heard: Vec<NodeLine>, local: &Cluster, has_leader: bool) -> Vec<NodeLine> {
    let mut lines = Vec::new();
    for node in local.nodes() {
        let at = heard.iter().position(|it| it.name == node.name || it.address == node.address);
        let mut line = match at {
            Some(at) => heard.remove(at),
            None => NodeLine::silent(node.role, node.address.clone()),
        };
        let pid = local.last_pid(node);
        let is_unheard = matches!(node.role, Role::Durable | Role::Gateway)
            || (node.role == Role::Worker && !has_leader);
        if local.pid(node).is_none() {
            (line.up, line.condition) = (false, Some("not running".to_owned()));
        } else if local.is_paused(node) {
            (line.up, line.condition) = (false, Some("paused".to_owned()));
        } else if is_unheard {
            (line.up, line.condition) = (true, None);
        } else if node.role == Role::Worker && line.pid != pid {
            (line.up, line.condition) = (false, Some("joining".to_owned()));
        }
        let (name, rack) = (node.name.clone(), node.rack.clone());
        let dir = local.data_dir(node).display().to_string();
        let (http, leader) = (node.http.clone(), line.leader && line.up);
        lines.push(NodeLine { name, rack, pid, dir, http, leader, ..line });
    }
    lines.extend(heard);
    lines.sort_by_key(|line| line.role);
    lines
}

/// A scoped token is told zero.
fn told(pid: u32) -> Option<u32> {
    (pid != 0).then_some(pid)
}

impl NodeLine {
    fn silent(role: Role, address: String) -> Self {
        Self {
            name: address.clone(),
            role,
            rack: String::new(),
            pid: None,
            dir: String::new(),
            up: false,
            leader: false,
            address,
            http: None,
            load: None,
            condition: Some("silent".to_owned()),
            warnings: Vec::new(),
        }
    }

    fn of_coordinator(address: String, status: CoordinatorStatus) -> Self {
        Self {
            name: status.name,
            role: Role::Coordinator,
            rack: status.rack,
            pid: told(status.pid),
            dir: status.dir,
            up: true,
            leader: status.is_leader,
            address,
            http: status.http,
            load: None,
            condition: status.waiting_for.map(|what| format!("waiting for {what}")),
            warnings: status.warnings,
        }
    }

    fn of_worker(worker: &WorkerStatus) -> Self {
        let WorkerStatus { ref info, up, draining, memory_used, files, attempts, .. } = *worker;
        let (memory, slots) = (info.memory, info.slots);
        let condition = if up { draining.then_some("draining") } else { Some("silent") };
        Self {
            name: info.peer.name.clone(),
            role: Role::Worker,
            rack: info.rack.clone(),
            pid: told(info.pid),
            dir: info.dir.clone(),
            up,
            leader: false,
            address: info.peer.address.clone(),
            http: worker.addresses.http.clone(),
            load: Some(WorkerLoad { memory, memory_used, files, slots, attempts }),
            condition: condition.map(str::to_owned),
            // The leader has these among its own.
            warnings: Vec::new(),
        }
    }

    fn cells(&self) -> [String; 8] {
        let state = match (self.up, self.leader, &self.condition) {
            (true, true, _) => "leader".to_owned(),
            (true, _, None) => "up".to_owned(),
            (true, _, Some(_)) if self.role == Role::Coordinator => "waiting".to_owned(),
            (true, _, Some(condition)) => condition.clone(),
            (false, _, condition) => format!("DOWN ({})", output::list(condition)),
        };
        let load = self.load.as_ref().filter(|_| self.up);
        [
            self.name.clone(),
            self.role.to_string(),
            self.rack.clone(),
            state,
            output::list(self.pid),
            output::list(load.map(|load| format!("{} / {}", load.memory_used, load.memory))),
            output::list(load.map(|load| load.files)),
            output::list(load.map(|load| format!("{} / {}", load.attempts, load.slots))),
        ]
    }
}

fn warnings(
    nodes: &[NodeLine],
    status: Option<&ClusterStatus>,
    local: Option<&Cluster>,
) -> Vec<String> {
    let mut warnings = status.map(|status| status.warnings.clone()).unwrap_or_default();
    if status.is_none() {
        warnings.push("there is no leader, so nothing is served until there is one".to_owned());
    }
    for node in nodes.iter().filter(|node| node.role == Role::Coordinator) {
        let own = node.condition.iter().filter(|_| node.up).chain(&node.warnings);
        warnings.extend(own.map(|why| format!("{}: {why}", node.name)));
    }
    let down = nodes.iter().filter(|node| !node.up).count();
    if down > 0 {
        let remedy = local.map_or(String::new(), |local| {
            format!("; `regrow up --dir {}` starts any that is not running", local.dir().display())
        });
        warnings.push(format!("{down} of {} nodes are down{remedy}", nodes.len()));
    }
    warnings
}

fn to_json(nodes: &[NodeLine], status: Option<&ClusterStatus>, warnings: &[String]) -> Value {
    let of_leader = |part: fn(&ClusterStatus) -> Value| status.map(part);
    json!({
        "nodes": nodes,
        "serving": status.is_some(),
        "warnings": warnings,
        // As text, because many JSON readers round a 64-bit number.
        "cluster": of_leader(|it| json!(it.cluster.to_string())),
        "epoch": of_leader(|it| json!(it.epoch)),
        "settings": of_leader(|it| json!({
            "budget_s": it.settings.budget.as_secs_f64(),
            "budget_slots": it.settings.budget_slots,
            "durable_rate": it.settings.durable_rate,
            "worker_timeout_s": it.settings.worker_timeout.as_secs_f64(),
        })),
        "jobs_running": of_leader(|it| json!(it.jobs_running)),
        "jobs_queued": of_leader(|it| json!(it.jobs_queued)),
        "rebuilds_pending": of_leader(|it| json!(it.rebuilds_pending)),
        "checkpoints": of_leader(|it| json!(it.checkpoints)),
        "totals": of_leader(|it| json!(it.totals)),
    })
}

fn to_text(nodes: &[NodeLine], status: Option<&ClusterStatus>, warnings: &[String]) -> String {
    let titles = ["NODE", "ROLE", "RACK", "STATE", "PID", "MEMORY", "FILES", "TASKS"];
    let mut sections = vec![output::titled(titles, nodes.iter().map(NodeLine::cells))];
    sections.extend(status.map(summary));
    // Last, where a long list of nodes cannot push them off the screen.
    let warnings: Vec<_> = warnings.iter().map(|warning| format!("WARNING: {warning}")).collect();
    sections.extend((!warnings.is_empty()).then(|| warnings.join("\n")));
    sections.join("\n\n")
}

fn summary(status: &ClusterStatus) -> String {
    let ClusterStatus { settings, checkpoints, totals, .. } = status;
    let budget = format!("{} on {} slots", output::time(settings.budget), settings.budget_slots);
    let saved = format!("{} tasks, {}", totals.tasks_saved, totals.bytes_saved);
    let link = format!(
        "{} written, {} to go, at {}",
        totals.bytes_checkpointed, checkpoints.backlog, checkpoints.link_rate
    );
    let gate = format!("{} tasks held now, {} so far", checkpoints.tasks_held, totals.tasks_held);
    let lost = format!("{} workers, {} files", totals.workers_lost, totals.files_lost);
    let rebuilt = format!("{} tasks, {} to go", totals.tasks_rebuilt, status.rebuilds_pending);
    output::fields([
        ("cluster", format!("{}, epoch {} (totals start with it)", status.cluster, status.epoch)),
        ("budget", budget),
        ("jobs", format!("{} running, {} queued", status.jobs_running, status.jobs_queued)),
        ("saved", saved),
        ("checkpoints", link),
        ("gate", gate),
        ("evicted", format!("{} copies", totals.files_evicted)),
        ("lost", lost),
        ("rebuilt", rebuilt),
    ])
}
