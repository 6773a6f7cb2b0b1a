//! Asks the leader whether a scoped token may move the bytes that it asks for.
//!
//! A worker knows no paths and keeps no list of tokens. Its own stopwatch bounds how long it goes by
//! an answer, so a revocation needs neither a message to arrive nor two clocks to agree.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use regrow_core::{
    Access, Checkpoint, ContentHash, ErrorKind, FileRef, Request, Response, Result, TokenId,
};
use regrow_proto::{Caller, data::DataRequest};
use tokio::time::{Instant, timeout};

use super::Server;

/// For how long after asking a read stays cleared: the most by which a revocation is late here.
const CLEARANCE_LIFE: Duration = Duration::from_secs(5);
const CLEARED_READS_MAX: usize = 4096;
/// Less than a reader waits for a silent worker, so that it learns the reason.
const READ_PATIENCE: Duration = Duration::from_millis(1500);

type Read = (TokenId, FileRef, Option<Checkpoint>);

/// When each read that the leader has cleared was asked about.
#[derive(Default)]
pub(super) struct ClearedReads(Mutex<HashMap<Read, Instant>>);

impl ClearedReads {
    fn has(&self, read: &Read) -> bool {
        self.0.lock().get(read).is_some_and(|asked| asked.elapsed() < CLEARANCE_LIFE)
    }

    fn add(&self, read: Read, asked: Instant) {
        let mut reads = self.0.lock();
        if reads.len() >= CLEARED_READS_MAX {
            reads.clear();
        }
        reads.insert(read, asked);
    }
}

impl Server {
    /// Refuses a request that `caller` may not make.
    pub(super) async fn clear_request(&self, caller: Caller, request: &DataRequest) -> Result<()> {
        let Caller::Scoped(holder) = caller else { return Ok(()) };
        match *request {
            DataRequest::Read { file, checkpoint, .. } => {
                self.clear_read(holder, file, checkpoint).await
            }
            DataRequest::Map(file) => self.clear_read(holder, file, None).await,
            // It is cleared as it goes, since the answer says what its bytes must be.
            DataRequest::Put { .. } => Ok(()),
            DataRequest::ReadToForward { .. } => {
                Err(ErrorKind::Unauthorized.because("only a worker may forward a file"))
            }
        }
    }

    async fn clear_read(
        &self,
        holder: TokenId,
        file: FileRef,
        checkpoint: Option<Checkpoint>,
    ) -> Result<()> {
        let (read, asked) = ((holder, file, checkpoint), Instant::now());
        if !self.cleared.has(&read) {
            let answer = self.clear(Caller::Scoped(holder), Access::Read { file, checkpoint });
            timeout(READ_PATIENCE, answer).await.map_err(|_| {
                ErrorKind::TryAgain.because("no leader has said whether this token may read")
            })??;
            self.cleared.add(read, asked);
        }
        Ok(())
    }

    /// Gives the hash that an upload's bytes must have, if its path promises one.
    pub(super) async fn clear(
        &self,
        caller: Caller,
        access: Access,
    ) -> Result<Option<ContentHash>> {
        let Caller::Scoped(holder) = caller else { return Ok(None) };
        // Boxed, so that the connections of the cluster's own token are no larger for it.
        match Box::pin(self.worker.client.ask(&Request::Clear { holder, access })).await?? {
            Response::Cleared(hash) => Ok(hash),
            _ => Err(ErrorKind::Failed.because("the leader's answer does not fit the request")),
        }
    }
}
