//! The S3 endpoint: S3's operations over the client library, each with its caller's token.
//!
//! It holds nothing that is saved, so any number may run, and any may be killed. This module owns
//! its settings and its start. docs/s3.md says what clients can expect.

mod access;
mod errors;
mod http;
mod intake;
mod linger;
mod listing;
mod metrics;
mod multipart;
mod names;
mod operations;
mod read;
mod staging;
mod uploads;
mod write;

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use regrow_client::{Client, Patience};
use regrow_proto::{Tls, Token, http::Port};
use regrow_web::HttpPort;
use s3s::{config::StaticConfigProvider, service::S3ServiceBuilder};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use self::{
    access::{Callers, Keys, Screen},
    metrics::Gauges,
    multipart::Multipart,
    operations::{Operations, TRANSFERS_MAX},
    staging::Staging,
};

/// Enough to fill a fast network, and few enough to leave the cores to tasks on the same machine.
const THREADS_MAX: usize = 8;
/// What a request gets beyond the gateway's patience, so that the client library gives the reason.
const ANSWER_SLACK: Duration = Duration::from_secs(12);
const EXPIRY_INTERVAL_MAX: Duration = Duration::from_secs(60);

/// The settings of `regrow gateway`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The node's name, for its log.
    #[serde(default = "default_name")]
    pub name: String,
    /// Where to listen.
    #[serde(default = "default_listen")]
    pub listen: SocketAddr,
    /// The folder where parts of multipart uploads wait.
    pub dir: PathBuf,
    /// The file that holds the cluster's token, from which every secret key is worked out.
    pub token_file: PathBuf,
    /// The folder of its certificate. With it, it speaks only TLS, to clients and to the cluster.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<PathBuf>,
    /// The coordinators, each as `host:port`.
    pub coordinators: Vec<String>,
    /// How long a request waits for a leader or a lost file before it gets a 503.
    #[serde(default = "Config::default_patience", with = "regrow_core::duration")]
    pub patience: Duration,
    /// A multipart upload that is left alone for this long is aborted.
    #[serde(default = "Config::default_upload_timeout", with = "regrow_core::duration")]
    pub upload_timeout: Duration,
}

fn default_name() -> String {
    "gateway".to_owned()
}

fn default_listen() -> SocketAddr {
    ([127, 0, 0, 1], 7490).into()
}

impl Config {
    /// Less than the minute for which boto3 waits, so that it hears why.
    pub fn default_patience() -> Duration {
        Duration::from_secs(45)
    }

    /// As long as any other upload may take.
    pub fn default_upload_timeout() -> Duration {
        Duration::from_secs(24 * 3600)
    }
}

/// Serves until the process ends.
pub fn run(config: Config, http: HttpPort) -> anyhow::Result<()> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(threads).enable_all().build()?.block_on(serve(config, http))
}

async fn serve(config: Config, http: HttpPort) -> anyhow::Result<()> {
    let Config { listen, dir, patience, upload_timeout, .. } = config;
    ensure!(!config.coordinators.is_empty(), "a gateway needs the coordinators' addresses");
    ensure!(!upload_timeout.is_zero(), "the upload timeout must be above zero, such as 24h");
    let (token, tls) = (Token::read(&config.token_file)?, Tls::of_node(config.tls.as_deref())?);
    ensure!(token.id().is_none(), "a gateway needs the cluster's own token, not a scoped one");
    let client = Client::new(config.coordinators, token.clone(), tls.clone())
        .with_patience(Patience { answer: patience, rebuild: patience, ..Patience::default() });
    let staging =
        Staging::open(&dir).with_context(|| format!("cannot keep parts in {}", dir.display()))?;
    let port = Port::bind(listen, tls).with_context(|| format!("cannot listen on {listen}"))?;

    let multipart = Arc::new(Multipart { uploads: Default::default(), staging });
    let transfers = Arc::new(Semaphore::new(TRANSFERS_MAX));
    let mut s3 = S3ServiceBuilder::new(Operations {
        callers: Callers::new(Keys(token.clone()), client.clone()),
        multipart: multipart.clone(),
        transfers: transfers.clone(),
    });
    s3.set_auth(Keys(token));
    s3.set_access(Screen);
    s3.set_validation(names::BucketNames);
    let limits = Arc::new(regrow_s3::limits::of_held_bodies());
    s3.set_config(Arc::new(StaticConfigProvider::new(limits)));
    let (s3, limit) = (s3.build(), patience.saturating_add(ANSWER_SLACK));

    let gauges = Arc::new(Gauges { client, dir, multipart: multipart.clone(), transfers });
    let expire_uploads = async {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL_MAX.min(upload_timeout)).await;
            multipart.uploads.expire(upload_timeout);
        }
    };
    tracing::info!(address = %port.address(), "the gateway is ready");
    tokio::select! {
        () = port.serve(move |request| http::answer(s3.clone(), limit, request)) => Ok(()),
        result = http.serve(gauges) => result,
        never = expire_uploads => never,
    }
}
