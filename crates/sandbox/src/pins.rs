//! Pins: the values that stand in for everything a program could observe beside its inputs.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// Two runs with equal pins, inputs, program and runtime give equal bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pins {
    seed: u64,
    changed: BTreeSet<Cause>,
}

/// Something that is pinned, and that a deterministic program's output does not depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    /// The date, elapsed time, and the times of files that the task made.
    Clock,
    /// Random numbers from the system.
    Randomness,
    /// Where things are in memory.
    Addresses,
    /// Process ids, the host's name and inode numbers.
    Identity,
    /// The order in which a folder is listed.
    DirectoryOrder,
    /// The order in which threads and processes run.
    Schedule,
}

impl Pins {
    /// The pins of a task. Its seed is all that has to be recorded.
    pub fn new(seed: u64) -> Self {
        Self { seed, changed: BTreeSet::new() }
    }

    /// These pins with other values for `causes`. Only for trials: changed addresses do not repeat.
    pub fn changing(&self, causes: &[Cause]) -> Self {
        Self { seed: self.seed, changed: causes.iter().copied().collect() }
    }

    pub(crate) fn changes(&self, cause: Cause) -> bool {
        self.changed.contains(&cause)
    }

    pub(crate) fn seed(&self) -> u64 {
        if self.changes(Cause::Randomness) { !self.seed } else { self.seed }
    }
}
