//! The loss of the leader costs time, and nothing else.

use regrow_core::{JobSpec, JobState, Request, Response};
use regrow_sim::World;

use crate::rig::*;

#[test]
fn a_new_leader_waits_for_inventories_before_it_regrows_anything() {
    let mut world = World::new(without_cuts());
    run(&mut world, chain(3, 4, "/out"));
    let slow = holder(&mut world, &part("/out", 0));
    world.pause(slow);
    world.lose_leader(SECOND);
    world.pass(SECOND * 2);
    start_reading(&mut world, &part("/out", 0));
    world.pass(SECOND);

    world.heal(slow);
    world.read(&part("/out", 0)).unwrap();
    assert_eq!(rebuilds(&world), 0);
}

#[test]
fn a_job_carries_on_through_one_leader_after_another() {
    let mut world = World::new(regrow_sim::Config::default());
    let job = world.submit(chain(30, 4, "/out"));
    for _ in 0..8 {
        world.pass(SECOND * 4);
        world.lose_leader(SECOND / 2);
    }
    assert_eq!(world.await_job(job).state, JobState::Succeeded);
    assert_eq!(rebuilds(&world), 0);
}

#[test]
fn a_submission_that_is_sent_again_to_a_new_leader_starts_one_job() {
    let mut world = World::new(without_cuts());
    let job = JobSpec { name: "job".into(), stages: chain(1, 1, "/out") };
    let request = Request::Submit { token: world.token(), job };
    let first = world.ask(&request).unwrap();

    world.lose_leader(SECOND);
    assert_eq!(world.ask(&request), Ok(first));
    let jobs = world.ask(&Request::ListJobs { after: None, limit: 10 });
    assert!(matches!(jobs, Ok(Response::Jobs(page)) if page.items.len() == 1));
}
