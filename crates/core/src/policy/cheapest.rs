//! The shipped policy: the cut that buys the most exposure per byte, at four fifths of the budget.
//!
//! Every stage that finishes is another cut to choose from, so waiting makes cuts cheaper as well as
//! fewer. journal/checkpoint-choice.md has what this was measured against.

use super::{Choice, Cut, CutPolicy, Link, Pipeline};

/// A cut is due above this share of the budget, however the link is doing. If a backlog made cuts
/// earlier it would make them dearer too, and that would feed the backlog.
const DUE_SHARE: f64 = 0.8;

pub(super) struct CheapestCut;

impl CutPolicy for CheapestCut {
    fn choose(&self, pipeline: &Pipeline, _: &Link) -> Option<Choice> {
        let Pipeline { budget, exposure, remaining, stage_charge, is_held, .. } = *pipeline;
        let slack = budget.saturating_sub(exposure);
        if !is_held && remaining.saturating_mul(3).saturating_add(stage_charge) < slack {
            return None;
        }
        let price = |cut: &Cut| cut.bytes.0 as f64 / cut.relief.as_secs_f64();
        let useful = pipeline.cuts.iter().enumerate().filter(|(_, cut)| !cut.relief.is_zero());
        // Of equals, the newest.
        let (cut, _) = useful.rev().min_by(|one, other| price(one.1).total_cmp(&price(other.1)))?;
        let is_near =
            remaining > slack && exposure.as_secs_f64() > budget.as_secs_f64() * DUE_SHARE;
        Some(Choice { cut, is_due: is_held || is_near })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
    fn the_cheapest_cut_is_kept_in_memory_until_four_fifths_of_the_budget_are_used() {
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
