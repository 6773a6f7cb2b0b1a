//! Answers a request that came with a scoped token. The cluster's token never comes this way.
//!
//! [`Core::admit`] names every request and has no default, so a new one does not compile
//! until someone has decided who may make it.

use crate::{
    ClusterStatus, ContentHash, FileId, FilePath, Lineage, Page, Request, RequestId, RequestToken,
    Response, Result, Right, TokenId, TokenInfo,
    catalog::encode,
    leader::{Core, clients::reads::removed},
};

impl Core {
    /// The response, or none if the request now waits.
    pub(crate) fn answer_scoped(
        &mut self,
        id: RequestId,
        holder: TokenId,
        mut request: Request,
    ) -> Result<Option<Response>> {
        let caller = &self.valid_token(holder)?;
        self.admit(caller, &mut request)?;
        let response = match request {
            Request::List { prefix, after, limit } => {
                Response::Entries(self.list_readable(caller, &prefix, after.as_deref(), limit)?)
            }
            Request::Browse { prefix, delimiter, after, limit } => {
                Response::Listing(self.browse_readable(caller, &prefix, &delimiter, after, limit)?)
            }
            Request::ListBuckets { after } => Response::Buckets(self.own_buckets(caller, after)),
            Request::BeginUpload { path, size, host, only_if } => {
                self.begin_scoped_upload(caller, path, size, &host, only_if)?
            }
            Request::CommitUpload { token, path, content, checkpoint, only_if } => self
                .once(token, |core| {
                    core.commit_scoped_upload(caller, path, content, checkpoint, only_if)
                })?,
            Request::AddRecipe { token, name, recipe } => {
                self.once(token, |core| core.add_own_recipe(caller, &name, recipe))?
            }
            Request::ShowRecipe { name } => self.show_own_recipe(caller, &name)?,
            Request::ListRecipes { after, limit } => self.list_own_recipes(caller, after, limit)?,
            Request::Submit { token, job } => {
                self.once(token, |core| core.submit_scoped(caller, job))?
            }
            Request::ListJobs { after, limit } => {
                self.list_jobs(after.as_deref(), limit, Some(holder))?
            }
            Request::Lineage { path } => self.visible_lineage(caller, &path)?,
            Request::Activity => Response::Activity(Box::new(self.activity(Some(holder)))),
            Request::Status => Response::Status(Box::new(public_status(self.status()))),
            Request::ListTokens { .. } => {
                Response::Tokens(Page { items: vec![caller.clone()], next: None })
            }
            admitted => return self.try_answer(id, admitted),
        };
        Ok(Some(response))
    }

    /// Refuses a request that the caller may not make, and makes a change's token the caller's own.
    fn admit(&mut self, caller: &TokenInfo, request: &mut Request) -> Result<()> {
        let make_own = |token: &mut RequestToken| *token = own(caller.id, *token);
        match request {
            Request::Stat { path }
            | Request::Open { path, .. }
            | Request::Lineage { path }
            | Request::Explain { path } => caller.require(Right::Read, path.as_str()),
            Request::CheckUpload { path } => caller.require(Right::Write, path.as_str()),
            Request::Locate { file, .. } => self.require_file(caller, *file),
            Request::WatchJob { job, .. }
            | Request::CancelJob { job }
            | Request::JobStages { job } => self.require_job(caller, *job),
            Request::ShowBucket { bucket } => caller.require_any_right(bucket),
            Request::Remove { token, path } | Request::MarkFolder { token, folder: path, .. } => {
                make_own(token);
                caller.require(Right::Write, path.as_str())
            }
            Request::RemovePrefix { token, prefix, .. } => {
                make_own(token);
                caller.require(Right::Write, prefix)
            }
            Request::SetBucket { token, bucket, .. } | Request::RemoveBucket { token, bucket } => {
                make_own(token);
                caller.require(Right::Write, &bucket.prefix())
            }
            // These are checked as they are carried out, so that a retry gets the first answer.
            Request::CommitUpload { token, .. }
            | Request::AddRecipe { token, .. }
            | Request::Submit { token, .. } => {
                make_own(token);
                Ok(())
            }
            // Each of these has an answer of its own in `answer_scoped`.
            Request::BeginUpload { .. }
            | Request::List { .. }
            | Request::Browse { .. }
            | Request::ListBuckets { .. }
            | Request::ShowRecipe { .. }
            | Request::ListRecipes { .. }
            | Request::ListJobs { .. }
            | Request::ListTokens { .. }
            | Request::Activity
            | Request::Status => Ok(()),
            Request::Drain { .. }
            | Request::ListCheckpoints { .. }
            | Request::ListObjects { .. }
            | Request::CountRecords { .. }
            | Request::RaiseBudget { .. }
            | Request::ShowStorage
            | Request::ClaimStorage { .. }
            | Request::CreateToken { .. }
            | Request::RevokeToken { .. }
            | Request::Clear { .. } => Err(caller.refusal("may not do an operator's work")),
        }
    }

    /// A file is in the bucket of the path that it was saved with. One with no path is in none.
    pub(crate) fn require_file(&mut self, caller: &TokenInfo, file: FileId) -> Result<()> {
        if !self.load(file.stage) || self.graph.file(file).is_none() {
            return Err(removed());
        }
        match self.may_read(caller, file) {
            true => Ok(()),
            false => Err(caller.refusal(&format!("has no right to read file {file}"))),
        }
    }

    fn may_read(&self, caller: &TokenInfo, file: FileId) -> bool {
        let path = self.graph[file.stage].plan.path_of(file);
        path.is_some_and(|path| caller.scope.allows(Right::Read, &path))
    }

    /// The whole graph, without others' commands or the paths of uploads that it may not read.
    fn visible_lineage(&mut self, caller: &TokenInfo, path: &FilePath) -> Result<Response> {
        let Lineage { file, mut stages } = self.lineage(path)?;
        for stage in &mut stages {
            match &self.graph[stage.id].plan.program {
                Some(program) if program.owner == Some(caller.id) => {}
                Some(_) => (stage.recipe, stage.command) = Default::default(),
                None if self.may_read(caller, FileId::of_upload(stage.id)) => {}
                None => stage.name = "a file in another bucket".into(),
            }
        }
        Ok(Response::Lineage(Lineage { file, stages }))
    }
}

/// Keeps each holder's remembered answers apart from everyone else's.
fn own(holder: TokenId, token: RequestToken) -> RequestToken {
    let hash = ContentHash::of(&encode(&(holder, token)));
    RequestToken(u128::from_be_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")))
}

/// Warnings name other owners' recipes and the operator's storage.
fn public_status(mut status: ClusterStatus) -> ClusterStatus {
    status.warnings.clear();
    for worker in &mut status.workers {
        (worker.info.pid, worker.info.dir, worker.info.warnings) = Default::default();
    }
    status
}
