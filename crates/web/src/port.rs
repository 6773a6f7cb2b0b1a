//! The port itself.

use std::{net::SocketAddr, sync::Arc};

use anyhow::Context;
use axum::Router;
use regrow_proto::{Tls, Token, http::Port};
use tower_service::Service;

use crate::{Observed, routes};

/// Which node this is.
#[derive(Clone, Debug)]
pub struct Identity {
    /// Its name.
    pub node: String,
    /// Its role, such as `worker`.
    pub role: &'static str,
    /// Its rack, if its role has one.
    pub rack: String,
}

/// A node's HTTP port. The default is no port at all.
#[derive(Default)]
pub struct HttpPort(Option<Site>);

struct Site {
    address: SocketAddr,
    identity: Identity,
    token: Token,
    tls: Option<Tls>,
    routes: Router,
}

impl HttpPort {
    /// `token` is the cluster's. Nothing is bound yet, so no child of the node inherits the port.
    pub fn new(address: SocketAddr, identity: Identity, token: Token, tls: Option<Tls>) -> Self {
        Self(Some(Site { address, identity, token, tls, routes: Router::new() }))
    }

    /// The `host:port` at which others reach it, on a node that they reach at `node_address`.
    pub fn advertised(&self, node_address: &str) -> Option<String> {
        let address = self.0.as_ref()?.address;
        Some(match node_address.rsplit_once(':') {
            Some((host, _)) if address.ip().is_unspecified() => {
                format!("{host}:{}", address.port())
            }
            _ => address.to_string(),
        })
    }

    /// Serves `routes` too. They must check tokens themselves.
    #[must_use]
    pub fn merge(self, routes: Router) -> Self {
        Self(self.0.map(|site| Site { routes: site.routes.merge(routes), ..site }))
    }

    /// Serves on the caller's runtime until it is dropped. Fails only if it cannot listen.
    pub async fn serve(self, node: Arc<impl Observed>) -> anyhow::Result<()> {
        let Some(Site { address, identity, token, tls, routes }) = self.0 else {
            return std::future::pending().await;
        };
        let routes = routes.merge(routes::of_node(node, identity, token));
        let port = Port::bind(address, tls);
        let port = port.with_context(|| format!("cannot listen for HTTP on {address}"))?;
        port.serve(move |request| routes.clone().call(request)).await;
        Ok(())
    }
}
