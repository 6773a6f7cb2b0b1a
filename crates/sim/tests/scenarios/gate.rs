//! The gate keeps the budget, whatever becomes of the cuts that should keep it open.

use regrow_core::{ByteCount, ByteRate, JobState, Mapping};
use regrow_sim::{Config, Health, Work, World, input, stage};

use crate::rig::*;

#[test]
fn the_gate_stays_open_when_the_link_can_keep_up() {
    let mut world = World::new(Config::default());
    run(&mut world, chain(50, 4, "/out"));
    assert_eq!(world.history().tasks_held, 0);
    assert!(world.history().bytes_written <= ByteCount::mib(4 * 10));
}

#[test]
fn a_task_longer_than_the_budget_is_durable_when_it_is_saved() {
    let mut world = World::new(without_cuts());
    let long = stage("long", 1, Work { time: SECOND * 11, ..WORK }, vec![]);
    run(&mut world, vec![kept_in("/out", long)]);
    assert!(world.stat(&part("/out", 0)).unwrap().durable);
}

#[test]
fn absent_durable_storage_delays_only_what_must_wait_for_it() {
    let mut world = World::new(Config::default());
    world.set_durable_health(Health::Absent);
    let long = world.submit(chain(30, 1, "/long"));
    world.pass(SECOND * 60);
    run(&mut world, chain(5, 1, "/short"));

    let held = world.watch(long, SECOND);
    assert_eq!(held.tasks_saved, 10);
    assert!(held.waiting_for.unwrap().contains("durable storage is failing"));
    world.set_durable_health(Health::Sound);
    assert_eq!(world.await_job(long).state, JobState::Succeeded);
}

#[test]
fn a_cut_that_is_lost_in_mid_upload_is_made_up_for() {
    let mut config = Config::default();
    config.settings.durable_rate = ByteRate(2 << 20);
    let mut world = World::new(config);
    let job = world.submit(chain(30, 4, "/out"));
    world.pass_until(SECOND * 20, World::is_uploading);

    world.rack(0).into_iter().for_each(|worker| world.power_off(worker));
    assert_eq!(world.await_job(job).state, JobState::Succeeded);
    world.remove("/out/");
    world.assert_all_is_collected();
}

#[test]
fn a_load_that_the_link_cannot_protect_is_slowed_and_told_what_would_suffice() {
    let mut config = Config::default();
    config.settings.durable_rate = ByteRate(100 << 10);
    let mut world = World::new(config);
    let jobs = ["/a", "/b", "/c", "/d"].map(|folder| world.submit(chain(40, 2, folder)));
    world.pass(SECOND * 40);

    assert!(world.status().warnings.iter().any(|warning| warning.contains("would suffice")));
    for job in jobs {
        assert_eq!(world.await_job(job).state, JobState::Succeeded);
    }
}

#[test]
fn one_huge_cut_does_not_keep_the_link_from_other_jobs() {
    let mut config = Config { slots: 8, ..Config::default() };
    config.settings.durable_rate = ByteRate(1 << 20);
    let mut world = World::new(config);
    run(&mut world, chain(1, 1, "/approved"));
    let writing = |bytes, mut stages: Vec<regrow_core::StageSpec>| {
        let arguments = Work { bytes, ..WORK }.arguments();
        stages.iter_mut().for_each(|link| link.arguments = arguments.clone());
        stages
    };
    world.submit(writing(ByteCount::mib(2), chain(30, 24, "/huge")));
    let small = world.submit(writing(ByteCount::kib(4), chain(30, 1, "/small")));

    // The other job's cut alone takes 48 seconds.
    assert!(world.await_job(small).elapsed < SECOND * 40);
}

#[test]
fn a_slow_log_does_not_make_a_stage_seem_narrow() {
    let commit_delay = SECOND / 1000..SECOND * 2 / 5;
    let mut world =
        World::new(Config { commit_delay, uses_spare_bandwidth: false, ..without_cuts() });
    run(&mut world, chain(1, 1, "/approved"));
    let brief = Work { time: SECOND / 20, ..WORK };
    let gather = stage("gather", 1, brief, vec![input("wide", Mapping::Broadcast)]);
    run(&mut world, vec![stage("wide", 4, brief, vec![]), kept_in("/out", gather)]);
    assert!(world.stat(&part("/out", 0)).unwrap().exposure <= brief.time * 2);
}
