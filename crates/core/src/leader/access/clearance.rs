//! What a worker asks before it moves bytes for a scoped token, and that token's uploads.
//!
//! The holder is not believed about an upload. Its ticket takes one transfer, the worker says what
//! it stored, and only exactly that can be committed, at the path that the ticket was given for.

use crate::{
    Access, ByteCount, Checkpoint, Content, ContentHash, ErrorKind, FileId, FilePath, FileRef,
    ObjectId, PROGRAMS_BUCKET, Precondition, Response, Result, Right, TokenId, TokenInfo,
    catalog::{ScopedUpload, TicketRecord, UploadStep, keys},
    leader::Core,
};

impl Core {
    pub(crate) fn clear(&mut self, holder: TokenId, access: Access) -> Result<Response> {
        let caller = &self.valid_token(holder)?;
        match access {
            Access::Read { file, checkpoint } => self.clear_read(caller, file, checkpoint),
            Access::Put { token, file, object } => self.once(token, |core| {
                let (mut ticket, upload) = core.own_ticket(caller, object)?;
                let is_its_file = file == FileId::of_upload(ticket.stage);
                if !is_its_file || upload.step != UploadStep::Begun {
                    return Err(caller.refusal(&format!("has no unused ticket for file {file}")));
                }
                let hash = program_hash(&upload.path);
                ticket.scoped = Some(ScopedUpload { step: UploadStep::Sending, ..upload });
                core.catalog.put(keys::ticket(object), &ticket);
                Ok(Response::Cleared(hash))
            }),
            Access::Stored { content, checkpoint } => {
                let (mut ticket, upload) = self.own_ticket(caller, checkpoint.object)?;
                let step = UploadStep::Stored(content, checkpoint);
                ticket.scoped = Some(ScopedUpload { step, ..upload });
                self.catalog.put(keys::ticket(checkpoint.object), &ticket);
                Ok(Response::Cleared(None))
            }
        }
    }

    /// A relay reads whatever range it is told to, so the checkpoint must be the file's own.
    fn clear_read(
        &mut self,
        caller: &TokenInfo,
        file: FileRef,
        checkpoint: Option<Checkpoint>,
    ) -> Result<Response> {
        self.require_file(caller, file.id)?;
        let saved = &self.graph[file.id];
        let is_its_checkpoint = |asked| saved.checkpoint.as_deref() == Some(&asked);
        if saved.content != file.content || !checkpoint.is_none_or(is_its_checkpoint) {
            return Err(caller.refusal(&format!("asked for other bytes than file {}'s", file.id)));
        }
        Ok(Response::Cleared(None))
    }

    pub(crate) fn begin_scoped_upload(
        &mut self,
        caller: &TokenInfo,
        path: FilePath,
        size: Option<ByteCount>,
        host: &str,
        only_if: Precondition,
    ) -> Result<Response> {
        caller.require_condition(&path, only_if)?;
        let may_exist = match program_hash(&path) {
            // To use a program file that is there already, it must show that it has the bytes.
            Some(hash) => {
                caller.require_running()?;
                self.catalog.get(&keys::program_holder(hash, caller.id)).is_none()
            }
            None => caller.require(Right::Write, path.as_str()).map(|()| false)?,
        };
        if !may_exist {
            self.check_writable(&path, only_if)?;
        }
        let upload =
            ScopedUpload { holder: caller.id, path: path.clone(), step: UploadStep::Begun };
        self.issue_ticket(&path, size, host, Some(upload))
    }

    pub(crate) fn commit_scoped_upload(
        &mut self,
        caller: &TokenInfo,
        path: FilePath,
        content: Content,
        checkpoint: Checkpoint,
        only_if: Precondition,
    ) -> Result<Response> {
        caller.require_condition(&path, only_if)?;
        let (_, upload) = self.own_ticket(caller, checkpoint.object)?;
        if upload.path != path || upload.step != UploadStep::Stored(content, checkpoint) {
            return Err(caller.refusal(&format!("has not sent that upload for {path}")));
        }
        if let Some(hash) = program_hash(&path) {
            self.catalog.put(keys::program_holder(hash, caller.id), &caller.id);
        }
        self.commit_upload(path, content, checkpoint, only_if)
    }

    fn own_ticket(
        &self,
        caller: &TokenInfo,
        object: ObjectId,
    ) -> Result<(TicketRecord, ScopedUpload)> {
        let mut ticket = self.catalog.get(&keys::ticket(object)).ok_or_else(|| {
            ErrorKind::TryAgain.because("the upload has expired or ended; send it again")
        })?;
        match ticket.scoped.take() {
            Some(upload) if upload.holder == caller.id => Ok((ticket, upload)),
            _ => Err(caller.refusal(&format!("has no ticket for object {object}"))),
        }
    }

    /// Forgets who has uploaded a program file that is being removed.
    pub(crate) fn forget_holders(&mut self, hash: ContentHash) {
        for (_, holder) in self.catalog.scan(&keys::program_holders(hash), None, usize::MAX) {
            self.catalog.delete(keys::program_holder(hash, holder));
        }
    }
}

impl TokenInfo {
    /// Whether a digest matches says whether a guess at the file's bytes is right.
    fn require_condition(&self, path: &FilePath, only_if: Precondition) -> Result<()> {
        match only_if {
            Precondition::Matches(_) => self.require(Right::Read, path.as_str()),
            Precondition::Always | Precondition::Absent | Precondition::Present => Ok(()),
        }
    }
}

fn program_hash(path: &FilePath) -> Option<ContentHash> {
    let hash = (path.bucket() == PROGRAMS_BUCKET).then(|| path.file_name().parse().ok())??;
    (*path == FilePath::of_program(hash)).then_some(hash)
}
