//! Every port and the local socket refuse a missing or wrong token, and those that are for nodes
//! and operators refuse a scoped one.

use regrow_client::Token;
use regrow_core::{Request, Result, StorageMark};
use regrow_durable::Checkpoints;
use regrow_proto::{
    WIRE_VERSION,
    admin::{AdminAnswer, AdminRequest},
    codec::Postcard,
    control::Answer,
    data::{DataReply, DataRequest, read_frame, write_frame},
};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite},
    net::{TcpStream, UnixStream},
};
use tonic::{Code, client::Grpc, transport::Endpoint};

use super::hostile::{Scene, assert_refused, reading};

const RAFT_METHODS: [&str; 9] =
    ["Append", "Vote", "PreVote", "Transfer", "Snapshot", "Survey", "Vouch", "Enlist", "Force"];

async fn call<Reply: DeserializeOwned + Send + Sync + 'static>(
    address: &str,
    token: Option<&Token>,
    method: &str,
    body: impl Serialize + Send + Sync + 'static,
) -> Result<Reply, Code> {
    let channel = Endpoint::from_shared(format!("http://{address}")).unwrap().connect_lazy();
    let (mut client, mut call) = (Grpc::new(channel), tonic::Request::new(body));
    call.metadata_mut().insert("regrow-version", WIRE_VERSION.into());
    if let Some(token) = token {
        call.metadata_mut().insert("regrow-token", token.expose().parse().unwrap());
    }
    client.ready().await.unwrap();
    let route = format!("/regrow.{method}").parse().unwrap();
    let answer = client.unary(call, route, Postcard::default()).await;
    answer.map(tonic::Response::into_inner).map_err(|status| status.code())
}

/// Another cluster's token, a scoped one of that, and one that a holder derived from its own.
fn wrong_tokens(scene: &Scene) -> [Token; 3] {
    let id = scene.token.id().unwrap();
    [Token::generate(), Token::generate().derive(id), scene.token.derive(id)]
}

#[tokio::test]
async fn each_coordinator_refuses_a_missing_or_wrong_token_and_keeps_raft_from_a_scoped_one() {
    let scene = Scene::new().await;
    let (wrong, scoped) = (wrong_tokens(&scene), Some(&scene.token));
    let raft = RAFT_METHODS.map(|method| format!("Peer/{method}"));
    let control = ["Call", "Session", "Admin"].map(|method| format!("Coordinator/{method}"));
    for address in &scene.site.cluster.coordinators() {
        for token in wrong.iter().map(Some).chain([None]) {
            for method in raft.iter().chain(&control) {
                let answer = call::<()>(address, token, method, ()).await;
                assert_eq!(answer, Err(Code::Unauthenticated), "{method}");
            }
        }
        for method in raft.iter().chain([&control[1]]) {
            let answer = call::<()>(address, scoped, method, ()).await;
            assert_eq!(answer, Err(Code::PermissionDenied), "{method}");
        }
        let admin = |request| call::<AdminAnswer>(address, scoped, &control[2], request);
        assert_eq!(admin(AdminRequest::ForceStart).await, Err(Code::PermissionDenied));
        assert_eq!(admin(AdminRequest::Describe).await.unwrap().unwrap().dir, "");
    }
    let never_created = scene.site.cluster.token().unwrap().derive("00000000000000aa");
    let answer: Answer = scene.operator.with_token(never_created).call(Request::Status).await;
    assert_refused(answer);
}

/// Whether the worker hangs up on a caller who skips the greeting, or refuses it.
async fn is_turned_away(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    request: &DataRequest,
) -> bool {
    write_frame(&mut stream, request).await.unwrap();
    let reply = read_frame::<Result<DataReply>>(&mut stream, 1 << 20).await;
    !matches!(reply, Ok(Ok(_))) && stream.read_u8().await.is_err()
}

#[tokio::test]
async fn the_data_port_the_local_socket_and_durable_storage_refuse_a_missing_or_wrong_token() {
    let scene = Scene::new().await;
    let Scene { secret, worker, site, .. } = &scene;
    let (right, read) = (site.cluster.token().unwrap(), reading(secret, secret.checkpoint));
    for reply in scene.ask_worker(&right, read.clone()).await {
        reply.unwrap();
    }
    for request in [read, DataRequest::Map(secret.file)] {
        for token in wrong_tokens(&scene) {
            scene.ask_worker(&token, request.clone()).await.into_iter().for_each(assert_refused);
        }
        assert!(is_turned_away(TcpStream::connect(&worker.address).await.unwrap(), &request).await);
        assert!(is_turned_away(UnixStream::connect(&worker.socket).await.unwrap(), &request).await);
    }

    let cluster = scene.operator.status().await.unwrap().cluster;
    let storage =
        |token| Checkpoints::connect(&site.cluster.storage(), token, None, cluster).unwrap();
    let (checkpoint, content) = (secret.checkpoint.unwrap(), secret.file.content);
    assert!(storage(&right).open(checkpoint, content).await.is_ok());
    for token in [&Token::generate(), &scene.token] {
        assert!(storage(token).open(checkpoint, content).await.is_err());
        assert!(storage(token).mark(StorageMark(1)).await.is_err());
    }
}
