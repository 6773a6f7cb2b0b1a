//! Damaged messages between coordinators, sent to real ones with the right token.
//!
//! The messages' types are private to the coordinator, so none is made up. Three coordinators talk
//! through relays, which copy what passes and can damage it.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::process::ExitStatusExt,
    process::Stdio,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom},
};
use regrow_core::{ByteRate, Recipe, Request, RequestToken, Settings};
use regrow_proto::{
    Token,
    admin::AdminRequest,
    codec::Postcard,
    control::{self, CoordinatorClient},
};
use serde::{Serialize, Serializer, ser::SerializeTuple};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    process::{Child, Command},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::arbitrary::mutate;

const METHODS: &[&str] =
    &["Append", "Vote", "PreVote", "Transfer", "Snapshot", "Survey", "Vouch", "Enlist", "Force"];
const COPIES_MAX: usize = 4096;
const CALLS_TO_STRANGER: usize = 2000;
const START_DEADLINE: Duration = Duration::from_secs(60);
const CALL_DEADLINE: Duration = Duration::from_millis(200);
/// Longer than an election takes.
const SPELL: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const DAMAGE_RARITY: u32 = 10;

const HTTP2_PREFACE_BYTES: usize = 24;
const HTTP2_HEADER_BYTES: usize = 9;
const HTTP2_DATA_KIND: u8 = 0;
const HTTP2_PAYLOAD_BYTES_MAX: usize = 16 << 10;
const GRPC_HEADER_BYTES: usize = 5;
pub(super) const CHECKSUM_BYTES: usize = 16;

/// Where a coordinator crashed, and what it said.
pub(super) type Crash = (String, String);

/// One cluster's messages go, damaged, to every method of a coordinator of another. Their checksums
/// are made to fit, so it parses each in full, but it has no reason to believe any.
pub(super) async fn strangers(random: &mut SmallRng) -> Result<Option<Crash>> {
    let mut cluster = Cluster::start(3, random).await?;
    cluster.restart_empty(0).await?;
    cluster.write(SPELL).await;
    // Heartbeats far outnumber the rest, so a length is drawn first.
    let mut by_length = BTreeMap::<usize, Vec<Vec<u8>>>::new();
    for copy in std::mem::take(&mut cluster.tap.lock().copies) {
        by_length.entry(copy.len()).or_default().push(copy);
    }

    let mut stranger = Cluster::start(1, random).await?;
    let channel = control::channel(&stranger.nodes[0].listen, &stranger.token, None)?;
    let mut caller = tonic::client::Grpc::new(channel);
    let mut refused = 0;
    for (_, method) in (0..CALLS_TO_STRANGER).zip(METHODS.iter().cycle()) {
        let alike = by_length.values().choose(random).context("the relays saw no message")?;
        let mut body = alike.choose(random).cloned().unwrap_or_default();
        body.truncate(body.len().saturating_sub(CHECKSUM_BYTES));
        mutate(random, &mut body);
        let (route, codec) = (format!("/regrow.Peer/{method}").parse()?, Postcard::default());
        caller.ready().await?;
        let call = caller.unary::<_, (), _>(tonic::Request::new(Raw(body)), route, codec);
        if let Ok(Err(status)) = timeout(CALL_DEADLINE, call).await {
            refused += usize::from(status.code() == tonic::Code::FailedPrecondition);
        }
    }
    let crash = stranger.crash()?;
    anyhow::ensure!(crash.is_some() || refused > 0, "no message got past the parser");
    Ok(crash)
}

/// A cluster's own calls and answers are damaged on their way, through an election and a catch-up.
/// Raft would believe those that still parse.
pub(super) async fn members(random: &mut SmallRng) -> Result<Option<Crash>> {
    let mut cluster = Cluster::start(3, random).await?;
    cluster.tap.lock().is_damaging = true;
    cluster.write(SPELL).await;
    if let Some(crash) = cluster.crash()? {
        return Ok(Some(crash));
    }
    cluster.restart_empty(random.random_range(0..3)).await?;
    cluster.write(SPELL).await;
    cluster.crash()
}

/// Bytes that are sent as they are.
pub(super) struct Raw(pub(super) Vec<u8>);

impl Serialize for Raw {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| bytes.serialize_element(byte))?;
        bytes.end()
    }
}

/// What all of a cluster's relays share.
struct Tap {
    random: SmallRng,
    is_damaging: bool,
    copies: Vec<Vec<u8>>,
}

struct Cluster {
    nodes: Vec<Node>,
    token: Token,
    tap: Arc<Mutex<Tap>>,
    _relays: JoinSet<io::Result<()>>,
    dir: TempDir,
}

struct Node {
    listen: String,
    advertise: String,
    client: CoordinatorClient,
    process: Option<Child>,
}

impl Cluster {
    async fn start(count: usize, random: &mut SmallRng) -> Result<Self> {
        let (dir, token) = (TempDir::new()?, Token::generate());
        token.write(&dir.path().join("token"))?;
        let random = SmallRng::from_rng(random);
        let tap = Arc::new(Mutex::new(Tap { random, is_damaging: false, copies: Vec::new() }));
        let (mut nodes, mut relays) = (Vec::new(), JoinSet::new());
        // Loopback addresses of its own, so that no port can be taken while a process is down.
        let (high, low) = (rand::random_range(1..=254), rand::random::<u8>());
        for number in 1..=count {
            let [listen, advertise] =
                [7471, 7472].map(|it| format!("127.{high}.{low}.{number}:{it}"));
            relays.spawn(serve(TcpListener::bind(&advertise).await?, listen.clone(), tap.clone()));
            let client = control::connect(&listen, &token, None)?;
            nodes.push(Node { listen, advertise, client, process: None });
        }
        let mut cluster = Self { nodes, token, tap, _relays: relays, dir };
        (0..count).try_for_each(|index| cluster.spawn(index))?;
        timeout(START_DEADLINE, cluster.create()).await.context("the cluster did not start")?;
        Ok(cluster)
    }

    fn spawn(&mut self, index: usize) -> Result<()> {
        let (node, name) = (&mut self.nodes[index], index.to_string());
        let log = File::options().create(true).append(true).open(self.dir.path().join("log"))?;
        let binary = std::env::current_exe()?.with_file_name("regrow");
        let process = Command::new(&binary)
            .args(["coordinator", "--name", &name, "--dir", &name, "--token-file", "token"])
            .args(["--listen", &node.listen, "--advertise", &node.advertise])
            .current_dir(&self.dir)
            .stdout(Stdio::null())
            .stderr(log)
            .kill_on_drop(true)
            .spawn();
        node.process = Some(process.with_context(|| format!("cannot run {}", binary.display()))?);
        Ok(())
    }

    async fn create(&mut self) {
        let settings = Settings {
            budget: Duration::from_secs(600),
            budget_slots: 1,
            durable_rate: ByteRate(1 << 20),
            worker_timeout: Settings::default_worker_timeout(),
        };
        let coordinators = self.nodes.iter().map(|node| node.advertise.clone()).collect();
        let request = AdminRequest::Create { coordinators, settings };
        let client = &mut self.nodes[0].client;
        while !client.admin(request.clone()).await.is_ok_and(|answer| answer.get_ref().is_ok()) {
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn restart_empty(&mut self, index: usize) -> Result<()> {
        if let Some(mut process) = self.nodes[index].process.take() {
            process.kill().await?;
        }
        fs::remove_dir_all(self.dir.path().join(index.to_string()))?;
        self.spawn(index)
    }

    /// Keeps entries flowing, whoever leads.
    async fn write(&self, duration: Duration) {
        let writes = async {
            for node in self.nodes.iter().cycle() {
                let recipe = Recipe { command: vec!["/bin/true".into()], ..Recipe::default() };
                let token = RequestToken(rand::random());
                let request = Request::AddRecipe { token, name: format!("r{}", token.0), recipe };
                let _ = timeout(CALL_DEADLINE, node.client.clone().call(request)).await;
                sleep(POLL_INTERVAL).await;
            }
        };
        let _ = timeout(duration, writes).await;
    }

    /// The first panic, or else a death by a signal, as when an allocation fails.
    fn crash(&mut self) -> Result<Option<Crash>> {
        let log = fs::read(self.dir.path().join("log"))?;
        if let Some((_, panic)) = String::from_utf8_lossy(&log).split_once("panicked at ") {
            let mut lines = panic.lines().map(str::to_owned);
            return Ok(Some((lines.next().unwrap_or_default(), lines.next().unwrap_or_default())));
        }
        for process in self.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
            if let Some(signal) = process.try_wait()?.and_then(|status| status.signal()) {
                return Ok(Some((format!("signal {signal}"), "a coordinator died".to_owned())));
            }
        }
        Ok(None)
    }
}

async fn serve(listener: TcpListener, target: String, tap: Arc<Mutex<Tap>>) -> io::Result<()> {
    let mut connections = JoinSet::new();
    loop {
        let (caller, _) = listener.accept().await?;
        connections.spawn(relay(caller, target.clone(), tap.clone()));
    }
}

async fn relay(mut caller: TcpStream, target: String, tap: Arc<Mutex<Tap>>) -> io::Result<()> {
    let mut node = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    node.set_nodelay(true)?;
    let mut preface = [0; HTTP2_PREFACE_BYTES];
    caller.read_exact(&mut preface).await?;
    node.write_all(&preface).await?;
    let ((from_caller, to_caller), (from_node, to_node)) = (caller.split(), node.split());
    tokio::try_join!(pump(from_caller, to_node, &tap), pump(from_node, to_caller, &tap)).map(drop)
}

/// Passes on HTTP/2 frames. A damaged message gets lengths that fit, so that it reaches the parser.
async fn pump(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, tap: &Mutex<Tap>) -> io::Result<()> {
    loop {
        let mut header = [0; HTTP2_HEADER_BYTES];
        from.read_exact(&mut header).await?;
        let mut payload =
            vec![0; u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize];
        from.read_exact(&mut payload).await?;
        let body = payload.get(GRPC_HEADER_BYTES..).filter(|_| header[3] == HTTP2_DATA_KIND);
        if let Some(body) = body.filter(|body| grpc_message(body) == payload) {
            payload = grpc_message(&tap.lock().pass(body.to_vec()));
        }
        header[..3].copy_from_slice(&(payload.len() as u32).to_be_bytes()[1..]);
        to.write_all(&[&header[..], &payload].concat()).await?;
    }
}

fn grpc_message(body: &[u8]) -> Vec<u8> {
    [&[0][..], &(body.len() as u32).to_be_bytes(), body].concat()
}

impl Tap {
    fn pass(&mut self, mut body: Vec<u8>) -> Vec<u8> {
        if self.copies.len() < COPIES_MAX {
            self.copies.push(body.clone());
        }
        if self.is_damaging && self.random.random_ratio(1, DAMAGE_RARITY) {
            mutate(&mut self.random, &mut body);
            body.truncate(HTTP2_PAYLOAD_BYTES_MAX - GRPC_HEADER_BYTES);
        }
        body
    }
}
