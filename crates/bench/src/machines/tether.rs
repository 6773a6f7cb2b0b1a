//! Ties a node's life to a connection with the driver, so that each run has fresh nodes and the
//! driver can kill a rack.
//!
//! The driver sends nothing: what runs is only ever what the tether's own command line says. The
//! tether sends its name, and then what its machine has used.

use std::{fs, time::Duration};

use anyhow::{Context, Result, bail};
use regrow_core::ByteCount;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    process::Command,
    time::{interval, sleep, timeout},
};

use crate::machine::{self, CpuTime, Scratch};

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const SAMPLE_PERIOD: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[arg(long, value_name = "HOST:PORT")]
    driver: String,
    #[arg(long)]
    name: String,
    /// Give up when no run has begun for this long
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    patience: Duration,
    /// The arguments of `regrow`, which runs in an empty folder under TMPDIR
    #[arg(last = true, required = true)]
    node: Vec<String>,
}

/// What a whole machine has used since it booted.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Sample {
    pub(super) cores: usize,
    pub(super) cpu: CpuTime,
    pub(super) received: ByteCount,
    pub(super) sent: ByteCount,
}

pub(super) async fn hold(arguments: Arguments) -> Result<()> {
    let Arguments { driver, name, patience, node } = &arguments;
    let program = machine::program_beside_this_one("regrow")?;
    loop {
        let line = timeout(*patience, connect(driver)).await;
        let mut line = line.with_context(|| format!("no run has begun at {driver}"))?;
        let folder = Scratch::new_in(&std::env::temp_dir())?;
        let mut command = Command::new(&program);
        let mut node = command.args(node).current_dir(folder.path()).kill_on_drop(true).spawn()?;
        tokio::select! {
            status = node.wait() => bail!("{name} ended by itself: {}", status?),
            // However the line ends, the run is over for this node.
            _ = report_until_cut(&mut line, name) => node.kill().await?,
        }
        // This tells the driver that the node is dead.
        drop(line);
    }
}

async fn connect(driver: &str) -> TcpStream {
    loop {
        sleep(RETRY_INTERVAL).await;
        if let Ok(line) = TcpStream::connect(driver).await {
            return line;
        }
    }
}

async fn report_until_cut(line: &mut TcpStream, name: &str) -> Result<()> {
    line.write_all(format!("{name}\n").as_bytes()).await?;
    let mut ticks = interval(SAMPLE_PERIOD);
    loop {
        tokio::select! {
            _ = line.read_u8() => return Ok(()),
            _ = ticks.tick() => {
                let sample = serde_json::to_string(&Sample::now()?)?;
                line.write_all(format!("{sample}\n").as_bytes()).await?;
            }
        }
    }
}

impl Sample {
    fn now() -> Result<Self> {
        const SENT_COLUMN: usize = 8;
        let table = fs::read_to_string("/proc/net/dev")?;
        let interfaces = table.lines().filter_map(|line| {
            let (_, columns) = line.split_once(':').filter(|(name, _)| name.trim() != "lo")?;
            let column = |at| columns.split_whitespace().nth(at)?.parse().ok().map(ByteCount);
            Some((column(0)?, column(SENT_COLUMN)?))
        });
        // Not their sum: a bond or a tunnel counts the same bytes twice.
        let busiest = interfaces.max_by_key(|&(received, sent)| received + sent);
        let (received, sent) = busiest.unwrap_or_default();
        Ok(Self { cores: machine::cores(), cpu: CpuTime::since_boot()?, received, sent })
    }
}
