//! Short runs of the checks that `./dev bench faults` and `./dev bench fuzz` run at length.

use std::process::{Command, Stdio};

/// The figures on the last line of a check that passed.
fn check(arguments: &str) -> serde_json::Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_regrow-check"));
    let output = command.args(arguments.split(' ')).stderr(Stdio::inherit()).output();
    let output = output.expect("regrow-check runs");
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "`regrow-check {arguments}` failed:\n{printed}");
    serde_json::from_str(printed.lines().last().unwrap_or_default()).expect("it ends with JSON")
}

#[test]
fn two_minutes_of_faults_under_load_break_no_promise() {
    let figures = check("faults --duration 2m --seed 1 --workers 3 --clients 3");
    assert_eq!(figures["violations"], 0);
    // A run in which nothing happened would break no promise either.
    let native = ["faults", "operations", "reads", "jobs", "tasks_audited", "tasks_held"];
    for name in native.into_iter().chain([
        "operations_s3",
        "operations_python",
        "overwrites",
        "token_probes",
    ]) {
        assert!(figures[name].as_u64().unwrap() > 0, "there were no {name}");
    }
}

#[test]
fn hostile_input_panics_nothing() {
    for (targets, cases) in
        [("wire job-files", 20_000), ("checkpoints", 30), ("requests reports", 1000)]
    {
        assert_eq!(check(&format!("fuzz {targets} --seed 0 --cases {cases}"))["panics"], 0);
    }
}

#[test]
fn damaged_messages_between_coordinators_panic_none() {
    assert_eq!(check("fuzz members --seed 0 --cases 12 --duration 10m")["panics"], 0);
    assert_eq!(check("fuzz strangers --seed 0 --cases 1")["panics"], 0);
}

#[test]
fn every_test_that_the_list_of_promises_cites_exists() {
    let is_test = |word: &&str| word.matches('_').count() > 3 && !word.contains([' ', '/']);
    for name in include_str!("../../../docs/promises.md").split('`').filter(is_test) {
        let mut grep = Command::new("grep");
        grep.args(["-rqF", "-e", &format!("fn {name}("), "-e", &format!("def test_{name}(")]);
        grep.args(["..", "../../python/tests"]).current_dir(env!("CARGO_MANIFEST_DIR"));
        assert!(grep.status().unwrap().success(), "there is no test {name}");
    }
}
