//! Starts workers, and makes the tasks and files that tests give them.

use std::{
    ffi::{CStr, c_char, c_int},
    os::unix::process::CommandExt,
    process::{Child, Command, ExitStatus},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use regrow_client::data::Connections;
use regrow_core::{
    AttemptId, AttemptKey, ByteCount, ByteRate, Epoch, FileId, FileRef, Input, Limits, ObjectId,
    Peer, Purpose, Recipe, Seed, Source, StageId, TaskId, TaskSpec, UploadTicket,
};
use regrow_durable::{Target, service};
use regrow_proto::Token;
use regrow_worker::Config;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::leader::{CLUSTER, Leader, Session};

const WORKER_NAME: &CStr = c"regrow-test-worker";
const CONFIG_VARIABLE: &str = "REGROW_TEST_WORKER";

/// A worker needs a process with one thread, so this executable becomes one before `main`.
#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn(c_int, *const *const c_char) = become_worker_if_asked;

extern "C" fn become_worker_if_asked(_: c_int, arguments: *const *const c_char) {
    // SAFETY: glibc passes `argv`, and a test always has a name.
    if unsafe { CStr::from_ptr(*arguments) } == WORKER_NAME {
        let config = serde_json::from_str(&std::env::var(CONFIG_VARIABLE).unwrap()).unwrap();
        let result = regrow_worker::run(config, Default::default())
            .inspect_err(|error| eprintln!("{error:#}"));
        std::process::exit(result.is_err().into());
    }
}

/// Fails a test that would hang.
pub(crate) async fn soon<T>(wait: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), wait).await.expect("it did not happen in time")
}

pub(crate) async fn until(is_true: impl Fn() -> bool) {
    soon(async {
        while !is_true() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

fn next_number() -> u64 {
    static NUMBERS: AtomicU64 = AtomicU64::new(1);
    NUMBERS.fetch_add(1, Ordering::Relaxed)
}

pub(crate) struct Rig {
    pub(crate) workers: Vec<Process>,
    pub(crate) leader: Leader,
    pub(crate) connections: Connections,
    pub(crate) token: Token,
    durable: Target,
    pub(crate) dir: TempDir,
}

pub(crate) struct Process(Child);

impl Process {
    pub(crate) fn start(config: &Config) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg0(WORKER_NAME.to_str().unwrap());
        Self(command.env(CONFIG_VARIABLE, serde_json::to_string(config).unwrap()).spawn().unwrap())
    }

    pub(crate) fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    pub(crate) async fn exit(&mut self) -> ExitStatus {
        let child = std::cell::RefCell::new(&mut self.0);
        until(|| child.borrow_mut().try_wait().unwrap().is_some()).await;
        self.0.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Rig {
    pub(crate) async fn new() -> Self {
        let (dir, token) = (TempDir::new().unwrap(), Token::generate());
        token.write(&dir.path().join("token")).unwrap();
        let config = service::Config {
            name: "durable".to_owned(),
            listen: Config::default_listen(),
            dir: dir.path().join("durable"),
            rate: ByteRate(1 << 30),
            token_file: dir.path().join("token"),
            tls: None,
        };
        let service = service::Service::bind(&config).await.unwrap();
        let durable = Target::bundled(service.address().to_string());
        tokio::spawn(service.serve());
        let (leader, connections) =
            (Leader::start(&token).await, Connections::new(token.clone(), None));
        Self { workers: Vec::new(), leader, connections, token, durable, dir }
    }

    pub(crate) fn config(&self, memory_mib: u64) -> Config {
        let name = format!("worker-{}", next_number());
        Config {
            dir: self.dir.path().join(&name),
            name,
            rack: Config::default_rack(),
            listen: Config::default_listen(),
            advertise: None,
            token_file: self.dir.path().join("token"),
            tls: None,
            coordinators: vec![self.leader.address.clone()],
            memory: ByteCount::mib(memory_mib),
            slots: 1,
            durable: self.durable.clone(),
            runtime: Vec::new(),
            trace_file: Some(self.dir.path().join("trace")),
        }
    }

    pub(crate) async fn worker(&mut self, memory_mib: u64) -> Session {
        self.worker_with(&self.config(memory_mib)).await
    }

    pub(crate) async fn worker_with(&mut self, config: &Config) -> Session {
        self.workers.push(Process::start(config));
        let mut session = self.leader.next_session().await;
        assert_eq!(session.welcome(CLUSTER, 1).await, Some(Vec::new()));
        session
    }

    pub(crate) async fn put(&self, worker: &Session, bytes: &[u8], keep: bool) -> Source {
        let ticket = ticket(worker);
        let mut upload = self.connections.upload(&ticket, keep).await.unwrap();
        upload.write(bytes).await.unwrap();
        let (content, checkpoint) = upload.finish().await.unwrap();
        let file = FileRef { id: ticket.file, content };
        Source { file, holders: vec![ticket.worker], checkpoint: Some(checkpoint) }
    }

    pub(crate) async fn read_from(&self, peer: &Arc<Peer>, file: FileRef) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        let fetch = self.connections.fetch(peer, file, |_, chunk| {
            bytes.extend_from_slice(chunk);
            Ok(())
        });
        fetch.await.ok().map(|_| bytes)
    }

    pub(crate) async fn read(&self, source: &Source) -> Option<Vec<u8>> {
        self.read_from(&source.holders[0], source.file).await
    }

    pub(crate) fn trace(&self) -> Vec<serde_json::Value> {
        let text = std::fs::read_to_string(self.dir.path().join("trace")).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

pub(crate) fn object() -> ObjectId {
    ObjectId { epoch: Epoch(1), sequence: next_number() }
}

pub(crate) fn ticket(worker: &Session) -> UploadTicket {
    let file = FileId { stage: StageId(next_number()), task: 0, output: 0 };
    UploadTicket { file, object: object(), worker: worker.hello.worker.peer.clone() }
}

/// A task that runs `script` in a shell, reads these files without keeping them, and has one output.
/// It is not pinned, so its sleeps take real time.
pub(crate) fn shell(script: &str, inputs: &[&Source]) -> TaskSpec {
    let command = ["sh", "-c", script].map(String::from).to_vec();
    let input = |&source: &&Source| Input { source: source.clone(), keep: false };
    TaskSpec {
        attempt: AttemptKey {
            id: AttemptId { epoch: Epoch(1), sequence: next_number() },
            task: TaskId { stage: StageId(next_number()), index: 3 },
            purpose: Purpose::First,
        },
        recipe: Arc::new(Recipe { command, no_lineage: true, ..Recipe::default() }),
        arguments: Vec::new(),
        tasks: 5,
        inputs: vec![inputs.iter().map(input).collect()],
        outputs: 1,
        output_estimate: ByteCount::mib(1),
        seed: Seed(0),
        runtime: None,
        limits: Limits::default(),
        follows: None,
    }
}

/// A task that writes this many zeros, and whose estimate says so.
pub(crate) fn zeros(mib: u64) -> TaskSpec {
    let task = shell(&format!("head -c {mib}M /dev/zero > {{out}}"), &[]);
    TaskSpec { output_estimate: ByteCount::mib(mib), ..task }
}

pub(crate) fn random_bytes(size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    rand::fill(&mut bytes[..]);
    bytes
}
