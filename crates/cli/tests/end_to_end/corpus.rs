//! The sandbox's corpus through a cluster: each program is refused, or is read back from a rebuild.

#[path = "../../../sandbox/tests/corpus/programs.rs"]
mod programs;

use std::fs;

use regrow_sandbox::Refusal;
use serde_json::{Value, json};

use self::programs::{Fate, Program, check_all, input, virtual_environment};
use crate::harness::{Site, User, finish};

/// The programs that are neither refused nor rebuilt must be named there.
const DOCUMENT: &str = include_str!("../../../../docs/sandbox.md");

fn site(flags: &str) -> Site {
    let runtime = virtual_environment().display().to_string();
    let site = Site::up(&format!("--memory 512MiB --budget 10h --runtime {runtime} {flags}"));
    site.put("/b/sample", input(false));
    site.put("/b/later", input(true));
    site
}

/// Registers the program under its name, with a trial, and checks the verdict.
fn register(user: &User, program: &Program) -> Result<(), String> {
    let (name, folder) = (&program.name, user.path(&program.name));
    fs::create_dir(&folder).unwrap();
    let script = format!(r#"exec <"$1" >"$2"; {}"#, program.install(&folder));
    let mut add = user.command(&format!("recipe add {name} --in /b/sample --bundle ."));
    if program.python.is_some() {
        let runtime = virtual_environment().display().to_string();
        add.args(["--runtime", &runtime, "--env", &format!("PYTHON={runtime}/bin/python")]);
    }
    let ended =
        finish(add.current_dir(folder).args(["--", "sh", "-c", &script, "sh", "{in}", "{out}"]));
    let (code, words) = match (program.expect, program.cause) {
        (Fate::Refused, Some(cause)) => {
            let refusal = Refusal::DependsOn(vec![cause]).to_string();
            (65, refusal.split(';').next().unwrap().replace("the output", ""))
        }
        (Fate::Refused, None) => (65, Refusal::NotRepeatable.to_string()),
        (Fate::Fails, _) => (1, "exited with code".into()),
        _ => (0, String::new()),
    };
    let is_named = user.regrow(&format!("recipe show {name}")).code == Some(0);
    match ended.code == Some(code) && ended.stderr.contains(&words) && is_named == (code == 0) {
        true => Ok(()),
        false => {
            Err(format!("is {:?}, but gave {:?}: {}", program.expect, ended.code, ended.stderr))
        }
    }
}

fn later_path(program: &Program) -> String {
    format!("/later/{}", program.name)
}

/// A task on an input that the trial never saw.
fn later_stage(program: &Program) -> Value {
    let (name, inputs) = (&program.name, json!([{ "files": ["/b/later"], "map": "broadcast" }]));
    json!({ "name": name, "recipe": name, "inputs": inputs, "output": [later_path(program)] })
}

fn try_all_and_rebuild_those_that_pass(programs: &[Program]) {
    let site = site("--workers 2 --slots 4");
    let user: &User = &site;
    check_all(programs, |program| register(user, program));
    let passes = |program: &&Program| matches!(program.expect, Fate::Accepted | Fate::Repeats);
    let passed = Vec::from_iter(programs.iter().filter(passes));
    assert_eq!(site.counted("tasks_saved"), passed.len() as u64, "only their trials are saved");
    site.save_by_lineage(passed.iter().copied().map(later_stage));
    site.assert_regrown(&Vec::from_iter(passed.into_iter().map(later_path)));
}

#[test]
fn every_deterministic_program_is_accepted_and_read_back_from_a_rebuild() {
    let programs = programs::deterministic();
    assert!(programs.len() >= 15 && programs.iter().all(|it| it.expect == Fate::Accepted));
    try_all_and_rebuild_those_that_pass(&programs);
}

#[test]
fn every_other_program_is_refused_or_read_back_from_a_rebuild_but_for_the_known_limits() {
    let mut programs = programs::nondeterministic();
    let refused = programs.iter().filter(|program| program.expect == Fate::Refused).count();
    let limits = programs.iter().filter(|it| matches!(it.expect, Fate::Fails | Fate::Leaks));
    assert!(programs.len() >= 40 && refused >= 28 && limits.clone().count() <= 3);
    limits.for_each(|program| assert!(DOCUMENT.contains(&format!("`{}`", program.name))));
    programs.retain(|program| program.expect != Fate::Leaks);
    try_all_and_rebuild_those_that_pass(&programs);
}

#[test]
fn a_program_that_slips_through_gives_an_error_and_never_other_bytes() {
    for program in programs::nondeterministic().iter().filter(|it| it.expect == Fate::Leaks) {
        let site = site("--workers 2");
        register(&site, program).unwrap();
        site.save_by_lineage([later_stage(program)]);
        site.lose_all_memory();
        let read = site.regrow(&format!("--patience 5s cat {}", later_path(program)));
        assert_eq!(read.fails(75, &["other bytes"]).stdout, b"");
    }
}
