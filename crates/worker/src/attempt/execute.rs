//! The blocking part of an attempt: running its program in a slot, and digesting what it wrote.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use regrow_core::{ByteCount, Content, ContentHash, Outcome, Purpose, Success};
use regrow_sandbox::{Exit, Limit, Pins, Refusal, RuntimeUse, Sandbox, Spec, Status};

use super::{
    Attempt, aborted, command,
    folders::Folder,
    trace::Timings,
    watch::{Claim, Watch},
    workspace::{Outputs, Workspace},
};
use crate::{fetch::Needs, memory::FileCopy, worker::Worker};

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
    pub(super) program: Option<Arc<Folder>>,
    /// For a rerun: what the first run saw of its runtime.
    pub(super) runtime: Option<Arc<Folder>>,
    /// What a trial's runs wrote, which its last run must write too.
    pub(super) tried: Option<Vec<Content>>,
    pub(super) timings: Timings,
}

/// One successful run of a program.
pub(super) struct Run {
    outputs: Outputs,
    run_time: Duration,
    runtime: RuntimeUse,
}

impl Slot {
    fn start(worker: &Worker) -> Result<Self, Outcome> {
        let config = &worker.config;
        let secrets = [&config.token_file, &config.dir].into_iter();
        let key = config.tls.as_ref().map(|dir| dir.join(regrow_proto::tls::KEY_FILE));
        let secrets = secrets.chain(&config.durable.secret_key_file).cloned().chain(key).collect();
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
        let Run { outputs, run_time, runtime } = run;
        let copies = self.digest(outputs)?;
        let outputs = contents(&copies);
        if let Some(expected) = self.tried.take()
            && expected != outputs
        {
            return Err(Outcome::Refused { why: Refusal::NotRepeatable.to_string() });
        }
        let (waited, repeatable) = (self.timings.waiting, self.pins().is_some());
        let runtime = self.keep_runtime(runtime)?;
        let unsaved_inputs = self.attempt.spec.unsaved_inputs();
        Ok((Success { outputs, waited, run_time, runtime, repeatable, unsaved_inputs }, copies))
    }

    fn digest(&mut self, outputs: Outputs) -> Result<Vec<Arc<FileCopy>>, Outcome> {
        self.watch().admit(&outputs)?;
        let hashing = Instant::now();
        let copies = FileCopy::adopt_all(outputs.files).map_err(aborted)?;
        self.timings.hashing = hashing.elapsed();
        Ok(copies)
    }

    fn keep_runtime(&self, seen: RuntimeUse) -> Result<Option<ContentHash>, Outcome> {
        let Attempt { worker, spec, settled, .. } = &self.attempt;
        if spec.runtime.is_some() || self.pins().is_none() {
            return Ok(spec.runtime);
        }
        let keep = worker.attempts.runtimes.keep(&worker.client, worker.holdings.cluster(), seen);
        let kept = worker.data.block_on(settled.run_until_cancelled(keep));
        kept.unwrap_or_else(|| Err(aborted("it was settled"))).map(Some)
    }

    /// None for a run whose outputs will have to be durable before they are saved.
    fn pins(&self) -> Option<Pins> {
        let Attempt { worker, spec, .. } = &self.attempt;
        (worker.attempts.can_pin && !spec.recipe.no_lineage).then(|| Pins::new(spec.seed.0))
    }

    fn run(&mut self, slot: &mut Slot) -> Result<Run, Outcome> {
        slot.workspace.link_inputs(&self.attempt.spec.inputs, &self.inputs).map_err(aborted)?;
        let launch = self.launch(&slot.workspace);
        if let (Purpose::Trial, Some(pins)) = (self.attempt.spec.attempt.purpose, &launch.pins) {
            self.tried = Some(self.try_recipe(slot, &launch, pins)?);
        }
        self.run_to_exit(slot, &launch).and_then(|exit| self.collect(slot, exit))
    }

    /// Runs the task with its own pins and with changed ones, and gives what it wrote each time.
    /// No outputs are kept, so a trial needs no more memory than a run. The run that follows is the
    /// one that counts, and shows whether the same pins give the same bytes.
    fn try_recipe(
        &mut self,
        slot: &mut Slot,
        launch: &Spec,
        pins: &Pins,
    ) -> Result<Vec<Content>, Outcome> {
        let first = self.run_to_exit(slot, launch).and_then(|exit| self.written(slot, exit))?;
        let rerun = |pins: &Pins| {
            // Another schedule is slower and may need more at once, which says nothing of the output.
            let mut launch = launch.clone();
            (launch.pins, launch.limits) = (Some(pins.clone()), launch.limits.loosened());
            let exit = self.run_to_exit(slot, &launch)?;
            let is_over_a_limit =
                matches!(exit.status, Status::Limit(Limit::Time | Limit::Heap | Limit::Processes));
            match self.written(slot, exit) {
                Err(Outcome::Failed { .. }) if !is_over_a_limit => Ok(None),
                written => written.map(Some),
            }
        };
        match regrow_sandbox::trial(pins, &Some(first.clone()), rerun)? {
            None => Ok(first),
            Some(refusal) => Err(Outcome::Refused { why: refusal.to_string() }),
        }
    }

    /// What one of a trial's runs wrote. The slot is left ready for the next.
    fn written(&mut self, slot: &Slot, exit: Exit) -> Result<Vec<Content>, Outcome> {
        let written = self.collect(slot, exit).and_then(|run| self.digest(run.outputs));
        slot.workspace.clear_written().map_err(aborted)?;
        written.map(|copies| contents(&copies))
    }

    fn launch(&self, workspace: &Workspace) -> Spec {
        let Workspace { inputs, outputs, scratch, .. } = workspace;
        let mut launch = Spec::new(command::expand(&self.attempt.spec), inputs, outputs, scratch);
        launch.environment = self.attempt.spec.recipe.environment.clone();
        launch.program = self.program.as_ref().map(|program| program.path.clone());
        launch.restored_runtime = self.runtime.as_ref().map(|runtime| runtime.path.clone());
        launch.pins = self.pins();
        launch.runtime = self.attempt.spec.recipe.runtime.iter().map(PathBuf::from).collect();
        launch.limits = self.attempt.spec.limits;
        // Only the first of a trial's runs has the reservation.
        let is_trial = self.attempt.spec.attempt.purpose == Purpose::Trial;
        launch.room = Some(if is_trial { ByteCount::ZERO } else { self.claim.estimate });
        launch
    }

    fn run_to_exit(&mut self, slot: &mut Slot, launch: &Spec) -> Result<Exit, Outcome> {
        let start = SystemTime::now();
        self.timings.waiting = self.attempt.arrived.elapsed();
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
        Ok(exit)
    }

    fn collect(&self, slot: &Slot, exit: Exit) -> Result<Run, Outcome> {
        let outputs = if exit.status.is_success() {
            slot.workspace
                .take_outputs(&self.attempt.worker.tmpfs, self.attempt.spec.outputs)
                .map_err(aborted)?
        } else {
            Err(format!("the program {}", exit.status))
        };
        match outputs {
            Ok(outputs) => Ok(Run { outputs, run_time: exit.run_time, runtime: exit.runtime }),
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

fn contents(copies: &[Arc<FileCopy>]) -> Vec<Content> {
    copies.iter().map(|copy| copy.digests.content()).collect()
}
