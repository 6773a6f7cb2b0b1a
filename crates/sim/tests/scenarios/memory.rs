//! Living with full memory.

use regrow_core::ByteCount;
use regrow_sim::{Config, Work, World, stage};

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
