//! The scoped tokens that exist: creating, listing and revoking them, and their expiry.
//!
//! A record is never deleted, so an id that was revoked cannot be created again.

use std::time::Duration;

use crate::{
    Error, ErrorKind, Request, Response, Result, Right, Scope, TokenId, TokenInfo, TokenState,
    WallTime,
    catalog::keys,
    leader::{Core, clients::requests::page, jobs::plan::check_name},
};

impl Core {
    pub(crate) fn create_token(
        &mut self,
        id: TokenId,
        name: String,
        scope: Scope,
        life: Option<Duration>,
    ) -> Result<Response> {
        check_name("token", &name)?;
        scope.check()?;
        if self.catalog.get(&keys::token(id)).is_some() {
            return Err(ErrorKind::Exists.because(format!("the id {id} is taken; draw another")));
        }
        let end = life.map(|life| self.wall_time.since_unix_epoch().saturating_add(life));
        let expires =
            end.map(|end| WallTime { unix_millis: end.as_millis().try_into().unwrap_or(u64::MAX) });
        let token = TokenInfo { id, name, scope, expires, state: TokenState::Valid };
        self.catalog.put(keys::token(id), &token);
        Ok(Response::Token(Box::new(token)))
    }

    pub(crate) fn list_tokens(&mut self, after: Option<&str>) -> Result<Response> {
        let after = after.map(str::parse).transpose()?.map(keys::token);
        let (table, limit) = (keys::token(TokenId(0)).table(), Request::PAGE_ITEMS_MAX);
        let found = self.catalog.scan(&table, after.as_ref(), limit as usize);
        let tokens = found.into_iter().map(|(_, token)| self.note_expiry(token)).collect();
        Ok(Response::Tokens(page(tokens, limit, |token| token.id.to_string())))
    }

    pub(crate) fn revoke_token(&mut self, id: TokenId, cancel_jobs: bool) -> Result<Response> {
        let token = self.catalog.get(&keys::token(id)).ok_or_else(|| {
            ErrorKind::NotFound.because(format!("there is no token {id}; see `regrow token ls`"))
        })?;
        let token = TokenInfo { state: TokenState::Revoked, ..token };
        self.catalog.put(keys::token(id), &token);
        if cancel_jobs {
            // Youngest first, or one that reads an older one would fail before it is cancelled.
            let open = self.jobs.open.values().rev().map(|job| &job.record);
            let own: Vec<_> = open.filter(|job| job.owner == Some(id)).map(|job| job.id).collect();
            for job in own {
                self.cancel_job(job)?;
            }
        }
        Ok(Response::Token(Box::new(token)))
    }

    /// The token with this id, if it may be used now.
    pub(crate) fn valid_token(&mut self, id: TokenId) -> Result<TokenInfo> {
        let why = match self.catalog.get(&keys::token(id)).map(|token| self.note_expiry(token)) {
            Some(token) => match token.state {
                TokenState::Valid => return Ok(token),
                TokenState::Expired => "has expired",
                TokenState::Revoked => "has been revoked",
            },
            None => "is not one of this cluster's",
        };
        Err(ErrorKind::Unauthorized.because(format!("token {id} {why}; ask for a new one")))
    }

    /// Logs an expiry when it is first seen, so that no leader with a slower clock undoes it.
    fn note_expiry(&mut self, mut token: TokenInfo) -> TokenInfo {
        if token.state == TokenState::Valid
            && token.expires.is_some_and(|end| end <= self.wall_time)
        {
            token.state = TokenState::Expired;
            self.catalog.put(keys::token(token.id), &token);
        }
        token
    }
}

impl TokenInfo {
    /// Refuses unless the token has `right` over every path that starts with `prefix`.
    pub(crate) fn require(&self, right: Right, prefix: &str) -> Result<()> {
        if self.scope.allows(right, prefix) {
            return Ok(());
        }
        let spans_buckets = prefix.matches('/').count() < 2;
        let advice = if spans_buckets { ", which lacks the / that ends a bucket" } else { "" };
        Err(self.refusal(&format!("has no right to {right} at {prefix:.1024}{advice}")))
    }

    pub(crate) fn refusal(&self, why: &str) -> Error {
        let Self { id, name, .. } = self;
        ErrorKind::Unauthorized.because(format!("token {id} ({name}) {why}; see `regrow token ls`"))
    }
}
