//! What every data route has in common: the visitor's token, the limits, and errors as HTTP.

use std::{io, sync::Arc, thread, time::Duration};

use axum::{
    extract::{RawQuery, State},
    http::{HeaderMap, HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
    routing::{MethodRouter, get},
};
use hashlink::LruCache;
use parking_lot::Mutex;
use regrow_client::{Client, Error, ErrorKind, Patience, Result, Token};
use regrow_web::bearer;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::{
    runtime,
    sync::{Semaphore, oneshot},
    time::timeout,
};

/// Long enough to sit out an election, and short enough that the page soon says there is no leader.
const LEADER_PATIENCE: Duration = Duration::from_secs(3);
const ANSWER_PATIENCE: Duration = Duration::from_secs(7);
/// More wait their turn, so any number of open pages put little in the leader's queue.
const ANSWERS_AT_ONCE_MAX: usize = 16;
const CLIENTS_MAX: usize = 64;

pub(crate) struct Visitors {
    template: Client,
    cluster_token: Token,
    /// By the token's id. Each has connections of its own.
    clients: Mutex<LruCache<Option<String>, Client>>,
    turns: Semaphore,
    /// The HTTP port shares its thread with Raft, which must not wait while a large answer is built.
    runtime: runtime::Handle,
    _stop_on_drop: oneshot::Sender<()>,
}

/// Someone whose token is genuine. Only the leader knows whether a scoped one still holds.
#[derive(Clone)]
pub(crate) struct Visitor {
    pub(crate) client: Client,
    pub(crate) is_scoped: bool,
}

/// A route that gives what `answer` makes of the query's parameters.
pub(crate) fn data<Parameters, Answer>(
    answer: fn(Visitor, Parameters) -> Answer,
) -> MethodRouter<Arc<Visitors>>
where
    Parameters: DeserializeOwned + Send + 'static,
    Answer: Future<Output = Result<Value>> + Send + 'static,
{
    get(async move |State(all): State<Arc<Visitors>>, headers: HeaderMap, RawQuery(query)| {
        let asked = all.admit(&headers).and_then(|visitor| Ok((visitor, parse(query)?)));
        let (visitor, parameters) = match asked {
            Ok(asked) => asked,
            Err(error) => return failure(&error),
        };
        let respond = async move {
            match answer(visitor.clone(), parameters).await {
                Ok(value) => json_response(StatusCode::OK, &value),
                Err(error) if error.kind == ErrorKind::Unauthorized => visitor.refuse(&error).await,
                Err(error) => failure(&error),
            }
        };
        all.in_turn(respond).await
    })
}

impl Visitors {
    pub(crate) fn new(client: Client, cluster_token: Token) -> io::Result<Self> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        thread::Builder::new().name("dashboard".into()).spawn(move || runtime.block_on(stopped))?;
        Ok(Self {
            template: client
                .with_patience(Patience { answer: LEADER_PATIENCE, ..Patience::default() }),
            cluster_token,
            clients: Mutex::new(LruCache::new(CLIENTS_MAX)),
            turns: Semaphore::new(ANSWERS_AT_ONCE_MAX),
            runtime: handle,
            _stop_on_drop: stop,
        })
    }

    fn admit(&self, headers: &HeaderMap) -> Result<Visitor> {
        let refused = |why| ErrorKind::Unauthorized.because(why);
        let token: Token = bearer(headers)
            .ok_or_else(|| refused("send a token, as `Authorization: Bearer TOKEN`"))?
            .parse()?;
        let presented = token.expose().as_bytes();
        let id = match token.id() {
            _ if self.cluster_token.admits(presented) => None,
            Some(id) if self.cluster_token.derive(id).admits(presented) => Some(id.to_owned()),
            _ => return Err(refused("that is not a token of this cluster")),
        };
        let (is_scoped, mut clients) = (id.is_some(), self.clients.lock());
        let known = clients.get(&id).cloned();
        let client = known.unwrap_or_else(|| self.template.with_token(token));
        clients.insert(id, client.clone());
        Ok(Visitor { client, is_scoped })
    }

    async fn in_turn(
        self: Arc<Self>,
        respond: impl Future<Output = Response> + Send + 'static,
    ) -> Response {
        let runtime = self.runtime.clone();
        let in_turn = async move {
            let _turn = self.turns.acquire().await;
            respond.await
        };
        match runtime.spawn(async { timeout(ANSWER_PATIENCE, in_turn).await }).await {
            Ok(Ok(response)) => response,
            Ok(Err(_)) => {
                failure(&ErrorKind::TryAgain.because("the leader took too long to answer"))
            }
            Err(error) => failure(&ErrorKind::Failed.because(error.to_string())),
        }
    }
}

impl Visitor {
    /// Succeeds unless the token is revoked or has expired, or there is no leader to ask.
    pub(crate) async fn confirm(&self) -> Result<()> {
        if self.is_scoped {
            self.client.status().await?;
        }
        Ok(())
    }

    /// A token that merely lacks a right stays signed in.
    async fn refuse(&self, refusal: &Error) -> Response {
        match self.confirm().await {
            Ok(()) => error_response(StatusCode::FORBIDDEN, "forbidden", refusal),
            Err(error) => failure(&error),
        }
    }
}

fn parse<Parameters: DeserializeOwned>(query: Option<String>) -> Result<Parameters> {
    serde_urlencoded::from_str(&query.unwrap_or_default())
        .map_err(|error| ErrorKind::Invalid.because(format!("the address is malformed: {error}")))
}

fn failure(error: &Error) -> Response {
    let (status, kind) = match error.kind {
        ErrorKind::Unauthorized => (StatusCode::UNAUTHORIZED, "unauthorized"),
        ErrorKind::NotFound => (StatusCode::NOT_FOUND, "not-found"),
        ErrorKind::Invalid => (StatusCode::BAD_REQUEST, "invalid"),
        ErrorKind::TryAgain => (StatusCode::SERVICE_UNAVAILABLE, "try-again"),
        _ => (StatusCode::INTERNAL_SERVER_ERROR, "failed"),
    };
    let mut response = error_response(status, kind, error);
    if status == StatusCode::UNAUTHORIZED {
        response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

fn error_response(status: StatusCode, kind: &str, error: &Error) -> Response {
    json_response(status, &json!({ "kind": kind, "message": error.message }))
}

fn json_response(status: StatusCode, value: &Value) -> Response {
    (status, [(header::CONTENT_TYPE, "application/json")], value.to_string()).into_response()
}
