//! The cluster's answers as plain values, with the fields of the classes in `regrow.views`.

use pyo3::prelude::*;
pub(crate) use regrow_client::json::{file, lineage};
use regrow_core::{ClusterStatus, Error, JobInfo, JobState};
use serde_json::{Value, json};

/// Dictionaries, lists, strings and numbers.
pub(crate) fn to_python<'py>(py: Python<'py>, value: &Value) -> PyResult<Bound<'py, PyAny>> {
    Ok(pythonize::pythonize(py, value)?)
}

pub(crate) fn job(job: &JobInfo) -> Value {
    let failure = match &job.state {
        JobState::Failed(failure) => Some(failure),
        _ => None,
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
        "state": job.state.name(),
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
