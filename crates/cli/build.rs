//! Keeps code that runs only at start-up, or hardly ever, apart from the rest.
//!
//! The kernel maps a binary's pages sixteen at a time. RocksDB has an initializer in most of its
//! object files, so unless those are gathered, every worker has nearly all of RocksDB resident.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,keep-text-section-prefix");
}
