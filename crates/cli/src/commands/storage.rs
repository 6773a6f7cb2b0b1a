//! The flags that name durable storage, which `worker`, `up` and `check` share.

use std::path::PathBuf;

use regrow_durable::Target;
use serde::Serialize;

/// Where durable storage is.
#[derive(clap::Args, Clone, Debug, Default, PartialEq, Serialize)]
pub(crate) struct StorageFlags {
    /// The URL of an S3 endpoint
    #[arg(long = "durable-endpoint", visible_alias = "durable", value_name = "URL")]
    endpoint: Option<String>,
    /// The bucket, which must exist [default: regrow]
    #[arg(long = "durable-bucket", value_name = "NAME")]
    bucket: Option<String>,
    /// The region that requests are signed for
    #[arg(long = "durable-region", value_name = "NAME")]
    region: Option<String>,
    /// The access key [default: regrow]
    #[arg(long = "durable-access-key", value_name = "KEY")]
    access_key: Option<String>,
    /// A file that holds the secret key [default: the cluster's token is the key]
    #[arg(long = "durable-secret-key-file", value_name = "FILE")]
    secret_key_file: Option<PathBuf>,
}

impl StorageFlags {
    /// The storage that they name, if they have an endpoint.
    pub(crate) fn target(&self) -> Option<Target> {
        let Self { endpoint, bucket, region, access_key, secret_key_file } = self.clone();
        Some(Target { endpoint: endpoint?, bucket, region, access_key, secret_key_file })
    }
}
