//! Recovery: regrowing lost files from their lineage.
//!
//! There is no plan apart from the runs themselves. Wanting a file gives its task a run, that run
//! wants its own missing inputs, and so on up to surviving copies and checkpoints. So each task runs
//! once however many files need it, a second failure just adds runs, and a file that comes back with
//! its worker cancels them. Files that nobody is waiting for stay lost until someone is.

use std::mem;

use rustc_hash::FxHashMap;

use super::runs::{RunState, Urgency, Waiter};
use crate::{ErrorKind, FileId, Purpose, SessionId, TaskId, graph::File, leader::Core};

/// The most files whose ancestors are sheltered at once. It only saves time, and when a whole large
/// cluster was late together, a walk from all its copies stopped the leader for seconds.
pub(crate) const SHELTERED_FILES_MAX: usize = 16_384;

impl Core {
    /// Has a file regrown. The caller counts among its readers.
    pub(crate) fn want(&mut self, file: FileId, urgency: Urgency) {
        let task = file.maker();
        assert!(self.graph[file.stage].status.has_lineage, "{file} is wanted, and has no lineage");
        let Some(run) = self.runs.by_task.get(&task) else {
            return self.add_rerun(task, Purpose::Rebuild, urgency);
        };
        if urgency < run.urgency {
            // Its rank is about to change, and the queues know it by its rank.
            if matches!(run.state, RunState::Ready(_)) {
                self.reset_run(task);
            }
            let run = self.runs.run_mut(task);
            (run.purpose, run.urgency) = (Purpose::Rebuild, urgency);
            self.runs.reconsider(task);
        }
    }

    pub(crate) fn is_rebuild_wanted(&self, task: TaskId) -> bool {
        let saved = self.graph[task.stage].task(task.index).expect("only saved tasks are rebuilt");
        saved.files.iter().any(|file| file.readers > 0 && !file.is_available())
    }

    /// Starts regrowing the files just lost that some task will read, without waiting for that task
    /// to be ready. An attempt under way is left out: it may have its inputs, and will say if not.
    pub(crate) fn regrow_lost_files(&mut self) {
        if self.runs.lost.is_empty() {
            return;
        }
        let mut readers_under_way: FxHashMap<FileId, u32> = FxHashMap::default();
        let held = self.jobs.open.values().flat_map(|job| &job.held).copied();
        for task in self.runs.attempts.values().map(|attempt| attempt.task).chain(held) {
            for input in self.graph[task.stage].plan.inputs_of(task.index) {
                *readers_under_way.entry(input).or_default() += 1;
            }
        }
        let lost = mem::take(&mut self.runs.lost);
        self.shelter_ancestors(&lost, &[]);
        for id in lost {
            let under_way = readers_under_way.get(&id).copied().unwrap_or(0);
            let is_wanted = |file: &File| file.readers > under_way;
            if self.graph.file(id).is_some_and(|file| is_wanted(file) && !file.is_available())
                && self.graph[id.stage].status.has_lineage
            {
                self.want(id, Urgency::rebuild_for(self.graph[id.stage].plan.program().job));
            }
        }
    }

    /// Sends to the back of the line for eviction the copies that a rebuild of `files` would read,
    /// if the `doubtful` workers were lost. Dropping one of them now would cost all its ancestors.
    pub(crate) fn shelter_ancestors(&mut self, files: &[FileId], doubtful: &[SessionId]) {
        let survives = |file: &File| {
            file.is_durable() || file.holders.iter().any(|holder| !doubtful.contains(holder))
        };
        let may_be_wanted =
            |&id: &FileId| self.graph.is_live(id) && self.graph[id.stage].status.has_lineage;
        let files = files.iter().copied().filter(may_be_wanted).take(SHELTERED_FILES_MAX);
        let needed = self.graph.needed_for(files, survives);
        for (stage, tasks) in needed {
            let plan = self.graph[stage].plan.clone();
            for input in tasks.into_iter().flat_map(|task| plan.inputs_of(task)) {
                self.on_unwanted(input);
            }
        }
    }

    /// Wakes whatever was waiting for a file that can be read again.
    pub(crate) fn on_available(&mut self, file: FileId) {
        self.runs.reconsider(file.maker());
        for waiter in self.runs.take_waiters(file) {
            match waiter {
                Waiter::Run(task) => self.runs.reconsider(task),
                Waiter::Read(request) => self.finish_read(request, file),
            }
        }
    }

    /// Gives up a run, and everything that was waiting for it: a job fails, and a reader gets an
    /// error. The next reader starts afresh, since a lost worker may have come back by then.
    pub(crate) fn give_up(&mut self, task: TaskId, kind: ErrorKind, why: &str, stderr: String) {
        if self.runs.by_task[&task].purpose == Purpose::First {
            return self.fail_job(task, kind, why, stderr);
        }
        let cause = format!("{}: {why}", self.describe_task(task));
        let owner = self.graph[task.stage].plan.program().owner;
        let mut hopeless = vec![task];
        while let Some(task) = hopeless.pop() {
            let Some(run) = self.runs.by_task.get(&task) else { continue };
            if run.purpose == Purpose::First {
                let why = format!("an input cannot be regrown: {cause}");
                // It may quote files that another owner cannot read.
                let may_see = [None, owner].contains(&self.graph[task.stage].plan.program().owner);
                let stderr = if may_see { stderr.clone() } else { String::new() };
                self.fail_job(task, ErrorKind::TryAgain, &why, stderr);
                continue;
            }
            self.remove_run(task);
            for file in (0..self.graph[task.stage].plan.outputs).map(|output| task.output(output)) {
                let why =
                    format!("{} is lost, and cannot be regrown now: {cause}", self.name_of(file));
                self.fail_reads(file, &ErrorKind::TryAgain.because(why));
                for waiter in self.runs.take_waiters(file) {
                    if let Waiter::Run(blocked) = waiter {
                        hopeless.push(blocked);
                    }
                }
            }
        }
    }
}
