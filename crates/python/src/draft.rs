//! `_native.Draft`: a file that is being written, of which nothing is saved until `save`.
//!
//! A draft waits on this machine, so that its upload can start over if a worker dies, and so that a
//! program may have more of them open than the workers take uploads. One that outgrows its spool is
//! sent as it comes.

use std::{fs, io, mem, os::unix::fs::FileExt, process};

use bytes::Bytes;
use futures::stream;
use pyo3::{buffer::PyBuffer, prelude::*};
use regrow_core::{ByteCount, Error, ErrorKind, FilePath, Precondition, Result};
use tokio::{io::AsyncReadExt, sync::mpsc, task::JoinSet};
use tokio_util::io::StreamReader;

use crate::{
    buffer::readable,
    client::Client,
    error::{file_path, raise},
    runtime::wait,
};

/// A partitioned write has hundreds of drafts open.
const MEMORY_BYTES_MAX: usize = 1 << 20;
const PIECE_BYTES: usize = 1 << 20;
const PIECES_WAITING_MAX: usize = 4;

#[pyclass(module = "regrow._native")]
pub(crate) struct Draft {
    client: Py<Client>,
    target: Target,
    /// None once it has been saved, has been discarded, or has failed.
    held: Option<Held>,
    owner: u32,
}

#[derive(Clone)]
struct Target {
    path: FilePath,
    only_if: Precondition,
    spool_max: ByteCount,
}

/// Where the bytes so far are.
enum Held {
    Memory(Vec<u8>),
    Spool(fs::File, ByteCount),
    Sent(Stream),
}

/// An upload that is under way. Only `None` ends its file: a sender that is dropped fails it.
struct Stream {
    pieces: mpsc::Sender<Option<Bytes>>,
    /// One task, which ends when this is dropped.
    upload: JoinSet<Result<()>>,
}

#[pymethods]
impl Draft {
    /// With `is_exclusive` it replaces no file, even in a bucket that allows that.
    #[new]
    fn new(client: Py<Client>, path: &str, is_exclusive: bool, spool_max: u64) -> PyResult<Self> {
        let only_if = if is_exclusive { Precondition::Absent } else { Precondition::Always };
        let target = Target { path: file_path(path)?, only_if, spool_max: ByteCount(spool_max) };
        Ok(Self { client, target, held: Some(Held::Memory(Vec::new())), owner: process::id() })
    }

    /// After a write that fails or is interrupted, the draft can only be discarded.
    fn write(&mut self, py: Python<'_>, bytes: PyBuffer<u8>) -> PyResult<()> {
        let bytes = readable(&bytes)?;
        self.held = Some(match self.take()? {
            // Too quick to give up the GIL for.
            Held::Memory(mut all) if all.len() + bytes.len() <= MEMORY_BYTES_MAX => {
                all.extend_from_slice(bytes);
                Held::Memory(all)
            }
            held => wait(py, held.append(bytes, &self.client.get().connected(py)?, &self.target))?,
        });
        Ok(())
    }

    fn save(&mut self, py: Python<'_>) -> PyResult<()> {
        let (held, client) = (self.take()?, self.client.get().connected(py)?);
        let Target { path, only_if, .. } = &self.target;
        match held {
            Held::Memory(all) => wait(py, client.put_bytes_if(&all, path, *only_if)).map(drop),
            Held::Spool(spool, size) => {
                wait(py, client.put_open_file_if(spool, size, path, *only_if)).map(drop)
            }
            Held::Sent(stream) => wait(py, async {
                let _ = stream.pieces.send(None).await;
                stream.outcome().await
            }),
        }
    }

    fn discard(&mut self) {
        let held = self.held.take();
        // An upload belongs to the runtime of the process that started it.
        if self.owner != process::id() && matches!(held, Some(Held::Sent(_))) {
            mem::forget(held);
        }
    }
}

impl Draft {
    fn take(&mut self) -> PyResult<Held> {
        let path = &self.target.path;
        let why = match self.held.take_if(|_| self.owner == process::id()) {
            Some(held) => return Ok(held),
            None if self.owner == process::id() => "an earlier write failed; write it again",
            None => "it was opened before a fork; only the process that opened it can write it",
        };
        Err(raise(ErrorKind::Failed.because(format!("{path} was not saved: {why}"))))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        self.discard();
    }
}

impl Held {
    async fn append(
        self,
        bytes: &[u8],
        client: &regrow_client::Client,
        to: &Target,
    ) -> Result<Self> {
        let spooled = |spool: &fs::File, at: ByteCount, bytes: &[u8]| {
            let end = at + ByteCount(bytes.len() as u64);
            (end <= to.spool_max && spool.write_all_at(bytes, at.0).is_ok()).then_some(end)
        };
        let stream = match self {
            Self::Memory(all) => {
                if let Ok(spool) = tempfile::tempfile()
                    && let Some(size) = spooled(&spool, ByteCount::ZERO, &all)
                    && let Some(size) = spooled(&spool, size, bytes)
                {
                    return Ok(Self::Spool(spool, size));
                }
                Stream::start(io::Cursor::new(all), client, to)
            }
            Self::Spool(spool, size) => match spooled(&spool, size, bytes) {
                Some(size) => return Ok(Self::Spool(spool, size)),
                // A full disk may have taken part of `bytes`.
                None => Stream::start(tokio::fs::File::from_std(spool).take(size.0), client, to),
            },
            Self::Sent(stream) => stream,
        };
        for piece in bytes.chunks(PIECE_BYTES) {
            if stream.pieces.send(Some(Bytes::copy_from_slice(piece))).await.is_err() {
                return Err(stream.outcome().await.err().unwrap_or_else(ended_early));
            }
        }
        Ok(Self::Sent(stream))
    }
}

impl Stream {
    fn start(
        head: impl tokio::io::AsyncRead + Send + Unpin + 'static,
        client: &regrow_client::Client,
        to: &Target,
    ) -> Self {
        let (pieces, mut waiting) = mpsc::channel(PIECES_WAITING_MAX);
        let rest = stream::poll_fn(move |context| {
            waiting.poll_recv(context).map(|piece: Option<Option<Bytes>>| match piece {
                Some(piece) => piece.map(Ok),
                None => Some(Err(io::Error::other("its writer was dropped"))),
            })
        });
        let (client, Target { path, only_if, .. }) = (client.clone(), to.clone());
        let all = head.chain(StreamReader::new(futures::StreamExt::fuse(rest)));
        let mut upload = JoinSet::new();
        upload
            .spawn(async move { client.put_stream_if(all, None, &path, only_if).await.map(drop) });
        Self { pieces, upload }
    }

    async fn outcome(mut self) -> Result<()> {
        self.upload.join_next().await.and_then(Result::ok).unwrap_or_else(|| Err(ended_early()))
    }
}

fn ended_early() -> Error {
    ErrorKind::Failed.because("an upload ended early; see whether its file was saved")
}
