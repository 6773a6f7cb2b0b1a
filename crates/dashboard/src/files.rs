//! Files: one folder's listing, and one file with its lineage. No file's bytes are ever served.

use regrow_core::{FilePath, Lineage, Listed, Result};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{stages, visitors::Visitor};

const PAGE_ENTRIES: u32 = 200;

#[derive(Deserialize)]
pub(crate) struct Folder {
    prefix: Option<String>,
    after: Option<String>,
}

#[derive(Deserialize)]
pub(crate) struct Subject {
    path: FilePath,
}

pub(crate) async fn list(Visitor { client, .. }: Visitor, folder: Folder) -> Result<Value> {
    let prefix = folder.prefix.as_deref().unwrap_or("/");
    let page = client.browse_page(prefix, "/", folder.after, PAGE_ENTRIES).await?;
    let entry = |listed: &Listed| match listed {
        Listed::File(entry) => Some(json!({ "path": entry.path, "size": entry.size })),
        Listed::Folder(path) => Some(json!({ "path": path, "size": null })),
        Listed::Marker { .. } => None,
    };
    Ok(
        json!({ "entries": Value::from_iter(page.items.iter().filter_map(entry)), "next": page.next }),
    )
}

pub(crate) async fn show(Visitor { client, .. }: Visitor, subject: Subject) -> Result<Value> {
    let path = &subject.path;
    let (Lineage { file, stages }, explanation, status) =
        tokio::try_join!(client.lineage(path), client.explain(path), client.status())?;
    Ok(json!({
        "file": {
            "size": file.content.size,
            "digest": file.content.digest.to_string(),
            "durable": file.durable,
            "exposure_s": file.exposure.as_secs_f64(),
            "holders": file.holders,
        },
        "budget_s": status.settings.budget.as_secs_f64(),
        "rebuild": {
            "tasks": explanation.rebuild.iter().map(|&(_, tasks)| u64::from(tasks)).sum::<u64>(),
            "task_time_s": explanation.rebuild_task_time.as_secs_f64(),
        },
        "waiting_for": explanation.waiting_for,
        "stages": stages::graph(&stages),
    }))
}
