//! Living with full memory.

use regrow_core::{ByteCount, JobState, Mapping, StageSpec};
use regrow_sim::{Config, Work, World, input, stage};

use crate::rig::*;

#[test]
fn a_file_that_a_task_reads_twice_takes_its_memory_once() {
    let mut world = World::new(Config { memory: ByteCount::mib(10), ..without_cuts() });
    world.write("/data/in", ByteCount::mib(4)).unwrap();
    let work = Work { bytes: ByteCount::mib(4), ..WORK };
    let self_join = stage("join", 1, work, vec![stored("/data/in"), stored("/data/in")]);
    run(&mut world, vec![kept_in("/out", self_join)]);

    lose_all_memory(&mut world);
    world.read("/out/part-00000").unwrap();
}

#[test]
fn a_shuffle_spreads_over_the_cluster_rather_than_spill_from_one_worker() {
    let config = Config { workers: 8, slots: 8, memory: ByteCount::mib(32), ..without_cuts() };
    let mut world = World::new(config);
    let work = Work { bytes: ByteCount::mib(6), spread: 0.1, ..WORK };
    let map = StageSpec { outputs: 8, ..stage("map", 8, work, vec![]) };
    let reduce = stage("reduce", 8, work, vec![input("map", Mapping::Shuffle)]);
    let last = stage("last", 8, work, vec![input("reduce", Mapping::OneToOne)]);
    let job = world.submit(vec![map, reduce, last]);

    // A trial takes two runs.
    assert!(world.await_job(job).elapsed < SECOND * 11 / 2);
    assert_eq!(world.history().bytes_written, ByteCount::ZERO);
}

#[test]
fn the_durable_file_that_a_rebuild_would_start_from_outstays_deleted_ancestors() {
    let config = Config { workers: 1, memory: ByteCount::mib(6), ..without_cuts() };
    let mut world = World::new(config);
    world.write("/data/in", MIB).unwrap();
    let mut stages = vec![stage("0", 1, WORK, vec![stored("/data/in")])];
    for number in 1..8 {
        let parent = input(&(number - 1).to_string(), Mapping::OneToOne);
        stages.push(stage(&number.to_string(), 1, WORK, vec![parent]));
    }
    stages[7] = kept_in("/out", stages[7].clone());
    run(&mut world, stages);

    assert_eq!(world.stat("/data/in").unwrap().holders.len(), 1);
}

#[test]
fn the_small_results_of_a_shuffle_that_does_not_fit_are_saved_rather_than_regrown() {
    let mut config = Config { slots: 1, memory: ByteCount::mib(64), ..without_cuts() };
    config.settings.budget = 600 * SECOND;
    let mut world = World::new(config);
    let mut split = stage("split", 32, Work { bytes: ByteCount::mib(16), ..WORK }, vec![]);
    split.outputs = 32;
    let parts = input("split", Mapping::Shuffle);
    let sum = stage("sum", 32, Work { bytes: ByteCount::mib(2), ..WORK }, vec![parts]);
    run(&mut world, vec![split, kept_in("/out", sum)]);

    (0..32).for_each(|task| _ = world.read(&format!("/out/part-{task:05}")).unwrap());
    assert_eq!(world.history().rebuilds, []);
}

#[test]
fn a_shuffle_of_twice_all_memory_survives_the_loss_of_a_rack() {
    let mut world = World::new(Config { memory: ByteCount::mib(8), ..Config::default() });
    let work = Work { bytes: ByteCount::mib(2), ..WORK };
    let map = StageSpec { outputs: 32, ..stage("map", 32, work, vec![]) };
    let reduce = stage("reduce", 32, work, vec![input("map", Mapping::Shuffle)]);
    let job = world.submit(vec![map, kept_in("/out", reduce)]);
    world.pass_until(SECOND * 600, |world| world.history().tasks_saved >= 36);

    world.rack(0).into_iter().for_each(|worker| world.power_off(worker));
    assert_eq!(world.await_job(job).state, JobState::Succeeded);
    (0..32).for_each(|task| _ = world.read(&part("/out", task)).unwrap());
}

#[test]
fn a_rebuild_whose_scratch_files_exceed_memory_runs_each_task_once() {
    let config = Config { workers: 1, slots: 1, memory: ByteCount::mib(4), ..without_cuts() };
    let mut world = World::new(config);
    run(&mut world, chain(9, 1, "/out"));

    lose_all_memory(&mut world);
    world.read(&part("/out", 0)).unwrap();
    assert_eq!(rebuilds(&world), 9);
}

#[test]
fn a_file_that_nobody_waits_for_is_dropped_rather_than_checkpointed() {
    let config = Config { workers: 1, slots: 1, memory: ByteCount::mib(4), ..without_cuts() };
    let mut world = World::new(config);
    run(&mut world, chain(1, 12, "/out"));
    assert_eq!(world.history().bytes_written, ByteCount::ZERO);

    world.read(&part("/out", 0)).unwrap();
    assert_eq!(rebuilds(&world), 1);
}

#[test]
fn outputs_too_big_for_any_worker_fail_their_job_and_nothing_else() {
    let mut world = World::new(Config { memory: ByteCount::mib(4), ..Config::default() });
    let huge = stage("huge", 1, Work { bytes: ByteCount::mib(5), ..WORK }, vec![]);
    let job = world.submit(vec![kept_in("/huge", huge)]);
    run(&mut world, chain(3, 2, "/out"));

    let JobState::Failed(failure) = world.await_job(job).state else { panic!("it did not fail") };
    assert!(failure.error.message.contains("too big for any worker"));
    assert!(world.stat(&part("/huge", 0)).is_err());
}

#[test]
fn room_is_made_before_a_task_is_sent_so_that_it_is_not_made_twice() {
    let config = Config { workers: 1, slots: 1, memory: ByteCount::mib(20), ..without_cuts() };
    let mut world = World::new(config);
    let writing = |mebibytes| Work { bytes: ByteCount::mib(mebibytes), ..WORK };
    run(&mut world, vec![kept_in("/small", stage("small", 2, writing(1), vec![]))]);
    let mut stages = chain(6, 1, "/out");
    for link in &mut stages {
        link.arguments = writing(7).arguments();
    }
    run(&mut world, stages);

    // Deleted files were all that had to go.
    assert_eq!(world.status().totals.files_evicted, 0);
}
