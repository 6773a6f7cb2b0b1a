//! The cluster's status, with what an operator should know and do.

use std::time::Duration;

use crate::{
    Addresses, ByteRate, CheckpointStatus, ClusterStatus, Purpose, SessionId, WorkerStatus,
    catalog::Standing,
    leader::{Core, workers::roster::Member},
};

/// Longer addresses are not shown, so that a status stays within a message.
const ADDRESS_BYTES_MAX: usize = 512;

impl Core {
    pub(crate) fn on_addresses(&mut self, session: SessionId, addresses: Addresses) {
        let bounded = |address: Option<String>| address.filter(|it| it.len() <= ADDRESS_BYTES_MAX);
        let (http, durable) = (bounded(addresses.http), bounded(addresses.durable));
        let name = self.workers[session].info.peer.name.clone();
        if let Some(member) = self.workers.members.get_mut(&name) {
            member.addresses = Addresses { http, durable };
        }
    }

    pub(crate) fn status(&self) -> ClusterStatus {
        let members = self.workers.members.values();
        let members = members.filter(|member| member.record.standing != Standing::Drained);
        let runs = self.runs.by_task.values();
        ClusterStatus {
            cluster: self.cluster,
            epoch: self.epoch,
            settings: self.settings.clone(),
            workers: members.map(|member| self.worker_status(member)).collect(),
            jobs_running: (self.jobs.open.len() - self.jobs.queued.len()) as u64,
            jobs_queued: self.jobs.queued.len() as u64,
            last_job: self.counters.last_job,
            rebuilds_pending: runs.filter(|run| run.purpose == Purpose::Rebuild).count() as u64,
            checkpoints: CheckpointStatus {
                backlog: self.backlog(),
                link_rate: self.link.rate(),
                demand: self.link_demand(),
                is_failing: self.link.failure.is_some(),
                tasks_held: self.jobs.open.values().map(|job| job.held.len() as u64).sum(),
            },
            recipes_quarantined: self.graph.quarantined.len() as u64,
            totals: self.totals.clone(),
            warnings: self.warnings(),
        }
    }

    fn worker_status(&self, member: &Member) -> WorkerStatus {
        let worker = member.session.map(|session| &self.workers[session]);
        WorkerStatus {
            info: member.record.info.clone(),
            addresses: member.addresses.clone(),
            up: worker.is_some(),
            draining: worker.is_some_and(|worker| worker.drain.is_some()),
            memory_used: worker.map(|worker| worker.memory_used).unwrap_or_default(),
            files: worker.map_or(0, |worker| worker.copies.len() as u64),
            attempts: worker.map_or(0, |worker| worker.attempts.len() as u32),
        }
    }

    fn warnings(&self) -> Vec<String> {
        let quarantines = self.graph.quarantined.iter().map(|(recipe, why)| {
            format!(
                "recipe {recipe:.12} is quarantined: {why}. Files that relied on it are being made \
                 durable, and its new outputs will be. Fix the program, or run it with --no-lineage."
            )
        });
        let mut warnings: Vec<_> = quarantines.collect();
        if let Some((why, _)) = &self.link.failure {
            warnings.push(format!(
                "durable storage is failing: {why}. Jobs run until they reach the budget, and then \
                 wait. Check the service and the way to it."
            ));
        }
        let members = self.workers.members.values();
        let lost = members.filter(|member| member.record.standing == Standing::Lost);
        warnings.extend(lost.filter_map(|member| member.turned_away.clone()));
        warnings.extend(self.link_warning());
        if let Some(why) = self.why_jobs_queue().filter(|_| !self.jobs.queued.is_empty()) {
            warnings.push(format!("{} jobs are queued because {why}.", self.jobs.queued.len()));
        }
        for (_, worker) in self.workers.iter() {
            let name = &worker.info.peer.name;
            warnings
                .extend(worker.info.warnings.iter().map(|warning| format!("{name}: {warning}")));
        }
        warnings
    }

    fn link_demand(&self) -> ByteRate {
        let demands = self.jobs.open.values().map(|job| job.cutting.demand.0);
        ByteRate(demands.fold(0, u64::saturating_add))
    }

    /// If the gate is slowing jobs because the link is too slow, what would be enough.
    fn link_warning(&self) -> Option<String> {
        let (held, rate) = (self.checkpointer.jobs_held.len(), self.link.rate());
        let demand = self.link_demand();
        if held == 0 || demand <= rate {
            return None;
        }
        // Cuts of the same size, further apart.
        let budget_s = self.settings.budget.as_secs_f64() * demand.0 as f64 / rate.0.max(1) as f64;
        let budget = Duration::try_from_secs_f64(budget_s.ceil()).unwrap_or(Duration::MAX);
        Some(format!(
            "the gate is slowing {held} jobs: durable storage absorbs {rate}, and the cuts of the \
             running jobs need {demand}. That rate would suffice, or a budget of {}; see `regrow budget`.",
            humantime_serde::re::humantime::format_duration(budget)
        ))
    }
}
