//! The connection to durable storage: its settings, its deadlines and its measured speed.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use object_store::{
    BackoffConfig, ClientOptions, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, Checksum},
    client::{HttpClient, HttpConnector},
    path::Path,
};
use parking_lot::Mutex;
use regrow_core::{ByteCount, ByteRate, Error, ErrorKind, Result};
use regrow_proto::{Tls, Token};
use reqwest::Certificate;
use tokio::time::{Instant, sleep};

use super::plain::PlainClient;
use crate::{Target, service};

pub(super) const CONNECT_MAX: Duration = Duration::from_secs(3);
pub(super) const KEEPALIVE_AFTER: Duration = Duration::from_secs(5);
pub(super) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// How long unused connections are kept, and how many.
pub(super) const IDLE_MAX: Duration = Duration::from_secs(15);
pub(super) const IDLE_CONNECTIONS_MAX: usize = 4;
const TICK: Duration = Duration::from_secs(1);
/// After this many ticks without any answer, the service is asked whether it is there.
const PROBE_AFTER_TICKS: u32 = 2;
/// After this many, it is taken for absent.
const SILENT_TICKS_MAX: u32 = 10;
/// How long a request that carries no file's bytes may wait for a service that answers others.
const ANSWER_MAX: Duration = Duration::from_secs(60);
/// A write is given up if it gets less than this, though the service answers others.
const RATE_MIN: ByteRate = ByteRate(4 << 10);
/// Below this many bytes, the time of a write says more about latency than about the link.
const METERED_MIN: ByteCount = ByteCount::kib(256);

/// Why a request failed. [`Link::error`] says which it was.
pub(super) type Cause = Box<dyn std::error::Error + Send + Sync>;

pub(super) struct Link {
    pub(super) store: AmazonS3,
    endpoint: String,
    probe_key: Path,
    /// Counts the service's answers, to anyone.
    answers: AtomicU64,
    probing: tokio::sync::Mutex<()>,
    meter: Mutex<Meter>,
}

impl Link {
    /// `probe_key` need not exist.
    pub(super) fn new(
        target: &Target,
        token: &Token,
        tls: Option<&Tls>,
        probe_key: Path,
    ) -> Result<Self> {
        let endpoint = target.url(tls.is_some())?;
        let store = open_store(&endpoint, target, token, tls).map_err(|why| {
            ErrorKind::Invalid.because(format!("cannot use durable storage at {endpoint}: {why}"))
        })?;
        let (answers, probing, meter) = Default::default();
        Ok(Self { store, endpoint, probe_key, answers, probing, meter })
    }

    /// The retryable error for a failure to do `what`.
    pub(super) fn error(&self, what: std::fmt::Arguments<'_>, cause: Cause) -> Error {
        let endpoint = &self.endpoint;
        // HTTP errors leave out their root, such as a refused connection.
        let root = std::iter::successors(cause.source(), |error| error.source()).last();
        let cause = match (cause.to_string(), root.map(ToString::to_string)) {
            (cause, Some(root)) if !cause.contains(&root) => format!("{cause}: {root}"),
            (cause, _) => cause,
        };
        ErrorKind::TryAgain.because(format!(
            "cannot {what} in durable storage at {endpoint}: {cause}; check it and try again"
        ))
    }

    /// The rate at which this process's writes have lately been absorbed.
    pub(super) fn rate(&self) -> Option<ByteRate> {
        self.meter.lock().rate()
    }

    /// Waits for a request that carries no file's bytes, or for the next piece of a response.
    pub(super) async fn ask<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Cause> {
        self.watch(ANSWER_MAX, request).await
    }

    pub(super) async fn exists(&self, key: &Path) -> Result<bool, Cause> {
        self.ask(async {
            match self.store.head(key).await {
                Err(object_store::Error::NotFound { .. }) => Ok(false),
                found => found.map(|_| true),
            }
        })
        .await
    }

    /// Waits for a request that writes `length` bytes.
    pub(super) async fn send<T>(
        &self,
        length: ByteCount,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Cause> {
        let start = Instant::now();
        let answer = self.watch(ANSWER_MAX + RATE_MIN.time_for(length), request).await?;
        if length >= METERED_MIN {
            self.meter.lock().record(length, start, Instant::now());
        }
        Ok(answer)
    }

    async fn watch<T>(
        &self,
        limit: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Cause> {
        tokio::select! {
            biased;
            answer = request => {
                let answer = answer?;
                self.answers.fetch_add(1, Ordering::Relaxed);
                Ok(answer)
            }
            () = sleep(limit) => Err(format!("no answer in {} s", limit.as_secs()).into()),
            () = self.silence() => Err(format!("it has been silent for {SILENT_TICKS_MAX} s").into()),
        }
    }

    /// Returns once the service has answered nobody for too long.
    ///
    /// A throttled write looks just like a hung one: its bytes sit in socket buffers, where their
    /// progress cannot be seen. So a quiet service is probed. Ticks are counted, not time, so that
    /// a pause of this process is not held against the service.
    async fn silence(&self) {
        let mut heard = self.answers.load(Ordering::Relaxed);
        let mut silent_ticks = 0;
        let mut probe = None;
        while silent_ticks < SILENT_TICKS_MAX {
            let running = async {
                if let Some(running) = &mut probe {
                    running.await;
                    probe = None;
                }
                std::future::pending().await
            };
            tokio::select! { () = running => {}, () = sleep(TICK) => {} }
            let answers = self.answers.load(Ordering::Relaxed);
            silent_ticks = if answers == heard { silent_ticks + 1 } else { 0 };
            heard = answers;
            if silent_ticks >= PROBE_AFTER_TICKS && probe.is_none() {
                probe = Some(Box::pin(self.probe()));
            }
        }
    }

    async fn probe(&self) {
        use object_store::Error::{NotFound, PermissionDenied};
        let Ok(_one_at_a_time) = self.probing.try_lock() else { return };
        let answer = self.store.head(&self.probe_key).await;
        if matches!(answer, Ok(_) | Err(NotFound { .. } | PermissionDenied { .. })) {
            self.answers.fetch_add(1, Ordering::Relaxed);
        }
    }
}

fn open_store(
    endpoint: &str,
    target: &Target,
    token: &Token,
    tls: Option<&Tls>,
) -> Result<AmazonS3, Cause> {
    let secret_key = match &target.secret_key_file {
        None => token.expose().to_owned(),
        Some(path) => std::fs::read_to_string(path)
            .map_err(|error| format!("cannot read {}: {error}", path.display()))?,
    };
    let backoff = BackoffConfig { max_backoff: Duration::from_secs(1), ..Default::default() };
    let retry = RetryConfig { backoff, max_retries: 5, retry_timeout: Duration::from_secs(10) };
    let store = AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_bucket_name(target.bucket.as_deref().unwrap_or(service::BUCKET))
        .with_region(target.region.as_deref().unwrap_or("us-east-1"))
        .with_access_key_id(target.access_key.as_deref().unwrap_or(service::ACCESS_KEY))
        .with_secret_access_key(secret_key.trim())
        // The CRC is in a signed header, and costs a small part of what SHA-256 does.
        .with_unsigned_payload(true)
        .with_checksum_algorithm(Checksum::CRC64NVME)
        .with_retry(retry)
        .with_http_connector(Connector(http_client(endpoint, target, tls)?))
        .build()?;
    Ok(store)
}

/// Not object_store's own client, which tells TCP to drop a connection whose bytes have waited
/// 30 s. Behind a throttle they may.
fn http_client(endpoint: &str, target: &Target, tls: Option<&Tls>) -> Result<HttpClient, Cause> {
    match reqwest::Url::parse(endpoint)?.scheme() {
        // It is on the cluster's own network, so not behind the environment's proxy.
        "http" => return Ok(HttpClient::new(PlainClient::new())),
        "https" => {}
        _ => return Err("the endpoint must start with http:// or https://".into()),
    }
    let client = reqwest::Client::builder()
        .http1_only()
        .connect_timeout(CONNECT_MAX)
        .tcp_user_timeout(None)
        .tcp_keepalive(KEEPALIVE_AFTER)
        .tcp_keepalive_interval(KEEPALIVE_INTERVAL)
        .pool_idle_timeout(IDLE_MAX)
        .pool_max_idle_per_host(IDLE_CONNECTIONS_MAX);
    let authorities = tls.iter().flat_map(|tls| tls.authorities());
    let authorities = authorities.map(Certificate::from_der).collect::<Result<Vec<_>, _>>()?;
    // Only the bundled service takes the cluster's token for its secret key.
    let client = match tls.is_some() && target.is_bundled() {
        true => client.tls_certs_only(authorities).no_proxy(),
        false => client.tls_certs_merge(authorities),
    };
    Ok(HttpClient::new(client.build()?))
}

#[derive(Debug)]
struct Connector(HttpClient);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.clone())
    }
}

/// Bytes written over the time in which some write was under way, with old writes fading.
#[derive(Default)]
struct Meter {
    bytes: ByteCount,
    busy: Duration,
    last_end: Option<Instant>,
}

impl Meter {
    const KEPT: f64 = 0.9;

    fn record(&mut self, length: ByteCount, start: Instant, end: Instant) {
        // Writes overlap, and time that an earlier one was charged is not charged again.
        let busy = end - self.last_end.map_or(start, |last_end| last_end.max(start));
        self.bytes = self.bytes.scaled(Self::KEPT) + length;
        self.busy = self.busy.mul_f64(Self::KEPT) + busy;
        self.last_end = Some(end);
    }

    fn rate(&self) -> Option<ByteRate> {
        self.last_end.map(|_| ByteRate::of(self.bytes, self.busy))
    }
}
