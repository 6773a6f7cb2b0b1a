//! A few hundred seeds of random clients and faults. `regrow-sim` runs many more.

use std::panic;

use regrow_sim::fuzz;

#[test]
fn every_promise_holds_under_random_faults() {
    let (mut saved, mut held, mut rebuilt) = (0, 0, 0);
    for seed in 0..400 {
        let history = panic::catch_unwind(|| fuzz::run(seed, false));
        let history = history.unwrap_or_else(|_| panic!("see `regrow-sim --replay {seed}`"));
        saved += history.tasks_saved;
        held += history.tasks_held;
        rebuilt += history.rebuilds.len();
    }
    assert!(saved > 10_000 && held > 1000 && rebuilt > 1000, "the runs have become too gentle");
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(format!("{:?}", fuzz::run(3, false)), format!("{:?}", fuzz::run(3, false)));
}
