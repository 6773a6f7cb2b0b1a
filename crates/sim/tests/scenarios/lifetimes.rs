//! Names come and go. What a file was made from stays for as long as the file needs it.

use regrow_core::{ErrorKind, JobState, Keep, Request, StageSpec};
use regrow_sim::{Work, World, stage};

use crate::rig::*;

fn world_with_input() -> World {
    let mut world = World::new(without_cuts());
    world.write("/data/in", MIB).unwrap();
    world
}

fn copy_of_input() -> Vec<StageSpec> {
    vec![kept_in("/out", stage("copy", 1, WORK, vec![stored("/data/in")]))]
}

#[test]
fn a_file_is_regrown_from_an_input_whose_path_now_names_another() {
    let mut world = world_with_input();
    run(&mut world, copy_of_input());
    let first = world.read(&part("/out", 0)).unwrap();
    world.remove("/data/");
    world.write("/data/in", MIB).unwrap();

    lose_all_memory(&mut world);
    assert_eq!(world.read(&part("/out", 0)), Ok(first));
    assert_eq!(rebuilds(&world), 1);
}

#[test]
fn an_input_that_is_removed_in_mid_task_stays_until_the_output_goes() {
    let mut world = world_with_input();
    let job = world.submit(copy_of_input());
    world.pass(SECOND / 2);
    world.remove("/data/");
    assert_eq!(world.await_job(job).state, JobState::Succeeded);

    lose_all_memory(&mut world);
    world.read(&part("/out", 0)).unwrap();
    assert_eq!(world.durable_objects(), 1);
    world.remove("/out/");
    world.pass(SECOND);
    assert_eq!(world.durable_objects(), 0);
}

#[test]
fn a_deleted_ancestor_that_is_regrown_does_not_get_its_name_back() {
    let mut world = World::new(without_cuts());
    let mut stages = chain(2, 1, "/out");
    stages[0] = kept_in("/middle", stages[0].clone());
    run(&mut world, stages);
    world.remove("/middle/");

    lose_all_memory(&mut world);
    world.read(&part("/out", 0)).unwrap();
    assert_eq!(rebuilds(&world), 2);
    assert_eq!(world.stat(&part("/middle", 0)).unwrap_err().kind, ErrorKind::NotFound);
    world.remove("/out/");
    world.assert_all_is_collected();
}

#[test]
fn a_cancelled_job_leaves_nothing_behind() {
    let mut world = World::new(regrow_sim::Config::default());
    let job = world.submit(chain(40, 4, "/out"));
    world.pass(SECOND * 25);
    assert!(world.durable_objects() > 0);

    world.ask(&Request::CancelJob { job }).unwrap();
    world.assert_all_is_collected();
}

#[test]
fn a_client_that_waits_for_a_lost_file_does_not_consume_it() {
    let mut world = World::new(without_cuts());
    run(&mut world, chain(1, 1, "/approved"));
    let parts = kept_in("/parts", stage("parts", 2, WORK, vec![]));
    let parts = StageSpec { keep: Some(Keep::UntilConsumed), ..parts };
    let slow = stage("slow", 1, Work { time: SECOND * 600, ..WORK }, vec![]);
    world.submit(vec![parts, kept_in("/slow", slow)]);
    world.pass(SECOND * 10);
    run(
        &mut world,
        vec![kept_in("/out", stage("copy", 1, WORK, vec![stored(&part("/parts", 0))]))],
    );
    assert_eq!(world.stat(&part("/parts", 0)).unwrap_err().kind, ErrorKind::NotFound);

    lose_all_memory(&mut world);
    let regrown = world.read(&part("/parts", 1)).unwrap();
    world.pass(SECOND * 30);
    assert_eq!(rebuilds(&world), 1);
    assert_eq!(world.read(&part("/parts", 1)), Ok(regrown));
}
