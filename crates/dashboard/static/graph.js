// Draws stages as a graph: left to right if that fits the window, and downwards if not.

import { html, svg } from "./dom.js";
import { bytes, count, plural, shellWords, time } from "./format.js";
import { arrange, assignLayers } from "./layout.js";
import { link, linkWith } from "./route.js";
import { describe, fileCount, legend, nodesAndEdges, shareBar, shareCounts } from "./stages.js";
import { badge, facts, panel } from "./widgets.js";

const [WIDTH, HEIGHT] = [172, 84];
const ACROSS_PAGE = { length: WIDTH, step: WIDTH + 96, breadth: HEIGHT, gap: 22, point: (along, across) => [along, across] };
const DOWN_PAGE = { length: HEIGHT, step: HEIGHT + 48, breadth: WIDTH, gap: 22, point: (along, across) => [across, along] };
/** The page's and the panel's padding, on both sides. */
const MARGINS = 92;
/** A graph with more nodes gets a strip that shows all of them at once. */
const NODES_WITHOUT_STRIP_MAX = 12;

/** `subject` is the stage that made the file whose lineage this is. */
export function graph(title, stages, { selected, subject }) {
  const { nodes, edges, omitted } = nodesAndEdges(stages);
  const layers = assignLayers(nodes, edges);
  const lengthOf = ({ length, step }) => (layers - 1) * step + length;
  const fits = lengthOf(ACROSS_PAGE) <= document.querySelector("main").clientWidth - MARGINS;
  const direction = fits ? ACROSS_PAGE : DOWN_PAGE;
  const [width, height] = direction.point(lengthOf(direction), arrange(nodes, edges, direction));
  const chosen = nodes.find(({ id }) => id === selected) ?? nodes.findLast(({ tasks_saved }) => tasks_saved > 0) ?? nodes[0];
  const isNear = ({ from, to }) => from === chosen || to === chosen;
  const canvas = html(
    "div.canvas",
    { style: `width:${width}px;height:${height}px` },
    svg("svg", { width, height }, edges.map((edge) => line(edge, direction, isNear(edge))), labels(edges, direction)),
    nodes.map((node) => box(node, direction, node === chosen, subject)),
  );
  return panel(
    title,
    legend(),
    nodes.length > NODES_WITHOUT_STRIP_MAX && strip(nodes, chosen),
    omitted > 0 && html("p.note", null, `${plural(omitted, "earlier stage")} not drawn. The command regrow lineage lists them all.`),
    html("div.graph", { class: !fits && "down" }, html("div.viewport", null, canvas), details(chosen, subject)),
  );
}

/** Scrolls the graph, and not the page, until the chosen stage is in view. */
export function revealStage() {
  const [viewport, node] = [".viewport", ".node[aria-current]"].map((selector) => document.querySelector(selector));
  if (!node) return;
  const [view, box] = [viewport.getBoundingClientRect(), node.getBoundingClientRect()];
  if (box.top < view.top || box.bottom > view.bottom) viewport.scrollTop += box.top - view.top - (view.height - box.height) / 2;
  if (box.left < view.left || box.right > view.right) viewport.scrollLeft += box.left - view.left - (view.width - box.width) / 2;
}

function line({ from, through, to }, { length, step, point }, isNear) {
  const hops = [from, ...through, to];
  const hop = (item, index) => {
    const [start, end, earlier] = [(item.layer - 1) * step + length, item.layer * step, hops[index].across];
    const middle = (start + end) / 2;
    return `L${point(start, earlier)}C${point(middle, earlier)} ${point(middle, item.across)} ${point(end, item.across)}`;
  };
  const tip = to.layer * step;
  const arrow = `M${point(tip - 6, to.across - 4)}L${point(tip - 1, to.across)}L${point(tip - 6, to.across + 4)}`;
  const path = `M${point(from.layer * step + length, from.across)}${hops.slice(1).map(hop).join("")}${arrow}`;
  return svg("path", { class: isNear ? "edge near" : "edge", d: path });
}

/** Each edge's mapping, on its last hop. */
function labels(edges, { length, step, point }) {
  return edges.map(({ from, through, to, mappings }) => {
    const [x, y] = point(to.layer * step - (step - length) / 2, ((through.at(-1) ?? from).across + to.across) / 2);
    return svg("text", { class: "mapping", x, y }, [...mappings].join(" + "));
  });
}

function box(node, { step, breadth, point }, isChosen, subject) {
  const [left, top] = point(node.layer * step, node.across - breadth / 2);
  const attributes = {
    href: linkWith({ stage: node.id }),
    title: `${node.name}: ${describe(node)}`,
    class: [node.files.lost > 0 && "has-lost", node.id === subject && "subject"].filter(Boolean).join(" "),
    style: `left:${left}px;top:${top}px;width:${WIDTH}px;height:${HEIGHT}px`,
    "aria-current": isChosen && "true",
    "data-stage": node.name,
  };
  return html("a.node", attributes, html("strong", null, node.name), doing(node), shareBar(node), shareCounts(node));
}

function doing(node) {
  const note = (...content) => html("span.note", null, content);
  if (node.is_upload) return note(plural(fileCount(node), "upload"));
  if (node.tasks_rebuilding > 0) return html("span.note.warn", null, `↻ rebuilding ${plural(node.tasks_rebuilding, "task")}`);
  if (node.tasks_saved === node.tasks) return note(plural(node.tasks, "task"), node.charge_s > 0 && ` · +${time(node.charge_s)}`);
  return note(`${count(node.tasks_saved)} of ${plural(node.tasks, "task")}`, node.tasks_running > 0 && ` · ▸ ${count(node.tasks_running)}`);
}

function strip(nodes, chosen) {
  const cell = (node) => {
    const title = `${node.name}: ${describe(node)}`;
    return html("a", { href: linkWith({ stage: node.id }), title, "aria-current": node === chosen && "true" }, shareBar(node));
  };
  return html("div.strip", null, nodes.map(cell));
}

function details(node, subject) {
  const ifMade = (value) => (node.is_upload ? null : value);
  return html(
    "aside.details",
    null,
    html("h3", null, node.name, " ", node.tasks_rebuilding > 0 && badge("rebuilding")),
    facts({
      Job: ifMade(html("a", { href: link("job", { id: node.job, stage: node.id }) }, `job ${node.job}`)),
      Tasks: ifMade(`${count(node.tasks_saved)} of ${count(node.tasks)} saved, ${count(node.tasks_running)} on workers`),
      Files: describe(node) || "none saved",
      Size: bytes(node.bytes),
      "Needed if all memory were lost": subject ? ifMade(`${count(node.tasks_needed)} of ${plural(node.tasks, "task")}`) : null,
      [subject ? "Adds to the exposure" : "Adds to an exposure, at most"]: ifMade(time(node.charge_s)),
    }),
    node.is_upload && html("p.note", null, "An upload has no recipe, so it is durable before it is saved."),
    node.command.length > 0 && html("pre", null, shellWords(node.command)),
  );
}
