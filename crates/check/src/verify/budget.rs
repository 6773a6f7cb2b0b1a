//! Audits the budget without asking the store: works out each task's exposure at the moment it was
//! saved, from the run times and inputs in the workers' traces and the facts in the coordinators'.
//!
//! The result is a lower bound, so it never accuses wrongly. A leader that dies may take its last
//! facts with it, so whatever was saved before a worker last joined is taken for durable: every
//! leader's term starts with that. And each stage is taken to be as wide as the settings allow.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io::{BufRead, BufReader},
    path::Path,
};

use anyhow::Result;
use regrow_core::{Fact, FileId, Settings, StageId, TaskId};
use serde::{Deserialize, Serialize};

use crate::history::{Promise, Violation};

/// What the traces showed.
#[derive(Debug, Default, Serialize)]
pub struct Audit {
    tasks_audited: u64,
    tasks_held: u64,
    /// Saved from an attempt that was sent before its input was written.
    tasks_followed: u64,
    tasks_rebuilt: u64,
    worst_exposure_over_budget: f64,
}

/// A line of a worker's trace.
#[derive(Deserialize)]
struct Attempt {
    attempt: String,
    inputs: Vec<String>,
    output_sizes: Vec<u64>,
    run_us: u64,
    #[serde(default)]
    is_follower: bool,
}

/// What one leader is known to have done since a worker last joined it.
#[derive(Default)]
struct Stretch<'a> {
    saved: HashMap<TaskId, &'a Attempt>,
    durable: HashSet<FileId>,
}

pub(super) fn audit(dir: &Path, settings: &Settings, found: &mut Vec<Violation>) -> Result<Audit> {
    let (mut attempts, mut leaders) = (HashMap::new(), Vec::new());
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.extension().is_none_or(|extension| extension != "trace") {
            continue;
        }
        let mut facts = Vec::new();
        for line in BufReader::new(File::open(path)?).lines() {
            let line = line?;
            if let Ok(attempt) = serde_json::from_str::<Attempt>(&line) {
                attempts.insert(attempt.attempt.clone(), attempt);
            } else {
                // A line that a kill cut short is a gap, like a change of leader.
                let gap = Fact::WorkerJoined { name: String::new() };
                facts.push(serde_json::from_str(&line).unwrap_or(gap));
            }
        }
        leaders.push(facts);
    }
    let mut audit = Audit::default();
    for facts in &leaders {
        for stretch in facts.split(|fact| matches!(fact, Fact::WorkerJoined { .. })) {
            audit.replay(stretch, &attempts, settings, found);
        }
    }
    Ok(audit)
}

impl Audit {
    fn replay(
        &mut self,
        facts: &[Fact],
        attempts: &HashMap<String, Attempt>,
        settings: &Settings,
        found: &mut Vec<Violation>,
    ) {
        let mut stretch = Stretch::default();
        let durable = |fact: &Fact| match fact {
            Fact::Durable { file } => Some(*file),
            _ => None,
        };
        for (index, fact) in facts.iter().enumerate() {
            stretch.durable.extend(durable(fact));
            self.tasks_rebuilt += u64::from(matches!(fact, Fact::Rebuilt { .. }));
            let Fact::Saved { task, attempt, held } = fact else { continue };
            let Some(attempt) = attempts.get(&attempt.to_string()) else { continue };
            stretch.saved.insert(*task, attempt);
            // A task that waited for its own checkpoints becomes durable as it is saved.
            let next = facts[index + 1..].iter().map_while(durable);
            stretch.durable.extend(next.filter(|file| file.maker() == *task));
            let outputs = (0..attempt.output_sizes.len() as u32).map(|output| task.output(output));
            let exposure_us = stretch.exposure_us(outputs.collect(), settings.budget_slots);
            let share = exposure_us as f64 / settings.budget.as_micros() as f64;
            self.tasks_audited += 1;
            self.tasks_held += u64::from(!held.is_zero());
            self.tasks_followed += u64::from(attempt.is_follower);
            self.worst_exposure_over_budget = self.worst_exposure_over_budget.max(share);
            if share > 1.0 {
                let what = format!("task {task} was saved with an exposure of {exposure_us} us");
                found.push(Promise::Budget.broken(what));
            }
        }
    }
}

impl Stretch<'_> {
    fn exposure_us(&self, mut needed: Vec<FileId>, width: u32) -> u64 {
        let mut met = HashSet::new();
        let mut stages: HashMap<StageId, (u64, u64)> = HashMap::new();
        while let Some(file) = needed.pop() {
            let Some(attempt) = self.saved.get(&file.maker()) else { continue };
            if !self.durable.contains(&file) && met.insert(file.maker()) {
                let (longest, sum) = stages.entry(file.stage).or_default();
                (*longest, *sum) = (attempt.run_us.max(*longest), *sum + attempt.run_us);
                needed.extend(attempt.inputs.iter().filter_map(|input| parse_file(input)));
            }
        }
        stages.values().map(|&(longest, sum)| longest.max(sum / u64::from(width))).sum()
    }
}

fn parse_file(text: &str) -> Option<FileId> {
    let (stage, rest) = text.split_once('.')?;
    let (task, output) = rest.split_once('.')?;
    Some(FileId {
        stage: stage.parse().ok()?,
        task: task.parse().ok()?,
        output: output.parse().ok()?,
    })
}
