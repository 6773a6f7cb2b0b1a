//! Open files, and reads that go from holder to holder, to a relay, and back to the leader.

use std::{
    collections::VecDeque,
    ops::{Bound, Range, RangeBounds},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use regrow_core::{
    ByteCount, CHUNK_SIZE, ChunkDigests, Content, Error, ErrorKind, FileId, FilePath, FileRef,
    Located, Peer, Request, Response, Result,
};

use crate::{
    Client,
    client::LONG_POLL,
    data::{Chunks, Read, verifies_on_all_cores},
    responses::unexpected,
    retry::Retry,
};

/// How long the leader is asked to look for another copy before those that failed get another try.
const LOCATE_WAIT: Duration = Duration::from_secs(5);

/// An open file. It stays bound to the file that its path named when it was opened, so all its
/// reads give the same bytes. Clones share what they learn, and may read at the same time.
#[derive(Clone)]
pub struct File(Arc<Shared>);

struct Shared {
    client: Client,
    path: FilePath,
    file: FileRef,
    known: Mutex<Known>,
}

struct Known {
    /// The ways to the bytes that have not failed since the leader named them, best first.
    routes: VecDeque<Route>,
    digests: Option<Arc<ChunkDigests>>,
    /// A local holder's copy. Each read verifies the chunks of it that it uses.
    mapping: Option<Bytes>,
}

#[derive(Clone, PartialEq)]
struct Route {
    peer: Arc<Peer>,
    way: Way,
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Map,
    Holder,
    Relay(regrow_core::Checkpoint),
}

impl Client {
    /// Opens a file. If it is lost, this waits until it has been rebuilt.
    pub async fn open(&self, path: &FilePath) -> Result<File> {
        let located: Located =
            self.typed_call(Request::Open { path: path.clone(), wait: LONG_POLL }).await?;
        Ok(self.file(path, located.source.file, self.routes(located)))
    }

    /// The file that another client opened, whatever `path` names by now. Its first read finds it.
    pub fn reopen(&self, path: &FilePath, file: FileRef) -> File {
        self.file(path, file, VecDeque::new())
    }

    fn file(&self, path: &FilePath, file: FileRef, routes: VecDeque<Route>) -> File {
        let known = Mutex::new(Known { routes, digests: None, mapping: None });
        File(Arc::new(Shared { client: self.clone(), path: path.clone(), file, known }))
    }

    /// All the bytes of a file. See [`File::map`].
    pub async fn read(&self, path: &FilePath) -> Result<Bytes> {
        self.open(path).await?.map().await
    }

    fn routes(&self, Located { source, relay }: Located) -> VecDeque<Route> {
        let is_local = |peer: &&Arc<Peer>| self.host.as_deref() == Some(peer.host.as_str());
        let by = |way| move |peer: &Arc<Peer>| Route { peer: peer.clone(), way };
        let local = source.holders.iter().filter(is_local).map(by(Way::Map));
        let relay = relay.zip(source.checkpoint).map(|(peer, at)| by(Way::Relay(at))(&peer));
        local.chain(source.holders.iter().map(by(Way::Holder))).chain(relay).collect()
    }
}

impl File {
    /// The path that it was opened by.
    pub fn path(&self) -> &FilePath {
        &self.0.path
    }

    /// Its id.
    pub fn id(&self) -> FileId {
        self.0.file.id
    }

    /// Its size and digest.
    pub fn content(&self) -> Content {
        self.0.file.content
    }

    /// Its size.
    pub fn size(&self) -> ByteCount {
        self.content().size
    }

    /// Whether its path is known to name another file now.
    pub async fn was_overwritten(&self) -> bool {
        self.0.client.stat(self.path()).await.is_ok_and(|now| now.id != self.id())
    }

    /// Whether reads now come from a mapping of a local worker's memory.
    pub fn is_mapped(&self) -> bool {
        self.0.known.lock().mapping.is_some()
    }

    /// Maps a local worker's copy now, if there is one, so that reads go on even if the file is
    /// removed before the first of them. No byte is fetched.
    pub async fn hold(&self) {
        let mut reader = self.reader(..);
        while !reader.wanted.is_empty() && !self.is_mapped() {
            let first = self.0.known.lock().routes.front().cloned();
            let Some(route) = first.filter(|route| route.way == Way::Map) else { return };
            if let Err(error) = reader.start(&route, None).await {
                reader.note_failure(&route, error);
            }
        }
    }

    /// As [`Self::read`], but a large range of a local copy is verified on several cores at once.
    /// The caller's thread is one of them, and does not yield meanwhile.
    pub async fn read_at_once(&self, range: Range<u64>) -> Result<Bytes> {
        self.hold().await;
        let wanted = self.reader(range).remaining();
        let local = {
            let known = self.0.known.lock();
            known.mapping.clone().zip(known.digests.clone())
        };
        if let Some((mapping, digests)) = local
            && verifies_on_all_cores(&mapping, &digests, ChunkDigests::covering(&wanted))
        {
            return Ok(mapping.slice(wanted.start as usize..wanted.end as usize));
        }
        self.read(wanted).await
    }

    /// All its bytes, verified. If a worker on this machine holds the file, they are that worker's
    /// memory and no copy is made; they stay valid whatever happens to the worker or the file.
    pub async fn map(&self) -> Result<Bytes> {
        self.read(..).await
    }

    /// The bytes in `range`, as [`Self::map`] gives them. The range is cut at the file's end.
    pub async fn read(&self, range: impl RangeBounds<u64>) -> Result<Bytes> {
        let mut reader = self.reader(range);
        let wanted = reader.remaining();
        let length = (wanted.end - wanted.start) as usize;
        // Nothing is copied for as long as every chunk comes from one mapping.
        let mut mapping: Option<Bytes> = None;
        let mut copy = Vec::new();
        while let Some(within) = reader.advance().await? {
            if let Feed::Mapping(bytes, _) = &reader.feed
                && copy.is_empty()
                && mapping.get_or_insert_with(|| bytes.clone()).as_ptr() == bytes.as_ptr()
            {
                continue;
            }
            if copy.is_empty() {
                copy.try_reserve_exact(length).map_err(|_| {
                    let path = self.path();
                    ErrorKind::Failed.because(format!("{path} does not fit in memory; stream it"))
                })?;
                let verified = wanted.start as usize..reader.wanted.start as usize - within.len();
                copy.extend_from_slice(mapping.take().as_ref().map_or(&[], |all| &all[verified]));
            }
            copy.extend_from_slice(&reader.feed.bytes()[within]);
        }
        Ok(match mapping {
            Some(mapping) => mapping.slice(wanted.start as usize..wanted.end as usize),
            None => copy.into(),
        })
    }

    /// Reads `range`, which is cut at the file's end, a piece at a time in bounded memory.
    pub fn reader(&self, range: impl RangeBounds<u64>) -> Reader {
        let end = match range.end_bound() {
            Bound::Included(last) => last.saturating_add(1),
            Bound::Excluded(end) => *end,
            Bound::Unbounded => u64::MAX,
        };
        let start = match range.start_bound() {
            Bound::Included(start) => *start,
            Bound::Excluded(before) => before.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = end.min(self.size().0);
        Reader { file: self.clone(), wanted: start.min(end)..end, feed: Feed::None, trouble: None }
    }
}

/// A read in progress. Whatever fails, it goes on from the byte at which it stopped.
pub struct Reader {
    file: File,
    wanted: Range<u64>,
    feed: Feed,
    trouble: Option<Trouble>,
}

/// Where a reader's next chunk comes from.
enum Feed {
    None,
    Mapping(Bytes, Arc<ChunkDigests>),
    Peer(Chunks, Route),
}

/// What has gone wrong since a reader last made progress.
struct Trouble {
    retry: Retry,
    /// The workers that have failed since the leader was last told.
    failed: Vec<String>,
    last: Error,
    has_asked_leader: bool,
}

impl Feed {
    fn bytes(&self) -> &[u8] {
        match self {
            Self::None => &[],
            Self::Mapping(bytes, _) => bytes,
            Self::Peer(chunks, _) => chunks.buffer(),
        }
    }
}

impl Reader {
    /// The part of the file that is still to come.
    pub fn remaining(&self) -> Range<u64> {
        self.wanted.clone()
    }

    /// The next verified bytes: at most a chunk, and never none.
    pub async fn next(&mut self) -> Result<Option<&[u8]>> {
        Ok(self.advance().await?.map(|within| &self.feed.bytes()[within]))
    }

    /// The rest, as a stream that ends after its first error.
    pub fn into_stream(self) -> BoxStream<'static, Result<Bytes>> {
        let step = |mut reader: Self| async move {
            let piece = reader.advance().await?.map(|within| match &reader.feed {
                Feed::Mapping(bytes, _) => bytes.slice(within),
                feed => Bytes::copy_from_slice(&feed.bytes()[within]),
            });
            Ok(piece.map(|piece| (piece, reader)))
        };
        futures::stream::try_unfold(self, step).boxed()
    }

    /// Verifies the next chunk, and says where the wanted part of it is in the feed's bytes.
    async fn advance(&mut self) -> Result<Option<Range<usize>>> {
        if self.wanted.is_empty() {
            return Ok(None);
        }
        let index = self.wanted.start / CHUNK_SIZE as u64;
        let start = index * CHUNK_SIZE as u64;
        let end = self.file.size().0.min(start + CHUNK_SIZE as u64);
        let feed_offset = loop {
            match &mut self.feed {
                Feed::None => self.feed = self.find_feed().await?,
                Feed::Mapping(bytes, digests) => {
                    // Hashing a large mapping never waits, so it would starve other tasks.
                    tokio::task::coop::consume_budget().await;
                    if digests.verifies(index, &bytes[start as usize..end as usize]) {
                        break 0;
                    }
                    // The holder is asked over TCP next, and is blamed if that is wrong too.
                    self.file.0.known.lock().mapping = None;
                    self.feed = Feed::None;
                }
                Feed::Peer(chunks, route) => match chunks.next().await {
                    Ok(_) => break start,
                    Err(error) => {
                        let route = route.clone();
                        self.feed = Feed::None;
                        self.note_failure(&route, error);
                    }
                },
            }
        };
        let piece = self.wanted.start..self.wanted.end.min(end);
        self.wanted.start = piece.end;
        if let Some(trouble) = &mut self.trouble {
            trouble.retry = Retry::new(self.file.0.client.patience().rebuild);
        }
        Ok(Some((piece.start - feed_offset) as usize..(piece.end - feed_offset) as usize))
    }

    async fn find_feed(&mut self) -> Result<Feed> {
        loop {
            let (route, digests) = {
                let known = self.file.0.known.lock();
                if let (Some(mapping), Some(digests)) = (&known.mapping, &known.digests) {
                    return Ok(Feed::Mapping(mapping.clone(), digests.clone()));
                }
                (known.routes.front().cloned(), known.digests.clone())
            };
            match route {
                Some(route) => match self.start(&route, digests).await {
                    Ok(feed) => return Ok(feed),
                    Err(error) => self.note_failure(&route, error),
                },
                None => self.locate().await?,
            }
        }
    }

    async fn start(&self, route: &Route, digests: Option<Arc<ChunkDigests>>) -> Result<Feed> {
        let Shared { client, file, known, .. } = &*self.file.0;
        let checkpoint = match route.way {
            Way::Map => {
                let (mapping, digests) = client.connections().map(&route.peer, *file).await?;
                let mut known = known.lock();
                known.routes.retain(|other| other != route);
                (known.mapping, known.digests) = (Some(mapping.clone()), Some(digests.clone()));
                return Ok(Feed::Mapping(mapping, digests));
            }
            Way::Holder => None,
            Way::Relay(checkpoint) => Some(checkpoint),
        };
        let chunks = ChunkDigests::covering(&self.wanted);
        let read = Read { file: *file, chunks, digests, checkpoint };
        let chunks = client.connections().read(&route.peer, read).await?;
        known.lock().digests = Some(chunks.digests().clone());
        Ok(Feed::Peer(chunks, route.clone()))
    }

    fn note_failure(&mut self, route: &Route, error: Error) {
        tracing::debug!(path = %self.file.path(), %error, "a worker did not serve a read");
        // A socket that is out of reach says nothing about its worker.
        let is_at_fault = route.way != Way::Map || error.is_retryable();
        // The relay may be this very worker, so the leader gets one chance to name another. No more,
        // since a worker that has only dropped its copy is a good relay.
        let spares_relay = self.trouble().has_asked_leader;
        let is_ruled_out = |other: &Route| match other.way {
            _ if other == route => true,
            Way::Relay(_) if spares_relay => false,
            _ => is_at_fault && other.peer == route.peer,
        };
        self.file.0.known.lock().routes.retain(|other| !is_ruled_out(other));
        let trouble = self.trouble();
        if is_at_fault && !trouble.failed.contains(&route.peer.name) {
            trouble.failed.push(route.peer.name.clone());
        }
        trouble.last = error;
    }

    fn trouble(&mut self) -> &mut Trouble {
        let limit = self.file.0.client.patience().rebuild;
        self.trouble.get_or_insert_with(|| Trouble {
            retry: Retry::new(limit),
            failed: Vec::new(),
            last: ErrorKind::TryAgain.because("no worker has it"),
            has_asked_leader: false,
        })
    }

    /// Asks the leader once for new routes. Each failure is reported only once: the worker may be
    /// back by the next time, or be where the file is rebuilt.
    async fn locate(&mut self) -> Result<()> {
        let handle = self.file.clone();
        let Shared { client, path, file, known } = &*handle.0;
        let trouble = self.trouble();
        let why = &trouble.last;
        if !client.wait_out(why, &mut trouble.retry).await {
            return Err(ErrorKind::TryAgain.because(format!(
                "gave up reading {path} after {:.0?}: {why}. See `regrow status`, and try again",
                trouble.retry.elapsed()
            )));
        }
        trouble.has_asked_leader = true;
        let failed = std::mem::take(&mut trouble.failed);
        let wait = LOCATE_WAIT.min(trouble.retry.remaining());
        let in_context = |error: Error| error.kind.because(format!("cannot read {path}: {error}"));
        let answer = client.ask(&Request::Locate { file: file.id, failed, wait }).await;
        match answer.map_err(in_context)? {
            Ok(Response::Located(located)) if located.source.file == *file => {
                known.lock().routes = client.routes(located);
            }
            Ok(other) => return Err(unexpected(&other)),
            Err(error) if error.is_retryable() => trouble.last = error,
            Err(error) if error.kind == ErrorKind::NotFound && handle.was_overwritten().await => {
                let why = format!("{path} was overwritten while it was being read; open it again");
                return Err(ErrorKind::TryAgain.because(why));
            }
            Err(error) => return Err(in_context(error)),
        }
        Ok(())
    }
}
