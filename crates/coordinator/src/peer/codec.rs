//! Carries coordinators' messages in postcard's encoding, each followed by a checksum.
//!
//! Raft believes whatever parses. A damaged index would panic a follower, and damaged writes would
//! enter its state unseen. Refused, a damaged message is only a lost one.

use std::marker::PhantomData;

use bytes::{Buf, BufMut};
use serde::{Serialize, de::DeserializeOwned};
use tonic::{
    Status,
    codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
};
use twox_hash::XxHash3_128;

/// A codec that sends `Sent` and receives `Received`.
pub(super) struct Checked<Sent, Received>(PhantomData<fn(Sent) -> Received>);

fn checksum(bytes: &[u8]) -> [u8; 16] {
    XxHash3_128::oneshot(bytes).to_le_bytes()
}

impl<Sent, Received> Default for Checked<Sent, Received> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Sent, Received> Codec for Checked<Sent, Received>
where
    Sent: Serialize + Send + 'static,
    Received: DeserializeOwned + Send + 'static,
{
    type Encode = Sent;
    type Decode = Received;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self::default()
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<Sent: Serialize, Received> Encoder for Checked<Sent, Received> {
    type Item = Sent;
    type Error = Status;

    fn encode(&mut self, item: Sent, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        let bytes = postcard::to_stdvec(&item)
            .map_err(|error| Status::internal(format!("cannot encode a message: {error}")))?;
        buffer.put_slice(&bytes);
        buffer.put_slice(&checksum(&bytes));
        Ok(())
    }
}

impl<Sent, Received: DeserializeOwned> Decoder for Checked<Sent, Received> {
    type Item = Received;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Received>, Status> {
        let message = buffer.copy_to_bytes(buffer.remaining());
        let whole = message.split_last_chunk().filter(|(bytes, sum)| checksum(bytes) == **sum);
        let Some((bytes, _)) = whole else {
            tracing::warn!("refused a damaged message from a coordinator; check the network");
            return Err(Status::invalid_argument("the message was damaged on its way"));
        };
        postcard::from_bytes(bytes)
            .map(Some)
            .map_err(|error| Status::invalid_argument(format!("malformed message: {error}")))
    }
}
