//! Workloads, baselines and peers.
