//! The job file, in TOML or JSON, and how it becomes a [`JobSpec`]. docs/jobs.md is its reference.

use std::{
    collections::BTreeMap,
    fmt,
    path::{Path, PathBuf},
    time::Duration,
};

use regrow_core::{
    ByteCount, ErrorKind, FilePath, InputSource, InputSpec, JobId, JobInfo, JobSpec, Keep, Limits,
    Mapping, Naming, Recipe, RecipeRef, Result, StageSpec,
};
use serde::{Deserialize, Deserializer, de};

use crate::{Client, Program};

/// A job file that has been understood, and whose programs are not uploaded yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JobFile {
    name: String,
    /// Each stage, with the program that is to replace its recipe if it has one.
    stages: Vec<(StageSpec, Option<Program>)>,
}

impl Client {
    /// Uploads a job file's programs, and gives the job to submit.
    pub async fn prepare_job(&self, file: &JobFile) -> Result<JobSpec> {
        let mut uploaded: Vec<(&Program, Recipe)> = Vec::new();
        let mut stages = Vec::new();
        for (stage, program) in &file.stages {
            let mut stage = stage.clone();
            if let Some(program) = program {
                let known = uploaded.iter().position(|(other, _)| *other == program);
                if known.is_none() {
                    let recipe = self.upload_program(program).await.map_err(|error| {
                        error.kind.because(format!("stage `{}`: {error}", stage.name))
                    })?;
                    uploaded.push((program, recipe));
                }
                let (_, recipe) = &uploaded[known.unwrap_or(uploaded.len() - 1)];
                stage.recipe = RecipeRef::Inline(recipe.clone());
            }
            stages.push(stage);
        }
        Ok(JobSpec { name: file.name.clone(), stages })
    }

    /// Reads the job file at `local`, uploads its programs and starts the job.
    pub async fn submit_file(&self, local: &Path) -> Result<JobInfo> {
        self.submit(self.prepare_job(&JobFile::read(local)?).await?).await
    }
}

impl JobFile {
    /// Reads a job file. Local paths in it are relative to its folder.
    pub fn read(local: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(local).map_err(|error| {
            ErrorKind::Invalid.because(format!("cannot read {}: {error}", local.display()))
        })?;
        Self::parse(&text, local)
    }

    /// Understands `text` as if it had been read from `local`. It is JSON if it starts with `{` or
    /// `local` ends in `.json`, and TOML otherwise.
    pub fn parse(text: &str, local: &Path) -> Result<Self> {
        let is_json = text.trim_start().starts_with('{')
            || local.extension().is_some_and(|extension| extension == "json");
        let job: Result<Job, String> = match is_json {
            true => serde_json::from_str(text).map_err(|error| error.to_string()),
            false => toml::from_str(text).map_err(|error| error.to_string()),
        };
        job.and_then(|job| job.understand(local)).map_err(|why| {
            ErrorKind::Invalid.because(format!("{}: {}", local.display(), why.trim_end()))
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Job {
    name: Option<String>,
    #[serde(default)]
    recipes: BTreeMap<String, RecipeTable>,
    stages: Vec<Stage>,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct RecipeTable {
    command: Vec<String>,
    #[serde(default)]
    env: BTreeMap<String, String>,
    #[serde(default)]
    bundle: Vec<PathBuf>,
    #[serde(default)]
    runtime: Vec<PathBuf>,
    #[serde(default)]
    no_lineage: bool,
}

/// The recipe's keys are repeated here, since `flatten` would lose unknown keys and line numbers.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Stage {
    name: String,
    recipe: Option<String>,
    #[serde(default)]
    command: Vec<String>,
    #[serde(default)]
    env: BTreeMap<String, String>,
    #[serde(default)]
    bundle: Vec<PathBuf>,
    #[serde(default)]
    runtime: Vec<PathBuf>,
    #[serde(default)]
    no_lineage: bool,
    #[serde(default)]
    args: Vec<String>,
    tasks: Option<u32>,
    outputs: Option<u32>,
    #[serde(default)]
    inputs: Vec<Input>,
    output: Option<Output>,
    keep: Option<Keep>,
    #[serde(default, deserialize_with = "parse_timeout")]
    timeout: Option<Duration>,
    heap: Option<ByteCount>,
    processes: Option<u32>,
}

#[derive(Deserialize)]
#[serde(try_from = "InputTable")]
struct Input(InputSpec);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InputTable {
    stage: Option<String>,
    job: Option<JobId>,
    files: Option<Vec<FilePath>>,
    prefix: Option<String>,
    map: Mapping,
}

struct Output(Naming);

fn parse_timeout<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    let text = Option::<String>::deserialize(from)?;
    text.map(|text| regrow_core::duration::parse(&text))
        .transpose()
        .map_err(serde::de::Error::custom)
}

impl Job {
    fn understand(self, local: &Path) -> Result<JobFile, String> {
        if self.stages.is_empty() {
            return Err("the job has no stages".to_owned());
        }
        let base = local.parent().unwrap_or(local);
        let stem = || local.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let stages = self.stages.into_iter().map(|stage| {
            let name = stage.name.clone();
            stage.understand(&self.recipes, base).map_err(|why| format!("stage `{name}`: {why}"))
        });
        let stages = stages.collect::<Result<_, _>>()?;
        Ok(JobFile { name: self.name.unwrap_or_else(stem), stages })
    }
}

impl Stage {
    fn understand(
        self,
        recipes: &BTreeMap<String, RecipeTable>,
        base: &Path,
    ) -> Result<(StageSpec, Option<Program>), &'static str> {
        let Self { command, env, bundle, runtime, no_lineage, .. } = self;
        let own = RecipeTable { command, env, bundle, runtime, no_lineage };
        let table = match &self.recipe {
            None if own.command.is_empty() => return Err("give it a `command` or a `recipe`"),
            None => Some(own),
            Some(name) if own == RecipeTable::default() => recipes.get(name).cloned(),
            Some(_) => {
                return Err(
                    "`command`, `env`, `bundle`, `runtime` and `no_lineage` are parts of a \
                            recipe, so they cannot go beside `recipe`; pass `args` to it instead",
                );
            }
        };
        let program = table.map(|table| Program {
            command: table.command,
            environment: table.env,
            bundle: table.bundle,
            runtime: table.runtime,
            no_lineage: table.no_lineage,
            base: base.to_owned(),
        });
        let defaults = Limits::default();
        let stage = StageSpec {
            name: self.name,
            recipe: RecipeRef::Named(self.recipe.unwrap_or_default()),
            arguments: self.args,
            tasks: self.tasks,
            outputs: self.outputs.unwrap_or(1),
            inputs: self.inputs.into_iter().map(|input| input.0).collect(),
            naming: self.output.map_or(Naming::Unnamed, |output| output.0),
            keep: self.keep,
            limits: Limits {
                time: self.timeout.unwrap_or(defaults.time),
                heap: self.heap.unwrap_or(defaults.heap),
                processes: self.processes.unwrap_or(defaults.processes),
            },
        };
        Ok((stage, program))
    }
}

impl TryFrom<InputTable> for Input {
    type Error = &'static str;

    fn try_from(table: InputTable) -> Result<Self, Self::Error> {
        let source = match (table.stage, table.job, table.files, table.prefix) {
            (Some(name), job, None, None) => InputSource::Stage { job, name },
            (None, None, Some(files), None) => InputSource::Files(files),
            (None, None, None, Some(prefix)) => InputSource::Prefix(prefix),
            _ => {
                return Err(
                    "an input has one of `stage` (perhaps with `job`), `files` and `prefix`",
                );
            }
        };
        Ok(Self(InputSpec { source, mapping: table.map }))
    }
}

// By hand, since an untagged enum says only that nothing matched, and not what is wrong with a path.
impl<'de> Deserialize<'de> for Output {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(OutputVisitor).map(Self)
    }
}

struct OutputVisitor;

impl<'de> de::Visitor<'de> for OutputVisitor {
    type Value = Naming;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a folder such as \"/bucket/folder\", or a list of paths")
    }

    fn visit_str<E: de::Error>(self, folder: &str) -> Result<Naming, E> {
        let folder = folder.strip_suffix('/').unwrap_or(folder);
        format!("{folder}/part-00000").parse::<FilePath>().map_err(E::custom)?;
        Ok(Naming::Folder(folder.to_owned()))
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, paths: A) -> Result<Naming, A::Error> {
        Vec::deserialize(de::value::SeqAccessDeserializer::new(paths)).map(Naming::Paths)
    }
}
