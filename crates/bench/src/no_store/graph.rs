//! A workload as single tasks and files, worked out before the clock starts.

use std::collections::BTreeMap;

use crate::workload::{Input, StageIndex, Workload};

/// Tasks in the order of their jobs and stages, which is the order in which they get slots.
pub(crate) struct Graph {
    pub(crate) tasks: Vec<Task>,
    /// The workload's stored files, then the tasks' outputs.
    pub(crate) files: Vec<File>,
}

pub(crate) struct Task {
    pub(crate) stage: StageIndex,
    /// Its place in its stage.
    pub(crate) number: usize,
    pub(crate) arguments: Vec<String>,
    /// All that it reads, but for its stage's table.
    pub(crate) inputs: Vec<usize>,
    /// The outputs of other tasks that it reads.
    pub(crate) needs: Vec<usize>,
    pub(crate) outputs: Vec<usize>,
}

pub(crate) struct File {
    /// Relative to the run's folder.
    pub(crate) path: String,
    pub(crate) readers: Vec<usize>,
    pub(crate) kept: bool,
}

impl Graph {
    pub(crate) fn of(workload: &Workload) -> Self {
        let mut graph = Self { tasks: Vec::new(), files: Vec::new() };
        for stored in &workload.stored {
            graph.add_file(&stored.path(), true);
        }
        let mut first_tasks = BTreeMap::new();
        for (index, stage) in workload.stages() {
            first_tasks.insert(index, graph.tasks.len());
            for task in 0..stage.tasks() {
                let tasks_of = |source: &StageIndex| {
                    &graph.tasks[first_tasks[source]..][..workload.stage(*source).tasks()]
                };
                let inputs = match &stage.input {
                    Input::Stored(files) => vec![files[task]],
                    Input::OneToOne(source) => tasks_of(source)[task].outputs.clone(),
                    Input::Shuffle(source) => {
                        tasks_of(source).iter().map(|writer| writer.outputs[task]).collect()
                    }
                };
                graph.add_task(workload, index, task, inputs);
            }
        }
        graph
    }

    fn add_task(
        &mut self,
        workload: &Workload,
        index: StageIndex,
        task: usize,
        inputs: Vec<usize>,
    ) {
        let stage = workload.stage(index);
        let path_of = |output| match stage.kept {
            true => index.path(task),
            // A folder for each job, so that tasks seldom wait for the same folder's lock.
            false => format!("/job-{}/{}-{task}-{output}", index.job, index.stage),
        };
        let outputs: Vec<_> = (0..stage.operator.outputs())
            .map(|output| self.add_file(&path_of(output), stage.kept))
            .collect();

        let paths = |files: &[usize]| -> Vec<&str> {
            files.iter().map(|&file| self.files[file].path.as_str()).collect()
        };
        let table = stage.table().map_or("", |table| &self.files[table].path);
        let mut arguments = stage.arguments(&paths(&inputs), table, &paths(&outputs));
        arguments.insert(0, stage.operator.name().to_owned());

        let needs: Vec<_> =
            inputs.iter().copied().filter(|&file| file >= workload.stored.len()).collect();
        for &file in &needs {
            self.files[file].readers.push(self.tasks.len());
        }
        self.tasks.push(Task { stage: index, number: task, arguments, inputs, needs, outputs });
    }

    fn add_file(&mut self, path: &str, kept: bool) -> usize {
        self.files.push(File { path: format!(".{path}"), readers: Vec::new(), kept });
        self.files.len() - 1
    }
}
