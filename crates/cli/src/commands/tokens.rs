//! `token`: making a cluster's token, and creating, listing and revoking scoped ones.

use std::{
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use regrow_client::{Client, Config, Token};
use regrow_core::{Right, Scope, TokenId, TokenInfo, TokenState, WallTime};
use regrow_proto::tls::CA_FILE;
use serde_json::{Value, json};

use super::output::{self, Format};

pub(crate) const EXAMPLES: &str = "\
Examples:
  regrow token FILE        make the token of a cluster that is started by hand
  regrow token create etl --read raw,clean --write clean --run clean --client-config etl.toml
  regrow token revoke ID";

#[derive(clap::Args, Debug)]
#[command(arg_required_else_help = true)]
pub(crate) struct Line {
    /// Make a new cluster's token in this file, which only its owner can read
    pub(crate) file: Option<PathBuf>,
    #[command(subcommand)]
    pub(crate) command: Option<Command>,
}

#[derive(clap::Subcommand, Debug)]
pub(crate) enum Command {
    /// Create a token that is limited to some buckets, and print it with its S3 keys
    Create(Create),
    /// List the scoped tokens. A scoped token sees only itself
    #[command(alias = "list")]
    Ls,
    /// Refuse a token from now on, and cancel its jobs
    Revoke {
        /// The token's id, as `token ls` shows it
        id: TokenId,
        /// Let the jobs that it has started run to their end
        #[arg(long)]
        keep_jobs: bool,
    },
}

#[derive(clap::Args, Debug)]
#[command(group = clap::ArgGroup::new("rights").required(true).multiple(true))]
pub(crate) struct Create {
    /// A label for people
    name: String,
    /// Buckets that it may list and read, and that its jobs may read; '*' for all
    #[arg(long, value_name = "BUCKET,...", value_delimiter = ',', group = "rights")]
    read: Vec<String>,
    /// Buckets in which it may add and remove files; '*' for all
    #[arg(long, value_name = "BUCKET,...", value_delimiter = ',', group = "rights")]
    write: Vec<String>,
    /// Buckets for which it may start jobs. Their outputs need --write too; '*' for all
    #[arg(long, value_name = "BUCKET,...", value_delimiter = ',', group = "rights")]
    run: Vec<String>,
    /// Refuse it after this long, such as 30d [default: never]
    #[arg(long, value_name = "TIME", value_parser = regrow_core::duration::parse)]
    expires_in: Option<Duration>,
    /// Write a file for its holder's REGROW_CONFIG, and beside it the token (.token) and, with TLS, the authority (.pem)
    #[arg(long, value_name = "FILE")]
    client_config: Option<PathBuf>,
}

pub(crate) fn make_cluster_token(file: Option<PathBuf>) -> Result<()> {
    let file = file.context("name a file, or a command; see `regrow token --help`")?;
    write_token(&Token::generate(), &file)?;
    output::print(format_args!("Wrote {}. Give a copy to every node.", file.display()))
}

fn write_token(token: &Token, file: &Path) -> Result<()> {
    token.write(file).with_context(|| format!("cannot create the token file {}", file.display()))
}

impl Command {
    pub(crate) async fn run(self, client: &Client, format: Format) -> Result<()> {
        match self {
            Self::Create(create) => create.run(client, format).await,
            Self::Ls => {
                let mut tokens: Vec<_> = client.list_tokens().try_collect().await?;
                tokens.sort_by(|one, other| one.name.cmp(&other.name));
                let titles = ["ID", "NAME", "STATE", "READ", "WRITE", "RUN", "EXPIRES"];
                let text = output::titled(titles, tokens.iter().map(row));
                format.print(tokens.iter().map(to_json).collect(), text)
            }
            Self::Revoke { id, keep_jobs } => {
                let token = client.revoke_token(id, !keep_jobs).await?;
                format.print(to_json(&token), format_args!("{id} ({}) is revoked.", token.name))
            }
        }
    }
}

impl Create {
    async fn run(self, client: &Client, format: Format) -> Result<()> {
        for file in self.client_config.iter().flat_map(|config| files_of(config)) {
            ensure!(!file.exists(), "{} already exists; choose another name", file.display());
        }
        // `/logs/` is how the other commands spell a bucket.
        let bare = |names: Vec<String>| names.into_iter().map(|it| it.trim_matches('/').to_owned());
        let scope = Scope::default()
            .with(Right::Read, bare(self.read))
            .with(Right::Write, bare(self.write))
            .with(Right::Run, bare(self.run));
        let (token, info) = client.create_token(&self.name, scope, self.expires_in).await?;
        if let Some(file) = &self.client_config {
            let unusable = || format!("token {} was created but not kept; revoke it", info.id);
            write_client_config(&token, file).with_context(unusable)?;
        }
        let mut json = to_json(&info);
        json["token"] = token.expose().into();
        json["s3"] = json!({ "access_key": token.access_key(), "secret_key": token.expose() });
        let text = output::fields([
            ("id", info.id.to_string()),
            ("token", token.expose().to_owned()),
            ("S3 access key", token.access_key().to_owned()),
            ("S3 secret key", token.expose().to_owned()),
        ]);
        format.print(json, text)
    }
}

/// A client's file, its token and its certificate authority.
fn files_of(config: &Path) -> [PathBuf; 3] {
    [config.to_owned(), config.with_extension("token"), config.with_extension("pem")]
}

/// The files name each other by relative paths, so that they can be handed over together.
fn write_client_config(token: &Token, file: &Path) -> Result<()> {
    let [file, token_file, authority] = files_of(file);
    let name = |path: &Path| PathBuf::from(path.file_name().unwrap_or_default());
    let own = Config::discover()?;
    let tls = own.tls.as_ref().map(|_| name(&authority));
    Config { token_file: name(&token_file), tls, cluster_dir: None, ..own.clone() }.write(&file)?;
    if let Some(tls) = own.tls {
        // A folder may hold a node's key as well.
        std::fs::copy(if tls.is_dir() { tls.join(CA_FILE) } else { tls }, authority)?;
    }
    write_token(token, &token_file)
}

fn state(token: &TokenInfo) -> &'static str {
    match token.state {
        TokenState::Valid => "valid",
        TokenState::Expired => "expired",
        TokenState::Revoked => "revoked",
    }
}

fn date(time: WallTime) -> String {
    /// The end of the year 9999, past which there is no such text.
    const LATEST: u64 = 253_402_300_799;
    let seconds = time.since_unix_epoch().as_secs().min(LATEST);
    humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(seconds)).to_string()
}

fn row(token: &TokenInfo) -> [String; 7] {
    let [read, write, run] =
        [Right::Read, Right::Write, Right::Run].map(|it| output::list(token.scope.buckets(it)));
    let expires = token.expires.map_or_else(|| "never".to_owned(), date);
    [token.id.to_string(), token.name.clone(), state(token).to_owned(), read, write, run, expires]
}

fn to_json(token: &TokenInfo) -> Value {
    let buckets = |right| Value::from_iter(token.scope.buckets(right));
    json!({
        "id": token.id.to_string(),
        "name": token.name,
        "state": state(token),
        "read": buckets(Right::Read),
        "write": buckets(Right::Write),
        "run": buckets(Right::Run),
        "expires": token.expires.map(date),
    })
}
