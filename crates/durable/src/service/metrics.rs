//! What the service says of itself: to its HTTP port, and to `regrow status`.

use std::sync::{Arc, OnceLock};

use regrow_web::{DiskSpace, Observed, Sheet};
use s3s::dto::GetObjectOutput;
use serde::{Deserialize, Serialize};

use super::{Config, throttle::Throttle};

/// Reading this key gives a [`Description`]. A signed read proves the token without sending it, so
/// it is safe to try on an endpoint that turns out to be someone else's.
pub(crate) const DESCRIPTION_KEY: &str = "regrow-durable-service.json";

/// Which node the bundled service is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    /// Its name.
    pub name: String,
    /// Its process id.
    pub pid: u32,
    /// Its folder.
    pub dir: String,
    /// Where its HTTP port listens, if it has one.
    pub http: Option<String>,
    /// Why it cannot do its work, if it cannot.
    pub not_ready: Option<String>,
}

pub(super) struct Gauges {
    config: Config,
    http: OnceLock<Option<String>>,
    writers: Throttle,
    readers: Throttle,
}

impl Gauges {
    pub(super) fn new(config: &Config, writers: &Throttle, readers: &Throttle) -> Arc<Self> {
        let (config, writers, readers) = (config.clone(), writers.clone(), readers.clone());
        Arc::new(Self { config, http: OnceLock::new(), writers, readers })
    }

    pub(super) fn set_http(&self, address: Option<String>) {
        let _ = self.http.set(address);
    }

    pub(super) fn description(&self) -> GetObjectOutput {
        let Config { name, dir, .. } = &self.config;
        let description = Description {
            name: name.clone(),
            pid: std::process::id(),
            dir: std::path::absolute(dir).as_ref().unwrap_or(dir).display().to_string(),
            http: self.http.get().cloned().flatten(),
            not_ready: self.has_room().err(),
        };
        let json = serde_json::to_vec(&description).expect("it is only text and numbers");
        GetObjectOutput {
            content_length: Some(json.len() as i64),
            body: Some(s3s::Body::from(json).into()),
            ..Default::default()
        }
    }

    fn has_room(&self) -> Result<(), String> {
        DiskSpace::of(&self.config.dir)?.has_room()
    }
}

impl Observed for Gauges {
    async fn readiness(&self) -> Result<(), String> {
        self.has_room()
    }

    async fn measure(&self, sheet: &mut Sheet) {
        let help = "What all writers together may write, and all readers read";
        sheet.gauge("regrow_durable_rate_bytes_per_second", help, self.config.rate);
        sheet.counter("regrow_durable_written_bytes", "Bytes taken in", self.writers.passed());
        sheet.counter("regrow_durable_read_bytes", "Bytes sent out", self.readers.passed());
        if let Ok(disk) = DiskSpace::of(&self.config.dir) {
            disk.measure(sheet);
        }
    }
}
