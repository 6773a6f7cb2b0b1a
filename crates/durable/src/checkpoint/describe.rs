//! Asks the bundled service which node it is.

use object_store::{ObjectStoreExt, path::Path};
use regrow_core::Result;

use super::{Cause, Checkpoints};
use crate::service::{DESCRIPTION_KEY, Description};

impl Checkpoints {
    /// Fails on any other storage than the bundled service.
    pub async fn describe_service(&self) -> Result<Description> {
        let link = &self.link;
        let described = async {
            let object = link.ask(link.store.get(&Path::from(DESCRIPTION_KEY))).await?;
            Ok::<_, Cause>(serde_json::from_slice(&link.ask(object.bytes()).await?)?)
        };
        described.await.map_err(|cause| link.error(format_args!("read {DESCRIPTION_KEY}"), cause))
    }
}
