//! The client, and the retry loop behind every request that it makes.

use std::{sync::Arc, time::Duration};

use rand::{Rng, TryRngCore};
use regrow_core::{ByteCount, Error, ErrorKind, Request, RequestToken, Response, Result};
use regrow_proto::{
    Tls, Token,
    admin::{AdminRequest, CoordinatorStatus},
    control::Answer,
};
use tokio::time::{Instant, timeout};

use crate::{Config, Coordinators, data::Connections, retry::Retry};

/// A change is not sent later than this after its first try, so the leader still knows its token.
const CHANGE_RETRY_MAX: Duration = Duration::from_secs(Request::RETRY_WINDOW.as_secs() / 3);
/// The `wait` of a request that is made again for as long as the client is patient.
pub(crate) const LONG_POLL: Duration = Duration::from_secs(10);
/// A shorter wait is not worth a word.
const WAIT_UNREMARKED_MAX: Duration = Duration::from_secs(3);

type OnWait = dyn Fn(&Error) + Send + Sync;

/// A client of one cluster. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    coordinators: Coordinators,
    connections: Connections,
    patience: Patience,
    on_wait: Option<Arc<OnWait>>,
    /// This machine, as workers name theirs. `None` turns local reads off.
    pub(crate) host: Option<Arc<str>>,
}

/// How long a client goes on before it gives a retryable error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Patience {
    /// For a leader to answer a request, or a worker to take an upload.
    pub answer: Duration,
    /// For a lost file to be rebuilt, or a worker to be drained.
    pub rebuild: Duration,
    /// For a job to end.
    pub job: Duration,
}

impl Default for Patience {
    fn default() -> Self {
        Self {
            answer: Duration::from_secs(60),
            rebuild: Duration::from_secs(3600),
            job: Duration::from_secs(7 * 24 * 3600),
        }
    }
}

/// How far a transfer has come. `done` goes back to zero when an upload starts over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The bytes transferred.
    pub done: ByteCount,
    /// All the bytes, if that is known.
    pub total: Option<ByteCount>,
}

impl Client {
    /// A client of the coordinators at these addresses. Nothing is connected yet.
    pub fn new(coordinators: Vec<String>, token: Token, tls: Option<Tls>) -> Self {
        Self {
            coordinators: Coordinators::new(coordinators, token.clone(), tls.clone()),
            connections: Connections::new(token, tls),
            patience: Patience::default(),
            on_wait: None,
            host: Some(regrow_proto::host_id()).filter(|host| !host.is_empty()).map(Arc::from),
        }
    }

    /// A client of the cluster that `config` describes.
    pub fn from_config(config: &Config) -> Result<Self> {
        Ok(Self::new(config.coordinators.clone(), config.token()?, config.tls()?))
    }

    /// A client of the cluster that [`Config::discover`] finds.
    pub fn discover() -> Result<Self> {
        Self::from_config(&Config::discover()?)
    }

    /// A client of the same cluster under another token. It has connections of its own, so keep it
    /// for as long as that token is in use.
    pub fn with_token(&self, token: Token) -> Self {
        Self {
            coordinators: self.coordinators.with_token(token.clone()),
            connections: self.connections.with_token(token),
            ..self.clone()
        }
    }

    /// The same client with other deadlines.
    pub fn with_patience(self, patience: Patience) -> Self {
        Self { patience, ..self }
    }

    /// The same client, which tells `on_wait` the reason each time that it tries again after a few
    /// seconds of waiting for a leader, a worker or a rebuild.
    pub fn on_wait(self, on_wait: impl Fn(&Error) + Send + Sync + 'static) -> Self {
        Self { on_wait: Some(Arc::new(on_wait)), ..self }
    }

    /// The same client, acting as if no worker were on its machine.
    pub fn remote(self) -> Self {
        Self { host: None, ..self }
    }

    /// Its deadlines.
    pub fn patience(&self) -> Patience {
        self.patience
    }

    /// Its coordinators.
    pub fn coordinators(&self) -> &Coordinators {
        &self.coordinators
    }

    /// Its connections to workers.
    pub fn connections(&self) -> &Connections {
        &self.connections
    }

    /// Sends a request to the leader until it gets an answer that is not retryable, or runs out of
    /// patience. Every try is the same request, token and all.
    pub async fn call(&self, mut request: Request) -> Result<Response> {
        let limit = match request {
            Request::Open { .. } | Request::Locate { .. } | Request::Drain { .. } => {
                self.patience.rebuild
            }
            _ => self.answer_limit(&request),
        };
        let mut retry = Retry::new(limit);
        loop {
            let answer_limit = match wait_of(&mut request) {
                Some(wait) => {
                    *wait = retry.remaining().min(*wait);
                    self.patience.answer
                }
                None => retry.remaining(),
            };
            match self.ask_within(&request, answer_limit).await? {
                Err(error) if error.is_retryable() && !spends_ticket(&request) => {
                    if !self.wait_out(&error, &mut retry).await {
                        return Err(gave_up(&request, &retry, &error));
                    }
                }
                answer => return answer,
            }
        }
    }

    /// Sends a request until a leader answers it, and gives that answer even if it is retryable.
    /// The outer error means that no leader answered, so a change may or may not have happened.
    pub async fn ask(&self, request: &Request) -> Result<Answer> {
        self.ask_within(request, self.answer_limit(request)).await
    }

    /// Sends an operator's command to the coordinator at `address`, retrying like [`Self::call`].
    pub async fn admin(&self, address: &str, request: AdminRequest) -> Result<CoordinatorStatus> {
        let mut retry = Retry::new(self.patience.answer);
        loop {
            match self.coordinators.admin(address, request.clone(), retry.try_limit()).await {
                Err(error) if error.is_retryable() && retry.pause().await => {}
                answer => return answer,
            }
        }
    }

    /// Makes `reason` visible, pauses, and says whether there may be another try.
    pub(crate) async fn wait_out(&self, reason: &Error, retry: &mut Retry) -> bool {
        tracing::debug!(%reason, "waiting to try again");
        if let Some(on_wait) = &self.on_wait
            && retry.elapsed() > WAIT_UNREMARKED_MAX
        {
            on_wait(reason);
        }
        retry.pause().await
    }

    fn answer_limit(&self, request: &Request) -> Duration {
        let limit = self.patience.answer;
        if is_change(request) { limit.min(CHANGE_RETRY_MAX) } else { limit }
    }

    async fn ask_within(&self, request: &Request, limit: Duration) -> Result<Answer> {
        let mut retry = Retry::new(limit);
        loop {
            let mut sent = request.clone();
            let wait = wait_of(&mut sent).map_or(Duration::ZERO, |wait| *wait);
            let call = self.coordinators.try_leader(|mut to| async move { to.call(sent).await });
            let started = Instant::now();
            let error = match timeout(retry.try_limit().saturating_add(wait), call).await {
                Ok(Ok((_, answer))) => return Ok(answer.into_inner()),
                Ok(Err(error)) if error.is_retryable() => error,
                Ok(Err(error)) => return Err(error),
                Err(_) => ErrorKind::TryAgain.because("the presumed leader did not answer"),
            };
            // Time that the first try was asked to wait is not time without a leader.
            retry.excuse_first_try(started.elapsed().min(wait));
            if !self.wait_out(&error, &mut retry).await {
                return Err(gave_up(request, &retry, &error));
            }
        }
    }
}

/// A token for one change. It comes from the kernel: forked children share their parent's generator,
/// and the leader would take their changes for retries of one.
pub(crate) fn fresh_token() -> RequestToken {
    RequestToken(rand::rngs::OsRng.unwrap_err().random())
}

fn wait_of(request: &mut Request) -> Option<&mut Duration> {
    match request {
        Request::Open { wait, .. }
        | Request::Locate { wait, .. }
        | Request::WatchJob { wait, .. }
        | Request::Drain { wait, .. } => Some(wait),
        _ => None,
    }
}

fn is_change(request: &Request) -> bool {
    matches!(
        request,
        Request::Remove { .. }
            | Request::RemovePrefix { .. }
            | Request::CommitUpload { .. }
            | Request::MarkFolder { .. }
            | Request::SetBucket { .. }
            | Request::RemoveBucket { .. }
            | Request::AddRecipe { .. }
            | Request::Submit { .. }
            | Request::CancelJob { .. }
            | Request::CreateToken { .. }
            | Request::RevokeToken { .. }
    )
}

/// Whether a retryable answer means that the upload's ticket is void, so that it has to start over.
fn spends_ticket(request: &Request) -> bool {
    matches!(request, Request::CommitUpload { .. })
}

fn gave_up(request: &Request, retry: &Retry, last: &Error) -> Error {
    let doing = match request {
        Request::Stat { path } | Request::Lineage { path } | Request::Explain { path } => {
            format!("looking up {path}")
        }
        Request::Open { path, .. } => format!("opening {path}"),
        Request::Locate { file, .. } => format!("finding file {file}"),
        Request::Remove { path, .. } => format!("removing {path}"),
        Request::RemovePrefix { prefix, .. } => format!("removing {prefix}"),
        Request::BeginUpload { path, .. } | Request::CommitUpload { path, .. } => {
            format!("writing {path}")
        }
        Request::AddRecipe { name, .. } => format!("adding recipe {name}"),
        Request::Submit { job, .. } => format!("submitting job {:?}", job.name),
        Request::WatchJob { job, .. } => format!("watching job {job}"),
        Request::CancelJob { job } => format!("cancelling job {job}"),
        Request::Drain { worker, .. } => format!("waiting for {worker} to drain"),
        _ => "asking the leader".to_owned(),
    };
    let advice = match is_change(request) {
        true => "It may or may not have happened: check before you try again",
        false => "See `regrow status`, and try again",
    };
    let elapsed = retry.elapsed();
    ErrorKind::TryAgain.because(format!("gave up {doing} after {elapsed:.0?}: {last}. {advice}"))
}
