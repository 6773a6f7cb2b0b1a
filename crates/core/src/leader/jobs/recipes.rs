//! Registers recipes, has each tried once, and quarantines one whose rerun differs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rustc_hash::FxHashMap;

use super::plan::check_name;
use crate::{
    ContentHash, ErrorKind, Fact, FilePath, Page, Recipe, RecipeId, RecipeInfo, RecipeState,
    Response, Result, TaskId,
    catalog::{Catalog, RecipeRecord, RecipeUse, encode, keys},
    leader::{
        Core,
        clients::requests::{page, page_size},
    },
};

const RECIPE_BYTES_MAX: usize = 1 << 20;
/// Of the largest recipes, these are half of what a message holds.
const RECIPES_PER_PAGE_MAX: u32 = 32;
/// How long a recipe with no name and no stage is kept, so that a weekly job is not tried afresh.
const IDLE_RECIPE_LIFE: Duration = Duration::from_secs(10 * 24 * 3600);
const CACHED_RECIPES_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Recipes {
    cache: FxHashMap<RecipeId, RecipeRecord>,
    trials: FxHashMap<RecipeId, Trial>,
}

/// The one task that tries a recipe, and those that wait for the verdict.
struct Trial {
    task: TaskId,
    waiting: Vec<TaskId>,
}

pub(crate) fn quarantined(catalog: &Catalog) -> BTreeMap<RecipeId, String> {
    let table = keys::quarantine(ContentHash([0; 32])).table();
    catalog.scan(&table, None, usize::MAX).into_iter().map(|(_, entry)| entry).collect()
}

impl Core {
    /// A recipe that some stage uses.
    pub(crate) fn recipe(&mut self, id: RecipeId) -> &RecipeRecord {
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

    pub(crate) fn check_recipe(&self, recipe: &Recipe) -> Result<()> {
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
    pub(crate) fn register(&mut self, recipe: Arc<Recipe>) -> RecipeId {
        let id = recipe.id();
        if !self.recipes.cache.contains_key(&id) && self.catalog.get(&keys::recipe(id)).is_none() {
            for file in recipe.bundle.values() {
                self.catalog.count(keys::program(file.hash), 1);
            }
            let is_approved = recipe.no_lineage;
            self.save_recipe(id, RecipeRecord { recipe, names: Vec::new(), is_approved });
        }
        id
    }

    /// Changes the number of stages that use a recipe. At zero, its time starts to run out.
    pub(crate) fn count_stages(&mut self, id: RecipeId, change: i64) {
        let stages = match self.catalog.get(&keys::recipe_use(id)) {
            Some(RecipeUse::Stages(stages)) => stages,
            Some(RecipeUse::IdleUntil(expires)) => {
                self.catalog.delete_early(keys::recipe_use(id), expires);
                0
            }
            None => 0,
        };
        let expires = self.now + IDLE_RECIPE_LIFE;
        match stages.checked_add_signed(change).expect("a stage is collected once") {
            0 => self.catalog.put_until(
                keys::recipe_use(id),
                &RecipeUse::IdleUntil(expires),
                expires,
            ),
            stages => self.catalog.put(keys::recipe_use(id), &RecipeUse::Stages(stages)),
        }
    }

    /// Forgets a recipe that has long been idle, and the program files that only it had (rule 3).
    /// A quarantine stays, in case the same recipe comes again.
    pub(crate) fn collect_recipe(&mut self, id: RecipeId) {
        let RecipeRecord { recipe, names, .. } = self.recipe(id).clone();
        if !names.is_empty() {
            return;
        }
        self.recipes.cache.remove(&id);
        self.catalog.delete(keys::recipe(id));
        for file in recipe.bundle.values() {
            if self.catalog.count(keys::program(file.hash), -1) == 0
                && let Ok(program) = self.resolve(&FilePath::of_program(file.hash))
            {
                self.remove_name(program);
                self.forget_holders(file.hash);
            }
        }
    }

    /// Gives a recipe a name. Stages that were submitted under the name keep the recipe they had.
    pub(crate) fn add_recipe(&mut self, name: String, recipe: Recipe) -> Result<Response> {
        check_name("recipe", &name)?;
        self.check_recipe(&recipe)?;
        let id = self.register(Arc::new(recipe));
        if let Some(earlier) = self.catalog.get(&keys::recipe_name(&name)) {
            let mut record = self.recipe(earlier).clone();
            record.names.retain(|other| *other != name);
            self.save_recipe(earlier, record);
            self.count_stages(earlier, 0);
        }
        self.catalog.put(keys::recipe_name(&name), &id);
        let mut record = self.recipe(id).clone();
        record.names.push(name);
        self.save_recipe(id, record.clone());
        Ok(Response::Recipe(Box::new(self.recipe_info(record))))
    }

    pub(crate) fn find_recipe(&self, name: &str) -> Result<RecipeRecord> {
        let id = self.catalog.get(&keys::recipe_name(name)).or_else(|| name.parse().ok());
        id.and_then(|id| self.catalog.get(&keys::recipe(id))).ok_or_else(|| {
            ErrorKind::NotFound
                .because(format!("there is no recipe {name:?}; see `regrow recipe ls`"))
        })
    }

    pub(crate) fn show_recipe(&self, name: &str) -> Result<Response> {
        Ok(Response::Recipe(Box::new(self.recipe_info(self.find_recipe(name)?))))
    }

    pub(crate) fn list_recipes(&self, after: Option<&str>, limit: u32) -> Result<Page<RecipeInfo>> {
        let after = after.map(str::parse).transpose();
        let after =
            after.map_err(|_| ErrorKind::Invalid.because("`after` is not a recipe's id"))?;
        let table = keys::recipe(ContentHash([0; 32])).table();
        let limit = limit.min(RECIPES_PER_PAGE_MAX);
        let found = self.catalog.scan(&table, after.map(keys::recipe).as_ref(), page_size(limit));
        let recipes = found.into_iter().map(|(_, record)| self.recipe_info(record)).collect();
        Ok(page(recipes, limit, |recipe| recipe.id.to_string()))
    }

    pub(crate) fn recipe_info(&self, record: RecipeRecord) -> RecipeInfo {
        let id = record.recipe.id();
        let state = match self.graph.quarantined.get(&id) {
            Some(why) => RecipeState::Quarantined { why: why.clone() },
            None if record.is_approved => RecipeState::Approved,
            None => RecipeState::Untried,
        };
        RecipeInfo { id, names: record.names, recipe: Recipe::clone(&record.recipe), state }
    }

    pub(crate) fn recipe_of(&self, task: TaskId) -> RecipeId {
        self.graph[task.stage].plan.program().recipe
    }

    /// Whether a task must wait for another to try its recipe. If none is doing so, it will.
    pub(crate) fn awaits_trial(&mut self, task: TaskId) -> bool {
        let recipe = self.recipe_of(task);
        if self.recipe(recipe).is_approved || self.is_nothing_pinned() {
            return false;
        }
        let trial =
            self.recipes.trials.entry(recipe).or_insert(Trial { task, waiting: Vec::new() });
        if trial.task != task {
            trial.waiting.push(task);
        }
        trial.task != task
    }

    /// Whether tasks run, but only on hosts that cannot pin them. No verdict can come from those.
    fn is_nothing_pinned(&self) -> bool {
        let takers = self.workers.iter().filter(|(id, _)| self.takes_tasks(*id));
        let mut can_pin = takers.map(|(_, worker)| worker.info.can_pin).peekable();
        can_pin.peek().is_some() && !can_pin.any(|can_pin| can_pin)
    }

    /// Whether a task's run is a rerun or a trial, and so belongs on a host that can pin it.
    pub(crate) fn wants_pins(&mut self, task: TaskId) -> bool {
        self.graph.is_saved(task) || !self.recipe(self.recipe_of(task)).is_approved
    }

    pub(crate) fn approve(&mut self, recipe: RecipeId) {
        let record = RecipeRecord { is_approved: true, ..self.recipe(recipe).clone() };
        self.save_recipe(recipe, record);
        self.end_trial(recipe);
    }

    /// If `task` was trying its recipe, lets another do so.
    pub(crate) fn give_up_trial(&mut self, task: TaskId) {
        let recipe = self.recipe_of(task);
        if self.recipes.trials.get(&recipe).is_some_and(|trial| trial.task == task) {
            self.end_trial(recipe);
        }
    }

    fn end_trial(&mut self, recipe: RecipeId) {
        let waiting = self.recipes.trials.remove(&recipe).map(|trial| trial.waiting);
        waiting.into_iter().flatten().for_each(|task| self.runs.reconsider(task));
    }

    /// Stops trusting the recipe of a task whose rerun did not repeat it, and saves every live file
    /// that relied on it (rule 6).
    pub(crate) fn quarantine(&mut self, task: TaskId, what_it_did: &str) {
        let recipe = self.recipe_of(task);
        if self.graph.quarantined.contains_key(&recipe) {
            return;
        }
        let why = format!("{} {what_it_did} when it was run again", self.describe_task(task));
        self.catalog.put(keys::quarantine(recipe), &(recipe, why.clone()));
        self.graph.quarantined.insert(recipe, why.clone());
        self.announce(Fact::Quarantined { why });
        self.graph.stage_ids().into_iter().for_each(|stage| self.rescue(stage));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ByteRate, ClusterId, Epoch, Event, MemoryStore, Settings, policy};

    #[test]
    fn a_recipe_is_collected_once_it_has_long_had_neither_a_stage_nor_a_name() {
        let (budget, worker_timeout) = (Duration::from_secs(1), Duration::from_secs(1));
        let settings =
            Settings { budget, budget_slots: 1, durable_rate: ByteRate(1), worker_timeout };
        let store = MemoryStore::default();
        store.apply(Core::create(ClusterId(1), &settings));
        let mut core = Core::recover(Box::new(store), Epoch(1), policy::shipped()).unwrap();
        let recipes = ["renamed", "named", "used", "idle"]
            .map(|program| Recipe { command: vec![program.into()], ..Recipe::default() });
        for recipe in &recipes[..2] {
            core.add_recipe("name".into(), recipe.clone()).unwrap();
        }
        for recipe in &recipes[1..] {
            let id = core.register(Arc::new(recipe.clone()));
            core.count_stages(id, 1);
            core.count_stages(id, -1);
        }
        core.count_stages(recipes[2].id(), 1);

        let mut kept_after = |elapsed| {
            core.handle(elapsed, Event::Tick);
            recipes.each_ref().map(|recipe| core.find_recipe(&recipe.id().to_string()).is_ok())
        };
        assert_eq!(kept_after(IDLE_RECIPE_LIFE / 2), [true; 4]);
        assert_eq!(kept_after(IDLE_RECIPE_LIFE * 2), [false, true, true, false]);
    }
}
