//! `members`: changing who a cluster's coordinators are, and overriding rule 9.

use anyhow::Result;
use regrow_client::{Client, Config};
use regrow_core::ErrorKind;
use regrow_proto::admin::AdminRequest;
use serde_json::json;

use super::{
    DESCRIBE_PATIENCE,
    cluster::open_local,
    exit::BadUsage,
    output::{self, Format},
};

#[derive(clap::Subcommand, Debug)]
pub(crate) enum Command {
    /// Make a running, empty coordinator a voter, once it has caught up
    Add {
        /// Its advertised address
        address: String,
    },
    /// Take a coordinator out of the cluster, whether it runs or not
    Remove {
        /// Its advertised address
        address: String,
    },
    /// Add one coordinator and remove another in one step
    Replace {
        /// The advertised address of the one that goes
        old: String,
        /// The advertised address of the one that comes
        new: String,
    },
    /// Serve without the coordinators that restarted ones are waiting for
    ///
    /// Restarted coordinators wait for the others, since their own disks may be old. This trusts
    /// the disks of those that answer. If they are old, saved files are forgotten.
    ForceStart {
        /// Say that you accept this
        #[arg(long)]
        accept_data_loss: bool,
    },
}

impl Command {
    pub(crate) async fn run(self, client: &Client, format: Format) -> Result<()> {
        let (request, leaving) = match self {
            Self::Add { address } => (AdminRequest::Add { address }, None),
            Self::Remove { address } => {
                (AdminRequest::Remove { address: address.clone() }, Some(address))
            }
            Self::Replace { old, new } => {
                (AdminRequest::Replace { old: old.clone(), new }, Some(old))
            }
            Self::ForceStart { accept_data_loss: true } => (AdminRequest::ForceStart, None),
            Self::ForceStart { accept_data_loss: false } => {
                let why = "this forgets saved files if the remaining coordinators' disks are old. \
                           Start the missing ones if you can; if not, give --accept-data-loss";
                return Err(BadUsage(why.to_owned()).into());
            }
        };
        let is_change = !matches!(request, AdminRequest::ForceStart);
        let members = client.admin(&choose(client, leaving).await?, request).await?.members;
        let mut text = format!("The coordinators are {}.", output::list(&members));
        match Config::discover()?.cluster_dir {
            Some(dir) if is_change => open_local(&dir)?.record_coordinators(&members)?,
            None if is_change => text += " Put that in client.toml and in workers' settings.",
            _ => {}
        }
        format.print(json!({ "coordinators": members }), text)
    }
}

/// A coordinator to take the command: one that answers, and if possible stays and leads.
async fn choose(client: &Client, leaving: Option<String>) -> regrow_core::Result<String> {
    let mut best = None;
    let mut failure = ErrorKind::TryAgain.because("no coordinator is known");
    for (address, answer) in client.coordinators().describe_all(DESCRIBE_PATIENCE).await {
        match answer {
            Ok(status) => {
                let stays = leaving.as_ref() != Some(&status.address);
                best =
                    best.max(Some((stays, !status.members.is_empty(), status.is_leader, address)));
            }
            Err(error) => failure = error,
        }
    }
    best.map(|(.., address)| address).ok_or(failure)
}
