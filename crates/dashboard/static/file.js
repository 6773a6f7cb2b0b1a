// One file: where it is, its exposure, and its lineage.

import { html } from "./dom.js";
import { breadcrumbs } from "./files.js";
import { bytes, plural, time } from "./format.js";
import { graph, revealStage } from "./graph.js";
import { link } from "./route.js";
import { get } from "./session.js";
import { badge, callout, facts, meter, problem } from "./widgets.js";

export const file = { tab: "files", load, draw, arrived: revealStage };

const HOLDERS_NAMED_MAX = 4;

async function load({ path }) {
  try {
    return await get("file", { path });
  } catch (failure) {
    if (failure.kind !== "not-found") throw failure;
    return { failure };
  }
}

function draw({ failure, file, stages, budget_s, rebuild, waiting_for }, { path, stage }) {
  if (failure) {
    const search = html("a.button", { href: link("files", { prefix: path }) }, "List the paths that start with it");
    return [problem(failure), html("div.pager", null, search)];
  }
  const isLost = !file.durable && file.holders.length === 0;
  const others = file.holders.length - HOLDERS_NAMED_MAX;
  const summary = facts({
    State: [file.durable && badge("durable"), " ", file.holders.length > 0 && badge("in memory"), isLost && badge("lost")],
    Exposure: [time(file.exposure_s), budget_s && [html("span.muted", null, ` of ${time(budget_s)}`), meter(file.exposure_s, budget_s)]],
    "A rebuild now": file.durable ? null : `${plural(rebuild.tasks, "task")}, ${time(rebuild.task_time_s)} in all`,
    Holders: file.holders.slice(0, HOLDERS_NAMED_MAX).join(", ") + (others > 0 ? ` and ${others} more` : "") || "none",
    Size: bytes(file.size),
    Digest: html("code", null, file.digest),
  });
  return [
    html("section.panel", null, breadcrumbs(path), summary, waiting_for && callout("warn", `Not readable yet: ${waiting_for}`)),
    graph("Lineage", stages, { selected: stage, subject: stages[0].id }),
  ];
}
