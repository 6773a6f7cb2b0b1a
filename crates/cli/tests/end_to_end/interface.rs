//! The command line as scripts see it: JSON shapes, exit codes and streams.

use std::{collections::BTreeSet, io::Read, path::Path};

use regrow::local::Role;
use serde_json::{Value, json};

use crate::harness::{Site, User, finish, items, noise, wait};

#[test]
fn bad_usage_exits_with_2_and_needs_no_cluster() {
    let user = User::new();
    for line in ["", "frobnicate", "put a", "run -- true", "run --out /a/b", "job show x", "ls a"] {
        user.regrow(line).fails(2, &[]);
    }
    user.regrow("up --memory lots").fails(2, &["512MiB"]);
    user.regrow("up --workers 0").fails(2, &["worker"]);
    user.regrow("up --workers 1000").fails(2, &["1000"]);
    user.regrow("worker --name w").fails(2, &["missing", "--config"]);
    assert!(user.regrow("--help").succeeds().text().contains("75 try again"));
}

#[test]
fn a_client_with_no_cluster_is_told_how_to_get_one() {
    let user = User::new();
    user.regrow("ls /").fails(1, &["regrow up", "REGROW_CONFIG"]);
    user.regrow("down --dir nowhere").fails(1, &["no cluster", "nowhere"]);
}

#[test]
fn the_doctor_finds_that_this_machine_can_run_tasks() {
    assert_eq!(User::new().json("doctor")["can_run_tasks"], true);
}

#[test]
fn status_lists_every_node_and_one_leader() {
    let site = Site::up("--workers 4 --racks 2 --slots 3 --budget 90s");
    let status = site.json("status");
    let nodes = items(&status["nodes"]);
    let of_role = |role: &'static str| nodes.iter().filter(move |node| node["role"] == role);
    let racks =
        |role| of_role(role).map(|it| it["rack"].to_string()).collect::<BTreeSet<_>>().len();

    assert_eq!(
        ["coordinator", "worker", "durable", "gateway"].map(|role| of_role(role).count()),
        [3, 4, 1, 1]
    );
    assert_eq!((racks("coordinator"), racks("worker")), (3, 2));
    assert_eq!(of_role("coordinator").filter(|node| node["leader"] == true).count(), 1);
    assert_eq!(nodes.iter().filter(|node| node["leader"] == false).count(), 8);
    for node in nodes {
        let command_line = std::fs::read_to_string(format!("/proc/{}/cmdline", node["pid"]));
        assert!(command_line.unwrap().contains(node["name"].as_str().unwrap()), "{node}");
        assert!(Path::new(node["dir"].as_str().unwrap()).is_dir(), "{node}");
        assert!(node["address"].as_str().unwrap().starts_with("127.0.0.1:"), "{node}");
        assert_eq!(node["up"], true, "{node}");
    }
    assert_eq!(status["settings"]["budget_s"], 90.0);
    assert_eq!(status["settings"]["budget_slots"], 12);
}

#[test]
fn status_still_answers_with_nodes_down_and_no_leader() {
    let site = Site::up("");
    let down = |status: &Value| -> Vec<Value> {
        let nodes = items(&status["nodes"]).iter();
        nodes.filter(|node| node["up"] == false).map(|node| node["name"].clone()).collect()
    };
    site.cluster.kill(&site.cluster.named("worker-1")).unwrap();
    assert_eq!(down(&site.json("status")), ["worker-1"]);

    site.cluster.kill(&site.cluster.role(Role::Coordinator)[..2]).unwrap();
    site.cluster.pause(&site.cluster.named("coordinator-2")).unwrap();
    let status = site.json("status");
    assert_eq!(down(&status), ["coordinator-0", "coordinator-1", "coordinator-2", "worker-1"]);
    assert_eq!((items(&status["nodes"]).len(), &status["serving"]), (8, &json!(false)));
    assert!(site.regrow("status").succeeds().text().contains("WARNING: there is no leader"));
    site.regrow("--patience 1s ls /").fails(75, &["try again"]);
}

#[test]
fn queries_give_the_documented_json() {
    let site = Site::up("");
    site.put("/b/words", "pear\napple\n");
    site.regrow("run --in /b/words --out /b/sorted -- sort -o {out} {in}").succeeds();

    let listing = json!([{"path": "/b/sorted", "size": 11}, {"path": "/b/words", "size": 11}]);
    assert_eq!(site.json("ls /b"), listing);
    assert_eq!(site.json("ls /none"), json!([]));

    let (upload, made) = (site.json("stat /b/words"), site.json("stat /b/sorted"));
    assert_eq!((&upload["durable"], &upload["exposure_s"]), (&json!(true), &json!(0.0)));
    assert_eq!(made["size"], 11);
    assert!(made["durable"].is_boolean() && made["exposure_s"].is_f64(), "{made}");
    assert!(made["digest"].is_string() && made["digest"] != upload["digest"], "{made}");
    assert!(made["holders"][0].as_str().unwrap().starts_with("worker-"), "{made}");

    assert_eq!(site.json("lineage /b/sorted")["stages"][0]["command"][0], "sort");
    assert_eq!(site.json("explain /b/sorted")["file"]["digest"], made["digest"]);
    assert_eq!(site.json("job ls")[0]["state"], "succeeded");
    assert_eq!(site.json("recipe ls")[0]["command"], json!(["sort", "-o", "{out}", "{in}"]));

    for query in ["stat", "lineage", "explain", "ls"] {
        assert!(site.regrow(&format!("{query} /b/sorted")).succeeds().text().contains("11"));
    }
    for command in ["stat", "lineage", "explain", "cat", "rm"] {
        let ended = site.regrow(&format!("{command} /b/absent")).fails(1, &["/b/absent"]);
        assert_eq!(ended.text(), "");
    }
}

#[test]
fn a_reader_that_closes_the_pipe_ends_cat_quietly() {
    let site = Site::up("--workers 1");
    site.put("/b/big", noise(1, 4 << 20));
    let mut cat = site.command("cat /b/big").spawn().unwrap();
    cat.stdout.take().unwrap().read_exact(&mut [0; 10]).unwrap();
    assert_eq!(wait(cat).succeeds().stderr, "");
}

#[test]
fn regrow_config_comes_before_the_cluster_last_started() {
    let (own, other) = (Site::up("--workers 1"), Site::up("--workers 1 --coordinators 1"));
    own.put("/b/whose", "own");
    other.put("/b/whose", "other");
    let config = other.path("cluster/client.toml");
    let ended = finish(own.command("cat /b/whose").env("REGROW_CONFIG", config));
    assert_eq!(ended.succeeds().text(), "other");
    assert_eq!(own.text("/b/whose"), "own");
}

#[test]
fn a_local_program_is_uploaded_with_its_bundle_and_environment() {
    let site = Site::up("");
    site.write("greet", "#!/bin/sh\n{ echo $GREETING; cat /program/names/all \"$2\"; } > \"$1\"\n");
    site.write("names/all", "ada\n");
    site.put("/b/more", "grace\n");
    let flags = "--in /b/more --out /b/out --env GREETING=hello --bundle names";
    site.regrow(&format!("run {flags} -- ./greet {{out}} {{in}}")).succeeds();
    assert_eq!(site.text("/b/out"), "hello\nada\ngrace\n");
}

#[test]
fn a_named_recipe_is_tried_on_its_sample_and_then_serves_jobs() {
    let site = Site::up("");
    site.put("/b/in", "a\nc\nb\n");
    site.regrow("recipe add order --in /b/in -- sort {args} -o {out} {in}").succeeds();
    site.regrow("recipe add broken --in /b/in -- false {in} {out}").fails(1, &["code 1"]);

    assert_eq!(site.json("recipe show order")["state"], "approved");
    site.regrow("recipe show broken").fails(1, &["broken"]);
    assert_eq!(site.list("/"), ["/b/in"]);

    let stage = json!({
        "name": "reverse", "recipe": "order", "args": ["-r"], "output": ["/b/out"],
        "inputs": [{"files": ["/b/in"], "map": "one-to-one"}],
    });
    site.write("job.json", json!({ "stages": [stage] }).to_string());
    assert_eq!(site.json("submit job.json --wait")["state"], "succeeded");
    assert_eq!(site.text("/b/out"), "c\nb\na\n");
}

#[test]
fn a_program_that_is_not_deterministic_is_refused_with_65_unless_it_gives_up_lineage() {
    let site = Site::up("");
    let script = "head -c 64 /dev/urandom > {out}";
    site.run("--out /b/random", script).fails(65, &["--no-lineage"]);
    assert_eq!(site.list("/"), [""; 0]);

    site.run("--out /b/random --no-lineage", script).succeeds();
    assert_eq!(site.json("stat /b/random")["durable"], true);
}
