// The small parts that pages share.

import { html } from "./dom.js";
import { percent } from "./format.js";

/** Each state has a sign and a word, so that none is told by its colour alone. */
const STATES = {
  queued: ["◷", "plain"], running: ["▸", "busy"], succeeded: ["✓", "good"], failed: ["✕", "bad"],
  cancelled: ["⊘", "plain"], leader: ["★", "good"], up: ["✓", "good"], waiting: ["◷", "warn"],
  draining: ["↓", "warn"], down: ["✕", "bad"], durable: ["■", "good"], "in memory": ["●", "busy"],
  lost: ["✕", "bad"], rebuilding: ["↻", "warn"],
};

export function badge(state) {
  const [sign, tone] = STATES[state];
  return html("span.badge", { class: tone, "data-state": state }, `${sign} ${state}`);
}

export function panel(title, aside, ...content) {
  const head = html("div.panel-head", null, html("h2", null, title), html("span.muted", null, aside));
  return html("section.panel", { "aria-label": title }, head, content);
}

export const empty = (text) => html("p.empty", null, text);

export function meter(value, whole, tone = "busy") {
  const fill = html("i", { class: tone, style: `width:${whole ? Math.min(100, (100 * value) / whole) : 0}%` });
  return html("div.meter", { role: "img", "aria-label": percent(value, whole) }, fill);
}

/** `columns` maps each title to what draws its cell. A title that ends in `#` holds numbers. */
export function table(columns, rows) {
  const entries = Object.entries(columns);
  const alignment = (title) => ({ class: title.endsWith("#") ? "number" : null });
  const head = entries.map(([title]) => html("th", alignment(title), title.replace(/#$/, "")));
  const row = (item) => html("tr", null, entries.map(([title, cell]) => html("td", alignment(title), cell(item))));
  const content = [html("thead", null, html("tr", null, head)), html("tbody", null, rows.map(row))];
  return html("div.table", null, html("table", null, content));
}

/** Labelled values. Those that are null are left out. */
export function facts(values) {
  const fact = ([label, value]) =>
    value !== null && html("div", { "data-fact": label }, html("dt", null, label), html("dd", null, value));
  return html("dl.facts", null, Object.entries(values).map(fact));
}

export const callout = (tone, ...content) => html("div.callout", { class: tone }, content);

export function problem({ kind, message }) {
  const title = { "not-found": "Not found", forbidden: "This token may not see that" }[kind] ?? "That did not work";
  return html("section.panel.problem", null, html("h1", null, title), html("p", null, message));
}

export function pager(links) {
  const anchors = Object.entries(links).map(([label, href]) => href && html("a.button", { href }, label));
  return anchors.some(Boolean) && html("div.pager", null, anchors);
}
