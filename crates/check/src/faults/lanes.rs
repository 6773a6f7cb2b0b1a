//! Tells from the nodes' traces whether the drill of unheard lanes brought its situation about. No
//! client can see that: a store that keeps its promise answers the same either way.

use std::{collections::HashMap, fs, path::Path};

use anyhow::Result;
use regrow_core::Fact;
use serde::{Deserialize, de::DeserializeOwned};

use crate::testbed::Host;

/// A line of a worker's trace.
#[derive(Deserialize)]
struct Attempt {
    worker: String,
    attempt: String,
    task: String,
    inputs: Vec<String>,
    outcome: String,
    is_follower: bool,
}

/// What some nodes trace from now on.
pub(super) struct Traces<'a> {
    dir: &'a Path,
    /// Each node's name, and how long its trace was.
    starts: HashMap<&'a str, usize>,
}

impl<'a> Traces<'a> {
    pub(super) fn from_now(dir: &'a Path, hosts: &[&'a Host]) -> Result<Self> {
        let start = |host: &&'a Host| Ok((&*host.name, read(dir, &host.name)?.len()));
        Ok(Self { dir, starts: hosts.iter().map(start).collect::<Result<_>>()? })
    }

    /// Whether one of these workers has run a follower to its end.
    pub(super) fn has_followed(&self) -> Result<bool> {
        Ok(self.lines()?.iter().flatten().any(Attempt::has_followed))
    }

    /// Whether one of these workers offered one of those `coordinators` a follower to refuse.
    pub(super) fn has_tempted(&self, coordinators: &Traces) -> Result<bool> {
        let attempts: Vec<Attempt> = self.lines()?.into_iter().flatten().collect();
        Ok(coordinators.lines()?.iter().any(|facts| is_tempted(facts, &attempts)))
    }

    /// The lines of each node. The last may be half written.
    fn lines<T: DeserializeOwned>(&self) -> Result<Vec<Vec<T>>> {
        let lines = |(name, &start): (&&str, &usize)| {
            let text = read(self.dir, name)?;
            let lines = text.get(start..).unwrap_or_default().split(|&byte| byte == b'\n');
            Ok(lines.filter_map(|line| serde_json::from_slice(line).ok()).collect())
        };
        self.starts.iter().map(lines).collect()
    }
}

fn read(dir: &Path, name: &str) -> Result<Vec<u8>> {
    match fs::read(dir.join(name).with_extension("trace")) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(Vec::new()),
        text => Ok(text?),
    }
}

impl Attempt {
    fn has_followed(&self) -> bool {
        self.is_follower && self.outcome == "succeeded"
    }
}

/// Whether a follower's worker came back after its input had been saved from another worker, and
/// before its own task was saved.
fn is_tempted(facts: &[Fact], attempts: &[Attempt]) -> bool {
    let saved = |name: &str| {
        facts.iter().enumerate().find_map(|(at, fact)| match fact {
            Fact::Saved { task, attempt, .. } if task.to_string() == name => Some((at, attempt)),
            _ => None,
        })
    };
    let is_tempting = |follower: &Attempt| {
        let (maker, _output) = follower.inputs.first()?.rsplit_once('.')?;
        let ((input_at, made_by), (task_at, _)) = (saved(maker)?, saved(&follower.task)?);
        let is_own =
            |it: &Attempt| it.worker == follower.worker && it.attempt == made_by.to_string();
        let is_return =
            |fact: &Fact| matches!(fact, Fact::WorkerJoined { name } if *name == follower.worker);
        Some(!attempts.iter().any(is_own) && facts.get(input_at..task_at)?.iter().any(is_return))
    };
    attempts.iter().any(|it| it.has_followed() && is_tempting(it) == Some(true))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use regrow_core::{StageId, TaskId};

    use super::*;

    #[test]
    fn only_a_finished_follower_that_is_back_between_the_two_saves_counts() {
        let ran = |attempt: &str, stage: u64, outcome: &str| Attempt {
            worker: "cut".into(),
            attempt: attempt.into(),
            task: format!("{stage}.0"),
            inputs: vec![format!("{}.0.0", stage - 1)],
            outcome: outcome.into(),
            is_follower: stage == 2,
        };
        let lane = |outcome| [ran("1-1", 1, "succeeded"), ran("1-2", 2, outcome)];
        let saved = |stage, attempt: &str| Fact::Saved {
            task: TaskId { stage: StageId(stage), index: 0 },
            attempt: attempt.parse().unwrap(),
            held: Duration::ZERO,
        };
        let back = || Fact::WorkerJoined { name: "cut".into() };
        let in_time = [saved(1, "1-3"), back(), saved(2, "1-4")];
        assert!(is_tempted(&in_time, &lane("succeeded")));
        assert!(!is_tempted(&in_time, &lane("aborted")));
        for facts in [
            [saved(1, "1-3"), saved(2, "1-4"), back()],
            [back(), saved(1, "1-3"), saved(2, "1-4")],
            [saved(1, "1-1"), back(), saved(2, "1-2")],
        ] {
            assert!(!is_tempted(&facts, &lane("succeeded")));
        }
    }
}
