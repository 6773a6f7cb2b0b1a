//! Stages as the graph wants them, with each file counted in exactly one place.

use regrow_core::{LineageInput, LineageStage};
use serde_json::{Value, json};

pub(crate) fn graph(stages: &[LineageStage]) -> Value {
    stages.iter().map(stage).collect()
}

fn stage(stage: &LineageStage) -> Value {
    json!({
        "id": stage.id.to_string(),
        "name": stage.name,
        "is_upload": stage.job.is_none(),
        "job": stage.job.map(|job| job.to_string()),
        "command": stage.command,
        "inputs": Value::from_iter(stage.inputs.iter().map(input)),
        "tasks": stage.tasks,
        "tasks_saved": stage.tasks_saved,
        "tasks_needed": stage.tasks_needed,
        "tasks_running": stage.tasks_running,
        "tasks_rebuilding": stage.tasks_rebuilding,
        "charge_s": stage.charge.as_secs_f64(),
        "bytes": stage.bytes,
        "files": {
            "durable": stage.files_durable,
            "in_memory": stage.files_available.saturating_sub(stage.files_durable),
            "lost": stage.files_lost,
            "deleted": stage.files.saturating_sub(stage.files_available + stage.files_lost),
        },
    })
}

fn input(input: &LineageInput) -> Value {
    let stages = Value::from_iter(input.stages.iter().map(ToString::to_string));
    json!({ "mapping": input.mapping, "stages": stages })
}
