//! The Rust API, which the command line, the gateway, Python and the workers all use.
//!
//! It hides leader changes, dead workers and rebuilds behind deadlines, and hands over no byte that
//! it has not verified. It makes no decision about placement or lineage.
//!
//! ```no_run
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! use regrow_client::{Client, Program, RunOptions};
//!
//! let client = Client::discover()?;
//! let (words, sorted) = ("/demo/words".parse()?, "/demo/sorted".parse()?);
//! client.put_bytes(b"pear\napple\n", &words).await?;
//! let sort = Program::new(["sort", "-o", "{out}", "{in}"]);
//! client.run(&[words], std::slice::from_ref(&sorted), &sort, &RunOptions::default()).await?;
//! assert_eq!(client.read(&sorted).await?, "apple\npear\n");
//! # Ok(())
//! # }
//! ```

mod client;
mod cluster;
mod config;
mod content_addressed;
mod coordinators;
pub mod data;
mod download;
mod job_file;
mod jobs;
pub mod json;
mod namespace;
mod program;
mod read;
mod recipes;
mod responses;
mod retry;
mod tokens;
mod write;

pub use client::{Client, Patience, Progress};
pub use config::Config;
pub use content_addressed::hash_file;
pub use coordinators::{Contact, Coordinators};
pub use job_file::JobFile;
pub use jobs::{JobError, RunOptions};
pub use program::Program;
pub use read::{File, Reader};
pub use regrow_core::{Error, ErrorKind, Result};
pub use regrow_proto::Token;

/// The error for a failure of local I/O. `doing` completes "cannot ...".
fn local_failure(doing: &str, path: &std::path::Path, error: impl std::fmt::Display) -> Error {
    ErrorKind::Failed.because(format!("cannot {doing} {}: {error}", path.display()))
}

/// Runs work that would hold up the runtime's other tasks on a thread of its own.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let outcome = tokio::task::spawn_blocking(work).await;
    outcome
        .map_err(|error| ErrorKind::Failed.because(format!("local work ended early: {error}")))?
}
