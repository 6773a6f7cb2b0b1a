//! Naming, describing and listing recipes.

use futures::stream::BoxStream;
use regrow_core::{Recipe, RecipeInfo, Request, Result};

use crate::{Client, client::fresh_token};

impl Client {
    /// Names a recipe whose bundle is uploaded. Its first task will be its trial; to try it now, see
    /// [`Self::register_recipe`].
    pub async fn add_recipe(&self, name: &str, recipe: Recipe) -> Result<RecipeInfo> {
        let (token, name) = (fresh_token(), name.to_owned());
        self.typed_call(Request::AddRecipe { token, name, recipe }).await
    }

    /// Describes the recipe with this name, or this id in hex.
    pub async fn show_recipe(&self, name: &str) -> Result<RecipeInfo> {
        self.typed_call(Request::ShowRecipe { name: name.to_owned() }).await
    }

    /// All recipes, in the order of their ids.
    pub fn list_recipes(&self) -> BoxStream<'static, Result<RecipeInfo>> {
        self.paged(|after| Request::ListRecipes { after, limit: Request::PAGE_ITEMS_MAX })
    }
}
