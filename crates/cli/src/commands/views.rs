//! How each answer of the cluster is written, for people and as JSON.
//!
//! The JSON is spelled out here, not derived: scripts depend on it, and the core's types may change.

use regrow_core::{
    Explanation, FileInfo, JobInfo, JobState, Lineage, LineageStage, RecipeInfo, RecipeState,
};
use serde_json::{Value, json};

use super::output::{fields, list, time, titled, yes_or_no};

/// An answer in both forms.
pub(crate) trait View {
    fn json(&self) -> Value;
    fn text(&self) -> String;
}

impl View for FileInfo {
    fn json(&self) -> Value {
        regrow_client::json::file(self)
    }

    fn text(&self) -> String {
        fields(file_fields(self))
    }
}

fn file_fields(file: &FileInfo) -> Vec<(&'static str, String)> {
    vec![
        ("id", file.id.to_string()),
        ("size", format!("{} ({} bytes)", file.content.size, file.content.size.0)),
        ("digest", file.content.digest.to_string()),
        ("durable", yes_or_no(file.durable)),
        ("exposure", time(file.exposure)),
        ("holders", list(&file.holders)),
    ]
}

impl View for Lineage {
    fn json(&self) -> Value {
        json!({ "file": self.file.json(), "stages": regrow_client::json::lineage(self) })
    }

    fn text(&self) -> String {
        let titles =
            ["STAGE", "NAME", "READS", "DURABLE", "IN MEMORY", "NEEDED", "CHARGE", "COMMAND"];
        let row = |stage: &LineageStage| {
            [
                stage.id.to_string(),
                stage.name.clone(),
                list(&stage.parents),
                format!("{}/{}", stage.files_durable, stage.files),
                format!("{}/{}", stage.files_in_memory, stage.files),
                stage.tasks_needed.to_string(),
                time(stage.charge),
                if stage.recipe.is_some() {
                    shell_words(&stage.command)
                } else {
                    "(upload)".into()
                },
            ]
        };
        format!("{}\n\n{}", self.file.text(), titled(titles, self.stages.iter().map(row)))
    }
}

impl View for Explanation {
    fn json(&self) -> Value {
        let rebuild =
            self.rebuild.iter().map(|(name, tasks)| json!({"stage": name, "tasks": tasks}));
        json!({
            "file": self.file.as_ref().map(View::json),
            "rebuild": Value::from_iter(rebuild),
            "rebuild_task_time_s": self.rebuild_task_time.as_secs_f64(),
            "waiting_for": self.waiting_for,
        })
    }

    fn text(&self) -> String {
        let mut lines = self.file.as_ref().map_or(vec![("saved", "not yet".into())], file_fields);
        lines.push(("waiting for", list(&self.waiting_for)));
        if !self.rebuild.is_empty() {
            let stages = self.rebuild.iter().map(|(name, tasks)| format!("{tasks} of {name}"));
            lines.push(("tasks to rerun if lost", list(stages)));
            lines.push(("which first took", time(self.rebuild_task_time)));
        }
        fields(lines)
    }
}

impl View for RecipeInfo {
    fn json(&self) -> Value {
        let recipe = &self.recipe;
        let bundle = recipe.bundle.iter().map(|(name, file)| (name, file.hash.to_string()));
        let (state, why) = recipe_state(&self.state);
        json!({
            "id": self.id.to_string(),
            "names": self.names,
            "state": state,
            "why": why,
            "command": recipe.command,
            "environment": recipe.environment,
            "bundle": Value::from_iter(bundle),
            "runtime": recipe.runtime,
            "no_lineage": recipe.no_lineage,
        })
    }

    fn text(&self) -> String {
        let recipe = &self.recipe;
        let (state, why) = recipe_state(&self.state);
        let variables = recipe.environment.iter().map(|(name, value)| format!("{name}={value}"));
        fields([
            ("id", self.id.to_string()),
            ("names", list(&self.names)),
            ("state", why.map_or(state.to_owned(), |why| format!("{state}: {why}"))),
            ("command", shell_words(&recipe.command)),
            ("environment", list(variables)),
            ("bundle", list(recipe.bundle.keys())),
            ("runtime", list(&recipe.runtime)),
            ("lineage", yes_or_no(!recipe.no_lineage)),
        ])
    }
}

fn recipe_state(state: &RecipeState) -> (&'static str, Option<&str>) {
    match state {
        RecipeState::Untried => ("untried", None),
        RecipeState::Approved => ("approved", None),
        RecipeState::Quarantined { why } => ("quarantined", Some(why)),
    }
}

impl View for Vec<RecipeInfo> {
    fn json(&self) -> Value {
        self.iter().map(View::json).collect()
    }

    fn text(&self) -> String {
        let row = |info: &RecipeInfo| {
            let state = recipe_state(&info.state).0.to_owned();
            [list(&info.names), state, info.id.to_string(), shell_words(&info.recipe.command)]
        };
        titled(["NAMES", "STATE", "ID", "COMMAND"], self.iter().map(row))
    }
}

impl View for JobInfo {
    fn json(&self) -> Value {
        let failure = match &self.state {
            JobState::Failed(failure) => Some(failure),
            _ => None,
        };
        let stages = self.stages.iter().map(
            |it| json!({"id": it.id, "name": it.name, "tasks": it.tasks, "tasks_saved": it.tasks_saved}),
        );
        json!({
            "id": self.id,
            "name": self.name,
            "state": self.state.name(),
            "elapsed_s": self.elapsed.as_secs_f64(),
            "tasks": self.tasks,
            "tasks_saved": self.tasks_saved,
            "waiting_for": self.waiting_for,
            "error": failure.map(|failure| &failure.error.message),
            "stderr": failure.map(|failure| &failure.stderr),
            "stages": Value::from_iter(stages),
        })
    }

    fn text(&self) -> String {
        let mut lines = vec![
            ("job", format!("{} ({})", self.id, self.name)),
            ("state", self.state.name().to_owned()),
            ("elapsed", time(self.elapsed)),
            ("saved", format!("{}/{} tasks", self.tasks_saved, self.tasks)),
        ];
        lines.extend(self.waiting_for.clone().map(|what| ("waiting for", what)));
        if let JobState::Failed(failure) = &self.state {
            lines.push(("error", failure.error.to_string()));
            lines.push(("stderr", format!("see `regrow job logs {}`", self.id)));
        }
        let stages = self.stages.iter();
        let rows = stages.map(|it| [it.name.clone(), format!("{}/{}", it.tasks_saved, it.tasks)]);
        format!("{}\n\n{}", fields(lines), titled(["STAGE", "SAVED"], rows))
    }
}

impl View for Vec<JobInfo> {
    fn json(&self) -> Value {
        self.iter().map(View::json).collect()
    }

    fn text(&self) -> String {
        let row = |job: &JobInfo| {
            [
                job.id.to_string(),
                job.name.clone(),
                job.state.name().to_owned(),
                format!("{}/{}", job.tasks_saved, job.tasks),
                time(job.elapsed),
                list(&job.waiting_for),
            ]
        };
        titled(["JOB", "NAME", "STATE", "SAVED", "ELAPSED", "WAITING FOR"], self.iter().map(row))
    }
}

/// A command on one line, quoted enough to show where each argument ends.
fn shell_words(command: &[String]) -> String {
    let quoted = |word: &String| match word.is_empty() || word.contains(char::is_whitespace) {
        true => format!("{word:?}"),
        false => word.clone(),
    };
    command.iter().map(quoted).collect::<Vec<_>>().join(" ")
}
