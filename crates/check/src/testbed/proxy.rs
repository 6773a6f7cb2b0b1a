//! Stands in front of a port that carries file bytes, and damages them on request.

use std::{
    io,
    net::Ipv4Addr,
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    time::sleep,
};

use super::network::Port;

/// Shorter bursts are requests and replies, which the store trusts TCP to deliver.
const BULK_BYTES_MIN: usize = 2048;

/// What happens to the bytes, in both directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tampering {
    /// They trickle.
    Slow,
    /// Some have a bit flipped.
    Corrupt,
    /// Some streams end early.
    Short,
}

type Setting = Arc<Mutex<Option<Tampering>>>;

pub(super) struct Proxy(Setting);

impl Proxy {
    /// Serves on a thread of its own, on the host, until the process ends.
    pub(super) fn start(port: &Port, public: u16, target: u16) -> Result<Self> {
        let setting = Setting::default();
        let (port, shared, (started, outcome)) = (port.clone(), setting.clone(), mpsc::channel());
        std::thread::spawn(move || {
            let run = || -> io::Result<()> {
                port.enter()?;
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                let listener = runtime.block_on(TcpListener::bind((port.address, public)))?;
                let _ = started.send(Ok(()));
                runtime.block_on(serve(listener, target, shared));
                Ok(())
            };
            let _ = started.send(run());
        });
        outcome.recv()??;
        Ok(Self(setting))
    }

    pub(super) fn set(&self, tampering: Option<Tampering>) {
        *self.0.lock() = tampering;
    }
}

async fn serve(listener: TcpListener, target: u16, setting: Setting) {
    loop {
        match listener.accept().await {
            Ok((caller, _)) => drop(tokio::spawn(relay(caller, target, setting.clone()))),
            Err(_) => sleep(Duration::from_millis(10)).await,
        }
    }
}

async fn relay(mut caller: TcpStream, target: u16, setting: Setting) -> io::Result<()> {
    let mut node = TcpStream::connect((Ipv4Addr::LOCALHOST, target)).await?;
    caller.set_nodelay(true)?;
    node.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_node, to_node)) = (caller.split(), node.split());
    tokio::try_join!(pump(from_caller, to_node, &setting), pump(from_node, to_caller, &setting))?;
    Ok(())
}

async fn pump(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, setting: &Setting) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = from.read(&mut buffer).await?;
        if length == 0 {
            return to.shutdown().await;
        }
        let is_hit = length >= BULK_BYTES_MIN && rand::random_ratio(1, 4);
        let (tampering, at) = (*setting.lock(), rand::random_range(length / 2..length));
        match tampering {
            Some(Tampering::Slow) => sleep(Duration::from_millis(300)).await,
            Some(Tampering::Corrupt) if is_hit => buffer[at] ^= 1 << rand::random_range(0..8),
            Some(Tampering::Short) if is_hit => {
                to.write_all(&buffer[..at]).await?;
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            _ => {}
        }
        to.write_all(&buffer[..length]).await?;
    }
}
