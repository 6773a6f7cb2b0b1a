//! A proxy in front of each coordinator, through which the others reach it, and which can cut it off.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddrV4},
    os::fd::BorrowedFd,
    sync::OnceLock,
};

use libc::{c_int, sockaddr, socklen_t};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
};

/// What the proxies are doing. Tests can always reach a coordinator directly.
#[derive(Clone, Copy)]
pub(crate) enum Cut {
    Nobody,
    /// The coordinator with this index is cut off from the others.
    Off(usize),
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
    let IpAddr::V4(source) = caller.peer_addr()?.ip() else { unreachable!() };
    assert_ne!(source, Ipv4Addr::LOCALHOST, "the caller is unknown, so a cut would leak");
    let caller_index = usize::from(source.octets()[3]) - 1;
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let mut copy = std::pin::pin!(tokio::io::copy_bidirectional(&mut caller, &mut callee));
    loop {
        let now = *cut.borrow_and_update();
        let is_cut = match now {
            Cut::Nobody => false,
            Cut::Off(cut) => cut == index || cut == caller_index,
            Cut::Connections => return Ok(()),
        };
        tokio::select! {
            biased;
            changed = cut.changed() => changed.map_err(io::Error::other)?,
            copied = &mut copy, if !is_cut => return copied.map(drop),
        }
    }
}

/// Makes this process's connections come from `address`, so that a proxy can tell who is calling.
pub(crate) fn call_from(address: Ipv4Addr) {
    SOURCE.set(address).unwrap();
}

static SOURCE: OnceLock<Ipv4Addr> = OnceLock::new();

/// Takes the place of libc's `connect` in this binary, so that the coordinator needs no test hook.
#[unsafe(no_mangle)]
unsafe extern "C" fn connect(socket: c_int, address: *const sockaddr, length: socklen_t) -> c_int {
    if let Some(source) = SOURCE.get() {
        // SAFETY: the caller keeps `socket` open until this returns.
        let socket = unsafe { BorrowedFd::borrow_raw(socket) };
        rustix::net::bind(socket, &SocketAddrV4::new(*source, 0)).unwrap();
    }
    // SAFETY: the arguments are the caller's, which must be valid for this system call.
    unsafe { libc::syscall(libc::SYS_connect, socket, address, length) as c_int }
}
