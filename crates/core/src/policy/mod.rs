//! The seam for choosing checkpoints. The gate keeps the budget whatever a policy does; a policy
//! decides only how often the gate has to close, and how many bytes cross the link.

mod cheapest;

use std::time::Duration;

use self::cheapest::CheapestCut;
use crate::{ByteCount, ByteRate};

/// Chooses which cut of a pipeline to save, and when.
pub trait CutPolicy {
    /// Called whenever a stage of the pipeline finishes or its last cut has been saved, and again
    /// just before an upload starts. If the gate is holding a task and nothing is chosen as due,
    /// that task's own outputs are saved instead.
    fn choose(&self, pipeline: &Pipeline, link: &Link) -> Option<Choice>;

    /// Whether bandwidth that no cut needs goes to long-lived files, to free their lineage.
    fn uses_spare_bandwidth(&self) -> bool {
        true
    }
}

/// A running job, as far as choosing a cut is concerned.
#[derive(Clone, Debug)]
pub struct Pipeline {
    /// The cluster's budget.
    pub budget: Duration,
    /// The charges of all that the job's end would need and has been saved but not made durable.
    pub exposure: Duration,
    /// A guess at the charges of the stages that are still to come.
    pub remaining: Duration,
    /// A guess at the charge of one of those stages.
    pub stage_charge: Duration,
    /// Whether the gate is holding one of the job's tasks.
    pub is_held: bool,
    /// The cuts that could be saved now, oldest first. Never empty.
    pub cuts: Vec<Cut>,
}

/// A set of files, all in memory, whose checkpoints would lower a pipeline's exposure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cut {
    /// How much there is to upload.
    pub bytes: ByteCount,
    /// By how much the exposure would fall.
    pub relief: Duration,
}

/// The link to durable storage.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    /// What it has been seen to absorb.
    pub rate: ByteRate,
    /// Bytes that are being uploaded, or are due for other pipelines.
    pub backlog: ByteCount,
    /// Bytes of the cuts that other pipelines have chosen, and that are not due yet.
    pub planned: ByteCount,
}

/// A policy's choice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Choice {
    /// An index into [`Pipeline::cuts`].
    pub cut: usize,
    /// Whether to save it as soon as the link has room. If not, it is only kept in memory.
    pub is_due: bool,
}

/// The policy that the product runs with. Those that it beat are in `regrow-sim`.
pub fn shipped() -> Box<dyn CutPolicy> {
    Box::new(CheapestCut)
}
