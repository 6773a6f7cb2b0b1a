//! How a node of any role is watched: its HTTP port and its log. Also `metrics-token`.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::Result;
use regrow_proto::{Tls, Token};
use regrow_web::{HttpPort, Identity};
use serde::{Deserialize, Serialize};
use toml::Table;

use super::{exit::BadUsage, logs, output};

/// The settings that no role's own `Config` has.
#[derive(clap::Args, Debug, Serialize, Deserialize)]
pub(super) struct Observation {
    /// Where to serve /metrics and /health [default: nowhere]
    #[arg(long, value_name = "ADDRESS:PORT")]
    http: Option<SocketAddr>,
    /// How the log on stderr is written [default: text]
    #[arg(long, value_name = "FORMAT", env = "REGROW_LOG_FORMAT")]
    log_format: Option<logs::Format>,
}

impl Observation {
    /// These settings, and all others.
    pub(super) fn split(settings: Table) -> (Table, Table) {
        settings.into_iter().partition(|(key, _)| ["http", "log_format"].contains(&key.as_str()))
    }

    /// Starts the log. `config` is the role's own, with its defaults filled in.
    pub(super) fn begin(self, role: &'static str, config: &Table) -> Result<HttpPort> {
        let text = |key| config.get(key).and_then(toml::Value::as_str).map(str::to_owned);
        let node = text("name").unwrap_or_else(|| role.to_owned());
        let identity = Identity { node, role, rack: text("rack").unwrap_or_default() };
        logs::start(self.log_format.unwrap_or_default(), identity.clone());

        let Some(address) = self.http else { return Ok(HttpPort::default()) };
        if address.port() == 0 {
            return Err(BadUsage("`http` needs a port that Prometheus can be told".into()).into());
        }
        let token = Token::read(text("token_file").unwrap_or_default().as_ref())?;
        let tls = Tls::of_node(text("tls").as_deref().map(AsRef::as_ref))?;
        Ok(HttpPort::new(address, identity, token, tls))
    }
}

#[derive(clap::Args, Debug)]
pub(crate) struct MetricsToken {
    /// The file that holds the cluster's token [default: the one in the client's configuration]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

impl MetricsToken {
    pub(crate) fn run(self) -> Result<()> {
        let token = match self.token_file {
            Some(file) => Token::read(&file)?,
            None => regrow_client::Config::discover()?.token()?,
        };
        anyhow::ensure!(
            token.id().is_none(),
            "this needs the cluster's own token, not a scoped one"
        );
        output::print(format_args!("{}", regrow_web::metrics_token(&token).expose()))
    }
}
