//! The jobs and recipes of a scoped token. A job may do nothing that its owner could not do by
//! hand, and a task sees only what its job names, so the check at submission is the only one.
//!
//! Each token has recipe names of its own, so nobody can change what another's name runs.

use std::collections::BTreeSet;

use crate::{
    ErrorKind, InputSource, JobId, JobSpec, Keep, Naming, Recipe, RecipeInfo, RecipeRef, Response,
    Result, Right, TokenInfo,
    catalog::keys,
    leader::{
        Core,
        clients::namespace::{Claim, claims_of},
        jobs::plan::{Planned, check_name},
    },
};

impl Core {
    pub(crate) fn require_job(&self, caller: &TokenInfo, job: JobId) -> Result<()> {
        match self.catalog.get(&keys::job(job)) {
            Some(record) if record.owner != Some(caller.id) => {
                Err(caller.refusal(&format!("did not start job {job}")))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn submit_scoped(
        &mut self,
        caller: &TokenInfo,
        mut job: JobSpec,
    ) -> Result<Response> {
        caller.require_running()?;
        for stage in &mut job.stages {
            match &mut stage.recipe {
                RecipeRef::Inline(recipe) => self.require_bundle(caller, recipe)?,
                RecipeRef::Named(name) => *name = self.stored_name(caller, name)?,
            }
            for input in &stage.inputs {
                self.require_input(caller, &input.source)?;
            }
            require_outputs(caller, Right::Write, &stage.naming)?;
            require_outputs(caller, Right::Run, &stage.naming)?;
        }
        self.submit(job, Some(caller))
    }

    /// To read a file that is kept until it is consumed is to remove it, which takes `write`.
    pub(crate) fn require_consuming(&self, caller: &TokenInfo, planned: &[Planned]) -> Result<()> {
        let parents: BTreeSet<_> = planned.iter().flat_map(|stage| stage.plan.parents()).collect();
        // The job's own stages are not in the graph yet.
        for source in parents.into_iter().filter_map(|id| self.graph.stage(id)) {
            if source.plan.keep == Keep::UntilConsumed
                && require_outputs(caller, Right::Write, &source.plan.naming).is_err()
            {
                return Err(caller.refusal(&format!(
                    "has no right to remove the outputs of {}, as reading them in a job would, \
                     since they have keep = \"until-consumed\"",
                    self.describe(source.id)
                )));
            }
        }
        Ok(())
    }

    fn require_input(&mut self, caller: &TokenInfo, source: &InputSource) -> Result<()> {
        match source {
            InputSource::Files(paths) => {
                paths.iter().try_for_each(|path| caller.require(Right::Read, path.as_str()))
            }
            InputSource::Prefix(prefix) => caller.require(Right::Read, prefix),
            InputSource::Stage { job: None, .. } => Ok(()),
            InputSource::Stage { job: Some(job), name } => {
                if self.require_job(caller, *job).is_ok() || self.may_read_stage(caller, *job, name)
                {
                    return Ok(());
                }
                Err(caller
                    .refusal(&format!("has no right to read stage {name:.200?} of job {job}")))
            }
        }
    }

    /// Whether all the outputs of another owner's stage have paths that the caller may read.
    fn may_read_stage(&mut self, caller: &TokenInfo, job: JobId, name: &str) -> bool {
        let stages = self.catalog.get(&keys::job(job)).map(|job| job.stages).unwrap_or_default();
        let Some(stage) = stages.iter().find(|stage| stage.name == name) else { return false };
        self.load(stage.id) && {
            let naming = &self.graph[stage.id].plan.naming;
            *naming != Naming::Unnamed && require_outputs(caller, Right::Read, naming).is_ok()
        }
    }

    /// A task can copy its program to its output, so to know a file's hash is not enough.
    fn require_bundle(&self, caller: &TokenInfo, recipe: &Recipe) -> Result<()> {
        let is_own = |hash| self.catalog.get(&keys::program_holder(hash, caller.id)).is_some();
        match recipe.bundle.iter().find(|(_, file)| !is_own(file.hash)) {
            None => Ok(()),
            Some((path, _)) => Err(caller.refusal(&format!("has not uploaded {path:.200?}"))),
        }
    }

    pub(crate) fn add_own_recipe(
        &mut self,
        caller: &TokenInfo,
        name: &str,
        recipe: Recipe,
    ) -> Result<Response> {
        caller.require_running()?;
        check_name("recipe", name)?;
        self.require_bundle(caller, &recipe)?;
        self.add_recipe(caller.recipe_prefix() + name, recipe)?;
        self.show_own_recipe(caller, name)
    }

    pub(crate) fn show_own_recipe(&self, caller: &TokenInfo, name: &str) -> Result<Response> {
        let record = self.find_recipe(&self.stored_name(caller, name)?)?;
        Ok(Response::Recipe(Box::new(with_own_names(caller, self.recipe_info(record)))))
    }

    pub(crate) fn list_own_recipes(
        &self,
        caller: &TokenInfo,
        after: Option<String>,
        limit: u32,
    ) -> Result<Response> {
        let mut page = self.list_recipes(after.as_deref(), limit)?;
        let recipes = page.items.into_iter().map(|recipe| with_own_names(caller, recipe));
        page.items = recipes.filter(|recipe| !recipe.names.is_empty()).collect();
        Ok(Response::Recipes(page))
    }

    /// The name in the catalog of a recipe that the caller has named, given that name or its id.
    fn stored_name(&self, caller: &TokenInfo, name: &str) -> Result<String> {
        let prefix = caller.recipe_prefix();
        let stored = format!("{prefix}{name}");
        if self.catalog.get(&keys::recipe_name(&stored)).is_some() {
            return Ok(stored);
        }
        let by_id = name.parse().ok().and_then(|id| self.catalog.get(&keys::recipe(id)));
        let mut names = by_id.into_iter().flat_map(|record| record.names);
        names.find(|stored| stored.starts_with(&prefix)).ok_or_else(|| {
            let why = format!("this token has no recipe {name:.200?}; see `regrow recipe ls`");
            ErrorKind::NotFound.because(why)
        })
    }
}

impl TokenInfo {
    pub(crate) fn require_running(&self) -> Result<()> {
        match self.scope.buckets(Right::Run).next() {
            Some(_) => Ok(()),
            None => Err(self.refusal("has no right to run")),
        }
    }

    /// The cluster's token sees these names whole, and may give one to share a recipe.
    fn recipe_prefix(&self) -> String {
        format!("{}/", self.id)
    }
}

fn require_outputs(caller: &TokenInfo, right: Right, naming: &Naming) -> Result<()> {
    claims_of(naming)
        .iter()
        .try_for_each(|(Claim::Path(at) | Claim::Prefix(at))| caller.require(right, at))
}

fn with_own_names(caller: &TokenInfo, recipe: RecipeInfo) -> RecipeInfo {
    let prefix = caller.recipe_prefix();
    let own = recipe.names.iter().filter_map(|name| name.strip_prefix(&prefix));
    RecipeInfo { names: own.map(str::to_owned).collect(), ..recipe }
}
