//! Starts coordinators, does things to them, and writes and reads through them.

use std::{
    fs,
    net::SocketAddrV4,
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::Duration,
};

use regrow_coordinator::{Config, Tuning};
use regrow_core::{ByteCount, ByteRate, Recipe, Request, RequestToken, Response, Settings};
use regrow_proto::{
    Token,
    admin::{AdminAnswer, AdminRequest, CoordinatorStatus},
    control::{self, Answer, CoordinatorClient},
};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::{sync::watch, time::Instant};

use crate::network::{self, Cut};

/// Every coordinator of a cluster of three.
pub(crate) const ALL: &[usize] = &[0, 1, 2];
const SETUP_VARIABLE: &str = "REGROW_TEST_COORDINATOR";
/// For what must happen. Generous, since tests assert no speeds.
const DEADLINE: Duration = Duration::from_secs(90);
/// For what must not happen: several times as long as an election takes.
pub(crate) const WATCH_TIME: Duration = Duration::from_secs(6);

/// Not a test: what this binary does when a test starts it as a coordinator.
#[test]
#[ignore = "the body of the processes that other tests start"]
fn coordinator_process() {
    let Ok(setup) = std::env::var(SETUP_VARIABLE) else { return };
    let (config, log_retention): (Config, _) = serde_json::from_str(&setup).unwrap();
    network::call_from(*config.listen.parse::<SocketAddrV4>().unwrap().ip());
    let filter = std::env::var("RUST_LOG").unwrap_or_else(|_| "regrow=info,error".to_owned());
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).init();
    // The pipe closes when the test's process ends, however it ends.
    std::thread::spawn(|| {
        _ = std::io::stdin().read_line(&mut String::new());
        std::process::exit(0);
    });
    let tuning = Tuning { log_retention, ..Tuning::default() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime
        .unwrap()
        .block_on(regrow_coordinator::run_tuned(config, Default::default(), tuning))
        .unwrap();
}

pub(crate) struct Cluster {
    pub(crate) configs: Vec<Config>,
    pub(crate) token: Token,
    pub(crate) log_retention: ByteCount,
    processes: Vec<Option<Child>>,
    cut: watch::Sender<Cut>,
    dir: TempDir,
}

impl Cluster {
    /// Sets up `count` coordinators and starts none.
    pub(crate) async fn prepare(count: usize) -> Self {
        let (dir, token) = (TempDir::new().unwrap(), Token::generate());
        token.write(&dir.path().join("token")).unwrap();
        let cut = watch::Sender::new(Cut::Nobody);
        // Loopback addresses of its own, so that no port can be taken while a process is down.
        let (high, low) = (rand::random_range(1..=254), rand::random::<u8>());
        let mut configs = Vec::new();
        for index in 0..count {
            let listen = format!("127.{high}.{low}.{}:7471", index + 1);
            configs.push(Config {
                name: format!("c{index}"),
                rack: format!("rack{index}"),
                advertise: Some(network::proxy(index, listen.clone(), cut.subscribe()).await),
                listen,
                dir: dir.path().join(format!("c{index}")),
                token_file: dir.path().join("token"),
                tls: None,
                peers: Vec::new(),
                trace_file: None,
            });
        }
        let processes = configs.iter().map(|_| None).collect();
        Self { configs, token, log_retention: Tuning::default().log_retention, processes, cut, dir }
    }

    /// A serving cluster of `count` coordinators.
    pub(crate) async fn of(count: usize) -> Self {
        let mut cluster = Self::prepare(count).await;
        cluster.create(count).await;
        cluster
    }

    /// Starts the first `count` coordinators and makes a cluster of them.
    pub(crate) async fn create(&mut self, count: usize) {
        (0..count).for_each(|index| self.start(index));
        self.admin_done(0, self.creation(count)).await;
    }

    pub(crate) fn creation(&self, count: usize) -> AdminRequest {
        let settings = Settings {
            budget: Duration::from_secs(600),
            budget_slots: 4,
            durable_rate: ByteRate(100_000_000),
            worker_timeout: Settings::default_worker_timeout(),
        };
        let coordinators = (0..count).map(|index| self.address(index)).collect();
        AdminRequest::Create { coordinators, settings }
    }

    pub(crate) fn address(&self, index: usize) -> String {
        self.configs[index].advertise.clone().unwrap()
    }

    pub(crate) fn start(&mut self, index: usize) {
        assert!(self.processes[index].is_none());
        let setup = serde_json::to_string(&(&self.configs[index], self.log_retention)).unwrap();
        let log = fs::File::options().create(true).append(true).open(self.log_path(index));
        let child = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", "cluster::coordinator_process", "--ignored", "--nocapture"])
            .env(SETUP_VARIABLE, setup)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(log.unwrap())
            .spawn();
        self.processes[index] = Some(child.unwrap());
    }

    pub(crate) fn kill(&mut self, index: usize) {
        let mut child = self.processes[index].take().unwrap();
        assert_eq!(child.try_wait().unwrap(), None, "coordinator {index} had exited by itself");
        child.kill().unwrap();
        child.wait().unwrap();
    }

    pub(crate) fn pid(&self, index: usize) -> u32 {
        self.processes[index].as_ref().unwrap().id()
    }

    pub(crate) fn signal(&self, index: usize, signal: Signal) {
        kill_process(Pid::from_child(self.processes[index].as_ref().unwrap()), signal).unwrap();
    }

    /// Returns once the cut is in force.
    pub(crate) async fn cut_off(&self, index: usize) {
        self.cut.send_replace(Cut::Off(index));
        tokio::time::sleep(Duration::from_millis(50)).await;
    }

    /// Loses whatever a cut has held up, and heals it.
    pub(crate) async fn drop_connections(&self) {
        self.cut.send_replace(Cut::Connections);
        tokio::time::sleep(Duration::from_millis(50)).await;
        self.heal();
    }

    pub(crate) fn heal(&self) {
        self.cut.send_replace(Cut::Nobody);
    }

    pub(crate) fn empty_disk(&self, index: usize) {
        fs::remove_dir_all(&self.configs[index].dir).unwrap();
    }

    /// Restarts a coordinator, and copies its disk while it is down.
    pub(crate) async fn back_up(&mut self, index: usize) -> PathBuf {
        self.kill(index);
        let copy = self.dir.path().join(format!("copy-of-c{index}"));
        let copied = Command::new("cp").arg("-a").arg(&self.configs[index].dir).arg(&copy).status();
        assert!(copied.unwrap().success());
        self.start(index);
        self.caught_up(index).await;
        copy
    }

    pub(crate) fn restore(&self, index: usize, copy: PathBuf) {
        self.empty_disk(index);
        fs::rename(copy, &self.configs[index].dir).unwrap();
    }

    fn log_path(&self, index: usize) -> PathBuf {
        self.dir.path().join(format!("c{index}.log"))
    }

    pub(crate) fn log(&self, index: usize) -> String {
        fs::read_to_string(self.log_path(index)).unwrap_or_default()
    }

    pub(crate) fn client(&self, index: usize) -> CoordinatorClient {
        control::connect(&self.configs[index].listen, &self.token, None).unwrap()
    }

    pub(crate) async fn admin(&self, index: usize, request: AdminRequest) -> AdminAnswer {
        eventually("an answer", async || self.client(index).admin(request.clone()).await.ok())
            .await
            .into_inner()
    }

    /// Retries an operator's command until it is done.
    pub(crate) async fn admin_done(
        &self,
        index: usize,
        request: AdminRequest,
    ) -> CoordinatorStatus {
        let attempt = async || match self.admin(index, request.clone()).await {
            Err(error) if error.is_retryable() => None,
            answer => Some(answer.unwrap()),
        };
        eventually("a command to be done", attempt).await
    }

    pub(crate) async fn describe(&self, index: usize) -> CoordinatorStatus {
        self.admin(index, AdminRequest::Describe).await.unwrap()
    }

    pub(crate) async fn caught_up(&self, index: usize) {
        let check = async || self.describe(index).await.waiting_for.is_none().then_some(());
        eventually("a coordinator to catch up", check).await;
    }

    pub(crate) async fn waits_for(&self, index: usize, words: &str) {
        let check = async || self.describe(index).await.waiting_for?.contains(words).then_some(());
        eventually(&format!("coordinator {index} to wait for {words}"), check).await;
    }

    /// Which of `among` leads, once one does.
    pub(crate) async fn leader(&self, among: &[usize]) -> usize {
        let find = async || {
            for index in among {
                if self.describe(*index).await.is_leader {
                    return Some(*index);
                }
            }
            None
        };
        eventually("a leader", find).await
    }

    /// For a cluster of three that have all caught up: the leader, then the other two.
    pub(crate) async fn roles(&self) -> [usize; 3] {
        for index in 0..3 {
            self.caught_up(index).await;
        }
        let leader = self.leader(&[0, 1, 2]).await;
        [leader, (leader + 1) % 3, (leader + 2) % 3]
    }

    /// The answer of whichever of `among` gives one first.
    pub(crate) async fn call(&self, among: &[usize], request: Request) -> Answer {
        let attempt = async || {
            for index in among {
                if let Ok(answer) = self.client(*index).call(request.clone()).await {
                    return Some(answer.into_inner());
                }
            }
            None
        };
        eventually("a leader to answer", attempt).await
    }

    pub(crate) async fn write(&self, among: &[usize], name: &str) {
        self.call(among, write(name, 0)).await.unwrap();
    }

    pub(crate) async fn assert_has(&self, among: &[usize], name: &str) {
        match self.call(among, read(name)).await {
            Ok(Response::Recipe(info)) => assert_eq!(info.recipe.command[1], name),
            other => panic!("{name} was acknowledged, but reads as {other:?}"),
        }
    }

    /// Watches for a while that none of `among` answers a call.
    pub(crate) async fn assert_silent(&self, among: &[usize]) {
        let end = Instant::now() + WATCH_TIME;
        while Instant::now() < end {
            for index in among {
                let answer = self.client(*index).call(read("anything")).await;
                assert!(answer.is_err(), "coordinator {index} answered {answer:?}");
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for child in self.processes.iter_mut().flatten() {
            _ = child.kill();
            _ = child.wait();
        }
        if std::thread::panicking() {
            (0..self.configs.len()).for_each(|index| println!("== c{index}\n{}", self.log(index)));
        }
    }
}

/// A write of `name`, padded with about `padding` bytes that do not compress.
pub(crate) fn write(name: &str, padding: usize) -> Request {
    let mut command = vec!["/bin/echo".to_owned(), name.to_owned()];
    command.extend((0..padding / 32).map(|_| format!("{:032x}", rand::random::<u128>())));
    let recipe = Recipe { command, ..Recipe::default() };
    Request::AddRecipe { token: RequestToken(rand::random()), name: name.to_owned(), recipe }
}

pub(crate) fn read(name: &str) -> Request {
    Request::ShowRecipe { name: name.to_owned() }
}

pub(crate) async fn eventually<T>(what: &str, attempt: impl AsyncFn() -> Option<T>) -> T {
    let retries = async {
        loop {
            if let Some(value) = attempt().await {
                return value;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let outcome = tokio::time::timeout(DEADLINE, retries).await;
    outcome.unwrap_or_else(|_| panic!("gave up waiting for {what}"))
}
