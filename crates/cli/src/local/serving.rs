//! Waits for a local cluster to serve, creates it if it is new, and says what holds it up.

use std::{
    collections::HashSet,
    fs,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail};
use regrow_core::{ErrorKind, Request, Response};
use regrow_proto::{
    Tls, Token,
    admin::{AdminRequest, CoordinatorStatus},
    control::{self, CoordinatorClient},
};
use tokio::{net::TcpStream, time::timeout};

use super::{Cluster, Node, Role};

const PATIENCE: Duration = Duration::from_secs(60);
const PATIENCE_PER_NODE: Duration = Duration::from_millis(200);
const CALL_PATIENCE: Duration = Duration::from_secs(10);

/// Which node holds the cluster up, and why.
struct Obstacle(Node, String);

type Check<T = ()> = Result<T, Obstacle>;

/// What the launcher needs to call a coordinator.
struct Caller {
    token: Token,
    tls: Option<Tls>,
}

impl Caller {
    fn of(cluster: &Cluster) -> Result<Self> {
        Ok(Self { token: cluster.token()?, tls: cluster.tls()? })
    }

    fn connect(&self, node: &Node) -> Result<CoordinatorClient> {
        Ok(control::connect(&node.address, &self.token, self.tls.as_ref())?)
    }
}

/// Creates the cluster, unless that has ever been done.
pub(super) fn create_if_new(cluster: &Cluster) -> Result<()> {
    if !cluster.folder.creating().exists() {
        return Ok(());
    }
    let caller = Caller::of(cluster)?;
    let coordinators = cluster.role(Role::Coordinator);
    let create = AdminRequest::Create {
        coordinators: cluster.coordinators(),
        settings: cluster.options().settings(),
    };
    wait(cluster, &coordinators, || async {
        for node in &coordinators {
            admin(node, &caller, AdminRequest::Describe).await?;
        }
        admin(&coordinators[0], &caller, create.clone()).await.map(drop)
    })?;
    fs::remove_file(cluster.folder.creating())?;
    Ok(fs::File::open(cluster.dir())?.sync_all()?)
}

/// Waits until the durable service and the gateway listen, the coordinators have caught up, and their
/// leader has heard from every worker.
pub(super) fn await_all(cluster: &Cluster) -> Result<()> {
    let caller = Caller::of(cluster)?;
    wait(cluster, cluster.nodes(), || async {
        for node in [awake(cluster, Role::Durable), awake(cluster, Role::Gateway)].concat() {
            let connected = TcpStream::connect(&node.address).await;
            connected.map_err(|error| Obstacle(node, format!("does not listen: {error}")))?;
        }
        let joined = joined_workers(caught_up_leader(cluster, &caller).await?, &caller).await?;
        // The pid tells this life of a worker from one whose end the leader has yet to notice.
        let has_joined =
            |node: &Node| joined.contains(&(node.name.clone(), cluster.last_pid(node)));
        match awake(cluster, Role::Worker).into_iter().find(|node| !has_joined(node)) {
            Some(node) => Err(Obstacle(node, "has not joined".to_owned())),
            None => Ok(()),
        }
    })
}

pub(super) fn leader(cluster: &Cluster) -> Result<Option<Node>> {
    let caller = Caller::of(cluster)?;
    block_on(|| async {
        for node in awake(cluster, Role::Coordinator) {
            if admin(&node, &caller, AdminRequest::Describe).await.is_ok_and(|it| it.is_leader) {
                return Ok(Some(node));
            }
        }
        Ok(None)
    })
}

fn awake(cluster: &Cluster, role: Role) -> Vec<Node> {
    cluster.role(role).into_iter().filter(|node| !cluster.is_paused(node)).collect()
}

/// The leader, once every coordinator has caught up, so that the next one may be lost safely.
async fn caught_up_leader(cluster: &Cluster, caller: &Caller) -> Check<Node> {
    let mut leader = Err(Obstacle(cluster.voters().remove(0), "knows of no leader".to_owned()));
    let own = cluster.role(Role::Coordinator);
    for node in cluster.voters().into_iter().filter(|node| !cluster.is_paused(node)) {
        let status = match admin(&node, caller, AdminRequest::Describe).await {
            Err(_) if !own.contains(&node) => continue,
            answer => answer?,
        };
        if let Some(what) = status.waiting_for {
            return Err(Obstacle(node, format!("is waiting for {what}")));
        } else if status.is_leader {
            leader = Ok(node);
        }
    }
    leader
}

async fn joined_workers(leader: Node, caller: &Caller) -> Check<HashSet<(String, Option<u32>)>> {
    let answer = ask(&leader, async {
        let mut client = caller.connect(&leader)?;
        client.call(Request::Status).await.map_err(|it| anyhow!("{}", it.message()))
    });
    match answer.await?.into_inner() {
        Ok(Response::Status(status)) => {
            let up = status.workers.iter().filter(|worker| worker.up);
            Ok(up.map(|worker| (worker.info.peer.name.clone(), Some(worker.info.pid))).collect())
        }
        other => Err(Obstacle(leader, format!("gives no status: {other:?}"))),
    }
}

async fn admin(node: &Node, caller: &Caller, request: AdminRequest) -> Check<CoordinatorStatus> {
    ask(node, async {
        let answer = caller.connect(node)?.admin(request).await;
        Ok(answer.map_err(|status| anyhow!("{}", status.message()))?.into_inner()?)
    })
    .await
}

async fn ask<T>(node: &Node, call: impl Future<Output = Result<T>>) -> Check<T> {
    let answer = timeout(CALL_PATIENCE, call).await.unwrap_or_else(|late| Err(late.into()));
    answer.map_err(|error| Obstacle(node.clone(), format!("does not answer: {error}")))
}

/// Repeats `check` until it passes, one of `watched` exits, or time runs out. Only the last gives
/// a retryable error.
fn wait<F: Future<Output = Check>>(
    cluster: &Cluster,
    watched: &[Node],
    check: impl Fn() -> F + Sync,
) -> Result<()> {
    let nodes = cluster.nodes().len() as u32;
    let patience = PATIENCE + PATIENCE_PER_NODE * nodes;
    let deadline = Instant::now() + patience;
    let blame = |node: &Node, what: &str| {
        let (log, tail) = (cluster.log_file(node), cluster.folder.log_tail(node));
        format!("{} {what}. The end of {}:\n{tail}", node.name, log.display())
    };
    block_on(|| async {
        loop {
            let outcome = check().await;
            if let Some(node) = watched.iter().find(|node| cluster.pid(node).is_none()) {
                bail!(blame(node, "exited while the cluster was starting"));
            }
            let Err(Obstacle(node, why)) = outcome else { return Ok(()) };
            if Instant::now() > deadline {
                let why = format!("it does not serve after {patience:.0?}: {}", blame(&node, &why));
                bail!(ErrorKind::TryAgain.because(why));
            }
            // A check costs more the more nodes there are.
            tokio::time::sleep(Duration::from_millis(10 + u64::from(nodes) / 4)).await;
        }
    })
}

/// Runs on a thread of its own, because the caller's may be inside a runtime already.
fn block_on<T: Send, F: Future<Output = Result<T>>>(work: impl FnOnce() -> F + Send) -> Result<T> {
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work())
        });
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
