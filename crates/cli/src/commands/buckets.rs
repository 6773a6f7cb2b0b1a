//! `bucket`: buckets and their settings.

use anyhow::Result;
use futures::TryStreamExt;
use regrow_client::Client;
use regrow_core::{BucketInfo, BucketName};
use serde_json::{Value, json};

use super::output::{self, Format};

#[derive(clap::Subcommand, Debug)]
pub(crate) enum Command {
    /// List the buckets
    Ls,
    /// Create a bucket if need be, and change its settings
    Set {
        /// The bucket, such as logs for the paths under /logs/
        #[arg(value_parser = bucket)]
        bucket: BucketName,
        /// What an upload to a path that exists does. Jobs never overwrite [default for a new
        /// bucket: refuse]
        #[arg(long)]
        overwrite: Option<Overwrite>,
    },
    /// Remove an empty bucket, with its settings
    Rm {
        /// The bucket
        #[arg(value_parser = bucket)]
        bucket: BucketName,
    },
}

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq)]
pub(crate) enum Overwrite {
    /// The path is pointed at the new file. What was made from the old one keeps its lineage
    Allow,
    /// The upload fails
    Refuse,
}

fn bucket(text: &str) -> regrow_core::Result<BucketName> {
    text.trim_matches('/').parse()
}

fn setting(bucket: &BucketInfo) -> &'static str {
    if bucket.allows_overwrite { "allow" } else { "refuse" }
}

fn to_json(bucket: &BucketInfo) -> Value {
    json!({"name": bucket.name, "overwrite": setting(bucket)})
}

fn to_text(buckets: &[BucketInfo]) -> String {
    let row = |bucket: &BucketInfo| [bucket.name.to_string(), setting(bucket).to_owned()];
    output::titled(["BUCKET", "OVERWRITE"], buckets.iter().map(row))
}

impl Command {
    pub(crate) async fn run(self, client: &Client, format: Format) -> Result<()> {
        match self {
            Self::Ls => {
                let buckets: Vec<_> = client.list_buckets().try_collect().await?;
                format.print(buckets.iter().map(to_json).collect(), to_text(&buckets))
            }
            Self::Set { bucket, overwrite } => {
                let allows_overwrite = overwrite.map(|it| it == Overwrite::Allow);
                let bucket = client.set_bucket(&bucket, allows_overwrite).await?;
                format.print(to_json(&bucket), to_text(&[bucket]))
            }
            Self::Rm { bucket } => Ok(client.remove_bucket(&bucket).await?),
        }
    }
}
