// The last few minutes of the overview's figures. They are gathered here, while the page is open.

import { svg } from "./dom.js";

const SPAN_MS = 5 * 60_000;
const SPAN_MIN_MS = 30_000;
/** A longer silence is drawn as a gap, not as a line through figures that nobody saw. */
const GAP_MS = 25_000;

let samples = [];

export const forgetHistory = () => (samples = []);

export function record(figures) {
  const at = Date.now();
  samples = [...samples.filter((sample) => at - sample.at < SPAN_MS), { ...figures, at }];
}

/** The rise a second of a total since the last sample. Totals start again with each leader. */
export function rise(name, value, epoch) {
  const last = samples.at(-1);
  if (last?.epoch !== epoch || Date.now() === last.at) return null;
  return (1000 * (value - last[name])) / (Date.now() - last.at);
}

/** One figure over time, from zero up to `ceiling` or its own peak. */
export function sparkline(name, ceiling = 0) {
  const known = samples.filter((sample) => sample[name] !== null);
  const top = Math.max(ceiling, ...known.map((sample) => sample[name])) || 1;
  const now = samples.at(-1).at;
  const span = Math.max(SPAN_MIN_MS, now - samples[0].at);
  const x = (sample) => (100 - (100 * (now - sample.at)) / span).toFixed(1);
  const y = (sample) => (29 - (27 * sample[name]) / top).toFixed(1);
  const runs = [];
  known.forEach((sample, index) => {
    if (index === 0 || sample.at - known[index - 1].at > GAP_MS) runs.push([]);
    runs.at(-1).push(sample);
  });
  const line = (run) => `M${run.map((sample) => `${x(sample)},${y(sample)}`).join("L")}`;
  const area = (run) => `${line(run)}V30H${x(run[0])}Z`;
  return svg(
    "svg",
    { class: "sparkline", viewBox: "0 0 100 30", preserveAspectRatio: "none", "aria-hidden": "true" },
    svg("path", { class: "area", d: runs.map(area).join("") }),
    svg("path", { class: "line", d: runs.map(line).join("") }),
  );
}
