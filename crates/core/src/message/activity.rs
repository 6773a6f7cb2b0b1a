//! What is most at risk just now: the answer to [`super::Request::Activity`].

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{JobId, StageId};

/// It covers the stages in the leader's RAM: those that are in use, have a copy in memory, or had
/// lately. So a lost file that nobody wants drops out of it in time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// The most exposed stage of each of a few jobs, the most exposed first.
    pub exposed: Vec<ExposedStage>,
    /// The lost files of a few jobs. Those that something waits for come first.
    pub lost: Vec<Loss>,
    /// Live files that are neither durable nor in memory, and deleted ones that a rebuild needs.
    pub files_lost: u64,
    /// Whether there was too much to look at, so that some stages were left out.
    pub is_partial: bool,
}

/// A stage with live files that are not durable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExposedStage {
    /// Which stage.
    pub stage: StageLabel,
    /// None of its files has more exposure than this.
    pub exposure: Duration,
}

/// The files of one job that could be read only after a rebuild.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// The last of its stages that has any.
    pub stage: StageLabel,
    /// How many of its stages have any.
    pub stages: u32,
    /// How many such files.
    pub files_lost: u64,
    /// How many tasks of those stages are being run again, or wait to be.
    pub tasks_rebuilding: u32,
    /// What one of those is doing, or waits for.
    pub waiting_for: Option<String>,
}

/// What people know a stage by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageLabel {
    /// Its id.
    pub id: StageId,
    /// Its name.
    pub name: String,
    /// Its job.
    pub job: JobId,
    /// The job's label, for as long as its record is kept.
    pub job_name: Option<String>,
    /// The path of one of the files in question, if one was found.
    pub path: Option<String>,
}
