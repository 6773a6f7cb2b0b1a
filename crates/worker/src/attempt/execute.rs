//! The blocking part of an attempt: running its program in a slot, and digesting what it wrote.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use regrow_core::{CHUNK_SIZE, Outcome, Success};
use regrow_sandbox::{Sandbox, Spec};

use super::{
    Attempt, aborted, command,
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
    pub(super) attempt: Attempt,
    pub(super) claim: Claim,
    pub(super) inputs: Needs,
    pub(super) program: Option<Arc<Program>>,
    pub(super) timings: Timings,
}

/// One successful run of a program.
pub(super) struct Run {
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
    pub(super) fn is_settled(&self) -> bool {
        self.attempt.settled.is_cancelled()
    }

    /// All that needs a slot. The slot is started if it is `None`, and is left empty for the next.
    pub(super) fn run_in(&mut self, slot: &mut Option<Slot>) -> Result<Run, Outcome> {
        self.timings.waiting = self.attempt.arrived.elapsed();
        surviving_panics(|| {
            let mut taken = slot.take().map_or_else(|| Slot::start(&self.attempt.worker), Ok)?;
            let run = self.run(&mut taken);
            match taken.workspace.clear() {
                Ok(()) => *slot = Some(taken),
                Err(error) => tracing::warn!(%error, "cannot empty a slot, so it is made anew"),
            }
            run
        })
    }

    /// All that needs none: digesting the outputs, and reporting.
    pub(super) fn conclude(mut self, run: Result<Run, Outcome>) {
        self.inputs = Needs::default();
        let (outcome, copies) = match surviving_panics(|| self.seal(run?)) {
            Ok((success, copies)) => (Outcome::Succeeded(success), copies),
            Err(outcome) => (outcome, Vec::new()),
        };
        // The leader counts on the reservation being over when it hears the result.
        drop(self.claim);
        self.attempt.finish(outcome, copies, self.timings);
    }

    fn seal(&mut self, run: Run) -> Result<(Success, Vec<Arc<FileCopy>>), Outcome> {
        let Run { outputs, run_time } = run;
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
        slot.workspace.link_inputs(&self.attempt.spec.inputs, &self.inputs).map_err(aborted)?;
        let launch = self.launch(&slot.workspace);
        self.run_once(slot, &launch)
    }

    fn launch(&self, workspace: &Workspace) -> Spec {
        let Workspace { inputs, outputs, scratch, .. } = workspace;
        let mut launch = Spec::new(command::expand(&self.attempt.spec), inputs, outputs, scratch);
        launch.environment = self.attempt.spec.recipe.environment.clone();
        launch.program = self.program.as_ref().map(|program| program.folder.clone());
        launch.runtime = self.attempt.spec.recipe.runtime.iter().map(PathBuf::from).collect();
        launch.limits = self.attempt.spec.limits;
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
            slot.workspace
                .take_outputs(&self.attempt.worker.tmpfs, self.attempt.spec.outputs)
                .map_err(aborted)?
        } else {
            Err(format!("the program {}", exit.status))
        };
        match outputs {
            Ok(outputs) => Ok(Run { outputs, run_time: exit.run_time }),
            Err(why) => Err(Outcome::Failed { why, stderr: exit.stderr }),
        }
    }

    fn watch(&mut self) -> Watch<'_> {
        Watch {
            worker: &self.attempt.worker,
            claim: &mut self.claim,
            settled: &self.attempt.settled,
        }
    }
}

/// A bug must cost one attempt, and not a slot and a leader that waits for ever.
fn surviving_panics<T>(step: impl FnOnce() -> Result<T, Outcome>) -> Result<T, Outcome> {
    let panicked = |_| aborted("the worker hit a bug; its log has the details");
    catch_unwind(AssertUnwindSafe(step)).map_err(panicked)?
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
