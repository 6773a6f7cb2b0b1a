//! What can go wrong with the sandbox itself, as opposed to the task in it.

use std::{fmt::Display, io, path::PathBuf};

/// The sandbox could not run a task. The task is not to blame, and may run elsewhere.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The task asked for a runtime folder that the operator has not allowed.
    #[error("{} is not in this worker's runtime; add it to the worker's `runtime` setting", .0.display())]
    RuntimeNotAllowed(PathBuf),
    /// A runtime folder would show tasks something that they must not see.
    #[error(
        "the runtime folder {} would let tasks read {}; move one of them",
        folder.display(), secret.display()
    )]
    RuntimeShowsSecret {
        /// The runtime folder.
        folder: PathBuf,
        /// What is in it.
        secret: PathBuf,
    },
    /// The host refused a step.
    #[error("the sandbox failed: {0}; `regrow doctor` checks this host")]
    Host(String),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Host(error.to_string())
    }
}

/// Adds what was being done to a system error.
pub(crate) trait Context<T> {
    fn context(self, doing: impl Display) -> io::Result<T>;
}

impl<T, E: Into<io::Error>> Context<T> for Result<T, E> {
    fn context(self, doing: impl Display) -> io::Result<T> {
        self.map_err(|error| {
            let error = error.into();
            io::Error::new(error.kind(), format!("cannot {doing}: {error}"))
        })
    }
}

/// The result of a raw system call.
pub(crate) fn checked(result: impl Into<i64>) -> io::Result<i64> {
    match result.into() {
        -1 => Err(io::Error::last_os_error()),
        value => Ok(value),
    }
}
