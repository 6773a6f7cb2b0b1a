//! A leader that does nothing by itself but answer heartbeats and say where programs are.

use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use regrow_core::{
    ByteCount, ClusterId, Command, Epoch, ErrorKind, FilePath, FileRef, Hello, Located, Outcome,
    Report, Request, Response, Source, TaskSpec,
};
use regrow_proto::{
    Token,
    admin::{AdminAnswer, AdminRequest},
    control::{Answer, Commands, Coordinator, CoordinatorServer, Reports, Require},
};
use tokio::{net::TcpListener, sync::mpsc};
use tokio_stream::wrappers::{TcpListenerStream, UnboundedReceiverStream};
use tonic::{Status, Streaming, service::interceptor::InterceptedService, transport::Server};

use crate::rig::soon;

pub(crate) const CLUSTER: ClusterId = ClusterId(1);
const HEARTBEAT: Duration = Duration::from_millis(50);

pub(crate) struct Leader {
    pub(crate) address: String,
    pub(crate) files: Arc<Mutex<HashMap<FilePath, Source>>>,
    sessions: mpsc::UnboundedReceiver<Session>,
}

struct Service {
    files: Arc<Mutex<HashMap<FilePath, Source>>>,
    sessions: mpsc::UnboundedSender<Session>,
}

/// The leader's end of a session. Dropping it ends the session.
pub(crate) struct Session {
    pub(crate) hello: Hello,
    pub(crate) is_silent: Arc<AtomicBool>,
    commands: mpsc::UnboundedSender<Commands>,
    reports: mpsc::UnboundedReceiver<Report>,
    /// Reports that have come and that no test has asked for, heartbeats aside.
    pub(crate) unclaimed: VecDeque<Report>,
}

impl Leader {
    pub(crate) async fn start(token: &Token) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (opened, sessions) = mpsc::unbounded_channel();
        let files = Arc::<Mutex<_>>::default();
        let service = CoordinatorServer::new(Service { files: files.clone(), sessions: opened });
        let service = InterceptedService::new(service, Require(token.clone()));
        let callers = TcpListenerStream::new(listener)
            .inspect(|socket| socket.as_ref().unwrap().set_nodelay(true).unwrap());
        tokio::spawn(Server::builder().serve_with_incoming(service, callers));
        Self { address, files, sessions }
    }

    pub(crate) async fn next_session(&mut self) -> Session {
        soon(self.sessions.recv()).await.unwrap()
    }
}

#[tonic::async_trait]
impl Coordinator for Service {
    type SessionStream = BoxStream<'static, Result<Commands, Status>>;

    async fn call(&self, call: tonic::Request<Request>) -> Result<tonic::Response<Answer>, Status> {
        let path = match call.into_inner() {
            Request::Open { path, .. } => path,
            Request::ShowStorage => return Ok(Ok(Response::Storage(None)).into()),
            Request::ClaimStorage { mark, .. } => {
                return Ok(Ok(Response::Storage(Some(mark))).into());
            }
            _ => return Err(Status::unimplemented("it is not scripted")),
        };
        let source = self.files.lock().get(&path).cloned();
        let located = source.map(|source| Response::Located(Located { source, relay: None }));
        Ok(located.ok_or_else(|| ErrorKind::NotFound.because(format!("no {path}"))).into())
    }

    async fn session(
        &self,
        call: tonic::Request<Streaming<Reports>>,
    ) -> Result<tonic::Response<Self::SessionStream>, Status> {
        let mut incoming = call.into_inner();
        let first = incoming.message().await?;
        let Some([Report::Hello(hello)]) = first.as_deref() else {
            panic!("a session starts with a hello alone");
        };
        let ((commands, outgoing), (forward, reports)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let is_silent = Arc::new(AtomicBool::new(false));
        let (answers, silent) = (commands.downgrade(), is_silent.clone());
        tokio::spawn(async move {
            while let Ok(Some(batch)) = incoming.message().await {
                for report in batch {
                    if matches!(report, Report::Alive { .. }) && !silent.load(Ordering::SeqCst) {
                        answers.upgrade().map(|answers| answers.send(vec![Command::Alive]));
                    }
                    let _ = forward.send(match report {
                        Report::Memory { used } => Report::Alive { memory_used: used },
                        // Every session starts with it, so it is nothing that a test left behind.
                        Report::Addresses(_) => continue,
                        report => report,
                    });
                }
            }
        });
        let unclaimed = VecDeque::new();
        let _ = self.sessions.send(Session {
            hello: *hello.clone(),
            is_silent,
            commands,
            reports,
            unclaimed,
        });
        Ok(UnboundedReceiverStream::new(outgoing).map(Ok).boxed().into())
    }

    async fn admin(
        &self,
        _: tonic::Request<AdminRequest>,
    ) -> Result<tonic::Response<AdminAnswer>, Status> {
        Err(Status::unimplemented("not scripted"))
    }
}

impl Session {
    pub(crate) fn send(&self, commands: impl IntoIterator<Item = Command>) {
        self.commands.send(commands.into_iter().collect()).unwrap();
    }

    /// Gives the inventory, or `None` if the worker ends the session.
    pub(crate) async fn welcome(&mut self, cluster: ClusterId, epoch: u64) -> Option<Vec<FileRef>> {
        self.send([Command::Welcome { cluster, epoch: Epoch(epoch), heartbeat: HEARTBEAT }]);
        let mut inventory = Vec::new();
        loop {
            match soon(self.reports.recv()).await? {
                Report::Gained(files) => inventory.extend(files),
                Report::InventoryDone => return Some(inventory),
                other => panic!("{other:?} came before the inventory was done"),
            }
        }
    }

    /// Takes the first report that `pick` wants, and leaves the others for later.
    pub(crate) async fn claim<T>(&mut self, pick: impl Fn(&Report) -> Option<T>) -> T {
        if let Some(at) = self.unclaimed.iter().position(|report| pick(report).is_some()) {
            return pick(&self.unclaimed.remove(at).unwrap()).unwrap();
        }
        soon(async {
            loop {
                let report = self.reports.recv().await.expect("the worker ended the session");
                match pick(&report) {
                    Some(picked) => return picked,
                    None if matches!(report, Report::Alive { .. }) => {}
                    None => self.unclaimed.push_back(report),
                }
            }
        })
        .await
    }

    pub(crate) fn start(&self, task: &TaskSpec) {
        self.send([Command::Run(Box::new(task.clone()))]);
    }

    pub(crate) async fn outcome(&mut self, task: &TaskSpec) -> Outcome {
        self.claim(|report| match report {
            Report::Finished(result) if result.attempt == task.attempt => {
                Some(result.outcome.clone())
            }
            _ => None,
        })
        .await
    }

    pub(crate) async fn run(&mut self, task: &TaskSpec) -> Outcome {
        self.start(task);
        self.outcome(task).await
    }

    /// Waits for a task that must succeed, and settles it.
    pub(crate) async fn outputs(&mut self, task: &TaskSpec) -> Vec<Source> {
        let outcome = self.outcome(task).await;
        let Outcome::Succeeded(success) = outcome else { panic!("{outcome:?}") };
        self.send([Command::Settle(vec![task.attempt.id])]);
        let source = |(content, output)| Source {
            file: FileRef { id: task.attempt.task.output(output), content },
            holders: vec![self.hello.worker.peer.clone()],
            checkpoint: None,
        };
        success.outputs.into_iter().zip(0..).map(source).collect()
    }

    /// Runs a task that must succeed, and gives its first output.
    pub(crate) async fn make(&mut self, task: &TaskSpec) -> Source {
        self.start(task);
        self.outputs(task).await.remove(0)
    }

    pub(crate) async fn until_memory_used(&mut self, is_awaited: impl Fn(ByteCount) -> bool) {
        while let Ok(report) = self.reports.try_recv() {
            self.unclaimed.extend((!matches!(report, Report::Alive { .. })).then_some(report));
        }
        self.claim(|report| match report {
            Report::Alive { memory_used } => is_awaited(*memory_used).then_some(()),
            _ => None,
        })
        .await;
    }

    pub(crate) async fn shortage(&mut self) -> ByteCount {
        self.claim(|report| match report {
            Report::Short { wanted, .. } => Some(*wanted),
            _ => None,
        })
        .await
    }
}
