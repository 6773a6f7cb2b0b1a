//! What the nodes wrote down: the tasks that ran, the copies held, and the leader's facts.

use std::{
    collections::{BTreeMap, HashSet},
    io::ErrorKind,
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, de::DeserializeOwned};

/// A reading of the machine's clock, which all nodes share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct Micros(pub(super) u64);

impl Micros {
    pub(crate) fn now() -> Self {
        Self(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
    }

    pub(crate) fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
pub(super) struct TaskName {
    pub(super) stage: u64,
    pub(super) index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
pub(crate) struct FileName {
    pub(crate) stage: u64,
    pub(crate) task: u32,
    pub(crate) output: u32,
}

impl FileName {
    pub(super) fn maker(self) -> TaskName {
        TaskName { stage: self.stage, index: self.task }
    }

    pub(super) fn parse(text: &str) -> Result<Self> {
        let [stage, task, output] = text.split('.').collect::<Vec<_>>()[..] else {
            bail!("`{text}` is not a file's id");
        };
        Ok(Self { stage: stage.parse()?, task: task.parse()?, output: output.parse()? })
    }
}

#[derive(Deserialize)]
pub(super) struct AttemptName {
    pub(super) epoch: u64,
    pub(super) sequence: u64,
}

/// A program that really ran.
pub(super) struct Attempt {
    pub(super) name: String,
    pub(super) task: TaskName,
    pub(super) worker: String,
    pub(super) purpose: String,
    pub(super) succeeded: bool,
    pub(super) inputs: Vec<FileName>,
    pub(super) outputs: u32,
    pub(super) start: Micros,
    pub(super) end: Micros,
    pub(super) run_time: Duration,
}

#[derive(Deserialize)]
struct AttemptLine {
    worker: String,
    attempt: String,
    task: String,
    purpose: String,
    outcome: String,
    inputs: Vec<String>,
    output_sizes: Vec<u64>,
    start_us: Micros,
    end_us: Micros,
    run_us: u64,
}

#[derive(Deserialize)]
#[serde(tag = "fact", rename_all = "snake_case")]
pub(super) enum Fact {
    Saved {
        attempt: AttemptName,
    },
    Durable {
        file: FileName,
    },
    WorkerLost {
        name: String,
    },
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
pub(super) struct FactLine {
    pub(super) at_us: Micros,
    #[serde(flatten)]
    pub(super) fact: Fact,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Change {
    Kept,
    Dropped,
    Emptied,
}

#[derive(Deserialize)]
pub(super) struct CopyLine {
    pub(super) at_us: Micros,
    pub(super) change: Change,
    pub(super) files: Vec<String>,
}

/// All that a cluster's nodes wrote.
#[derive(Default)]
pub(crate) struct Trace {
    pub(super) attempts: Vec<Attempt>,
    /// In the order in which they became true.
    pub(super) facts: Vec<FactLine>,
    /// By worker.
    pub(super) copies: BTreeMap<String, Vec<CopyLine>>,
}

impl Trace {
    pub(crate) fn add_coordinator(&mut self, trace_file: &Path) -> Result<()> {
        self.facts.extend(lines(trace_file)?);
        self.facts.sort_by_key(|line| line.at_us);
        Ok(())
    }

    pub(crate) fn add_worker(&mut self, name: &str, trace_file: &Path) -> Result<()> {
        for line in lines::<AttemptLine>(trace_file)? {
            let inputs = line.inputs.iter().map(|input| FileName::parse(input));
            self.attempts.push(Attempt {
                task: FileName::parse(&format!("{}.0", line.task))?.maker(),
                inputs: inputs.collect::<Result<_>>()?,
                name: line.attempt,
                worker: line.worker,
                purpose: line.purpose,
                succeeded: line.outcome == "succeeded",
                outputs: line.output_sizes.len() as u32,
                start: line.start_us,
                end: line.end_us,
                run_time: Duration::from_micros(line.run_us),
            });
        }
        let copies = format!("{}.copies", trace_file.display());
        self.copies.insert(name.to_owned(), lines(copies.as_ref())?);
        Ok(())
    }

    /// The attempts whose outputs were saved, each with the place of its fact in `facts`.
    pub(super) fn saved(&self) -> Result<Vec<(usize, &Attempt)>> {
        let by_name: BTreeMap<_, _> = self.attempts.iter().map(|it| (&it.name, it)).collect();
        let mut saved = Vec::new();
        for (place, line) in self.facts.iter().enumerate() {
            if let Fact::Saved { attempt: AttemptName { epoch, sequence } } = line.fact {
                let name = format!("{epoch}-{sequence}");
                let attempt = by_name.get(&name).filter(|attempt| attempt.succeeded);
                let why = || format!("attempt {name} was saved, but no worker saw it succeed");
                saved.push((place, *attempt.with_context(why)?));
            }
        }
        Ok(saved)
    }

    /// What the workers other than `except` held at a moment.
    pub(super) fn held_at(&self, moment: Micros, except: &[String]) -> Result<HashSet<FileName>> {
        let mut all = HashSet::new();
        for (_, lines) in self.copies.iter().filter(|(worker, _)| !except.contains(worker)) {
            let mut held = HashSet::new();
            for line in lines.iter().take_while(|line| line.at_us <= moment) {
                match line.change {
                    Change::Kept => held.extend(&line.files),
                    Change::Dropped => line.files.iter().for_each(|file| _ = held.remove(file)),
                    Change::Emptied => held.clear(),
                }
            }
            for file in held {
                all.insert(FileName::parse(file)?);
            }
        }
        Ok(all)
    }
}

/// A node that never wrote has no file, and one that still runs may be in the middle of a line.
fn lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let text = match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        text => text?,
    };
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    let parsed: Result<_, _> = whole.map(serde_json::from_str).collect();
    parsed.with_context(|| format!("cannot understand {}", path.display()))
}
