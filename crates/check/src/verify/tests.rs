//! Short histories that the checker must accept, and ones that it must not.

use std::time::Duration;

use regrow_core::{ByteRate, ErrorKind, FileId, Precondition, StageId, TokenId};

use super::*;
use crate::{
    blob::{Blob, content_of},
    history::Time,
    plan::{Plan, Stage},
};

const PATH: &str = "/b/names/g/0";
const A: Blob = Blob { seed: 1, size: 20 };
const B: Blob = Blob { seed: 2, size: 20 };

/// The promises broken by calls that each last from one time to another.
fn broken(calls: Vec<(Time, Time, Call, Answer)>) -> Vec<Promise> {
    let operation = |(sent, returned, call, answer)| Operation {
        call,
        via: Via::Native,
        sent,
        answer: Some(answer),
        returned,
    };
    let operations = calls.into_iter().map(operation).collect();
    let history = History { operations, notes: vec![Line::Settled] };
    judge(&history, &settings()).violations.iter().map(|violation| violation.promise).collect()
}

fn settings() -> Settings {
    let budget = Duration::from_micros(100);
    Settings { budget, budget_slots: 2, durable_rate: ByteRate(1), worker_timeout: budget }
}

fn put(blob: Blob) -> Call {
    Call::Put { path: PATH.into(), blob }
}

fn stat(path: &str) -> Call {
    Call::Stat { path: path.into() }
}

fn file(blob: Blob) -> Answer {
    let id = FileId { stage: StageId(blob.seed), task: 0, output: 0 };
    Answer::File { id, content: blob.content(), durable: true, exposure_us: 0 }
}

fn error(kind: ErrorKind) -> Answer {
    Answer::Error(kind.because("because"))
}

/// A job of one task with two outputs.
fn job() -> (Call, [(String, Blob); 2]) {
    let stages = vec![Stage { outputs: 2, ..Stage::plain(1, 1, 100) }];
    let plan = Plan { folder: "/b/jobs/j".into(), source: String::new(), inputs: vec![], stages };
    let outputs =
        [0, 1].map(|at| (plan.outputs()[at].path.clone(), plan.outputs()[at].blob.unwrap()));
    (Call::Submit(Box::new(plan)), outputs)
}

#[test]
fn a_write_may_be_missed_while_it_is_under_way_but_not_after() {
    let missed_at =
        |at| vec![(0, 10, put(A), file(A)), (at, 20, stat(PATH), error(ErrorKind::NotFound))];
    assert_eq!(broken(missed_at(5)), []);
    assert_eq!(broken(missed_at(11)), [Promise::Linearizable]);
}

#[test]
fn a_write_that_got_no_answer_may_happen_late_or_never_but_not_twice() {
    let mut calls = vec![
        (0, 1, put(A), error(ErrorKind::TryAgain)),
        (0, 1, put(B), error(ErrorKind::TryAgain)),
        (2, 3, stat(PATH), error(ErrorKind::NotFound)),
        (4, 5, stat(PATH), file(A)),
        (6, 7, Call::Remove { path: PATH.into() }, Answer::Done),
    ];
    assert_eq!(broken(calls.clone()), []);
    calls.push((8, 9, stat(PATH), file(A)));
    assert_eq!(broken(calls), [Promise::Linearizable]);
}

#[test]
fn two_writes_to_one_path_cannot_both_be_accepted() {
    assert_eq!(
        broken(vec![(0, 5, put(A), file(A)), (0, 5, put(B), file(B))]),
        [Promise::Linearizable]
    );
}

#[test]
fn a_read_gives_the_exact_range_or_a_retryable_error() {
    let read = |answer| {
        let read =
            Call::Read { path: PATH.into(), opened: A.content(), range: 3..9, is_remote: true };
        broken(vec![(0, 1, put(A), file(A)), (2, 3, read, answer)])
    };
    assert_eq!(read(Answer::Bytes(content_of(&A.bytes()[3..9]))), []);
    assert_eq!(read(error(ErrorKind::TryAgain)), []);
    assert_eq!(read(Answer::Bytes(content_of(&A.bytes()[3..8]))), [Promise::ExactBytes]);
    assert_eq!(read(Answer::Bytes(content_of(&B.bytes()[3..9]))), [Promise::ExactBytes]);
    assert_eq!(read(error(ErrorKind::Failed)), [Promise::RetryableErrors]);
    assert_eq!(read(error(ErrorKind::NotFound)), [Promise::Linearizable]);
}

#[test]
fn a_native_call_that_takes_minutes_breaks_a_promise_whatever_its_answer() {
    for answer in [file(A), error(ErrorKind::TryAgain)] {
        let after = |seconds: Time| broken(vec![(0, seconds * 1_000_000, put(A), answer.clone())]);
        assert_eq!(after(119), []);
        assert_eq!(after(185), [Promise::RetryableErrors]);
    }
}

#[test]
fn a_task_shows_all_its_outputs_or_none() {
    let (submit, [(first, blob), (second, _)]) = job();
    let after = |mut calls: Vec<_>| {
        calls.push((0, 1, submit.clone(), Answer::Job(JobState::Running)));
        broken(calls)
    };
    let list = Call::List { prefix: "/b/jobs/j/".into() };
    assert_eq!(after(vec![(2, 3, list.clone(), Answer::Entries(vec![]))]), []);
    let half = Answer::Entries(vec![(first.clone(), blob.size)]);
    assert_eq!(after(vec![(2, 3, list, half)]), [Promise::AllOrNone]);
    let missing = (4, 5, stat(&second), error(ErrorKind::NotFound));
    assert_eq!(after(vec![(2, 3, stat(&first), file(blob)), missing]), [Promise::NothingLost]);
    assert_eq!(after(vec![(2, 3, stat(&first), file(A))]), [Promise::ExactBytes]);
}

#[test]
fn a_finished_jobs_files_are_there_until_they_are_removed_and_not_after() {
    let (submit, [(path, blob), _]) = job();
    let seen = |at, answer| {
        broken(vec![
            (0, 1, submit.clone(), Answer::Job(JobState::Succeeded)),
            (10, 20, Call::RemovePrefix { prefix: "/b/jobs/j/".into() }, Answer::Removed(2)),
            (at, at + 1, stat(&path), answer),
        ])
    };
    assert_eq!(seen(5, error(ErrorKind::NotFound)), [Promise::NothingLost]);
    assert_eq!(seen(15, error(ErrorKind::NotFound)), []);
    assert_eq!(seen(15, file(blob)), []);
    assert_eq!(seen(25, file(blob)), [Promise::Linearizable]);
}

#[test]
fn a_page_must_hold_the_saved_files_between_its_two_ends_and_no_others() {
    let (submit, files) = job();
    let [first, second] = files.map(|(path, blob)| (path, blob.size));
    let page = |after: Option<&String>, entries: &[&(String, u64)], next: Option<&String>| {
        let call = Call::ListPage { prefix: "/b/jobs/j/".into(), after: after.cloned() };
        let (entries, next) = (entries.iter().copied().cloned().collect(), next.cloned());
        let succeeded = (0, 1, submit.clone(), Answer::Job(JobState::Succeeded));
        broken(vec![succeeded, (2, 3, call, Answer::Page { entries, next })])
    };
    assert_eq!(page(None, &[&first], Some(&first.0)), []);
    assert_eq!(page(Some(&first.0), &[&second], None), []);
    assert_eq!(page(None, &[&first], None), [Promise::AllOrNone]);
    assert_eq!(page(Some(&first.0), &[], None), [Promise::NothingLost]);
    assert_eq!(page(Some(&first.0), &[&first, &second], None), [Promise::ExactBytes]);
}

#[test]
fn a_temporary_file_stays_while_its_job_has_work_left_and_is_gone_when_that_has_ended() {
    let stages = vec![Stage { is_temporary: true, ..Stage::plain(1, 1, 9) }, Stage::plain(2, 1, 9)];
    let plan = Plan { folder: "/b/jobs/j".into(), source: String::new(), inputs: vec![], stages };
    let [temporary, lasting] = [0, 1].map(|at| plan.outputs()[at].clone());
    let (there, gone) = (file(temporary.blob.unwrap()), error(ErrorKind::NotFound));
    let seen = |at, answer: &Answer| {
        broken(vec![
            (0, 1, Call::Submit(Box::new(plan.clone())), Answer::Job(JobState::Running)),
            (2, 3, stat(&temporary.path), there.clone()),
            (10, 11, stat(&lasting.path), gone.clone()),
            (20, 21, Call::Watch { folder: plan.folder.clone() }, Answer::Job(JobState::Succeeded)),
            (at, at + 1, stat(&temporary.path), answer.clone()),
        ])
    };
    assert_eq!(seen(5, &gone), [Promise::NothingLost]);
    assert_eq!(seen(15, &gone), []);
    assert_eq!(seen(15, &there), []);
    assert_eq!(seen(25, &there), [Promise::Linearizable]);
}

#[test]
fn a_history_that_was_never_read_back_does_not_pass() {
    let verdict = judge(&History::default(), &settings());
    assert_eq!(verdict.violations[0].promise, Promise::Recovers);
}

#[test]
fn the_audit_adds_up_a_chain_as_far_as_a_durable_file() {
    let worst = |between: &str| {
        let dir = tempfile::tempdir().unwrap();
        let ran = |stage: u32| {
            let input = stage - 1;
            format!(
                r#"{{"attempt":"1-{stage}","inputs":["{input}.0.0"],"output_sizes":[1],"run_us":60}}"#
            )
        };
        let saved = |stage: u32| {
            let (attempt, task) = (format!("1-{stage}").parse().unwrap(), StageId(stage.into()));
            let task = regrow_core::TaskId { stage: task, index: 0 };
            let fact = regrow_core::Fact::Saved { task, attempt, held: Duration::ZERO };
            serde_json::to_string(&fact).unwrap()
        };
        std::fs::write(dir.path().join("worker.trace"), [ran(1), ran(2)].join("\n")).unwrap();
        let facts = [saved(1), between.into(), saved(2)].join("\n");
        std::fs::write(dir.path().join("leader.trace"), facts).unwrap();
        let mut violations = Vec::new();
        budget::audit(dir.path(), &settings(), &mut violations).unwrap();
        violations.len()
    };
    assert_eq!(worst(r#"{"fact":"durable","file":{"stage":1,"task":0,"output":0}}"#), 0);
    assert_eq!(worst(r#"{"fact":"durable","file":{"stage":9,"task":0,"output":0}}"#), 1);
}

#[test]
fn a_write_that_wrongly_fails_for_good_is_one_violation_and_not_two() {
    let calls = vec![
        (0, 1, put(A), error(ErrorKind::Invalid)),
        (2, 3, stat(PATH), error(ErrorKind::NotFound)),
    ];
    assert_eq!(broken(calls), [Promise::RetryableErrors]);
}

#[test]
fn no_change_has_its_outcome_left_open_by_a_final_error_without_a_violation() {
    let changes = [
        (put(B), ErrorKind::NotFound),
        (Call::Remove { path: PATH.into() }, ErrorKind::Exists),
        (Call::RemovePrefix { prefix: "/b/names/g/".into() }, ErrorKind::NotFound),
    ];
    for (change, wrong) in changes {
        let mut calls = vec![(0, 1, put(A), file(A)), (2, 3, change, error(wrong))];
        assert_eq!(broken(calls.clone()), [Promise::RetryableErrors]);
        // The open outcome excuses only what that change could have done.
        calls.push((4, 5, stat(PATH), file(Blob { seed: 3, size: 20 })));
        assert_eq!(broken(calls), [Promise::RetryableErrors, Promise::Linearizable]);
    }
}

fn replace(blob: Blob, only_if: Precondition) -> Call {
    Call::Replace { path: PATH.into(), blob, only_if }
}

fn described(blob: Blob) -> Answer {
    Answer::Described(blob.content())
}

#[test]
fn of_two_overwrites_of_the_same_file_exactly_one_is_accepted() {
    let (other, unchanged) =
        (Blob { seed: 3, size: 20 }, Precondition::Matches(A.content().digest));
    let race = |first, second| {
        broken(vec![
            (0, 1, replace(A, Precondition::Absent), described(A)),
            (2, 3, replace(B, unchanged), first),
            (2, 3, replace(other, unchanged), second),
        ])
    };
    assert_eq!(race(error(ErrorKind::Exists), described(other)), []);
    assert_eq!(race(described(B), described(other)), [Promise::Linearizable]);
    assert_eq!(race(error(ErrorKind::Exists), error(ErrorKind::Exists)), [Promise::Linearizable]);
    assert_eq!(race(described(A), error(ErrorKind::Exists)), [Promise::ExactBytes]);
}

#[test]
fn an_overwrite_with_no_answer_may_happen_late_but_the_old_file_never_comes_back() {
    let mut calls = vec![
        (0, 1, replace(B, Precondition::Always), error(ErrorKind::TryAgain)),
        (2, 3, replace(A, Precondition::Always), described(A)),
        (4, 5, stat(PATH), described(A)),
        (6, 7, stat(PATH), described(B)),
    ];
    assert_eq!(broken(calls.clone()), []);
    calls.push((8, 9, stat(PATH), described(A)));
    assert_eq!(broken(calls), [Promise::Linearizable]);
}

#[test]
fn a_delete_through_s3_needs_no_file_and_leaves_none() {
    let delete = |at| (at, at + 1, Call::Remove { path: PATH.into() }, Answer::Gone);
    let seen = |answer| {
        broken(vec![delete(0), (2, 3, put(A), described(A)), delete(4), (6, 7, stat(PATH), answer)])
    };
    assert_eq!(seen(error(ErrorKind::NotFound)), []);
    assert_eq!(seen(described(A)), [Promise::Linearizable]);
}

#[test]
fn a_spoiled_write_is_refused_and_leaves_nothing() {
    let spoil = |answer| (0, 1, Call::Spoil { path: PATH.into(), blob: A }, answer);
    assert_eq!(broken(vec![spoil(error(ErrorKind::Invalid))]), []);
    assert_eq!(broken(vec![spoil(Answer::Done)]), [Promise::ExactBytes]);
    let left = vec![spoil(error(ErrorKind::TryAgain)), (2, 3, stat(PATH), described(A))];
    assert_eq!(broken(left), [Promise::Linearizable]);
}

#[test]
fn a_token_reads_only_its_own_bucket_and_only_until_it_is_revoked() {
    let (token, refused) = (TokenId(1), error(ErrorKind::Unauthorized));
    let probe = |at, is_in_scope, answer: &Answer| {
        let probe = (at, at + 1, Call::Probe { token, is_in_scope }, answer.clone());
        broken(vec![(10, 20, Call::Revoke { token }, Answer::Done), probe])
    };
    for (at, answer) in [(5, &Answer::Done), (15, &Answer::Done), (15, &refused), (25, &refused)] {
        assert_eq!(probe(at, true, answer), []);
    }
    assert_eq!(probe(5, false, &refused), []);
    assert_eq!(probe(5, false, &Answer::Done), [Promise::Tokens]);
    assert_eq!(probe(5, true, &refused), [Promise::Tokens]);
    assert_eq!(probe(25, true, &Answer::Done), [Promise::Tokens]);
}
