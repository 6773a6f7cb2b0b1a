//! The one error that clients see.

use serde::{Deserialize, Serialize};

/// What went wrong, to which file, and what to do next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// What a program should make of it.
    pub kind: ErrorKind,
    /// What a person should make of it.
    pub message: String,
}

/// The kinds of [`Error`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// No such path, job or recipe.
    NotFound,
    /// The path or name is taken.
    Exists,
    /// The request is malformed, and would be at any time.
    Invalid,
    /// The recipe is not deterministic.
    Refused,
    /// A program or a job failed, or local I/O did.
    Failed,
    /// The token is missing, wrong or revoked, or does not allow this.
    Unauthorized,
    /// It cannot be done now. The same request may succeed later.
    TryAgain,
}

impl ErrorKind {
    /// An error of this kind.
    pub fn because(self, message: impl Into<String>) -> Error {
        Error { kind: self, message: message.into() }
    }
}

impl Error {
    /// Whether the same request may succeed later.
    pub fn is_retryable(&self) -> bool {
        self.kind == ErrorKind::TryAgain
    }
}

/// A result whose error is an [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;
