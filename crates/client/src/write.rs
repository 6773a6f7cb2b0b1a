//! Uploads: a ticket, the bytes, a commit, and starting over when any of them fails.

use std::path::Path;

use regrow_core::{
    ByteCount, ContentHash, Error, ErrorKind, FileInfo, FilePath, Precondition, Request, Response,
    Result, UploadTicket,
};
use regrow_proto::data::PIECE_BYTES_MAX;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncSeekExt};

use crate::{
    Client, Progress, client::fresh_token, local_failure, responses::unexpected, retry::Retry,
};

/// A large upload may outlast the client's patience in one try. It still gets this many.
const TRIES_MIN: u32 = 3;

/// Where an upload's bytes come from.
pub(crate) enum Origin<'a> {
    Bytes(&'a [u8]),
    File(tokio::fs::File),
    Stream(&'a mut (dyn AsyncRead + Send + Unpin)),
}

/// One upload, through all its tries.
pub(crate) struct Put<'a> {
    path: &'a FilePath,
    origin: Origin<'a>,
    size: Option<ByteCount>,
    /// Nothing is committed unless the bytes have this hash.
    hash: Option<ContentHash>,
    only_if: Precondition,
    taken: ByteCount,
}

impl Client {
    /// Saves `bytes` as a new file, which is durable when this returns. A path that exists is
    /// refused, unless its bucket allows overwrites: see [`Self::set_bucket`].
    pub async fn put_bytes(&self, bytes: &[u8], path: &FilePath) -> Result<FileInfo> {
        self.put_bytes_if(bytes, path, Precondition::Always).await
    }

    /// As [`Self::put_bytes`], if the leader finds `only_if` to hold as it commits the file.
    pub async fn put_bytes_if(
        &self,
        bytes: &[u8],
        path: &FilePath,
        only_if: Precondition,
    ) -> Result<FileInfo> {
        self.put(Put { only_if, ..Put::of_bytes(bytes, path) }, |_| {}).await
    }

    /// Saves a local file of any size. A pipe or a device is read as a stream.
    pub async fn put_file(
        &self,
        local: &Path,
        path: &FilePath,
        progress: impl FnMut(Progress),
    ) -> Result<FileInfo> {
        self.put(Put::of_file(local, path).await?, progress).await
    }

    /// As [`Self::put_bytes_if`], for an open file of `size` bytes whose position is at its start.
    pub async fn put_open_file_if(
        &self,
        file: std::fs::File,
        size: ByteCount,
        path: &FilePath,
        only_if: Precondition,
    ) -> Result<FileInfo> {
        let put = Put::new(Origin::File(file.into()), Some(size), path);
        self.put(Put { only_if, ..put }, |_| {}).await
    }

    /// Saves all that `stream` gives, which must be `size` bytes if that is known. A stream cannot
    /// be replayed, so a failure after its first byte is a retryable error.
    pub async fn put_stream(
        &self,
        mut stream: impl AsyncRead + Send + Unpin,
        size: Option<ByteCount>,
        path: &FilePath,
        progress: impl FnMut(Progress),
    ) -> Result<FileInfo> {
        self.put(Put::new(Origin::Stream(&mut stream), size, path), progress).await
    }

    /// As [`Self::put_stream`], if the leader finds `only_if` to hold as it commits the file.
    pub async fn put_stream_if(
        &self,
        mut stream: impl AsyncRead + Send + Unpin,
        size: Option<ByteCount>,
        path: &FilePath,
        only_if: Precondition,
    ) -> Result<FileInfo> {
        self.put(Put { only_if, ..Put::new(Origin::Stream(&mut stream), size, path) }, |_| {}).await
    }

    /// Gives the error that an upload to `path` would be refused with now, if there is one.
    pub async fn check_upload(&self, path: &FilePath) -> Result<()> {
        self.typed_call(Request::CheckUpload { path: path.clone() }).await
    }

    pub(crate) async fn put(
        &self,
        mut put: Put<'_>,
        mut progress: impl FnMut(Progress),
    ) -> Result<FileInfo> {
        // Other bytes under a hash could never be removed, and would fail every task that needs it.
        if put.path.is_internal() && put.hash.is_none() {
            let why = format!("{} is in a bucket that is the store's own", put.path);
            return Err(ErrorKind::Invalid.because(why));
        }
        let mut retry = None;
        let mut tries = 0;
        loop {
            let ticket = self.begin_upload(put.path, put.size, put.only_if).await?;
            let error = match self.send(&mut put, &ticket, &mut progress).await {
                // Without an answer the file may be saved, and starting over would find it there.
                Ok(commit) => match self.ask(&commit).await? {
                    Ok(Response::File(file)) => return Ok(file),
                    Ok(other) => return Err(unexpected(&other)),
                    Err(error) if error.is_retryable() => error,
                    Err(error) => return Err(error),
                },
                Err(error) => error,
            };
            tries += 1;
            let path = put.path;
            if !error.is_retryable() {
                return Err(error.kind.because(format!("{path} was not saved: {error}")));
            }
            let retry = retry.get_or_insert_with(|| Retry::new(self.patience().answer));
            if !put.rewind().await || !(self.wait_out(&error, retry).await || tries < TRIES_MIN) {
                return Err(error
                    .kind
                    .because(format!("{path} was not saved: {error}. Try again")));
            }
        }
    }

    async fn begin_upload(
        &self,
        path: &FilePath,
        size: Option<ByteCount>,
        only_if: Precondition,
    ) -> Result<UploadTicket> {
        let host = self.host.as_deref().unwrap_or_default().to_owned();
        self.typed_call(Request::BeginUpload { path: path.clone(), size, host, only_if }).await
    }

    /// Has the ticket's worker make the bytes durable, and gives the request that commits them.
    async fn send(
        &self,
        put: &mut Put<'_>,
        ticket: &UploadTicket,
        progress: &mut impl FnMut(Progress),
    ) -> Result<Request> {
        // Runtime files are read again only after a host has changed.
        let keep = put.path.bucket() != regrow_core::RUNTIME_BUCKET;
        let mut upload = self.connections().upload(ticket, keep).await?;
        let mut hasher = put.hash.map(|_| blake3::Hasher::new());
        let mut buffer = Vec::new();
        loop {
            progress(Progress { done: put.taken, total: put.size });
            let piece = put.next_piece(&mut buffer).await?;
            if piece.is_empty() {
                break;
            }
            hasher.as_mut().map(|hasher| hasher.update(piece));
            upload.write(piece).await?;
        }
        if let Some(size) = put.size.filter(|size| *size != put.taken) {
            let (expected, found) = (size.0, put.taken.0);
            return Err(bad_source(format!("it gave {found} bytes instead of {expected}")));
        }
        if hasher.map(|hasher| ContentHash(hasher.finalize().into())) != put.hash {
            return Err(bad_source("its bytes do not have the hash that names them"));
        }
        let (content, checkpoint) = upload.finish().await?;
        Ok(Request::CommitUpload {
            token: fresh_token(),
            path: put.path.clone(),
            content,
            checkpoint,
            only_if: put.only_if,
        })
    }
}

impl<'a> Put<'a> {
    fn new(origin: Origin<'a>, size: Option<ByteCount>, path: &'a FilePath) -> Self {
        Self {
            path,
            origin,
            size,
            hash: None,
            only_if: Precondition::Always,
            taken: ByteCount::ZERO,
        }
    }

    pub(crate) fn of_bytes(bytes: &'a [u8], path: &'a FilePath) -> Self {
        Self::new(Origin::Bytes(bytes), Some(ByteCount(bytes.len() as u64)), path)
    }

    pub(crate) async fn of_file(local: &Path, path: &'a FilePath) -> Result<Self> {
        let failure = |error| local_failure("read", local, error);
        let file = tokio::fs::File::open(local).await.map_err(failure)?;
        let metadata = file.metadata().await.map_err(failure)?;
        if metadata.is_dir() {
            return Err(local_failure("put", local, "it is a folder; put its files one by one"));
        }
        // Files in /proc claim to be empty.
        let size = Some(ByteCount(metadata.len())).filter(|size| metadata.is_file() && size.0 > 0);
        Ok(Self::new(Origin::File(file), size, path))
    }

    pub(crate) fn with_hash(self, hash: ContentHash) -> Self {
        Self { hash: Some(hash), ..self }
    }

    /// The next bytes, or none at the end.
    async fn next_piece<'b>(&mut self, buffer: &'b mut Vec<u8>) -> Result<&'b [u8]>
    where
        'a: 'b,
    {
        let stream: &mut (dyn AsyncRead + Send + Unpin) = match &mut self.origin {
            Origin::Bytes(bytes) => {
                let rest = &bytes[self.taken.0 as usize..];
                let piece = &rest[..rest.len().min(PIECE_BYTES_MAX)];
                self.taken += ByteCount(piece.len() as u64);
                return Ok(piece);
            }
            Origin::File(file) => file,
            Origin::Stream(stream) => stream,
        };
        buffer.resize(PIECE_BYTES_MAX, 0);
        let count = stream.read(buffer).await.map_err(bad_source)?;
        self.taken += ByteCount(count as u64);
        Ok(&buffer[..count])
    }

    /// Goes back to the first byte, and says whether that was possible.
    async fn rewind(&mut self) -> bool {
        let taken = std::mem::take(&mut self.taken);
        match &mut self.origin {
            _ if taken == ByteCount::ZERO => true,
            Origin::Bytes(_) => true,
            Origin::File(file) => {
                file.metadata().await.is_ok_and(|found| found.is_file())
                    && file.rewind().await.is_ok()
            }
            Origin::Stream(_) => false,
        }
    }
}

fn bad_source(why: impl std::fmt::Display) -> Error {
    ErrorKind::Failed.because(format!("cannot read its source: {why}"))
}
