//! The shipped policy. It waits as long as the link allows, since every stage that finishes is
//! another cut to choose from, and then takes the cut that leaves the fewest bytes to save over the
//! whole of the job. journal/checkpoint-choice.md has what it was measured against.

use std::time::Duration;

use super::{Choice, Cut, CutPolicy, Link, Pipeline};
use crate::ByteCount;

/// Saves late, and counts the cuts that the rest of the job will need.
pub(super) struct Foresight;

impl CutPolicy for Foresight {
    fn choose(&self, pipeline: &Pipeline, link: &Link) -> Option<Choice> {
        let Pipeline { budget, exposure, remaining, stage_charge, is_held, .. } = *pipeline;
        let slack = budget.saturating_sub(exposure);
        if !is_held && remaining.saturating_mul(3).saturating_add(stage_charge) < slack {
            return None;
        }
        let useful = pipeline.cuts.iter().enumerate().filter(|(_, cut)| !cut.relief.is_zero());
        let cost = |cut: &Cut| {
            let left = exposure.saturating_sub(cut.relief);
            cut.bytes + bytes_to_come(pipeline, left, pipeline.stage_charge * 2)
        };
        // Of equals, the newest.
        let (index, cut) = useful.rev().min_by_key(|(_, cut)| cost(cut))?;
        let may_end_in_time = remaining.mul_f64(1.2) <= slack;
        let is_due = is_held || !may_end_in_time && slack <= lead(pipeline, link, cut);
        Some(Choice { cut: index, is_due })
    }
}

/// How long before the gate would close a cut must join the queue for the link.
fn lead(pipeline: &Pipeline, link: &Link, cut: &Cut) -> Duration {
    let ahead = link.backlog.scaled(0.25) + link.planned.scaled(0.1);
    let margin = pipeline.stage_charge.mul_f64(2.0);
    link.rate.time_for(ahead + cut.bytes).min(pipeline.budget.mul_f64(0.25)).saturating_add(margin)
}

/// A guess at the bytes of all the job's later cuts, if this one leaves `exposure`.
///
/// The fewest cuts that would do leave little choice of where each goes. More cuts leave more, and
/// so each is smaller.
fn bytes_to_come(pipeline: &Pipeline, exposure: Duration, lead: Duration) -> ByteCount {
    let stage = pipeline.stage_charge.as_secs_f64().max(1e-6);
    let [budget, exposure, remaining, lead] = [pipeline.budget, exposure, pipeline.remaining, lead]
        .map(|time| time.as_secs_f64() / stage);
    let excess = exposure + remaining + 0.3 * remaining.sqrt() - budget;
    if excess <= 0.0 {
        return ByteCount::ZERO;
    }
    let reach = (budget - lead).max(budget / 2.0);
    let with_cuts = |count: f64| {
        let freedom = (reach - excess / count).min(reach * 0.6);
        let first = smallest_of(pipeline, freedom.min(reach - exposure));
        first + smallest_of(pipeline, freedom).scaled(count - 1.0)
    };
    let fewest = (excess / reach).ceil();
    let counts = [fewest, fewest + 1.0, (fewest * 1.5).ceil(), fewest * 2.0];
    counts.map(with_cuts).into_iter().min().unwrap_or_default()
}

/// What to expect of the smallest of `count` stages, going by those that the job has finished.
fn smallest_of(pipeline: &Pipeline, count: f64) -> ByteCount {
    let sizes = &pipeline.stage_sizes;
    // The chance that none of them is among the `rank` smallest that have been seen.
    let none_below = |rank: usize| (1.0 - rank as f64 / sizes.len() as f64).powf(count.max(0.5));
    let weighted =
        |(rank, size): (usize, &ByteCount)| size.scaled(none_below(rank) - none_below(rank + 1));
    sizes.iter().enumerate().map(weighted).sum()
}
