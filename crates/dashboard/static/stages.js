// Turns the API's stages into the nodes and edges of a graph, and shows where a node's files are.

import { html } from "./dom.js";
import { count, sum } from "./format.js";

/** Beyond this, only the stages nearest the end are drawn. */
const NODES_MAX = 300;

/** Where a file can be, and the sign for each. A durable file counts as that even if it is in memory too. */
export const PLACES = {
  durable: ["■", "durable"],
  in_memory: ["●", "in memory"],
  lost: ["✕", "lost"],
  deleted: ["○", "deleted"],
};

/** Parents come before their children. */
export function nodesAndEdges(stages) {
  const byId = new Map(stages.map((stage) => [stage.id, { ...stage }]));
  const nodes = new Map([...byId].filter(([, stage]) => !stage.is_upload || stages.length === 1));
  const edges = new Map();
  for (const to of [...nodes.values()]) {
    for (const { mapping, stages: ids } of to.inputs) {
      const sources = ids.map((id) => byId.get(id)).filter(Boolean);
      const made = sources.filter((source) => !source.is_upload);
      for (const from of [...made, ...uploadsNode(sources.filter((source) => source.is_upload), nodes)]) {
        const key = `${from.id} ${to.id}`;
        if (!edges.has(key)) edges.set(key, { from, to, mappings: new Set() });
        edges.get(key).mappings.add(mapping);
      }
    }
  }
  // An ancestor's id is lower than its descendants'.
  const ordered = [...nodes.values()].sort((a, b) => parseInt(a.id) - parseInt(b.id));
  const drawn = new Set(ordered.slice(-NODES_MAX));
  const links = [...edges.values()].filter(({ from, to }) => drawn.has(from) && drawn.has(to));
  return { nodes: [...drawn], edges: links, omitted: ordered.length - drawn.size };
}

/** Each upload is a stage of its own, and an input may read thousands. They are drawn as one. */
function uploadsNode(uploads, nodes) {
  if (uploads.length === 0) return [];
  const id = uploads.length === 1 ? uploads[0].id : `${uploads[0].id}-${uploads.at(-1).id}-${uploads.length}`;
  if (!nodes.has(id)) {
    const files = Object.fromEntries(Object.keys(PLACES).map((place) => [place, sum(uploads, (it) => it.files[place])]));
    const name = uploads.map((upload) => upload.name).reduce(commonStart) + (uploads.length > 1 ? "*" : "");
    nodes.set(id, { ...uploads[0], id, name, files, bytes: sum(uploads, (upload) => upload.bytes) });
  }
  return [nodes.get(id)];
}

function commonStart(a, b) {
  let length = 0;
  while (length < a.length && a[length] === b[length]) length++;
  return a.slice(0, length);
}

export const fileCount = (node) => sum(Object.values(node.files), Number);
const placesOf = (node) => Object.keys(PLACES).filter((place) => node.files[place] > 0);
export const describe = (node) => placesOf(node).map((place) => `${count(node.files[place])} ${PLACES[place][1]}`).join(", ");

/** The share of a stage in each place. What it has yet to save is left empty. */
export function shareBar(node) {
  const saved = node.tasks_saved / node.tasks / fileCount(node);
  const part = (place) => html("i", { class: place, style: `flex-basis:${100 * saved * node.files[place]}%` });
  return html("span.shares", null, placesOf(node).map(part));
}

export function shareCounts(node) {
  const places = placesOf(node);
  const part = (place) => {
    const [sign, word] = PLACES[place];
    const isSpelledOut = places.length === 1 || (place === "lost" && places.length === 2);
    const text = `${sign} ${count(node.files[place])}${isSpelledOut ? ` ${word}` : ""}`;
    return html("span", { "data-place": place, "data-files": node.files[place] }, text);
  };
  return html("span.counts", null, places.length ? places.map(part) : html("span.muted", null, "nothing saved"));
}

export function legend() {
  const entry = ([place, [sign, word]]) => html("span", null, html("i", { class: place }), `${sign} ${word}`);
  return html("span.legend", null, Object.entries(PLACES).map(entry));
}
