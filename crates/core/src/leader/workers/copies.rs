//! Keeps track of which workers hold which files, and of who is waiting to read each.

use crate::{
    ByteCount, Command, FileId, FileRef, Keep, SessionId, TaskId,
    leader::{Core, tasks::runs::RunState},
};

const PAGE_BYTES: u64 = 4096;

/// The memory that a file of this size takes.
pub(crate) fn footprint(size: ByteCount) -> ByteCount {
    ByteCount(size.0.div_ceil(PAGE_BYTES).saturating_mul(PAGE_BYTES))
}

impl Core {
    /// Takes note of a copy that a worker has, or has it dropped if it is of no saved file.
    pub(crate) fn accept_copy(&mut self, session: SessionId, copy: FileRef) {
        if self.load(copy.id.stage) && self.graph.is_committed(&copy) {
            self.add_copy(session, copy.id);
        } else if !self.is_held_output(session, &copy) && !self.keep_early_copy(session, copy) {
            self.command(session, Command::Drop(vec![copy]));
        }
    }

    fn is_held_output(&self, session: SessionId, copy: &FileRef) -> bool {
        let state = self.runs.by_task.get(&copy.id.maker()).map(|run| &run.state);
        matches!(state, Some(RunState::Held(held)) if held.session == session
            && held.success.outputs.get(copy.id.output as usize) == Some(&copy.content))
    }

    fn add_copy(&mut self, session: SessionId, id: FileId) {
        let file = &self.graph[id];
        let (size, was_available) = (file.content.size, file.is_available());
        let worker = &mut self.workers[session];
        if !worker.copies.insert(id) {
            return;
        }
        worker.copy_bytes += footprint(size);
        self.workers.crowded.insert(session);
        self.graph.update(id, |file| file.holders.push(session));
        if !was_available {
            self.on_available(id);
        }
        self.on_unwanted(id);
    }

    /// Tells a worker to drop its copy. This is the only way in which one is ever dropped (rule 6).
    pub(crate) fn drop_copy(&mut self, session: SessionId, id: FileId) {
        let copy = self.graph.file_ref(id);
        let worker = &mut self.workers[session];
        if worker.copies.remove(&id) {
            worker.copy_bytes -= footprint(copy.content.size);
            worker.cached.remove(id);
            self.command(session, Command::Drop(vec![copy]));
            self.forget_holder(session, id);
        }
    }

    pub(crate) fn drop_all_copies(&mut self, id: FileId) {
        self.graph[id].holders.clone().into_iter().for_each(|holder| self.drop_copy(holder, id));
    }

    pub(crate) fn forget_holder(&mut self, session: SessionId, id: FileId) {
        self.graph.update(id, |file| file.holders.retain(|holder| *holder != session));
        if self.graph[id].readers > 0 && !self.graph[id].is_available() {
            self.runs.lost.push(id);
        }
    }

    /// Someone could not read this copy. Its worker may be dying, or only slow, but a needless
    /// rebuild is harmless, so the copy is given up if the file can be had in another way.
    pub(crate) fn doubt_copy(&mut self, session: SessionId, id: FileId) {
        let Some(file) = self.graph.file(id) else { return };
        let Some(worker) = self.workers.get_mut(session) else { return };
        worker.is_doubted = true;
        if file.is_durable() || self.graph.is_recomputable(id.stage) {
            self.drop_copy(session, id);
        }
    }

    /// A task will not read its inputs again. Those that were never saved never counted it.
    pub(crate) fn release_inputs(&mut self, task: TaskId) {
        let plan = self.graph[task.stage].plan.clone();
        plan.inputs_of(task.index).for_each(|input| self.release(input, true));
    }

    /// A client is no longer waiting for a file.
    pub(crate) fn release_reader(&mut self, id: FileId) {
        self.release(id, false);
    }

    fn release(&mut self, id: FileId, by_task: bool) {
        let Some(file) = self.graph.file(id) else { return };
        let (is_named, is_available) = (file.is_named, file.is_available());
        let is_consumed = file.is_consumed || by_task;
        let is_last = self.graph.update(id, |file| {
            file.is_consumed = is_consumed;
            file.readers -= 1;
            file.readers == 0
        });
        if !is_last {
            return;
        }
        if !is_available {
            self.runs.reconsider(id.maker());
        }
        let stage = &self.graph[id.stage];
        let goes_when_consumed =
            stage.plan.keep == Keep::UntilConsumed && stage.status.dependents > 0;
        if is_named && is_consumed && goes_when_consumed {
            self.remove_name(id);
        } else {
            self.on_unwanted(id);
        }
    }

    /// Nobody may be waiting for a file any more. If nobody can ask for it either, its copies go,
    /// unless a descendant's lineage crosses it: then they can still shorten a rebuild or be part of
    /// a cheap cut. Those, and copies of a durable file, stay until their memory is wanted.
    pub(crate) fn on_unwanted(&mut self, id: FileId) {
        let (stage, file) = (&self.graph[id.stage], &self.graph[id]);
        let is_live = stage.is_live(file);
        if !is_live && stage.status.dependents == 0 {
            return self.drop_all_copies(id);
        }
        if !is_live || file.is_durable() && file.readers == 0 {
            for &holder in &file.holders {
                self.workers[holder].cached.touch(id, file.content.size);
            }
        }
    }
}
