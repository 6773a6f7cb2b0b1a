//! Sends Raft's messages.

use std::{future::ready, sync::Arc, time::Duration};

use futures::{Stream, StreamExt, future::BoxFuture, stream::BoxStream};
use openraft::{
    RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{RPCOption, stream_append_sequential},
    raft::{AppendEntriesRequest, AppendResult, TransferLeaderRequest, VoteRequest},
};
use tokio::time::Instant;
use tonic::Status;

use super::{
    CALL_DEADLINE, Client, Envelope, SnapshotAnswer, TransferAnswer, VoteAnswer, connect, snapshot,
    within,
};
use crate::{
    disk::Image,
    node::Node,
    types::{Member, Snapshot, Types, Vote},
};

/// How often a stream of entries tells a follower what is committed.
const COMMIT_NEWS_INTERVAL: Duration = Duration::from_millis(50);

/// Makes a [`Link`] for each of Raft's uses, so that heartbeats never queue behind entries.
pub(crate) struct Network(pub(crate) Arc<Node>);

/// One connection to another coordinator.
pub(crate) struct Link {
    node: Arc<Node>,
    client: Result<Client, Status>,
}

type Sent<Answer> = Result<Answer, RPCError<Types>>;

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, _target: u64, member: &Member) -> Link {
        Link { node: self.0.clone(), client: connect(&self.0, &member.address) }
    }
}

impl Link {
    fn client(&mut self) -> Result<&mut Client, Unreachable<Types>> {
        self.client.as_mut().map_err(|status| Unreachable::new(status))
    }

    fn seal<Message>(&self, message: Message) -> Envelope<Message> {
        Envelope { cluster: self.node.cluster(), from: self.node.address.clone(), message }
    }
}

/// Makes Raft back off before it tries again.
fn unreachable(status: Status) -> Unreachable<Types> {
    Unreachable::new(&std::io::Error::other(status.message()))
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Image;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _option: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        let call = self.seal(request);
        let answer = within(CALL_DEADLINE, self.client()?.append(call)).await;
        Ok(answer.map_err(unreachable)?.map_err(Into::into))
    }

    /// Drops the empty message that would follow each commit to announce it. Followers answer no
    /// reads, so they can as well learn of it from a later entry or heartbeat, and then apply many
    /// entries at once.
    fn stream_append<'s, Requests>(
        &'s mut self,
        requests: Requests,
        option: RPCOption,
    ) -> BoxFuture<'s, Sent<BoxStream<'s, Sent<AppendResult<Types>>>>>
    where
        Requests: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        // The first of a stream is a heartbeat or a probe if it is empty, and needs its answer.
        let mut is_first = true;
        let needed = requests.filter(move |request| {
            ready(std::mem::take(&mut is_first) || !request.entries.is_empty())
        });
        let (mut told, mut next_news) = (None, Instant::now());
        let behind = needed.map(move |request| {
            if Instant::now() >= next_news {
                (told, next_news) = (request.leader_commit, Instant::now() + COMMIT_NEWS_INTERVAL);
            }
            AppendEntriesRequest { leader_commit: told, ..request }
        });
        stream_append_sequential(self, behind, option)
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Sent<VoteAnswer> {
        let call = self.seal(request);
        Ok(within(CALL_DEADLINE, self.client()?.vote(call)).await.map_err(unreachable)?)
    }

    async fn pre_vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Sent<VoteAnswer> {
        let call = self.seal(request);
        Ok(within(CALL_DEADLINE, self.client()?.pre_vote(call)).await.map_err(unreachable)?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _option: RPCOption,
    ) -> Sent<TransferAnswer> {
        let call = self.seal(request);
        Ok(within(CALL_DEADLINE, self.client()?.transfer(call)).await.map_err(unreachable)?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotAnswer, StreamingError<Types>> {
        let (node, begin) = (self.node.clone(), self.seal(vote));
        let client = self.client()?;
        tokio::select! {
            closed = cancel => Err(closed.into()),
            sent = snapshot::send(&node, client, begin, snapshot.snapshot) => {
                Ok(sent.map_err(unreachable)?)
            }
        }
    }
}
