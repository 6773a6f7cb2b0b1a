//! Feeds hostile input to everything that parses outside bytes. No input may panic, or allocate
//! without bound. It runs on stable Rust, and each case replays from its target and its number.

mod arbitrary;
mod checkpoints;
mod leader;
mod parsers;
mod peers;
mod ports;

use std::{
    collections::BTreeSet,
    panic::{self, AssertUnwindSafe},
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::ValueEnum;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};
use rustix::process::{Resource, Rlimit, setrlimit};
use tokio::runtime::Runtime;

pub(crate) use self::ports::attack_port;

/// An allocation beyond this fails, which ends the process.
const HEAP_BYTES_MAX: u64 = 2 << 30;

/// Where the last panic was, and what it said.
static LAST_PANIC: Mutex<(String, String)> = Mutex::new((String::new(), String::new()));

/// What to fuzz.
#[derive(Clone, Debug, clap::Args)]
pub struct Fuzz {
    /// [default: all]
    targets: Vec<Target>,
    /// How long to go on with each target
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The most cases for each target
    #[arg(long, default_value_t = u64::MAX)]
    cases: u64,
    /// The number of the first case [default: drawn and printed]
    #[arg(long)]
    seed: Option<u64>,
    /// Name each case before it runs, to find one that ends the process
    #[arg(long)]
    verbose: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Target {
    /// Damaged frames and control messages
    Wire,
    /// Damaged job files
    JobFiles,
    /// Damaged checkpoints
    Checkpoints,
    /// Well-formed but hostile requests to the leader's core
    Requests,
    /// The same, and hostile reports from workers
    Reports,
    /// Damaged messages to a coordinator from those of another cluster
    Strangers,
    /// Damaged messages between the coordinators of one cluster
    Members,
}

impl Fuzz {
    /// Says whether no case panicked.
    pub fn run(&self, runtime: &Runtime) -> Result<bool> {
        let limit = Some(HEAP_BYTES_MAX);
        setrlimit(Resource::Data, Rlimit { current: limit, maximum: limit })?;
        let storage = runtime.block_on(checkpoints::Storage::start())?;
        panic::set_hook(Box::new(|panic| {
            let place = panic.location().map(ToString::to_string).unwrap_or_default();
            *LAST_PANIC.lock() = (place, panic.payload_as_str().unwrap_or_default().to_owned());
        }));
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let targets =
            if self.targets.is_empty() { Target::value_variants() } else { &self.targets };
        let (mut cases, mut panics) = (0, BTreeSet::new());
        for target in targets {
            let (started, before) = (Instant::now(), cases);
            let numbers = (0..self.cases).map(|count| seed.wrapping_add(count));
            for number in numbers.take_while(|_| started.elapsed() < self.duration) {
                if self.verbose {
                    eprintln!("{target:?} --seed {number}");
                }
                let random = &mut SmallRng::seed_from_u64(number);
                // The hook has seen the panic, as it has one that a spawned task swallowed.
                let _ = panic::catch_unwind(AssertUnwindSafe(|| match target {
                    Target::Wire => runtime.block_on(parsers::wire(random)),
                    Target::JobFiles => parsers::job_file(random),
                    Target::Checkpoints => runtime.block_on(storage.case(random)),
                    Target::Requests => leader::case(random, false),
                    Target::Reports => leader::case(random, true),
                    Target::Strangers => note(runtime.block_on(peers::strangers(random))),
                    Target::Members => note(runtime.block_on(peers::members(random))),
                }));
                let (place, what) = std::mem::take(&mut *LAST_PANIC.lock());
                if !place.is_empty() && panics.insert(place.clone()) {
                    println!("PANIC in {target:?} --seed {number} at {place}: {what:.300}");
                }
                cases += 1;
            }
            println!("{target:?}: {} cases from {seed}", cases - before);
        }
        println!("{}", serde_json::json!({"cases": cases, "panics": panics.len()}));
        Ok(panics.is_empty())
    }
}

/// Counts another process's crash as a panic of this one. So is a case that could not be run.
fn note(outcome: Result<Option<peers::Crash>>) {
    let failure = |error| Some(("the fuzzer itself".to_owned(), format!("{error:#}")));
    if let Some(crash) = outcome.unwrap_or_else(failure) {
        *LAST_PANIC.lock() = crash;
    }
}
