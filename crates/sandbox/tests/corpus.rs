//! Tries every program of the corpus, and reruns those that pass. See `corpus/README.md`.
#![allow(clippy::unwrap_used, reason = "only tests use this")]

mod support;

use std::{
    convert::Infallible,
    env, fs,
    path::{Path, PathBuf},
    sync::Mutex,
    thread,
};

use regrow_sandbox::{Cause, Pins, Refusal, Spec, trial};
use serde::Deserialize;
use support::{Slot, build, keep_runtime};

#[derive(Deserialize)]
struct Corpus {
    program: Vec<Program>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Program {
    name: String,
    expect: Fate,
    cause: Option<Cause>,
    script: Option<String>,
    c: Option<String>,
    rust: Option<String>,
    go: Option<String>,
    java: Option<String>,
    python: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Fate {
    Accepted,
    Refused,
    Repeats,
    Fails,
    Leaks,
}

#[test]
fn every_deterministic_program_is_accepted_and_repeats() {
    let programs = load(include_str!("corpus/deterministic.toml"));
    assert!(programs.len() >= 15);
    assert!(programs.iter().all(|program| program.expect == Fate::Accepted));
    check_all(&programs);
}

#[test]
fn every_other_program_is_refused_or_repeats_but_for_the_known_limits() {
    let programs = load(include_str!("corpus/nondeterministic.toml"));
    let count = |fate| programs.iter().filter(|program| program.expect == fate).count();
    assert!(programs.len() >= 40 && count(Fate::Refused) >= 28);
    assert!(count(Fate::Leaks) + count(Fate::Fails) <= 3);
    check_all(&programs);
}

fn load(text: &str) -> Vec<Program> {
    toml::from_str::<Corpus>(text).unwrap().program
}

fn check_all(programs: &[Program]) {
    let (queue, problems) = (Mutex::new(programs.iter()), Mutex::new(Vec::new()));
    let next = || queue.lock().unwrap().next();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get().min(8) {
            scope.spawn(|| {
                while let Some(program) = next() {
                    if let Err(problem) = check(program) {
                        problems.lock().unwrap().push(format!("{}: {problem}", program.name));
                    }
                }
            });
        }
    });
    let problems = problems.into_inner().unwrap();
    assert!(problems.is_empty(), "{}", problems.join("\n"));
}

fn check(program: &Program) -> Result<(), String> {
    let runtime = Vec::from_iter(program.python.as_ref().map(|_| virtual_environment()));
    let mut slot = Slot::allowing(runtime.clone());
    let script = install(program, &slot);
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

/// Builds the program's source, if it has one, and gives its script.
fn install(program: &Program, slot: &Slot) -> String {
    let native = "/program/main";
    let languages = [
        (&program.c, "main.c", "cc -O1 -w main.c -o main -lm -pthread", native),
        (&program.rust, "main.rs", "rustc --edition 2021 main.rs", native),
        (&program.go, "main.go", "go build -o main main.go", native),
        (&program.java, "Main.java", "javac --release 11 Main.java", "java -cp /program Main"),
        (&program.python, "main.py", "true", "$PYTHON /program/main.py"),
    ];
    let mut script = program.script.clone();
    for (source, file, compile, run) in languages {
        if let Some(source) = source {
            fs::write(slot.path("program").join(file), source).unwrap();
            build(&slot.path("program"), compile);
            script.get_or_insert(run.into());
        }
    }
    script.unwrap()
}

fn input(is_later: bool) -> String {
    let factor = if is_later { 7919 } else { 104_729 };
    let lines = (0..2000u64).map(|line| format!("k{},{}\n", line * line % 17, line * factor % 997));
    lines.chain(is_later.then(|| "surprise,1\n".into())).collect()
}

fn virtual_environment() -> PathBuf {
    let usual = || Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("venv");
    let folder = env::var_os("REGROW_TEST_VENV").map_or_else(usual, PathBuf::from);
    assert!(
        folder.join("bin/python").exists(),
        "{} is no virtual environment: run `./dev test`, or set REGROW_TEST_VENV to one made by \
         /usr/bin/python3 that has tests/corpus/requirements.txt",
        folder.display()
    );
    folder
}
