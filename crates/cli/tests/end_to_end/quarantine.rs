//! A recipe whose rerun differs is found out, by a rebuild or by an audit, and no longer trusted.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::{
    harness::{Site, eventually},
    lineage_only::stage,
};

/// Passes a trial without arguments. With one, nothing can make it repeat.
const FICKLE: &str = r#"
#include <stdio.h>
int main(int count, char **words) {
    unsigned long number = 0;
    if (count > 2) __asm__ volatile("rdrand %0" : "=r"(number));
    fprintf(fopen(words[1], "w"), "%lu\n", number);
}"#;

/// Its second tasks never run, so no stage ends and can be cut. The first child relies on `fickle`.
const THROUGH_A_DELETED_PARENT: &str = r#"
[[stages]]
name = "start"
command = ["sh", "-c", "[ {task} = 0 ] || sleep 1h; touch {out}"]
no_lineage = true
tasks = 2

[[stages]]
name = "parent"
recipe = "fickle"
args = ["surprise"]
inputs = [{ stage = "start", map = "one-to-one" }]

[[stages]]
name = "child"
command = ["cp", "{in}", "{out}"]
inputs = [{ stage = "parent", map = "one-to-one" }]
output = "/b/child"
keep = "until-job-ends"
"#;

fn site_with_a_fickle_recipe(flags: &str) -> Site {
    let site = Site::up(flags);
    site.compile(FICKLE, "-o fickle");
    site.regrow("recipe add fickle -- ./fickle {out}").succeeds();
    site
}

fn fickle_stage(path: &str) -> Value {
    json!({ "name": path, "recipe": "fickle", "args": ["surprise"], "output": [path] })
}

fn is_quarantined(site: &Site) -> bool {
    site.regrow("status").text().contains("is quarantined")
}

#[test]
fn a_rebuild_that_differs_is_never_served_and_what_relied_on_its_recipe_becomes_durable() {
    let site = site_with_a_fickle_recipe("--workers 2 --slots 4 --trace");
    site.write("job.json", json!({ "stages": [fickle_stage("/b/lost")] }).to_string());
    site.regrow("submit job.json --wait").succeeds();
    site.lose_all_memory();
    site.save_by_lineage([
        fickle_stage("/b/kept"),
        stage("echo fine > {out}", None, "/b/unrelated"),
    ]);
    site.submit(THROUGH_A_DELETED_PARENT);
    eventually("the child is saved", || site.list("/b/child/").len() == 1);
    let live = ["/b/kept", "/b/child/part-00000"];
    let before = live.map(|path| site.text(path));
    assert!(!is_quarantined(&site) && !live.iter().any(|path| site.is_durable(path)));

    let read = site.regrow("--patience 5s cat /b/lost").fails(75, &["/b/lost", "other bytes"]);
    assert_eq!(read.stdout, b"");
    let rebuilds = site.attempts("rebuild");
    assert_eq!(BTreeSet::from_iter(rebuilds.iter().map(|it| it["worker"].as_str())).len(), 2);
    assert!(is_quarantined(&site));
    assert!(site.regrow("recipe show fickle").text().contains("quarantined"));
    eventually("they are durable", || live.iter().all(|path| site.is_durable(path)));

    site.save_by_lineage([fickle_stage("/b/new")]);
    assert!(site.is_durable("/b/new") && !site.is_durable("/b/unrelated"));
    site.cluster.kill(site.cluster.nodes()).unwrap();
    site.up_again();
    assert_eq!(live.map(|path| site.text(path)), before);
    assert!(is_quarantined(&site));
}

#[test]
fn an_audit_in_a_spare_slot_finds_such_a_recipe_before_a_crash_does() {
    let site = site_with_a_fickle_recipe("--workers 1 --slots 4");
    let mut many = fickle_stage("many");
    (many["tasks"], many["output"]) = (json!(100), json!("/b/many"));
    site.save_by_lineage([many]);
    eventually("the recipe is quarantined", || is_quarantined(&site));
    assert_eq!(site.counted("tasks_rebuilt"), 0);

    let paths = site.list("/b/many/");
    paths.iter().for_each(|path| eventually("each is durable", || site.is_durable(path)));
    let read_all = || Vec::from_iter(paths.iter().map(|path| site.read(path)));
    let before = read_all();
    site.lose_all_memory();
    assert!(paths.len() == 100 && read_all() == before);
}
