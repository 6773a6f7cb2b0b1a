//! Raft, RocksDB and RPC around the core.
