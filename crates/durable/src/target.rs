//! Where durable storage is, and the credentials for it.

use std::path::PathBuf;

use regrow_core::{ErrorKind, Result};
use serde::{Deserialize, Serialize};

/// An S3 bucket. Whatever is left out is as the bundled [service](crate::service) has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Target {
    /// A URL such as `https://s3.eu-west-1.amazonaws.com`. A bare `host:port` means `http`, or
    /// `https` in a cluster with TLS.
    pub endpoint: String,
    /// The bucket, which must exist.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bucket: Option<String>,
    /// The region that requests are signed for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// The access key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub access_key: Option<String>,
    /// A file that holds the secret key. Without one, the secret key is the cluster's token.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub secret_key_file: Option<PathBuf>,
}

impl Target {
    /// Whether its secret key is the cluster's token, as only the bundled service's is.
    pub fn is_bundled(&self) -> bool {
        self.secret_key_file.is_none()
    }

    /// The bundled service at `endpoint`.
    pub fn bundled(endpoint: impl Into<String>) -> Self {
        let endpoint = endpoint.into();
        Self { endpoint, bucket: None, region: None, access_key: None, secret_key_file: None }
    }

    /// The endpoint with its scheme. A cluster with TLS sends no file without it.
    pub fn url(&self, has_tls: bool) -> Result<String> {
        let endpoint = self.endpoint.trim_end_matches('/');
        match endpoint.split_once("://") {
            None => Ok(format!("{}://{endpoint}", regrow_proto::http::scheme(has_tls))),
            Some((scheme, _)) if has_tls && !scheme.eq_ignore_ascii_case("https") => {
                Err(ErrorKind::Invalid.because(format!(
                    "`tls` is set, so durable storage at {endpoint} must be reached with https://"
                )))
            }
            Some(_) => Ok(endpoint.to_owned()),
        }
    }
}
