//! The control service: clients' calls, workers' sessions and operators' commands, over gRPC.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use hyper_util::rt::TokioIo;
use regrow_core::{Command, Report, Response, TokenId};
use tonic::{
    Code, Request, Status,
    metadata::{Ascii, MetadataValue},
    service::{Interceptor, interceptor::InterceptedService},
    transport::{Channel, Endpoint, Uri},
};

use crate::{Caller, Tls, Token, WIRE_VERSION, tls::Stream};

#[allow(missing_docs, unreachable_pub, clippy::all, clippy::pedantic, clippy::restriction)]
mod generated {
    include!(concat!(env!("OUT_DIR"), "/regrow.Coordinator.rs"));
}

pub use generated::coordinator_server::{Coordinator, CoordinatorServer};

/// The answer to a call that reached the leader.
pub type Answer = regrow_core::Result<Response>;
/// One message of a session, from the worker.
pub type Reports = Vec<Report>;
/// One message of a session, from the leader.
pub type Commands = Vec<Command>;
/// A connection to one coordinator. Clones share it.
pub type CoordinatorClient = generated::coordinator_client::CoordinatorClient<Authenticated>;
/// A channel that presents the cluster's token with every call.
pub type Authenticated = InterceptedService<Channel, Present>;

/// No message may be larger.
pub const MESSAGE_BYTES_MAX: usize = 64 << 20;

const TOKEN_HEADER: &str = "regrow-token";
const VERSION_HEADER: &str = "regrow-version";
const LEADER_HEADER: &str = "regrow-leader";

/// A channel to `address` (`host:port`). It connects when first used, and again after a failure.
/// Calls on it fail within a few seconds of the peer falling silent.
pub fn channel(
    address: &str,
    token: &Token,
    tls: Option<&Tls>,
) -> Result<Authenticated, tonic::transport::Error> {
    let endpoint = Endpoint::from_shared(format!("http://{address}"))?
        .tcp_nodelay(true)
        .connect_timeout(Duration::from_secs(if tls.is_some() { 2 } else { 1 }))
        .http2_keep_alive_interval(Duration::from_secs(1))
        .keep_alive_timeout(Duration::from_secs(3));
    let channel = match tls.cloned() {
        None => endpoint.connect_lazy(),
        Some(tls) => endpoint.connect_with_connector_lazy(Dialer { address: address.into(), tls }),
    };
    let token = token.expose().parse().expect("a token is printable");
    Ok(InterceptedService::new(channel, Present { token }))
}

/// A client of the coordinator at `address`, over a [`channel`].
pub fn connect(
    address: &str,
    token: &Token,
    tls: Option<&Tls>,
) -> Result<CoordinatorClient, tonic::transport::Error> {
    let client = CoordinatorClient::new(channel(address, token, tls)?);
    Ok(client.max_decoding_message_size(MESSAGE_BYTES_MAX))
}

#[derive(Clone)]
struct Dialer {
    address: String,
    tls: Tls,
}

impl tower_service::Service<Uri> for Dialer {
    type Response = TokioIo<Stream>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Uri) -> Self::Future {
        let Self { address, tls } = self.clone();
        Box::pin(async move { Stream::connect(&address, Some(&tls)).await.map(TokioIo::new) })
    }
}

/// Adds the token and the wire version to each call.
#[derive(Clone)]
pub struct Present {
    token: MetadataValue<Ascii>,
}

impl Interceptor for Present {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        request.metadata_mut().insert(TOKEN_HEADER, self.token.clone());
        request.metadata_mut().insert(VERSION_HEADER, WIRE_VERSION.into());
        Ok(request)
    }
}

/// Refuses each call that lacks the cluster's token or speaks another version, before its body is
/// read.
#[derive(Clone)]
pub struct Require(pub Token);

impl Interceptor for Require {
    fn call(&mut self, request: Request<()>) -> Result<Request<()>, Status> {
        match caller_of(&self.0, &request)? {
            Caller::Cluster => Ok(request),
            Caller::Scoped(_) => Err(needs_cluster_token()),
        }
    }
}

/// As [`Require`], but lets a scoped token through too. Each method must then ask [`holder_of`].
#[derive(Clone)]
pub struct Identify(pub Token);

impl Interceptor for Identify {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Caller::Scoped(holder) = caller_of(&self.0, &request)? {
            request.extensions_mut().insert(holder);
        }
        Ok(request)
    }
}

/// The scoped token of a call that passed [`Identify`], or none for the cluster's.
pub fn holder_of<T>(request: &Request<T>) -> Option<TokenId> {
    request.extensions().get().copied()
}

/// How a call that is not for scoped tokens is refused.
pub fn needs_cluster_token() -> Status {
    Status::permission_denied("this needs the cluster's own token, not a scoped one")
}

fn caller_of(token: &Token, request: &Request<()>) -> Result<Caller, Status> {
    let header = |name| request.metadata().get(name);
    let caller = header(TOKEN_HEADER).and_then(|presented| token.identify(presented.as_bytes()));
    let caller = caller.ok_or_else(|| Status::unauthenticated("the token is missing or wrong"))?;
    if header(VERSION_HEADER) != Some(&WIRE_VERSION.into()) {
        let why = format!("this node speaks wire version {WIRE_VERSION}; use the same regrow");
        return Err(Status::failed_precondition(why));
    }
    Ok(caller)
}

/// How a coordinator that cannot answer turns a call away, with the leader's address if it knows it.
pub fn not_leader(why: &str, leader: Option<&str>) -> Status {
    let mut status = Status::new(Code::Unavailable, why);
    if let Some(address) = leader.and_then(|address| address.parse().ok()) {
        status.metadata_mut().insert(LEADER_HEADER, address);
    }
    status
}

/// The leader's address, if `status` came from [`not_leader`] with one.
pub fn leader_hint(status: &Status) -> Option<&str> {
    status.metadata().get(LEADER_HEADER)?.to_str().ok()
}
