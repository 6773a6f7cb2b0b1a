//! The benchmark's pipeline, and the paths that its runs write.

use regrow_core::{
    InputSource, InputSpec, JobSpec, Keep, Limits, Mapping, Naming, Recipe, RecipeRef, StageSpec,
};

const WIDTH: u32 = 128;
const TEAMS: [&str; 8] =
    ["ads", "billing", "fraud", "growth", "logistics", "payments", "search", "telemetry"];
const TABLES: [&str; 7] =
    ["clickstream", "impressions", "inventory", "orders", "sessions", "shipments", "user_profiles"];
/// The bucket that is listed and removed as a whole.
pub(super) const BACKFILL: &str = "/backfill/";

/// One run of the pipeline. A stage of scratch files feeds four whose files are kept, each of which
/// reads the one before, and a narrow stage reads across the last.
#[derive(Clone)]
pub(super) struct Job {
    /// What the paths of all its kept files start with.
    pub(super) prefix: String,
    outputs: u32,
}

/// The prefixes that together cover every path.
pub(super) fn buckets() -> impl Iterator<Item = String> {
    let teams = TEAMS.iter().map(|team| format!("/{team}-lake/"));
    teams.chain([BACKFILL.to_owned(), "/scratch/".to_owned()])
}

impl Job {
    /// Runs go to all teams' tables in turn, so new paths land all over the namespace.
    pub(super) fn new(number: usize, outputs: u32, is_backfill: bool) -> Self {
        let (team, table) = (TEAMS[number % TEAMS.len()], TABLES[number % TABLES.len()]);
        let bucket =
            if is_backfill { format!("{BACKFILL}{team}") } else { format!("/{team}-lake") };
        let day = number / (TEAMS.len() * TABLES.len());
        let date = format!("{}-{:02}-{:02}", 2024 + day / 336, day / 28 % 12 + 1, day % 28 + 1);
        let run: u64 = rand::random();
        Self { prefix: format!("{bucket}/warehouse/{table}/dt={date}/run={run:016x}/"), outputs }
    }

    pub(super) fn tasks(&self) -> u64 {
        u64::from(5 * WIDTH + self.outputs)
    }

    pub(super) fn files_saved(&self) -> u64 {
        self.tasks() * u64::from(self.outputs)
    }

    pub(super) fn files_kept(&self) -> u64 {
        self.files_saved() - u64::from(WIDTH * self.outputs)
    }

    /// The path of one of its kept files.
    pub(super) fn any_path(&self) -> String {
        let stage = ["parse", "join", "enrich", "score"][rand::random_range(0..4)];
        let (task, output) = (rand::random_range(0..WIDTH), rand::random_range(0..self.outputs));
        format!("{}{stage}/part-{task:05}-{output:05}", self.prefix)
    }

    pub(super) fn spec(&self) -> JobSpec {
        let after = |source| [(source, Mapping::OneToOne)];
        let across = if self.outputs > 1 { Mapping::Shuffle } else { Mapping::Gather };
        let extract = StageSpec {
            naming: Naming::Folder(format!("/scratch{}extract", self.prefix)),
            keep: Some(Keep::UntilConsumed),
            ..self.stage("extract", WIDTH, &[])
        };
        let stages = vec![
            extract,
            self.stage("parse", WIDTH, &after("extract")),
            self.stage("join", WIDTH, &after("parse")),
            self.stage("enrich", WIDTH, &after("join")),
            self.stage("score", WIDTH, &after("enrich")),
            self.stage("rollup", self.outputs, &[("score", across)]),
        ];
        JobSpec { name: "nightly".to_owned(), stages }
    }

    fn stage(&self, name: &str, tasks: u32, inputs: &[(&str, Mapping)]) -> StageSpec {
        let command =
            [&format!("/usr/bin/{name}"), "{in}", "--", "{out}"].map(str::to_owned).into();
        let input = |&(name, mapping): &(&str, Mapping)| InputSpec {
            source: InputSource::Stage { job: None, name: name.to_owned() },
            mapping,
        };
        StageSpec {
            name: name.to_owned(),
            recipe: RecipeRef::Inline(Recipe { command, ..Recipe::default() }),
            arguments: vec![format!("--partition={}", self.prefix)],
            tasks: Some(tasks),
            outputs: self.outputs,
            inputs: inputs.iter().map(input).collect(),
            naming: Naming::Folder(format!("{}{name}", self.prefix)),
            keep: Some(Keep::Forever),
            limits: Limits::default(),
        }
    }
}
