//! How many requests this process has answered, and how fast. A process is one node.

use std::{sync::LazyLock, time::Instant};

use axum::http::Method;
use prometheus_client::metrics::{family::Family, histogram::Histogram};

use crate::Sheet;

const BUCKETS_S: [f64; 12] = [0.001, 0.0025, 0.01, 0.025, 0.1, 0.25, 1., 2.5, 10., 25., 60., 250.];

type Durations = Family<[(&'static str, &'static str); 2], Histogram, fn() -> Histogram>;

static DURATIONS: LazyLock<Durations> =
    LazyLock::new(|| Durations::new_with_constructor(|| Histogram::new(BUCKETS_S)));

/// Times one request. If it is dropped unfinished, its caller is taken to have gone away.
pub struct RequestTimer {
    request: &'static str,
    outcome: &'static str,
    started: Instant,
}

impl RequestTimer {
    /// `request` is its kind.
    pub fn start(request: &'static str) -> Self {
        Self { request, outcome: "abandoned", started: Instant::now() }
    }

    /// For an HTTP request, whose kind is its method.
    pub fn of_method(method: &Method) -> Self {
        Self::start(match *method {
            Method::GET => "get",
            Method::HEAD => "head",
            Method::PUT => "put",
            Method::POST => "post",
            Method::DELETE => "delete",
            _ => "other",
        })
    }

    /// The request has been answered.
    pub fn finish(mut self, is_ok: bool) {
        self.outcome = if is_ok { "ok" } else { "error" };
    }
}

impl Drop for RequestTimer {
    fn drop(&mut self) {
        let labels = [("request", self.request), ("outcome", self.outcome)];
        DURATIONS.get_or_create(&labels).observe(self.started.elapsed().as_secs_f64());
    }
}

pub(crate) fn measure(sheet: &mut Sheet) {
    let help = "Time to answer a request, with any wait that it asked for";
    sheet.include("regrow_request_duration_seconds", help, DURATIONS.clone());
}
