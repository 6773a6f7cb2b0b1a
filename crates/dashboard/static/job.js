// One job: how far each stage is, why it waits or failed, and where its files are.

import { html } from "./dom.js";
import { count, plural, time } from "./format.js";
import { graph, revealStage } from "./graph.js";
import { progress } from "./jobs.js";
import { linkWith } from "./route.js";
import { get } from "./session.js";
import { badge, callout, facts, panel, table } from "./widgets.js";

const STAGES_LISTED_MAX = 1000;

export const job = { tab: "jobs", load: ({ id }) => get("job", { id }), draw, arrived: revealStage };

function draw({ job, graph: resident }, { stage }) {
  const { failure, waiting_for } = job;
  const summary = facts({
    State: badge(job.state),
    "Tasks saved": [`${count(job.tasks_saved)} of ${count(job.tasks)}`, progress(job, job.state)],
    Stages: count(job.stages.length),
    "Since it was submitted": time(job.elapsed_s),
  });
  const absent = job.stages.length - resident.length;
  return [
    html("section.panel", null, html("h1", null, html("span.muted", null, `Job ${job.id} `), job.name), summary),
    html(
      "div.stack",
      null,
      waiting_for && callout("warn", html("strong", null, "Waiting: "), waiting_for),
      failure && callout("bad", html("strong", null, "Failed: "), failure.message, failure.stderr && html("pre", null, failure.stderr)),
      resident.length > 0 && graph("Where its files are", resident, { selected: stage }),
    ),
    panel("Stages", absent > 0 && `${plural(absent, "stage")} no longer in use, and not drawn`, stageTable(job, resident)),
  ];
}

function stageTable(job, resident) {
  const drawn = new Map(resident.map((stage) => [stage.id, stage]));
  const columns = {
    Stage: ({ id, name }) => (drawn.has(id) ? html("a", { href: linkWith({ stage: id }) }, name) : name),
    Progress: (stage) => progress(stage, stage.tasks_saved === stage.tasks ? "succeeded" : job.state),
    "On workers#": ({ id }) => drawn.get(id)?.tasks_running || null,
    "Tasks saved#": ({ tasks_saved, tasks }) => `${count(tasks_saved)} / ${count(tasks)}`,
  };
  const more = job.stages.length - STAGES_LISTED_MAX;
  return [table(columns, job.stages.slice(0, STAGES_LISTED_MAX)), more > 0 && html("p.note", null, `and ${count(more)} more`)];
}
