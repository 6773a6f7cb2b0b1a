//! Workers whose durable storage is not the cluster's: given wrongly, swapped, or wiped.

use std::{fs, net::TcpListener, path::PathBuf};

use regrow_client::Config;

use crate::harness::{Running, Site, eventually, wait};

const COMPLAINT: &str = "is not this cluster's";

fn warns(site: &Site) -> bool {
    site.json("status")["warnings"].to_string().contains(COMPLAINT)
}

/// Stops the durable service and moves its data away, as if its disk had not been mounted.
fn take_disk(site: &Site) -> (PathBuf, PathBuf) {
    let durable = site.storage();
    site.cluster.kill(&durable).unwrap();
    let (buckets, away) = (site.cluster.data_dir(&durable[0]).join("buckets"), site.path("away"));
    fs::rename(&buckets, &away).unwrap();
    (buckets, away)
}

#[test]
fn a_worker_with_other_storage_writes_nothing_and_is_turned_away() {
    let site = Site::up("--workers 1");
    site.put("/b/first", "first");
    let config = Config::read(&site.path("cluster/client.toml")).unwrap();
    let (token, coordinators) = (config.token_file.display(), config.coordinators.join(","));
    // Nothing else binds or connects from this address, so its free port stays free.
    let other = TcpListener::bind("127.0.77.12:0").unwrap().local_addr().unwrap();
    let _other = Running::start(
        site.command(&format!("durable --dir other --token-file {token} --listen {other}")),
    );
    let mut stray = site.command(&format!(
        "worker --name stray --dir stray --token-file {token} --memory 64MiB \
         --coordinators {coordinators} --durable http://{other}"
    ));
    let stray = stray.spawn().unwrap();
    eventually("it has joined", || site.json("status").to_string().contains("stray"));

    // Workers take uploads in turn.
    (0..4).for_each(|number| site.put(&format!("/b/{number}"), "saved"));
    assert_eq!(fs::read_dir(site.path("other/buckets/regrow")).map_or(0, Iterator::count), 0);
    assert!(wait(stray).stderr.contains(COMPLAINT));
    assert!(warns(&site));
    site.regrow("check --verify").succeeds();
}

#[test]
fn nothing_is_saved_to_storage_that_was_swapped_under_the_workers() {
    let site = Site::up("--workers 1");
    site.put("/b/before", "before");
    let (buckets, away) = take_disk(&site);
    site.up_again();

    site.write("upload", "meanwhile");
    site.regrow("--patience 3s put upload /b/put").fails(75, &[COMPLAINT]);
    let mut run = site.command("run --no-lineage --out /b/run -- sh -c");
    let run = run.arg("printf meanwhile > {out}").spawn().unwrap();
    eventually("status says why the run waits", || warns(&site));
    assert_eq!(site.text("/b/before"), "before", "the worker keeps its copies");

    site.cluster.kill(&site.storage()).unwrap();
    fs::remove_dir_all(&buckets).unwrap();
    fs::rename(away, buckets).unwrap();
    site.up_again();
    wait(run).succeeds();
    site.regrow("check --verify").succeeds();
}

#[test]
fn other_storage_is_adopted_only_if_it_lacks_nothing_and_no_worker_is_up() {
    let site = Site::up("--workers 1");
    site.put("/b/lost", "lost");
    take_disk(&site);
    site.up_again();
    site.regrow("check --adopt").fails(1, &["disagree"]);
    site.regrow("rm /b/lost").succeeds();
    site.regrow("check --adopt").fails(1, &["workers are up"]);

    site.cluster.kill(&site.workers()).unwrap();
    eventually("it is adopted", || site.regrow("check --adopt").code == Some(0));
    site.up_again();
    site.assert_unharmed();
}
