//! What a coordinator's HTTP port says: whether it is ready, Raft's figures, and on the leader the
//! whole cluster's.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use openraft::async_runtime::WatchReceiver;
use regrow_core::{Activity, ClusterStatus, Request, Response, Totals, WorkerStatus};
use regrow_web::{DiskSpace, Observed, Sheet};
use tokio::sync::Mutex;

use crate::{
    node::{MAJORITY_SILENCE_MAX, Node},
    types::LogId,
};

/// However many scrape it, the core is asked no more often than this.
const VIEW_LIFE: Duration = Duration::from_millis(250);

pub(crate) struct Gauges {
    node: Arc<Node>,
    last_view: Mutex<Option<Arc<View>>>,
    /// When a majority last confirmed it as leader, of the times that a health check has seen.
    last_led: Mutex<Option<Instant>>,
}

/// The cluster as the core saw it.
struct View {
    taken: Instant,
    status: Box<ClusterStatus>,
    activity: Box<Activity>,
}

impl Observed for Gauges {
    async fn readiness(&self) -> Result<(), String> {
        let node = &self.node;
        if let Some(what) = node.admission.waiting_for() {
            return Err(format!("it is waiting for {what}"));
        }
        DiskSpace::of(&node.config.dir)?.has_room()?;
        // Holding office proves nothing just after a pause. And a leader that steps down is as ready
        // as a follower whose leader has, or every election would take it out of service.
        let mut last_led = self.last_led.lock().await;
        let silence = node.majority_silence().filter(|_| node.is_serving());
        *last_led = silence.and_then(|silence| Instant::now().checked_sub(silence)).or(*last_led);
        let last_heard = (*last_led).max(*node.last_followed.lock());
        if last_heard.is_some_and(|heard| heard.elapsed() < MAJORITY_SILENCE_MAX) {
            return Ok(());
        }
        Err("it neither follows a leader nor leads a majority of the coordinators".to_owned())
    }

    async fn measure(&self, sheet: &mut Sheet) {
        if let Ok(disk) = DiskSpace::of(&self.node.config.dir) {
            disk.measure(sheet);
        }
        measure_raft(&self.node, sheet);
        if let Some(view) = self.view().await {
            measure_workers(&view.status.workers, sheet);
            measure_work(&view.status, sheet);
            measure_risk(&view.activity, sheet);
            measure_totals(&view.status.totals, sheet);
        }
    }
}

impl Gauges {
    pub(crate) fn of(node: &Arc<Node>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            last_view: Mutex::default(),
            last_led: Mutex::default(),
        })
    }

    /// None unless this coordinator leads, so that a sum over all of them counts nothing twice.
    async fn view(&self) -> Option<Arc<View>> {
        let inbox = self.node.inbox.lock().clone()?;
        let mut last = self.last_view.lock().await;
        if last.as_ref().is_none_or(|view| view.taken.elapsed() > VIEW_LIFE) {
            let ask = async |request| inbox.call(None, request).await?.ok()?.ok();
            let answers = tokio::join!(ask(Request::Status), ask(Request::Activity));
            let (Some(Response::Status(status)), Some(Response::Activity(activity))) = answers
            else {
                return None;
            };
            *last = Some(Arc::new(View { taken: Instant::now(), status, activity }));
        }
        last.clone()
    }
}

fn measure_raft(node: &Node, sheet: &mut Sheet) {
    let index = |entry: Option<LogId>| entry.map_or(0, |entry| entry.index());
    let standing = node.standing();
    let (last, applied) = (index(standing.last_entry), index(node.disk.state.applied()));
    let voters = standing.membership.voter_ids().count();
    sheet.gauge("regrow_raft_leader", "Whether it leads and answers", standing.is_serving);
    sheet.gauge("regrow_raft_caught_up", "Whether it may vote (rule 9)", standing.is_caught_up);
    sheet.gauge("regrow_raft_term", "The term that it last voted in", standing.term);
    sheet.gauge("regrow_raft_voters", "How many coordinators the cluster has", voters);
    sheet.gauge("regrow_raft_last_index", "The newest entry in its log", last);
    sheet.gauge("regrow_raft_applied_index", "The newest entry in its state", applied);

    let Some(raft) = node.raft.get() else { return };
    let replication = raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
    let lags = replication.into_iter().filter_map(|(id, matched)| {
        let address = standing.membership.get_node(&id)?.address.as_str();
        Some(([address], last.saturating_sub(index(matched))))
    });
    let help = "Entries that a coordinator lacks, as the leader sees it";
    sheet.gauges("regrow_raft_lag_entries", help, ["coordinator"], lags);
}

fn measure_workers(workers: &[WorkerStatus], sheet: &mut Sheet) {
    let each = workers.iter().map(|it| ([&*it.info.peer.name, &*it.info.rack], it.up));
    let help = "Whether a worker that has not been drained has a session";
    sheet.gauges("regrow_cluster_worker_up", help, ["worker", "rack"], each);

    // A rack that is down shows as zero, and does not vanish.
    let mut by_rack = |name, help, figure: fn(&WorkerStatus) -> u64| {
        let rows = workers.iter().map(|it| ([&*it.info.rack], if it.up { figure(it) } else { 0 }));
        sheet.gauges(name, help, ["rack"], rows);
    };
    by_rack("regrow_rack_workers", "Workers that are up", |_| 1);
    by_rack("regrow_rack_memory_bytes", "Their memory for files", |it| it.info.memory.0);
    by_rack("regrow_rack_memory_used_bytes", "What of it is taken", |it| it.memory_used.0);
    by_rack("regrow_rack_copies", "Copies of files that they hold", |it| it.files);
    by_rack("regrow_rack_slots", "Their slots", |it| it.info.slots.into());
    by_rack("regrow_rack_attempts", "Attempts running or about to", |it| it.attempts.into());
}

fn measure_work(status: &ClusterStatus, sheet: &mut Sheet) {
    let ClusterStatus { settings, checkpoints, .. } = status;
    let jobs = [(["running"], status.jobs_running), (["queued"], status.jobs_queued)];
    sheet.gauges("regrow_jobs", "Jobs that have not ended", ["state"], jobs);
    sheet.gauge("regrow_budget_seconds", "The most exposure that a file may have", settings.budget);
    sheet.gauge("regrow_budget_slots", "The slots that the budget assumes", settings.budget_slots);
    sheet.gauge("regrow_gate_tasks", "Tasks that the gate is holding", checkpoints.tasks_held);
    let help = "Bytes that are being checkpointed, or are due to be";
    sheet.gauge("regrow_checkpoint_backlog_bytes", help, checkpoints.backlog);
    let help = "What durable storage has been seen to absorb";
    sheet.gauge("regrow_link_rate_bytes_per_second", help, checkpoints.link_rate);
    let help = "What the cuts of the running jobs need of durable storage";
    sheet.gauge("regrow_link_demand_bytes_per_second", help, checkpoints.demand);
    sheet.gauge("regrow_link_failing", "Whether checkpoints are failing", checkpoints.is_failing);
    sheet.gauge("regrow_rebuilds_pending", "Tasks still to be run again", status.rebuilds_pending);
    let help = "Recipes that turned out not to be repeatable";
    sheet.gauge("regrow_recipes_quarantined", help, status.recipes_quarantined);
    sheet.gauge("regrow_warnings", "Warnings that `regrow status` shows", status.warnings.len());
}

fn measure_risk(activity: &Activity, sheet: &mut Sheet) {
    let exposure = activity.exposed.iter().map(|stage| stage.exposure).max().unwrap_or_default();
    let help = "A bound on the exposure of the files that are in use or in memory";
    sheet.gauge("regrow_exposure_seconds", help, exposure);
    let help = "Files lately in use that are neither durable nor in memory";
    sheet.gauge("regrow_lost_files", help, activity.files_lost);
}

fn measure_totals(totals: &Totals, sheet: &mut Sheet) {
    for (name, help, total) in [
        ("regrow_tasks_saved", "Tasks saved", totals.tasks_saved),
        ("regrow_tasks_held", "Tasks that the gate held back", totals.tasks_held),
        ("regrow_tasks_rebuilt", "Tasks run again to regrow a file", totals.tasks_rebuilt),
        ("regrow_tasks_audited", "Tasks run again only to compare bytes", totals.tasks_audited),
        ("regrow_saved_bytes", "Bytes of saved tasks' outputs", totals.bytes_saved.0),
        ("regrow_checkpointed_bytes", "Bytes of checkpoints written", totals.bytes_checkpointed.0),
        ("regrow_fetched_bytes", "Bytes of inputs that were not local", totals.bytes_fetched.0),
        ("regrow_workers_lost", "Workers lost", totals.workers_lost),
        ("regrow_files_lost", "Files that lost their last copy, not durable", totals.files_lost),
        ("regrow_copies_evicted", "Copies dropped to make room", totals.files_evicted),
    ] {
        sheet.counter(name, help, total);
    }
}
