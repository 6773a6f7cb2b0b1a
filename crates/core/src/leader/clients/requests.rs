//! Routes clients' requests, makes changes happen once, and keeps the requests that must wait.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::{head_starts::HeadStarts, uploads::EarlyCopy};
use crate::{
    Action, ErrorKind, FileId, JobId, Page, Precondition, Request, RequestId, RequestToken,
    Response, Result, StageId, TokenId,
    catalog::keys,
    leader::{Core, Timer},
};

#[derive(Default)]
pub(crate) struct Clients {
    waiting: FxHashMap<RequestId, Wait>,
    /// The uploads that this leader has begun and not seen committed.
    pub(crate) uploads: FxHashMap<StageId, Option<EarlyCopy>>,
    pub(crate) head_starts: HeadStarts,
}

/// What a request is waiting for.
pub(crate) enum Wait {
    File(FileId),
    Job(JobId),
    Drain(String),
}

impl Core {
    pub(crate) fn on_request(&mut self, id: RequestId, holder: Option<TokenId>, request: Request) {
        let answer = match holder {
            None => self.try_answer(id, request),
            Some(holder) => self.answer_scoped(id, holder, request),
        };
        match answer {
            Ok(None) => {}
            Ok(Some(response)) => self.actions.push(Action::Reply(id, Ok(response))),
            Err(error) => self.actions.push(Action::Reply(id, Err(error))),
        }
    }

    /// The response, or none if the request now waits.
    pub(crate) fn try_answer(
        &mut self,
        id: RequestId,
        request: Request,
    ) -> Result<Option<Response>> {
        let response = match request {
            Request::Open { path, wait } => return self.open(id, &path, wait),
            Request::Locate { file, failed, wait } => return self.locate(id, file, &failed, wait),
            Request::WatchJob { job, wait } => return self.watch_job(id, job, wait),
            Request::Drain { worker, wait } => return self.drain(id, worker, wait),
            Request::Stat { path } => {
                let file = self.resolve(&path)?;
                Response::File(self.file_info(file))
            }
            Request::List { prefix, after, limit } => {
                Response::Entries(self.list(&prefix, after.as_deref(), limit))
            }
            Request::Remove { token, path } => self.once(token, |core| core.remove(&path))?,
            Request::RemovePrefix { token, prefix, limit } => {
                self.once(token, |core| core.remove_prefix(&prefix, limit))?
            }
            Request::BeginUpload { path, size, host, only_if } => {
                self.begin_upload(&path, size, &host, only_if)?
            }
            Request::CommitUpload { token, path, content, checkpoint, only_if } => {
                self.once(token, |core| core.commit_upload(path, content, checkpoint, only_if))?
            }
            Request::AddRecipe { token, name, recipe } => {
                self.once(token, |core| core.add_recipe(name, recipe))?
            }
            Request::ShowRecipe { name } => self.show_recipe(&name)?,
            Request::ListRecipes { after, limit } => {
                Response::Recipes(self.list_recipes(after.as_deref(), limit)?)
            }
            Request::Submit { token, job } => self.once(token, |core| core.submit(job, None))?,
            Request::ListJobs { after, limit } => self.list_jobs(after.as_deref(), limit, None)?,
            Request::CancelJob { job } => self.cancel_job(job)?,
            Request::Lineage { path } => Response::Lineage(self.lineage(&path)?),
            Request::Explain { path } => self.explain(&path)?,
            Request::ListCheckpoints { after } => self.list_checkpoints(after.as_deref())?,
            Request::ListObjects { after } => self.list_objects(after.as_deref())?,
            Request::CountRecords { after } => self.count_records(after.as_deref())?,
            Request::ShowStorage => self.show_storage(),
            Request::ClaimStorage { mark, replaces } => self.claim_storage(mark, replaces)?,
            Request::Browse { prefix, delimiter, after, limit } => {
                Response::Listing(self.browse(&prefix, &delimiter, after, limit))
            }
            Request::MarkFolder { token, folder, is_marked } => {
                self.once(token, |core| core.mark_folder(&folder, is_marked))?
            }
            Request::CheckUpload { path } => {
                self.check_writable(&path, Precondition::Always).map(|_| Response::Done)?
            }
            Request::ShowBucket { bucket } => Response::Bucket(self.show_bucket(bucket)?),
            Request::ListBuckets { after } => Response::Buckets(self.list_buckets(after)),
            Request::SetBucket { token, bucket, allows_overwrite } => {
                self.once(token, |core| Ok(core.set_bucket(bucket, allows_overwrite)))?
            }
            Request::RemoveBucket { token, bucket } => {
                self.once(token, |core| core.remove_bucket(bucket))?
            }
            Request::Activity => Response::Activity(Box::new(self.activity(None))),
            Request::JobStages { job } => self.job_stages(job)?,
            Request::CreateToken { token, id, name, scope, life } => {
                self.once(token, |core| core.create_token(id, name, scope, life))?
            }
            Request::ListTokens { after } => self.list_tokens(after.as_deref())?,
            Request::RevokeToken { id, cancel_jobs } => self.revoke_token(id, cancel_jobs)?,
            Request::Clear { holder, access } => self.clear(holder, access)?,
            Request::RaiseBudget { budget } => self.raise_budget(budget)?,
            Request::Status => Response::Status(Box::new(self.status())),
        };
        Ok(Some(response))
    }

    /// Makes a change unless it has been made under this token, and answers as it did then.
    pub(crate) fn once(
        &mut self,
        token: RequestToken,
        change: impl FnOnce(&mut Self) -> Result<Response>,
    ) -> Result<Response> {
        if let Some(answer) = self.catalog.get(&keys::answer(token)) {
            return answer;
        }
        // A refusal is remembered too. An earlier try that is still on its way must not succeed
        // after the client has been told that the change was not made.
        let answer = change(self);
        self.catalog.put_until(keys::answer(token), &answer, self.now + Request::RETRY_WINDOW);
        answer
    }

    pub(crate) fn wait(&mut self, id: RequestId, wait: Wait, patience: Duration) {
        self.clients.waiting.insert(id, wait);
        self.after(patience.min(Request::WAIT_MAX), Timer::Deadline(id));
    }

    /// Answers a request if it is still waiting, and says whether it was.
    pub(crate) fn end_wait(&mut self, id: RequestId, answer: Result<Response>) -> bool {
        let was_waiting = self.clients.waiting.remove(&id).is_some();
        if was_waiting {
            self.actions.push(Action::Reply(id, answer));
        }
        was_waiting
    }

    pub(crate) fn on_deadline(&mut self, id: RequestId) {
        let answer = match self.clients.waiting.remove(&id) {
            None => return,
            Some(Wait::File(file)) => Err(self.read_timed_out(id, file)),
            Some(Wait::Job(job)) => self.watch_timed_out(id, job),
            Some(Wait::Drain(worker)) => Err(ErrorKind::TryAgain.because(format!(
                "{worker} is still finishing tasks or handing over files; ask again to keep waiting"
            ))),
        };
        self.actions.push(Action::Reply(id, answer));
    }
}

/// How many records to read for a page of at most `limit` items.
pub(crate) fn page_size(limit: u32) -> usize {
    limit.clamp(1, Request::PAGE_ITEMS_MAX) as usize
}

/// The page of `items`, read with `limit`. It continues after the last if it is full.
pub(crate) fn page<T>(items: Vec<T>, limit: u32, key: impl Fn(&T) -> String) -> Page<T> {
    let next = items.last().filter(|_| items.len() == page_size(limit)).map(key);
    Page { items, next }
}
