//! Many files: a new leader that is told of them all, their removal, and what is left of them.

use regrow_core::{ByteCount, JobState, Keep, Mapping, Naming, Request, Response, StageSpec};
use regrow_sim::{Config, Work, World, input, stage};

use crate::rig::*;

/// Many times what a new leader takes of an inventory in one batch.
const OUTPUTS: u32 = 4000;
const TASKS: u32 = 8;

fn many_files(folder: &str) -> StageSpec {
    let work = Work { bytes: ByteCount(u64::from(OUTPUTS)), ..WORK };
    kept_in(folder, StageSpec { outputs: OUTPUTS, ..stage("many", TASKS, work, vec![]) })
}

fn world_with_many_files() -> World {
    let mut world = World::new(Config { is_thorough: false, ..without_cuts() });
    run(&mut world, vec![many_files("/many")]);
    world
}

fn copies_located(world: &mut World) -> u64 {
    world.status().workers.iter().map(|worker| worker.files).sum()
}

#[test]
fn a_new_leader_answers_while_it_takes_a_large_inventory_and_regrows_none_of_it() {
    let mut world = world_with_many_files();
    world.lose_leader(SECOND);
    while copies_located(&mut world) == 0 {}
    assert!(copies_located(&mut world) < u64::from(TASKS * OUTPUTS));

    // Whichever of them is taken last.
    let last_outputs = (0..TASKS).map(|task| format!("/many/part-{task:05}-{:05}", OUTPUTS - 1));
    for path in last_outputs {
        world.send(Request::Open { path: path.parse().unwrap(), wait: SECOND * 30 });
    }
    world.pass(SECOND * 20);
    assert_eq!(copies_located(&mut world), u64::from(TASKS * OUTPUTS));
    assert_eq!(world.history().rebuilds, []);
}

#[test]
fn a_task_that_is_running_when_the_leader_is_lost_is_not_started_over() {
    let mut world = World::new(without_cuts());
    run(&mut world, vec![stage("trial", 1, WORK, vec![])]);
    let job = world.submit(vec![stage("long", 4, Work { time: SECOND * 9, ..WORK }, vec![])]);
    let start = world.now();
    world.pass(SECOND * 4);
    world.lose_leader(SECOND);

    assert_eq!(world.await_job(job).state, JobState::Succeeded);
    assert!(world.now() - start < SECOND * 10);
}

#[test]
fn a_job_with_many_paths_to_remove_ends_in_steps_and_once_they_are_gone_whoever_leads() {
    let mut world = World::new(Config { is_thorough: false, ..without_cuts() });
    run(&mut world, vec![stage("trial", 1, WORK, vec![])]);
    let temporary = StageSpec { keep: Some(Keep::UntilJobEnds), ..many_files("/many") };
    let endless = stage("endless", 1, Work { time: SECOND * 3000, ..WORK }, vec![]);
    let job = world.submit(vec![temporary, endless]);
    world.pass(SECOND * 30);
    let first = "/many/part-00000-00000";
    world.stat(first).unwrap();

    let Ok(Response::Job(info)) = world.ask(&Request::CancelJob { job }) else { panic!() };
    assert_eq!(info.state, JobState::Running, "all its paths went in one batch");
    world.lose_leader(SECOND);
    assert_eq!(world.await_job(job).state, JobState::Cancelled);
    assert!(world.stat(first).is_err());
    world.assert_all_is_collected();
}

#[test]
fn a_removal_in_pages_takes_a_path_that_appears_behind_it() {
    let mut world = World::new(without_cuts());
    run(&mut world, vec![kept_in("/b/m", stage("only", 4, WORK, vec![]))]);
    let remove_three = |world: &mut World| {
        let token = world.token();
        world.ask(&Request::RemovePrefix { token, prefix: "/b/".into(), limit: 3 }).unwrap()
    };
    assert_eq!(remove_three(&mut world), Response::Removed { count: 3, more: true });
    world.write("/b/a", MIB).unwrap();
    assert_eq!(remove_three(&mut world), Response::Removed { count: 2, more: false });
}

#[test]
fn a_large_stage_is_collected_in_steps_that_a_new_leader_takes_over() {
    let mut world = World::new(Config { is_thorough: false, ..Config::default() });
    run(&mut world, vec![many_files("/many")]);
    world.pass(SECOND * 120);
    assert!(world.durable_objects() > 0);
    let whole = world.catalog_records();
    for _ in 0..(TASKS * OUTPUTS).div_ceil(Request::PAGE_ITEMS_MAX) {
        let (token, limit) = (world.token(), Request::PAGE_ITEMS_MAX);
        world.send(Request::RemovePrefix { token, prefix: "/many/".into(), limit });
    }
    world.pass_until(SECOND * 10, |world| world.catalog_records() < whole * 7 / 8);

    world.lose_leader(SECOND);
    let left = world.catalog_records();
    assert!((whole / 8..whole).contains(&left), "{left} records of {whole} are left");
    world.assert_all_is_collected();
}

#[test]
fn metadata_stops_growing_while_each_job_replaces_the_files_of_the_last() {
    let mut world = World::new(Config::default());
    let mut records_after_rounds = |rounds: std::ops::Range<u32>| {
        for round in rounds {
            let wide = |stage| StageSpec { outputs: 20, ..stage };
            let last = stage("last", 4, WORK, vec![input("first", Mapping::OneToOne)]);
            let last = StageSpec { naming: Naming::Folder(format!("/out/{round}")), ..last };
            run(&mut world, vec![wide(stage("first", 4, WORK, vec![])), wide(last)]);
            world.remove(&format!("/out/{}/", round - 1));
        }
        // Ended jobs and the answers to requests are remembered for a time.
        for _ in 0..2 {
            world.skip_leader_clock(SECOND * 2 * 24 * 3600);
            world.pass(SECOND * 30);
        }
        world.catalog_records()
    };
    let (early, late) = (records_after_rounds(1..4), records_after_rounds(4..40));
    // Files may be packed into a few more objects. A leak of one record a round is more than that.
    assert!(late <= early + 8, "the catalog grew from {early} records to {late}");
}
