// Memory by rack: a bar for each rack, and in it a cell for each worker that fills as its memory does.

import { html } from "./dom.js";
import { bytes, naturally, percent, plural, sum } from "./format.js";
import { link } from "./route.js";
import { empty, meter, panel } from "./widgets.js";

export const workerState = ({ up, draining }) => (!up ? "down" : draining ? "draining" : "up");

export function racks(workers) {
  const byRack = [...Map.groupBy(workers, (worker) => worker.rack)].sort(([a], [b]) => naturally(a, b));
  const aside = `${plural(workers.length, "worker")} in ${plural(byRack.length, "rack")}`;
  const content = byRack.length ? html("div.racks", null, byRack.map(rack)) : empty("No worker has joined.");
  return panel("Memory by rack", aside, content);
}

function rack([name, workers]) {
  const up = workers.filter((worker) => worker.up);
  const [used, memory] = [sum(up, (worker) => worker.memory_used), sum(up, (worker) => worker.memory)];
  const down = workers.length - up.length;
  const title = html("a", { href: link("nodes", { rack: name }) }, name || "no rack");
  return html(
    "div.rack",
    { "data-rack": name, class: up.length === 0 && "down" },
    html("div.panel-head", null, title, down > 0 && html("span.bad", null, up.length ? `✕ ${down} down` : "✕ down")),
    meter(used, memory),
    html("span.note", null, up.length ? `${bytes(used)} of ${bytes(memory)}` : `${plural(down, "worker")} silent`),
    html("div.cells", null, workers.toSorted((a, b) => naturally(a.name, b.name)).map(cell)),
  );
}

function cell(worker) {
  const state = workerState(worker);
  const load = worker.up ? `, ${bytes(worker.memory_used)} of ${bytes(worker.memory)}, ${plural(worker.attempts, "task")}` : "";
  const style = `--share:${percent(worker.memory_used, worker.memory)}`;
  return html("span.cell", { class: state, style, title: `${worker.name}: ${state}${load}` }, { down: "✕", draining: "↓" }[state]);
}
