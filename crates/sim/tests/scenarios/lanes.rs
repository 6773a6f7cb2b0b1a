//! A task that reads only another's output follows it in its slot, without waiting for the log.

use regrow_core::{JobState, Mapping};
use regrow_sim::{Behaviour, Config, Work, WorkerId, World, input, stage};

use crate::rig::*;

#[test]
fn a_lane_goes_on_while_its_last_task_is_being_logged() {
    let commit_delay = SECOND / 5..SECOND / 4;
    let mut world = World::new(Config { commit_delay, ..without_cuts() });
    run(&mut world, chain(1, 1, "/tried"));

    let job = world.submit(chain(8, 4, "/out"));
    let elapsed = world.await_job(job).elapsed;
    assert!(elapsed < SECOND * 9, "eight tasks of a second took {elapsed:?}");
}

#[test]
fn a_follower_that_read_other_bytes_than_were_saved_is_not_saved() {
    let mut world = World::new(Config { workers: 2, slots: 1, ..without_cuts() });
    let lane = |folder| {
        let long = Work { time: SECOND * 6, ..WORK };
        let reader = stage("reader", 1, long, vec![input("maker", Mapping::OneToOne)]);
        vec![
            behaving(Behaviour::Treacherous, stage("maker", 1, WORK, vec![])),
            kept_in(folder, reader),
        ]
    };
    run(&mut world, lane("/tried"));
    world.kill(WorkerId(1));
    world.pass(SECOND);

    // The first worker runs both tasks unheard, and is back while the second still runs the reader.
    let job = world.submit(lane("/out"));
    world.pass(SECOND / 2);
    world.cut_off(WorkerId(0));
    world.restart(WorkerId(1));
    world.pass(SECOND * 7);
    world.heal(WorkerId(0));
    assert_eq!(world.await_job(job).state, JobState::Succeeded);
    assert_eq!(holder(&mut world, &part("/out", 0)), WorkerId(1));
}

#[test]
fn a_rebuild_does_not_wait_for_the_end_of_a_lane() {
    let mut world = World::new(Config { workers: 1, slots: 1, ..without_cuts() });
    run(&mut world, chain(1, 1, "/lost"));
    lose_all_memory(&mut world);
    world.submit(chain(9, 1, "/out"));
    world.pass(SECOND / 2);

    let asked = world.now();
    world.read(&part("/lost", 0)).unwrap();
    assert!(world.now() - asked < SECOND * 3);
}
