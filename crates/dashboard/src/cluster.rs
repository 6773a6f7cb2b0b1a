//! The cluster as a whole: what its leader sees, and what each coordinator says of itself.
//!
//! Ids are text here and throughout, because JavaScript rounds a 64-bit number.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use regrow_core::{ExposedStage, Loss, Result, StageLabel, WorkerStatus};
use regrow_proto::admin::{AdminRequest, CoordinatorStatus};
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use crate::visitors::Visitor;

const DESCRIBE_PATIENCE: Duration = Duration::from_secs(1);

pub(crate) async fn overview(
    Visitor { client, is_scoped }: Visitor,
    _: IgnoredAny,
) -> Result<Value> {
    let (status, activity) = tokio::try_join!(client.status(), client.activity())?;
    Ok(json!({
        "cluster": status.cluster.to_string(),
        "epoch": status.epoch.to_string(),
        "budget_s": status.settings.budget.as_secs_f64(),
        "workers": Value::from_iter(status.workers.iter().map(worker)),
        "jobs_running": status.jobs_running,
        "jobs_queued": status.jobs_queued,
        "rebuilds_pending": status.rebuilds_pending,
        "checkpoints": status.checkpoints,
        "totals": status.totals,
        "warnings": status.warnings,
        "exposed": Value::from_iter(activity.exposed.iter().map(exposed)),
        "lost": Value::from_iter(activity.lost.iter().map(lost)),
        "files_lost": activity.files_lost,
        "is_scoped": is_scoped,
        "is_partial": activity.is_partial,
    }))
}

fn worker(worker: &WorkerStatus) -> Value {
    json!({
        "name": worker.info.peer.name,
        "address": worker.info.peer.address,
        "rack": worker.info.rack,
        "up": worker.up,
        "draining": worker.draining,
        "memory": worker.info.memory,
        "memory_used": worker.memory_used,
        "files": worker.files,
        "slots": worker.info.slots,
        "attempts": worker.attempts,
    })
}

fn exposed(row: &ExposedStage) -> Value {
    json!({ "stage": label(&row.stage), "exposure_s": row.exposure.as_secs_f64() })
}

fn lost(row: &Loss) -> Value {
    json!({
        "stage": label(&row.stage),
        "stages": row.stages,
        "files_lost": row.files_lost,
        "tasks_rebuilding": row.tasks_rebuilding,
        "waiting_for": row.waiting_for,
    })
}

fn label(stage: &StageLabel) -> Value {
    json!({
        "id": stage.id.to_string(),
        "name": stage.name,
        "job": stage.job.to_string(),
        "job_name": stage.job_name,
        "path": stage.path,
    })
}

/// With the cluster's token this needs no leader, so it can say why there is none.
pub(crate) async fn coordinators(visitor: Visitor, _: IgnoredAny) -> Result<Value> {
    visitor.confirm().await?;
    let coordinators = visitor.client.coordinators();
    let describe = |address: String| async move {
        let status = coordinators.admin(&address, AdminRequest::Describe, DESCRIBE_PATIENCE).await;
        (address, status.ok())
    };
    let mut answers = join_all(coordinators.addresses().into_iter().map(describe)).await;
    let described = answers.iter().filter_map(|(_, status)| status.as_ref());
    let best_informed = described.max_by_key(|status| (status.is_leader, status.members.len()));
    let members: BTreeSet<_> = best_informed.iter().flat_map(|it| it.members.clone()).collect();
    if !members.is_empty() {
        answers.retain(|(address, _)| members.contains(address));
    }
    let is_new = |address: &String| answers.iter().all(|(asked, _)| asked != address);
    let others: Vec<_> = members.into_iter().filter(is_new).map(describe).collect();
    answers.extend(join_all(others).await);
    answers.sort_by_key(|(address, it)| (it.as_ref().map(|it| it.name.clone()), address.clone()));
    Ok(answers.iter().map(|(address, status)| coordinator(address, status.as_ref())).collect())
}

/// One that does not answer is known by its address alone.
fn coordinator(address: &str, status: Option<&CoordinatorStatus>) -> Value {
    json!({
        "name": status.map_or(address, |it| &it.name),
        "address": address,
        "up": status.is_some(),
        "rack": status.map(|it| &it.rack),
        "http": status.map(|it| &it.http),
        "leader": status.is_some_and(|it| it.is_leader),
        "waiting_for": status.map(|it| &it.waiting_for),
        "warnings": status.map_or(&[][..], |it| &it.warnings),
    })
}
