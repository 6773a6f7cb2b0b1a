//! A proxy in front of each coordinator, through which the others reach it, and which can cut it off.

use std::{fs, io};

use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
};

/// What the proxies are doing. Tests can always reach a coordinator directly.
#[derive(Clone, Copy)]
pub(crate) enum Cut {
    Nobody,
    Off {
        index: usize,
        pid: u32,
    },
    /// Every connection is closed, and what it held is lost.
    Connections,
}

/// Starts the proxy of coordinator `index`, which listens on `target`. Gives the proxy's address.
pub(crate) async fn proxy(index: usize, target: String, cut: watch::Receiver<Cut>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(relay(index, caller, target.clone(), cut.clone()));
        }
    });
    address
}

/// While it is cut, a connection stays open and carries nothing, as in a real partition.
async fn relay(
    index: usize,
    mut caller: TcpStream,
    target: String,
    mut cut: watch::Receiver<Cut>,
) -> io::Result<()> {
    let port = caller.peer_addr()?.port();
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let mut copy = std::pin::pin!(tokio::io::copy_bidirectional(&mut caller, &mut callee));
    loop {
        let now = *cut.borrow_and_update();
        let is_cut = match now {
            Cut::Nobody => false,
            Cut::Off { index: cut, pid } => cut == index || uses_port(pid, port),
            Cut::Connections => return Ok(()),
        };
        tokio::select! {
            biased;
            changed = cut.changed() => changed.map_err(io::Error::other)?,
            copied = &mut copy, if !is_cut => return copied.map(drop),
        }
    }
}

/// Whether process `pid` has a TCP socket whose own port is `port`.
fn uses_port(pid: u32, port: u16) -> bool {
    let Ok(descriptors) = fs::read_dir(format!("/proc/{pid}/fd")) else { return false };
    let open: Vec<_> =
        descriptors.flatten().flat_map(|entry| fs::read_link(entry.path())).collect();
    let own_address = format!("0100007F:{port:04X}");
    fs::read_to_string("/proc/net/tcp").unwrap().lines().any(|line| {
        let fields: Vec<&str> = line.split_whitespace().collect();
        fields[1] == own_address && open.contains(&format!("socket:[{}]", fields[9]).into())
    })
}
