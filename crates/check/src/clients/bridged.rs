//! Calls through S3 or Python, with every call and its answer written to a history.

use std::time::Duration;

use regrow_client::Result;
use regrow_core::{Content, ErrorKind, JobId, JobState, Precondition};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    bridge::{Bridge, condition},
    recorded::Reading,
};
use crate::{
    blob::{Blob, content_of},
    history::{Answer, Call, Recorder, Via},
    plan::Plan,
};

/// A gateway that is down refuses at once, and each change with no answer widens the search.
const AFTER_NO_ANSWER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(super) struct Bridged<'a> {
    pub(super) bridge: &'a Bridge,
    pub(super) recorder: &'a Recorder,
}

impl Bridged<'_> {
    /// `call` says whether the bucket allows overwrites. With a `source`, which must hold the blob,
    /// it is an S3 copy.
    pub(super) async fn write(self, call: Call, source: Option<&str>) -> Result<()> {
        let (path, blob, only_if) = match &call {
            Call::Replace { path, blob, only_if } => (path, *blob, *only_if),
            Call::Put { path, blob } => (path, *blob, Precondition::Always),
            _ => unreachable!("it is given only writes"),
        };
        let mut arguments = json!({"path": path, "only_if": condition(only_if)});
        let work = async {
            let Some(source) = source else {
                return self.bridge.call("put", arguments, &blob.bytes()).await?.content();
            };
            (arguments["source"], arguments["size"]) = (source.into(), blob.size.into());
            self.bridge.call("copy", arguments, &[]).await?.content()
        };
        self.change(call, work, |&content| Answer::Described(content)).await
    }

    pub(super) async fn spoil(self, path: &str, blob: Blob) -> Result<()> {
        let work = async { self.bridge.call("spoil", at(path), &blob.bytes()).await };
        self.change(Call::Spoil { path: path.to_owned(), blob }, work, |_| Answer::Done).await
    }

    pub(super) async fn remove(self, path: &str) -> Result<()> {
        let answer = if self.bridge.via == Via::S3 { Answer::Gone } else { Answer::Done };
        let work = self.bridge.call("remove", at(path), &[]);
        self.change(Call::Remove { path: path.to_owned() }, work, |_| answer).await
    }

    pub(super) async fn stat(self, path: &str) -> Result<Content> {
        let work = async { self.bridge.call("stat", at(path), &[]).await?.content() };
        self.record(Call::Stat { path: path.to_owned() }, work, |&it| Answer::Described(it)).await
    }

    pub(super) async fn list(self, prefix: &str) -> Result<Vec<(String, u64)>> {
        let work = async { Ok(self.bridge.call("list", at(prefix), &[]).await?.entries) };
        let describe = |entries: &Vec<_>| Answer::Entries(entries.clone());
        self.record(Call::List { prefix: prefix.to_owned() }, work, describe).await
    }

    pub(super) async fn read(self, path: &str, reading: Reading) -> Result<Content> {
        let mut range = reading.range;
        if self.bridge.via == Via::S3 && range.end != u64::MAX {
            // HTTP has no empty range, nor one that starts past the end.
            range.start %= reading.size_min;
            range.end = range.end.max(range.start + 1);
        }
        let open = async {
            let arguments = json!({"path": path, "start": range.start, "end": range.end});
            let (reply, exchange) = self.bridge.begin("read", arguments, &[]).await?;
            Ok((reply.content()?, exchange))
        };
        let call = Call::Open { path: path.to_owned() };
        let (opened, exchange) = self.record(call, open, |it| Answer::Described(it.0)).await?;
        let call = Call::Read { path: path.to_owned(), opened, range, is_remote: true };
        let work = async { Ok(content_of(&exchange.finish().await?)) };
        self.record(call, work, |&got| Answer::Bytes(got)).await
    }

    pub(super) async fn submit(self, plan: &Plan) -> Result<JobId> {
        let work = async {
            let reply = self.bridge.call("submit", json!({"plan": plan}), &[]).await?;
            reply.job.ok_or(ErrorKind::Failed.because("the job has no id"))
        };
        let call = Call::Submit(Box::new(plan.clone()));
        self.record(call, work, |_| Answer::Job(JobState::Queued)).await
    }

    async fn change<T>(
        self,
        call: Call,
        work: impl Future<Output = Result<T>>,
        describe: impl FnOnce(&T) -> Answer,
    ) -> Result<()> {
        let outcome = self.record(call, work, describe).await.map(drop);
        if outcome.as_ref().is_err_and(|error| error.is_retryable()) {
            sleep(AFTER_NO_ANSWER).await;
        }
        outcome
    }

    async fn record<T>(
        self,
        call: Call,
        work: impl Future<Output = Result<T>>,
        describe: impl FnOnce(&T) -> Answer,
    ) -> Result<T> {
        let outcome = self.recorder.record_via(self.bridge.via, call, work, describe).await;
        // Python is slow enough to take a core from the cluster.
        sleep(Duration::from_millis(30)).await;
        outcome
    }
}

fn at(path: &str) -> Value {
    json!({"path": path})
}
