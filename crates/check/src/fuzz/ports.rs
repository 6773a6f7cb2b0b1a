//! Hostile bytes at a running node's port: garbage, damaged HTTP, and data requests that carry the
//! right token and ask for the impossible.

use std::time::Duration;

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use regrow_core::{Epoch, Source};
use regrow_proto::{
    Token, WIRE_VERSION,
    data::{DataRequest, Greeting, write_frame},
};
use serde::Serialize;
use tokio::{io::AsyncWriteExt, net::TcpStream, time::timeout};

use super::{
    arbitrary::{arbitrary, mutate},
    peers::{CHECKSUM_BYTES, Raw},
};

const CONNECTIONS: usize = 300;
const PATIENCE: Duration = Duration::from_millis(20);
const HTTP: &[&[u8]] = &[
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0\0\0\x03\x01\x04\0\0\0\x01\x83\x86\x84",
    b"PUT /regrow/a?partNumber=1&uploadId=x HTTP/1.1\r\nHost: a\r\nContent-Length: 99999999999\r\n\r\na",
    b"GET /regrow/%2e%2e/a HTTP/1.1\r\nHost: a\r\nAuthorization: AWS4-HMAC-SHA256 Credential=a\r\n\r\n",
];

/// `known` is a file that the cluster holds.
pub(crate) async fn attack_port(
    address: String,
    token: &Token,
    known: &Source,
    mut random: SmallRng,
) {
    for _ in 0..CONNECTIONS {
        let mut bytes = match random.random_ratio(1, 3) {
            true => HTTP.choose(&mut random).map(|request| request.to_vec()).unwrap_or_default(),
            false => data_request(&mut random, token, known).await,
        };
        if random.random() {
            mutate(&mut random, &mut bytes);
        }
        let exchange = async {
            let mut stream = TcpStream::connect(&address).await?;
            stream.write_all(&bytes).await?;
            stream.shutdown().await?;
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
        };
        let _ = timeout(PATIENCE, exchange).await;
    }
}

/// Some messages are damaged before they get their checksum, so that the damage reaches the parser.
async fn frame(random: &mut SmallRng, message: &impl Serialize) -> Vec<u8> {
    let mut frame = Vec::new();
    let _ = write_frame(&mut frame, message).await;
    if random.random_ratio(1, 4) {
        let mut damaged = frame[size_of::<u32>()..frame.len() - CHECKSUM_BYTES].to_vec();
        mutate(random, &mut damaged);
        frame.clear();
        let _ = write_frame(&mut frame, &Raw(damaged)).await;
    }
    frame
}

async fn data_request(random: &mut SmallRng, token: &Token, known: &Source) -> Vec<u8> {
    let mut request = arbitrary(random, 3);
    match &mut request {
        DataRequest::Read { file, checkpoint, .. } => {
            *file = if random.random_ratio(3, 4) { known.file } else { *file };
            *checkpoint = if random.random() { known.checkpoint } else { *checkpoint };
        }
        // No leader has this epoch, so no real object is written over.
        DataRequest::Put { object, .. } => object.epoch = Epoch(0),
        DataRequest::ReadToForward { file, .. } if random.random() => *file = known.file,
        DataRequest::ReadToForward { .. } | DataRequest::Map(_) => {}
    }
    let mut bytes = Vec::new();
    bytes.extend(frame(random, &Greeting { version: WIRE_VERSION, token: token.clone() }).await);
    bytes.extend(frame(random, &request).await);
    bytes.extend(arbitrary::<u32>(random, 2).to_be_bytes());
    bytes.extend(arbitrary::<[u8; 12]>(random, 8));
    bytes
}
