//! The days that are simulated: a cluster, a load, and perhaps the loss of a rack.

use std::{ops::RangeInclusive, time::Duration};

use regrow_core::{ByteCount, ByteRate, Settings};

use crate::Config;

const GB: u64 = 1_000_000_000;

/// All that decides a run but its policy.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The cluster.
    pub config: Config,
    /// For how long ordinary jobs keep coming.
    pub length: Duration,
    /// How long after that the run is stopped, if jobs are left.
    pub overtime: Duration,
    /// How many come in that time, at random.
    pub jobs: u32,
    /// When each rush starts.
    pub rushes: Vec<Duration>,
    /// How many jobs come in a rush, and in what time.
    pub rush: (u32, Duration),
    /// The mean time of a stage. Times are log-normal, with a sigma of one half.
    pub stage_time: Duration,
    /// The mean size of a stage.
    pub stage_bytes: ByteCount,
    /// The sigma of stage sizes, which are log-normal and independent.
    pub size_sigma: f64,
    /// The fewest tasks of a stage are drawn from this, anew at each shuffle.
    pub tasks: RangeInclusive<u32>,
    /// A stage has more tasks if they would otherwise write more than this each.
    pub task_bytes_max: ByteCount,
    /// Whether there are shuffles and uneven tasks. If not, jobs are plain chains of equal tasks.
    pub has_shuffles: bool,
    /// How long a job's last outputs are kept.
    pub output_life: Duration,
    /// When the first rack loses power. It comes back empty after an hour.
    pub rack_loss: Option<Duration>,
}

impl Scenario {
    /// Marlow's day: 2,000 jobs write 3 PB, with two rushes, and a rack is lost in the first.
    pub fn day(seed: u64) -> Self {
        let seconds = Duration::from_secs;
        let (workers, slots, link) = (400, 16, ByteRate(2 * GB));
        let config = Config {
            seed,
            settings: Settings {
                budget: seconds(600),
                budget_slots: workers as u32 * slots,
                durable_rate: link,
                // Heartbeats and ticks are rarer than by default, or they would be most of the work.
                worker_timeout: seconds(20),
            },
            tick: Duration::from_millis(250),
            durable_read_rate: link,
            workers,
            rack_size: 48,
            memory: ByteCount(64 * GB),
            slots,
            network_rate: ByteRate(3 * GB),
            is_thorough: false,
            ..Config::default()
        };
        Self {
            config,
            length: seconds(86_400),
            overtime: seconds(4 * 3600),
            jobs: 1680,
            rushes: vec![seconds(20_000), seconds(60_000)],
            rush: (160, seconds(300)),
            stage_time: seconds(30),
            stage_bytes: ByteCount(30 * GB),
            size_sigma: 1.0,
            tasks: 16..=16,
            task_bytes_max: ByteCount(8 * GB),
            has_shuffles: true,
            output_life: seconds(3600),
            rack_loss: Some(seconds(20_900)),
        }
    }

    /// The same, but only `hours` long, with its first rush an hour in and no second one.
    pub fn shortened(self, hours: u32) -> Self {
        let (length, rush) = (Duration::from_secs(3600) * hours, Duration::from_secs(3600));
        Self {
            jobs: (f64::from(self.jobs) * length.div_duration_f64(self.length)) as u32,
            rack_loss: self.rack_loss.map(|at| at - self.rushes[0] + rush),
            rushes: vec![rush],
            length,
            ..self
        }
    }

    /// The scale of `./dev bench pipelines` on 32 cores, where an upload takes several stages' time.
    pub fn one_machine(seed: u64) -> Self {
        let link = ByteRate(300_000_000);
        let config = Config {
            seed,
            settings: Settings {
                budget: Duration::from_secs(2),
                budget_slots: 32,
                durable_rate: link,
                worker_timeout: Settings::default_worker_timeout(),
            },
            durable_read_rate: link,
            workers: 32,
            rack_size: 4,
            memory: ByteCount(400_000_000),
            slots: 1,
            network_rate: ByteRate(2 * GB),
            is_thorough: false,
            ..Config::default()
        };
        Self {
            config,
            length: Duration::from_millis(1),
            overtime: Duration::from_secs(600),
            jobs: 64,
            rushes: Vec::new(),
            rush: (0, Duration::ZERO),
            stage_time: Duration::from_millis(70),
            stage_bytes: ByteCount(110_000_000),
            size_sigma: 1.0,
            tasks: 2..=16,
            task_bytes_max: ByteCount(50_000_000),
            has_shuffles: true,
            output_life: Duration::from_secs(1),
            rack_loss: None,
        }
    }
}
