//! A patient client, which does one thing at a time. Scripts are written in its calls.

use std::time::Duration;

use regrow_core::{
    ByteCount, ClusterStatus, Content, Digest, ErrorKind, FileInfo, FilePath, JobId, JobInfo,
    JobSpec, Request, Response, Result, StageSpec, UploadTicket,
};

use crate::{World, world::NO_LEADER};

/// How long it keeps trying.
const PATIENCE: Duration = Duration::from_secs(3600);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub(crate) fn path(text: &str) -> FilePath {
    text.parse().expect("the path is well formed")
}

impl World {
    /// Sends a request until a leader answers it.
    pub fn ask(&mut self, request: &Request) -> Result<Response> {
        loop {
            match self.call(request.clone()) {
                Err(error) if error.message == NO_LEADER => self.pass(RETRY_PAUSE),
                answer => return answer,
            }
        }
    }

    /// Starts a job that must be accepted.
    pub fn submit(&mut self, stages: Vec<StageSpec>) -> JobId {
        let (token, job) = (self.token(), JobSpec { name: "job".into(), stages });
        match self.ask(&Request::Submit { token, job }) {
            Ok(Response::Job(info)) => info.id,
            other => panic!("a job was not accepted: {other:?}"),
        }
    }

    /// Describes a job when it ends, or after `wait`.
    pub fn watch(&mut self, job: JobId, wait: Duration) -> JobInfo {
        match self.ask(&Request::WatchJob { job, wait }) {
            Ok(Response::Job(info)) => *info,
            other => panic!("job {job} cannot be watched: {other:?}"),
        }
    }

    /// Waits for a job's end, which must come.
    pub fn await_job(&mut self, job: JobId) -> JobInfo {
        let deadline = self.now + PATIENCE;
        loop {
            let info = self.watch(job, Request::WAIT_MAX);
            if info.state.is_final() {
                return info;
            }
            assert!(self.now < deadline, "job {job} never ends: {:?}", info.waiting_for);
        }
    }

    /// Gets the ticket for an upload.
    pub fn begin_write(&mut self, at: &str, size: ByteCount) -> Result<UploadTicket> {
        let begin = Request::BeginUpload {
            path: path(at),
            size: Some(size),
            host: String::new(),
            only_if: Default::default(),
        };
        let Response::Upload(ticket) = self.ask(&begin)? else { panic!("no ticket for {at}") };
        Ok(ticket)
    }

    /// Writes a file of this size, when nothing is broken.
    pub fn write(&mut self, at: &str, size: ByteCount) -> Result<Content> {
        let ticket = self.begin_write(at, size)?;
        let token = self.token();
        let content = Content { size, digest: Digest(token.0.to_be_bytes()) };
        let checkpoint = self.put(&ticket, content).expect("the ticket's worker can be reached");
        self.ask(&Request::CommitUpload {
            token,
            path: path(at),
            content,
            checkpoint,
            only_if: Default::default(),
        })?;
        Ok(content)
    }

    /// Reads a file, trying again for as long as it is being regrown.
    pub fn read(&mut self, at: &str) -> Result<Content> {
        let (deadline, wait) = (self.now + PATIENCE, Request::WAIT_MAX);
        let mut request = Request::Open { path: path(at), wait };
        while self.now < deadline {
            match self.ask(&request) {
                Ok(Response::Located(located)) => match self.get(&located) {
                    Ok(content) => return Ok(content),
                    Err(failed) => {
                        request = Request::Locate { file: located.source.file.id, failed, wait };
                    }
                },
                Err(error) if !error.is_retryable() || error.message.contains("cannot be") => {
                    return Err(error);
                }
                _ => {}
            }
            self.pass(RETRY_PAUSE);
        }
        let explanation = self.ask(&Request::Explain { path: path(at) });
        Err(ErrorKind::Failed.because(format!("{at} never came: {explanation:?}")))
    }

    /// Describes a file.
    pub fn stat(&mut self, at: &str) -> Result<FileInfo> {
        let Response::File(info) = self.ask(&Request::Stat { path: path(at) })? else {
            panic!("{at} is described as something other than a file")
        };
        Ok(info)
    }

    /// Removes every path that starts with `prefix`.
    pub fn remove(&mut self, prefix: &str) {
        let (token, limit) = (self.token(), Request::PAGE_ITEMS_MAX);
        let answer = self.ask(&Request::RemovePrefix { token, prefix: prefix.into(), limit });
        assert!(matches!(answer, Ok(Response::Removed { more: false, .. })), "{answer:?}");
    }

    /// Describes the cluster.
    pub fn status(&mut self) -> ClusterStatus {
        match self.ask(&Request::Status) {
            Ok(Response::Status(status)) => *status,
            other => panic!("there is no status: {other:?}"),
        }
    }

    fn count_recipes(&mut self) -> usize {
        let (mut count, mut next) = (0, Some(None));
        while let Some(after) = next {
            let page = self.ask(&Request::ListRecipes { after, limit: 1000 });
            let Ok(Response::Recipes(page)) = page else { panic!("no recipes: {page:?}") };
            (count, next) = (count + page.items.len(), page.next.map(Some));
        }
        count
    }

    /// Checks that nothing is left of files and jobs, once all have been removed or have ended and
    /// every record has had the time to expire.
    pub fn assert_all_is_collected(&mut self) {
        for _ in 0..4 {
            self.pass_until(PATIENCE, |world| !world.is_uploading());
            self.pass(Duration::from_secs(2));
            self.skip_leader_clock(Duration::from_secs(25 * 3600));
        }
        self.pass(Duration::from_secs(2));
        for id in self.worker_ids() {
            let leftovers = self[id].leftovers();
            assert!(leftovers.is_none(), "{id} still has {leftovers:?}");
        }
        assert_eq!(self.durable.object_ids(), [], "objects were not collected");
        // The cluster's own record and its counters, and one for each worker and quarantine.
        let quarantines = usize::from(self.history().has_quarantine);
        let lasting = 2 + self.workers.len() + quarantines;
        // An idle recipe has its own record, one that says so, and the expiry of that.
        let records = lasting + 3 * self.count_recipes();
        assert_eq!(self.catalog_records(), records, "records were not collected");
        // Only idle recipes may last for weeks.
        for _ in 0..4 {
            self.skip_leader_clock(Duration::from_secs(30 * 24 * 3600));
            self.pass(Duration::from_secs(2));
        }
        assert_eq!(self.catalog_records(), lasting, "recipes were not collected");
    }
}
