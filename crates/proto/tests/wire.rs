//! Damage on the wire, and handshakes, over real sockets.

#![expect(clippy::unwrap_used, reason = "a helper that panics fails its test")]

use std::{fs, io};

use bytes::Bytes;
use http_body_util::Full;
use regrow_core::Request;
use regrow_proto::{
    Tls,
    codec::Postcard,
    data::{read_frame, write_frame},
    tls::{Authority, Stream, is_mismatch},
};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};
use tonic::{Code, Status, Streaming, codec::Codec};

/// Nearly every byte of it can change and still parse.
fn message() -> (String, u64) {
    ("/bucket/the/path/of/a/file".to_owned(), 77)
}

async fn frame() -> Vec<u8> {
    let mut frame = Vec::new();
    write_frame(&mut frame, &message()).await.unwrap();
    frame
}

fn with_each_bit_flipped(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len() * 8).map(|bit| {
        let mut damaged = bytes.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        damaged
    })
}

#[tokio::test]
async fn a_data_frame_with_any_one_bit_flipped_is_refused() {
    let read = async |bytes: &[u8]| read_frame::<(String, u64)>(&mut &*bytes, 4096).await;
    let frame = frame().await;
    assert_eq!(read(&frame).await.unwrap(), message());
    for damaged in with_each_bit_flipped(&frame) {
        assert!(read(&damaged).await.is_err(), "{damaged:?}");
    }
}

#[tokio::test]
async fn a_control_message_with_any_one_bit_flipped_is_refused_as_lost() {
    // Past its first byte, which says that it is not compressed, gRPC frames a message as we do.
    let frame = frame().await;
    let (length, body) = frame.split_at(4);
    let decode = async |body: &[u8]| -> Result<Option<(String, u64)>, Status> {
        let bytes = Full::new(Bytes::from([&[0], length, body].concat()));
        let decoder = Postcard::<Request, _>::default().decoder();
        Streaming::new_request(decoder, bytes, None, None).message().await
    };
    assert_eq!(decode(body).await.unwrap(), Some(message()));
    for damaged in with_each_bit_flipped(body) {
        assert_eq!(decode(&damaged).await.unwrap_err().code(), Code::DataLoss);
    }
}

/// The folder of a node with these names, under an authority of its own.
fn node(hosts: &[&str]) -> (TempDir, Tls) {
    let dir = tempfile::tempdir().unwrap();
    Authority::open_or_create(dir.path()).unwrap().issue(hosts, dir.path()).unwrap();
    let tls = Tls::of_node(Some(dir.path())).unwrap().unwrap();
    (dir, tls)
}

/// Calls `host`, where `server` says a word.
async fn call(host: &str, server: &Tls, caller: &Tls) -> io::Result<u8> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (address, server) = (format!("{host}:{}", listener.local_addr()?.port()), server.clone());
    tokio::spawn(async move {
        let mut stream = Stream::accept(listener.accept().await?.0, Some(server)).await?;
        stream.write_u8(7).await?;
        stream.flush().await
    });
    Stream::connect(&address, Some(caller)).await?.read_u8().await
}

#[tokio::test]
async fn a_certificate_counts_only_for_its_own_names_and_authority() {
    let ((dir, server), (_other, stranger)) = (node(&["localhost"]), node(&["localhost"]));
    let client = Tls::of_client(Some(&dir.path().join("ca.pem"))).unwrap().unwrap();
    assert_eq!(call("localhost", &server, &client).await.unwrap(), 7);
    for (host, caller) in [("127.0.0.1", &client), ("localhost", &stranger)] {
        let error = call(host, &server, caller).await.unwrap_err();
        assert!(is_mismatch(&error) && error.to_string().contains("ca.pem"), "{error}");
    }
}

#[test]
fn a_node_learns_at_its_start_what_is_wrong_with_its_folder() {
    let ((dir, tls), (other, _)) = (node(&["a.example", "::1"]), node(&["a.example"]));
    tls.check_serves("[::1]:7470").unwrap();
    assert!(tls.check_serves("b.example:7470").unwrap_err().to_string().contains("b.example"));

    let complaint = || Tls::of_node(Some(dir.path())).unwrap_err().to_string();
    fs::copy(other.path().join("key.pem"), dir.path().join("key.pem")).unwrap();
    assert!(complaint().contains("does not go with cert.pem"), "{}", complaint());
    fs::write(dir.path().join("cert.pem"), "").unwrap();
    assert!(complaint().contains("holds no certificate"), "{}", complaint());
}

#[test]
fn an_authority_whose_certificate_was_moved_away_keeps_its_key() {
    let dir = tempfile::tempdir().unwrap();
    let key = || fs::read(dir.path().join("ca-key.pem")).unwrap();
    Authority::open_or_create(dir.path()).unwrap();
    let first = key();
    fs::remove_file(dir.path().join("ca.pem")).unwrap();

    Authority::open_or_create(dir.path()).unwrap();
    assert!(key() == first && dir.path().join("ca.pem").exists());
}
