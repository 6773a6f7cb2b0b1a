// The first page: whether the cluster is well, and where to look if it is not.

import { html } from "./dom.js";
import { bytes, count, percent, plural, rate, sum, time } from "./format.js";
import { record, rise, sparkline } from "./history.js";
import { jobTable } from "./jobs.js";
import { getCoordinators } from "./pulse.js";
import { racks } from "./racks.js";
import { link } from "./route.js";
import { get } from "./session.js";
import { badge, callout, empty, meter, panel, table } from "./widgets.js";

const JOBS_SHOWN = 8;

export const overview = { tab: "overview", load, draw };

async function load() {
  const asked = [get("cluster"), getCoordinators(), get("jobs", { limit: JOBS_SHOWN })];
  const [cluster, coordinators, { jobs }] = await Promise.all(asked);
  const up = cluster.workers.filter((worker) => worker.up);
  const figures = {
    epoch: cluster.epoch,
    jobs: cluster.jobs_running,
    saved: cluster.totals.bytes_saved,
    saving: rise("saved", cluster.totals.bytes_saved, cluster.epoch),
    memory: sum(up, (worker) => worker.memory),
    used: sum(up, (worker) => worker.memory_used),
    exposure: cluster.exposed[0]?.exposure_s ?? 0,
    backlog: cluster.checkpoints.backlog,
    rebuilds: cluster.rebuilds_pending,
  };
  record(figures);
  return { cluster, coordinators, jobs, figures };
}

function draw({ cluster, coordinators, jobs, figures }) {
  const allJobs = html("a", { href: link("jobs") }, "All jobs");
  const left = [
    racks(cluster.workers),
    panel("Newest jobs", allJobs, jobs.length ? jobTable(jobs) : empty("No job has run lately.")),
  ];
  const right = [exposure(cluster), lost(cluster)];
  return [
    verdict(cluster, coordinators),
    tiles(cluster, figures),
    html("div.columns", null, html("div.stack", null, left), html("div.stack", null, right)),
  ];
}

function verdict(cluster, coordinators) {
  const down = (nodes, noun) => {
    const number = nodes.filter((node) => !node.up).length;
    return number > 0 && `${count(number)} of ${plural(nodes.length, noun)} down`;
  };
  const troubles = [
    cluster.workers.length === 0 && "No worker has joined",
    down(cluster.workers, "worker"),
    down(coordinators, "coordinator"),
    cluster.files_lost > 0 && `${plural(cluster.files_lost, "file")} to regrow`,
  ].filter(Boolean);
  const own = coordinators.flatMap(({ name, warnings }) => warnings.map((text) => `${name}: ${text}`));
  const warnings = [...cluster.warnings, ...own];
  const leader = coordinators.find((coordinator) => coordinator.leader)?.name;
  const [tone, title] = troubles.length
    ? ["bad", `✕ ${troubles.join(" · ")}`]
    : warnings.length ? ["warn", `! ${plural(warnings.length, "warning")}`] : ["good", cluster.is_scoped ? "✓ Workers and coordinators are up" : "✓ All is well"];
  const where = html("span.muted", { id: "leader" }, leader && `${leader} leads · `, `epoch ${cluster.epoch}`);
  return callout(
    tone,
    html("div.panel-head", null, html("strong", { id: "verdict" }, title), where),
    cluster.is_scoped && html("p.note", null, "This token is shown only its own jobs, and no warnings."),
    warnings.length > 0 && html("ul", null, warnings.map((text) => html("li", null, text))),
  );
}

function tiles(cluster, figures) {
  const { checkpoints, totals, budget_s } = cluster;
  const tile = (name, label, value, note, { ceiling, tone } = {}) =>
    html("section.panel.tile", { "data-tile": name, class: tone }, html("h2", null, label),
      html("strong", null, value), html("span.muted", null, note), sparkline(name, ceiling));
  const held = checkpoints.tasks_held > 0;
  const backlogNote = held ? `the gate holds ${plural(checkpoints.tasks_held, "task")}` : `link ${rate(checkpoints.link_rate)}`;
  return html(
    "div.tiles",
    null,
    tile("jobs", "Jobs running", count(figures.jobs), `${count(cluster.jobs_queued)} queued`),
    tile("saving", "Saving", figures.saving === null ? "–" : rate(figures.saving), `${plural(totals.tasks_saved, "task")} saved`),
    tile("used", "Memory", percent(figures.used, figures.memory), `${bytes(figures.used)} of ${bytes(figures.memory)}`, { ceiling: figures.memory }),
    tile("exposure", "Exposure", time(figures.exposure), `of a budget of ${time(budget_s)}`, { ceiling: budget_s }),
    tile("backlog", "Checkpoint backlog", bytes(figures.backlog), backlogNote, { tone: held && "warn" }),
    tile("rebuilds", "Rebuilds pending", count(figures.rebuilds), `${plural(totals.tasks_rebuilt, "task")} rebuilt`, { tone: figures.rebuilds > 0 && "warn" }),
  );
}

function stageLink({ id, name, job, job_name, path }) {
  const href = path ? link("file", { path }) : link("job", { id: job, stage: id });
  return html("a", { href, title: path }, job_name ?? `job ${job}`, html("span.muted", null, " › "), name);
}

function exposure({ exposed, budget_s, is_partial }) {
  const columns = {
    "Most exposed stage": ({ stage }) => stageLink(stage),
    "Share of the budget": ({ exposure_s }) => meter(exposure_s, budget_s, exposure_s > 0.9 * budget_s ? "warn" : "busy"),
    "At most#": ({ exposure_s }) => time(exposure_s),
  };
  const aside = is_partial ? "of some stages: there are too many" : "job time to rebuild if all memory were lost";
  return panel("Exposure", aside, exposed.length ? table(columns, exposed) : empty("Every file in use is durable."));
}

function lost({ lost, totals }) {
  const state = ({ tasks_rebuilding }) =>
    tasks_rebuilding > 0
      ? [badge("rebuilding"), ` ${plural(tasks_rebuilding, "task")}`]
      : html("span.muted", null, "regrown when read");
  const row = (loss) => {
    const extent = `${plural(loss.files_lost, "file")} in ${plural(loss.stages, "stage")}`;
    const head = html("div.panel-head", null, html("span", null, stageLink(loss.stage), ` · ${extent}`), html("span", null, state(loss)));
    return html("div.row", null, head, html("div.note", null, loss.waiting_for));
  };
  const aside = `${plural(totals.workers_lost, "worker")} lost under this leader`;
  return panel("Lost files and rebuilds", aside, lost.length ? html("div", null, lost.map(row)) : empty("No file in use is lost."));
}
