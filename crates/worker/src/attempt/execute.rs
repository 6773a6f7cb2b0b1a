//! The blocking part of an attempt: running its program in a slot, and digesting what it wrote.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use regrow_core::{CHUNK_SIZE, Outcome, Success, TaskSpec};
use regrow_sandbox::{Sandbox, Spec};
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;

use super::{
    aborted, command,
    programs::Program,
    trace::Timings,
    watch::{Claim, Watch},
    workspace::{Outputs, Workspace},
};
use crate::{
    fetch::Needs,
    memory::{Draft, FileCopy},
    worker::Worker,
};

/// What a slot keeps from one task to the next. It is made when the slot is first used.
pub(super) struct Slot {
    sandbox: Sandbox,
    workspace: Workspace,
}

/// An attempt that has its memory, its inputs and its program.
pub(super) struct Ready {
    pub(super) worker: Arc<Worker>,
    pub(super) spec: Arc<TaskSpec>,
    pub(super) settled: CancellationToken,
    pub(super) claim: Claim,
    pub(super) inputs: Needs,
    pub(super) program: Option<Arc<Program>>,
    pub(super) timings: Timings,
}

/// One successful run of a program.
struct Run {
    outputs: Outputs,
    run_time: Duration,
}

impl Slot {
    fn start(worker: &Worker) -> Result<Self, Outcome> {
        let config = &worker.config;
        let secrets = [&config.token_file, &config.dir].into_iter();
        let secrets = secrets.chain(&config.durable.secret_key_file).cloned().collect();
        let sandbox = regrow_sandbox::Config { runtime: config.runtime.clone(), secrets };
        Ok(Self {
            sandbox: Sandbox::start(sandbox).map_err(aborted)?,
            workspace: Workspace::create(&worker.tmpfs).map_err(aborted)?,
        })
    }
}

impl Ready {
    /// Gives up the slot as soon as the program has ended, so that the next one runs meanwhile.
    pub(super) fn execute(
        &mut self,
        permit: OwnedSemaphorePermit,
    ) -> Result<(Success, Vec<Arc<FileCopy>>), Outcome> {
        let idle = self.worker.attempts.idle_slots.lock().pop();
        let mut slot = idle.map_or_else(|| Slot::start(&self.worker), Ok)?;
        let run = self.run(&mut slot);
        self.inputs = Needs::default();
        match slot.workspace.clear() {
            Ok(()) => self.worker.attempts.idle_slots.lock().push(slot),
            Err(error) => tracing::warn!(%error, "cannot empty a slot, so it is made anew"),
        }
        drop(permit);

        let Run { outputs, run_time } = run?;
        self.watch().admit(&outputs)?;
        let hashing = Instant::now();
        let copies = digest(outputs).map_err(aborted)?;
        self.timings.hashing = hashing.elapsed();
        let outputs = copies.iter().map(|copy| copy.digests.content()).collect();
        let waited = self.timings.waiting;
        Ok((Success { outputs, waited, run_time, runtime: None, repeatable: true }, copies))
    }

    /// Does whatever the attempt's purpose calls for in its slot. As yet that is one run, unpinned,
    /// for every purpose.
    fn run(&mut self, slot: &mut Slot) -> Result<Run, Outcome> {
        slot.workspace.link_inputs(&self.spec.inputs, &self.inputs).map_err(aborted)?;
        let launch = self.launch(&slot.workspace);
        self.run_once(slot, &launch)
    }

    fn launch(&self, workspace: &Workspace) -> Spec {
        let Workspace { inputs, outputs, scratch, .. } = workspace;
        let mut launch = Spec::new(command::expand(&self.spec), inputs, outputs, scratch);
        launch.environment = self.spec.recipe.environment.clone();
        launch.program = self.program.as_ref().map(|program| program.folder.clone());
        launch.runtime = self.spec.recipe.runtime.iter().map(PathBuf::from).collect();
        launch.limits = self.spec.limits;
        launch
    }

    fn run_once(&mut self, slot: &mut Slot, launch: &Spec) -> Result<Run, Outcome> {
        let start = self.timings.ran.map_or_else(SystemTime::now, |(start, _)| start);
        let task = slot.sandbox.spawn(launch).map_err(|error| match error {
            regrow_sandbox::Error::RuntimeNotAllowed(_) => {
                Outcome::Failed { why: error.to_string(), stderr: String::new() }
            }
            _ => aborted(error),
        })?;
        let exit = self.watch().until_exit(task, &slot.workspace);
        self.timings.ran = Some((start, SystemTime::now()));
        let exit = exit?;
        self.timings.run_time = exit.run_time;
        let outputs = if exit.status.is_success() {
            slot.workspace.take_outputs(&self.worker.tmpfs, self.spec.outputs).map_err(aborted)?
        } else {
            Err(format!("the program {}", exit.status))
        };
        match outputs {
            Ok(outputs) => Ok(Run { outputs, run_time: exit.run_time }),
            Err(why) => Err(Outcome::Failed { why, stderr: exit.stderr }),
        }
    }

    fn watch(&mut self) -> Watch<'_> {
        Watch { worker: &self.worker, claim: &mut self.claim, settled: &self.settled }
    }
}

fn digest(outputs: Outputs) -> std::io::Result<Vec<Arc<FileCopy>>> {
    let mut chunk = vec![0; outputs.footprint.0.min(CHUNK_SIZE as u64) as usize];
    let seal = |entry| {
        let mut draft = Draft::adopt(entry)?;
        let digests = draft.digest(&mut chunk)?;
        draft.seal(Arc::new(digests))
    };
    outputs.files.into_iter().map(seal).collect()
}
