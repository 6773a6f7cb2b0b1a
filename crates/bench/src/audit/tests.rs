//! Small histories whose right answers were worked out by hand. Times are in seconds.

use std::{ops::Range, time::Duration};

use super::{trace::*, *};

fn at(second: u64) -> Micros {
    Micros(second * 1_000_000)
}

fn files(names: &str) -> Vec<FileName> {
    names.split_whitespace().map(|name| FileName::parse(name).unwrap()).collect()
}

impl Trace {
    /// A task is named by its one output.
    fn ran(&mut self, purpose: &str, output: &str, inputs: &str, time: Range<u64>) {
        self.attempts.push(Attempt {
            name: format!("1-{}", self.attempts.len()),
            task: files(output)[0].maker(),
            worker: "survivor".to_owned(),
            purpose: purpose.to_owned(),
            succeeded: true,
            inputs: files(inputs),
            outputs: 1,
            start: at(time.start),
            end: at(time.end),
            run_time: Duration::from_secs(time.end - time.start),
        });
    }

    fn saves(&mut self, output: &str, inputs: &str, time: Range<u64>) {
        let attempt = AttemptName { epoch: 1, sequence: self.attempts.len() as u64 };
        self.facts.push(FactLine { at_us: at(time.end), fact: Fact::Saved { attempt } });
        self.ran("first", output, inputs, time);
    }

    fn checkpoints(&mut self, file: &str, second: u64) {
        let fact = Fact::Durable { file: files(file)[0] };
        self.facts.push(FactLine { at_us: at(second), fact });
    }

    fn copy(&mut self, worker: &str, change: Change, file: &str, second: u64) {
        let line = CopyLine { at_us: at(second), change, files: vec![file.to_owned()] };
        self.copies.entry(worker.to_owned()).or_default().push(line);
    }

    /// The violations, and the worst exposure.
    fn verdict(&self, budget_s: u64, budget_slots: u32) -> (usize, u64) {
        let audit = Exposures::audit(self, Duration::from_secs(budget_s), budget_slots).unwrap();
        (audit.violations, audit.worst.as_secs())
    }

    /// The reruns made, and the minimum, after the worker `victim` died at 100.
    fn reruns(&self, read: &str) -> (usize, usize) {
        let failure = Failure { at: at(100), workers: vec!["victim".into()], read: files(read) };
        let reruns = Reruns::audit(self, &[failure]).unwrap();
        (reruns.made, reruns.minimum)
    }
}

fn chain_of_two() -> Trace {
    let mut trace = Trace::default();
    trace.saves("1.0.0", "0.0.0", 0..4);
    trace.saves("2.0.0", "1.0.0", 10..14);
    trace
}

#[test]
fn a_checkpoint_that_comes_after_the_save_does_not_undo_a_violation() {
    let mut late = chain_of_two();
    late.saves("3.0.0", "2.0.0", 20..24);
    late.checkpoints("2.0.0", 24);
    assert_eq!(late.verdict(11, 8), (1, 12));
    assert_eq!(late.verdict(12, 8), (0, 12));

    for durable in ["1.0.0", "2.0.0", "3.0.0"] {
        let mut in_time = chain_of_two();
        in_time.checkpoints(durable, 24);
        in_time.saves("3.0.0", "2.0.0", 20..24);
        assert_eq!(in_time.verdict(11, 8), (0, 8));
    }
}

#[test]
fn a_stage_is_charged_once_by_the_width_that_it_really_had() {
    let gathered = |starts: [u64; 4]| {
        let mut trace = Trace::default();
        for (task, start) in starts.into_iter().enumerate() {
            trace.saves(&format!("1.{task}.0"), "0.0.0", start..start + 2);
        }
        trace.saves("2.0.0", "1.0.0 1.1.0 1.2.0 1.3.0", 50..51);
        trace
    };
    assert_eq!(gathered([0, 0, 1, 1]).verdict(4, 8), (0, 3));
    assert_eq!(gathered([0, 0, 2, 2]).verdict(4, 8), (1, 5));
    assert_eq!(gathered([0, 0, 1, 1]).verdict(4, 1), (1, 9), "capped by budget_slots");
}

#[test]
fn a_width_that_a_stage_reaches_later_does_not_count() {
    let mut trace = Trace::default();
    trace.saves("1.0.0", "0.0.0", 0..2);
    trace.saves("1.1.0", "0.0.0", 2..4);
    trace.saves("2.0.0", "1.0.0 1.1.0", 4..5);
    trace.saves("1.2.0", "0.0.0", 6..8);
    trace.saves("1.3.0", "0.0.0", 6..8);
    assert_eq!(trace.verdict(4, 8), (1, 5));
}

#[test]
fn a_diamonds_top_is_charged_once() {
    let mut trace = chain_of_two();
    trace.saves("3.0.0", "1.0.0", 10..14);
    trace.saves("4.0.0", "2.0.0 3.0.0", 20..21);
    assert_eq!(trace.verdict(13, 1), (0, 13));
}

#[test]
fn a_save_that_no_worker_ran_is_an_error() {
    let mut trace = chain_of_two();
    trace.attempts.pop();
    assert!(Exposures::audit(&trace, Duration::MAX, 1).is_err());
}

#[test]
fn the_minimum_stops_at_what_survived_and_leaves_out_what_nobody_wants() {
    let mut trace = chain_of_two();
    trace.copy("victim", Change::Kept, "2.0.0", 14);
    assert_eq!(trace.reruns(""), (0, 0));
    assert_eq!(trace.reruns("2.0.0"), (0, 2));
    trace.saves("3.0.0", "2.0.0", 120..121);
    assert_eq!(trace.reruns("3.0.0"), (0, 2));
    trace.checkpoints("1.0.0", 121);
    assert_eq!(trace.reruns(""), (0, 1));
}

#[test]
fn neither_a_later_eviction_nor_a_second_rebuild_is_excused() {
    let with_parent_dropped_at = |second| {
        let mut trace = chain_of_two();
        trace.copy("survivor", Change::Kept, "1.0.0", 4);
        trace.copy("survivor", Change::Dropped, "1.0.0", second);
        trace.ran("rebuild", "1.0.0", "0.0.0", 102..106);
        trace.checkpoints("1.0.0", 107);
        trace.ran("rebuild", "2.0.0", "1.0.0", 106..110);
        trace
    };
    assert_eq!(with_parent_dropped_at(99).reruns("2.0.0"), (2, 2));
    let mut trace = with_parent_dropped_at(101);
    assert_eq!(trace.reruns("2.0.0"), (2, 1));
    trace.ran("rebuild", "2.0.0", "1.0.0", 110..114);
    assert_eq!(trace.reruns("2.0.0"), (3, 1));
}
