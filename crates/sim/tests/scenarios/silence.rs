//! Workers that readers cannot reach.

use regrow_core::{ByteCount, Mapping, Request};
use regrow_sim::{Config, Work, World, input, stage};

use crate::rig::*;

#[test]
fn a_worker_that_a_reader_blames_is_given_up_early_only_if_it_is_silent_too() {
    for is_silent in [false, true] {
        let mut world = World::new(without_cuts());
        run(&mut world, vec![kept_in("/out", stage("make", 1, WORK, vec![]))]);
        let file = world.stat("/out/part-00000").unwrap();
        if is_silent {
            world.power_off(world.holders(file.id)[0]);
        }
        world.pass(2 * SECOND);
        assert_eq!(world.status().totals.workers_lost, 0);

        world.send(Request::Locate { file: file.id, failed: file.holders, wait: SECOND });
        world.pass(SECOND);
        assert_eq!(world.status().totals.workers_lost, u64::from(is_silent));
        world.read("/out/part-00000").unwrap();
    }
}

#[test]
fn what_a_silent_workers_file_would_be_regrown_from_stays_while_other_jobs_fill_memory() {
    let config = Config { workers: 2, slots: 1, memory: ByteCount::mib(16), ..without_cuts() };
    let mut world = World::new(config);
    let parts = stage("parts", 2, WORK, vec![]);
    let sum = stage("sum", 1, WORK, vec![input("parts", Mapping::Broadcast)]);
    run(&mut world, vec![parts, kept_in("/out", sum)]);
    let file = world.stat("/out/part-00000").unwrap();
    world.power_off(world.holders(file.id)[0]);

    // It writes twice the memory that is left.
    let quick = Work { time: SECOND / 4, ..WORK };
    let mut chain = vec![stage("0", 1, quick, vec![])];
    for number in 1..32 {
        let parent = input(&(number - 1).to_string(), Mapping::OneToOne);
        chain.push(stage(&number.to_string(), 1, quick, vec![parent]));
    }
    world.submit(chain);
    world.pass(6 * SECOND);

    world.read("/out/part-00000").unwrap();
    assert_eq!(world.history().rebuilds.len(), 2, "the sum, and the one part that was with it");
}
