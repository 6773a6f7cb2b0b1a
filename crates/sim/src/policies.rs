//! The policies for choosing checkpoints that are not shipped, kept so that they can be
//! measured again.

use regrow_core::policy::{self, Choice, CutPolicy, Link, Pipeline};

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

/// The shipped choice of cut, but as late as the link and the job's stages seem to allow.
pub struct AdaptiveLead;

impl AdaptiveLead {
    /// The policy is asked only when a stage finishes, and the next stage may be a long one.
    const MARGIN_STAGES: u32 = 2;
    /// The shares of other pipelines' cuts that are taken to go first.
    const BACKLOG_SHARE: f64 = 0.25;
    const PLANNED_SHARE: f64 = 0.1;
    /// The most of the budget that is allowed for the link, since a cheaper cut is likely to come.
    const LINK_SHARE_MAX: f64 = 0.25;
    /// By how much the rest of a job may overrun the guess.
    const OVERRUN: f64 = 1.2;
}

impl CutPolicy for AdaptiveLead {
    fn choose(&self, pipeline: &Pipeline, link: &Link) -> Option<Choice> {
        let Pipeline { budget, exposure, remaining, stage_charge, is_held, .. } = *pipeline;
        let Choice { cut, .. } = policy::shipped().choose(pipeline, link)?;
        let ahead =
            link.backlog.scaled(Self::BACKLOG_SHARE) + link.planned.scaled(Self::PLANNED_SHARE);
        let on_link = link.rate.time_for(ahead + pipeline.cuts[cut].bytes);
        let lead =
            on_link.min(budget.mul_f64(Self::LINK_SHARE_MAX)) + stage_charge * Self::MARGIN_STAGES;
        let slack = budget.saturating_sub(exposure);
        let is_near = remaining.mul_f64(Self::OVERRUN) > slack && slack <= lead;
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
