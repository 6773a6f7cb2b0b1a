//! Turns a command's outcome into the exit codes that scripts depend on.

use std::process::ExitCode;

use regrow_core::{Error, ErrorKind};

use super::output::{StdoutClosed, note};

const FAILED: u8 = 1;
const BAD_USAGE: u8 = 2;
const RECIPE_REFUSED: u8 = 65;
const TRY_AGAIN: u8 = 75;

/// A command line that clap accepts and that still makes no sense.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct BadUsage(pub(crate) String);

/// Prints the error, if there is one, and gives the exit code.
pub(crate) fn report(outcome: anyhow::Result<()>) -> ExitCode {
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<StdoutClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            tell(&error);
            ExitCode::from(code(&error))
        }
    }
}

/// A node's last words are a line of its log like any other.
pub(crate) fn tell(error: &anyhow::Error) {
    if super::logs::is_json() {
        tracing::error!(error = format!("{error:#}"), "the node has failed");
    } else {
        note(format_args!("error: {error:#}"));
    }
}

fn code(error: &anyhow::Error) -> u8 {
    match error.downcast_ref::<Error>().map(|error| error.kind) {
        Some(ErrorKind::Refused) => RECIPE_REFUSED,
        Some(ErrorKind::TryAgain) => TRY_AGAIN,
        None if error.is::<BadUsage>() => BAD_USAGE,
        Some(_) | None => FAILED,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_keeps_its_exit_code_under_added_context() {
        let code_of = |kind: ErrorKind| code(&anyhow::Error::new(kind.because("why")).context("a"));
        assert_eq!(code_of(ErrorKind::Refused), 65);
        assert_eq!(code_of(ErrorKind::TryAgain), 75);
        assert_eq!(code_of(ErrorKind::NotFound), 1);
        assert_eq!(code(&anyhow::Error::new(BadUsage("why".into())).context("a")), 2);
    }
}
