//! Alluxio 2.9.4 as a peer: a master, one worker with one memory tier, and one copy of each file.
//!
//! `Driver.java` starts them and times its own client threads. They have a network of their own,
//! since the master listens on every address. Each figure is the best of all the set-ups tried.

use std::{collections::BTreeMap, fs, path::Path, process::Stdio, time::Duration};

use anyhow::{Context, Result, ensure};
use regrow_core::ByteRate;
use tokio::{process::Command, time::timeout};

use super::{Rates, Round, Step, medians};
use crate::{machine::Scratch, report::announce};

const DRIVER: &str = include_str!("Driver.java");
const PATIENCE: Duration = Duration::from_secs(900);
/// Java's first rounds are at half speed.
const WARM_UP_ROUNDS: u32 = 3;
/// Brings up loopback, names the host after it, and then runs its arguments.
const WITH_LOOPBACK: &str =
    "PATH=$PATH:/usr/sbin:/sbin ip link set lo up && hostname localhost && exec \"$@\"";

/// Its memory is first a tmpfs with huge pages, as regrow's is, and then the system's.
pub(super) async fn at_its_best(
    jars: &Path,
    round: Round,
    rounds: u32,
    huge: &Path,
) -> Result<Rates> {
    let mut best = Rates::new();
    for (medium, parent) in [("huge pages", huge), ("the system's tmpfs", "/dev/shm".as_ref())] {
        announce(&format!("Alluxio on {medium}, {} at once", round.clients));
        for (client, rates) in run(jars, round, rounds, parent).await? {
            for (step, rate) in rates {
                eprintln!("  {client}: {step:?} at {rate}");
                let best = best.entry(step).or_insert(rate);
                *best = ByteRate(best.0.max(rate.0));
            }
        }
    }
    Ok(best)
}

/// The median rates of each way to set up the client.
async fn run(
    jars: &Path,
    round: Round,
    rounds: u32,
    parent: &Path,
) -> Result<Vec<(String, Rates)>> {
    let scratch = Scratch::new_in(parent)?;
    let source = scratch.path().join("Driver.java");
    fs::write(&source, DRIVER)?;
    let numbers = [round.clients, round.files, round.file_size as u32, WARM_UP_ROUNDS + rounds];
    let driver = Command::new("unshare")
        .args(["--map-root-user", "--net", "--uts", "--pid", "--mount-proc", "--kill-child"])
        .args(["sh", "-c", WITH_LOOPBACK, "sh", "java", "-Xms4g", "-Xmx4g", "-XX:+UseParallelGC"])
        .args(["-XX:+UseTransparentHugePages", "-XX:MaxDirectMemorySize=8g"])
        .args([
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
        ])
        .arg("-cp")
        .args([&std::path::absolute(jars)?.join("*"), &source, scratch.path()])
        .args(numbers.map(|number| number.to_string()))
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .output();
    let output = timeout(PATIENCE, driver).await.context("Alluxio's driver hangs")?;
    let output = output.context("cannot run `unshare`: install util-linux")?;
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    ensure!(output.status.success(), "Alluxio's driver failed:\n{stdout}{stderr}");

    let parse = |line| {
        let (client, timed): (String, Vec<BTreeMap<Step, f64>>) = serde_json::from_str(line)?;
        let rate =
            |(step, seconds)| (step, ByteRate::of(round.size(), Duration::from_secs_f64(seconds)));
        let timed = timed.into_iter().skip(WARM_UP_ROUNDS as usize);
        let rates: Vec<Rates> = timed.map(|times| times.into_iter().map(rate).collect()).collect();
        Ok((client, medians(&rates)))
    };
    stdout.lines().filter_map(|line| line.strip_prefix("timed ")).map(parse).collect()
}
