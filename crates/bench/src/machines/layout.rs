//! Which machine runs which node, and the command that starts it there.

use std::path::PathBuf;

use anyhow::Result;
use regrow::local::{Node, Options, Role};

/// Every address is `HOST:PORT`, as the other machines reach it.
#[derive(clap::Args)]
pub(super) struct Layout {
    /// Where the workers are to listen. They have one slot each, and are dealt into up to 8 racks
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    workers: Vec<String>,
    /// Where the coordinators are to listen
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    pub(super) coordinators: Vec<String>,
    /// Where the durable service is to listen
    #[arg(long, value_name = "HOST:PORT")]
    durable: String,
    /// Where `run` is to listen for the tethers
    #[arg(long, value_name = "HOST:PORT")]
    pub(super) driver: String,
    /// Another port of that machine, for the leader of two copies
    #[arg(long, value_name = "HOST:PORT")]
    pub(super) rival: String,
    /// From `regrow token`. It has this path on every machine
    #[arg(long, value_name = "FILE")]
    pub(super) token_file: PathBuf,
}

impl Layout {
    pub(super) fn workers(&self) -> usize {
        self.workers.len()
    }

    /// The rival's leader is among them, so that the same workers serve it.
    pub(super) fn leaders(&self) -> Vec<String> {
        self.coordinators.iter().chain([&self.rival]).cloned().collect()
    }

    pub(super) fn nodes(&self, options: &Options) -> Vec<Node> {
        let node = |role, number: usize, racks: usize, address: &String| Node {
            name: format!("{role}-{number}"),
            role,
            rack: format!("rack-{}", number % racks),
            address: address.clone(),
            http: None,
        };
        let coordinators = self.coordinators.iter().enumerate();
        let workers = self.workers.iter().enumerate();
        coordinators
            .map(|(number, at)| node(Role::Coordinator, number, self.coordinators.len(), at))
            .chain([node(Role::Durable, 0, 1, &self.durable)])
            .chain(workers.map(|(number, at)| node(Role::Worker, number, options.racks as _, at)))
            .collect()
    }

    /// Each node's address, and its command line.
    pub(super) fn commands(&self, options: &Options) -> Result<Vec<(String, String)>> {
        let token_file = std::path::absolute(&self.token_file)?;
        let command = |Node { name, role, rack, address, .. }: Node| {
            let member = format!("--rack {rack} --advertise {address}");
            let own = match role {
                Role::Coordinator => format!("{member} --peers {}", self.coordinators.join(",")),
                Role::Gateway => unreachable!("a layout has no gateway"),
                Role::Durable => format!("--rate {}B/s", options.durable_rate.0),
                Role::Worker => format!(
                    "{member} --coordinators {} --durable http://{} --memory {}B --slots {}",
                    self.leaders().join(","),
                    self.durable,
                    options.memory.0,
                    options.slots
                ),
            };
            let command = format!(
                "regrow-bench machines tether --driver {} --name {name} -- {role} --name {name} \
                 --listen {} --dir data --token-file {} {own}",
                self.driver,
                listen_address(&address),
                token_file.display()
            );
            (address, command)
        };
        Ok(self.nodes(options).into_iter().map(command).collect())
    }
}

/// A machine's own name may resolve to loopback there, so only a number is taken as it is.
pub(super) fn listen_address(address: &str) -> String {
    match address.rsplit_once(':') {
        Some((_, port)) if address.parse::<std::net::SocketAddr>().is_err() => {
            format!("0.0.0.0:{port}")
        }
        _ => address.to_owned(),
    }
}
