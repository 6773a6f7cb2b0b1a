//! Gets a core's output committed, or finds that its term is over.

use std::time::Duration;

use openraft::ReadPolicy;
use regrow_core::Epoch;

use super::watchdog::Pulse;
use crate::{
    node::Node,
    types::{Proposal, Raft, Verdict, term_of},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// One term of this coordinator's.
///
/// Raft refuses work while it is out of touch with a majority, and may regain touch in the same
/// term. A term cannot have a second core, so these calls retry until the term is really over.
#[derive(Clone, Copy)]
pub(super) struct Term<'a> {
    pub(super) node: &'a Node,
    pub(super) raft: &'a Raft,
    pub(super) epoch: Epoch,
    pub(super) pulse: &'a Pulse,
}

/// Another term has begun.
pub(super) struct Deposed;

impl Term<'_> {
    pub(super) fn check(self) -> Result<(), Deposed> {
        (self.node.epoch() == Some(self.epoch)).then_some(()).ok_or(Deposed)
    }

    /// Returns once the state has everything that earlier leaders committed.
    pub(super) async fn barrier(self) -> Result<(), Deposed> {
        let read = self.retry(async || self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await);
        self.check_term(term_of(read.await?.log_id()))
    }

    /// Returns once a majority has answered a message sent after this call began.
    pub(super) async fn confirm(self) -> Result<(), Deposed> {
        let read = self.retry(async || self.raft.get_read_linearizer(ReadPolicy::ReadIndex).await);
        self.check_term(term_of(read.await?.read_log_id().log_id()))
    }

    /// Returns once `parts` are committed, and applied here.
    pub(super) async fn commit(self, parts: Vec<Proposal>) -> Result<(), Deposed> {
        for part in parts {
            self.commit_part(part).await?;
            self.pulse.beat();
        }
        Ok(())
    }

    async fn commit_part(self, proposal: Proposal) -> Result<(), Deposed> {
        let written = self.retry(async || self.raft.client_write(proposal.clone()).await).await?;
        self.check_term(term_of(&written.log_id))?;
        assert_ne!(written.data, Verdict::Ignored, "{proposal} does not follow the one before");
        Ok(())
    }

    fn check_term(self, term: u64) -> Result<(), Deposed> {
        (Epoch(term) == self.epoch).then_some(()).ok_or(Deposed)
    }

    async fn retry<T, E>(self, attempt: impl AsyncFn() -> Result<T, E>) -> Result<T, Deposed> {
        loop {
            if let Ok(value) = attempt().await {
                return Ok(value);
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
            self.check()?;
        }
    }
}
