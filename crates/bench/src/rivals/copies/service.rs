//! Serves the coordinator's protocol for the rival [`Leader`]: workers' sessions, and opening files.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, channel::mpsc, stream::BoxStream};
use parking_lot::Mutex;
use regrow_core::{ErrorKind, Report, Request, Response};
use regrow_proto::{
    Token,
    admin::{AdminAnswer, AdminRequest},
    control::{Answer, Commands, Coordinator, CoordinatorServer, Reports, Require},
};
use tokio::{net::TcpListener, task::JoinSet};
use tonic::{
    Status, Streaming,
    service::interceptor::InterceptedService,
    transport::{Server, server::TcpIncoming},
};

use super::leader::Leader;

const COMMANDS_PER_MESSAGE_MAX: usize = 256;

struct Service(Arc<Mutex<Leader>>);

/// It accepts connections until what it gives is dropped.
pub(super) async fn serve(
    address: &str,
    token: Token,
    leader: Arc<Mutex<Leader>>,
) -> Result<JoinSet<Result<(), tonic::transport::Error>>> {
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot take over {address}"))?;
    let callers = TcpIncoming::from(listener).with_nodelay(Some(true));
    let service = InterceptedService::new(CoordinatorServer::new(Service(leader)), Require(token));
    Ok([Server::builder().serve_with_incoming(service, callers)].into_iter().collect())
}

#[tonic::async_trait]
impl Coordinator for Service {
    type SessionStream = BoxStream<'static, Result<Commands, Status>>;

    async fn call(&self, call: tonic::Request<Request>) -> Result<tonic::Response<Answer>, Status> {
        let path = match call.into_inner() {
            Request::Open { path, .. } => path,
            // The launcher gave every worker the same storage, so any worker's mark will do.
            Request::ShowStorage => return Ok(Ok(Response::Storage(None)).into()),
            Request::ClaimStorage { mark, .. } => {
                return Ok(Ok(Response::Storage(Some(mark))).into());
            }
            _ => return Ok(Err(ErrorKind::Failed.because("a rival only opens files")).into()),
        };
        let located = self.0.lock().locate(&path).map(Response::Located);
        Ok(located.ok_or_else(|| ErrorKind::NotFound.because(format!("no {path}"))).into())
    }

    async fn session(
        &self,
        call: tonic::Request<Streaming<Reports>>,
    ) -> Result<tonic::Response<Self::SessionStream>, Status> {
        let mut reports = call.into_inner();
        let Some(Report::Hello(hello)) = reports.message().await?.and_then(|mut it| it.pop())
        else {
            return Err(Status::invalid_argument("a session starts with a hello"));
        };
        let (commands, queued) = mpsc::unbounded();
        let leader = self.0.clone();
        let worker = leader.lock().welcome(*hello, commands);
        tokio::spawn(async move {
            while let Ok(Some(batch)) = reports.message().await {
                leader.lock().on_reports(worker, batch);
            }
            leader.lock().on_worker_lost(worker);
        });
        Ok(queued.ready_chunks(COMMANDS_PER_MESSAGE_MAX).map(Ok).boxed().into())
    }

    async fn admin(
        &self,
        _: tonic::Request<AdminRequest>,
    ) -> Result<tonic::Response<AdminAnswer>, Status> {
        Err(Status::unimplemented("a rival has one leader, and no members"))
    }
}
