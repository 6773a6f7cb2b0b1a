//! Spreads a file that many workers fetch at once, so that its holder's link is not the limit.
//!
//! A worker sends it to two at a time, and refers any others to those two, who forward each chunk
//! as soon as they have verified it. That makes a tree, which the leader need not know of.

use std::{collections::HashMap, io, sync::Arc};

use parking_lot::Mutex;
use regrow_core::{ByteCount, ErrorKind, FileRef, Peer, Result};
use regrow_proto::data::DataReply;
use tokio::{sync::watch, time::timeout};

use super::{Connection, STALL_DEADLINE, Server, Socket};
use crate::{fetch::Progress, metrics::Way};

/// One would make a chain, as slow as its slowest link and as long as there are fetchers.
const RECIPIENTS_MAX: usize = 2;

/// Whom each file is being sent to. No more than there are connections.
#[derive(Default)]
pub(super) struct Recipients(Mutex<HashMap<FileRef, Vec<Arc<Peer>>>>);

/// A place among a file's recipients.
struct Place<'a> {
    recipients: &'a Recipients,
    file: FileRef,
    fetcher: Arc<Peer>,
}

impl Recipients {
    /// Gives a place, or else each of those who have one in turn.
    fn admit(&self, file: FileRef, fetcher: Arc<Peer>) -> Result<Place<'_>, Arc<Peer>> {
        let mut all = self.0.lock();
        let recipients = all.entry(file).or_default();
        if recipients.len() == RECIPIENTS_MAX {
            recipients.rotate_left(1);
            return Err(recipients[0].clone());
        }
        recipients.push(fetcher.clone());
        Ok(Place { recipients: self, file, fetcher })
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut all = self.recipients.0.lock();
        let recipients = all.entry(self.file).or_default();
        recipients.retain(|other| !Arc::ptr_eq(other, &self.fetcher));
        if recipients.is_empty() {
            all.remove(&self.file);
        }
    }
}

impl Server {
    pub(super) async fn forward<S: Socket>(
        &self,
        caller: &mut Connection<S>,
        file: FileRef,
        fetcher: Arc<Peer>,
    ) -> io::Result<()> {
        let mut progress = match self.follow(file) {
            Ok(progress) => progress,
            Err(error) => return caller.reply(Err(error)).await,
        };
        let Some((opened, digests)) = next(&mut progress, |now| now.target.clone()).await else {
            let why =
                format!("worker {} could not fetch file {}", self.worker.config.name, file.id);
            return caller.reply(Err(ErrorKind::TryAgain.because(why))).await;
        };
        let _place = match self.recipients.admit(file, fetcher) {
            Ok(place) => place,
            Err(other) => return caller.reply(Ok(DataReply::Referral(other))).await,
        };
        caller.reply(Ok(DataReply::Chunks(Some((*digests).clone())))).await?;
        let mut sent = 0;
        while sent < file.content.size.0 {
            let landed = next(&mut progress, |now| (now.landed > sent).then_some(now.landed)).await;
            let landed = landed.ok_or(io::ErrorKind::UnexpectedEof)?;
            self.worker.activity.on_served(Way::Sent, ByteCount(landed - sent));
            caller.send_range(&opened, sent..landed).await?;
            sent = landed;
        }
        Ok(())
    }

    /// A landing is listed until its copy is kept, so looking in this order cannot miss both.
    fn follow(&self, file: FileRef) -> Result<watch::Receiver<Progress>> {
        if let Some(landing) = self.worker.fetches.landings.follow(&file) {
            return Ok(landing);
        }
        let (opened, digests) = self.open(file)?;
        let target = Some((Arc::new(opened), digests));
        Ok(watch::channel(Progress { target, landed: file.content.size.0 }).1)
    }
}

/// Waits until `pick` finds something, unless the fetch ends or stalls first.
async fn next<T>(
    progress: &mut watch::Receiver<Progress>,
    pick: impl Fn(&Progress) -> Option<T>,
) -> Option<T> {
    let found = timeout(STALL_DEADLINE, progress.wait_for(|now| pick(now).is_some())).await;
    pick(&*found.ok()?.ok()?)
}
