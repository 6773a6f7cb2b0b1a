//! `up`, `down` and the guard.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use regrow::local::{Cluster, Guard, Options, Role, Watchdog};
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Site, User, eventually, wait};

/// The live processes in the sessions that `pids` started, found without the launcher's help.
fn survivors(pids: &[Option<u32>]) -> Vec<String> {
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let stats = entries.filter_map(|entry| fs::read_to_string(entry.path().join("stat")).ok());
    let is_survivor = |stat: &String| {
        let fields: Vec<&str> = stat.rsplit_once(')').unwrap().1.split_whitespace().collect();
        fields[0] != "Z" && pids.contains(&fields[3].parse().ok())
    };
    stats.filter(is_survivor).collect()
}

fn pids(cluster: &Cluster) -> Vec<Option<u32>> {
    cluster.nodes().iter().map(|node| Some(cluster.pid(node).unwrap())).collect()
}

#[test]
fn the_folder_and_the_token_are_private() {
    let site = Site::up("--workers 1");
    let mode = |name| fs::metadata(site.path(name)).unwrap().permissions().mode() & 0o777;
    assert_eq!((mode("cluster"), mode("cluster/token")), (0o700, 0o600));
}

#[test]
fn up_again_starts_only_what_is_missing_with_the_same_settings() {
    let site = Site::up("--budget 77s");
    let before = site.pids();
    let dead = [site.cluster.rack("rack-1"), site.cluster.role(Role::Durable)].concat();
    site.cluster.kill(&dead).unwrap();

    let again = site.regrow("up --dir cluster --detach --budget 5s --workers 9").succeeds();

    assert!(again.stderr.contains("keeps the settings"), "{}", again.stderr);
    for ((node, before), after) in site.cluster.nodes().iter().zip(before).zip(site.pids()) {
        assert_eq!(before != after, dead.contains(node), "{}", node.name);
    }
    let status = site.json("status");
    assert_eq!(status["settings"]["budget_s"], 77.0);
    assert_eq!(status.to_string().matches(r#""up":true"#).count(), 8);
    site.assert_unharmed();
}

#[test]
fn up_again_starts_the_coordinators_that_members_left_and_knows_the_one_it_added() {
    let site = Site::up("--workers 1");
    site.put("/b/kept", "kept");
    let old = site.cluster.role(Role::Coordinator).remove(0);
    // Nothing else binds or connects from this address, so its free port stays free.
    let new = std::net::TcpListener::bind("127.0.77.4:0").unwrap().local_addr().unwrap();
    let _new = crate::harness::Running::start(site.command(&format!(
        "coordinator --name new --rack new --dir new --token-file cluster/token --listen {new}"
    )));
    site.regrow(&format!("members replace {} {new}", old.address)).succeeds();

    site.regrow("down --dir cluster").succeeds();
    site.up_again();
    assert_eq!(site.cluster.pid(&old), None);
    let config = std::fs::read_to_string(site.cluster.client_config_file()).unwrap();
    assert!(config.contains(&new.to_string()) && !config.contains(&old.address));
    assert_eq!(site.text("/b/kept"), "kept");
}

#[test]
fn down_leaves_no_process_even_paused_or_busy_and_keeps_the_data() {
    let site = Site::up("");
    site.put("/b/kept", "kept");
    let job = site.submit(
        "[[stages]]\nname = 'busy'\ntasks = 3\nno_lineage = true\n\
         command = ['sh', '-c', 'while :; do :; done']",
    );
    eventually("a task runs", || site.json("status").to_string().contains(r#""attempts":1"#));
    let pids = pids(&site.cluster);
    site.cluster.pause(&site.cluster.rack("rack-0")).unwrap();
    assert!(survivors(&pids).len() >= pids.len());

    site.regrow("down").succeeds();

    assert_eq!(survivors(&pids), [""; 0]);
    site.regrow("down --dir cluster").succeeds();
    site.regrow("cat /b/kept").fails(75, &["not running", "regrow up"]);
    site.up_again();
    site.regrow(&format!("job cancel {job}")).succeeds();
    assert_eq!(site.text("/b/kept"), "kept");
}

#[test]
fn up_with_no_flags_serves_until_it_is_interrupted() {
    for signal in [Signal::INT, Signal::TERM] {
        let user = User::new();
        let dir = user.path(".local/state/regrow/cluster");
        let _watchdog = Watchdog::start(&user.binary, &dir).unwrap();
        let mut up = user.command("up").spawn().unwrap();
        let mut line = String::new();
        BufReader::new(up.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        assert!(line.contains("serves"), "{:?}", wait(up));
        user.run("--out /b/out", "echo hello > {out}").succeeds();
        let pids = pids(&Cluster::open(&user.binary, &dir).unwrap());

        kill_process(Pid::from_child(&up), signal).unwrap();

        wait(up).succeeds();
        assert_eq!(survivors(&pids), [""; 0]);
    }
}

#[test]
fn a_node_that_cannot_start_is_reported_with_its_log_and_nothing_is_left() {
    let site = Site::up("--workers 1");
    site.put("/b/kept", "kept");
    site.regrow("down").succeeds();
    let squatter = TcpListener::bind(&site.cluster.coordinators()[1]).unwrap();

    site.regrow("up --dir cluster --detach").fails(1, &["coordinator-1", "in use"]);

    let last: Vec<_> = site.cluster.nodes().iter().map(|it| site.cluster.last_pid(it)).collect();
    assert_eq!(survivors(&last), [""; 0]);
    drop(squatter);
    site.up_again();
    assert_eq!(site.text("/b/kept"), "kept");
}

#[test]
fn a_creation_that_fails_leaves_the_folder_free_for_another_try() {
    let user = User::new();
    let dir = user.path("cluster");
    let error = Cluster::up(Path::new("/bin/false"), &dir, &Options::default()).unwrap_err();
    assert!(format!("{error:#}").contains("coordinator-0 exited"), "{error:#}");
    assert_eq!(user.up("--workers 1").workers().len(), 1);
}

#[test]
fn a_guard_takes_down_even_nodes_that_another_process_started() {
    let user = User::new();
    let guard = Guard::up(&user.binary, &user.path("cluster"), &Options::with_workers(2)).unwrap();
    guard.kill(&guard.role(Role::Worker)).unwrap();
    user.regrow("up --dir cluster --detach").succeeds();
    let pids = pids(&guard);
    drop(guard);
    assert_eq!(survivors(&pids), [""; 0]);
}

#[test]
fn another_s3_endpoint_can_stand_in_for_the_bundled_one() {
    let provider = Site::up("--workers 1 --coordinators 1");
    let endpoint = &provider.cluster.role(Role::Durable)[0].address;
    let secret = provider.path("cluster/token");
    let site = Site::up(&format!(
        "--durable-endpoint http://{endpoint} --durable-secret-key-file {}",
        secret.display()
    ));
    assert_eq!(site.cluster.role(Role::Durable), []);
    site.put("/b/file", "elsewhere");
    site.cluster.kill(&site.workers()).unwrap();
    site.up_again();
    assert_eq!(site.text("/b/file"), "elsewhere");
}
