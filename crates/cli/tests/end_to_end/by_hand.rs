//! A cluster as real machines run it: each role started alone, then `init`.

use std::net::TcpListener;

use crate::harness::{Running, User, eventually, finish, items};

#[test]
fn roles_started_from_flags_and_files_make_a_cluster() {
    // Nothing else binds or connects from this address, so its free ports stay free.
    const HOST: &str = "127.0.77.1";
    let listeners = [(); 6].map(|()| TcpListener::bind((HOST, 0)).unwrap());
    let [first, second, third, spare, storage, worker] =
        listeners.map(|it| it.local_addr().unwrap());
    let peers = format!("{first},{second},{third}");
    let user = User::new();
    let start = |line: String| Running::start(user.command(&line));
    user.regrow("token token").succeeds();
    user.regrow("token token").fails(1, &["exists"]);

    let _coordinators =
        [(1, first), (2, second), (3, third), (4, spare)].map(|(number, address)| {
            start(format!(
                "coordinator --name c{number} --rack r{number} --dir c{number} --token-file token \
             --listen {address} --peers {peers}"
            ))
        });
    let _storage = start(format!("durable --dir s3 --token-file token --listen {storage}"));
    user.write(
        "etc/worker.toml",
        format!(
            "name = 'from-the-file'\ndir = '../w'\ntoken_file = '../token'\nmemory = '128MiB'\n\
             coordinators = ['{first}', '{second}', '{third}']\n\
             [durable]\nendpoint = 'http://{storage}'"
        ),
    );
    // The same address, written so that it can be told from the one listened on.
    let advertised = format!("{HOST}:0{}", worker.port());
    let _worker = start(format!(
        "worker --config etc/worker.toml --name w --listen {worker} --advertise {advertised}"
    ));
    let init = format!("init --coordinators {peers} --token-file token --budget-slots 1");
    user.regrow(&format!("{init} --client-config client.toml")).succeeds();

    let regrow =
        |line: &str| finish(user.command(line).env("REGROW_CONFIG", "client.toml")).succeeds();
    let nodes = || items(&regrow("status --json").json()["nodes"]).to_vec();
    eventually("all are known", || nodes().iter().any(|node| node["name"] == "durable"));
    let nodes = nodes();
    assert_eq!(
        nodes.iter().map(|it| &it["name"]).collect::<Vec<_>>(),
        ["c1", "c2", "c3", "w", "durable"]
    );
    assert_eq!(nodes[3]["address"], advertised);
    user.write("words", "b\na\n");
    regrow("put words /b/words");
    regrow("run --in /b/words --out /b/sorted -- sort -o {out} {in}");

    user.regrow(&init).succeeds();
    assert_eq!(regrow("cat /b/sorted").text(), "a\nb\n", "a second init must change nothing");

    let members = regrow(&format!("members replace {third} {spare} --json")).json().to_string();
    assert!(members.contains(&spare.to_string()) && !members.contains(&third.to_string()));
    assert_eq!(regrow("cat /b/sorted").text(), "a\nb\n");
}
