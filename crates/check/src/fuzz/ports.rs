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

/// A sixth of the calls to a data port have each part damaged, which is a hundred.
const CONNECTIONS: usize = 900;
const PATIENCE: Duration = Duration::from_millis(20);
const HTTP: &[&[u8]] = &[
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0\0\0\x03\x01\x04\0\0\0\x01\x83\x86\x84",
    b"PUT /regrow/a?partNumber=1&uploadId=x HTTP/1.1\r\nHost: a\r\nContent-Length: 99999999999\r\n\r\na",
    b"GET /regrow/%2e%2e/a HTTP/1.1\r\nHost: a\r\nAuthorization: AWS4-HMAC-SHA256 Credential=a\r\n\r\n",
];

/// What can be damaged in a call to a data port.
#[derive(PartialEq)]
enum Part {
    Greeting,
    Request,
    /// Any of its bytes, with the lengths and checksums.
    Stream,
}

/// `known` is a file that the cluster holds.
pub(crate) async fn attack_port(
    address: String,
    token: &Token,
    known: &Source,
    mut random: SmallRng,
) {
    for _ in 0..CONNECTIONS {
        let is_damaged = random.random();
        let bytes = match random.random_ratio(1, 3) {
            true => http_request(&mut random, is_damaged),
            false => data_request(&mut random, token, known, is_damaged).await,
        };
        let exchange = async {
            let mut stream = TcpStream::connect(&address).await?;
            stream.write_all(&bytes).await?;
            stream.shutdown().await?;
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
        };
        let _ = timeout(PATIENCE, exchange).await;
    }
}

fn http_request(random: &mut SmallRng, is_damaged: bool) -> Vec<u8> {
    let mut bytes = HTTP.choose(random).map(|request| request.to_vec()).unwrap_or_default();
    if is_damaged {
        mutate(random, &mut bytes);
    }
    bytes
}

/// A message is damaged before it gets its checksum, so that the damage reaches the parser.
async fn frame(random: &mut SmallRng, message: &impl Serialize, is_damaged: bool) -> Vec<u8> {
    let mut frame = Vec::new();
    let _ = write_frame(&mut frame, message).await;
    if is_damaged {
        let mut damaged = frame[size_of::<u32>()..frame.len() - CHECKSUM_BYTES].to_vec();
        mutate(random, &mut damaged);
        frame.clear();
        let _ = write_frame(&mut frame, &Raw(damaged)).await;
    }
    frame
}

async fn data_request(
    random: &mut SmallRng,
    token: &Token,
    known: &Source,
    is_damaged: bool,
) -> Vec<u8> {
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
    let parts = [Part::Greeting, Part::Request, Part::Stream];
    let damaged = parts.choose(random).filter(|_| is_damaged);
    let greeting = Greeting { version: WIRE_VERSION, token: token.clone() };
    let mut bytes = frame(random, &greeting, damaged == Some(&Part::Greeting)).await;
    bytes.extend(frame(random, &request, damaged == Some(&Part::Request)).await);
    bytes.extend(arbitrary::<u32>(random, 2).to_be_bytes());
    bytes.extend(arbitrary::<[u8; 12]>(random, 8));
    if damaged == Some(&Part::Stream) {
        mutate(random, &mut bytes);
    }
    bytes
}
