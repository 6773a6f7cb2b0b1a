//! What any runner reports of a run, and how one run is checked against another.

use std::{collections::BTreeMap, time::Duration};

use regrow_core::{ByteCount, ContentHash};
use serde::{Deserialize, Serialize};

use crate::{machine::CpuTime, workload::Workload};

/// A file's bytes as they were read back. The hash is not the one that the store checks by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    pub(crate) size: ByteCount,
    pub(crate) hash: ContentHash,
}

impl Fingerprint {
    pub(crate) fn of(bytes: &[u8]) -> Self {
        Self { size: ByteCount(bytes.len() as u64), hash: ContentHash::of(bytes) }
    }
}

/// One run of a workload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Outcome {
    /// From just before the first job was submitted until the last one ended, or the deadline.
    pub(crate) elapsed: Duration,
    pub(crate) cpu: CpuTime,
    /// For each job, when it succeeded. One that failed or did not finish has no time.
    pub(crate) job_times: Vec<Option<Duration>>,
    /// The kept outputs that could be read back, by path.
    pub(crate) outputs: BTreeMap<String, Fingerprint>,
}

/// A run, checked against the reference.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Verdict {
    pub(crate) failed_jobs: usize,
    /// Outputs with other bytes than the reference's, or missing though their job succeeded.
    pub(crate) wrong_outputs: usize,
    /// Counts only the jobs that succeeded and whose outputs are all right.
    pub(crate) jobs_per_hour: f64,
}

impl Outcome {
    pub(crate) fn check(&self, workload: &Workload, reference: &Self) -> Verdict {
        let verified = self.verified_job_times(workload, reference).iter().flatten().count();
        Verdict {
            failed_jobs: self.job_times.iter().filter(|time| time.is_none()).count(),
            wrong_outputs: self.jobs_of_wrong_outputs(workload, reference).len(),
            jobs_per_hour: verified as f64 * 3600.0 / self.elapsed.as_secs_f64(),
        }
    }

    /// As `job_times`, but a job with a wrong output has no time either.
    pub(crate) fn verified_job_times(
        &self,
        workload: &Workload,
        reference: &Self,
    ) -> Vec<Option<Duration>> {
        let mut times = self.job_times.clone();
        self.jobs_of_wrong_outputs(workload, reference).iter().for_each(|&job| times[job] = None);
        times
    }

    /// A job is there once for each.
    fn jobs_of_wrong_outputs(&self, workload: &Workload, reference: &Self) -> Vec<usize> {
        let mut jobs = Vec::new();
        for (index, stage) in workload.stages().filter(|(_, stage)| stage.kept) {
            let is_wrong = |path: &String| match self.outputs.get(path) {
                Some(output) => reference.outputs.get(path) != Some(output),
                None => self.job_times[index.job].is_some(),
            };
            let paths = (0..stage.tasks()).map(|task| index.path(task));
            jobs.extend(paths.filter(is_wrong).map(|_| index.job));
        }
        jobs
    }

    /// What is left of a rate of jobs if the clock also runs while the kept outputs are read back.
    /// A store may put off work until then: regrow regrows a lost output only when it is asked for.
    pub(crate) fn with_read_back(&self, jobs_per_hour: f64, read_back_time: Duration) -> f64 {
        jobs_per_hour * self.elapsed.div_duration_f64(self.elapsed + read_back_time)
    }

    /// The time by which this share of the jobs had succeeded, if that many ever did.
    pub(crate) fn job_time_percentile(&self, share: f64) -> Option<Duration> {
        let times = self.job_times.iter().map(|time| time.unwrap_or(Duration::MAX));
        Some(percentile(times, share)).filter(|&time| time < Duration::MAX)
    }
}

/// The least value that this share of the values do not exceed.
pub(crate) fn percentile<T: Ord + Default>(values: impl Iterator<Item = T>, share: f64) -> T {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    let rank = (share * values.len() as f64).ceil() as usize;
    values.into_iter().nth(rank.saturating_sub(1)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Shape;

    #[test]
    fn a_job_counts_only_if_it_ended_and_every_output_is_there_and_right() {
        let workload = Shape::for_slots(2).draw(0);
        let paths = workload.kept_paths();
        let reference = Outcome {
            elapsed: Duration::from_secs(3600),
            cpu: CpuTime::default(),
            job_times: vec![Some(Duration::from_secs(1)); 4],
            outputs: paths.iter().map(|it| (it.clone(), Fingerprint::of(it.as_bytes()))).collect(),
        };
        let verdict = |failed_jobs, wrong_outputs, jobs_per_hour| Verdict {
            failed_jobs,
            wrong_outputs,
            jobs_per_hour,
        };
        let mut run = reference.clone();
        assert_eq!(run.check(&workload, &reference), verdict(0, 0, 4.0));

        run.outputs.insert(paths[0].clone(), Fingerprint::of(b"other bytes"));
        assert_eq!(run.check(&workload, &reference), verdict(0, 1, 3.0));

        run.outputs.remove(paths.last().unwrap());
        assert_eq!(run.check(&workload, &reference), verdict(0, 2, 2.0));

        run.job_times[3] = None;
        assert_eq!(run.check(&workload, &reference), verdict(1, 1, 2.0));
        assert_eq!(run.job_time_percentile(0.99), None);
    }
}
