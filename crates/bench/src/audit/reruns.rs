//! How many tasks were run again after a failure, and how many had to be.
//!
//! A failure's time lasts until the next failure. What is **wanted** in it is every file that a
//! client read, and the inputs of every first run that began in it and was saved. What **survived**
//! is every copy that another worker held at the instant of the failure, every file that was made
//! durable without being regrown first, and all that is made later. The **minimum** is the tasks
//! met on a walk up from the wanted files that stops at what survived, each counted once.
//!
//! So a copy that the store drops after the failure, or a task that it runs twice, is never excused.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    time::Duration,
};

use anyhow::Result;

use super::trace::{Attempt, Fact, FileName, Micros, TaskName, Trace};

/// Workers that died together.
pub(crate) struct Failure {
    pub(crate) at: Micros,
    pub(crate) workers: Vec<String>,
    /// The files that clients read, from then until the next failure.
    pub(crate) read: Vec<FileName>,
}

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Reruns {
    /// Every rebuild that started, and every first run whose result a survivor had already had.
    pub(crate) made: usize,
    pub(crate) minimum: usize,
}

impl Reruns {
    pub(crate) fn audit(trace: &Trace, failures: &[Failure]) -> Result<Self> {
        let saved: Vec<_> = trace.saved()?.into_iter().map(|(_, attempt)| attempt).collect();
        let mut reruns = Self::default();
        for (number, failure) in failures.iter().enumerate() {
            let end = failures.get(number + 1).map_or(Micros(u64::MAX), |next| next.at);
            reruns.made += made(trace, failure, &(failure.at..end));
            reruns.minimum += minimum(trace, &saved, failure, &(failure.at..end))?;
        }
        Ok(reruns)
    }

    /// With nothing that had to be rerun, it is 1 if nothing was.
    pub(crate) fn over_minimum(&self) -> f64 {
        self.made.max(usize::from(self.minimum == 0)) as f64 / self.minimum.max(1) as f64
    }
}

impl Failure {
    /// How long the leader took to give up on the last of the workers, if it gave up on all.
    pub(crate) fn detection_time(&self, trace: &Trace) -> Option<Duration> {
        let noticed = |worker: &String| {
            let mut later = trace.facts.iter().filter(|line| line.at_us >= self.at);
            later.find(|line| matches!(&line.fact, Fact::WorkerLost { name } if name == worker))
        };
        let times = self.workers.iter().map(|worker| Some(noticed(worker)?.at_us.since(self.at)));
        times.collect::<Option<Vec<_>>>()?.into_iter().max()
    }
}

fn made(trace: &Trace, failure: &Failure, time: &Range<Micros>) -> usize {
    let mut results = HashMap::new();
    for attempt in trace.attempts.iter().filter(|it| it.succeeded && it.purpose == "first") {
        if time.contains(&attempt.end) && !failure.workers.contains(&attempt.worker) {
            *results.entry(attempt.task).or_insert(0) += 1;
        }
    }
    let repeats: usize = results.values().map(|count| count - 1).sum();
    repeats + rebuilds(trace, time).count()
}

fn rebuilds<'a>(trace: &'a Trace, time: &Range<Micros>) -> impl Iterator<Item = &'a Attempt> {
    trace.attempts.iter().filter(|it| it.purpose == "rebuild" && time.contains(&it.start))
}

fn minimum(
    trace: &Trace,
    saved: &[&Attempt],
    failure: &Failure,
    time: &Range<Micros>,
) -> Result<usize> {
    let survived = survived(trace, failure, time)?;
    let is_old = |attempt: &Attempt| attempt.end <= failure.at;
    let makers: HashMap<_, _> =
        saved.iter().filter(|it| is_old(it)).map(|it| (it.task, it)).collect();
    let first_runs = saved.iter().filter(|attempt| time.contains(&attempt.start));
    let mut wanted: Vec<_> = first_runs.flat_map(|it| &it.inputs).chain(&failure.read).collect();
    let mut needed = HashSet::new();
    while let Some(file) = wanted.pop() {
        if let Some(maker) = makers.get(&file.maker())
            && !survived.contains(file)
            && needed.insert(maker.task)
        {
            wanted.extend(&maker.inputs);
        }
    }
    Ok(needed.len())
}

fn survived(trace: &Trace, failure: &Failure, time: &Range<Micros>) -> Result<HashSet<FileName>> {
    let mut regrown = HashMap::<TaskName, Micros>::new();
    for attempt in rebuilds(trace, time) {
        let first = regrown.entry(attempt.task).or_insert(attempt.end);
        *first = attempt.end.min(*first);
    }
    let mut survived = trace.held_at(failure.at, &failure.workers)?;
    for line in trace.facts.iter().take_while(|line| line.at_us < time.end) {
        if let Fact::Durable { file } = line.fact
            && regrown.get(&file.maker()).is_none_or(|&regrown| line.at_us < regrown)
        {
            survived.insert(file);
        }
    }
    Ok(survived)
}
