//! A Python process that makes a client's calls with boto3 or the `regrow` package. The client still
//! draws and records them, so every interface is held to the same history. `bridge.py` is its other end.

use std::{
    env, fs,
    os::{
        fd::{IntoRawFd, OwnedFd},
        unix::net::UnixListener,
    },
    path::{Path, PathBuf},
};

use regrow_client::{Config, Result, Token};
use regrow_core::{ByteCount, Content, Digest, Error, ErrorKind, JobId, Precondition};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::UnixStream,
    process::{Child, Command},
    time::timeout,
};

use super::Place;
use crate::{
    blob::Blob,
    history::{CALL_LIMIT, Via},
};

/// The way to that process.
pub(super) struct Bridge {
    pub(super) via: Via,
    socket: PathBuf,
    token: Token,
}

/// One call in progress.
pub(super) struct Exchange(BufReader<UnixStream>);

/// What the library gave. Each call fills in what it learns.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Reply {
    error: Option<Error>,
    digest: Option<String>,
    /// A file's first bytes, from calls that give no digest.
    head: [u8; 8],
    size: u64,
    length: usize,
    pub(super) entries: Vec<(String, u64)>,
    pub(super) job: Option<JobId>,
    #[serde(skip)]
    pub(super) bytes: Vec<u8>,
}

impl Bridge {
    /// Starts the Python of `REGROW_PYTHON_VENV`, or else `python3`. It ends with this thread.
    pub(super) fn start(
        via: Via,
        place: &Place,
        name: &str,
        token: Token,
    ) -> anyhow::Result<(Self, Child)> {
        let config = Config::read(&place.config)?;
        let script = place.history.join(name).with_extension("py");
        // A socket's path must be short, and the history's may not be. The folder stays open for good.
        let folder = fs::File::open(&place.history)?.into_raw_fd();
        let socket = PathBuf::from(format!("/proc/self/fd/{folder}/{name}.socket"));
        fs::write(&script, include_str!("bridge.py"))?;
        let venv = env::var_os("REGROW_PYTHON_VENV").map(PathBuf::from);
        let mut command = Command::new(venv.map_or("python3".into(), |it| it.join("bin/python")));
        if env::var_os("PYTHONPATH").is_none() {
            command.env("PYTHONPATH", Path::new(env!("CARGO_MANIFEST_DIR")).join("../../python"));
        }
        let authority = config.tls.map(|it| if it.is_dir() { it.join("ca.pem") } else { it });
        command.arg(script).arg(if via == Via::S3 { "s3" } else { "python" }).arg(&place.config);
        command.arg(config.s3_endpoint.unwrap_or_default()).arg(authority.unwrap_or_default());
        command.stdin(OwnedFd::from(UnixListener::bind(&socket)?)).kill_on_drop(true);
        // SAFETY: one system call, which neither allocates nor takes a lock.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        Ok((Self { via, socket, token }, command.spawn()?))
    }

    /// The same process, under another token.
    pub(super) fn with_token(&self, token: Token) -> Self {
        Self { via: self.via, socket: self.socket.clone(), token }
    }

    pub(super) async fn call(&self, verb: &str, arguments: Value, data: &[u8]) -> Result<Reply> {
        Ok(self.begin(verb, arguments, data).await?.0)
    }

    /// For a read, whose first reply says which file it is, and whose second has the bytes.
    pub(super) async fn begin(
        &self,
        verb: &str,
        arguments: Value,
        data: &[u8],
    ) -> Result<(Reply, Exchange)> {
        let stream = UnixStream::connect(&self.socket).await.map_err(broken)?;
        let (mut exchange, token) = (Exchange(BufReader::new(stream)), self.token.expose());
        let request =
            json!({"verb": verb, "arguments": arguments, "token": token, "length": data.len()});
        let reply = exchange.ask(&[format!("{request}\n").as_bytes(), data].concat()).await?;
        Ok((reply, exchange))
    }
}

impl Exchange {
    pub(super) async fn finish(mut self) -> Result<Vec<u8>> {
        Ok(self.ask(b"\n").await?.bytes)
    }

    async fn ask(&mut self, request: &[u8]) -> Result<Reply> {
        let work = async {
            self.0.write_all(request).await?;
            let mut line = String::new();
            self.0.read_line(&mut line).await?;
            let mut reply: Reply = serde_json::from_str(&line)?;
            reply.bytes.resize(reply.length, 0);
            self.0.read_exact(&mut reply.bytes).await?;
            std::io::Result::Ok(reply)
        };
        let mut reply = timeout(CALL_LIMIT, work).await.map_err(broken)?.map_err(broken)?;
        reply.error.take().map_or(Ok(reply), Err)
    }
}

impl Reply {
    /// Which file it tells of.
    pub(super) fn content(&self) -> Result<Content> {
        let Some(digest) = &self.digest else {
            return Ok(Blob { seed: u64::from_le_bytes(self.head), size: self.size }.content());
        };
        let digest = Digest(u128::from_str_radix(digest, 16).map_err(broken)?.to_be_bytes());
        Ok(Content { size: ByteCount(self.size), digest })
    }
}

/// A condition as `bridge.py` takes it.
pub(super) fn condition(only_if: Precondition) -> Value {
    match only_if {
        Precondition::Matches(digest) => format!("{:032x}", u128::from_be_bytes(digest.0)).into(),
        Precondition::Absent => "absent".into(),
        _ => Value::Null,
    }
}

/// Not retryable, so a library that hangs or crashes is a violation.
fn broken(error: impl std::fmt::Display) -> Error {
    ErrorKind::Failed.because(format!("Python gave no answer: {error}"))
}
