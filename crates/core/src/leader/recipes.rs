//! Registers recipes, has each tried once, and quarantines one whose rerun differs.

use std::{collections::BTreeMap, sync::Arc};

use rustc_hash::FxHashMap;

use super::{
    Core,
    requests::{page, page_size},
};
use crate::{
    ContentHash, ErrorKind, Fact, FilePath, Recipe, RecipeId, RecipeInfo, RecipeState, Response,
    Result, TaskId,
    catalog::{Catalog, RecipeRecord, encode, keys},
};

const RECIPE_BYTES_MAX: usize = 1 << 20;
const CACHED_RECIPES_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Recipes {
    cache: FxHashMap<RecipeId, RecipeRecord>,
    trials: FxHashMap<RecipeId, Trial>,
}

/// The one task that tries a recipe, and those that wait for the verdict.
struct Trial {
    task: TaskId,
    waiting: Vec<TaskId>,
}

pub(super) fn quarantined(catalog: &Catalog) -> BTreeMap<RecipeId, String> {
    let table = keys::quarantine(ContentHash([0; 32])).table();
    catalog.scan(&table, None, usize::MAX).into_iter().map(|(_, entry)| entry).collect()
}

impl Core {
    /// A recipe that some stage uses.
    pub(super) fn recipe(&mut self, id: RecipeId) -> &RecipeRecord {
        if self.recipes.cache.len() > CACHED_RECIPES_MAX {
            self.recipes.cache.clear();
        }
        let read = || self.catalog.get(&keys::recipe(id)).expect("a stage's recipe is kept");
        self.recipes.cache.entry(id).or_insert_with(read)
    }

    fn save_recipe(&mut self, id: RecipeId, record: RecipeRecord) {
        self.catalog.put(keys::recipe(id), &record);
        self.recipes.cache.insert(id, record);
    }

    pub(super) fn check_recipe(&self, recipe: &Recipe) -> Result<()> {
        let invalid = |why: String| Err(ErrorKind::Invalid.because(why));
        if recipe.command.first().is_none_or(String::is_empty) {
            return invalid("a recipe needs a program to run".into());
        }
        if encode(recipe).len() > RECIPE_BYTES_MAX {
            return invalid("the recipe is over 1 MiB; put long code in a script".into());
        }
        let variables = recipe.environment.iter().flat_map(|(name, value)| [name, value]);
        if recipe.command.iter().chain(variables).any(|text| text.contains('\0')) {
            return invalid("a recipe's command and environment cannot hold a NUL byte".into());
        }
        for (path, file) in &recipe.bundle {
            if path.split('/').any(|part| matches!(part, "" | "." | "..")) {
                return invalid(format!(
                    "the bundled file {path:?} is outside the program's folder"
                ));
            }
            if self.catalog.get(&keys::name(FilePath::of_program(file.hash).as_str())).is_none() {
                return invalid(format!("the bundled file {path:?} has not been uploaded"));
            }
        }
        Ok(())
    }

    /// Registers a checked recipe, if it is new.
    pub(super) fn register(&mut self, recipe: Arc<Recipe>) -> RecipeId {
        let id = recipe.id();
        if !self.recipes.cache.contains_key(&id) && self.catalog.get(&keys::recipe(id)).is_none() {
            let is_approved = recipe.no_lineage;
            self.save_recipe(id, RecipeRecord { recipe, names: Vec::new(), is_approved });
        }
        id
    }

    /// Gives a recipe a name. Stages that were submitted under the name keep the recipe they had.
    pub(super) fn add_recipe(&mut self, name: String, recipe: Recipe) -> Result<Response> {
        super::plan::check_name("recipe", &name)?;
        self.check_recipe(&recipe)?;
        let id = self.register(Arc::new(recipe));
        if let Some(earlier) = self.catalog.get(&keys::recipe_name(&name)) {
            let mut record = self.recipe(earlier).clone();
            record.names.retain(|other| *other != name);
            self.save_recipe(earlier, record);
        }
        self.catalog.put(keys::recipe_name(&name), &id);
        let mut record = self.recipe(id).clone();
        record.names.push(name);
        self.save_recipe(id, record.clone());
        Ok(Response::Recipe(Box::new(self.recipe_info(record))))
    }

    pub(super) fn find_recipe(&self, name: &str) -> Result<RecipeRecord> {
        let id = self.catalog.get(&keys::recipe_name(name)).or_else(|| name.parse().ok());
        id.and_then(|id| self.catalog.get(&keys::recipe(id))).ok_or_else(|| {
            ErrorKind::NotFound
                .because(format!("there is no recipe {name:?}; see `regrow recipe ls`"))
        })
    }

    pub(super) fn show_recipe(&self, name: &str) -> Result<Response> {
        Ok(Response::Recipe(Box::new(self.recipe_info(self.find_recipe(name)?))))
    }

    pub(super) fn list_recipes(&self, after: Option<&str>, limit: u32) -> Result<Response> {
        let after = after.map(str::parse).transpose();
        let after =
            after.map_err(|_| ErrorKind::Invalid.because("`after` is not a recipe's id"))?;
        let table = keys::recipe(ContentHash([0; 32])).table();
        let found = self.catalog.scan(&table, after.map(keys::recipe).as_ref(), page_size(limit));
        let recipes = found.into_iter().map(|(_, record)| self.recipe_info(record)).collect();
        Ok(Response::Recipes(page(recipes, limit, |recipe| recipe.id.to_string())))
    }

    fn recipe_info(&self, record: RecipeRecord) -> RecipeInfo {
        let id = record.recipe.id();
        let state = match self.graph.quarantined.get(&id) {
            Some(why) => RecipeState::Quarantined { why: why.clone() },
            None if record.is_approved => RecipeState::Approved,
            None => RecipeState::Untried,
        };
        RecipeInfo { id, names: record.names, recipe: Recipe::clone(&record.recipe), state }
    }

    pub(super) fn recipe_of(&self, task: TaskId) -> RecipeId {
        self.graph[task.stage].plan.program().recipe
    }

    /// Whether a task must wait for another to try its recipe. If none is doing so, it will.
    pub(super) fn awaits_trial(&mut self, task: TaskId) -> bool {
        let recipe = self.recipe_of(task);
        if self.recipe(recipe).is_approved {
            return false;
        }
        let trial =
            self.recipes.trials.entry(recipe).or_insert(Trial { task, waiting: Vec::new() });
        if trial.task != task {
            trial.waiting.push(task);
        }
        trial.task != task
    }

    pub(super) fn approve(&mut self, recipe: RecipeId) {
        let record = RecipeRecord { is_approved: true, ..self.recipe(recipe).clone() };
        self.save_recipe(recipe, record);
        self.end_trial(recipe);
    }

    /// If `task` was trying its recipe, lets another do so.
    pub(super) fn give_up_trial(&mut self, task: TaskId) {
        let recipe = self.recipe_of(task);
        if self.recipes.trials.get(&recipe).is_some_and(|trial| trial.task == task) {
            self.end_trial(recipe);
        }
    }

    fn end_trial(&mut self, recipe: RecipeId) {
        let waiting = self.recipes.trials.remove(&recipe).map(|trial| trial.waiting);
        waiting.into_iter().flatten().for_each(|task| self.runs.reconsider(task));
    }

    /// Stops trusting the recipe of a task whose rerun gave other bytes, and saves every live file
    /// that relied on it (rule 6).
    pub(super) fn quarantine(&mut self, task: TaskId) {
        let recipe = self.recipe_of(task);
        if self.graph.quarantined.contains_key(&recipe) {
            return;
        }
        let why = format!("{} gave other bytes when it was run again", self.describe_task(task));
        self.catalog.put(keys::quarantine(recipe), &(recipe, why.clone()));
        self.graph.quarantined.insert(recipe, why.clone());
        self.announce(Fact::Quarantined { why });
        self.graph.stage_ids().into_iter().for_each(|stage| self.rescue(stage));
    }
}
