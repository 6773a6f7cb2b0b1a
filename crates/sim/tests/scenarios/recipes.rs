//! Programs that do not give the same bytes twice.

use regrow_core::{ErrorKind, JobState, Request};
use regrow_sim::{Behaviour, World, stage};

use crate::rig::*;

fn job_of(behaviour: Behaviour, tasks: u32) -> Vec<regrow_core::StageSpec> {
    vec![kept_in("/out", behaving(behaviour, stage("only", tasks, WORK, vec![])))]
}

#[test]
fn a_recipe_that_fails_its_trial_saves_nothing() {
    let mut world = World::new(without_cuts());
    let job = world.submit(job_of(Behaviour::Random, 8));

    let JobState::Failed(failure) = world.await_job(job).state else { panic!("it did not fail") };
    assert_eq!(failure.error.kind, ErrorKind::Refused);
    assert_eq!(world.history().tasks_saved, 0);
}

#[test]
fn outputs_that_lineage_cannot_protect_are_durable_when_they_are_saved() {
    for behaviour in [Behaviour::NoLineage, Behaviour::Unpinned] {
        let mut world = World::new(without_cuts());
        run(&mut world, job_of(behaviour, 1));
        assert!(world.stat(&part("/out", 0)).unwrap().durable);
    }
}

#[test]
fn a_rebuild_that_differs_is_never_served_and_gets_the_survivors_saved() {
    let mut world = World::new(without_cuts());
    run(&mut world, job_of(Behaviour::Treacherous, 2));
    let lost = holder(&mut world, &part("/out", 0));
    assert_ne!(lost, holder(&mut world, &part("/out", 1)));

    world.kill(lost);
    assert!(world.read(&part("/out", 0)).unwrap_err().message.contains("gave other bytes"));
    assert!(world.stat(&part("/out", 1)).unwrap().durable);
}

#[test]
fn a_reader_whose_last_try_meets_a_fresh_rebuild_still_hears_that_the_earlier_ones_differed() {
    let mut world = World::new(without_cuts());
    run(&mut world, job_of(Behaviour::Treacherous, 2));
    let lost = holder(&mut world, &part("/out", 0));
    world.kill(lost);
    world.read(&part("/out", 0)).unwrap_err();

    let (path, wait) = (part("/out", 0).parse().unwrap(), WORK.time / 10);
    let error = world.ask(&Request::Open { path, wait }).unwrap_err();
    assert!(error.message.contains("gave other bytes"), "{error}");
}
