// The list of jobs, newest first.

import { html } from "./dom.js";
import { count, time } from "./format.js";
import { link, linkWith } from "./route.js";
import { get } from "./session.js";
import { badge, empty, meter, pager, panel, table } from "./widgets.js";

const FILTERS = { All: undefined, Running: "running", Queued: "queued", Failed: "failed" };
const TONES = { succeeded: "good", failed: "bad", cancelled: "plain" };

export const jobs = { tab: "jobs", load: ({ state, before }) => get("jobs", { state, before }), draw };

export const progress = ({ tasks_saved, tasks }, state) => meter(tasks_saved, tasks, TONES[state]);

export function jobTable(jobs) {
  const name = (job) => [
    html("a", { href: link("job", { id: job.id }) }, job.name || "unnamed"),
    html("div.note", { class: job.failure && "bad" }, job.failure?.message ?? job.waiting_for),
  ];
  const columns = {
    "Id#": (job) => job.id,
    Job: name,
    State: (job) => badge(job.state),
    Progress: (job) => progress(job, job.state),
    "Tasks#": (job) => `${count(job.tasks_saved)} / ${count(job.tasks)}`,
    "Time#": (job) => time(job.elapsed_s),
  };
  return table(columns, jobs);
}

function draw({ jobs, next }, { state, before }) {
  const filter = ([label, value]) =>
    html("a.button", { href: link("jobs", { state: value }), "aria-current": value === state && "true" }, label);
  const none = next ? `None from job ${next} on. There may be older ones.` : "None. A job is kept for a day after it ends.";
  return panel(
    "Jobs",
    html("span.pager", null, Object.entries(FILTERS).map(filter)),
    jobs.length ? jobTable(jobs) : empty(none),
    pager({ Newest: before && linkWith({ before: null }), Older: next && linkWith({ before: next }) }),
  );
}
