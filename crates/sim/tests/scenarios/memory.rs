//! Living with full memory.

use regrow_core::{ByteCount, Mapping, StageSpec};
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
        let parent = regrow_sim::input(&(number - 1).to_string(), regrow_core::Mapping::OneToOne);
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
    let parts = regrow_sim::input("split", regrow_core::Mapping::Shuffle);
    let sum = stage("sum", 32, Work { bytes: ByteCount::mib(2), ..WORK }, vec![parts]);
    run(&mut world, vec![split, kept_in("/out", sum)]);

    (0..32).for_each(|task| _ = world.read(&format!("/out/part-{task:05}")).unwrap());
    assert_eq!(world.history().rebuilds, []);
}
