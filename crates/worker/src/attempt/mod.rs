//! An attempt from its arrival to its result: memory, then inputs and program, then a slot.
//!
//! Only the last step needs a slot, so the next attempt gets ready while the current one runs.

mod command;
mod execute;
mod folders;
mod programs;
mod runtimes;
mod slots;
mod trace;
mod watch;
mod workspace;

use std::{
    fmt::Display,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Context;
use futures::{FutureExt, future::OptionFuture};
use regrow_core::{AttemptResult, Outcome, TaskSpec};
use tokio_util::sync::CancellationToken;

use self::{
    execute::Ready,
    programs::Programs,
    runtimes::Runtimes,
    slots::{Slots, Turn},
    trace::{Timings, Trace},
    watch::Claim,
};
use crate::{
    Config,
    fetch::Needs,
    memory::{FileCopy, Ticket},
    worker::Worker,
};

/// For the leader to make room for an attempt that has not started.
const ADMISSION_PATIENCE: Duration = Duration::from_secs(10);
/// Far more attempts than a leader has reason to send ahead.
const WAITING_MAX: usize = 1024;

/// What all attempts share.
pub(crate) struct Attempts {
    slots: Arc<Slots>,
    programs: Programs,
    runtimes: Runtimes,
    /// Whether this host has all that the sandbox needs to make a task repeatable.
    can_pin: bool,
    trace: Option<Trace>,
}

impl Attempts {
    pub(crate) fn new(config: &Config, can_pin: bool) -> anyhow::Result<Self> {
        let open = |path| Trace::open(path).with_context(|| format!("cannot open {path:?}"));
        Ok(Self {
            slots: Slots::new(config.slots),
            programs: Programs::new(config.dir.join("programs"))?,
            runtimes: Runtimes::new(config.dir.join("runtimes"))?,
            can_pin,
            trace: config.trace_file.as_deref().map(open).transpose()?,
        })
    }

    /// To be called after attempts have been settled. Those that are not waiting end by themselves.
    pub(crate) fn withdraw_settled(&self) {
        self.slots.withdraw_settled();
    }
}

/// Starts an attempt, or has it start when the one that it follows has succeeded.
pub(crate) fn start(worker: &Arc<Worker>, spec: TaskSpec) {
    let Some(settled) = worker.holdings.begin(spec.attempt) else { return };
    let (spec, arrived) = (Arc::new(spec), Instant::now());
    let mut attempt = Attempt { worker: worker.clone(), spec, settled, arrived };
    let slots = worker.config.slots as usize;
    if slots == 0 || worker.holdings.attempts_running() > slots + WAITING_MAX {
        return attempt.abort("the worker has no slot for it");
    }
    let Some(follows) = attempt.spec.follows else {
        worker.data.spawn(attempt.join_line());
        return;
    };
    let outputs = worker.holdings.await_outputs(follows.attempt);
    worker.data.spawn(async move {
        let Some(outputs) = attempt.settled.run_until_cancelled(outputs).await else { return };
        if outputs.is_empty() {
            return attempt.abort("the attempt that it follows did not succeed");
        }
        Arc::make_mut(&mut attempt.spec).follow(outputs);
        attempt.join_line().await;
    });
}

#[derive(Clone)]
struct Attempt {
    worker: Arc<Worker>,
    spec: Arc<TaskSpec>,
    settled: CancellationToken,
    arrived: Instant,
}

impl Attempt {
    /// Takes its places in line and holds on to its local inputs before it returns, so that later
    /// commands can neither overtake it nor drop those inputs from under it.
    fn join_line(self) -> impl Future<Output = ()> {
        let needs = Needs::gather(&self.worker, self.spec.inputs.iter().flatten());
        let (ticket, turn) = (self.worker.room.ticket(), self.worker.attempts.slots.next_turn());
        self.run(needs, ticket, turn)
    }

    fn abort(&self, why: &str) {
        self.finish(aborted(why), Vec::new(), Timings::default());
    }

    async fn run(self, needs: Needs, ticket: Ticket, turn: Turn) {
        match self.settled.run_until_cancelled(self.prepare(needs, ticket)).await {
            Some(Ok(ready)) => self.worker.attempts.slots.submit(ready, turn).await,
            Some(Err(outcome)) => self.finish(outcome, Vec::new(), Timings::default()),
            None => {}
        }
    }

    async fn prepare(&self, needs: Needs, ticket: Ticket) -> Result<Ready, Outcome> {
        let Self { worker, spec, .. } = self;
        if spec.runtime.is_some() && !worker.attempts.can_pin {
            return Err(aborted(format!(
                "{} cannot pin tasks, so it reruns none",
                worker.config.name
            )));
        }
        let (memory, inputs_size) = (worker.room.memory, needs.footprint());
        if inputs_size > memory {
            let why = format!("its inputs take {inputs_size}, and the worker has only {memory}");
            return Err(aborted(why));
        }
        let ceiling = memory.saturating_sub(inputs_size);
        let estimate = spec.output_estimate.min(ceiling);
        let reserved = ticket.reserve(ADMISSION_PATIENCE, || estimate + needs.absent()).await;
        let mut for_inputs = reserved.map_err(aborted)?;
        let claim = Claim { reservation: for_inputs.split(estimate), estimate, ceiling };

        let fetching = Instant::now();
        let restore = |manifest| worker.attempts.runtimes.restore(&worker.client, manifest);
        let ((), program, runtime) = tokio::try_join!(
            needs.fetch(worker, for_inputs),
            worker.attempts.programs.get(&worker.client, &spec.recipe.bundle),
            OptionFuture::from(spec.runtime.map(restore)).map(Option::transpose),
        )?;
        let timings = Timings { fetching: fetching.elapsed(), ..Timings::default() };
        Ok(Ready {
            attempt: self.clone(),
            claim,
            inputs: needs,
            program,
            runtime,
            tried: None,
            timings,
        })
    }

    fn finish(&self, outcome: Outcome, outputs: Vec<Arc<FileCopy>>, timings: Timings) {
        let Self { worker, spec, .. } = self;
        // Traced first, so that no run that the leader has heard of is missing from the trace.
        if let Some(trace) = &worker.attempts.trace {
            trace.record(&worker.config.name, spec, &outcome, timings);
        }
        worker.activity.on_attempt_end(&outcome);
        // The leader stops attempts all the time, and a line for each would fill the disk.
        if !matches!(outcome, Outcome::Succeeded(_)) && !self.settled.is_cancelled() {
            tracing::info!(task = %spec.attempt.task, ?outcome, "an attempt did not succeed");
        }
        worker.holdings.finish(AttemptResult { attempt: spec.attempt, outcome }, outputs);
    }
}

fn aborted(why: impl Display) -> Outcome {
    Outcome::Aborted { why: why.to_string() }
}
