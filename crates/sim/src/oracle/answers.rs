//! Checks each answer against the oracle's namespace, and keeps that namespace up to date.

use std::time::Duration;

use regrow_core::{
    Error, ErrorKind, FileId, InputSource, JobInfo, JobSpec, JobState, Keep, Naming, RecipeRef,
    Request, Response, Result, StageSpec,
};

use super::{
    Oracle,
    lineage::{Rows, Stage},
};
use crate::{Behaviour, Work};

impl Oracle {
    /// Gives the file that the answer says does not exist, if it should.
    pub(super) fn on_answer(
        &mut self,
        request: &Request,
        answer: &Result<Response>,
    ) -> Option<FileId> {
        if self.is_repeat(request, answer) {
            return None;
        }
        match (request, answer) {
            (_, Ok(response)) => self.on_response(request, response),
            (
                Request::Stat { path } | Request::Open { path, .. } | Request::Remove { path, .. },
                Err(Error { kind: ErrorKind::NotFound, .. }),
            ) => return self.names.get(path.as_str()).copied(),
            (Request::Locate { file, .. }, Err(Error { kind: ErrorKind::NotFound, .. })) => {
                return Some(*file);
            }
            (Request::Open { .. } | Request::Locate { .. }, Err(error)) => {
                assert!(error.is_retryable(), "a read failed for good: {error}");
            }
            (_, Err(_)) => {}
        }
        None
    }

    /// A token is answered the same way each time.
    fn is_repeat(&mut self, request: &Request, answer: &Result<Response>) -> bool {
        let (Request::Remove { token, .. }
        | Request::RemovePrefix { token, .. }
        | Request::CommitUpload { token, .. }
        | Request::Submit { token, .. }) = request
        else {
            return false;
        };
        let earlier = self.answers.insert(*token, answer.clone());
        earlier.inspect(|earlier| assert_eq!(earlier, answer, "a retry took effect")).is_some()
    }

    fn on_response(&mut self, request: &Request, response: &Response) {
        match (request, response) {
            (Request::Stat { path }, Response::File(info)) => {
                assert_eq!(self.names.get(path.as_str()), Some(&info.id), "{path} is another file");
                assert_eq!(self.lineage.content(info.id), Some(info.content), "{path} has changed");
                assert!(info.exposure <= self.budget, "{path} is said to be over the budget");
            }
            (_, Response::Located(located)) => {
                let file = located.source.file;
                let asked = match request {
                    Request::Open { path, .. } => self.names.get(path.as_str()),
                    Request::Locate { file, .. } => Some(file),
                    _ => None,
                };
                assert_eq!(asked, Some(&file.id), "a reader was sent to another file");
                assert_eq!(self.lineage.content(file.id), Some(file.content), "wrong bytes");
            }
            (Request::List { prefix, after: None, .. }, Response::Entries(page)) => {
                let listed = |path: &str| page.items.iter().any(|item| item.path.as_str() == path);
                let live = self.live_files().filter(|(path, _)| path.starts_with(prefix));
                let absent: Vec<_> = live.filter(|(path, _)| !listed(path)).collect();
                assert!(absent.is_empty() || page.next.is_some(), "{absent:?} were not listed");
                let extra = page.items.iter().find(|it| !self.names.contains_key(it.path.as_str()));
                assert!(extra.is_none(), "{extra:?} was listed, and is removed or not saved");
            }
            (Request::Remove { path, .. }, _) => {
                assert!(self.names.remove(path.as_str()).is_some(), "{path} was removed twice");
            }
            (Request::RemovePrefix { prefix, .. }, Response::Removed { more: false, .. }) => {
                self.names.retain(|path, _| !path.starts_with(prefix));
            }
            (Request::BeginUpload { .. }, Response::Upload(ticket)) => {
                let earlier = self.lineage.stages.insert(ticket.file.stage, Stage::new(1, 1));
                assert!(earlier.is_none(), "the id {} was used again", ticket.file);
            }
            (Request::CommitUpload { path, content, .. }, Response::File(info)) => {
                let stage = self.lineage.stage_mut(info.id.stage);
                stage.naming = Naming::Paths(vec![path.clone()]);
                stage.save(info.id.maker(), Duration::ZERO, vec![*content]);
                self.name(path.to_string(), info.id);
                self.check_exposure(info.id);
            }
            (Request::Submit { job, .. }, Response::Job(info)) => self.on_submitted(job, info),
            (_, Response::Job(info)) if info.state == JobState::Succeeded => {
                let stages = info.stages.iter().filter_map(|s| self.lineage.stages.get(&s.id));
                let is_whole = stages.flat_map(|stage| &stage.saved).all(Option::is_some);
                assert!(is_whole, "job {} succeeded with tasks that are not saved", info.id);
            }
            _ => {}
        }
    }

    fn on_submitted(&mut self, job: &JobSpec, info: &JobInfo) {
        let ids = info.stages.iter().map(|stage| (stage.name.clone(), stage.id)).collect();
        assert!(self.jobs.insert(info.id, ids).is_none(), "the job id {} was used again", info.id);
        for own in &info.stages {
            let spec = job.stages.iter().find(|spec| spec.name == own.name);
            let stage = self.stage_of(spec.expect("the stage was submitted"), own.tasks, info);
            let earlier = self.lineage.stages.insert(own.id, stage);
            assert!(earlier.is_none(), "the stage id {} was used again", own.id);
        }
    }

    fn stage_of(&self, spec: &StageSpec, tasks: u32, job: &JobInfo) -> Stage {
        let rows = |source: &InputSource| match source {
            InputSource::Stage { job: other, name } => {
                let mut stages = self.jobs[&other.unwrap_or(job.id)].iter();
                Rows::Stage(stages.find(|(own, _)| own == name).expect("the stage exists").1)
            }
            InputSource::Files(paths) => {
                Rows::Files(paths.iter().map(|path| self.names[path.as_str()]).collect())
            }
            InputSource::Prefix(prefix) => {
                let under = self.live_files().filter(|(path, _)| path.starts_with(prefix));
                Rows::Files(under.map(|(_, file)| file).collect())
            }
        };
        let RecipeRef::Inline(recipe) = &spec.recipe else { panic!("recipes are given inline") };
        let usual =
            if spec.naming == Naming::Unnamed { Keep::UntilConsumed } else { Keep::Forever };
        let mut stage = Stage::new(tasks, spec.outputs);
        stage.task_bytes_max = Work::parse(&spec.arguments).expect("it is simulated").bytes_max();
        stage.behaviour = Some(Behaviour::of(recipe));
        stage.inputs = spec.inputs.iter().map(|one| (rows(&one.source), one.mapping)).collect();
        (stage.naming, stage.keep) = (spec.naming.clone(), spec.keep.unwrap_or(usual));
        stage
    }
}
