//! `io`: how fast large files are written and read, against no store and against Alluxio.
//!
//! In a round, each client writes its files, reads them locally and then over TCP, and removes
//! them. Every byte is checked at each read. Rounds with no store and on regrow alternate, and the
//! first of each only warms up. A figure is the median of the other rounds.

mod alluxio;
mod hot;
mod pattern;
mod plain;
mod report;
mod store;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use regrow_core::{ByteCount, ByteRate};
use rustix::mount::{UnmountFlags, unmount};
use serde::Deserialize;
use tokio::task::JoinHandle;

use self::{report::Findings, store::Store};
use crate::{
    machine::{self, Scratch},
    no_store::mount_huge_tmpfs,
    report::announce,
};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// How many clients at once. Each number is measured, and the worst counts
    #[arg(long, value_delimiter = ',', default_value = "1,8")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=256))]
    clients: Vec<u32>,
    /// How many files each client writes and reads in a round
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=256))]
    files: u32,
    /// A multiple of 2MiB
    #[arg(long, default_value = "64MiB", value_name = "SIZE")]
    file_size: ByteCount,
    /// How many rounds are timed
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u32).range(1..=99))]
    rounds: u32,
    /// How many workers read one file at once
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u32).range(2..))]
    hot_workers: u32,
    /// A folder with Alluxio's jars. `./dev bench io` installs one
    #[arg(long, env = "REGROW_ALLUXIO_JARS", value_name = "FOLDER")]
    alluxio_jars: Option<PathBuf>,
    /// Leave Alluxio out
    #[arg(long)]
    no_alluxio: bool,
    /// Run regrow with TLS on every port
    #[arg(long)]
    tls: bool,
}

/// What a round times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
enum Step {
    /// On regrow, a client's files are the outputs of one task.
    Write,
    /// On regrow only: a task for each file, and each is saved before the next is submitted.
    WriteOneByOne,
    LocalRead,
    /// On regrow only: all of a file is verified before the client sees any of it.
    LocalReadWhole,
    RemoteRead,
}

/// All clients' bytes over the time until the last of them was done.
type Rates = BTreeMap<Step, ByteRate>;

/// The files of one round.
#[derive(Clone, Copy)]
struct Round {
    number: u32,
    clients: u32,
    files: u32,
    file_size: usize,
}

impl Round {
    /// The labels of a client's files, which no other client or round has.
    fn labels(self, client: u32) -> std::ops::Range<u32> {
        let first = (self.number * self.clients + client) * self.files;
        first..first + self.files
    }

    fn size(self) -> ByteCount {
        ByteCount(u64::from(self.clients * self.files) * self.file_size as u64)
    }

    /// Times all the clients, each of which is started by `start`.
    async fn race(self, start: impl FnMut(u32) -> JoinHandle<Result<()>>) -> Result<ByteRate> {
        let started = Instant::now();
        let ends = try_join_all((0..self.clients).map(start)).await?;
        let time = started.elapsed();
        ends.into_iter().collect::<Result<()>>()?;
        Ok(ByteRate::of(self.size(), time))
    }
}

/// It must be called while the process has one thread.
pub(crate) fn run(arguments: &Arguments) -> Result<()> {
    let size = arguments.file_size.0 as usize;
    ensure!(size > 0 && size.is_multiple_of(pattern::BLOCK_BYTES), "files are multiples of 2MiB");
    let memory = Scratch::new_in(&std::env::temp_dir())?;
    mount_huge_tmpfs(memory.path()).context("cannot mount a tmpfs: see `regrow doctor`")?;
    let outcome = machine::until_interrupted(measure(arguments, memory.path()));
    unmount(memory.path(), UnmountFlags::DETACH)?;
    outcome
}

async fn measure(arguments: &Arguments, memory: &Path) -> Result<()> {
    let Arguments { files, file_size, rounds, .. } = *arguments;
    println!("io, with {files} files of {file_size} a client, on {} cores", machine::cores());
    machine::warn_if_busy()?;
    let file_size = file_size.0 as usize;
    let mut findings = Vec::new();
    for &clients in &arguments.clients {
        announce(&format!("no store and regrow in turn, {clients} at once"));
        let first = Round { number: 0, clients, files, file_size };
        let store = Store::start(first, arguments.tls).await?;
        let (mut plain, mut regrow) = (Vec::new(), Vec::new());
        for number in 0..=rounds {
            plain.push(plain::round(Round { number, ..first }, memory).await?);
            regrow.push(store.round(Round { number, ..first }).await?);
        }
        drop(store);
        let alluxio = match arguments.alluxio_jars.as_ref().filter(|_| !arguments.no_alluxio) {
            Some(jars) => alluxio::at_its_best(jars, first, rounds, memory).await?,
            None => Rates::new(),
        };
        let (plain, regrow) = (medians(&plain[1..]), medians(&regrow[1..]));
        findings.push(Findings { clients, plain, regrow, alluxio });
    }
    announce("one file that every worker reads at once");
    let hot = hot::measure(arguments.hot_workers, file_size, rounds, arguments.tls).await?;
    report::print(&findings, &hot);
    Ok(())
}

fn medians(rounds: &[Rates]) -> Rates {
    let of = |step| ByteRate(median(rounds.iter().map(|rates| rates[&step].0).collect()));
    rounds[0].keys().map(|&step| (step, of(step))).collect()
}

fn median<T: Ord + Copy>(mut values: Vec<T>) -> T {
    let middle = values.len() / 2;
    *values.select_nth_unstable(middle).1
}
