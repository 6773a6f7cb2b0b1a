//! Which exception of `regrow.errors` each kind of error is.

use pyo3::{PyErr, PyResult, import_exception};
use regrow_core::{Error, ErrorKind, FilePath};

import_exception!(regrow.errors, Exists);
import_exception!(regrow.errors, Failed);
import_exception!(regrow.errors, Invalid);
import_exception!(regrow.errors, NotFound);
import_exception!(regrow.errors, RecipeRefused);
import_exception!(regrow.errors, TryAgain);
import_exception!(regrow.errors, Unauthorized);

/// The exception for `error`.
pub(crate) fn raise(Error { kind, message }: Error) -> PyErr {
    match kind {
        ErrorKind::NotFound => NotFound::new_err(message),
        ErrorKind::Exists => Exists::new_err(message),
        ErrorKind::Invalid => Invalid::new_err(message),
        ErrorKind::Refused => RecipeRefused::new_err(message),
        ErrorKind::Failed => Failed::new_err(message),
        ErrorKind::Unauthorized => Unauthorized::new_err(message),
        ErrorKind::TryAgain => TryAgain::new_err(message),
    }
}

/// Understands a path, or raises `Invalid`.
pub(crate) fn file_path(text: &str) -> PyResult<FilePath> {
    text.parse().map_err(raise)
}
