//! `/metrics` and `/health`, and who may see what of them.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    extract::State,
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use regrow_proto::Token;
use tokio::time::timeout;

use crate::{Identity, Observed, Sheet, metrics_token, process, requests};

/// Twice this is less than the 10 s for which Prometheus waits.
const PATIENCE: Duration = Duration::from_secs(4);
const TEXT_FORMAT: &str = "text/plain; version=0.0.4; charset=utf-8";

struct Site<Node> {
    node: Arc<Node>,
    identity: Identity,
    tokens: [Token; 2],
}

#[derive(PartialEq)]
enum Caller {
    Anonymous,
    Trusted,
    Mistaken,
}

pub(crate) fn of_node(node: Arc<impl Observed>, identity: Identity, token: Token) -> Router {
    Router::new()
        .route("/metrics", get(metrics))
        .route("/health", get(ready))
        .route("/health/ready", get(ready))
        .route("/health/live", get(live))
        .with_state(Arc::new(Site { node, identity, tokens: [metrics_token(&token), token] }))
}

/// What a request presents as `Authorization: Bearer TOKEN`.
pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

impl<Node: Observed> Site<Node> {
    fn caller(&self, headers: &HeaderMap) -> Caller {
        if !headers.contains_key(header::AUTHORIZATION) {
            return Caller::Anonymous;
        }
        let is_right =
            |presented: &str| self.tokens.iter().any(|token| token.admits(presented.as_bytes()));
        if bearer(headers).is_some_and(is_right) { Caller::Trusted } else { Caller::Mistaken }
    }

    async fn readiness(&self) -> Result<(), String> {
        let late = |_| Err(format!("it could not tell within {PATIENCE:?}"));
        timeout(PATIENCE, self.node.readiness()).await.unwrap_or_else(late)
    }
}

async fn metrics(State(site): State<Arc<Site<impl Observed>>>, headers: HeaderMap) -> Response {
    if site.caller(&headers) != Caller::Trusted {
        return refusal();
    }
    let mut sheet = Sheet::default();
    let Identity { node, role, rack } = &site.identity;
    let wire = regrow_proto::WIRE_VERSION.to_string();
    let labels = ["node", "role", "rack", "version", "wire_version"];
    let values = [node, *role, rack, env!("CARGO_PKG_VERSION"), &wire];
    sheet.gauges("regrow_node_info", "Which node this is", labels, [(values, 1u32)]);
    let is_ready = site.readiness().await.is_ok();
    sheet.gauge("regrow_ready", "Whether the node can do its work, as /health says", is_ready);
    // What has been written down by then is still true.
    let _ = timeout(PATIENCE, site.node.measure(&mut sheet)).await;
    requests::measure(&mut sheet);
    process::measure(&mut sheet);
    ([(header::CONTENT_TYPE, TEXT_FORMAT)], sheet.into_text()).into_response()
}

async fn ready(State(site): State<Arc<Site<impl Observed>>>, headers: HeaderMap) -> Response {
    let caller = site.caller(&headers);
    match site.readiness().await {
        Ok(()) => verdict(&caller, StatusCode::OK, "ready"),
        Err(why) => verdict(&caller, StatusCode::SERVICE_UNAVAILABLE, &format!("not ready: {why}")),
    }
}

async fn live(State(site): State<Arc<Site<impl Observed>>>, headers: HeaderMap) -> Response {
    verdict(&site.caller(&headers), StatusCode::OK, "live")
}

/// Load balancers hold no token, and reasons name addresses and folders.
fn verdict(caller: &Caller, status: StatusCode, reason: &str) -> Response {
    match caller {
        Caller::Anonymous => status.into_response(),
        Caller::Trusted => (status, format!("{reason}\n")).into_response(),
        Caller::Mistaken => refusal(),
    }
}

fn refusal() -> Response {
    let why =
        "send `Authorization: Bearer TOKEN`, with the token that `regrow metrics-token` prints\n";
    (StatusCode::UNAUTHORIZED, [(header::WWW_AUTHENTICATE, "Bearer")], why).into_response()
}
