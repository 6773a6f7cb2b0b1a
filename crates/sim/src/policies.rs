//! The policies for choosing checkpoints that are not shipped, kept so that they can be
//! measured again.

use regrow_core::policy::{Choice, Cut, CutPolicy, Link, Pipeline};

/// Whenever the link has room, save the oldest files that are still in memory.
pub struct OldestFirst;

impl CutPolicy for OldestFirst {
    fn choose(&self, _: &Pipeline, _: &Link) -> Option<Choice> {
        Some(Choice { cut: 0, is_due: true })
    }
}

/// Tachyon's Edge: whenever the link has room, save the newest files.
pub struct Edge;

impl CutPolicy for Edge {
    fn choose(&self, pipeline: &Pipeline, _: &Link) -> Option<Choice> {
        Some(Choice { cut: pipeline.cuts.len() - 1, is_due: true })
    }
}

/// The shipped choice of cut, but always at four fifths of the budget.
pub struct FixedLead;

impl CutPolicy for FixedLead {
    fn choose(&self, pipeline: &Pipeline, _: &Link) -> Option<Choice> {
        let Pipeline { budget, exposure, remaining, is_held, .. } = *pipeline;
        let price = |cut: &Cut| cut.bytes.0 as f64 / cut.relief.as_secs_f64().max(1e-9);
        let cuts = pipeline.cuts.iter().map(price).enumerate().rev();
        let (cut, _) = cuts.min_by(|(_, one), (_, other)| one.total_cmp(other))?;
        let is_near = exposure + remaining > budget && exposure > budget.mul_f64(0.8);
        Some(Choice { cut, is_due: is_held || is_near })
    }
}

/// No cuts at all. A task that the gate holds has its own outputs saved.
pub struct GateOnly;

impl CutPolicy for GateOnly {
    fn choose(&self, _: &Pipeline, _: &Link) -> Option<Choice> {
        None
    }

    fn uses_spare_bandwidth(&self) -> bool {
        false
    }
}

/// Another policy, with nothing saved but its cuts.
pub(crate) struct CutsOnly(pub(crate) Box<dyn CutPolicy>);

impl CutPolicy for CutsOnly {
    fn choose(&self, pipeline: &Pipeline, link: &Link) -> Option<Choice> {
        self.0.choose(pipeline, link)
    }

    fn uses_spare_bandwidth(&self) -> bool {
        false
    }
}
