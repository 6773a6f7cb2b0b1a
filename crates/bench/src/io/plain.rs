//! The baselines: threads that use `write`, `mmap` and `sendfile` on a huge-page tmpfs.
//!
//! No process is started and no connection is made while the clock runs.

use std::{
    fs::{self, File},
    io::{Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Result, ensure};
use tokio::task::spawn_blocking;

use super::{
    Rates, Round, Step,
    pattern::{self, Check, PIECE_BYTES},
};

pub(super) async fn round(round: Round, memory: &Path) -> Result<Rates> {
    let paths = |client| round.labels(client).map(|it| path_of(memory, it)).collect::<Vec<_>>();
    let write = round.race(|client| {
        let (paths, label) = (paths(client), round.labels(client).start);
        spawn_blocking(move || Ok(pattern::write_files(&paths, label, round.file_size)?))
    });
    let write = write.await?;
    let local_read = round.race(|client| {
        let mut files = paths(client).into_iter().zip(round.labels(client));
        let check = move |(path, label): (PathBuf, _)| {
            Ok(pattern::check_file(&path, label, round.file_size)?)
        };
        spawn_blocking(move || files.try_for_each(check))
    });
    let local_read = local_read.await?;
    let sockets: Vec<_> = (0..round.clients).map(|_| connect(memory)).collect::<Result<_>>()?;
    let remote_read = round.race(|client| {
        let socket = sockets[client as usize].clone();
        spawn_blocking(move || fetch(&socket, round, client))
    });
    let remote_read = remote_read.await?;
    (0..round.clients).flat_map(paths).try_for_each(fs::remove_file)?;
    Ok([(Step::Write, write), (Step::LocalRead, local_read), (Step::RemoteRead, remote_read)]
        .into())
}

fn path_of(memory: &Path, label: u32) -> PathBuf {
    memory.join(label.to_string())
}

/// A connection to a thread of its own, which sends each file whose label it is sent.
fn connect(memory: &Path) -> Result<Arc<TcpStream>> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    // The baseline gets whatever makes a worker's sockets fast.
    regrow_proto::data::avoid_pacing(&listener);
    let caller = TcpStream::connect(listener.local_addr()?)?;
    let ((mut socket, _), memory) = (listener.accept()?, memory.to_owned());
    [&caller, &socket].into_iter().try_for_each(|end| end.set_nodelay(true))?;
    // It ends when the caller hangs up. If it fails, the caller finds the connection closed.
    std::thread::spawn(move || -> Result<()> {
        let mut label = [0; 4];
        loop {
            socket.read_exact(&mut label)?;
            let file = File::open(path_of(&memory, u32::from_le_bytes(label)))?;
            let mut left = file.metadata()?.len() as usize;
            while left > 0 {
                let sent = rustix::fs::sendfile(&socket, &file, None, left)?;
                ensure!(sent > 0, "the file shrank");
                left -= sent;
            }
        }
    });
    Ok(Arc::new(caller))
}

fn fetch(mut socket: &TcpStream, round: Round, client: u32) -> Result<()> {
    let mut piece = vec![0; PIECE_BYTES];
    for label in round.labels(client) {
        socket.write_all(&label.to_le_bytes())?;
        let mut check = Check::new(label, round.file_size);
        for _ in 0..round.file_size / PIECE_BYTES {
            socket.read_exact(&mut piece)?;
            check.next(&piece)?;
        }
        check.finish()?;
    }
    Ok(())
}
