//! The dashboard: a page with no outside parts, and the read-only JSON under `/api/` that it draws.
//!
//! It is a client like any other. Each request is made with the token that the browser sent, so the
//! leader alone decides who sees what, and any coordinator can serve it.

mod assets;
mod cluster;
mod files;
mod jobs;
mod stages;
mod visitors;

use std::{io, sync::Arc};

use axum::{
    Router,
    http::{HeaderName, HeaderValue, header},
    middleware::map_response,
    response::Response,
};
use regrow_client::{Client, Token};

use crate::visitors::{Visitors, data};

/// No inline script or style, no markup from strings, and nothing from or to another origin.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

/// The dashboard of the cluster that `client` reaches. `cluster_token` only serves to turn away
/// forged tokens at once: nothing is asked with it on a visitor's behalf. It starts one thread.
pub fn router(client: Client, cluster_token: Token) -> io::Result<Router> {
    let routes = Router::new()
        .route("/api/cluster", data(cluster::overview))
        .route("/api/coordinators", data(cluster::coordinators))
        .route("/api/jobs", data(jobs::list))
        .route("/api/job", data(jobs::show))
        .route("/api/files", data(files::list))
        .route("/api/file", data(files::show))
        .with_state(Arc::new(Visitors::new(client, cluster_token)?));
    Ok(routes.merge(assets::routes()).route_layer(map_response(harden)))
}

async fn harden(mut response: Response) -> Response {
    const HEADERS: [(HeaderName, &str); 4] = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        // Data is private, and after an upgrade old scripts must not meet a new API.
        (header::CACHE_CONTROL, "no-store"),
    ];
    let headers = HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value)));
    response.headers_mut().extend(headers);
    response
}
