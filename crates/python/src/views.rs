//! The cluster's answers as plain values, with the fields of the classes in `regrow.views`.

use pyo3::prelude::*;
use regrow_core::{ClusterStatus, Error, FileInfo, JobInfo, JobState, Lineage};
use serde_json::{Value, json};

/// Dictionaries, lists, strings and numbers.
pub(crate) fn to_python<'py>(py: Python<'py>, value: &Value) -> PyResult<Bound<'py, PyAny>> {
    Ok(pythonize::pythonize(py, value)?)
}

pub(crate) fn file(file: &FileInfo) -> Value {
    json!({
        "id": file.id.to_string(),
        "size": file.content.size.0,
        "digest": file.content.digest.to_string(),
        "durable": file.durable,
        "exposure_s": file.exposure.as_secs_f64(),
        "holders": file.holders,
    })
}

pub(crate) fn lineage(lineage: &Lineage) -> Value {
    Value::from_iter(lineage.stages.iter().map(|stage| {
        json!({
            "id": stage.id,
            "name": stage.name,
            "job": stage.job,
            "recipe": stage.recipe.map(|id| id.to_string()),
            "command": stage.command,
            "parents": stage.parents,
            "tasks_needed": stage.tasks_needed,
            "charge_s": stage.charge.as_secs_f64(),
            "files": stage.files,
            "files_durable": stage.files_durable,
            "files_in_memory": stage.files_in_memory,
        })
    }))
}

pub(crate) fn job(job: &JobInfo) -> Value {
    let (state, failure) = match &job.state {
        JobState::Queued => ("queued", None),
        JobState::Running => ("running", None),
        JobState::Succeeded => ("succeeded", None),
        JobState::Cancelled => ("cancelled", None),
        JobState::Failed(failure) => ("failed", Some(failure)),
    };
    let failure = failure.map(|failure| {
        let Error { kind, message } = &failure.error;
        json!({ "kind": kind, "message": message, "stderr": failure.stderr })
    });
    let stages = job.stages.iter().map(
        |stage| json!({ "name": stage.name, "tasks": stage.tasks, "tasks_saved": stage.tasks_saved }),
    );
    json!({
        "id": job.id,
        "name": job.name,
        "state": state,
        "failure": failure,
        "elapsed_s": job.elapsed.as_secs_f64(),
        "tasks": job.tasks,
        "tasks_saved": job.tasks_saved,
        "waiting_for": job.waiting_for,
        "stages": Value::from_iter(stages),
    })
}

pub(crate) fn status(status: &ClusterStatus) -> Value {
    let workers = status.workers.iter().map(|worker| {
        json!({
            "name": worker.info.peer.name,
            "rack": worker.info.rack,
            "up": worker.up,
            "slots": worker.info.slots,
            "memory": worker.info.memory.0,
            "memory_used": worker.memory_used.0,
            "files": worker.files,
        })
    });
    json!({
        "workers": Value::from_iter(workers),
        "jobs_running": status.jobs_running,
        "jobs_queued": status.jobs_queued,
        "rebuilds_pending": status.rebuilds_pending,
        "checkpoint_backlog": status.checkpoints.backlog.0,
        "totals": status.totals,
        "warnings": status.warnings,
    })
}
