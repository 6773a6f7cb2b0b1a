//! Gets the files that attempts need and the leader asks for, each once however many want it.

mod landings;
mod transfer;

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use regrow_core::{ByteCount, ClusterId, FileRef, Input, Outcome, Report, Source};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::{Instant, timeout_at},
};

pub(crate) use self::landings::Progress;
use self::{
    landings::Landings,
    transfer::{Failure, SilentHolders, transfer},
};
use crate::{
    memory::{FileCopy, Reservation, footprint},
    outbox::SessionOutbox,
    worker::Worker,
};

const INPUTS_AT_ONCE_MAX: usize = 32;
const ORDERS_AT_ONCE_MAX: usize = 8;
/// Once an input is missing the others get this long, so that the leader hears of most together.
const STRAGGLER_PATIENCE: Duration = Duration::from_millis(250);
/// A copy that the leader asks for stands in line with attempts, so it must not stand there long.
const ROOM_PATIENCE: Duration = Duration::from_secs(2);

/// A smaller file is sent in about the time that it takes to be referred to another worker.
const FORWARDED_SIZE_MIN: ByteCount = ByteCount::mib(1);

/// Where a file's copy will be once anyone who wants it has fetched it.
type Arrival = OnceCell<Arc<FileCopy>>;

/// What all fetches share.
pub(crate) struct Fetches {
    /// Files that are wanted and were not kept when they were asked for. Only attempts see these.
    arrivals: Mutex<HashMap<FileRef, Weak<Arrival>>>,
    pub(crate) landings: Landings,
    silent_holders: SilentHolders,
    orders: Semaphore,
}

impl Fetches {
    pub(crate) fn new() -> Self {
        Self {
            arrivals: Mutex::default(),
            landings: Landings::default(),
            silent_holders: SilentHolders::default(),
            orders: Semaphore::new(ORDERS_AT_ONCE_MAX),
        }
    }

    fn arrival(&self, file: FileRef) -> Arc<Arrival> {
        let mut arrivals = self.arrivals.lock();
        if let Some(shared) = arrivals.get(&file).and_then(Weak::upgrade) {
            return shared;
        }
        if arrivals.len() == arrivals.capacity() {
            arrivals.retain(|_, arrival| arrival.strong_count() > 0);
            let live = arrivals.len();
            arrivals.reserve(live);
        }
        let arrival = Arc::default();
        arrivals.insert(file, Arc::downgrade(&arrival));
        arrival
    }
}

/// The distinct files that one attempt reads. They stay in memory for as long as this lives.
#[derive(Default)]
pub(crate) struct Needs(BTreeMap<FileRef, Need>);

struct Need {
    source: Source,
    /// The cluster for which the copy is to be kept, if it is to be.
    keep_for: Option<ClusterId>,
    arrival: Arc<Arrival>,
}

impl Needs {
    pub(crate) fn gather<'a>(worker: &Worker, inputs: impl Iterator<Item = &'a Input>) -> Self {
        let (mut needs, cluster) = (BTreeMap::new(), worker.holdings.cluster());
        for Input { source, keep } in inputs {
            let kept = worker.holdings.copy(&source.file);
            let keep_for = cluster.filter(|_| *keep && kept.is_none());
            let need = needs.entry(source.file).or_insert_with(|| {
                let arrival = match kept {
                    Some(copy) => Arc::new(Arrival::from(copy)),
                    None => worker.fetches.arrival(source.file),
                };
                Need { source: source.clone(), keep_for, arrival }
            });
            need.keep_for = need.keep_for.or(keep_for);
        }
        Self(needs)
    }

    pub(crate) fn footprint(&self) -> ByteCount {
        self.0.values().map(Need::footprint).sum()
    }

    /// The memory that those which have not arrived will take.
    pub(crate) fn absent(&self) -> ByteCount {
        self.0.values().filter(|need| !need.arrival.initialized()).map(Need::footprint).sum()
    }

    /// A file that has arrived.
    pub(crate) fn copy(&self, file: &FileRef) -> Option<&Arc<FileCopy>> {
        self.0.get(file)?.arrival.get()
    }

    /// Fetches the absent files into `reservation`.
    pub(crate) async fn fetch(
        &self,
        worker: &Worker,
        mut reservation: Reservation,
    ) -> Result<(), Outcome> {
        let mut fetches = Vec::with_capacity(self.0.len());
        for need in self.0.values() {
            let bytes = if need.arrival.initialized() { ByteCount::ZERO } else { need.footprint() };
            let (file, fetch) = (need.source.file, need.satisfy(worker, reservation.split(bytes)));
            fetches.push(fetch.map(move |result| (file, result)).boxed());
        }
        drop(reservation);
        let mut results = stream::iter(fetches).buffer_unordered(INPUTS_AT_ONCE_MAX);
        let (first, why) = loop {
            match results.next().await {
                None => return Ok(()),
                Some((_, Ok(()))) => {}
                Some((_, Err(Failure::Local(why)))) => return Err(Outcome::Aborted { why }),
                Some((file, Err(Failure::Missing(why)))) => break (file, why),
            }
        };
        let (mut files, deadline) = (vec![first], Instant::now() + STRAGGLER_PATIENCE);
        while let Ok(Some((file, result))) = timeout_at(deadline, results.next()).await {
            files.extend(matches!(result, Err(Failure::Missing(_))).then_some(file));
        }
        Err(Outcome::InputsMissing { files, why })
    }
}

impl Need {
    fn footprint(&self) -> ByteCount {
        footprint(self.source.file.content.size)
    }

    async fn satisfy(&self, worker: &Worker, reservation: Reservation) -> Result<(), Failure> {
        let file = self.source.file;
        // The leader has a copy kept if others want the file too.
        let is_hot = self.keep_for.is_some() && file.content.size >= FORWARDED_SIZE_MIN;
        let mut notice = None;
        let get = async || match worker.holdings.copy(&file) {
            Some(made_meanwhile) => Ok(made_meanwhile),
            None => {
                notice = is_hot.then(|| worker.fetches.landings.announce(file));
                let followers = notice.as_ref().map(|notice| &notice.progress);
                Box::pin(transfer(worker, &self.source, reservation, followers)).await
            }
        };
        let copy = self.arrival.get_or_try_init(get).await?;
        if let Some(cluster) = self.keep_for {
            worker.holdings.keep(cluster, file, copy);
        }
        Ok(())
    }
}

/// Carries out the leader's order to get a copy and keep it.
pub(crate) fn order(
    worker: Arc<Worker>,
    source: Source,
    outbox: SessionOutbox,
) -> impl Future<Output = ()> {
    let file = source.file;
    let is_kept = worker.holdings.copy(&file).is_some();
    if is_kept {
        let _ = outbox.send(Report::Gained(vec![file]));
    }
    async move {
        if !is_kept && let Err(why) = fetch_to_keep(&worker, source).await {
            let _ = outbox.send(Report::FetchFailed { file, why });
        }
    }
}

async fn fetch_to_keep(worker: &Worker, source: Source) -> Result<(), String> {
    let _place = worker.fetches.orders.acquire().await;
    let needs = Needs::gather(worker, [Input { source, keep: true }].iter());
    if needs.footprint() > worker.room.memory {
        return Err(format!("it is larger than the worker's {}", worker.room.memory));
    }
    let reservation = worker.room.ticket().reserve(ROOM_PATIENCE, || needs.absent()).await?;
    needs.fetch(worker, reservation).await.map_err(|outcome| match outcome {
        Outcome::InputsMissing { why, .. } | Outcome::Aborted { why } => why,
        other => format!("{other:?}"),
    })
}
