//! Workers that readers cannot reach.

use regrow_core::Request;
use regrow_sim::{World, stage};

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
