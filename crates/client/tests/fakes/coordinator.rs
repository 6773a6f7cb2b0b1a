//! A coordinator that answers from a script, and records what it was asked.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use futures::stream::BoxStream;
use parking_lot::Mutex;
use regrow_core::Request;
use regrow_proto::{
    admin::{AdminAnswer, AdminRequest, CoordinatorStatus},
    control::{Answer, Commands, Coordinator, CoordinatorServer, Reports, Require},
};
use tokio::net::TcpListener;
use tokio_stream::wrappers::TcpListenerStream;
use tonic::{Status, Streaming};

use crate::TOKEN;

/// `None` holds the call for ever.
type Outcome = Option<Result<Answer, Status>>;
type Script = Box<dyn FnMut(&Request) -> Outcome + Send>;

#[derive(Clone)]
pub(crate) struct FakeCoordinator {
    pub(crate) address: String,
    pub(crate) claims_to_lead: Arc<AtomicBool>,
    requests: Arc<Mutex<Vec<Request>>>,
    script: Arc<Mutex<Script>>,
}

impl FakeCoordinator {
    pub(crate) async fn leader(
        mut script: impl FnMut(&Request) -> Answer + Send + 'static,
    ) -> Self {
        let leader = Self::scripted(move |request| Some(Ok(script(request)))).await;
        leader.claims_to_lead.store(true, Ordering::SeqCst);
        leader
    }

    pub(crate) async fn scripted(script: impl FnMut(&Request) -> Outcome + Send + 'static) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let fake = Self {
            address: listener.local_addr().unwrap().to_string(),
            claims_to_lead: Arc::default(),
            requests: Arc::default(),
            script: Arc::new(Mutex::new(Box::new(script))),
        };
        let service = CoordinatorServer::with_interceptor(fake.clone(), Require(TOKEN.clone()));
        let server = tonic::transport::Server::builder().add_service(service);
        tokio::spawn(server.serve_with_incoming(TcpListenerStream::new(listener)));
        fake
    }

    pub(crate) fn requests(&self) -> Vec<Request> {
        self.requests.lock().clone()
    }
}

#[tonic::async_trait]
impl Coordinator for FakeCoordinator {
    type SessionStream = BoxStream<'static, Result<Commands, Status>>;

    async fn call(
        &self,
        request: tonic::Request<Request>,
    ) -> Result<tonic::Response<Answer>, Status> {
        self.requests.lock().push(request.get_ref().clone());
        let outcome = self.script.lock()(request.get_ref());
        match outcome {
            Some(outcome) => outcome.map(tonic::Response::new),
            None => std::future::pending().await,
        }
    }

    async fn session(
        &self,
        _: tonic::Request<Streaming<Reports>>,
    ) -> Result<tonic::Response<Self::SessionStream>, Status> {
        Err(Status::unimplemented("clients have no sessions"))
    }

    async fn admin(
        &self,
        _: tonic::Request<AdminRequest>,
    ) -> Result<tonic::Response<AdminAnswer>, Status> {
        Ok(tonic::Response::new(Ok(CoordinatorStatus {
            http: None,
            name: self.address.clone(),
            rack: String::new(),
            address: self.address.clone(),
            pid: 0,
            dir: String::new(),
            is_leader: self.claims_to_lead.load(Ordering::SeqCst),
            members: Vec::new(),
            waiting_for: None,
            warnings: Vec::new(),
        })))
    }
}
