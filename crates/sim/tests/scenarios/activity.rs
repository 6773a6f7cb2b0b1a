//! What the leader says is exposed, lost and being rebuilt.

use regrow_core::{Activity, Mapping, Request, Response};
use regrow_sim::World;

use crate::rig::*;

fn activity(world: &mut World) -> Activity {
    let Ok(Response::Activity(activity)) = world.ask(&Request::Activity) else { panic!() };
    *activity
}

#[test]
fn a_job_is_listed_once_with_the_exposure_of_its_last_stage() {
    let mut world = World::new(without_cuts());
    run(&mut world, chain(2, 1, "/short"));
    run(&mut world, chain(5, 1, "/long"));

    let exposed = activity(&mut world).exposed;
    let paths = Vec::from_iter(exposed.iter().map(|row| row.stage.path.clone().unwrap()));
    assert_eq!(paths, [part("/long", 0), part("/short", 0)]);
    for (row, path) in exposed.iter().zip(paths) {
        assert_eq!(row.exposure, world.stat(&path).unwrap().exposure);
    }
}

#[test]
fn only_live_files_count_as_lost_and_only_until_they_are_regrown() {
    let mut world = World::new(without_cuts());
    run(&mut world, shuffle("/out"));
    assert_eq!(activity(&mut world).files_lost, 0);

    lose_all_memory(&mut world);
    let lineage = Request::Lineage { path: part("/out", 0).parse().unwrap() };
    let Ok(Response::Lineage(lineage)) = world.ask(&lineage) else { panic!() };
    let [reduce, map] = &lineage.stages[..] else { panic!() };
    assert_eq!((reduce.files_lost, map.files_lost, map.files_available), (4, 0, 0));
    assert_eq!(
        (reduce.inputs[0].mapping, &reduce.inputs[0].stages),
        (Mapping::Shuffle, &vec![map.id])
    );
    assert_eq!(activity(&mut world).files_lost, 4);

    start_reading(&mut world, &part("/out", 0));
    world.pass(SECOND / 2);
    let lost = activity(&mut world).lost;
    assert_eq!(
        Vec::from_iter(lost.iter().map(|row| (row.stages, row.tasks_rebuilding))),
        [(2, 1 + 4)]
    );

    (0..4).for_each(|task| _ = world.read(&part("/out", task)).unwrap());
    assert_eq!(activity(&mut world).lost, []);
}
