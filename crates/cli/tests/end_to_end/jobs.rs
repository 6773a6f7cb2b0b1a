//! Jobs: mappings, hand-offs, how long outputs are kept, and cancelling.

use crate::harness::{Site, eventually};

/// A stage whose tasks take a slot each until their job is cancelled.
fn endless(tasks: u32) -> String {
    format!(
        "[[stages]]\nname = 'endless'\ntasks = {tasks}\nno_lineage = true\n\
         command = ['sh', '-c', 'while :; do :; done']\n"
    )
}

fn texts(site: &Site, folder: &str) -> Vec<String> {
    site.list(&format!("{folder}/")).iter().map(|path| site.text(path)).collect()
}

#[test]
fn each_mapping_gives_each_task_its_own_files_in_order() {
    let site = Site::up("");
    let mut job = r#"
        [recipes.join]
        command = ["sh", "-c", "cat {in} > {out}"]
        [[stages]]
        name = "source"
        tasks = 4
        outputs = 2
        command = ["sh", "-c", "printf a$0 > {out0}; printf b$0 > {out1}"]
        args = ["{task}"]
        "#
    .to_owned();
    for (map, tasks) in [("one-to-one", 4), ("gather", 2), ("shuffle", 2), ("broadcast", 2)] {
        job += &format!(
            "[[stages]]\nname = '{map}'\nrecipe = 'join'\ntasks = {tasks}\noutput = '/b/{map}'\n\
             inputs = [{{ stage = 'source', map = '{map}' }}]\n"
        );
    }
    site.submit_and_wait(&job).succeeds();

    assert_eq!(texts(&site, "/b/one-to-one"), ["a0b0", "a1b1", "a2b2", "a3b3"]);
    assert_eq!(texts(&site, "/b/gather"), ["a0b0a1b1", "a2b2a3b3"]);
    assert_eq!(texts(&site, "/b/shuffle"), ["a0a1a2a3", "b0b1b2b3"]);
    assert_eq!(texts(&site, "/b/broadcast"), ["a0b0a1b1a2b2a3b3"; 2]);
}

#[test]
fn a_stage_may_have_several_inputs_of_stored_files() {
    let site = Site::up("");
    for name in ["w", "x", "y", "z"] {
        site.put(&format!("/b/parts/{name}"), name);
    }
    site.put("/b/shared", "+");
    let job = r#"
        [[stages]]
        name = "mix"
        tasks = 2
        command = ["sh", "-c", "{ cat {in1} {in0} {in2}; printf /{tasks}; } > {out}"]
        output = "/b/mix"
        inputs = [
            { files = ["/b/shared"], map = "broadcast" },
            { prefix = "/b/parts/", map = "gather" },
            { prefix = "/b/parts/", map = "shuffle" },
        ]"#;
    site.submit_and_wait(job).succeeds();
    assert_eq!(texts(&site, "/b/mix"), ["wx+wy/2", "yz+xz/2"]);
}

fn reader_of(job: &str, stage: &str, folder: &str) -> String {
    format!(
        "[[stages]]\nname = 'reader'\ncommand = ['cp', '{{in}}', '{{out}}']\noutput = '{folder}'\n\
         inputs = [{{ job = {job}, stage = '{stage}', map = 'one-to-one' }}]"
    )
}

const NUMBERS: &str = "[[stages]]\nname = 'numbers'\ntasks = 2\nkeep = 'until-job-ends'\n\
                       command = ['sh', '-c', 'printf {task} > {out}']\n";

#[test]
fn a_job_reads_the_stage_of_one_that_is_still_running() {
    let site = Site::up("--slots 2");
    let first = site.submit(&format!("{NUMBERS}{}", endless(1)));
    site.submit_and_wait(&reader_of(&first, "numbers", "/b/read")).succeeds();
    assert_eq!(texts(&site, "/b/read"), ["0", "1"]);
    assert_eq!(site.json(&format!("job show {first}"))["state"], "running");
}

#[test]
fn a_job_waits_for_a_stage_that_another_has_yet_to_run() {
    let site = Site::up("--workers 1");
    let blocker = site.submit(&endless(8));
    let first = site.submit(NUMBERS);
    let second = site.submit(&reader_of(&first, "numbers", "/b/read"));
    assert_eq!(site.json(&format!("job show {first}"))["tasks_saved"], 0);

    site.regrow(&format!("job cancel {blocker}")).succeeds();
    site.regrow(&format!("job watch {second}")).succeeds();
    assert_eq!(texts(&site, "/b/read"), ["0", "1"]);
}

#[test]
fn a_job_that_waits_for_a_cancelled_one_fails() {
    let site = Site::up("");
    let first = site.submit(&endless(1));
    let second = site.submit(&reader_of(&first, "endless", "/b/read"));
    site.regrow(&format!("job cancel {first}")).succeeds();
    site.regrow(&format!("job watch {second}")).fails(1, &["endless"]);
}

#[test]
fn outputs_go_when_consumed_or_when_the_job_ends_or_never() {
    let site = Site::up("--slots 2");
    let stage = |name: &str, keep: &str| {
        format!(
            "[[stages]]\nname = '{name}'\nkeep = '{keep}'\noutput = ['/b/{name}']\n\
             command = ['sh', '-c', 'printf {name}, > {{out}}']\n"
        )
    };
    let reader = r#"
        [[stages]]
        name = "reader"
        command = ["sh", "-c", "cat {in} > {out}"]
        output = ["/b/result"]
        inputs = [
            { stage = "consumed", map = "gather" },
            { stage = "ends", map = "gather" },
            { stage = "forever", map = "gather" },
        ]
        "#;
    let keeps =
        [("consumed", "until-consumed"), ("ends", "until-job-ends"), ("forever", "forever")];
    let stages = keeps.map(|(name, keep)| stage(name, keep)).concat();
    let job = site.submit(&format!("{stages}{reader}{}", endless(1)));

    eventually("only the consumed file is gone", || {
        site.list("/b/") == ["/b/ends", "/b/forever", "/b/result"]
    });
    site.regrow(&format!("job cancel {job}")).succeeds();
    eventually("the job's files are gone", || site.list("/b/") == ["/b/forever", "/b/result"]);
    assert_eq!(site.text("/b/result"), "consumed,ends,forever,");

    site.regrow("rm -r /b").succeeds();
    site.submit_and_wait(&format!("{stages}{reader}")).succeeds();
    eventually("the job's files are gone", || site.list("/b/") == ["/b/forever", "/b/result"]);
}

#[test]
fn cancelling_a_job_frees_its_slots_and_its_paths() {
    let site = Site::up("--workers 1");
    let job = site.submit(&format!("{}output = ['/b/out']", endless(1)));
    eventually("its task runs", || site.json("status").to_string().contains(r#""attempts":1"#));

    assert_eq!(site.json(&format!("job cancel {job}"))["state"], "cancelled");
    site.regrow(&format!("job cancel {job}")).succeeds();
    site.regrow(&format!("job watch {job}")).fails(1, &["cancelled"]);
    site.regrow("job cancel 999999").fails(1, &["999999"]);

    site.run("--out /b/out", "printf free > {out}").succeeds();
    assert_eq!(site.text("/b/out"), "free");
}

#[test]
fn a_failed_tasks_stderr_can_be_read_afterwards() {
    let site = Site::up("");
    let job = site.submit(
        "name = 'doomed'\n[[stages]]\nname = 'parse'\ntasks = 3\n\
         command = ['sh', '-c', ': > {out}; [ {task} != 2 ] || { echo row $((6 * 7)) >&2; exit 3; }']",
    );
    site.regrow(&format!("job watch {job}")).fails(1, &["parse", "code 3", "row 42"]);
    assert_eq!(site.regrow(&format!("job logs {job}")).succeeds().text(), "row 42\n");
    let listed = &site.json("job ls")[0];
    assert_eq!(
        (listed["name"].as_str(), listed["state"].as_str()),
        (Some("doomed"), Some("failed"))
    );
}
