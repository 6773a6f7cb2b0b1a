//! What reaches a coordinator's socket from those who should not call it.

use regrow_proto::{Token, admin::AdminRequest, control};
use tokio::{io::AsyncWriteExt, net::TcpStream};
use tonic::Code;

use crate::cluster::Cluster;

#[tokio::test]
async fn garbage_and_wrong_tokens_harm_nothing() {
    let cluster = Cluster::of(1).await;
    let address = &cluster.configs[0].listen;
    for preface in [&b""[..], b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"] {
        let garbage: Vec<u8> = (0..100_000).map(|_| rand::random()).collect();
        let mut socket = TcpStream::connect(address).await.unwrap();
        _ = socket.write_all(&[preface, &garbage].concat()).await;
    }
    let stranger = control::channel(address, &Token::generate(), None).unwrap();
    for route in ["/regrow.Coordinator/Call", "/regrow.Peer/Append", "/regrow.Peer/Survey"] {
        let member = control::channel(address, &cluster.token, None).unwrap();
        for (channel, code) in
            [(stranger.clone(), Code::Unauthenticated), (member, Code::InvalidArgument)]
        {
            let mut client = tonic::client::Grpc::new(channel);
            client.ready().await.unwrap();
            let codec = regrow_proto::codec::Postcard::<_, ()>::default();
            let refusal =
                client.unary(tonic::Request::new([255_u8; 30]), route.parse().unwrap(), codec);
            assert_eq!(refusal.await.unwrap_err().code(), code, "{route}");
        }
    }
    assert!(cluster.admin(0, AdminRequest::Describe).await.unwrap().is_leader);
    cluster.write(&[0], "after").await;
}
