//! Takes connections, and spreads them over more threads when there are too many for one.
//!
//! A small cluster is served by the thread that runs Raft, which wakes no other for a message. A
//! thousand workers saturate that thread, so those past the first hundred or so go to others.

use std::{io, net::TcpStream, sync::Arc, time::Duration};

use anyhow::Context;
use futures::{StreamExt, future::ready};
use regrow_proto::{
    control::{CoordinatorServer, Identify, MESSAGE_BYTES_MAX, Require},
    tls::Stream,
};
use tokio::{net::TcpListener, runtime, sync::mpsc};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{service::interceptor::InterceptedService, transport::Server};

use crate::{node::Node, peer, service};

/// Raft's thread takes no connection while it has this many tasks. A worker's session has three.
const OWN_TASKS_MAX: usize = 384;
const OVERFLOW_THREADS: usize = 4;
const WAITING_CONNECTIONS_MAX: usize = 1024;
/// For each thread.
const HANDSHAKES_MAX: usize = 4096;
/// An error in accepting, such as having no descriptor left, would otherwise repeat at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Returns only if a server fails.
pub(crate) async fn run(node: &Arc<Node>, listener: TcpListener) -> anyhow::Result<()> {
    let (own, connections) = mpsc::channel(1);
    let overflow: Vec<_> =
        (0..OVERFLOW_THREADS).map(|_| start_overflow_thread(node)).collect::<Result<_, _>>()?;
    let accept = async {
        for next in overflow.iter().cycle() {
            let accepted = listener.accept().await;
            let Ok(connection) = accepted.and_then(|(connection, _)| connection.into_std()) else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let has_room = runtime::Handle::current().metrics().num_alive_tasks() < OWN_TASKS_MAX;
            let server = if has_room { &own } else { next };
            server.send(connection).await.context("one of the coordinator's servers stopped")?;
        }
        Ok(())
    };
    tokio::select! {
        result = accept => result,
        result = serve(node.clone(), connections) => result,
    }
}

/// The thread ends when the sender is dropped.
fn start_overflow_thread(node: &Arc<Node>) -> io::Result<mpsc::Sender<TcpStream>> {
    let (sender, connections) = mpsc::channel(WAITING_CONNECTIONS_MAX);
    let node = node.clone();
    std::thread::Builder::new().name("overflow".to_owned()).spawn(move || {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(serve(node, connections))
    })?;
    Ok(sender)
}

async fn serve(node: Arc<Node>, connections: mpsc::Receiver<TcpStream>) -> anyhow::Result<()> {
    let tls = node.tls.clone();
    // Each handshake is a task, so that it counts toward what this thread has taken on.
    let adopt = move |socket| {
        let tls = tls.clone();
        tokio::spawn(async { Stream::accept(tokio::net::TcpStream::from_std(socket)?, tls).await })
    };
    let connections = ReceiverStream::new(connections)
        .map(adopt)
        .buffer_unordered(HANDSHAKES_MAX)
        .filter_map(|adopted| ready(adopted.ok().filter(Result::is_ok)));
    let require = Require(node.token.clone());
    let control = CoordinatorServer::new(service::Control(node.clone()))
        .max_decoding_message_size(MESSAGE_BYTES_MAX);
    Server::builder()
        // Only to free the connections of dead machines: the core judges who is lost.
        .http2_keepalive_interval(Some(Duration::from_secs(30)))
        .http2_keepalive_timeout(Some(Duration::from_secs(30)))
        .add_service(InterceptedService::new(control, Identify(node.token.clone())))
        .add_service(InterceptedService::new(peer::server(node), require))
        .serve_with_incoming(connections)
        .await
        .context("the coordinator's server stopped")
}
