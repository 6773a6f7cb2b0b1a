//! Carries serde types over gRPC, in postcard's encoding, each followed by a checksum.

use std::marker::PhantomData;

use bytes::{Buf, BufMut};
use serde::{Serialize, de::DeserializeOwned};
use tonic::{
    Status,
    codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
};

use crate::checksum;

/// A codec that sends `Sent` and receives `Received`.
#[derive(Debug)]
pub struct Postcard<Sent, Received>(PhantomData<fn(Sent) -> Received>);

impl<Sent, Received> Default for Postcard<Sent, Received> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Sent, Received> Codec for Postcard<Sent, Received>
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

impl<Sent: Serialize, Received> Encoder for Postcard<Sent, Received> {
    type Item = Sent;
    type Error = Status;

    fn encode(&mut self, item: Sent, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        let bytes = postcard::to_stdvec(&item)
            .map_err(|error| Status::internal(format!("cannot encode a message: {error}")))?;
        buffer.put_slice(&bytes);
        buffer.put_slice(&checksum::of(&bytes));
        Ok(())
    }
}

impl<Sent, Received: DeserializeOwned> Decoder for Postcard<Sent, Received> {
    type Item = Received;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Received>, Status> {
        let bytes = buffer.copy_to_bytes(buffer.remaining());
        // Not `invalid_argument`, after which a client would not try again.
        let message = checksum::verified(&bytes).map_err(|why| {
            tracing::warn!(%why, "refused a damaged message");
            Status::data_loss(why)
        })?;
        postcard::from_bytes(message)
            .map(Some)
            .map_err(|error| Status::invalid_argument(format!("malformed message: {error}")))
    }
}
