//! Jobs: the list, newest first, and one job with its stages.

use regrow_client::Client;
use regrow_core::{ErrorKind, JobId, JobInfo, JobState, Request, Response, Result, StageInfo};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{stages, visitors::Visitor};

const PAGE_JOBS_MAX: usize = 50;
/// One search goes this many ids back, and then leaves the rest to the next page.
const IDS_SEARCHED_MAX: u64 = 3000;

#[derive(Deserialize)]
pub(crate) struct Search {
    state: Option<String>,
    before: Option<JobId>,
    limit: Option<usize>,
}

#[derive(Deserialize)]
pub(crate) struct Subject {
    id: JobId,
}

/// The leader lists oldest first, but ids count up by one, so this steps back a window at a time.
pub(crate) async fn list(Visitor { client, .. }: Visitor, search: Search) -> Result<Value> {
    let limit = search.limit.unwrap_or(PAGE_JOBS_MAX).clamp(1, PAGE_JOBS_MAX);
    let JobId(last) = client.status().await?.last_job;
    let mut newest = search.before.map_or(last, |JobId(before)| last.min(before.saturating_sub(1)));
    let floor = newest.saturating_sub(IDS_SEARCHED_MAX);
    let (mut found, mut width) = (Vec::new(), limit as u64);
    while newest > floor && found.len() < limit {
        let after = newest.saturating_sub(width).max(floor);
        let window = jobs_between(&client, JobId(after), JobId(newest)).await?.into_iter().rev();
        found.extend(
            window.filter(|job| search.state.as_ref().is_none_or(|it| it == job.state.name())),
        );
        (newest, width) = (after, (width * 4).min(Request::PAGE_ITEMS_MAX.into()));
    }
    let next = found.get(limit - 1).map_or(newest + 1, |job| job.id.0);
    Ok(json!({
        "jobs": Value::from_iter(found.iter().take(limit).map(summary)),
        "next": (next > 1).then(|| next.to_string()),
    }))
}

async fn jobs_between(client: &Client, after: JobId, through: JobId) -> Result<Vec<JobInfo>> {
    let limit = (through.0 - after.0) as u32;
    match client.call(Request::ListJobs { after: Some(after.to_string()), limit }).await? {
        Response::Jobs(page) => Ok(page.items.into_iter().filter(|it| it.id <= through).collect()),
        _ => Err(ErrorKind::Failed.because("the leader did not answer with a list of jobs")),
    }
}

pub(crate) async fn show(
    Visitor { client, .. }: Visitor,
    Subject { id }: Subject,
) -> Result<Value> {
    let (job, resident) = tokio::try_join!(client.job(id), client.job_stages(id))?;
    let stage = |StageInfo { id, name, tasks, tasks_saved }: &StageInfo| json!({ "id": id.to_string(), "name": name, "tasks": tasks, "tasks_saved": tasks_saved });
    let mut shown = summary(&job);
    shown["stages"] = job.stages.iter().map(stage).collect();
    if let JobState::Failed(failure) = &job.state {
        shown["failure"]["stderr"] = failure.stderr.as_str().into();
    }
    Ok(json!({ "job": shown, "graph": stages::graph(&resident) }))
}

fn summary(job: &JobInfo) -> Value {
    let failure = match &job.state {
        JobState::Failed(failure) => json!({ "message": failure.error.message }),
        _ => Value::Null,
    };
    json!({
        "id": job.id.to_string(),
        "name": job.name,
        "state": job.state.name(),
        "elapsed_s": job.elapsed.as_secs_f64(),
        "tasks": job.tasks,
        "tasks_saved": job.tasks_saved,
        "waiting_for": job.waiting_for,
        "failure": failure,
    })
}
