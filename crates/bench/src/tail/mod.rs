//! `tail`: how much later the slowest jobs end when a rack is killed at the peak of the load.
//!
//! The unit is an episode: a workload of `pipelines` whose jobs [arrive](arrivals) over a minute or
//! two, run on three fresh clusters with a different [`Fault`] each. Episodes are short, so the loss
//! touches far more than 1% of all jobs. They share nothing, so many machines can each save some.

mod arrivals;
mod episode;
mod report;

use std::{
    fs::{self, OpenOptions},
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use self::episode::Episode;
use crate::{setup::Flags, workload::Shape};

/// With fewer, the 99th percentile rests on under ten jobs.
const JOBS_WANTED: usize = 1000;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    flags: Flags,
    /// How many episodes, with seeds that count up from --seed [default: enough for 1,000 jobs]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    episodes: Option<u16>,
    /// Add each episode to this file as it ends
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Run nothing, and report on the episodes saved in these files
    #[arg(long, value_name = "FILE", num_args = 1.., exclusive = true)]
    merge: Vec<PathBuf>,
}

/// What happens at the peak. Whatever is killed stays dead.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Fault {
    #[serde(rename = "no_fault")]
    None,
    /// The workers of the rack with the most memory in use.
    Rack,
    RackAndLeader,
}

impl Fault {
    fn key(self) -> &'static str {
        match self {
            Self::None => "no_fault",
            Self::Rack => "rack",
            Self::RackAndLeader => "rack_and_leader",
        }
    }
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    if !arguments.merge.is_empty() {
        let files: Result<Vec<_>> = arguments.merge.iter().map(|file| load(file)).collect();
        return report::conclude(&files?.into_iter().flatten().collect::<Vec<_>>());
    }
    let (flags, slots) = (&arguments.flags, arguments.flags.slots(2));
    flags.introduce("tail", slots)?;
    let shape = flags.shape(Shape::for_slots(slots));
    let count = arguments.episodes.map_or(JOBS_WANTED.div_ceil(shape.jobs), usize::from);
    let mut episodes = Vec::new();
    for seed in (0..count as u64).map(|number| flags.seed.wrapping_add(number)) {
        let episode = Episode::run(flags, shape, slots, seed).await?;
        println!("episode {} of {count}: {episode}", episodes.len() + 1);
        if let Some(file) = &arguments.save {
            save(&episode, file).with_context(|| format!("cannot write {}", file.display()))?;
        }
        episodes.push(episode);
    }
    report::conclude(&episodes)
}

fn save(episode: &Episode, file: &Path) -> Result<()> {
    let line = serde_json::to_string(episode)? + "\n";
    Ok(OpenOptions::new().create(true).append(true).open(file)?.write_all(line.as_bytes())?)
}

fn load(file: &Path) -> Result<Vec<Episode>> {
    let text =
        fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    let episodes: Result<_, _> = text.lines().map(serde_json::from_str).collect();
    episodes.with_context(|| format!("{} was not written by `tail --save`", file.display()))
}
