//! The answers that `--json` and the Python package give in the same form. Scripts depend on it.

use regrow_core::{FileInfo, Lineage};
use serde_json::{Value, json};

/// What `stat` gives.
pub fn file(file: &FileInfo) -> Value {
    json!({
        "id": file.id.to_string(),
        "size": file.content.size.0,
        "digest": file.content.digest.to_string(),
        "durable": file.durable,
        "exposure_s": file.exposure.as_secs_f64(),
        "holders": file.holders,
    })
}

/// The stages behind a file.
pub fn lineage(lineage: &Lineage) -> Value {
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
            "files_lost": stage.files_lost,
        })
    }))
}
