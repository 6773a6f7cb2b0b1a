//! When a queued job starts.

use regrow_core::JobState;
use regrow_sim::{Behaviour, Config, Work, World, stage};

use crate::rig::*;

#[test]
fn the_slots_that_a_trial_leaves_free_do_not_start_every_queued_job() {
    let mut world = World::new(Config::default());
    for _ in 0..20 {
        world.submit(vec![stage("only", 8, WORK, vec![])]);
    }
    world.pass(SECOND);
    assert!(world.status().jobs_running <= 3);
}

#[test]
fn a_trial_that_hangs_does_not_keep_other_jobs_queued() {
    let mut world = World::new(Config::default());
    run(&mut world, vec![stage("approved", 1, WORK, vec![])]);
    let hanging = stage("hanging", 100, Work { time: SECOND * 3600, ..WORK }, vec![]);
    world.submit(vec![behaving(Behaviour::Crashing, hanging)]);

    let job = world.submit(vec![stage("quick", 1, WORK, vec![])]);
    assert_eq!(world.watch(job, SECOND * 10).state, JobState::Succeeded);
}

#[test]
fn a_worker_that_claims_billions_of_slots_is_sent_a_bounded_number_of_attempts() {
    let memory = MIB.scaled(1e6);
    let mut world = World::new(Config { workers: 1, slots: u32::MAX, memory, ..Config::default() });
    run(&mut world, vec![stage("approved", 1, WORK, vec![])]);
    world.submit(vec![stage("wide", 4096, WORK, vec![])]);
    world.pass(SECOND / 2);
    assert!((1024..2048).contains(&world.status().workers[0].attempts));
}
