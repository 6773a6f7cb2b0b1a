//! Coordinators as real processes, killed, paused, cut off and given old disks. Recipes serve as
//! the data, since they need no worker.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod cluster;
mod failover;
mod load;
mod membership;
mod network;
mod restarts;
mod sessions;
mod speed;
mod stalls;
mod strangers;
