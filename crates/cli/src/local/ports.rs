//! Chooses the ports that coordinators and the durable service keep for life.

use std::{
    fs,
    net::{Ipv4Addr, TcpListener},
    ops::RangeInclusive,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
};

use anyhow::{Context, Result};
use rand::seq::SliceRandom;

const CANDIDATES: RangeInclusive<u16> = 10_000..=u16::MAX;

/// Ports that no other launcher will choose while this lives.
///
/// A port is unbound from when it is found free until its node has started. For that time it is
/// claimed by the name of an abstract socket, which has the same scope as the port (the network
/// namespace) and needs no cleaning up.
#[derive(Default)]
pub(super) struct Ports {
    claims: Vec<UnixDatagram>,
}

impl Ports {
    /// A free port, if possible outside the range that the kernel hands to outgoing connections:
    /// one of those could take the port while its node is down.
    pub(super) fn reserve(&mut self) -> Result<u16> {
        let ephemeral = ephemeral_range().unwrap_or(32_768..=60_999);
        let mut candidates: Vec<u16> = CANDIDATES.collect();
        candidates.shuffle(&mut rand::rng());
        candidates.sort_by_key(|port| ephemeral.contains(port));
        let found = candidates.into_iter().find_map(|port| Some((port, claim(port)?)));
        let (port, claim) = found.context("no port on 127.0.0.1 is free; is loopback up?")?;
        self.claims.push(claim);
        Ok(port)
    }
}

fn claim(port: u16) -> Option<UnixDatagram> {
    let name = SocketAddr::from_abstract_name(format!("regrow-port-{port}")).ok()?;
    let claim = UnixDatagram::bind_addr(&name).ok()?;
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
    Some(claim)
}

fn ephemeral_range() -> Option<RangeInclusive<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut ends = text.split_whitespace().map(str::parse);
    Some(ends.next()?.ok()?..=ends.next()?.ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_port_cannot_be_claimed_by_another_launcher() {
        let mut ports = Ports::default();
        assert!(claim(ports.reserve().unwrap()).is_none());
    }
}
