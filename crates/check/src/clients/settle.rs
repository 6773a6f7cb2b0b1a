//! What follows the last fault: every job must end and every file must be read, in a stated time, so
//! that a store which fails forever does not pass.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use regrow_core::{Error, ErrorKind, JobInfo};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Place, Recorded, large, recorded::Reading};
use crate::history::{Call, History, Line, Promise};

/// How long a cluster has to recover once nothing is wrong any more. It is generous because it must
/// hold on two busy cores: this is no measure of speed.
pub const RECOVERY_LIMIT: Duration = Duration::from_secs(300);
const FOLDERS_AT_ONCE: usize = 8;

/// Waits for the history's jobs and reads all its files, as the history's file `name`. Says whether
/// that could be done in time.
pub async fn settle(place: &Place, name: &str) -> Result<bool> {
    let history = History::read(&place.history)?;
    let writes = history.operations.iter().map(|operation| &operation.call);
    let writes = writes.filter(|call| {
        matches!(
            call,
            Call::Put { .. } | Call::Replace { .. } | Call::Spoil { .. } | Call::Submit(_)
        )
    });
    let folders: BTreeSet<&str> = writes.map(Call::folder).collect();
    let client = place.client(name)?;
    let deadline = Instant::now() + RECOVERY_LIMIT;
    let mut failures = Vec::from_iter(await_jobs(&client, &folders, deadline).await.err());
    if failures.is_empty() {
        let reads = stream::iter(&folders).map(|folder| read_folder(&client, folder, deadline));
        let reads = reads.buffer_unordered(FOLDERS_AT_ONCE).filter_map(async |read| read.err());
        failures = reads.take(FOLDERS_AT_ONCE).collect().await;
    }
    for failure in &failures {
        let what = format!("in the {RECOVERY_LIMIT:?} after the last fault: {failure}");
        client.recorder().report(Promise::Recovers.broken(what));
    }
    client.recorder().write(&Line::Settled);
    Ok(failures.is_empty())
}

/// Repeats `work` while its errors are retryable, until `deadline`.
pub async fn insist<T, Work: Future<Output = Result<T, Error>>>(
    deadline: Instant,
    work: impl Fn() -> Work,
) -> Result<T, Error> {
    let mut last = ErrorKind::TryAgain.because("a call did not return");
    while let Ok(outcome) = timeout_at(deadline, work()).await {
        match outcome {
            Err(error) if error.is_retryable() && Instant::now() < deadline => last = error,
            outcome => return outcome,
        }
        sleep(Duration::from_millis(50)).await;
    }
    Err(last)
}

async fn await_jobs(
    client: &Recorded,
    folders: &BTreeSet<&str>,
    deadline: Instant,
) -> Result<(), Error> {
    let status = insist(deadline, || client.unrecorded().status()).await?;
    client.recorder().write(&Line::Settings(status.settings));
    let list = || client.unrecorded().list_jobs().try_collect::<Vec<JobInfo>>();
    let mut names = BTreeSet::new();
    for job in insist(deadline, list).await?.iter().filter(|job| folders.contains(&*job.name)) {
        if !names.insert(&job.name) {
            let what = format!("{} was submitted once, and started twice", job.name);
            client.recorder().report(Promise::JobsSucceed.broken(what));
        }
        let ended = || async {
            let job = client.watch(&job.name, job.id, Duration::from_secs(1)).await?;
            let why = format!("{} has not ended; it waits for {:?}", job.name, job.waiting_for);
            job.state.is_final().then_some(()).ok_or(ErrorKind::TryAgain.because(why))
        };
        insist(deadline, ended).await?;
    }
    Ok(())
}

async fn read_folder(client: &Recorded, folder: &str, deadline: Instant) -> Result<(), Error> {
    let prefix = format!("{folder}/");
    let entries = match folder.split('/').nth(2) {
        Some(large::FOLDER) => insist(deadline, || client.list_all(&prefix)).await?,
        _ => insist(deadline, || client.list(&prefix)).await?,
    };
    for (path, size) in entries {
        match insist(deadline, || client.read(&path, Reading::whole(size % 2 == 0))).await {
            Err(error) if error.is_retryable() => {
                return Err(error.kind.because(format!("cannot read {path}: {error}")));
            }
            // Any other answer is for the history's checker to judge.
            _ => {}
        }
    }
    Ok(())
}
