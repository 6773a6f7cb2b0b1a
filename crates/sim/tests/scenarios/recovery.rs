//! Regrowing what was lost: what is wanted, once, and no more.

use std::collections::BTreeSet;

use regrow_core::{JobState, Request, Response};
use regrow_sim::{Config, World};

use crate::rig::*;

#[test]
fn each_needed_task_runs_once_however_many_readers_need_it() {
    let mut world = World::new(without_cuts());
    run(&mut world, shuffle("/out"));
    world.rack(0).into_iter().for_each(|worker| world.kill(worker));
    let paths = [0, 1, 2, 3].map(|task| part("/out", task));
    let files = paths.iter().map(|path| world.stat(path).unwrap().id).collect();
    let fewest = world.fewest_rebuilds(files);

    paths.iter().for_each(|path| start_reading(&mut world, path));
    paths.iter().for_each(|path| _ = world.read(path).unwrap());
    assert_eq!(BTreeSet::from_iter(world.history().rebuilds.clone()), fewest);
    assert_eq!(rebuilds(&world), fewest.len());
    assert!(!fewest.is_empty());
}

#[test]
fn a_file_that_nobody_asks_for_stays_lost() {
    let mut world = World::new(without_cuts());
    run(&mut world, chain(3, 4, "/out"));

    lose_all_memory(&mut world);
    world.read(&part("/out", 2)).unwrap();
    world.pass(SECOND * 60);
    assert_eq!(rebuilds(&world), 3);
}

#[test]
fn a_reader_goes_before_jobs_that_fill_every_slot() {
    let mut world = World::new(without_cuts());
    run(&mut world, chain(3, 1, "/out"));
    lose_all_memory(&mut world);
    world.submit(chain(1, 1000, "/busy"));

    let start = world.now();
    world.read(&part("/out", 0)).unwrap();
    // Each of the three waits for at most the task in its slot and the one queued behind that.
    assert!(world.now() - start < SECOND * 9);
}

#[test]
fn a_second_failure_during_recovery_only_adds_work() {
    let mut world = World::new(without_cuts());
    run(&mut world, chain(8, 1, "/out"));
    lose_all_memory(&mut world);
    start_reading(&mut world, &part("/out", 0));
    world.pass_until(SECOND * 10, |world| rebuilds(world) == 5);

    lose_all_memory(&mut world);
    world.read(&part("/out", 0)).unwrap();
    assert_eq!(rebuilds(&world), 5 + 8);
}

#[test]
fn a_worker_that_comes_back_with_the_file_calls_off_its_rebuild() {
    let mut world = World::new(without_cuts());
    run(&mut world, chain(8, 1, "/out"));
    let away = holder(&mut world, &part("/out", 0));
    world.cut_off(away);
    world.pass(SECOND * 6);
    start_reading(&mut world, &part("/out", 0));
    world.pass_until(SECOND * 10, |world| rebuilds(world) == 2);

    world.heal(away);
    world.read(&part("/out", 0)).unwrap();
    world.pass(SECOND * 20);
    // The one that was under way ran to its end, and the other five never started.
    assert_eq!(rebuilds(&world), 3);
}

#[test]
fn an_attempt_that_was_given_up_for_lost_races_its_successor_and_one_wins() {
    let mut world = World::new(Config { workers: 2, slots: 1, ..without_cuts() });
    let job = world.submit(chain(4, 2, "/out"));
    world.pass(SECOND * 5 / 2);
    let away = world.rack(0)[0];
    world.cut_off(away);
    world.pass(SECOND * 11 / 2);

    world.heal(away);
    assert_eq!(world.await_job(job).state, JobState::Succeeded);
    assert_eq!(world.history().tasks_saved, 8);
}

#[test]
fn a_drained_worker_leaves_nothing_to_rebuild() {
    let mut world = World::new(without_cuts());
    run(&mut world, chain(3, 8, "/out"));
    let job = world.submit(chain(6, 8, "/more"));
    world.pass(SECOND * 5 / 2);
    let leaving = holder(&mut world, &part("/out", 0));

    let drain = Request::Drain { worker: leaving.to_string(), wait: Request::WAIT_MAX };
    assert_eq!(world.ask(&drain), Ok(Response::Done));
    assert_eq!(world.await_job(job).state, JobState::Succeeded);
    (0..8).for_each(|task| _ = world.read(&part("/out", task)).unwrap());
    assert!(!world.is_running(leaving));
    assert_eq!(rebuilds(&world), 0);
}

#[test]
fn where_racks_are_large_each_job_keeps_to_one_and_so_the_loss_of_another_costs_it_nothing() {
    let mut world = World::new(Config { workers: 8, rack_size: 4, slots: 16, ..without_cuts() });
    let jobs = ["/first", "/second"].map(|folder| world.submit(shuffle(folder)));
    jobs.into_iter().for_each(|job| _ = world.await_job(job));

    world.rack(1).into_iter().for_each(|worker| world.kill(worker));
    (0..4).for_each(|task| _ = world.read(&part("/first", task)).unwrap());
    assert_eq!(rebuilds(&world), 0);
    (0..4).for_each(|task| _ = world.read(&part("/second", task)).unwrap());
    assert_eq!(rebuilds(&world), 8);
}
