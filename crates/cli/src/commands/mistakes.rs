//! The usual mistakes in a command for `run`, and what to do about each.
//!
//! These are guesses, so they never refuse a command: they only add a line to a task's failure.

use std::path::Path;

use regrow_client::JobError;
use regrow_core::{Error, ErrorKind, FilePath};

const WITH_A_SHELL: &str = "-- sh -c 'sort {in} > {out}'";

/// The failure as one error, with advice on its last line if the mistake is a usual one.
pub(crate) fn with_advice(failure: JobError, command: &[String], inputs: &[FilePath]) -> Error {
    let advice = advice(&failure, command, inputs);
    let error = failure.into_error();
    match advice {
        Some(advice) if error.kind != ErrorKind::Refused => {
            error.kind.because(format!("{error}\nhint: {advice}"))
        }
        _ => error,
    }
}

fn advice(failure: &JobError, command: &[String], inputs: &[FilePath]) -> Option<String> {
    let (program, arguments) = command.split_first()?;
    let says = |words: &str| failure.stderr.contains(words);
    let lacks = |name: &str| {
        failure.stderr.lines().any(|line| line.contains(name) && line.contains("No such file"))
    };
    let is_operator = |word: &String| matches!(word.as_str(), ">" | ">>" | "<" | "|" | "&&");
    if program.contains(' ') || arguments.iter().any(is_operator) {
        return Some(format!("no shell reads the command. For one, write {WITH_A_SHELL}"));
    }
    if let Some(input) = inputs.iter().find(|input| lacks(&input.to_string())) {
        return Some(format!("a task has its own name for {input}: write {{in}}, or {{in0}}"));
    }
    let mut words = arguments.iter().flat_map(|argument| argument.split_whitespace());
    if let Some(local) = words.find(|word| lacks(word) && Path::new(word).is_file()) {
        return Some(format!(
            "a task sees no local file. `regrow put` {local} and name it with --in, or give \
             --bundle {local} and read it under /program"
        ));
    }
    if let Some(script) =
        arguments.first().filter(|it| says("open") && lacks(it) && !it.starts_with('-'))
    {
        return Some(format!("there is no local file {script}, so it was not uploaded"));
    }
    if says("Exec format error") {
        return Some(format!("if {program} is a script, start it with a line such as #!/bin/sh"));
    }
    if says("ModuleNotFoundError") {
        return Some(
            "only the script was uploaded. Give --bundle for each module of your own, or \
             --runtime for a virtual environment"
                .to_owned(),
        );
    }
    let names_no_output = !command.iter().any(|word| word.contains("{out"));
    (names_no_output && failure.error.message.contains("was not written")).then(|| {
        format!(
            "the command has no {{out}}, and stdout is discarded. To keep it, write {WITH_A_SHELL}"
        )
    })
}
