//! Sending one upload to the worker that its ticket names.

use std::{io, sync::Arc, time::Duration};

use bytes::Buf;
use regrow_core::{Checkpoint, Content, Digester, Error, Peer, Result, UploadTicket};
use regrow_proto::data::{
    DataReply, DataRequest, PIECE_BYTES_MAX, REQUEST_BYTES_MAX, read_frame, write_frame,
};
use tokio::{io::AsyncWriteExt, time::timeout};

use super::connection::{Connections, Pace, Port, Socket, fault, refused};

/// A worker that refuses an upload says why and hangs up, so its reason has arrived already.
const REFUSAL_WAIT: Duration = Duration::from_millis(100);

/// An upload in progress. Dropping it saves nothing.
pub struct Upload {
    connections: Connections,
    peer: Arc<Peer>,
    socket: Socket,
    digester: Digester,
}

impl Connections {
    /// Starts an upload. With `keep`, the worker keeps a copy in memory if it has room.
    pub async fn upload(&self, ticket: &UploadTicket, keep: bool) -> Result<Upload> {
        let peer = ticket.worker.clone();
        // Never a pooled connection: a stale one would show only after bytes had been consumed.
        let mut socket = self.connect(&peer, Port::Tcp).await.map_err(|why| fault(&peer, why))?;
        let request = DataRequest::Put { file: ticket.file, object: ticket.object, keep };
        let sent = self.watch(&peer, Pace::Memory, write_frame(&mut socket, &request)).await;
        let mut upload =
            Upload { connections: self.clone(), peer, socket, digester: Digester::default() };
        match sent {
            Ok(()) => Ok(upload),
            Err(error) => Err(upload.explain(error).await),
        }
    }
}

impl Upload {
    /// Sends the next bytes of the file.
    pub async fn write(&mut self, bytes: &[u8]) -> Result<()> {
        for piece in bytes.chunks(PIECE_BYTES_MAX) {
            self.digester.update(piece);
            self.send_piece(piece).await?;
        }
        Ok(())
    }

    /// Ends the file, and waits until the worker has made it durable.
    pub async fn finish(mut self) -> Result<(Content, Checkpoint)> {
        self.send_piece(&[]).await?;
        let content = std::mem::take(&mut self.digester).finish().content();
        let socket = &mut self.socket;
        let conclude = async {
            write_frame(socket, &content).await?;
            read_frame::<Result<DataReply>>(socket, REQUEST_BYTES_MAX).await
        };
        match self.connections.watch(&self.peer, Pace::DurableStorage, conclude).await {
            Ok(Ok(DataReply::Stored(stored, checkpoint))) if stored == content => {
                self.connections.give_back(&self.peer, self.socket);
                Ok((content, checkpoint))
            }
            Ok(Ok(_)) => Err(fault(&self.peer, "it stored other bytes than were sent")),
            Ok(Err(refusal)) => Err(refused(&self.peer, &refusal)),
            Err(error) => Err(self.explain(error).await),
        }
    }

    async fn send_piece(&mut self, piece: &[u8]) -> Result<()> {
        let length = (piece.len() as u32).to_be_bytes();
        let mut framed = Buf::chain(&length[..], piece);
        let step = async {
            self.socket.write_all_buf(&mut framed).await?;
            self.socket.flush().await
        };
        match self.connections.watch(&self.peer, Pace::DurableStorage, step).await {
            Ok(()) => Ok(()),
            Err(error) => Err(self.explain(error).await),
        }
    }

    /// Prefers the worker's own reason to "broken pipe".
    async fn explain(&mut self, error: io::Error) -> Error {
        let reply = read_frame::<Result<DataReply>>(&mut self.socket, REQUEST_BYTES_MAX);
        match timeout(REFUSAL_WAIT, reply).await {
            Ok(Ok(Err(refusal))) => refused(&self.peer, &refusal),
            _ => fault(&self.peer, error),
        }
    }
}
