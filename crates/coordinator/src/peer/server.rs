//! Answers other coordinators. Nothing reaches Raft unless admission lets it.

use std::{fmt::Display, sync::Arc, time::Duration};

use regrow_proto::control::MESSAGE_BYTES_MAX;
use tonic::{Request, Response, Status, Streaming};

use super::{
    AppendAnswer, AppendCall, Envelope, SnapshotAnswer, SnapshotPiece, Standing, SurveyCall,
    TransferAnswer, TransferCall, VoteAnswer, VoteCall, VouchCall,
    generated::peer_server::{Peer, PeerServer},
    snapshot,
};
use crate::{
    admission,
    node::Node,
    types::{Charter, LogId, Raft, term_of},
};

/// Short, since the caller can try the other way of rule 9 only once this has failed.
const VOUCH_DEADLINE: Duration = Duration::from_secs(3);

type Answer<T> = Result<Response<T>, Status>;

pub(crate) struct Server(Arc<Node>);

pub(crate) fn server(node: Arc<Node>) -> PeerServer<Server> {
    PeerServer::new(Server(node)).max_decoding_message_size(MESSAGE_BYTES_MAX)
}

impl Server {
    fn open<Message>(&self, envelope: Envelope<Message>) -> Result<(&Raft, Message), Status> {
        let Some(raft) = self.0.raft.get() else {
            self.0.admission.hear_from(envelope.from);
            return Err(self.0.not_leader());
        };
        if envelope.cluster != self.0.cluster() {
            return Err(another_cluster(&self.0));
        }
        Ok((raft, envelope.message))
    }

    fn may_vote_for(&self, last_entry: Option<LogId>) -> Result<(), Status> {
        self.0.admission.may_vote_for(last_entry).then_some(()).ok_or_else(|| self.0.not_leader())
    }
}

fn another_cluster(node: &Node) -> Status {
    Status::failed_precondition(format!("{} belongs to another cluster", node.address))
}

fn answer<T>(result: Result<T, impl Display>) -> Answer<T> {
    result.map(Response::new).map_err(|error| Status::unavailable(error.to_string()))
}

#[tonic::async_trait]
impl Peer for Server {
    async fn append(&self, call: Request<AppendCall>) -> Answer<AppendAnswer> {
        let (raft, request) = self.open(call.into_inner())?;
        let appended = raft.append_entries(request).await;
        if let Ok(Ok(_)) = appended {
            *self.0.last_followed.lock() = Some(std::time::Instant::now());
        }
        answer(appended.map(|result| result.map_err(Into::into)))
    }

    async fn vote(&self, call: Request<VoteCall>) -> Answer<VoteAnswer> {
        let (raft, request) = self.open(call.into_inner())?;
        self.may_vote_for(request.last_log_id)?;
        answer(raft.vote(request).await)
    }

    async fn pre_vote(&self, call: Request<VoteCall>) -> Answer<VoteAnswer> {
        let (raft, request) = self.open(call.into_inner())?;
        self.may_vote_for(request.last_log_id)?;
        answer(raft.pre_vote(request).await)
    }

    async fn transfer(&self, call: Request<TransferCall>) -> Answer<TransferAnswer> {
        let (raft, request) = self.open(call.into_inner())?;
        // It would stand for election, and so vote for itself.
        self.may_vote_for(self.0.last_entry())?;
        answer(raft.handle_transfer_leader(request).await)
    }

    async fn snapshot(&self, call: Request<Streaming<SnapshotPiece>>) -> Answer<SnapshotAnswer> {
        let mut pieces = call.into_inner();
        let SnapshotPiece::Begin(envelope) = snapshot::next(&mut pieces).await? else {
            return Err(Status::invalid_argument("the snapshot has no beginning"));
        };
        let (raft, vote) = self.open(envelope)?;
        let snapshot = snapshot::receive(&self.0, pieces).await?;
        let last_entry = snapshot.meta.last_log_id;
        if last_entry.is_some_and(|entry| term_of(&entry) > vote.leader_id.term) {
            return Err(Status::aborted("the sender was deposed before it copied its state"));
        }
        tracing::info!(index = last_entry.map(|entry| entry.index()), "installing a snapshot");
        answer(raft.install_full_snapshot(vote, snapshot).await)
    }

    async fn survey(&self, call: Request<SurveyCall>) -> Answer<Standing> {
        self.0.admission.hear_from(call.into_inner());
        Ok(Response::new(self.0.standing()))
    }

    async fn vouch(&self, call: Request<VouchCall>) -> Answer<LogId> {
        if Some(call.into_inner()) != self.0.cluster() {
            return Err(another_cluster(&self.0));
        }
        let raft = self.0.raft.get().ok_or_else(|| self.0.not_leader())?;
        let written = tokio::time::timeout(VOUCH_DEADLINE, raft.write_blank()).await;
        answer(written.map_err(|_| self.0.not_leader())?.map(|written| written.log_id))
    }

    async fn force(&self, _call: Request<()>) -> Answer<()> {
        answer(self.0.admission.force().await)
    }

    async fn enlist(&self, call: Request<Charter>) -> Answer<()> {
        // In a task of its own, so that a caller that hangs up cannot stop it halfway.
        let node = self.0.clone();
        let enlisted =
            tokio::spawn(async move { admission::enlist(&node, call.into_inner()).await });
        answer(enlisted.await.unwrap_or_else(|error| Err(error.into())))
    }
}
