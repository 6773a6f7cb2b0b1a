//! The worker's sessions with the leader, one after another, and the dispatch of its commands.
//!
//! Nothing here blocks or takes long. Whatever does is started on the data threads.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use regrow_client::{Contact, Coordinators};
use regrow_core::{Addresses, ClusterId, Command, Epoch, Report};
use regrow_proto::control::{Commands, Reports};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout},
};
use tonic::{Status, Streaming};

use crate::{
    attempt, checkpoint, fetch, heartbeats::Heartbeats, outbox::SessionOutbox, storage,
    worker::Worker,
};

/// A try is given up sooner if another coordinator says that it leads.
const WELCOME_PATIENCE: Duration = Duration::from_secs(10);
const SILENCE_MAX: Duration = Duration::from_millis(2500);
const SILENT_HEARTBEATS_MIN: u32 = 3;
const IDLE_AFTER_HEARTBEATS: u32 = 3;
const HEARTBEAT_MIN: Duration = Duration::from_millis(10);
const HEARTBEAT_MAX: Duration = Duration::from_secs(60);
/// Between tries. A cluster that has had no leader for long is asked less often.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL_LATE: Duration = Duration::from_millis(200);
const LATE_AFTER: Duration = Duration::from_secs(30);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);
/// With pages of inventory, this keeps a message to about 60 KiB. The leader keeps a buffer for
/// each session that is as large as its largest message.
const REPORTS_PER_MESSAGE_MAX: usize = 8;

/// What lasts from one session to the next.
pub(crate) struct Sessions {
    worker: Arc<Worker>,
    coordinators: Coordinators,
    highest_epoch: Epoch,
    addresses: Addresses,
}

/// Why a session ended, or never began.
enum End {
    Retired(String),
    Broken(String),
}

/// A session that the leader has welcomed.
struct Session {
    contact: Contact,
    commands: Streaming<Commands>,
    outbox: SessionOutbox,
    heartbeats: Arc<Heartbeats>,
    /// Work whose result no later session would hear of, so it ends with this one.
    errands: JoinSet<()>,
    /// Those that came with the welcome.
    first_commands: Commands,
}

impl Sessions {
    pub(crate) fn new(worker: Arc<Worker>, http: Option<String>) -> Self {
        // Not the worker's client's, whose connections would be driven by the data threads.
        let coordinators = Coordinators::new(
            worker.config.coordinators.clone(),
            worker.token.clone(),
            worker.tls.clone(),
        );
        let storage = &worker.config.durable;
        let durable = storage.is_bundled().then(|| storage.endpoint.clone());
        let addresses = Addresses { http, durable };
        Self { worker, coordinators, highest_epoch: Epoch::default(), addresses }
    }

    /// Gives the leader's reason.
    pub(crate) async fn until_retired(mut self) -> String {
        let (mut alone_since, mut next_complaint) = (Instant::now(), Instant::now() + SILENCE_MAX);
        loop {
            match self.open().await {
                Ok(session) => {
                    self.worker.activity.on_session();
                    match self.attend(session).await {
                        End::Retired(why) => return why,
                        End::Broken(why) => {
                            tracing::warn!(why, "the session ended");
                            self.worker.activity.on_no_session(why);
                        }
                    }
                    (alone_since, next_complaint) = (Instant::now(), Instant::now() + SILENCE_MAX);
                }
                Err(End::Retired(why)) => return why,
                Err(End::Broken(why)) if Instant::now() >= next_complaint => {
                    tracing::warn!(why, "no leader has welcomed this worker; it keeps trying");
                    next_complaint = Instant::now() + COMPLAINT_INTERVAL;
                    self.worker.activity.on_no_session(why);
                }
                Err(End::Broken(why)) => self.worker.activity.on_no_session(why),
            }
            self.worker.holdings.close_session();
            let is_late = alone_since.elapsed() > LATE_AFTER;
            let pause = if is_late { RETRY_INTERVAL_LATE } else { RETRY_INTERVAL };
            sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    async fn open(&mut self) -> Result<Session, End> {
        let (outbox, queued) = mpsc::unbounded_channel();
        let hello = self.worker.holdings.open_session(self.worker.info.clone(), &outbox);
        let (release, released) = oneshot::channel();
        let reports = stream::iter([vec![Report::Hello(Box::new(hello))]]).chain(in_batches(
            self.worker.clone(),
            queued,
            released,
        ));
        let welcomed = self.coordinators.try_leader(async |mut client| {
            let welcome = async {
                let mut commands = client.session(reports).await?.into_inner();
                let first = commands.message().await?.unwrap_or_default();
                Ok((commands, first))
            };
            let silent = |_| Status::unavailable("it did not answer a hello");
            timeout(WELCOME_PATIENCE, welcome).await.map_err(silent)?
        });
        let (contact, (commands, mut first_commands)) =
            welcomed.await.map_err(|error| End::Broken(error.message))?;
        let (cluster, epoch, heartbeat) =
            match first_commands.drain(..first_commands.len().min(1)).next() {
                Some(Command::Welcome { cluster, epoch, heartbeat }) => (cluster, epoch, heartbeat),
                Some(Command::Retire { why }) => return Err(End::Retired(why)),
                _ => return Err(self.leave(&contact, &Status::unavailable("it sent no welcome"))),
            };
        self.accept(&contact, cluster, epoch)?;
        let period = heartbeat.clamp(HEARTBEAT_MIN, HEARTBEAT_MAX);
        let heartbeats = Arc::new(Heartbeats::new(period, Instant::now()));
        let _ = release.send(heartbeats.clone());
        tracing::info!(leader = &*contact.address, %epoch, "a session has begun");
        let _ = outbox.send(Report::Addresses(Box::new(self.addresses.clone())));
        let mut errands = JoinSet::new();
        self.worker.storage().iter().for_each(|storage| storage.forget_mark());
        errands.spawn_on(storage::vet(self.worker.clone(), outbox.clone()), &self.worker.data);
        Ok(Session { contact, commands, outbox, heartbeats, errands, first_commands })
    }

    fn accept(&mut self, contact: &Contact, cluster: ClusterId, epoch: Epoch) -> Result<(), End> {
        let before = self.worker.holdings.cluster();
        if before != Some(cluster) {
            self.worker.reset(Some(cluster));
            self.highest_epoch = epoch;
            if let Some(before) = before {
                // The hello and the queued inventory tell of the other cluster, so it starts over.
                tracing::warn!(%before, now = %cluster, "the cluster is another, so all is dropped");
                return Err(End::Broken("the cluster is another".to_owned()));
            }
        }
        if epoch < self.highest_epoch {
            let why = format!("its epoch is {epoch}, and {} has been seen", self.highest_epoch);
            return Err(self.leave(contact, &Status::unavailable(why)));
        }
        self.highest_epoch = epoch;
        Ok(())
    }

    async fn attend(&self, mut session: Session) -> End {
        let heartbeats = session.heartbeats.clone();
        let mut next_heartbeat = std::pin::pin!(sleep_until(heartbeats.next()));
        // Counted in heartbeats and not in time, so that a worker that was itself stalled does not
        // take the leader for silent.
        let unanswered_max = SILENCE_MAX.div_duration_f64(heartbeats.period).ceil() as u32;
        let (mut unanswered, mut idle_heartbeats) = (0, 0u32);
        let mut commands = std::mem::take(&mut session.first_commands);
        let status = loop {
            if commands.iter().any(|command| *command != Command::Alive) {
                idle_heartbeats = 0;
            }
            for command in commands.drain(..) {
                if let Err(end) = self.obey(&mut session, command) {
                    return end;
                }
            }
            tokio::select! {
                message = session.commands.message() => match message {
                    Ok(Some(more)) => {
                        heartbeats.on_heard(Instant::now());
                        (commands, unanswered) = (more, 0);
                    }
                    Ok(None) => break Status::unavailable("it ended the session"),
                    Err(status) => break status,
                },
                () = &mut next_heartbeat => {
                    while session.errands.try_join_next().is_some() {}
                    let is_due = heartbeats.take_due(Instant::now());
                    next_heartbeat.as_mut().reset(heartbeats.next());
                    if !is_due {
                        continue;
                    }
                    if unanswered >= unanswered_max.max(SILENT_HEARTBEATS_MIN) {
                        break Status::unavailable("it fell silent");
                    }
                    unanswered += 1;
                    idle_heartbeats = idle_heartbeats.saturating_add(1);
                    if idle_heartbeats == IDLE_AFTER_HEARTBEATS {
                        self.worker.data.spawn_blocking(crate::memory::return_free_heap);
                    }
                    let _ = session.outbox.send(Report::Alive { memory_used: self.worker.tmpfs.used() });
                }
            }
        };
        self.leave(&session.contact, &status)
    }

    fn obey(&self, session: &mut Session, command: Command) -> Result<(), End> {
        let Session { outbox, errands, .. } = session;
        let (worker, data) = (&self.worker, &self.worker.data);
        match command {
            Command::Welcome { .. } | Command::Alive => {}
            Command::Run(spec) => attempt::start(worker, *spec),
            Command::Settle(attempts) => {
                worker.holdings.settle(&attempts);
                worker.attempts.withdraw_settled();
            }
            Command::Drop(files) => worker.holdings.drop_copies(&files),
            Command::Upload { object, files, compression } => {
                let upload =
                    checkpoint::upload(worker.clone(), object, &files, compression, outbox.clone());
                errands.spawn_on(upload, data);
            }
            Command::Fetch(source) => {
                errands.spawn_on(fetch::order(worker.clone(), source, outbox.clone()), data);
            }
            Command::DeleteObjects(objects) => {
                errands.spawn_on(checkpoint::delete(worker.clone(), objects), data);
            }
            Command::ListObjects => {
                errands.spawn_on(checkpoint::list(worker.clone(), outbox.clone()), data);
            }
            Command::Retire { why } => return Err(End::Retired(why)),
        }
        Ok(())
    }

    /// Makes the next try go to another coordinator.
    fn leave(&self, contact: &Contact, status: &Status) -> End {
        End::Broken(self.coordinators.turned_away(contact, status).message)
    }
}

/// All that is queued goes in one message. Nothing goes before the welcome has been accepted, so a
/// deposed leader, or another cluster's, hears no more than the hello.
fn in_batches(
    worker: Arc<Worker>,
    mut queued: mpsc::UnboundedReceiver<Report>,
    released: oneshot::Receiver<Arc<Heartbeats>>,
) -> impl stream::Stream<Item = Reports> {
    let batches = move |heartbeats: Arc<Heartbeats>| {
        let reports = stream::poll_fn(move |context| queued.poll_recv(context));
        reports.ready_chunks(REPORTS_PER_MESSAGE_MAX).map(move |mut batch| {
            if heartbeats.on_speaking(Instant::now()) {
                batch.push(Report::Memory { used: worker.tmpfs.used() });
            }
            batch
        })
    };
    stream::once(async { stream::iter(released.await.map(batches)).flatten() }).flatten()
}
