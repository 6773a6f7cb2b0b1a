//! What can be done to workers. Faults of the leader and of durable storage are with those.

use std::mem;

use regrow_core::{Event, FileId};

use crate::{
    World,
    worker::{Worker, WorkerId},
};

impl World {
    /// Every worker, whether it is up or not.
    pub fn worker_ids(&self) -> impl Iterator<Item = WorkerId> + use<> {
        (0..self.workers.len()).map(WorkerId)
    }

    /// The workers of one rack.
    pub fn rack(&self, rack: usize) -> Vec<WorkerId> {
        self.worker_ids().filter(|worker| worker.0 / self.config.rack_size == rack).collect()
    }

    /// The workers that really have a copy of a file.
    pub fn holders(&self, file: FileId) -> Vec<WorkerId> {
        let holds = |id: &WorkerId| self[*id].memory.kept().any(|copy| copy.id == file);
        self.worker_ids().filter(holds).collect()
    }

    /// Whether a worker's process exists.
    pub fn is_running(&self, worker: WorkerId) -> bool {
        self[worker].is_running
    }

    /// Ends a worker's process. The leader sees its connection close.
    pub fn kill(&mut self, worker: WorkerId) {
        if let Some(session) = &self[worker].session {
            let (epoch, id) = (session.epoch, session.id);
            self.send_to_leader(worker, epoch, Event::SessionEnded(id));
        }
        self.power_off(worker);
    }

    /// Ends a worker's machine. The leader only hears it fall silent.
    pub fn power_off(&mut self, worker: WorkerId) {
        self.trace(|| format!("{worker} stops"));
        let transfers: Vec<_> = self[worker].transfers.keys().copied().collect();
        self.abort_transfers(&transfers);
        let life = self.next_number();
        self[worker].wipe(life);
    }

    /// Starts a new process for a worker, with nothing in its memory.
    pub fn restart(&mut self, worker: WorkerId) {
        self.kill(worker);
        self.trace(|| format!("{worker} starts"));
        self[worker].is_running = true;
        self.connect_soon(worker);
    }

    /// Freezes a worker until [`Self::heal`].
    pub fn pause(&mut self, worker: WorkerId) {
        self.trace(|| format!("{worker} is paused"));
        self[worker].is_paused = true;
    }

    /// Lets nothing reach or leave a worker until [`Self::heal`]. Its tasks go on.
    pub fn cut_off(&mut self, worker: WorkerId) {
        self.trace(|| format!("{worker} is cut off"));
        self[worker].is_cut_off = true;
    }

    /// Lets nothing of a worker's reach the leader until [`Self::heal`]. It still gets commands.
    pub fn mute(&mut self, worker: WorkerId) {
        self.trace(|| format!("{worker} is not heard"));
        self[worker].is_mute = true;
    }

    /// Lets nothing of the leader's reach a worker until [`Self::heal`]. It is still heard.
    pub fn deafen(&mut self, worker: WorkerId) {
        self.trace(|| format!("{worker} hears nothing"));
        self[worker].is_deaf = true;
    }

    /// Makes every copy that a worker sends fail its digest until [`Self::heal`]. Its session is sound.
    pub fn garble(&mut self, worker: WorkerId) {
        self.trace(|| format!("{worker} sends corrupt bytes"));
        self[worker].is_garbling = true;
    }

    /// Wakes and reconnects a worker. All that was held up now happens, in order.
    pub fn heal(&mut self, worker: WorkerId) {
        self.trace(|| format!("{worker} is healed"));
        let Worker { is_paused, is_cut_off, is_mute, is_deaf, is_garbling, .. } = &mut self[worker];
        [*is_paused, *is_cut_off, *is_mute, *is_deaf, *is_garbling] = [false; 5];
        for (epoch, event) in mem::take(&mut self[worker].unsent) {
            self.send_to_leader(worker, epoch, event);
        }
        let life = self[worker].life;
        for event in mem::take(&mut self[worker].postponed) {
            self.on_worker_event(worker, life, event);
        }
    }
}
