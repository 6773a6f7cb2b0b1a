//! The network between hosts. This process's own namespace is the router, each host is a namespace
//! at the end of a veth pair, and nftables drops what a fault says is lost.

use std::{
    cell::Cell,
    fs::{self, File},
    net::Ipv4Addr,
    os::{fd::AsFd, unix::process::CommandExt},
    process::Command,
    sync::Arc,
};

use anyhow::{Context, Result, anyhow};
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::{Host, run};

/// The router.
pub struct Network {
    ports: Cell<u8>,
    cuts: Cell<u64>,
}

/// A host's place on the network.
#[derive(Clone)]
pub(super) struct Port {
    pub(super) address: Ipv4Addr,
    namespace: Arc<File>,
}

/// Packets are lost for as long as this lives.
#[must_use]
pub struct Cut(String);

impl Network {
    pub(super) fn new() -> Result<Self> {
        fs::write("/proc/sys/net/ipv4/ip_forward", "1").context("cannot turn on routing")?;
        run(&mut ip("link set lo up")).context("is iproute2 installed?")?;
        Ok(Self { ports: Cell::new(0), cuts: Cell::new(0) })
    }

    pub(super) fn attach(&self) -> Result<Port> {
        let number = self.ports.get().checked_add(1).context("there are too many hosts")?;
        self.ports.set(number);
        let create = || -> Result<File> {
            // SAFETY: only the network namespace is unshared, and only for this short-lived thread.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
            Ok(File::open("/proc/thread-self/ns/net")?)
        };
        let namespace = std::thread::spawn(create).join().map_err(|_| anyhow!("it panicked"))??;
        let (address, router) =
            (Ipv4Addr::new(10, 42, number, 2), Ipv4Addr::new(10, 42, number, 1));
        let port = Port { address, namespace: Arc::new(namespace) };
        let inside = |arguments: &str| run(port.confine(&mut ip(arguments)));
        let own = std::process::id();
        inside(&format!("link add name eth0 type veth peer name host{number} netns {own}"))?;
        run(&mut ip(&format!("address add {router}/24 dev host{number}")))?;
        run(&mut ip(&format!("link set host{number} up")))?;
        inside(&format!("address add {address}/24 dev eth0"))?;
        inside("link set eth0 up")?;
        inside("link set lo up")?;
        inside(&format!("route add default via {router}"))?;
        Ok(port)
    }

    /// Loses `percent` of the packets that go from any of `from` to any of `to`.
    pub fn lose(&self, from: &[&Host], to: &[&Host], percent: u32) -> Result<Cut> {
        let set = |hosts: &[&Host]| {
            // Nobody has the first address, which keeps the set from being empty.
            let addresses = hosts.iter().map(|host| format!(", {}", host.port.address));
            format!("{{ 10.42.0.0{} }}", addresses.collect::<String>())
        };
        let table = format!("ip cut{}", self.cuts.replace(self.cuts.get() + 1));
        let (from, to, spared) = (set(from), set(to), 100 - percent);
        run(Command::new("nft").arg(format!(
            "add table {table}; \
             add chain {table} lose {{ type filter hook forward priority 0; }}; \
             add rule {table} lose ip saddr {from} ip daddr {to} numgen random mod 100 >= {spared} drop"
        )))?;
        Ok(Cut(table))
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        // If this fails the cluster will not recover, and the run says so.
        if let Err(error) = run(Command::new("nft").arg(format!("delete table {}", self.0))) {
            eprintln!("cannot heal the network: {error:#}");
        }
    }
}

impl Port {
    /// Moves the calling thread to this host.
    pub(super) fn enter(&self) -> std::io::Result<()> {
        Ok(move_into_link_name_space(self.namespace.as_fd(), None)?)
    }

    /// Makes `command` run on this host.
    pub(super) fn confine<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        let port = self.clone();
        // SAFETY: one system call, which neither allocates nor takes a lock.
        unsafe { command.pre_exec(move || port.enter()) }
    }
}

fn ip(arguments: &str) -> Command {
    let mut command = Command::new("ip");
    command.args(arguments.split(' '));
    command
}
