//! The shipped policy: the cut that buys the most exposure per byte, as late as the link allows.
//!
//! Every stage that finishes is another cut to choose from, so waiting makes cuts cheaper as well as
//! fewer. journal/checkpoint-choice.md has what this was measured against.

use std::time::Duration;

use super::{Choice, Cut, CutPolicy, Link, Pipeline};

/// The policy is asked only when a stage finishes, and the next stage may be a long one.
const MARGIN_STAGES: u32 = 2;
/// The shares of other pipelines' cuts that are taken to go first. If all counted, a backlog would
/// make cuts earlier and so dearer, and that would feed the backlog.
const BACKLOG_SHARE: f64 = 0.25;
const PLANNED_SHARE: f64 = 0.1;
/// A huge cut, or a link that is far behind, is no reason to save before this much of the budget is
/// all that is left: a cheaper cut is likely to come.
const LINK_LEAD_SHARE_MAX: f64 = 0.25;
/// By how much the rest of a job may overrun the guess.
const OVERRUN: f64 = 1.2;

pub(super) struct CheapestCut;

impl CutPolicy for CheapestCut {
    fn choose(&self, pipeline: &Pipeline, link: &Link) -> Option<Choice> {
        let Pipeline { budget, exposure, remaining, stage_charge, is_held, .. } = *pipeline;
        let slack = budget.saturating_sub(exposure);
        if !is_held && remaining.saturating_mul(3).saturating_add(stage_charge) < slack {
            return None;
        }
        let price = |cut: &Cut| cut.bytes.0 as f64 / cut.relief.as_secs_f64();
        let useful = pipeline.cuts.iter().enumerate().filter(|(_, cut)| !cut.relief.is_zero());
        // Of equals, the newest.
        let (index, cut) =
            useful.rev().min_by(|one, other| price(one.1).total_cmp(&price(other.1)))?;
        let may_end_in_time = remaining.as_secs_f64() * OVERRUN <= slack.as_secs_f64();
        let is_due = is_held || !may_end_in_time && slack <= lead(pipeline, link, cut);
        Some(Choice { cut: index, is_due })
    }
}

/// How long before the gate would close a cut must join the queue for the link.
fn lead(pipeline: &Pipeline, link: &Link, cut: &Cut) -> Duration {
    let ahead = link.backlog.scaled(BACKLOG_SHARE) + link.planned.scaled(PLANNED_SHARE);
    let on_link = link.rate.time_for(ahead + cut.bytes);
    let on_link = on_link.min(pipeline.budget.mul_f64(LINK_LEAD_SHARE_MAX));
    on_link.saturating_add(pipeline.stage_charge.saturating_mul(MARGIN_STAGES))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ByteCount, ByteRate};

    /// A chain of one-second stages of these sizes, with a budget of twenty and a byte a second.
    fn choose(sizes: &[u64], remaining_s: u64) -> Option<Choice> {
        let seconds = Duration::from_secs;
        let cut = |(&bytes, relief)| Cut { bytes: ByteCount(bytes), relief: seconds(relief) };
        let pipeline = Pipeline {
            budget: seconds(20),
            exposure: seconds(sizes.len() as u64),
            remaining: seconds(remaining_s),
            stage_charge: seconds(1),
            is_held: false,
            cuts: sizes.iter().zip(1..).map(cut).collect(),
        };
        let (rate, backlog, planned) = (ByteRate(1), ByteCount::ZERO, ByteCount::ZERO);
        CheapestCut.choose(&pipeline, &Link { rate, backlog, planned })
    }

    #[test]
    fn the_cheapest_cut_is_kept_in_memory_until_its_upload_must_start() {
        let mut sizes = [9; 17];
        sizes[9] = 1;
        assert_eq!(choose(&sizes[..16], 30), Some(Choice { cut: 9, is_due: false }));
        assert_eq!(choose(&sizes, 30), Some(Choice { cut: 9, is_due: true }));
    }

    #[test]
    fn a_huge_cut_is_not_made_due_by_its_own_size() {
        assert_eq!(choose(&[1000], 30), Some(Choice { cut: 0, is_due: false }));
    }

    #[test]
    fn a_job_that_will_end_within_the_budget_saves_nothing() {
        assert!(choose(&[1; 17], 2).is_none_or(|choice| !choice.is_due));
    }
}
