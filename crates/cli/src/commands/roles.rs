//! `coordinator`, `worker`, `durable` and `gateway`: one node, configured by a TOML file and by flags.
//!
//! Each flag is named after its key in the file and is laid over it, so a role's own `Config`
//! alone decides what is required and what the defaults are.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use regrow_core::{ByteCount, ByteRate};
use regrow_web::HttpPort;
use serde::{Serialize, de::DeserializeOwned};
use toml::{Table, Value};

use super::{exit::BadUsage, observation::Observation, storage::StorageFlags};
use crate::slice::{self, Scope};

/// The keys whose relative paths start at the folder of the file that holds them.
const PATH_KEYS: [&str; 5] = ["dir", "token_file", "tls", "trace_file", "secret_key_file"];

#[derive(clap::Args, Debug, Serialize)]
struct NodeFlags {
    /// A TOML file whose keys are these flags' names, with _ for -. Flags override it
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    config: Option<PathBuf>,
    /// The node's name, unique in the cluster
    #[arg(long)]
    name: Option<String>,
    /// The address to listen on [default: loopback]
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: Option<String>,
    /// The node's own folder
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The file that holds the cluster's token; `regrow token` makes one
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Speak only TLS, with the ca.pem, cert.pem and key.pem in this folder; `regrow certificates`
    /// makes them
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
    #[command(flatten)]
    #[serde(flatten)]
    observation: Observation,
}

#[derive(clap::Args, Debug, Serialize)]
struct MemberFlags {
    /// The group of machines that this one may fail with
    #[arg(long)]
    rack: Option<String>,
    /// The address at which others reach this node. A coordinator's must never change [default: the
    /// one it listens on]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Record what this node does in a file, to check it afterwards
    #[arg(long, value_name = "FILE")]
    trace_file: Option<PathBuf>,
}

#[derive(clap::Args, Debug, Serialize)]
pub(crate) struct Coordinator {
    #[command(flatten)]
    #[serde(flatten)]
    node: NodeFlags,
    #[command(flatten)]
    #[serde(flatten)]
    member: MemberFlags,
    /// The advertised addresses of the cluster's coordinators
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    peers: Option<Vec<String>>,
}

#[derive(clap::Args, Debug, Serialize)]
pub(crate) struct Worker {
    #[command(flatten)]
    #[serde(flatten)]
    node: NodeFlags,
    #[command(flatten)]
    #[serde(flatten)]
    member: MemberFlags,
    /// The advertised addresses of the cluster's coordinators
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    coordinators: Option<Vec<String>>,
    /// Memory for files, such as 48GiB. A task's heap has its own limit
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteCount>,
    /// How many tasks to run at once
    #[arg(long, value_name = "N")]
    slots: Option<u32>,
    /// A folder, beside the system's, that recipes may ask to see. Repeatable
    #[arg(long, value_name = "DIR")]
    runtime: Option<Vec<PathBuf>>,
    #[command(flatten, next_help_heading = "Durable storage (in the file: the table [durable])")]
    durable: StorageFlags,
}

#[derive(clap::Args, Debug, Serialize)]
pub(crate) struct Durable {
    #[command(flatten)]
    #[serde(flatten)]
    node: NodeFlags,
    /// What all writers together may write, and all readers read [default: 100MB/s]
    #[arg(long)]
    rate: Option<ByteRate>,
}

#[derive(clap::Args, Debug, Serialize)]
pub(crate) struct Gateway {
    #[command(flatten)]
    #[serde(flatten)]
    node: NodeFlags,
    /// The advertised addresses of the cluster's coordinators
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    coordinators: Option<Vec<String>>,
    /// Answer 503 after waiting this long for a leader or a lost file [default: 45s]
    #[arg(long, value_name = "TIME")]
    patience: Option<String>,
    /// Abort a multipart upload that is left alone for this long [default: 24h]
    #[arg(long, value_name = "TIME")]
    upload_timeout: Option<String>,
}

impl Gateway {
    pub(crate) fn run(self) -> Result<()> {
        let (config, http) = become_node("gateway", self.node.config.as_deref(), &self)?;
        regrow_gateway::run(config, http)
    }
}

impl Coordinator {
    pub(crate) fn run(self) -> Result<()> {
        let (config, http) = become_node("coordinator", self.node.config.as_deref(), &self)?;
        crate::allocator::use_mimalloc();
        // Its thread comes first, since it has no claim to short slices.
        let http = super::dashboard::serve_on(http, &config)?;
        slice::shorten(&Scope::Descendants);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let Err(error) = runtime.block_on(regrow_coordinator::run(config, http)) else {
            return Ok(());
        };
        super::exit::tell(&error);
        // An ordinary exit would destroy RocksDB's globals under threads that still use them, and abort.
        // SAFETY: a coordinator may be killed at any moment, so it has nothing to clean up.
        unsafe { libc::_exit(1) }
    }
}

impl Worker {
    pub(crate) fn run(self) -> Result<()> {
        let (config, http) = become_node("worker", self.node.config.as_deref(), &self)?;
        // This thread keeps the session with the leader. Tasks are better off with long slices.
        slice::shorten(&Scope::ThisThread);
        regrow_worker::run(config, http)
    }
}

impl Durable {
    pub(crate) fn run(self) -> Result<()> {
        let (config, http) = become_node("durable", self.node.config.as_deref(), &self)?;
        regrow_durable::service::run(config, http)
    }
}

/// Gives the role's settings and its HTTP port. Starts no thread: a worker has yet to enter its
/// namespaces.
fn become_node<Config: Serialize + DeserializeOwned>(
    role: &'static str,
    file: Option<&Path>,
    flags: &impl Serialize,
) -> Result<(Config, HttpPort)> {
    let (own, of_role) = Observation::split(configure(file, flags)?);
    let (observation, config): (Observation, Config) = (parse(own)?, parse(of_role)?);
    let http = observation.begin(role, &Table::try_from(&config)?)?;

    if let Err(error) = regrow::descriptors::raise_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    Ok((config, http))
}

fn configure(file: Option<&Path>, flags: &impl Serialize) -> Result<Table> {
    let mut settings = match file {
        Some(file) => read(file).with_context(|| format!("cannot read {}", file.display()))?,
        None => Table::new(),
    };
    overlay(&mut settings, Table::try_from(flags)?);
    Ok(settings)
}

fn parse<Config: DeserializeOwned>(settings: Table) -> Result<Config> {
    settings.try_into().map_err(|error: toml::de::Error| {
        let error = error.to_string().trim_end().replace('\n', " ");
        BadUsage(format!("{error}. Settings come from flags and from --config FILE; see --help"))
            .into()
    })
}

fn read(file: &Path) -> Result<Table> {
    let mut settings: Table = fs::read_to_string(file)?.parse()?;
    anchor_paths(&mut settings, std::path::absolute(file)?.parent().unwrap_or(file));
    Ok(settings)
}

fn anchor_paths(settings: &mut Table, folder: &Path) {
    for (key, value) in settings {
        match value {
            Value::Table(inner) => anchor_paths(inner, folder),
            Value::String(path) if PATH_KEYS.contains(&key.as_str()) => {
                *path = folder.join(&path).display().to_string();
            }
            _ => {}
        }
    }
}

fn overlay(settings: &mut Table, flags: Table) {
    for (key, flag) in flags {
        match (settings.get_mut(&key), flag) {
            (_, Value::Table(flags)) if flags.is_empty() => {}
            (Some(Value::Table(settings)), Value::Table(flags)) => overlay(settings, flags),
            (_, flag) => drop(settings.insert(key, flag)),
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        worker: Worker,
    }

    #[test]
    fn flags_override_the_file_key_by_key_and_its_paths_start_at_its_folder() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("worker.toml");
        let text = "name = 'a'\nslots = 2\ndir = 'data'\n[durable]\nendpoint = 'e'\nbucket = 'b'";
        fs::write(&file, text).unwrap();
        let flags = Line::parse_from(["worker", "--slots", "5", "--durable-bucket", "c"]).worker;

        let settings: Table = configure(Some(&file), &flags).unwrap();

        let data = folder.path().join("data").display().to_string();
        let expected = toml::toml! {
            name = "a"
            slots = 5
            dir = data
            durable = { endpoint = "e", bucket = "c" }
        };
        assert_eq!(settings, expected);
    }
}
