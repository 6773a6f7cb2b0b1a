//! The control service: clients' calls, workers' sessions and operators' commands.

use std::sync::Arc;

use regrow_proto::{
    admin::{AdminAnswer, AdminRequest, CoordinatorStatus},
    control::{Answer, Commands, Coordinator, Reports, holder_of, needs_cluster_token},
};
use regrow_web::RequestTimer;
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Request, Response, Status, Streaming};

use crate::{leader::Inbox, membership, node::Node};

pub(crate) struct Control(pub(crate) Arc<Node>);

impl Control {
    fn inbox(&self) -> Result<Inbox, Status> {
        let inbox = self.0.inbox.lock().clone();
        inbox.ok_or_else(|| self.0.not_leader())
    }
}

#[tonic::async_trait]
impl Coordinator for Control {
    type SessionStream = ReceiverStream<Result<Commands, Status>>;

    async fn call(&self, call: Request<regrow_core::Request>) -> Result<Response<Answer>, Status> {
        let inbox = self.inbox()?;
        let timer = RequestTimer::start(call.get_ref().into());
        let answer = inbox.call(holder_of(&call), call.into_inner()).await;
        timer.finish(matches!(answer, Some(Ok(Ok(_)))));
        answer.ok_or_else(|| self.0.not_leader())?.map(Response::new)
    }

    async fn session(
        &self,
        reports: Request<Streaming<Reports>>,
    ) -> Result<Response<Self::SessionStream>, Status> {
        if holder_of(&reports).is_some() {
            return Err(needs_cluster_token());
        }
        Ok(Response::new(self.inbox()?.open_session(reports.into_inner()).into()))
    }

    async fn admin(&self, call: Request<AdminRequest>) -> Result<Response<AdminAnswer>, Status> {
        let is_scoped = holder_of(&call).is_some();
        if is_scoped && *call.get_ref() != AdminRequest::Describe {
            return Err(needs_cluster_token());
        }
        // In a task of its own, so that an operator who hangs up cannot stop a change halfway.
        let answer = tokio::spawn(membership::carry_out(self.0.clone(), call.into_inner())).await;
        let answer = answer.map_err(|error| Status::internal(error.to_string()))?;
        Ok(Response::new(if is_scoped { answer.map(enough_to_find_the_leader) } else { answer }))
    }
}

/// Every client needs this much to get past a silent leader. A follower cannot tell whether a token
/// is revoked, so it says no more.
fn enough_to_find_the_leader(status: CoordinatorStatus) -> CoordinatorStatus {
    let waiting_for = status.waiting_for.map(|_| "it has yet to catch up".to_owned());
    CoordinatorStatus { pid: 0, dir: String::new(), warnings: Vec::new(), waiting_for, ..status }
}
