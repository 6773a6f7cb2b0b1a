//! What the gateway's HTTP port says of it.

use std::{path::PathBuf, sync::Arc, time::Duration};

use regrow_client::{Client, Patience};
use regrow_web::{DiskSpace, Observed, Sheet};
use tokio::sync::Semaphore;

use crate::{multipart::Multipart, operations::TRANSFERS_MAX};

const LEADER_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct Gauges {
    pub(crate) client: Client,
    pub(crate) dir: PathBuf,
    pub(crate) multipart: Arc<Multipart>,
    pub(crate) transfers: Arc<Semaphore>,
}

impl Observed for Gauges {
    async fn readiness(&self) -> Result<(), String> {
        DiskSpace::of(&self.dir)?.has_room()?;
        let patience = Patience { answer: LEADER_PATIENCE, ..self.client.patience() };
        let answer = self.client.clone().with_patience(patience).storage_mark().await;
        answer.map(drop).map_err(|error| format!("it reaches no leader: {error}"))
    }

    async fn measure(&self, sheet: &mut Sheet) {
        let transfers = (TRANSFERS_MAX - self.transfers.available_permits()) as u64;
        sheet.gauge("regrow_gateway_transfers", "Requests that are moving bytes", transfers);
        let uploads = self.multipart.uploads.open().len() as u64;
        sheet.gauge("regrow_gateway_uploads", "Multipart uploads that have not ended", uploads);
        if let Ok(disk) = DiskSpace::of(&self.dir) {
            disk.measure(sheet);
        }
    }
}
