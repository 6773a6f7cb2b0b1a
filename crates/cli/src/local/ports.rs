//! Chooses the ports that nodes keep for life.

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

use super::plan::Node;
use crate::descriptors;

const CANDIDATES: RangeInclusive<u16> = 10_016..=u16::MAX;
/// Ports are taken in blocks that are wholly free. So the nodes that are up keep the port of one that
/// is down, even when no launcher has their cluster open.
const BLOCK: u16 = 32;

/// Ports that no other launcher will choose while this lives.
///
/// A port is unbound until its node has started, and whenever that is down. So it is
/// claimed by the name of an abstract socket, which has the same scope as the port (the network
/// namespace) and needs no cleaning up.
#[derive(Debug, Default)]
pub(super) struct Ports {
    claims: Vec<UnixDatagram>,
    /// The first port of each block. The best is last.
    untried: Vec<u16>,
    /// What is left of the last block.
    spare: Vec<u16>,
}

impl Ports {
    /// Claims the ports of an existing cluster, but for those that someone else is holding for it.
    pub(super) fn claim_all(&mut self, nodes: &[Node]) {
        let _ = descriptors::raise_limit();
        let addresses = nodes.iter().flat_map(|node| node.http.iter().chain([&node.address]));
        let ports = addresses.filter_map(|address| address.rsplit_once(':')?.1.parse().ok());
        self.claims.extend(ports.filter(|&port| port != 0).filter_map(claim));
    }

    /// A free port, if possible outside the range that the kernel hands to outgoing connections:
    /// one of those could take the port while its node is down.
    pub(super) fn reserve(&mut self) -> Result<u16> {
        if self.spare.is_empty() {
            self.claim_block()?;
        }
        Ok(self.spare.pop().expect("a block has ports"))
    }

    fn claim_block(&mut self) -> Result<()> {
        if self.untried.is_empty() {
            let _ = descriptors::raise_limit();
            let ephemeral = ephemeral_range().unwrap_or(32_768..=60_999);
            self.untried = CANDIDATES.step_by(BLOCK.into()).collect();
            self.untried.shuffle(&mut rand::rng());
            self.untried.sort_by_key(|first| !block(*first).any(|port| ephemeral.contains(&port)));
        }
        let found = std::iter::from_fn(|| self.untried.pop()).find_map(|first| {
            let claims = block(first).map(|port| claim(port).filter(|_| is_free(port)));
            Some((first, claims.collect::<Option<Vec<_>>>()?))
        });
        let (first, claims) = found.context("no port on 127.0.0.1 is free; is loopback up?")?;
        self.claims.extend(claims);
        self.spare = block(first).collect();
        Ok(())
    }
}

fn block(first: u16) -> RangeInclusive<u16> {
    first..=first + (BLOCK - 1)
}

fn claim(port: u16) -> Option<UnixDatagram> {
    let name = SocketAddr::from_abstract_name(format!("regrow-port-{port}")).ok()?;
    UnixDatagram::bind_addr(&name).ok()
}

fn is_free(port: u16) -> bool {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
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

    #[test]
    fn a_port_beside_one_that_is_in_use_is_not_chosen() {
        let mut first = Ports::default();
        let (up, down) = (first.reserve().unwrap(), first.reserve().unwrap());
        let _node = TcpListener::bind((Ipv4Addr::LOCALHOST, up)).unwrap();
        drop(first);
        let mut second = Ports { untried: vec![down - down % BLOCK], ..Ports::default() };
        assert!(second.reserve().is_err());
    }

    #[test]
    fn the_port_of_a_node_that_is_down_cannot_be_claimed_while_its_cluster_is_open() {
        let port = Ports::default().reserve().unwrap();
        let (name, rack, address) = (String::new(), String::new(), format!("127.0.0.1:{port}"));
        let mut ports = Ports::default();
        ports.claim_all(&[Node {
            name,
            role: crate::local::Role::Durable,
            rack,
            address,
            http: None,
        }]);
        assert!(claim(port).is_none());
    }
}
