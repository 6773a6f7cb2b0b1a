//! The service that coordinators offer each other: Raft's messages, and those of rule 9.

mod network;
mod server;
mod snapshot;

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendError, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use regrow_core::ClusterId;
use regrow_proto::control;
use serde::{Deserialize, Serialize};
use tonic::{Response, Status};

pub(crate) use self::{network::Network, server::server};
use crate::{
    node::Node,
    types::{Charter, LogId, Member, Membership, Types, Vote},
};

#[allow(missing_docs, unreachable_pub, clippy::all, clippy::pedantic, clippy::restriction)]
mod generated {
    use super::{
        AppendAnswer, AppendCall, Charter, Done, ForceCall, LogId, SnapshotAnswer, SnapshotPiece,
        Standing, SurveyCall, TransferAnswer, TransferCall, VoteAnswer, VoteCall, VouchCall,
    };
    include!(concat!(env!("OUT_DIR"), "/regrow.Peer.rs"));
}

const SURVEY_DEADLINE: Duration = Duration::from_secs(2);
/// For a call that waits for an fsync. A silent peer fails sooner, by the channel's keep-alive.
const CALL_DEADLINE: Duration = Duration::from_secs(20);

type Client = generated::peer_client::PeerClient<control::Authenticated>;

/// A message of Raft's, with who sent it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Envelope<Message> {
    cluster: Option<ClusterId>,
    from: String,
    message: Message,
}

type AppendCall = Envelope<AppendEntriesRequest<Types>>;
type AppendAnswer = Result<Option<LogId>, StreamAppendError<Types>>;
type VoteCall = Envelope<VoteRequest<Types>>;
type VoteAnswer = VoteResponse<Types>;
type TransferCall = Envelope<TransferLeaderRequest<Types>>;
type TransferAnswer = TransferLeaderResponse<Types>;
type SnapshotAnswer = SnapshotResponse<Types>;
/// The caller's address.
type SurveyCall = String;
type VouchCall = ClusterId;
type ForceCall = ();
type Done = ();

/// A snapshot travels as `Begin`, then each `File` and its `Bytes`, then `End`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum SnapshotPiece {
    Begin(Envelope<Vote>),
    File(String),
    Bytes(Bytes),
    End,
}

/// What a coordinator says of itself to another, in any state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub(crate) member: Member,
    /// None if its disk is empty.
    pub(crate) charter: Option<Charter>,
    pub(crate) last_entry: Option<LogId>,
    pub(crate) term: u64,
    pub(crate) membership: Membership,
    pub(crate) is_caught_up: bool,
    /// Whether it leads and answers calls.
    pub(crate) is_serving: bool,
}

/// Asks the coordinator at `address` for its standing.
pub(crate) async fn survey(node: &Node, address: &str) -> Result<Standing, Status> {
    let standing =
        within(SURVEY_DEADLINE, connect(node, address)?.survey(node.address.clone())).await?;
    if standing.member.address != address {
        let advertised = standing.member.address;
        return Err(Status::invalid_argument(format!("it advertises itself as {advertised}")));
    }
    Ok(standing)
}

/// Asks all of `addresses` at once.
pub(crate) async fn survey_all<'a>(
    node: &Node,
    addresses: impl IntoIterator<Item = &'a String>,
) -> Vec<(&'a String, Result<Standing, Status>)> {
    let ask = |address: &'a String| async move { (address, survey(node, address).await) };
    let asked: Vec<_> = addresses.into_iter().map(ask).collect();
    join_all(asked).await
}

/// Has the leader at `address` commit a new entry, and gives that entry's id.
pub(crate) async fn vouch(node: &Node, address: &str, cluster: ClusterId) -> Result<LogId, Status> {
    within(CALL_DEADLINE, connect(node, address)?.vouch(cluster)).await
}

/// Makes the empty coordinator at `address` part of a cluster that is being created.
pub(crate) async fn enlist(node: &Node, address: &str, charter: Charter) -> Result<(), Status> {
    within(CALL_DEADLINE, connect(node, address)?.enlist(charter)).await
}

/// Passes on an operator's override of rule 9.
pub(crate) async fn force(node: &Node, address: &str) -> Result<(), Status> {
    within(CALL_DEADLINE, connect(node, address)?.force(())).await
}

fn connect(node: &Node, address: &str) -> Result<Client, Status> {
    let channel = control::channel(address, &node.token, node.tls.as_ref())
        .map_err(|_| Status::invalid_argument(format!("{address:?} is not a host:port")))?;
    Ok(Client::new(channel))
}

async fn within<Answer>(
    deadline: Duration,
    call: impl Future<Output = Result<Response<Answer>, Status>>,
) -> Result<Answer, Status> {
    let late = |_| Status::deadline_exceeded("it did not answer in time");
    Ok(tokio::time::timeout(deadline, call).await.map_err(late)??.into_inner())
}
