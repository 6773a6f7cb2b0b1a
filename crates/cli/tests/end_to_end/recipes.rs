//! Trials: when they are paid for, what they refuse, and what they must not.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::harness::{Ended, Site, finish};

/// Gives the arguments with which a command runs a shell script.
type Arguments<'a> = &'a dyn Fn(&str) -> Value;

fn submit(site: &Site, stages: Value) -> Ended {
    site.write("job.json", json!({ "stages": stages }).to_string());
    site.regrow("submit job.json --wait")
}

fn add(site: &Site, flags: &str, command: &[&str]) -> Ended {
    finish(site.command(&format!("recipe add {flags} --")).args(command))
}

/// Runs twenty tasks of one recipe, and gives the attempts that were trials and those that were not.
fn attempts_of_twenty_tasks(slots: u32) -> [Vec<Value>; 2] {
    let site = Site::up(&format!("--trace --slots {slots}"));
    let command = json!(["bash", "-o", "pipefail", "-c", "echo $0 {task} > {out}"]);
    let stage = |day: u32| {
        let (name, output) = (format!("day {day}"), format!("/b/{day}"));
        json!({ "name": name, "command": command, "args": [day.to_string()], "tasks": 4, "output": output })
    };
    submit(&site, json!([stage(1), stage(2), stage(3)])).succeeds();
    site.cluster.kill(site.cluster.nodes()).unwrap();
    site.up_again();
    submit(&site, json!([stage(4), stage(5)])).succeeds();
    assert_eq!(site.text("/b/5/part-00003"), "5 3\n");
    [site.attempts("trial"), site.attempts("first")]
}

#[test]
fn a_recipe_is_tried_once_for_all_its_tasks_stages_jobs_and_parameters() {
    // No attempt waits for a slot here, so none has a reason to be made twice.
    let [trials, others] = attempts_of_twenty_tasks(12);
    assert_eq!((trials.len(), others.len()), (1, 19));

    // One that waits may be recalled just as it begins, and its task then runs elsewhere too.
    let [trials, others] = attempts_of_twenty_tasks(1);
    let tasks: BTreeSet<_> = others.iter().map(|attempt| attempt["task"].to_string()).collect();
    assert_eq!((trials.len(), tasks.len()), (1, 19));
    assert!(!tasks.contains(&trials[0]["task"].to_string()));
}

#[test]
fn code_for_an_interpreter_never_inherits_the_approval_of_other_code() {
    let site = Site::up("");
    site.put("/b/in", "text\n");
    let shell = |script: &str| json!([format!("{script} > {{out}}")]);
    let routes: [(&[&str], Arguments); 8] = [
        (&["sh", "-c"], &shell),
        (&["/bin/bash", "+e", "-c", "{args}", "bash"], &shell),
        (&["sh", "-c", "{in}"], &shell),
        (&["env", "A=b", "sh", "-c"], &shell),
        (&["flock", "lock", "sh", "-c"], &shell),
        (&["setsid", "-w"], &|script| json!(["sh", "-c", shell(script)[0]])),
        (&["perl", "-I", "/program/lib"], &|it| json!(["-e", format!("exec '{it} > {{out}}'")])),
        (&["awk"], &|it| json!([format!("BEGIN {{ system(\"{it} > {{out}}\") }}")])),
    ];
    for (at, (command, code)) in routes.into_iter().enumerate() {
        add(&site, &format!("named{at} --untried"), command).succeeds();
        for (key, recipe) in [("command", json!(command)), ("recipe", json!(format!("named{at}")))]
        {
            let run =
                |script| submit(&site, json!([{ "name": "a", key: recipe, "args": code(script) }]));
            run("cat").succeeds();
            run("date").fails(65, &["depends on the clock"]);
        }
    }
    add(&site, "shell --arg cat>{out}", &["sh", "-c"]).succeeds();
    add(&site, "shell --arg date>{out}", &["sh", "-c"]).fails(65, &["depends on the clock"]);
    site.run("--out /b/cat --env CODE=cat", "$CODE > {out}").succeeds();
    site.run("--out /b/date --env CODE=date", "$CODE > {out}").fails(65, &["the clock"]);
    assert_eq!(site.list("/b/"), ["/b/cat", "/b/in"]);
}

#[test]
fn a_recipe_is_tried_on_its_samples_or_else_by_its_first_task() {
    let site = Site::up("--trace");
    site.put("/b/in", "a\nb\nc\nd\ne\nf\ng\nh\ni\nj\nk\nl\n");
    let state = |name: &str| site.regrow(&format!("recipe show {name}")).succeeds().text();
    let first_task = |name: &str| {
        let inputs = json!([{ "files": ["/b/in"], "map": "broadcast" }]);
        let output = format!("/b/{name}");
        submit(
            &site,
            json!([{ "name": "a", "recipe": name, "inputs": inputs, "tasks": 3, "output": output }]),
        )
    };
    site.regrow("recipe add order --in /b/in -- sort -o {out} {in}").succeeds();
    assert!(state("order").contains("approved"));
    first_task("order").succeeds();
    assert_eq!(site.attempts("trial").len(), 1);

    let refusal = ["depends on random numbers", "fixed seed", "--no-lineage"];
    site.regrow("recipe add mix --in /b/in -- shuf -o {out} {in}").fails(65, &refusal);
    site.regrow("recipe show mix").fails(1, &["no recipe"]);
    site.regrow("recipe add mix -- shuf -o {out} {in}").succeeds();
    assert!(state("mix").contains("untried"));
    first_task("mix").fails(65, &refusal);
    assert!(site.list("/b/mix").is_empty());
}

#[test]
fn a_refused_program_runs_without_lineage_and_its_output_is_durable_when_it_is_saved() {
    let site = Site::up("");
    let script = "{ date +%N; head -c 100000 /dev/urandom; } > {out}";
    site.run("--out /b/out", script).fails(65, &["the clock", "random numbers"]);
    assert!(site.list("/b/").is_empty());
    site.run("--out /b/out --no-lineage", script).succeeds();
    assert!(site.is_durable("/b/out"));
    let bytes = site.read("/b/out");
    site.lose_all_memory();
    assert!(site.read("/b/out") == bytes && site.counted("tasks_rebuilt") == 0);
}

#[test]
fn a_limit_that_only_a_trials_changed_run_reaches_is_not_taken_for_other_bytes() {
    let site = Site::up("--workers 1");
    let script = |extra: u32| {
        let sleepers = format!("for n in $(seq {extra}); do sleep 1 & done; wait");
        format!("[ $(date +%Y) = 2020 ] || {{ {sleepers}; }}; echo done > {{out}}")
    };
    site.run("--out /b/near --processes 8", &script(10)).succeeds();
    site.run("--out /b/far --processes 8", &script(50)).fails(1, &["more processes"]);
}
