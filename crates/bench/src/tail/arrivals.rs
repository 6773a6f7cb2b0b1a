//! When an episode's jobs arrive, and when its load is at its peak.
//!
//! Arrivals are a Poisson process whose rate rises from half of its mean to one and a half times
//! it, and falls again. They are planned before any cluster runs, so none waits for a slow one.

use std::{f64::consts::TAU, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};

/// The mean rate of arrivals, as a share of the rate at which jobs end with no store.
pub(super) const LOAD: f64 = 0.6;
/// How far the rate strays from its mean, as a share of that.
const SWELL: f64 = 0.5;

pub(super) struct Arrivals {
    /// For each job in turn.
    pub(super) times: Vec<Duration>,
    pub(super) peak: Duration,
}

impl Arrivals {
    /// `work` has each job's share of the time that all of them took with no store.
    pub(super) fn draw(work: &[Duration], seed: u64) -> Self {
        let length = work.iter().sum::<Duration>().div_f64(LOAD);
        let mut random = StdRng::seed_from_u64(seed);
        let tries = std::iter::repeat_with(|| (random.random::<f64>(), random.random::<f64>()));
        let rate = |phase: f64| (1.0 - SWELL * (TAU * phase).cos()) / (1.0 + SWELL);
        let phases = tries.filter(|&(phase, chance)| chance < rate(phase)).take(work.len());
        let mut times: Vec<_> = phases.map(|(phase, _)| length.mul_f64(phase)).collect();
        times.sort_unstable();
        Self { peak: peak(&times, work), times }
    }
}

/// A rate's peak may by chance find the cluster idle. So this is the arrival after which most work
/// would be waiting with no store, and then half of that job's work, so that it has files to lose.
fn peak(times: &[Duration], work: &[Duration]) -> Duration {
    let mut all_done = Duration::ZERO;
    let backlogs = times.iter().zip(work).map(|(&arrival, &work)| {
        all_done = all_done.max(arrival) + work;
        (all_done - arrival, arrival + work / 2)
    });
    backlogs.max().map(|(_, moment)| moment).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_arrive_at_the_load_on_average_and_at_half_as_much_again_in_the_middle() {
        let times = Arrivals::draw(&[Duration::from_secs(1); 60_000], 1).times;
        let rate = |from: u64, to: u64| {
            let within = times.iter().filter(|time| (from..to).contains(&time.as_secs()));
            within.count() as f64 / (to - from) as f64
        };
        assert_eq!(rate(0, 100_000), LOAD);
        assert!((rate(45_000, 55_000) - 0.9).abs() < 0.03 && (rate(0, 5_000) - 0.3).abs() < 0.03);
    }

    #[test]
    fn the_peak_is_where_most_work_waits_and_not_where_most_jobs_arrive() {
        let [times, work] =
            [[0, 1, 2, 50, 60], [2, 2, 2, 20, 12]].map(|all| all.map(Duration::from_secs));
        assert_eq!(peak(&times, &work), Duration::from_secs(66));
    }
}
