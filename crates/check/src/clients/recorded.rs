//! The client API, with every call and its answer written to a history.

use std::{ops::Range, time::Duration};

use rand::Rng;
use regrow_client::{Client, Result};
use regrow_core::{
    ByteCount, Content, Entry, FileInfo, FilePath, JobId, JobInfo, Page, Precondition, Recipe,
    Request, RequestToken, Response,
};
use tokio::{io::AsyncWriteExt, time::sleep};

use super::{bridge::Bridge, bridged::Bridged};
use crate::{
    blob::{Blob, content_of},
    history::{Answer, Call, Recorder, Via},
    plan::Plan,
};

/// A client that records. If it has a bridge, most calls that can go through that do.
pub struct Recorded {
    local: Client,
    remote: Client,
    recorder: Recorder,
    bridge: Option<Bridge>,
}

/// How to read a file.
#[derive(Clone, Debug)]
pub(super) struct Reading {
    pub(super) range: Range<u64>,
    pub(super) is_remote: bool,
    /// The file is known to be at least this long.
    pub(super) size_min: u64,
}

impl Reading {
    pub(super) fn whole(is_remote: bool) -> Self {
        Self { range: 0..u64::MAX, is_remote, size_min: Blob::SIZE_MIN }
    }

    /// Some ranges are empty, and some reach past the end of a file of about `size`.
    pub(super) fn draw(random: &mut impl Rng, size: u64) -> Self {
        let (start, is_remote) = (random.random_range(0..=size), random.random());
        match random.random() {
            true => Self::whole(is_remote),
            false => Self {
                range: start..start + random.random_range(0..=size / 2),
                ..Self::whole(is_remote)
            },
        }
    }
}

impl Recorded {
    pub(super) fn new(client: Client, recorder: Recorder) -> Self {
        Self { remote: client.clone().remote(), local: client, recorder, bridge: None }
    }

    /// The same record, for `client` and `bridge`.
    pub(super) fn bridged(self, client: Client, bridge: Bridge) -> Self {
        Self { bridge: Some(bridge), ..Self::new(client, self.recorder) }
    }

    pub(super) fn bridge(&self) -> Option<&Bridge> {
        self.bridge.as_ref()
    }

    fn always_bridged(&self) -> Option<Bridged<'_>> {
        self.bridge().map(|bridge| Bridged { bridge, recorder: &self.recorder })
    }

    fn mostly_bridged(&self) -> Option<Bridged<'_>> {
        self.always_bridged().filter(|_| rand::random_ratio(7, 8))
    }

    /// The client itself.
    pub fn unrecorded(&self) -> &Client {
        &self.local
    }

    /// Its file of the history.
    pub fn recorder(&self) -> &Recorder {
        &self.recorder
    }

    pub(super) async fn put(&self, path: &str, blob: Blob, is_remote: bool) -> Result<()> {
        let call = Call::Put { path: path.to_owned(), blob };
        if let Some(bridged) = self.mostly_bridged() {
            return self.write_or_copy(bridged, call, blob).await;
        }
        let work = async { self.client(is_remote).put_bytes(&blob.bytes(), &parse(path)).await };
        self.recorder.record(call, work, describe_file).await.map(drop)
    }

    pub(super) async fn replace(
        &self,
        path: &str,
        blob: Blob,
        only_if: Precondition,
    ) -> Result<()> {
        let call = Call::Replace { path: path.to_owned(), blob, only_if };
        let is_able =
            |it: &Bridged| it.bridge.via == Via::S3 || !matches!(only_if, Precondition::Matches(_));
        if let Some(bridged) = self.mostly_bridged().filter(is_able) {
            return self.write_or_copy(bridged, call, blob).await;
        }
        let work = async { self.local.put_bytes_if(&blob.bytes(), &parse(path), only_if).await };
        self.recorder.record(call, work, describe_file).await.map(drop)
    }

    /// A copy has a source of its own, so that no two writes to a folder have the same bytes.
    async fn write_or_copy(&self, bridged: Bridged<'_>, call: Call, blob: Blob) -> Result<()> {
        if bridged.bridge.via != Via::S3 || rand::random_ratio(4, 5) {
            return bridged.write(call, None).await;
        }
        let bucket = call.subject().split('/').nth(1).unwrap_or_default();
        let folder = format!("/{bucket}/jobs/{:016x}/", rand::random::<u64>());
        let source = format!("{folder}source");
        bridged.write(Call::Put { path: source.clone(), blob }, None).await?;
        // If the outcome is unknown the source stays, since the copy could still be reading it.
        let copied = bridged.write(call, Some(&source)).await;
        if !copied.as_ref().is_err_and(|error| error.is_retryable()) {
            let _recorded = self.remove_prefix(&folder).await;
        }
        copied
    }

    /// Begins a write that must leave nothing. Without a bridge it does nothing.
    pub(super) async fn spoil(&self, path: &str, blob: Blob) -> Result<()> {
        let Some(bridged) = self.always_bridged() else { return Ok(()) };
        bridged.spoil(path, blob).await
    }

    /// Takes about a second over it.
    pub(super) async fn put_slowly(&self, path: &str, blob: Blob) -> Result<FileInfo> {
        let (mut writer, reader) = tokio::io::duplex(64 << 10);
        let feed = async move {
            for piece in blob.bytes().chunks(blob.size.div_ceil(10) as usize) {
                if writer.write_all(piece).await.is_err() {
                    return;
                }
                sleep(Duration::from_millis(100)).await;
            }
        };
        let (size, target) =
            (blob.seed.is_multiple_of(2).then_some(ByteCount(blob.size)), parse(path));
        let put = self.remote.put_stream(reader, size, &target, |_| {});
        let work = async { tokio::join!(put, feed).0 };
        self.recorder.record(Call::Put { path: path.to_owned(), blob }, work, describe_file).await
    }

    pub(super) async fn remove(&self, path: &str) -> Result<()> {
        if let Some(bridged) = self.mostly_bridged() {
            return bridged.remove(path).await;
        }
        let call = Call::Remove { path: path.to_owned() };
        self.recorder.record(call, self.local.remove(&parse(path)), |()| Answer::Done).await
    }

    pub(super) async fn remove_prefix(&self, prefix: &str) -> Result<u64> {
        let call = Call::RemovePrefix { prefix: prefix.to_owned() };
        let work = self.local.remove_prefix(prefix);
        self.recorder.record(call, work, |&count| Answer::Removed(count)).await
    }

    pub(super) async fn stat(&self, path: &str) -> Result<Content> {
        if let Some(bridged) = self.mostly_bridged() {
            return bridged.stat(path).await;
        }
        let call = Call::Stat { path: path.to_owned() };
        Ok(self.recorder.record(call, self.local.stat(&parse(path)), describe_file).await?.content)
    }

    /// One page, which every folder but a large job's fits in.
    pub(super) async fn list(&self, prefix: &str) -> Result<Vec<(String, u64)>> {
        if let Some(bridged) = self.mostly_bridged() {
            return bridged.list(prefix).await;
        }
        let work = async {
            let page = self.local.list_page(prefix, None, Request::PAGE_ITEMS_MAX).await?;
            Ok(describe_entries(&page))
        };
        let describe = |entries: &Vec<_>| Answer::Entries(entries.clone());
        self.recorder.record(Call::List { prefix: prefix.to_owned() }, work, describe).await
    }

    /// Every page, each as a call of its own, since together they are no snapshot.
    pub(super) async fn list_all(&self, prefix: &str) -> Result<Vec<(String, u64)>> {
        let (mut entries, mut after) = (Vec::new(), None);
        loop {
            let call = Call::ListPage { prefix: prefix.to_owned(), after: after.clone() };
            let work = self.local.list_page(prefix, after, Request::PAGE_ITEMS_MAX);
            let describe = |page: &Page<Entry>| Answer::Page {
                entries: describe_entries(page),
                next: page.next.clone(),
            };
            let page = self.recorder.record(call, work, describe).await?;
            entries.extend(describe_entries(&page));
            after = page.next;
            if after.is_none() {
                return Ok(entries);
            }
        }
    }

    pub(super) async fn read(&self, path: &str, reading: Reading) -> Result<Content> {
        if let Some(bridged) = self.mostly_bridged() {
            return bridged.read(path, reading).await;
        }
        let Reading { range, is_remote, .. } = reading;
        let (call, target) = (Call::Open { path: path.to_owned() }, parse(path));
        let describe =
            |file: &regrow_client::File| Answer::Opened { id: file.id(), content: file.content() };
        let file =
            self.recorder.record(call, self.client(is_remote).open(&target), describe).await?;
        let (path, opened) = (path.to_owned(), file.content());
        let call = Call::Read { path, opened, range: range.clone(), is_remote };
        let work = async { Ok(content_of(&file.read(range).await?)) };
        self.recorder.record(call, work, |&got| Answer::Bytes(got)).await
    }

    pub(super) async fn submit(&self, plan: &Plan, recipe: &Recipe) -> Result<JobId> {
        if let Some(bridged) = self.always_bridged().filter(|it| it.bridge.via == Via::Python) {
            return bridged.submit(plan).await;
        }
        let work = self.local.submit(plan.spec(recipe));
        let call = Call::Submit(Box::new(plan.clone()));
        Ok(self.recorder.record(call, work, describe_job).await?.id)
    }

    /// However often this is called with one `token`, the job must start once.
    pub(super) async fn submit_again(
        &self,
        plan: &Plan,
        recipe: &Recipe,
        token: RequestToken,
    ) -> Result<JobInfo> {
        let request = Request::Submit { token, job: plan.spec(recipe) };
        self.ask_about_job(Call::Submit(Box::new(plan.clone())), request).await
    }

    /// Describes a job when it ends, or after `wait`.
    pub(super) async fn watch(&self, folder: &str, job: JobId, wait: Duration) -> Result<JobInfo> {
        let call = Call::Watch { folder: folder.to_owned() };
        self.ask_about_job(call, Request::WatchJob { job, wait }).await
    }

    async fn ask_about_job(&self, call: Call, request: Request) -> Result<JobInfo> {
        let work = async {
            match self.local.call(request).await? {
                Response::Job(job) => Ok(*job),
                other => Err(regrow_core::ErrorKind::Failed.because(format!("got {other:?}"))),
            }
        };
        self.recorder.record(call, work, describe_job).await
    }

    fn client(&self, is_remote: bool) -> &Client {
        if is_remote { &self.remote } else { &self.local }
    }
}

fn parse(path: &str) -> FilePath {
    path.parse().expect("the bucket's name is valid, and so is the rest of each path")
}

fn describe_file(file: &FileInfo) -> Answer {
    let exposure_us = file.exposure.as_micros() as u64;
    Answer::File { id: file.id, content: file.content, durable: file.durable, exposure_us }
}

fn describe_entries(page: &Page<Entry>) -> Vec<(String, u64)> {
    page.items.iter().map(|entry| (entry.path.to_string(), entry.size.0)).collect()
}

fn describe_job(job: &JobInfo) -> Answer {
    Answer::Job(job.state.clone())
}
