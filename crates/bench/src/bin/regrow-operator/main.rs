//! The program that every task of the benchmarks runs: one relational operator over files of rows.
//!
//! It is an ordinary program that knows nothing of regrow. It has one thread, maps its inputs,
//! writes its outputs with `write`, and gives the same bytes for the same arguments and inputs. It
//! is a binary of its own so that a task does not pay for loading the benchmark.

mod arguments;
mod files;
mod operators;
mod payload;

use std::process::ExitCode;

fn main() -> ExitCode {
    let arguments = match arguments::Arguments::parse(std::env::args().skip(1)) {
        Ok(arguments) => arguments,
        Err(flaw) => {
            eprintln!("regrow-operator: {flaw}\n{}", arguments::USAGE);
            return ExitCode::from(2);
        }
    };
    match operators::run(&arguments) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("regrow-operator: {error}");
            ExitCode::FAILURE
        }
    }
}
