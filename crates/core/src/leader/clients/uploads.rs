//! Files that clients write. They have no recipe, so they are durable before they are saved (rule 2).

use std::time::Duration;

use super::namespace::Claim;
use crate::{
    ByteCount, Checkpoint, Command, Content, ErrorKind, FileId, FilePath, FileRef, Keep, Naming,
    ObjectId, Precondition, Response, Result, SessionId, StageId, TaskId, UploadTicket,
    catalog::{ScopedUpload, StagePlan, StageStatus, TaskRecord, TicketRecord, keys},
    graph::Stage,
    leader::{Core, Timer},
};

/// How long an upload may take.
const TICKET_LIFE: Duration = Duration::from_secs(24 * 3600);
/// How long a worker's copy of an upload waits for the client to commit it.
const EARLY_COPY_LIFE: Duration = Duration::from_secs(30);
/// A copy of an upload that takes longer than this to arrive is not kept.
const COPY_PATIENCE: Duration = Duration::from_secs(600);

/// A worker's copy of an upload that its client has yet to commit.
pub(crate) type EarlyCopy = (SessionId, FileRef);

impl Core {
    pub(crate) fn begin_upload(
        &mut self,
        path: &FilePath,
        size: Option<ByteCount>,
        host: &str,
        only_if: Precondition,
    ) -> Result<Response> {
        self.check_writable(path, only_if)?;
        self.issue_ticket(path, size, host, None)
    }

    pub(crate) fn issue_ticket(
        &mut self,
        path: &FilePath,
        size: Option<ByteCount>,
        host: &str,
        scoped: Option<ScopedUpload>,
    ) -> Result<Response> {
        let object = ObjectId { epoch: self.epoch, sequence: self.next_sequence() };
        let worker = self.workers.any_near(host, size.unwrap_or_default()).ok_or_else(|| {
            ErrorKind::TryAgain.because(format!("no worker is up to receive {path}; start one"))
        })?;
        self.clients.head_starts.admit(path, size.unwrap_or_default(), self.now)?;
        let stage = self.next_stage_id();
        let expires = self.now + TICKET_LIFE;
        let record = TicketRecord { stage, expires, scoped };
        self.catalog.put_until(keys::ticket(object), &record, expires);
        self.clients.uploads.insert(stage, None);
        self.after(COPY_PATIENCE, Timer::UploadAbandoned(stage));
        let file = FileId::of_upload(stage);
        let worker = self.workers[worker].info.peer.clone();
        Ok(Response::Upload(UploadTicket { file, object, worker }))
    }

    /// Refuses an upload that may not have this path now. Gives the file that it would take it from.
    pub(crate) fn check_writable(
        &mut self,
        path: &FilePath,
        only_if: Precondition,
    ) -> Result<Option<FileId>> {
        let old = self.file_at(path.as_str());
        let refusal = match (old.map(|old| self.graph[old].content.digest), only_if) {
            (None, Precondition::Always | Precondition::Absent) => None,
            (None, _) => return Err(self.not_found(path)),
            (Some(_), Precondition::Absent) => Some("already exists; choose another path".into()),
            (Some(digest), Precondition::Matches(expected)) if digest != expected => {
                Some("has changed since it was read; read it again".into())
            }
            (Some(_), _) if self.allows_overwrite(path) => None,
            (Some(_), _) => Some(format!(
                "already exists; remove it first, choose another path, or allow overwrites with \
                 `regrow bucket set {} --overwrite allow`",
                path.bucket()
            )),
        };
        if let Some(why) = refusal {
            return Err(ErrorKind::Exists.because(format!("{path} {why}")));
        }
        self.check_unclaimed(&Claim::Path(path.to_string())).map(|()| old)
    }

    /// Keeps a copy if it is of an upload that may yet be committed, and says whether it did.
    pub(crate) fn keep_early_copy(&mut self, session: SessionId, copy: FileRef) -> bool {
        let Some(slot @ None) = self.clients.uploads.get_mut(&copy.id.stage) else { return false };
        *slot = Some((session, copy));
        self.after(EARLY_COPY_LIFE, Timer::UploadAbandoned(copy.id.stage));
        true
    }

    pub(crate) fn abandon_upload(&mut self, stage: StageId) {
        if let Some((session, copy)) = self.clients.uploads.remove(&stage).flatten() {
            self.command(session, Command::Drop(vec![copy]));
        }
    }

    pub(crate) fn commit_upload(
        &mut self,
        path: FilePath,
        content: Content,
        checkpoint: Checkpoint,
        only_if: Precondition,
    ) -> Result<Response> {
        let ticket = keys::ticket(checkpoint.object);
        let Some(TicketRecord { stage, expires, .. }) = self.catalog.get(&ticket) else {
            let why = format!("the upload of {path} has expired; send it again");
            return Err(ErrorKind::TryAgain.because(why));
        };
        self.catalog.delete_early(ticket, expires);
        let replaced = self.check_writable(&path, only_if).inspect_err(|_| {
            self.collector.delete_object(checkpoint.object);
            self.abandon_upload(stage);
        })?;
        // Both names change in one batch, so the path never names nothing. Lineage holds ids, so
        // whatever was made from the old file is still regrown from that (rule 3).
        if let Some(old) = replaced {
            let why = format!("{path} was overwritten while it was being regrown; open it again");
            self.fail_reads(old, &ErrorKind::TryAgain.because(why));
            self.remove_name(old);
        }
        let plan = StagePlan {
            name: String::new(),
            program: None,
            tasks: 1,
            outputs: 1,
            inputs: Vec::new(),
            naming: Naming::Paths(vec![path]),
            keep: Keep::Forever,
        };
        let status = StageStatus {
            is_open: false,
            is_held_by_job: false,
            has_lineage: false,
            dependents: 0,
            width: 1,
        };
        self.catalog.put(keys::plan(stage), &plan);
        self.catalog.put(keys::status(stage), &status);
        self.graph.insert(Stage::new(stage, plan, status, self.now));
        let record = TaskRecord { run_time: Duration::ZERO, runtime: None, outputs: vec![content] };
        let task = TaskId { stage, index: 0 };
        self.record_task(task, &record);
        self.record_checkpoint(task.output(0), checkpoint);
        if let Some((session, copy)) = self.clients.uploads.remove(&stage).flatten()
            && self.workers.get(session).is_some()
        {
            self.accept_copy(session, copy);
        }
        Ok(Response::File(self.file_info(task.output(0))))
    }
}
