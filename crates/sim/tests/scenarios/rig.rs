//! What the stories have in common.

#![expect(clippy::unwrap_used, reason = "this is a test")]

use std::time::Duration;

use regrow_core::{
    ByteCount, InputSource, InputSpec, JobState, Mapping, Naming, StageSpec,
    policy::{Choice, CutPolicy, Link, Pipeline},
};
use regrow_sim::{Config, Work, World};

pub(crate) const SECOND: Duration = Duration::from_secs(1);
pub(crate) const MIB: ByteCount = ByteCount::mib(1);
pub(crate) const WORK: Work = Work { time: SECOND, bytes: MIB, spread: 0.0 };

/// Makes no checkpoint that the gate does not force, so that a story knows what is durable.
struct Never;

impl CutPolicy for Never {
    fn choose(&self, _: &Pipeline, _: &Link) -> Option<Choice> {
        None
    }

    fn uses_spare_bandwidth(&self) -> bool {
        false
    }
}

pub(crate) fn without_cuts() -> Config {
    Config { policy: || Box::new(Never), ..Config::default() }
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
