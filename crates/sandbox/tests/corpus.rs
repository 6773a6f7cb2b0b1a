//! Tries every program of the corpus, and reruns those that pass. See `corpus/README.md`.
#![allow(clippy::unwrap_used, reason = "only tests use this")]

#[path = "corpus/programs.rs"]
mod programs;
mod support;

use std::{convert::Infallible, fs, path::PathBuf};

use programs::{Fate, Program, check_all, input, virtual_environment};
use regrow_sandbox::{Pins, Refusal, Spec, trial};
use support::{Slot, keep_runtime};

#[test]
fn every_deterministic_program_is_accepted_and_repeats() {
    let programs = programs::deterministic();
    assert!(programs.len() >= 15);
    assert!(programs.iter().all(|program| program.expect == Fate::Accepted));
    check_all(&programs, check);
}

#[test]
fn every_other_program_is_refused_or_repeats_but_for_the_known_limits() {
    let programs = programs::nondeterministic();
    let count = |fate| programs.iter().filter(|program| program.expect == fate).count();
    assert!(programs.len() >= 40 && count(Fate::Refused) >= 28);
    assert!(count(Fate::Leaks) + count(Fate::Fails) <= 3);
    check_all(&programs, check);
}

fn check(program: &Program) -> Result<(), String> {
    let runtime = Vec::from_iter(program.python.as_ref().map(|_| virtual_environment()));
    let mut slot = Slot::allowing(runtime.clone());
    let script = program.install(&slot.path("program"));
    let pins = Pins::new(42);
    let spec = spec_for(&slot, &script, &runtime, &pins);
    fs::write(slot.path("in/0"), input(false)).unwrap();

    let (exit, output) = slot.run(&spec);
    match (exit.status.is_success(), program.expect == Fate::Fails) {
        (false, true) if !exit.stderr.is_empty() => return Ok(()),
        (true, false) if !output.is_empty() => {}
        _ => return Err(format!("{} with {} bytes: {}", exit.status, output.len(), exit.stderr)),
    }
    let Ok(verdict) = trial(&pins, &(exit.status, output), |pins| {
        let (exit, output) = slot.run(&spec_for(&slot, &script, &runtime, pins));
        Ok::<_, Infallible>((exit.status, output))
    });
    let is_as_expected = match (&verdict, program.cause) {
        (None, _) => program.expect != Fate::Refused,
        (Some(Refusal::DependsOn(causes)), Some(cause)) => causes.contains(&cause),
        (Some(refusal), _) => program.expect == Fate::Refused && *refusal == Refusal::NotRepeatable,
    };
    if !is_as_expected {
        return Err(format!("its trial gave {verdict:?}"));
    }
    if verdict == Some(Refusal::NotRepeatable) {
        return Ok(());
    }
    match (repeats(slot, &script, &runtime)?, program.expect == Fate::Leaks) {
        (true, false) | (false, true) => Ok(()),
        (repeated, _) => Err(format!("is {:?}, but repeated: {repeated}", program.expect)),
    }
}

/// Runs a later task, and reruns it in another slot with only the runtime that was kept of it.
fn repeats(mut slot: Slot, script: &str, runtime: &[PathBuf]) -> Result<bool, String> {
    // The clock at the end shows differences in the run that happened not to reach the output.
    let script = &format!("({script}) && date +%s.%N");
    let pins = Pins::new(43);
    fs::write(slot.path("in/0"), input(true)).unwrap();
    let (first, output) = slot.run(&spec_for(&slot, script, runtime, &pins));

    let mut other = Slot::new();
    fs::write(other.path("in/0"), input(true)).unwrap();
    keep_runtime(&first)(&other.path("runtime"));
    let mut spec = spec_for(&other, script, runtime, &pins);
    spec.program = Some(slot.path("program"));
    spec.restored_runtime = Some(other.path("runtime"));
    let (second, again) = other.run(&spec);
    match [first, second].iter().find(|exit| !exit.status.is_success()) {
        Some(exit) => Err(format!("a later run {}: {}", exit.status, exit.stderr)),
        None => Ok(output == again),
    }
}

fn spec_for(slot: &Slot, script: &str, runtime: &[PathBuf], pins: &Pins) -> Spec {
    let mut spec = slot.script("", Some(pins.clone()));
    let script = format!(r#"exec <"$1" >"$2"; {script}"#);
    spec.command = ["sh", "-c", &script, "sh", "/in/0", "/out/0"].map(String::from).into();
    for folder in runtime {
        spec.environment.insert("PYTHON".into(), format!("{}/bin/python", folder.display()));
    }
    spec.runtime = runtime.into();
    spec
}
