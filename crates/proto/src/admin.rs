//! Operators' commands to one coordinator, which concern the Raft group and not the core.

use regrow_core::Settings;
use serde::{Deserialize, Serialize};

/// An operator's command.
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
}
