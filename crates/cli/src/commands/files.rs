//! The commands on files: `put`, `get`, `cat`, `ls` and `rm`.

use std::{
    fs,
    io::{self, BufWriter, IsTerminal, Write},
    ops::Range,
    os::fd::AsFd,
    path::{Path, PathBuf},
};

use anyhow::Result;
use futures::TryStreamExt;
use regrow_client::{Client, Progress};
use regrow_core::{ByteCount, ErrorKind, FilePath};
use serde_json::json;

use super::{
    exit::BadUsage,
    output::{self, Format, stdout_error},
    progress::Bar,
};

/// The local name of stdin or stdout.
const STREAM: &str = "-";

#[derive(clap::Args, Debug)]
pub(crate) struct Subject {
    /// A path such as /bucket/key
    pub(crate) path: FilePath,
}

#[derive(clap::Args, Debug)]
pub(crate) struct Put {
    /// The local file, or - for stdin
    local: PathBuf,
    /// A path such as /bucket/key that does not exist yet, unless its bucket allows overwrites
    path: FilePath,
}

impl Put {
    pub(crate) async fn run(self, client: &Client, format: Format) -> Result<()> {
        let mut bar = if self.local.is_file() { Bar::for_transfer() } else { Bar::for_stream() };
        let progress = move |progress| bar.show_transfer(progress);
        let file = if self.local == Path::new(STREAM) {
            client.put_stream(tokio::io::stdin(), None, &self.path, progress).await?
        } else {
            client.put_file(&self.local, &self.path, progress).await?
        };
        format.show_to_scripts(&file)
    }
}

#[derive(clap::Args, Debug)]
struct Part {
    /// Start at this byte
    #[arg(long, value_name = "SIZE", default_value = "0")]
    offset: ByteCount,
    /// Read at most this many bytes [default: up to the end]
    #[arg(long, value_name = "SIZE")]
    length: Option<ByteCount>,
}

impl Part {
    fn range(&self) -> Range<u64> {
        self.offset.0..self.length.map_or(u64::MAX, |length| (self.offset + length).0)
    }
}

#[derive(clap::Args, Debug)]
pub(crate) struct Get {
    /// A path such as /bucket/key
    path: FilePath,
    /// The local file, which is replaced only by a complete copy; or a folder; or - for stdout
    local: PathBuf,
    #[command(flatten)]
    part: Part,
}

impl Get {
    pub(crate) async fn run(self, client: &Client) -> Result<()> {
        let Self { path, local, part } = self;
        if local == Path::new(STREAM) {
            return Cat { path, part }.run(client).await;
        }
        let mut bar = Bar::for_transfer();
        let file = client.open(&path).await?;
        file.save(part.range(), &local, |progress| bar.show_transfer(progress)).await?;
        Ok(())
    }
}

#[derive(clap::Args, Debug)]
pub(crate) struct Cat {
    /// A path such as /bucket/key
    path: FilePath,
    #[command(flatten)]
    part: Part,
}

impl Cat {
    pub(crate) async fn run(self, client: &Client) -> Result<()> {
        // Not `io::stdout()` itself, which would search every chunk for line ends.
        let mut stdout = fs::File::from(io::stdout().as_fd().try_clone_to_owned()?);
        // A bar would be mixed up with the bytes, or with what the next program in a pipe prints.
        let is_copy = !stdout.is_terminal() && stdout.metadata()?.is_file();
        let mut bar = is_copy.then(Bar::for_transfer);
        let mut reader = client.open(&self.path).await?.reader(self.part.range());
        let total = Some(ByteCount(reader.remaining().end - reader.remaining().start));
        let mut done = ByteCount::ZERO;
        while let Some(piece) = reader.next().await? {
            stdout.write_all(piece).map_err(stdout_error)?;
            done += ByteCount(piece.len() as u64);
            if let Some(bar) = &mut bar {
                bar.show_transfer(Progress { done, total });
            }
        }
        Ok(())
    }
}

#[derive(clap::Args, Debug)]
pub(crate) struct List {
    /// The start of the paths, such as /bucket/ or /bucket/2027-
    #[arg(default_value = "/", value_parser = prefix)]
    prefix: String,
}

fn prefix(text: &str) -> Result<String, &'static str> {
    text.starts_with('/').then(|| text.to_owned()).ok_or("a prefix starts with /")
}

impl List {
    /// Prints as the pages arrive: a listing may be larger than this machine's memory.
    pub(crate) async fn run(self, client: &Client, format: Format) -> Result<()> {
        let mut entries = client.list(&self.prefix);
        let mut stdout = BufWriter::new(io::stdout());
        let mut is_first = true;
        while let Some(entry) = entries.try_next().await? {
            let written = if format.json {
                let before = if std::mem::take(&mut is_first) { "[" } else { "," };
                write!(stdout, "{before}{}", json!({"path": entry.path, "size": entry.size}))
            } else {
                writeln!(stdout, "{:>10}  {}", entry.size.to_string(), entry.path)
            };
            written.map_err(stdout_error)?;
        }
        stdout.flush().map_err(stdout_error)?;
        if format.json { output::print(if is_first { "[]" } else { "]" }) } else { Ok(()) }
    }
}

#[derive(clap::Args, Debug)]
pub(crate) struct Remove {
    /// Paths such as /bucket/key. With -r, folders too
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<String>,
    /// Also remove everything under PATH/
    #[arg(long, short)]
    recursive: bool,
    /// Succeed even if there is nothing to remove
    #[arg(long, short)]
    force: bool,
}

impl Remove {
    pub(crate) async fn run(self, client: &Client, format: Format) -> Result<()> {
        // All are checked first, so that a slip in the last removes nothing.
        let targets = self.paths.iter().map(|path| self.target(path));
        let targets = targets.collect::<Result<Vec<_>, _>>()?;
        let mut removed = 0;
        for (given, (file, folder)) in self.paths.iter().zip(targets) {
            let before = removed;
            if let Some(file) = file {
                match client.remove(&file).await {
                    Ok(()) => removed += 1,
                    Err(error) if error.kind == ErrorKind::NotFound => {}
                    Err(error) => return Err(error.into()),
                }
            }
            if let Some(folder) = folder {
                removed += client.remove_prefix(&folder).await?;
            }
            if removed == before && !self.force {
                let hint = if self.recursive { "" } else { "; if it is a folder, give -r" };
                let why = format!("{given} does not exist{hint}");
                return Err(ErrorKind::NotFound.because(why).into());
            }
        }
        if format.json { output::print(json!({ "removed": removed })) } else { Ok(()) }
    }

    /// The file and the prefix that `path` stands for.
    fn target(&self, path: &str) -> Result<(Option<FilePath>, Option<String>), BadUsage> {
        if !self.recursive {
            let file = path.parse().map_err(|why| BadUsage(format!("{why}. A folder needs -r")))?;
            return Ok((Some(file), None));
        }
        let folder = format!("{}/", path.strip_suffix('/').unwrap_or(path));
        match format!("{folder}-").parse::<FilePath>() {
            Ok(_) => Ok((path.parse().ok(), Some(folder))),
            Err(_) => {
                Err(BadUsage(format!("{path:?} is not a folder like /bucket or /bucket/key")))
            }
        }
    }
}
