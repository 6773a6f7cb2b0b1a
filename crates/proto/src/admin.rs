//! Operators' commands to one coordinator, which concern the Raft group and not the core.

use regrow_core::Settings;
use serde::{Deserialize, Serialize};

/// An operator's command. Any coordinator takes any of them, and passes it on if it must.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Describe yourself. Any coordinator answers, in any state.
    Describe,
    /// Create a cluster of these coordinators, all of which must be empty. Safe to retry.
    Create {
        /// The advertised addresses of all of them, this one included.
        coordinators: Vec<String>,
        /// The new cluster's settings.
        settings: Settings,
    },
    /// Make the running coordinator at `address` a voter, once it has caught up. Safe to retry.
    Add {
        /// Its advertised address.
        address: String,
    },
    /// Take a coordinator out of the cluster, whether it runs or not. Safe to retry.
    Remove {
        /// Its advertised address.
        address: String,
    },
    /// Add one coordinator and remove another in one step. Safe to retry.
    Replace {
        /// The advertised address of the one that goes.
        old: String,
        /// The advertised address of the one that comes.
        new: String,
    },
    /// Stop waiting for the coordinators that do not answer, and trust the disks of those that do
    /// (rule 9). If those disks are old, saved files may be forgotten.
    ForceStart,
}

/// The answer to any [`AdminRequest`]: the coordinator as it is afterwards.
pub type AdminAnswer = regrow_core::Result<CoordinatorStatus>;

/// What a coordinator says of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CoordinatorStatus {
    /// Its name.
    pub name: String,
    /// Its rack.
    pub rack: String,
    /// Its advertised address.
    pub address: String,
    /// The `host:port` of its HTTP port, if it has one.
    pub http: Option<String>,
    /// Its process id.
    pub pid: u32,
    /// Its folder.
    pub dir: String,
    /// Whether it leads and answers calls.
    pub is_leader: bool,
    /// The advertised addresses of the cluster's coordinators, as far as it knows.
    pub members: Vec<String>,
    /// Why it neither votes nor answers, if it does not.
    pub waiting_for: Option<String>,
    /// What an operator should put right, such as two coordinators on one rack.
    pub warnings: Vec<String>,
}
