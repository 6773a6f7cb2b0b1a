//! Each node's HTTP port: `/metrics`, the health checks, and whatever else is merged in.
//!
//! A role implements [`Observed`] and hands itself to [`HttpPort::serve`]. Figures are read from its
//! state when they are asked for, so only requests ([`RequestTimer`]) are measured as they happen.
//! This crate knows no role.

mod disk;
mod port;
mod process;
mod requests;
mod routes;
mod sheet;

use regrow_proto::Token;

pub use self::{
    disk::DiskSpace,
    port::{HttpPort, Identity},
    requests::RequestTimer,
    routes::bearer,
    sheet::{Figure, Sheet},
};

/// A node, as its HTTP port sees it. Neither call may block, and each is given up after some seconds.
pub trait Observed: Send + Sync + 'static {
    /// Says why the node cannot do its work now, if it cannot.
    fn readiness(&self) -> impl Future<Output = Result<(), String>> + Send;

    /// Writes down the figures of the node's role.
    fn measure(&self, sheet: &mut Sheet) -> impl Future<Output = ()> + Send;
}

/// The token that opens `/metrics` and the reasons of health checks, and nothing else.
pub fn metrics_token(cluster_token: &Token) -> Token {
    cluster_token.derive("metrics")
}
