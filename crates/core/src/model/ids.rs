//! Identifiers. None is ever reused, not even after a coordinator restarts.

use std::{fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Serialize};

macro_rules! number_id {
    ($(#[$doc:meta])* $name:ident($number:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $number);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

number_id! {
    /// Drawn at random when a cluster is created. It keeps two clusters' checkpoints apart, and
    /// stops a worker from taking one cluster's files into another.
    ClusterId(u64)
}
number_id! {
    /// Drawn at random, and left in durable storage to tell it from any other.
    StorageMark(u64)
}
number_id! {
    /// One leader's time in office: its Raft term.
    Epoch(u64)
}
number_id! {
    /// A job. A lower id is an older job, which has priority.
    JobId(u64)
}
number_id! {
    /// A stage, or an upload (a stage with no recipe and one file). A stage's id is higher than
    /// those of all its ancestors. The top 16 bits are the number of the Raft group.
    StageId(u64)
}
number_id! {
    /// One life of a worker process, drawn at random when it starts.
    Incarnation(u64)
}
number_id! {
    /// All the randomness that a task sees.
    Seed(u64)
}
number_id! {
    /// Drawn at random by a client for each change it asks for, and sent again with each retry, so
    /// that the change happens once.
    RequestToken(u128)
}

/// One run of a recipe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    /// The stage that the task belongs to.
    pub stage: StageId,
    /// The task's number in its stage, from 0.
    pub index: u32,
}

impl TaskId {
    /// The id of one of this task's outputs.
    pub fn output(self, output: u32) -> FileId {
        FileId { stage: self.stage, task: self.index, output }
    }
}

impl fmt::Display for TaskId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.stage, self.index)
    }
}

/// A file. The id says which task made it, so lineage needs no record for each file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    /// The stage that made the file.
    pub stage: StageId,
    /// The number of the task that made it.
    pub task: u32,
    /// Which of that task's outputs it is.
    pub output: u32,
}

impl FileId {
    /// The one file of an upload's stage.
    pub(crate) fn of_upload(stage: StageId) -> Self {
        Self { stage, task: 0, output: 0 }
    }

    /// The task that made this file.
    pub fn maker(self) -> TaskId {
        TaskId { stage: self.stage, index: self.task }
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.stage, self.task, self.output)
    }
}

macro_rules! epoch_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name {
            /// The leader that issued the id, which makes it unique without a write to the log.
            pub epoch: Epoch,
            /// Counts up within the epoch.
            pub sequence: u64,
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}-{}", self.epoch, self.sequence)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let (epoch, sequence) = text.split_once('-').unwrap_or((text, ""));
                Ok(Self { epoch: epoch.parse()?, sequence: sequence.parse()? })
            }
        }
    };
}

epoch_id! {
    /// One try at running a task on one worker.
    AttemptId
}
epoch_id! {
    /// One try at writing an object of checkpoints to durable storage. A retry gets a new id, so
    /// no object is ever rewritten.
    ObjectId
}
