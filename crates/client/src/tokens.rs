//! Creating, listing and revoking scoped tokens.

use std::time::Duration;

use futures::stream::BoxStream;
use regrow_core::{Request, Result, Scope, TokenId, TokenInfo};
use regrow_proto::Token;

use crate::{Client, client::fresh_token};

impl Client {
    /// Creates a token that may do what `scope` says, for `life` or until it is revoked. This client
    /// must have the cluster's token. The secret is worked out here, and stored nowhere.
    pub async fn create_token(
        &self,
        name: &str,
        scope: Scope,
        life: Option<Duration>,
    ) -> Result<(Token, TokenInfo)> {
        let (token, id, name) = (fresh_token(), TokenId(rand::random()), name.to_owned());
        let info = self.typed_call(Request::CreateToken { token, id, name, scope, life }).await?;
        Ok((self.coordinators().token().derive(&id.to_string()), info))
    }

    /// Every token that was ever created, by id. A scoped token is told only of itself.
    pub fn list_tokens(&self) -> BoxStream<'static, Result<TokenInfo>> {
        self.paged(|after| Request::ListTokens { after })
    }

    /// Revokes a token for good. Its jobs go on unless `cancel_jobs` is set.
    pub async fn revoke_token(&self, id: TokenId, cancel_jobs: bool) -> Result<TokenInfo> {
        self.typed_call(Request::RevokeToken { id, cancel_jobs }).await
    }
}
