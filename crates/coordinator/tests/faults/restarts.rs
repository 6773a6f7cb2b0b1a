//! Rule 9: coordinators that come back with an old or empty disk.

use std::fs;

use regrow_core::ByteCount;
use regrow_proto::admin::AdminRequest;

use crate::{
    cluster::{ALL, Cluster, WATCH_TIME, eventually, read, write},
    load::Load,
};

#[tokio::test]
async fn a_lone_coordinator_restarts_by_itself() {
    let mut cluster = Cluster::of(1).await;
    cluster.write(&[0], "before").await;
    cluster.kill(0);
    cluster.start(0);
    cluster.assert_has(&[0], "before").await;
}

#[tokio::test]
async fn each_disk_in_turn_can_be_emptied_or_rolled_back_under_load() {
    let mut cluster = Cluster::of(3).await;
    let load = Load::start(&cluster);
    for index in 0..3 {
        let copy = cluster.back_up(index).await;
        load.goes_on().await;
        cluster.kill(index);
        cluster.restore(index, copy);
        cluster.start(index);
        cluster.caught_up(index).await;
        cluster.kill(index);
        cluster.empty_disk(index);
        cluster.start(index);
        cluster.caught_up(index).await;
    }
    load.assert_none_lost(&cluster, ALL).await;
}

/// Leaves the entry "precious" on A and B only, then cuts A off and gives B a disk without it.
async fn strand_an_entry(is_emptied: bool) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::of(3).await;
    let [a, b, c] = cluster.roles().await;
    let copy = cluster.back_up(b).await;
    cluster.cut_off(c).await;
    cluster.write(&[a, b], "precious").await;
    cluster.kill(b);
    // The cut moves in one step, so what A has sent to C stays in the proxy.
    cluster.cut_off(a).await;
    if is_emptied {
        cluster.empty_disk(b);
    } else {
        cluster.restore(b, copy);
    }
    cluster.start(b);
    (cluster, [a, b, c])
}

#[tokio::test]
async fn a_rolled_back_coordinator_elects_nobody_who_lacks_what_it_forgot() {
    let (cluster, [a, b, c]) = strand_an_entry(false).await;
    cluster.assert_silent(&[b, c]).await;
    cluster.waits_for(b, &cluster.address(a)).await;
    cluster.heal();
    cluster.assert_has(ALL, "precious").await;
}

#[tokio::test]
async fn an_emptied_coordinator_elects_nobody_who_lacks_what_it_forgot() {
    let (cluster, [a, b, c]) = strand_an_entry(true).await;
    cluster.assert_silent(&[b, c]).await;
    cluster.waits_for(b, &cluster.address(a)).await;
    cluster.heal();
    cluster.assert_has(ALL, "precious").await;
}

#[tokio::test]
async fn a_coordinator_that_has_only_heard_of_an_entry_votes_for_nobody_who_lacks_it() {
    let (mut cluster, [a, b, c]) = strand_an_entry(false).await;
    cluster.waits_for(b, &cluster.address(a)).await;
    // A answers B's question, and is gone again before it can be elected and pass the entry on.
    cluster.kill(a);
    cluster.drop_connections().await;
    cluster.start(a);
    let has_heard = async || {
        let what = cluster.describe(b).await.waiting_for.unwrap_or_default();
        (!what.contains(&cluster.address(a))).then_some(())
    };
    eventually("B to hear from A", has_heard).await;
    cluster.cut_off(a).await;
    // On a slow machine A may have been in time, and then they rightly answer.
    _ = tokio::time::timeout(WATCH_TIME, cluster.assert_has(&[b, c], "precious")).await;
    cluster.heal();
    cluster.assert_has(ALL, "precious").await;
}

/// This also shows that the tests above would lose the entry without rule 9.
#[tokio::test]
async fn an_operator_can_force_a_start_at_the_price_of_what_was_forgotten() {
    let (cluster, [a, b, c]) = strand_an_entry(false).await;
    cluster.waits_for(b, &cluster.address(a)).await;
    cluster.admin_done(b, AdminRequest::ForceStart).await;
    cluster.write(&[b, c], "after").await;
    let leader = cluster.leader(&[b, c]).await;
    let answer = cluster.client(leader).call(read("precious")).await;
    assert_eq!(answer.unwrap().into_inner().unwrap_err().kind, regrow_core::ErrorKind::NotFound);
}

#[tokio::test]
async fn a_cold_start_waits_for_everyone_and_elects_the_only_one_with_an_entry() {
    let mut cluster = Cluster::of(3).await;
    let [a, b, c] = cluster.roles().await;
    let copy = cluster.back_up(b).await;
    cluster.kill(c);
    cluster.write(&[a, b], "precious").await;
    cluster.kill(a);
    cluster.kill(b);
    cluster.restore(b, copy);
    cluster.start(b);
    cluster.start(c);
    cluster.assert_silent(&[b, c]).await;

    cluster.start(a);
    cluster.assert_has(ALL, "precious").await;
}

#[tokio::test]
async fn one_override_starts_a_cold_cluster_that_has_lost_a_coordinator_for_good() {
    let mut cluster = Cluster::of(3).await;
    cluster.write(ALL, "before").await;
    (0..3).for_each(|index| cluster.kill(index));
    cluster.start(0);
    let refusal = cluster.admin(0, AdminRequest::ForceStart).await.unwrap_err();
    assert!(refusal.message.contains("no majority"), "{refusal}");
    cluster.start(1);
    cluster.waits_for(1, &cluster.address(2)).await;
    cluster.admin_done(0, AdminRequest::ForceStart).await;
    cluster.assert_has(&[0, 1], "before").await;
}

#[tokio::test]
async fn five_coordinators_survive_two_bad_disks_and_one_death_at_once() {
    let (mut cluster, all) = (Cluster::of(5).await, [0, 1, 2, 3, 4]);
    let load = Load::start(&cluster);
    load.goes_on().await;
    let copy = cluster.back_up(1).await;
    load.goes_on().await;
    [0, 1, 2].into_iter().for_each(|index| cluster.kill(index));
    cluster.empty_disk(0);
    cluster.restore(1, copy);
    cluster.start(0);
    cluster.start(1);
    // 2 may be the only one left with an entry, and 3 and 4 are no majority.
    cluster.waits_for(0, &cluster.address(2)).await;
    cluster.waits_for(1, &cluster.address(2)).await;
    cluster.start(2);
    load.goes_on().await;
    load.assert_none_lost(&cluster, &all).await;
}

#[tokio::test]
async fn a_majority_of_empty_disks_waits_for_an_operator() {
    let mut cluster = Cluster::of(3).await;
    cluster.write(ALL, "before").await;
    let [a, b, c] = cluster.roles().await;
    (0..3).for_each(|index| cluster.kill(index));
    cluster.empty_disk(b);
    cluster.empty_disk(c);
    (0..3).for_each(|index| cluster.start(index));
    for index in 0..3 {
        cluster.waits_for(index, "have empty folders").await;
    }
    cluster.assert_silent(ALL).await;
    cluster.admin_done(b, AdminRequest::ForceStart).await;
    cluster.assert_has(&[a, b, c], "before").await;
}

#[tokio::test]
async fn a_disk_from_another_cluster_is_kept_out() {
    let (mut cluster, mut other) = (Cluster::of(3).await, Cluster::of(1).await);
    cluster.write(ALL, "ours").await;
    let foreign = other.back_up(0).await;
    cluster.kill(2);
    cluster.restore(2, foreign);
    cluster.start(2);
    cluster.waits_for(2, "different clusters").await;
    cluster.assert_has(ALL, "ours").await;
}

#[tokio::test]
async fn an_empty_disk_gets_a_snapshot_even_if_either_end_dies_while_it_is_sent() {
    let mut cluster = Cluster::prepare(3).await;
    cluster.log_retention = ByteCount::kib(256);
    cluster.create(3).await;
    let [a, b, c] = cluster.roles().await;
    let mut client = cluster.client(a);
    let names = Vec::from_iter((0..400).map(|number| format!("big{number}")));
    for name in &names {
        client.call(write(name, 16 << 10)).await.unwrap().into_inner().unwrap();
        // Long enough, in all, for the log to be purged.
        tokio::time::sleep(std::time::Duration::from_millis(6)).await;
    }
    let dirs: Vec<_> = cluster.configs.iter().map(|config| config.dir.clone()).collect();
    for victim in [c, a] {
        cluster.kill(c);
        cluster.empty_disk(c);
        cluster.start(c);
        let dir = dirs[c].clone();
        tokio::task::spawn_blocking(move || wait_for_a_second_state(&dir)).await.unwrap();
        cluster.kill(victim);
        cluster.start(victim);
        cluster.roles().await;
    }
    assert!(cluster.log(c).contains("installing a snapshot"));
    let is_clean = async || dirs.iter().all(|dir| state_count(dir) == 1).then_some(());
    eventually("leftovers to be removed", is_clean).await;

    // C is left alone, so the answers come from what it was sent.
    for other in [a, b] {
        cluster.admin_done(c, AdminRequest::Remove { address: cluster.address(other) }).await;
    }
    cluster.kill(c);
    cluster.start(c);
    for name in &names {
        cluster.assert_has(&[c], name).await;
    }
}

fn state_count(dir: &std::path::Path) -> usize {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("state-")).count()
}

/// Returns as soon as a snapshot has begun to arrive.
fn wait_for_a_second_state(dir: &std::path::Path) {
    let start = std::time::Instant::now();
    while state_count(dir) < 2 {
        assert!(start.elapsed().as_secs() < 90, "no snapshot was sent");
        std::thread::sleep(std::time::Duration::from_micros(200));
    }
}
