//! Creating a cluster, and changing its coordinators.

use std::time::Duration;

use regrow_core::ErrorKind;
use regrow_proto::admin::AdminRequest;

use crate::{cluster::Cluster, load::Load};

#[tokio::test]
async fn a_cluster_is_created_only_on_request_and_only_once() {
    let mut cluster = Cluster::prepare(3).await;
    cluster.configs[1].peers = vec![cluster.address(0), cluster.address(2)];
    (0..3).for_each(|index| cluster.start(index));
    cluster.waits_for(1, "a cluster").await;
    cluster.assert_silent(&[0, 1, 2]).await;

    let create = |index| cluster.admin_done(index, cluster.creation(3));
    tokio::join!(create(0), create(1), create(2));
    cluster.write(&[0, 1, 2], "first").await;
    assert_eq!(cluster.admin(0, cluster.creation(2)).await.unwrap_err().kind, ErrorKind::Exists);

    // Not even a coordinator that has lost its disk takes a retry for a new request.
    cluster.roles().await;
    for index in 0..3 {
        cluster.kill(index);
        cluster.empty_disk(index);
        cluster.start(index);
        cluster.admin_done(index, cluster.creation(3)).await;
        cluster.caught_up(index).await;
    }
    cluster.assert_has(&[0, 1, 2], "first").await;
}

#[tokio::test]
async fn every_coordinator_can_be_swapped_for_another_under_load() {
    let mut cluster = Cluster::prepare(5).await;
    cluster.configs[4].rack = cluster.configs[3].rack.clone();
    cluster.create(1).await;
    let load = Load::start(&cluster);
    (1..5).for_each(|index| cluster.start(index));
    for index in [1, 2] {
        load.goes_on().await;
        let request = AdminRequest::Add { address: cluster.address(index) };
        assert!(cluster.admin_done(0, request).await.warnings.is_empty());
    }

    // A dead one, through a follower; then the first leader, while it runs.
    cluster.kill(1);
    let replace =
        |old, new| AdminRequest::Replace { old: cluster.address(old), new: cluster.address(new) };
    cluster.admin_done(2, replace(1, 3)).await;
    cluster.admin_done(2, replace(0, 4)).await;
    load.goes_on().await;
    cluster.admin_done(3, AdminRequest::Remove { address: cluster.address(2) }).await;
    load.goes_on().await;

    let status = cluster.describe(cluster.leader(&[3, 4]).await).await;
    let mut expected = vec![cluster.address(3), cluster.address(4)];
    expected.sort();
    assert_eq!(status.members, expected);
    assert!(status.warnings[0].contains("share the rack"));

    cluster.start(1);
    cluster.waits_for(1, "not a member").await;
    load.assert_none_lost(&cluster, &[3, 4]).await;
}

#[tokio::test]
async fn a_replacement_whose_leader_dies_part_way_is_finished_by_asking_again() {
    let mut cluster = Cluster::prepare(8).await;
    cluster.create(3).await;
    let (load, mut voters) = (Load::start(&cluster), vec![0, 1, 2]);
    // From before the newcomer has heard of it, to about when it is done.
    for (new, delay_ms) in (3..).zip([0, 20, 50, 120, 250]) {
        cluster.start(new);
        cluster.describe(new).await;
        load.goes_on().await;
        let leader = cluster.leader(&voters).await;
        let old = voters.remove(voters.iter().position(|&voter| voter != leader).unwrap());
        voters.push(new);
        let request =
            AdminRequest::Replace { old: cluster.address(old), new: cluster.address(new) };
        let (mut client, first_try) = (cluster.client(leader), request.clone());
        tokio::spawn(async move { client.admin(first_try).await });
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        cluster.kill(leader);
        cluster.start(leader);

        let mut expected: Vec<_> = voters.iter().map(|&voter| cluster.address(voter)).collect();
        expected.sort();
        assert_eq!(cluster.admin_done(leader, request).await.members, expected);
        cluster.kill(old);
        for &voter in &voters {
            cluster.caught_up(voter).await;
        }
    }
    load.goes_on().await;
    load.assert_none_lost(&cluster, &voters).await;
}

#[tokio::test]
async fn a_disk_from_before_a_replacement_catches_up_with_the_new_members() {
    let mut cluster = Cluster::prepare(4).await;
    cluster.create(3).await;
    let [a, b, c] = cluster.roles().await;
    let copy = cluster.back_up(b).await;
    cluster.start(3);
    cluster
        .admin_done(a, AdminRequest::Replace { old: cluster.address(c), new: cluster.address(3) })
        .await;
    cluster.write(&[a, b, 3], "precious").await;
    // By B's old disk, B and C are a majority.
    [a, b, c].into_iter().for_each(|index| cluster.kill(index));
    cluster.restore(b, copy);
    cluster.start(b);
    cluster.start(c);
    cluster.assert_silent(&[b, c]).await;

    cluster.start(a);
    cluster.assert_has(&[a, b, c, 3], "precious").await;
    cluster.caught_up(b).await;
}

#[tokio::test]
async fn a_change_that_would_stop_the_cluster_is_refused() {
    let mut cluster = Cluster::of(3).await;
    let [leader, healthy, dead] = cluster.roles().await;
    cluster.kill(dead);
    let request = AdminRequest::Remove { address: cluster.address(healthy) };
    let refusal = cluster.admin(leader, request).await.unwrap_err();
    assert!(refusal.message.contains(&cluster.address(dead)), "{refusal}");
    let request = AdminRequest::Add { address: "not an address".to_owned() };
    assert_eq!(cluster.admin(leader, request).await.unwrap_err().kind, ErrorKind::Invalid);
    cluster.write(&[leader, healthy], "after").await;
}
