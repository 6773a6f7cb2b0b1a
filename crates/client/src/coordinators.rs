//! Finding the leader: by hints, by rotation, and by asking the others while a call is unanswered.

use std::{
    error::Error as _,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use regrow_core::{Error, ErrorKind, Result};
use regrow_proto::{
    Tls, Token,
    admin::{AdminRequest, CoordinatorStatus},
    control::{self, CoordinatorClient},
    tls::is_mismatch,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::{Code, Status};

/// How often the coordinators are asked who leads while a call is unanswered.
const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
/// How long a survey waits for a silent coordinator.
const SURVEY_TIMEOUT: Duration = Duration::from_millis(700);
/// How long it goes on once one has said that it leads.
const RIVAL_CLAIM_WAIT: Duration = Duration::from_millis(150);
/// Hints add addresses, up to this many.
const ADDRESSES_MAX: usize = 32;

/// A cluster's coordinators, and which of them seems to lead. Clones share what they learn.
#[derive(Clone)]
pub struct Coordinators(Arc<Shared>);

/// The way to one coordinator.
#[derive(Clone)]
pub struct Contact {
    /// Its `host:port`.
    pub address: Arc<str>,
    /// A connection to it, which is made when first used.
    pub client: CoordinatorClient,
}

struct Shared {
    token: Token,
    tls: Option<Tls>,
    known: Mutex<Known>,
    /// Held while a survey runs, so that any number of waiting calls cost one survey.
    survey: tokio::sync::Mutex<Option<Survey>>,
}

struct Known {
    /// A connection needs a runtime, which the caller of `new` may not be in yet.
    members: Vec<(Arc<str>, OnceLock<CoordinatorClient>)>,
    presumed: usize,
    /// Moves on whatever the hints say, so that one stale hint cannot trap a client.
    rotation: usize,
    /// How many tries in a row have failed because of TLS settings.
    mismatches: usize,
    /// Those that have refused the token since a call last succeeded.
    refusers: Vec<Arc<str>>,
}

struct Survey {
    ended: Instant,
    /// The address asked and the name given, of each coordinator that said that it leads.
    claims: Vec<(Arc<str>, String)>,
}

impl Coordinators {
    /// The coordinators at `addresses` (`host:port`). Nothing is connected yet.
    pub fn new(addresses: Vec<String>, token: Token, tls: Option<Tls>) -> Self {
        let members = addresses.into_iter().map(|at| (at.into(), OnceLock::new())).collect();
        let known = Mutex::new(Known {
            members,
            presumed: 0,
            rotation: 0,
            mismatches: 0,
            refusers: Vec::new(),
        });
        Self(Arc::new(Shared { token, tls, known, survey: tokio::sync::Mutex::default() }))
    }

    /// The same coordinators and presumed leader, under another token.
    pub(crate) fn with_token(&self, token: Token) -> Self {
        let presumed = self.0.known.lock().presumed;
        let other = Self::new(self.addresses(), token, self.0.tls.clone());
        other.0.known.lock().presumed = presumed;
        other
    }

    pub(crate) fn token(&self) -> &Token {
        &self.0.token
    }

    /// The addresses given, and any that hints have added.
    pub fn addresses(&self) -> Vec<String> {
        self.0.known.lock().members.iter().map(|(address, _)| address.to_string()).collect()
    }

    /// Makes one try at `call` on the presumed leader, and gives that contact with the result.
    ///
    /// It gives up as soon as another coordinator says that it leads. After a retryable error the
    /// next try goes elsewhere. The caller supplies the deadline and the backoff.
    pub async fn try_leader<T, Call: Future<Output = Result<T, Status>>>(
        &self,
        call: impl FnOnce(CoordinatorClient) -> Call,
    ) -> Result<(Contact, T)> {
        let contact = self.presumed_leader()?;
        let outcome = tokio::select! {
            biased;
            outcome = call(contact.client.clone()) => outcome,
            () = self.superseded(&contact) => return Err(ErrorKind::TryAgain.because(format!(
                "the coordinator at {} did not answer, and another leads", contact.address
            ))),
        };
        let value = outcome.map_err(|status| self.turned_away(&contact, &status))?;
        let mut known = self.0.known.lock();
        (known.mismatches, known.refusers) = Default::default();
        Ok((contact, value))
    }

    /// The coordinator to try next.
    fn presumed_leader(&self) -> Result<Contact> {
        let known = self.0.known.lock();
        let member = known.members.get(known.presumed).map(|(address, _)| address.clone());
        drop(known);
        self.contact(&member.ok_or_else(|| ErrorKind::Invalid.because("no coordinator is named"))?)
    }

    /// Notes that a call or a session on `contact` ended with `status`, and gives that as an error.
    /// The presumed leader becomes the one that it hints at, or else the next in turn.
    pub fn turned_away(&self, contact: &Contact, status: &Status) -> Error {
        let hint = control::leader_hint(status).filter(|hint| **hint != *contact.address);
        let mut known = self.0.known.lock();
        // Calls that fail together must move on by one, and not past the leader.
        if known.members.get(known.presumed).is_some_and(|(at, _)| *at == contact.address) {
            match hint.and_then(|hint| known.index_of(hint)) {
                Some(index) => known.presumed = index,
                None => known.rotate(),
            }
            known.mismatches = if is_mismatch(status) { known.mismatches + 1 } else { 0 };
        }
        let error = explain(&contact.address, status);
        // One coordinator's bad certificate must not keep a client from the others.
        if is_mismatch(status) && known.mismatches < known.members.len() {
            return Error { kind: ErrorKind::TryAgain, ..error };
        }
        // An address may have passed to another cluster, which refuses a token that is right.
        if status.code() == Code::Unauthenticated && !known.most_refuse(&contact.address) {
            return Error { kind: ErrorKind::TryAgain, ..error };
        }
        error
    }

    /// Returns once a coordinator other than `contact` says that it leads, and presumes that it does.
    /// It is raced with a call that a paused or cut-off leader would leave hanging.
    async fn superseded(&self, contact: &Contact) {
        loop {
            sleep(SURVEY_INTERVAL).await;
            let claims = self.claims().await;
            // One coordinator may be known by two addresses.
            let own_name = claims.iter().find(|(at, _)| *at == contact.address).map(|own| &own.1);
            if let Some((address, _)) = claims.iter().find(|(_, name)| Some(name) != own_name) {
                let mut known = self.0.known.lock();
                known.presumed = known.index_of(address).unwrap_or(known.presumed);
                return;
            }
        }
    }

    /// Makes one try at an operator's command to the coordinator at `address`, for at most `limit`.
    pub async fn admin(
        &self,
        address: &str,
        request: AdminRequest,
        limit: Duration,
    ) -> Result<CoordinatorStatus> {
        let mut client = self.contact(address)?.client;
        match timeout(limit, client.admin(request)).await {
            Ok(Ok(answer)) => answer.into_inner(),
            Ok(Err(status)) => Err(explain(address, &status)),
            Err(_) => Err(ErrorKind::TryAgain
                .because(format!("the coordinator at {address} did not answer in {limit:.1?}"))),
        }
    }

    /// What each coordinator says of itself within `limit`, by its address.
    pub async fn describe_all(&self, limit: Duration) -> Vec<(String, Result<CoordinatorStatus>)> {
        let describe = |address: String| async move {
            let status = self.admin(&address, AdminRequest::Describe, limit).await;
            (address, status)
        };
        join_all(self.addresses().into_iter().map(describe)).await
    }

    async fn claims(&self) -> Vec<(Arc<str>, String)> {
        let mut survey = self.0.survey.lock().await;
        if let Some(recent) = survey.as_ref().filter(|last| last.ended.elapsed() < SURVEY_INTERVAL)
        {
            return recent.claims.clone();
        }
        let describe = |address: String| async move {
            (self.admin(&address, AdminRequest::Describe, SURVEY_TIMEOUT).await, address)
        };
        let mut answers: FuturesUnordered<_> = self.addresses().into_iter().map(describe).collect();
        let mut deadline = Instant::now() + SURVEY_TIMEOUT;
        let mut claims = Vec::new();
        while let Ok(Some((status, address))) = timeout_at(deadline, answers.next()).await {
            if let Some(leader) = status.ok().filter(|status| status.is_leader) {
                claims.push((address.into(), leader.name));
                deadline = deadline.min(Instant::now() + RIVAL_CLAIM_WAIT);
            }
        }
        survey.insert(Survey { ended: Instant::now(), claims }).claims.clone()
    }

    fn contact(&self, address: &str) -> Result<Contact> {
        let known = self.0.known.lock();
        let member = known.members.iter().find(|(at, _)| **at == *address);
        if let Some((address, client)) = member.and_then(|(at, slot)| Some((at, slot.get()?))) {
            return Ok(Contact { address: address.clone(), client: client.clone() });
        }
        let client =
            control::connect(address, &self.0.token, self.0.tls.as_ref()).map_err(|_| {
                ErrorKind::Invalid.because(format!("{address:?} is not an address like host:port"))
            })?;
        if let Some((_, slot)) = member {
            slot.get_or_init(|| client.clone());
        }
        Ok(Contact { address: address.into(), client })
    }
}

impl Known {
    fn index_of(&mut self, address: &str) -> Option<usize> {
        let index = self.members.iter().position(|(at, _)| **at == *address);
        let is_address = || address.parse::<tonic::transport::Uri>().is_ok();
        if index.is_none() && self.members.len() < ADDRESSES_MAX && is_address() {
            self.members.push((address.into(), OnceLock::new()));
            return Some(self.members.len() - 1);
        }
        index
    }

    /// Notes that the one at `address` has refused the token, and says whether a majority has.
    fn most_refuse(&mut self, address: &Arc<str>) -> bool {
        if !self.refusers.contains(address) {
            self.refusers.push(address.clone());
        }
        self.refusers.len() * 2 > self.members.len()
    }

    fn rotate(&mut self) {
        self.rotation = (self.rotation + 1) % self.members.len();
        if self.rotation == self.presumed {
            self.rotation = (self.rotation + 1) % self.members.len();
        }
        self.presumed = self.rotation;
    }
}

fn explain(address: &str, status: &Status) -> Error {
    // A transport error's own text is "transport error". What happened is at the end of its chain.
    let cause = std::iter::successors(status.source(), |&error| error.source()).last();
    let why = cause.map_or_else(|| status.message().to_owned(), ToString::to_string);
    let (kind, advice) = match status.code() {
        Code::Unauthenticated | Code::PermissionDenied => {
            (ErrorKind::Unauthorized, "; check `token_file`")
        }
        Code::InvalidArgument | Code::OutOfRange => (ErrorKind::Invalid, ""),
        Code::FailedPrecondition => (ErrorKind::Failed, ""),
        _ if is_mismatch(status) => (ErrorKind::Failed, ""),
        _ => (ErrorKind::TryAgain, ""),
    };
    kind.because(format!("the coordinator at {address}: {why}{advice}"))
}
