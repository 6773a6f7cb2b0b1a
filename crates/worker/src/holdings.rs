//! All that the leader must know of this worker: its kept copies, attempts and unsettled results.
//!
//! Each change and its report happen under one lock, and so does the start of a session. A copy or
//! a result is therefore either in a session's opening reports or in a later one, never between.

use std::{
    collections::{BTreeMap, HashMap, HashSet, hash_map::Entry},
    sync::Arc,
};

use parking_lot::Mutex;
use regrow_core::{
    AttemptId, AttemptKey, AttemptResult, ClusterId, FileRef, Hello, Outcome, Report, WorkerInfo,
};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::{
    copy_trace::{Change, CopyTrace},
    memory::FileCopy,
    outbox::{Outbox, SessionOutbox},
};

const INVENTORY_PAGE_FILES: usize = 256;

/// What the worker holds and does, as the leader sees it.
pub(crate) struct Holdings {
    outbox: Arc<Outbox>,
    trace: CopyTrace,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    cluster: Option<ClusterId>,
    copies: HashMap<FileRef, Arc<FileCopy>>,
    running: BTreeMap<AttemptId, Running>,
    finished: BTreeMap<AttemptId, AttemptResult>,
}

struct Running {
    attempt: AttemptKey,
    settled: CancellationToken,
    /// Tells the attempt that follows it of its outputs.
    follower: Option<oneshot::Sender<Vec<FileRef>>>,
}

impl Holdings {
    pub(crate) fn new(outbox: Arc<Outbox>, trace: CopyTrace) -> Self {
        Self { outbox, trace, state: Mutex::default() }
    }

    /// Sends the inventory and all later reports to `session`, and gives the hello that goes first.
    pub(crate) fn open_session(&self, worker: WorkerInfo, session: &SessionOutbox) -> Hello {
        let state = self.state.lock();
        let State { cluster, copies, running, finished } = &*state;
        let mut files: Vec<_> = copies.keys().copied().collect();
        // Neighbours lie together in the leader's memory, and it has every worker's to place.
        files.sort_unstable();
        for page in files.chunks(INVENTORY_PAGE_FILES) {
            let _ = session.send(Report::Gained(page.to_vec()));
        }
        let _ = session.send(Report::InventoryDone);
        self.outbox.redirect(session.clone());
        Hello {
            worker,
            cluster: *cluster,
            running: running.values().map(|running| running.attempt).collect(),
            finished: finished.values().cloned().collect(),
        }
    }

    pub(crate) fn close_session(&self) {
        self.outbox.close();
    }

    /// The cluster that last welcomed the worker.
    pub(crate) fn cluster(&self) -> Option<ClusterId> {
        self.state.lock().cluster
    }

    /// Ends every attempt and drops every copy, to start afresh as a member of `cluster`.
    pub(crate) fn reset(&self, cluster: Option<ClusterId>) {
        let old = std::mem::replace(&mut *self.state.lock(), State { cluster, ..State::default() });
        self.trace.record(Change::Emptied, []);
        old.running.values().for_each(|running| running.settled.cancel());
    }

    pub(crate) fn copy(&self, file: &FileRef) -> Option<Arc<FileCopy>> {
        self.state.lock().copies.get(file).cloned()
    }

    /// Keeps and reports a copy that was made for `cluster`, unless one is kept already.
    pub(crate) fn keep(&self, cluster: ClusterId, file: FileRef, copy: &Arc<FileCopy>) {
        let mut state = self.state.lock();
        if state.cluster == Some(cluster)
            && let Entry::Vacant(place) = state.copies.entry(file)
        {
            place.insert(copy.clone());
            self.trace.record(Change::Kept, [file]);
            self.outbox.send(Report::Gained(vec![file]));
        }
    }

    /// Keeps the outputs of unsettled results, for the reason given at [`regrow_core::Command::Drop`].
    pub(crate) fn drop_copies(&self, files: &[FileRef]) {
        let mut state = self.state.lock();
        let reported: HashSet<_> = state.finished.values().flat_map(outputs_of).collect();
        for file in files.iter().filter(|file| !reported.contains(file)) {
            state.copies.remove(file);
        }
        self.trace.record(Change::Dropped, files.iter().copied());
    }

    pub(crate) fn copies(&self) -> usize {
        self.state.lock().copies.len()
    }

    pub(crate) fn attempts_running(&self) -> usize {
        self.state.lock().running.len()
    }

    /// Records a new attempt, and gives what tells it to end. `None` if it is already known.
    pub(crate) fn begin(&self, attempt: AttemptKey) -> Option<CancellationToken> {
        let mut state = self.state.lock();
        if state.running.contains_key(&attempt.id) || state.finished.contains_key(&attempt.id) {
            return None;
        }
        let settled = CancellationToken::new();
        let running = Running { attempt, settled: settled.clone(), follower: None };
        state.running.insert(attempt.id, running);
        Some(settled)
    }

    /// An attempt's outputs, once its result has been reported. There are none unless it succeeds.
    pub(crate) fn await_outputs(
        &self,
        attempt: AttemptId,
    ) -> impl Future<Output = Vec<FileRef>> + use<> {
        let (follower, outputs) = oneshot::channel();
        let mut state = self.state.lock();
        if let Some(running) = state.running.get_mut(&attempt) {
            running.follower = Some(follower);
        } else if let Some(result) = state.finished.get(&attempt) {
            let _ = follower.send(outputs_of(result).collect());
        }
        async { outputs.await.unwrap_or_default() }
    }

    /// Keeps an attempt's outputs and reports its result, unless it was settled first.
    pub(crate) fn finish(&self, result: AttemptResult, outputs: Vec<Arc<FileCopy>>) {
        let mut state = self.state.lock();
        let Some(running) = state.running.remove(&result.attempt.id) else { return };
        for (file, copy) in outputs_of(&result).zip(outputs) {
            state.copies.entry(file).or_insert(copy);
        }
        self.trace.record(Change::Kept, outputs_of(&result));
        state.finished.insert(result.attempt.id, result.clone());
        if let Some(follower) = running.follower {
            let _ = follower.send(outputs_of(&result).collect());
        }
        self.outbox.send(Report::Finished(Box::new(result)));
    }

    pub(crate) fn settle(&self, attempts: &[AttemptId]) {
        let mut state = self.state.lock();
        for attempt in attempts {
            state.finished.remove(attempt);
            if let Some(running) = state.running.remove(attempt) {
                running.settled.cancel();
            }
        }
    }
}

fn outputs_of(result: &AttemptResult) -> impl Iterator<Item = FileRef> {
    let contents = match &result.outcome {
        Outcome::Succeeded(success) => &success.outputs[..],
        _ => &[],
    };
    let task = result.attempt.task;
    contents.iter().zip(0..).map(move |(&content, at)| FileRef { id: task.output(at), content })
}
