// Every coordinator and worker, with those that are down first.

import { html } from "./dom.js";
import { bytes, count, naturally, plural } from "./format.js";
import { getCoordinators } from "./pulse.js";
import { workerState } from "./racks.js";
import { link } from "./route.js";
import { get } from "./session.js";
import { badge, meter, panel, table } from "./widgets.js";

export const nodes = { tab: "nodes", load: () => Promise.all([getCoordinators(), get("cluster")]), draw };

const COORDINATOR_COLUMNS = {
  Name: ({ name }) => name,
  State: ({ up, leader, waiting_for }) => [
    badge(!up ? "down" : leader ? "leader" : waiting_for ? "waiting" : "up"),
    waiting_for && html("div.note", null, `for ${waiting_for}`),
  ],
  Rack: ({ rack }) => rack,
  Address: ({ address }) => html("code", null, address),
};

const ifUp = (cell) => (worker) => worker.up && cell(worker);
const WORKER_COLUMNS = {
  Name: ({ name }) => name,
  State: (worker) => badge(workerState(worker)),
  Rack: ({ rack }) => html("a", { href: link("nodes", { rack }) }, rack),
  Address: ({ address }) => html("code", null, address),
  Memory: ifUp(({ memory_used, memory }) => meter(memory_used, memory)),
  "Used#": ifUp(({ memory_used, memory }) => `${bytes(memory_used)} of ${bytes(memory)}`),
  "Files#": ifUp(({ files }) => count(files)),
  "Tasks / slots#": ifUp(({ attempts, slots }) => `${attempts} / ${slots}`),
};

function draw([coordinators, cluster], { rack }) {
  const workers = cluster.workers.filter((worker) => !rack || worker.rack === rack);
  workers.sort((a, b) => a.up - b.up || naturally(a.name, b.name));
  const aside = [plural(workers.length, "worker"), rack && [` in ${rack} · `, html("a", { href: link("nodes") }, "All racks")]];
  return [
    panel("Coordinators", `cluster ${cluster.cluster}, epoch ${cluster.epoch}`, table(COORDINATOR_COLUMNS, coordinators)),
    panel("Workers", aside, table(WORKER_COLUMNS, workers)),
  ];
}
