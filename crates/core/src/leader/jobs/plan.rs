//! Checks a submitted job and turns it into stage plans. Nothing is changed until all of it passes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use crate::{
    ContentHash, Error, ErrorKind, FileId, FilePath, InputSource, JobId, JobSpec, Keep, Mapping,
    Naming, Recipe, RecipeRef, Result, Seed, StageId, StageSpec, TokenId,
    catalog::{PART_PREFIX, Program, StagePlan, encode, keys},
    graph::{Edge, EdgeSource, File},
    leader::{
        Core,
        clients::namespace::{Claim, Claims, claims_of, is_internal},
    },
};

const STAGES_MAX: usize = 10_000;
const OUTPUTS_PER_TASK_MAX: u32 = 1 << 16;
const INPUTS_PER_TASK_MAX: u64 = 100_000;
const FILES_PER_STAGE_MAX: u64 = 4_000_000;
const TASKS_PER_JOB_MAX: u64 = 4_000_000;
const READS_PER_JOB_MAX: u64 = 100_000_000;
/// A job is logged in one commit, and all else waits behind it. Prefixes and named recipes can make
/// it far larger than its request.
const JOB_BYTES_MAX: usize = 64 << 20;
const ARGUMENT_BYTES_MAX: usize = 256 << 10;

/// A stage that has passed its checks, with the id that it will get.
pub(crate) struct Planned {
    pub(crate) id: StageId,
    pub(crate) plan: StagePlan,
    pub(crate) recipe: Arc<Recipe>,
}

fn invalid(why: impl Into<String>) -> Error {
    ErrorKind::Invalid.because(why)
}

fn require(holds: bool, why: impl FnOnce() -> String) -> Result<()> {
    if holds { Ok(()) } else { Err(invalid(why())) }
}

pub(crate) fn check_name(of_what: &str, name: &str) -> Result<()> {
    let is_plain = (1..=200).contains(&name.len()) && !name.chars().any(char::is_control);
    require(is_plain, || format!("a {of_what}'s name must be 1 to 200 printable characters"))
}

impl Core {
    /// The job's stages, each after those that it reads.
    pub(crate) fn plan_job(
        &mut self,
        job: JobId,
        owner: Option<TokenId>,
        spec: &JobSpec,
    ) -> Result<Vec<Planned>> {
        check_name("job", &spec.name)?;
        let count = spec.stages.len();
        require((1..=STAGES_MAX).contains(&count), || "a job has 1 to 10,000 stages".into())?;
        let mut planned: Vec<Planned> = Vec::new();
        let mut earlier = BTreeMap::new();
        let mut claims = Claims::default();
        let (mut tasks, mut reads, mut bytes) = (0, 0, 0);
        let mut recipes = BTreeMap::new();
        for stage in in_reading_order(&spec.stages)? {
            let id = StageId(self.counters.last_stage.0 + 1 + planned.len() as u64);
            let in_stage = |error: Error| {
                error.kind.because(format!("stage {:?}: {}", stage.name, error.message))
            };
            let mut next = self.plan_stage(job, owner, id, stage, &earlier).map_err(in_stage)?;
            for claim in claims_of(&next.plan.naming) {
                let is_own = claims.rival_of(&claim).is_none();
                let (Claim::Path(path) | Claim::Prefix(path)) = &claim;
                require(is_own, || format!("the job writes {path} twice")).map_err(in_stage)?;
                self.check_free(&claim)?;
                claims.add(claim, id);
            }
            let StagePlan { tasks: count, outputs, inputs, .. } = &next.plan;
            tasks += u64::from(*count);
            reads += u64::from(*count) * reads_per_task(inputs, *count);
            require(tasks <= TASKS_PER_JOB_MAX && reads <= READS_PER_JOB_MAX, || {
                "a job has at most 4 million tasks and 100 million reads; split it".into()
            })?;
            // A recipe is logged once, but is read and checked for each stage that names it.
            bytes += encode(&next.plan).len() + encode(&next.recipe).len();
            let shared = recipes.entry(next.plan.program().recipe).or_insert(next.recipe);
            next.recipe = shared.clone();
            require(bytes <= JOB_BYTES_MAX, || {
                "a job's stages, each with its recipe and files, take at most 64 MiB; split it"
                    .into()
            })?;
            let source = EdgeSource::Stage { id, tasks: *count, outputs: *outputs };
            earlier.insert(stage.name.as_str(), source);
            planned.push(next);
        }
        Ok(planned)
    }

    fn plan_stage(
        &mut self,
        job: JobId,
        owner: Option<TokenId>,
        id: StageId,
        spec: &StageSpec,
        earlier: &BTreeMap<&str, EdgeSource>,
    ) -> Result<Planned> {
        let (recipe, arguments) = self.plan_recipe(spec)?;
        let mut inputs: Vec<Edge> = Vec::new();
        let mut stored_files = 0;
        for input in &spec.inputs {
            let source = match &input.source {
                InputSource::Stage { job: None, name } => earlier[name.as_str()].clone(),
                InputSource::Stage { job: Some(job), name } => self.stage_of_job(*job, name)?,
                InputSource::Files(paths) => {
                    let files = paths.iter().map(|path| self.resolve(path));
                    EdgeSource::Files(files.collect::<Result<_>>()?)
                }
                InputSource::Prefix(prefix) => EdgeSource::Files(self.files_under(prefix)?),
            };
            stored_files += if let EdgeSource::Files(files) = &source { files.len() } else { 1 };
            require(stored_files as u64 <= FILES_PER_STAGE_MAX, || {
                "it has too many inputs".into()
            })?;
            inputs.push(Edge { source, mapping: input.mapping });
        }
        let tasks = spec.tasks.or_else(|| inputs.iter().find_map(implied_tasks)).unwrap_or(1);
        check_shape(tasks, spec.outputs, &inputs)?;
        let naming = plan_naming(spec, tasks)?;
        let keep = match (spec.keep, &naming) {
            (Some(Keep::Forever), Naming::Unnamed) => {
                return Err(invalid("outputs that are kept forever need an output path"));
            }
            (Some(keep), _) => keep,
            (None, Naming::Unnamed) => Keep::UntilConsumed,
            (None, _) => Keep::Forever,
        };
        let seed = Seed::from(ContentHash::of(&encode(&(self.cluster, id))));
        let program =
            Program { job, owner, recipe: recipe.id(), arguments, limits: spec.limits, seed };
        let (name, program, outputs) = (spec.name.clone(), Some(program), spec.outputs);
        let plan = StagePlan { name, program, tasks, outputs, inputs, naming, keep };
        Ok(Planned { id, plan, recipe })
    }

    /// The stage's recipe and its parameters. Arguments that are code go into the recipe.
    fn plan_recipe(&self, spec: &StageSpec) -> Result<(Arc<Recipe>, Vec<String>)> {
        let recipe = match &spec.recipe {
            RecipeRef::Named(name) => self.find_recipe(name)?.recipe,
            RecipeRef::Inline(recipe) => Arc::new(recipe.clone()),
        };
        self.check_recipe(&recipe)?;
        let arguments = &spec.arguments;
        let is_short =
            arguments.iter().map(|word| word.len() + 1).sum::<usize>() <= ARGUMENT_BYTES_MAX;
        require(is_short && !arguments.iter().any(|word| word.contains('\0')), || {
            "its arguments must be under 256 KiB, with no NUL byte".into()
        })?;
        if arguments.is_empty() || !recipe.would_run(arguments) {
            return Ok((recipe, arguments.clone()));
        }
        let command = recipe.with_arguments(arguments);
        Ok((Arc::new(Recipe { command, ..Recipe::clone(&recipe) }), Vec::new()))
    }

    fn files_under(&mut self, prefix: &str) -> Result<Vec<FileId>> {
        let mut names = self.names(prefix, None, INPUTS_PER_TASK_MAX as usize + 1);
        require(names.len() as u64 <= INPUTS_PER_TASK_MAX, || {
            format!("more than 100,000 paths start with {prefix}")
        })?;
        names.retain(|(path, _)| !is_internal(path));
        if names.is_empty() {
            return Err(ErrorKind::NotFound.because(format!("no path starts with {prefix}")));
        }
        for (_, record) in &names {
            self.load(record.file.stage);
        }
        Ok(names.iter().map(|(_, record)| record.file).collect())
    }

    /// Another job's stage, if all its outputs are live or still to come.
    fn stage_of_job(&mut self, job: JobId, name: &str) -> Result<EdgeSource> {
        let not_found = |why| ErrorKind::NotFound.because(why);
        let record = self.catalog.get(&keys::job(job));
        let record = record.ok_or_else(|| not_found(format!("there is no job {job}")))?;
        let info = record.stages.iter().find(|stage| stage.name == name);
        let id = info.ok_or_else(|| not_found(format!("job {job} has no stage {name:?}")))?.id;
        let deleted = format!(
            "outputs of stage {name:?} of job {job} have been deleted; give that stage an output \
             path and keep it forever"
        );
        if !self.load(id) {
            return Err(not_found(deleted));
        }
        let stage = &self.graph[id];
        if !stage.status.is_open && stage.tasks_saved < stage.plan.tasks {
            return Err(not_found(format!("job {job} ended before its stage {name:?} did")));
        }
        let can_be_had = |file: &File| file.is_durable() || stage.status.has_lineage;
        let is_whole = stage.files().all(|(_, file)| stage.is_live(file) && can_be_had(file));
        // One that is not needed may be partly collected.
        if !is_whole || !stage.is_needed() {
            return Err(not_found(deleted));
        }
        Ok(EdgeSource::Stage { id, tasks: stage.plan.tasks, outputs: stage.plan.outputs })
    }
}

/// Sorts stages so that each comes after those that it reads, and otherwise as they were written.
fn in_reading_order(stages: &[StageSpec]) -> Result<Vec<&StageSpec>> {
    let mut by_name = BTreeMap::new();
    for (index, stage) in stages.iter().enumerate() {
        check_name("stage", &stage.name)?;
        let is_new = by_name.insert(stage.name.as_str(), index).is_none();
        require(is_new, || format!("two stages are named {:?}", stage.name))?;
    }
    let mut readers = vec![Vec::new(); stages.len()];
    let mut unsorted_inputs = vec![0; stages.len()];
    for (index, stage) in stages.iter().enumerate() {
        for input in &stage.inputs {
            let InputSource::Stage { job: None, name } = &input.source else { continue };
            let Some(&source) = by_name.get(name.as_str()) else {
                let reader = &stage.name;
                return Err(invalid(format!("stage {reader:?} reads {name:?}, which is no stage")));
            };
            readers[source].push(index);
            unsorted_inputs[index] += 1;
        }
    }
    let mut ready: BTreeSet<_> = (0..stages.len()).filter(|&at| unsorted_inputs[at] == 0).collect();
    let mut sorted = Vec::new();
    while let Some(index) = ready.pop_first() {
        sorted.push(&stages[index]);
        for &reader in &readers[index] {
            unsorted_inputs[reader] -= 1;
            if unsorted_inputs[reader] == 0 {
                ready.insert(reader);
            }
        }
    }
    match unsorted_inputs.iter().position(|&count| count > 0) {
        None => Ok(sorted),
        Some(index) => Err(invalid(format!(
            "the job has a cycle, so stage {:?} could never start",
            stages[index].name
        ))),
    }
}

fn implied_tasks(edge: &Edge) -> Option<u32> {
    match (edge.mapping, &edge.source) {
        (Mapping::OneToOne, source) => Some(source.shape().0 as u32),
        (Mapping::Shuffle, EdgeSource::Stage { outputs, .. }) => Some(*outputs),
        _ => None,
    }
}

/// How many files the last task reads. No other reads more.
fn reads_per_task(inputs: &[Edge], tasks: u32) -> u64 {
    inputs.iter().map(|edge| edge.file_count(tasks - 1, tasks)).sum()
}

fn check_shape(tasks: u32, outputs: u32, inputs: &[Edge]) -> Result<()> {
    require(tasks > 0, || "it needs at least one task".into())?;
    require((1..=OUTPUTS_PER_TASK_MAX).contains(&outputs), || {
        "a task has 1 to 65,536 outputs".into()
    })?;
    require(u64::from(tasks) * u64::from(outputs) <= FILES_PER_STAGE_MAX, || {
        "a stage writes at most 4 million files".into()
    })?;
    for edge in inputs {
        let ((rows, columns), count) = (edge.source.shape(), u64::from(tasks));
        require(rows > 0, || "an input has no files".into())?;
        let (fits, needs) = match (edge.mapping, &edge.source) {
            (Mapping::OneToOne, _) => (rows == count, format!("a one-to-one input has {rows}")),
            (Mapping::Gather, _) => (rows >= count, format!("there are only {rows} to gather")),
            (Mapping::Shuffle, EdgeSource::Stage { .. }) => {
                (columns == count, format!("the tasks that it shuffles have {columns} outputs"))
            }
            (Mapping::Shuffle, EdgeSource::Files(_)) => {
                (rows % count == 0, format!("{rows} files cannot be dealt evenly among them"))
            }
            (Mapping::Broadcast, _) => continue,
        };
        require(fits, || format!("it has {tasks} tasks, but {needs}"))?;
    }
    require(reads_per_task(inputs, tasks) <= INPUTS_PER_TASK_MAX, || {
        "a task reads at most 100,000 files; gather in two steps".into()
    })
}

fn plan_naming(spec: &StageSpec, tasks: u32) -> Result<Naming> {
    let is_allowed = |path: &FilePath| {
        require(!path.is_internal(), || format!("{path} is in a bucket that is the store's own"))
    };
    match &spec.naming {
        Naming::Unnamed => Ok(Naming::Unnamed),
        Naming::Folder(folder) => {
            let folder = folder.trim_end_matches('/');
            is_allowed(&format!("{folder}{PART_PREFIX}0000000-00000").parse()?)?;
            Ok(Naming::Folder(folder.to_owned()))
        }
        Naming::Paths(paths) => {
            let (given, files) = (paths.len(), (tasks * spec.outputs) as usize);
            require(given == files, || format!("it writes {files} files, but has {given} paths"))?;
            paths.iter().try_for_each(is_allowed)?;
            Ok(Naming::Paths(paths.clone()))
        }
    }
}
