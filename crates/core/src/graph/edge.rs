//! Edges: which files of one input each task of a stage reads. They are worked out by arithmetic,
//! never stored, which is why a shuffle of M x R files costs only M + R records.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{FileId, Mapping, StageId};

/// One input of a stage.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Edge {
    pub(crate) source: EdgeSource,
    pub(crate) mapping: Mapping,
}

/// A list of files, in rows: one row for each task of a stage, or for each stored file.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum EdgeSource {
    Stage { id: StageId, tasks: u32, outputs: u32 },
    Files(Vec<FileId>),
}

impl EdgeSource {
    /// How many rows there are, and how many files in each.
    pub(crate) fn shape(&self) -> (u64, u64) {
        match self {
            Self::Stage { tasks, outputs, .. } => (u64::from(*tasks), u64::from(*outputs)),
            Self::Files(files) => (files.len() as u64, 1),
        }
    }

    fn file(&self, position: u64) -> FileId {
        match self {
            Self::Stage { id, outputs, .. } => {
                let columns = u64::from(*outputs);
                let (task, output) = (position / columns, position % columns);
                FileId { stage: *id, task: task as u32, output: output as u32 }
            }
            Self::Files(files) => files[position as usize],
        }
    }
}

impl Edge {
    /// The files that task `index` of `tasks` reads.
    pub(crate) fn files_of(&self, index: u32, tasks: u32) -> impl Iterator<Item = FileId> + '_ {
        let (positions, step) = self.positions(index, tasks);
        positions.step_by(step as usize).map(|position| self.source.file(position))
    }

    /// How many files that is.
    pub(crate) fn file_count(&self, index: u32, tasks: u32) -> u64 {
        let (positions, step) = self.positions(index, tasks);
        positions.end.saturating_sub(positions.start).div_ceil(step)
    }

    fn positions(&self, index: u32, tasks: u32) -> (Range<u64>, u64) {
        let (rows, columns) = self.source.shape();
        let (index, tasks) = (u64::from(index), u64::from(tasks));
        match self.mapping {
            Mapping::OneToOne => (index * columns..(index + 1) * columns, 1),
            Mapping::Gather => {
                (index * rows / tasks * columns..(index + 1) * rows / tasks * columns, 1)
            }
            Mapping::Shuffle => (index..rows * columns, tasks),
            Mapping::Broadcast => (0..rows * columns, 1),
        }
    }

    /// Which of `tasks` read `file` through this edge. Only edges from a whole stage are searched:
    /// stored files are saved before the edge exists, so nothing waits for them.
    pub(crate) fn readers_of(&self, file: FileId, tasks: u32) -> Range<u32> {
        if self.whole_stage() != Some(file.stage) {
            return 0..0;
        }
        let (rows, _) = self.source.shape();
        let only = match self.mapping {
            Mapping::OneToOne => file.task,
            Mapping::Gather => (((u64::from(file.task) + 1) * u64::from(tasks) - 1) / rows) as u32,
            Mapping::Shuffle => file.output,
            Mapping::Broadcast => return 0..tasks,
        };
        only..only + 1
    }

    /// The source, if it is a whole stage.
    pub(crate) fn whole_stage(&self) -> Option<StageId> {
        match self.source {
            EdgeSource::Stage { id, .. } => Some(id),
            EdgeSource::Files(_) => None,
        }
    }

    /// The stages that made the source's files, with repeats.
    pub(crate) fn stages(&self) -> impl Iterator<Item = StageId> + '_ {
        let files = match &self.source {
            EdgeSource::Stage { .. } => &[][..],
            EdgeSource::Files(files) => files,
        };
        self.whole_stage().into_iter().chain(files.iter().map(|file| file.stage))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_read_by_exactly_the_tasks_that_list_it() {
        let cases = [
            (Mapping::OneToOne, 7, 2, 7),
            (Mapping::Gather, 7, 2, 3),
            (Mapping::Gather, 10, 1, 1),
            (Mapping::Gather, 5, 1, 5),
            (Mapping::Shuffle, 7, 3, 3),
            (Mapping::Broadcast, 2, 3, 4),
        ];
        for (mapping, rows, outputs, tasks) in cases {
            let source = EdgeSource::Stage { id: StageId(1), tasks: rows, outputs };
            let edge = Edge { source, mapping };
            for position in 0..u64::from(rows * outputs) {
                let file = edge.source.file(position);
                let lists = |index: &u32| edge.files_of(*index, tasks).any(|read| read == file);
                let readers: Vec<_> = (0..tasks).filter(lists).collect();
                assert!(!readers.is_empty());
                assert_eq!(readers, edge.readers_of(file, tasks).collect::<Vec<_>>());
            }
            for index in 0..tasks {
                assert_eq!(
                    edge.files_of(index, tasks).count() as u64,
                    edge.file_count(index, tasks)
                );
            }
        }
    }
}
