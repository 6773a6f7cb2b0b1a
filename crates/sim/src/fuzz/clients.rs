//! Many impatient clients at once. The oracle judges the answers that they get.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, seq::IndexedRandom};
use regrow_core::{
    Content, Digest, FilePath, InputSource, JobId, JobSpec, Request, RequestId, Response, Result,
};

use super::{
    Run, Step,
    jobs::{JobDrawer, Readable, lasting_folder, readable_stages},
};
use crate::{script::path, world::NO_LEADER};

/// What the clients remember.
#[derive(Default)]
pub(super) struct Clients {
    pub(super) pending: BTreeMap<RequestId, Request>,
    pub(super) jobs: BTreeMap<JobId, JobSpec>,
    pub(super) cancelled: Vec<JobId>,
    /// Paths that have been seen in a listing. They may be gone.
    paths: Vec<FilePath>,
}

impl Run {
    pub(super) fn send(&mut self, request: Request) {
        let id = self.world.send(request.clone());
        self.clients.pending.insert(id, request);
    }

    /// Makes up a request, and sometimes sends it twice.
    pub(super) fn act(&mut self) {
        let Some(request) = self.draw_request() else { return };
        if self.random.random_bool(0.1) {
            self.within(Duration::from_secs(3), Step::Send(Box::new(request.clone())));
        }
        self.send(request);
    }

    fn draw_request(&mut self) -> Option<Request> {
        let token = self.world.token();
        let wait = Duration::from_millis(*[0, 100, 2000, 20_000].choose(&mut self.random)?);
        let known = self.clients.paths.choose(&mut self.random).cloned();
        let jobs: Vec<_> = self.clients.jobs.keys().copied().collect();
        let job = jobs.choose(&mut self.random).copied();
        let folder = lasting_folder(&mut self.random);
        Some(match self.random.random_range(0..100) {
            0..14 => Request::Submit { token, job: self.draw_job() },
            14..22 => {
                let path = path(&format!("{folder}/{}", self.random.random_range(0..3)));
                Request::BeginUpload {
                    path,
                    size: None,
                    host: String::new(),
                    only_if: Default::default(),
                }
            }
            22..36 => Request::List { prefix: "/".into(), after: None, limit: 1000 },
            36..64 => Request::Open { path: known?, wait },
            64..70 => Request::Stat { path: known? },
            70..73 => Request::Explain { path: known? },
            73..76 => Request::Lineage { path: known? },
            76..86 => Request::Remove { token, path: known? },
            86..90 => Request::RemovePrefix { token, prefix: folder, limit: 1000 },
            90..95 => Request::WatchJob { job: job?, wait },
            95..97 => {
                self.clients.cancelled.push(job?);
                Request::CancelJob { job: job? }
            }
            97 => Request::ListJobs { after: None, limit: 100 },
            _ => Request::Status,
        })
    }

    fn draw_job(&mut self) -> JobSpec {
        let mut outside = Vec::new();
        for (&job, spec) in self.clients.jobs.iter().rev().take(2) {
            let stages = readable_stages(Some(job), &spec.stages);
            outside
                .extend(stages.choose(&mut self.random).into_iter().chain(stages.last()).cloned());
        }
        for count in [1, 1, 2, 4] {
            let files: Vec<_> =
                self.clients.paths.choose_multiple(&mut self.random, count).cloned().collect();
            let (rows, source) = (files.len() as u32, InputSource::Files(files));
            outside.extend((rows > 0).then_some(Readable { source, rows, columns: 1 }));
        }
        let prefix = lasting_folder(&mut self.random);
        let under = self.clients.paths.iter().filter(|path| path.as_str().starts_with(&prefix));
        let (rows, source) = (under.count() as u32, InputSource::Prefix(prefix));
        outside.extend((1..=5).contains(&rows).then_some(Readable { source, rows, columns: 1 }));
        JobDrawer {
            random: &mut self.random,
            config: &self.world.config,
            outside: &outside,
            task_bytes_max: self.task_bytes_max,
            allows_treachery: self.allows_treachery,
        }
        .job()
    }

    pub(super) fn on_answer(&mut self, id: RequestId, answer: Result<Response>) {
        let request = self.clients.pending.remove(&id).expect("the request was sent");
        let next = match (request, answer) {
            (request, Err(error)) if error.message == NO_LEADER => request,
            (Request::Submit { job, .. }, Ok(Response::Job(info))) => {
                self.clients.jobs.insert(info.id, job);
                return;
            }
            (_, Ok(Response::Entries(page))) => {
                self.clients.paths = page.items.into_iter().map(|entry| entry.path).collect();
                return;
            }
            (Request::BeginUpload { path, .. }, Ok(Response::Upload(ticket))) => {
                let (token, size) = (self.world.token(), self.task_bytes_max);
                let size = size.scaled(self.random.random());
                let content = Content { size, digest: Digest(token.0.to_be_bytes()) };
                // Some clients die between the bytes and the commit.
                let checkpoint = self.world.put(&ticket, content);
                let Some(checkpoint) = checkpoint.filter(|_| self.random.random_bool(0.9)) else {
                    return;
                };
                Request::CommitUpload {
                    token,
                    path,
                    content,
                    checkpoint,
                    only_if: Default::default(),
                }
            }
            (_, Ok(Response::Located(located))) => match self.world.get(&located) {
                Err(failed) if self.random.random_bool(0.8) => {
                    let wait = Duration::from_secs(2);
                    Request::Locate { file: located.source.file.id, failed, wait }
                }
                _ => return,
            },
            _ => return,
        };
        self.within(Duration::from_millis(500), Step::Send(Box::new(next)));
    }
}
