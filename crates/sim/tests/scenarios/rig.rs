//! What the stories have in common.

use std::time::Duration;

use regrow_core::{
    ByteCount, InputSource, InputSpec, JobState, Mapping, Naming, RecipeRef, Request, StageSpec,
};
use regrow_sim::{Behaviour, Config, Work, WorkerId, World, input, policies::GateOnly, stage};

pub(crate) const SECOND: Duration = Duration::from_secs(1);
pub(crate) const MIB: ByteCount = ByteCount::mib(1);
pub(crate) const WORK: Work = Work::even(SECOND, MIB);

/// Makes no checkpoint that the gate does not force, so that a story knows what is durable.
pub(crate) fn without_cuts() -> Config {
    Config { policy: || Box::new(GateOnly), ..Config::default() }
}

/// A chain of one-to-one stages, whose last outputs are kept in `folder`.
pub(crate) fn chain(length: usize, tasks: u32, folder: &str) -> Vec<StageSpec> {
    let link = |index: usize| {
        let before = index.checked_sub(1).map(|at| input(&format!("s{at}"), Mapping::OneToOne));
        stage(&format!("s{index}"), tasks, WORK, Vec::from_iter(before))
    };
    let mut stages: Vec<_> = (0..length).map(link).collect();
    stages[length - 1].naming = Naming::Folder(folder.into());
    stages
}

/// Four tasks that all read the same four, with their outputs kept in `folder`.
pub(crate) fn shuffle(folder: &str) -> Vec<StageSpec> {
    let map = StageSpec { outputs: 4, ..stage("map", 4, WORK, vec![]) };
    vec![map, kept_in(folder, stage("reduce", 4, WORK, vec![input("map", Mapping::Shuffle)]))]
}

pub(crate) fn behaving(behaviour: Behaviour, stage: StageSpec) -> StageSpec {
    StageSpec { recipe: RecipeRef::Inline(behaviour.recipe()), ..stage }
}

pub(crate) fn part(folder: &str, task: u32) -> String {
    format!("{folder}/part-{task:05}")
}

/// Asks for a file, and does not wait for it.
pub(crate) fn start_reading(world: &mut World, path: &str) {
    world.send(Request::Open { path: path.parse().unwrap(), wait: Request::WAIT_MAX });
}

/// The one worker that has a file.
pub(crate) fn holder(world: &mut World, path: &str) -> WorkerId {
    let file = world.stat(path).unwrap().id;
    let [holder] = world.holders(file)[..] else { panic!("{path} does not have one copy") };
    holder
}

pub(crate) fn rebuilds(world: &World) -> usize {
    world.history().rebuilds.len()
}

pub(crate) fn stored(path: &str) -> InputSpec {
    let source = InputSource::Files(vec![path.parse().unwrap()]);
    InputSpec { source, mapping: Mapping::Broadcast }
}

pub(crate) fn kept_in(folder: &str, stage: StageSpec) -> StageSpec {
    StageSpec { naming: Naming::Folder(folder.into()), ..stage }
}

pub(crate) fn run(world: &mut World, stages: Vec<StageSpec>) {
    let job = world.submit(stages);
    assert_eq!(world.await_job(job).state, JobState::Succeeded);
}

pub(crate) fn lose_all_memory(world: &mut World) {
    world.worker_ids().for_each(|worker| world.restart(worker));
    world.pass(SECOND);
}
