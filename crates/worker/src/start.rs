//! Starts and stops the worker's process: its folder, namespaces, sockets and threads.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    os::{fd::AsRawFd, unix::fs::DirBuilderExt},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use regrow_core::Peer;
use regrow_proto::{Tls, Token};
use regrow_web::HttpPort;
use tokio::{
    net::{TcpListener, UnixListener},
    runtime::{Builder, Runtime},
    signal::unix::{SignalKind, signal},
    task::JoinHandle,
};

use crate::{
    Config,
    memory::{Mounts, Tmpfs},
    serve::{DataPort, Server},
    session::Sessions,
    worker::Worker,
};

const SOCKET_NAME: &str = "data.sock";
const SOCKET_PATH_BYTES_MAX: usize = 107;
const DATA_THREADS_MAX: usize = 16;
/// For programs to be killed, once the worker has been told to exit.
const EXIT_PATIENCE: Duration = Duration::from_secs(2);

/// Runs a worker until it is retired or gets SIGTERM or SIGINT.
///
/// The process must have one thread, since only then can it enter a user namespace.
pub fn run(mut config: Config, http: HttpPort) -> anyhow::Result<()> {
    ensure!(!config.coordinators.is_empty(), "a worker needs the address of a coordinator");
    let threads = fs::read_dir("/proc/self/task").context("a worker needs /proc")?.count();
    ensure!(threads == 1, "a worker must start in a process with one thread, not {threads}");
    crate::memory::limit_heaps(config.slots);
    let token = Token::read(&config.token_file)?;
    let tls = Tls::of_node(config.tls.as_deref())?;
    config.durable.url(tls.is_some())?;
    let folder = lock_folder(&mut config.dir)?;
    let tmpfs = Tmpfs::open(Mounts::enter(&config.dir, config.memory)?)?;
    // SAFETY: no handler is installed. `sendfile` has no flag to keep a broken pipe from killing us.
    unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) };

    let data = data_runtime(config.slots)?;
    let (port, socket, peer) = data.block_on(bind(&config, &folder))?;
    tls.iter().try_for_each(|tls| tls.check_serves(&peer.address))?;
    tracing::info!(address = peer.address, "the worker is listening");
    let worker = Worker::new(config, token, tls.clone(), peer, tmpfs, data.handle().clone())?;
    let server = Server::new(worker.clone());
    data.spawn(server.clone().listen(DataPort { listener: port, tls }));
    data.spawn(server.listen(socket));
    let sessions = Sessions::new(worker.clone(), http.advertised(&worker.info.peer.address));
    let http = data.spawn(http.serve(worker.clone()));

    let control = Builder::new_current_thread().enable_all().build()?;
    crate::memory::unmap_start_up_code();
    let why = control.block_on(until_told_to_exit(sessions, http))?;
    tracing::info!(why, "the worker is exiting");
    worker.reset(None);
    let _ = fs::remove_file(worker.config.dir.join(SOCKET_NAME));
    control.shutdown_background();
    data.shutdown_timeout(EXIT_PATIENCE);
    Ok(())
}

async fn until_told_to_exit(
    sessions: Sessions,
    http: JoinHandle<anyhow::Result<()>>,
) -> anyhow::Result<String> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(tokio::select! {
        why = sessions.until_retired() => why,
        Ok(Err(cannot_listen)) = http => return Err(cannot_listen),
        _ = terminate.recv() => "it got SIGTERM".to_owned(),
        _ = interrupt.recv() => "it got SIGINT".to_owned(),
    })
}

/// Creates the folder, makes `dir` absolute, and gives the open folder, which holds the lock.
fn lock_folder(dir: &mut PathBuf) -> anyhow::Result<File> {
    let open = DirBuilder::new().recursive(true).mode(0o700).create(&*dir).and_then(|()| {
        *dir = dir.canonicalize()?;
        File::open(&*dir)
    });
    let folder = open.with_context(|| format!("cannot use the folder {}", dir.display()))?;
    match folder.try_lock() {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => {
            bail!("another worker is using {}; give each its own folder", dir.display())
        }
        Err(TryLockError::Error(error)) => bail!("cannot lock {}: {error}", dir.display()),
    }
}

/// A thread for each slot and one to spare: a worker with more slots moves more bytes.
fn data_runtime(slots: u32) -> std::io::Result<Runtime> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = (slots as usize + 1).min(cores).min(DATA_THREADS_MAX);
    Builder::new_multi_thread().worker_threads(threads).thread_name("data").enable_all().build()
}

async fn bind(config: &Config, folder: &File) -> anyhow::Result<(TcpListener, UnixListener, Peer)> {
    let port = TcpListener::bind(config.listen).await;
    let port = port.with_context(|| format!("cannot listen on {}", config.listen))?;
    regrow_proto::data::avoid_pacing(&port);
    let bound = port.local_addr()?;
    ensure!(
        config.advertise.is_some() || !bound.ip().is_unspecified(),
        "others cannot reach {bound}; set `advertise` to this machine's host:port"
    );
    let path = socket_path(&config.dir, folder);
    let _ = fs::remove_file(&path);
    let socket = UnixListener::bind(&path).with_context(|| format!("cannot listen at {path}"))?;
    let peer = Peer {
        name: config.name.clone(),
        address: config.advertise.clone().unwrap_or_else(|| bound.to_string()),
        host: regrow_proto::host_id(),
        socket: path,
    };
    Ok((port, socket, peer))
}

/// The socket is always in the folder. If that path is too long for a socket's address, the way to
/// it is through this process's descriptor of the folder.
fn socket_path(dir: &Path, folder: &File) -> String {
    match dir.join(SOCKET_NAME).to_str() {
        Some(path) if path.len() <= SOCKET_PATH_BYTES_MAX => path.to_owned(),
        _ => format!("/proc/{}/fd/{}/{SOCKET_NAME}", std::process::id(), folder.as_raw_fd()),
    }
}
