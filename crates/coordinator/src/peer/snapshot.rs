//! Sends a state as a stream of files, and receives one.

use std::{ffi::OsStr, io, path::Path};

use bytes::BytesMut;
use openraft::raft::AppendEntriesRequest;
use tokio::{
    fs::{self, File},
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Status, Streaming};

use super::{CALL_DEADLINE, Client, Envelope, SnapshotAnswer, SnapshotPiece, within};
use crate::{
    disk::Image,
    node::Node,
    types::{Snapshot, Vote},
};

const PIECE_BYTES: usize = 1 << 20;
const QUEUED_PIECES_MAX: usize = 4;

pub(super) async fn send(
    node: &Node,
    client: &mut Client,
    begin: Envelope<Vote>,
    image: Image,
) -> Result<SnapshotAnswer, Status> {
    // Raft retries several times a second while a follower is down, and each checkpoint flushes the
    // state. So first see that the follower is listening.
    let (cluster, from, vote) = (begin.cluster, begin.from.clone(), begin.message);
    let message =
        AppendEntriesRequest { vote, prev_log_id: None, entries: vec![], leader_commit: None };
    _ = within(CALL_DEADLINE, client.append(Envelope { cluster, from, message })).await?;

    let _no_purging = node.purging.read().await;
    let folder = image.into_files(node.disk.state.temporary_folder()).await?;
    let (pieces, queue) = mpsc::channel(QUEUED_PIECES_MAX);
    let read = async move {
        put(&pieces, SnapshotPiece::Begin(begin)).await?;
        read_files(folder.path(), &pieces).await?;
        Ok(put(&pieces, SnapshotPiece::End).await?)
    };
    let (answer, ()) = tokio::try_join!(client.snapshot(ReceiverStream::new(queue)), read)?;
    Ok(answer.into_inner())
}

async fn read_files(folder: &Path, pieces: &mpsc::Sender<SnapshotPiece>) -> io::Result<()> {
    let mut entries = fs::read_dir(folder).await?;
    while let Some(entry) = entries.next_entry().await? {
        put(pieces, SnapshotPiece::File(entry.file_name().to_string_lossy().into_owned())).await?;
        let mut file = File::open(entry.path()).await?;
        loop {
            let mut bytes = BytesMut::with_capacity(PIECE_BYTES);
            if file.read_buf(&mut bytes).await? == 0 {
                break;
            }
            put(pieces, SnapshotPiece::Bytes(bytes.freeze())).await?;
        }
    }
    Ok(())
}

async fn put(pieces: &mpsc::Sender<SnapshotPiece>, piece: SnapshotPiece) -> io::Result<()> {
    let sent = pieces.send_timeout(piece, CALL_DEADLINE).await;
    sent.map_err(|_| io::Error::other("the follower stopped reading the snapshot"))
}

/// The next piece. A stream that ends without saying so was cut short.
pub(super) async fn next(pieces: &mut Streaming<SnapshotPiece>) -> Result<SnapshotPiece, Status> {
    let piece = tokio::time::timeout(CALL_DEADLINE, pieces.message()).await;
    piece.unwrap_or(Ok(None))?.ok_or_else(|| Status::aborted("the snapshot was cut short"))
}

/// Takes in the pieces after `Begin`. The current state is not touched.
pub(super) async fn receive(
    node: &Node,
    mut pieces: Streaming<SnapshotPiece>,
) -> Result<Snapshot, Status> {
    let folder = node.disk.state.temporary_folder();
    fs::create_dir(folder.path()).await?;
    let mut piece = next(&mut pieces).await?;
    while let SnapshotPiece::File(name) = &piece {
        if Path::new(name).file_name() != Some(OsStr::new(name)) {
            return Err(Status::invalid_argument(format!("{name:?} is not a file's name")));
        }
        let mut file = File::create_new(folder.path().join(name)).await?;
        piece = next(&mut pieces).await?;
        while let SnapshotPiece::Bytes(bytes) = &piece {
            file.write_all(bytes).await?;
            piece = next(&mut pieces).await?;
        }
        file.flush().await?;
        file.sync_all().await?;
    }
    if !matches!(piece, SnapshotPiece::End) {
        return Err(Status::invalid_argument("the snapshot's pieces are out of order"));
    }
    Ok(node.disk.state.received(folder).await?)
}
