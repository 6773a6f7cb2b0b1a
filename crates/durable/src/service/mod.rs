//! The bundled durable service: S3 over one folder, synced and throttled.
//!
//! This module owns its settings and its start.

mod direct;
mod disk;
mod download;
mod intake;
mod listing;
mod metrics;
mod operations;
mod throttle;
mod uploads;

use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Context;
use hyper::{Method, Request, body::Incoming};
use regrow_core::ByteRate;
use regrow_proto::{Tls, Token, http::Port};
use regrow_s3::{errors, limits};
use regrow_web::{HttpPort, RequestTimer};
use s3s::{
    HttpError, HttpResponse, S3Error, S3Result,
    auth::SimpleAuth,
    config::StaticConfigProvider,
    s3_error,
    service::{S3Service, S3ServiceBuilder},
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

pub(crate) use self::metrics::DESCRIPTION_KEY;
pub use self::metrics::Description;
use self::{
    disk::Disk, metrics::Gauges, operations::Operations, throttle::Throttle, uploads::Uploads,
};

/// The access key. The secret key is the cluster's token.
pub const ACCESS_KEY: &str = Token::CLUSTER_ACCESS_KEY;

/// The bucket that is there from the start.
pub const BUCKET: &str = "regrow";

/// What one thread is trusted to take in, with the slowest checksum that a writer may ask for.
const RATE_PER_THREAD: ByteRate = ByteRate(400_000_000);

/// How long a request may take to be answered, unless it carries an object's bytes.
const ANSWER_MAX: Duration = Duration::from_secs(60);

/// The settings of `regrow durable`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The node's name, for its log.
    #[serde(default = "default_name")]
    pub name: String,
    /// Where to listen.
    #[serde(default = "default_listen")]
    pub listen: SocketAddr,
    /// The folder that holds the objects.
    pub dir: PathBuf,
    /// What all writers together may write, and what all readers together may read.
    #[serde(default = "default_rate")]
    pub rate: ByteRate,
    /// The file that holds the cluster's token, which is the secret key.
    pub token_file: PathBuf,
    /// The folder that holds `ca.pem`, `cert.pem` and `key.pem`. With it, the node speaks only TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<PathBuf>,
}

fn default_name() -> String {
    "durable".to_owned()
}

fn default_listen() -> SocketAddr {
    ([127, 0, 0, 1], 7480).into()
}

fn default_rate() -> ByteRate {
    ByteRate(100_000_000)
}

/// Serves until the process ends.
pub fn run(config: Config, http: HttpPort) -> anyhow::Result<()> {
    // Spare threads wake each other for nothing, and each wake-up interrupts a task next door.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = config.rate.0.div_ceil(RATE_PER_THREAD.0).clamp(1, cores as u64) as usize;
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(threads).enable_all().build()?.block_on(serve(config, http))
}

async fn serve(config: Config, http: HttpPort) -> anyhow::Result<()> {
    let service = Service::bind(&config).await?;
    tracing::info!(address = %service.address(), rate = %config.rate, "the durable service is ready");
    let gauges = service.gauges.clone();
    gauges.set_http(http.advertised(&service.address().to_string()));
    tokio::select! {
        () = service.serve() => Ok(()),
        result = http.serve(gauges) => result,
    }
}

/// A service that has its folder and its port.
pub struct Service {
    port: Port,
    s3: S3Service,
    uploads: Arc<Uploads>,
    gauges: Arc<Gauges>,
}

impl Service {
    /// Takes the folder, clears what a crash left in it, and listens.
    pub async fn bind(config: &Config) -> anyhow::Result<Self> {
        anyhow::ensure!(config.rate.0 > 0, "the durable rate must be above zero, such as 100MB/s");
        let token = Token::read(&config.token_file)?;
        let tls = Tls::of_node(config.tls.as_deref())?;
        let dir = config.dir.clone();
        let disk = tokio::task::spawn_blocking(move || Disk::open(&dir, BUCKET))
            .await?
            .with_context(|| format!("cannot keep objects in {}", config.dir.display()))?;
        let port = Port::bind(config.listen, tls)
            .with_context(|| format!("cannot listen on {}", config.listen))?;

        let uploads = Arc::new(Uploads::default());
        let (writers, readers) = (Throttle::new(config.rate), Throttle::new(config.rate));
        let gauges = Gauges::new(config, &writers, &readers);
        let mut s3 = S3ServiceBuilder::new(Operations {
            disk: Arc::new(disk),
            uploads: uploads.clone(),
            writers,
            readers,
            gauges: gauges.clone(),
        });
        s3.set_auth(SimpleAuth::from_single(ACCESS_KEY, token.expose()));
        s3.set_config(Arc::new(StaticConfigProvider::new(Arc::new(limits::of_held_bodies()))));
        Ok(Self { port, s3: s3.build(), uploads, gauges })
    }

    /// The address that was bound.
    pub fn address(&self) -> SocketAddr {
        self.port.address()
    }

    /// Serves until it is dropped, which closes every connection.
    pub async fn serve(self) {
        let expire_uploads = async {
            loop {
                tokio::time::sleep(uploads::IDLE_MAX / 10).await;
                let uploads = self.uploads.clone();
                tokio::task::spawn_blocking(move || uploads.expire(Instant::now()));
            }
        };
        tokio::join!(
            self.port.serve(move |request| answer(self.s3.clone(), request)),
            expire_uploads
        );
    }
}

async fn answer(s3: S3Service, request: Request<Incoming>) -> Result<HttpResponse, HttpError> {
    let timer = RequestTimer::of_method(request.method());
    let response = answer_in_time(s3, request).await;
    timer.finish(response.as_ref().is_ok_and(|it| !it.status().is_server_error()));
    response
}

async fn answer_in_time(
    s3: S3Service,
    request: Request<Incoming>,
) -> Result<HttpResponse, HttpError> {
    // A throttled PUT may rightly take any time, so intake times each of its pieces instead.
    let is_put = request.method() == Method::PUT;
    let response = s3.call(request.map(s3s::Body::from));
    if is_put {
        return response.await;
    }
    timeout(ANSWER_MAX, response).await.map_err(|elapsed| HttpError::new(elapsed.into()))?
}

/// Runs `work` off the async threads. It runs to its end even if the client hangs up.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> S3Result<T> + Send + 'static,
) -> S3Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| s3_error!(InternalError, "{error}"))?
}

/// What a client is told when the disk fails.
fn disk_error(error: std::io::Error) -> S3Error {
    tracing::warn!(%error, "the disk failed a request");
    errors::if_disk_is_full(&error, "the durable service's disk is full: make room")
        .unwrap_or_else(|| s3_error!(InternalError, "the durable service's disk failed: {error}"))
}
