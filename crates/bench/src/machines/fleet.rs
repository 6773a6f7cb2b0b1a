//! The driver's ends of the tethers: a cluster on other machines, for one run.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use regrow::local::{Node, Options, Role};
use regrow_client::Client;
use regrow_core::ByteRate;
use regrow_proto::Token;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader, Lines, Take},
    net::{
        TcpListener,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    process::Command,
    task::JoinHandle,
    time::{timeout, timeout_at},
};

use super::{
    layout::{Layout, listen_address},
    tether::Sample,
};
use crate::{
    cluster::{Nodes, Testbed},
    machine,
    processes::until,
    workload::Plan,
};

const GATHER_PATIENCE: Duration = Duration::from_secs(300);
const PATIENCE: Duration = Duration::from_secs(60);
/// A day's samples.
const LINE_BYTES_MAX: u64 = 64 << 20;

type Incoming = Lines<BufReader<Take<OwnedReadHalf>>>;

/// Dropping it kills every node.
pub(super) struct Fleet<'a> {
    layout: &'a Layout,
    token: Token,
    members: Vec<Member>,
}

struct Member {
    node: Node,
    /// Its node lives until this end is closed. The task ends when the tether has closed the other.
    line: Mutex<Option<(OwnedWriteHalf, JoinHandle<()>)>>,
    samples: Arc<Mutex<Vec<(Instant, Sample)>>>,
}

/// What one machine used, on average, while the clock ran and its node lived.
pub(super) struct Load {
    pub(super) role: Role,
    pub(super) cores: usize,
    pub(super) cores_busy: f64,
    pub(super) received: ByteRate,
    pub(super) sent: ByteRate,
}

impl<'a> Fleet<'a> {
    /// Listens only until every node is there, so that one which is killed stays dead.
    pub(super) async fn gather(layout: &'a Layout, options: &Options) -> Result<Self> {
        let token = Token::read(&layout.token_file).context("cannot read the token file")?;
        let listener = TcpListener::bind(listen_address(&layout.driver)).await;
        let listener = listener.with_context(|| format!("cannot listen on {}", layout.driver))?;
        let mut absent: BTreeMap<_, _> =
            layout.nodes(options).into_iter().map(|node| (node.name.clone(), node)).collect();
        let (deadline, mut members) = (Instant::now() + GATHER_PATIENCE, Vec::new());
        while !absent.is_empty() {
            let caller = timeout_at(deadline.into(), async {
                let (incoming, outgoing) = listener.accept().await?.0.into_split();
                let mut incoming = BufReader::new(incoming.take(LINE_BYTES_MAX)).lines();
                anyhow::Ok((incoming.next_line().await.ok().flatten(), incoming, outgoing))
            });
            let (name, incoming, outgoing) = caller.await.with_context(|| {
                format!("{:?} did not come: see `machines commands`", absent.keys())
            })??;
            let node = name.and_then(|name| absent.remove(&name));
            members.extend(node.map(|node| Member::new(node, incoming, outgoing)));
        }
        Ok(Self { layout, token, members })
    }

    /// Creates the cluster, and gives it the stored files.
    pub(super) async fn load(self, plan: &Plan, options: &Options) -> Result<Testbed<Self>> {
        let init = Command::new(machine::program_beside_this_one("regrow")?)
            .args(["init", "--coordinators", &self.layout.coordinators.join(",")])
            .args(["--budget", &format!("{}us", options.budget.as_micros())])
            .args(["--budget-slots", &options.settings().budget_slots.to_string()])
            .args(["--durable-rate", &format!("{}B/s", options.durable_rate.0)])
            .arg("--token-file")
            .arg(&self.layout.token_file)
            .kill_on_drop(true)
            .output()
            .await?;
        let complaint = String::from_utf8_lossy(&init.stderr);
        ensure!(init.status.success(), "cannot create the cluster: {complaint}");
        let client = Client::new(self.layout.leaders(), self.token.clone(), None);
        let all_are_up = async || {
            Ok(client.status().await?.workers.iter().filter(|it| it.up).count() == plan.slots)
        };
        until("the workers to join", PATIENCE, all_are_up).await?;
        Testbed::load(self, client, plan).await
    }

    pub(super) fn loads(&self, start: Instant, end: Instant) -> Vec<Load> {
        self.members.iter().filter_map(|member| member.load(start, end)).collect()
    }

    /// Returns once all are dead, so that the next run's nodes meet none of these.
    pub(super) async fn disband(&self) -> Result<()> {
        self.kill(|_| true).await.map(drop)
    }

    async fn kill(&self, is_victim: impl Fn(&Node) -> bool) -> Result<Vec<String>> {
        let victims = self.members.iter().filter(|member| is_victim(&member.node));
        try_join_all(victims.map(Member::kill)).await
    }
}

impl Nodes for Fleet<'_> {
    async fn kill_rack(&self, rack: &str) -> Result<Vec<String>> {
        self.kill(|node| node.role == Role::Worker && node.rack == rack).await
    }

    async fn depose(&self) -> Result<(String, Token)> {
        self.kill(|node| node.role == Role::Coordinator).await?;
        Ok((listen_address(&self.layout.rival), self.token.clone()))
    }
}

impl Member {
    fn new(node: Node, mut incoming: Incoming, outgoing: OwnedWriteHalf) -> Self {
        let samples = Arc::new(Mutex::new(Vec::new()));
        let heard = samples.clone();
        let listener = tokio::spawn(async move {
            while let Ok(Some(line)) = incoming.next_line().await {
                heard.lock().extend(serde_json::from_str(&line).map(|it| (Instant::now(), it)));
            }
        });
        Self { node, line: Mutex::new(Some((outgoing, listener))), samples }
    }

    async fn kill(&self) -> Result<String> {
        let (name, line) = (self.node.name.clone(), self.line.lock().take());
        if let Some((outgoing, listener)) = line {
            ensure!(!listener.is_finished(), "{name} died by itself: see its machine's output");
            drop(outgoing);
            timeout(PATIENCE, listener).await.with_context(|| format!("{name} did not die"))??;
        }
        Ok(name)
    }

    fn load(&self, start: Instant, end: Instant) -> Option<Load> {
        let samples = self.samples.lock();
        let mut within = samples.iter().filter(|(at, _)| (start..end).contains(at));
        let (&(from, first), &(to, last)) = (within.next()?, within.next_back()?);
        Some(Load {
            role: self.node.role,
            cores: last.cores,
            cores_busy: last.cpu.since(first.cpu).busy_share() * last.cores as f64,
            received: ByteRate::of(last.received.saturating_sub(first.received), to - from),
            sent: ByteRate::of(last.sent.saturating_sub(first.sent), to - from),
        })
    }
}
