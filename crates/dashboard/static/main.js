// The frame around every page: signing in, choosing the page, and keeping it up to date.

import { html, patch } from "./dom.js";
import { file } from "./file.js";
import { files } from "./files.js";
import { forgetHistory } from "./history.js";
import { job } from "./job.js";
import { jobs } from "./jobs.js";
import { nodes } from "./nodes.js";
import { overview } from "./overview.js";
import { showFresh, showStale } from "./pulse.js";
import { currentRoute, link, linkForSearch } from "./route.js";
import { Failure, signIn, signOut, takeTokenFromLink, token } from "./session.js";
import { problem } from "./widgets.js";

/** A page has `load(parameters)`, `draw(data, parameters)` and the `tab` that it belongs under. */
const PAGES = new Map(Object.entries({ overview, jobs, job, files, file, nodes }));
const TABS = { overview: "Overview", jobs: "Jobs", files: "Files", nodes: "Nodes" };
const REFRESH_MS = 2000;
const REFRESH_MAX_MS = 15_000;
/** An answer that was slow to get is asked for less often, so a page cannot keep the leader busy. */
const REST_PER_WORK = 4;

const find = (selector) => document.querySelector(selector);
let timer;
/** Goes up with each load, so that a late answer cannot replace a newer one. */
let generation = 0;
/** What the page on show is about. Choosing a stage in its graph does not change that. */
let subject;

async function refresh({ navigated = false } = {}) {
  clearTimeout(timer);
  const [own, started] = [++generation, performance.now()];
  if (!token()) return askForToken("");
  const { page: name, parameters } = currentRoute();
  const page = PAGES.get(name) ?? overview;
  const outcome = await page.load(parameters).then((data) => ({ data }), (failure) => ({ failure }));
  if (own !== generation) return;
  const rest = outcome.failure ? 0 : REST_PER_WORK * (performance.now() - started);
  const delay = Math.min(Math.max(REFRESH_MS, rest), REFRESH_MAX_MS);
  if (!document.hidden) timer = setTimeout(refresh, delay);
  if (outcome.failure) return fail(outcome.failure);
  patch(find("main"), page.draw(outcome.data, parameters));
  showFresh();
  if (navigated) page.arrived?.();
}

function fail(failure) {
  if (!(failure instanceof Failure)) throw failure;
  if (failure.kind === "unauthorized") return askForToken(failure.message);
  if (failure.kind === "unreachable" || failure.kind === "try-again") return showStale(failure);
  patch(find("main"), problem(failure));
  showFresh();
}

function askForToken(refusal) {
  clearTimeout(timer);
  generation++;
  if (refusal) signOut();
  forgetHistory();
  subject = null;
  patch(find("main"));
  document.body.classList.remove("has-token");
  find("#refusal").textContent = refusal;
  find("#sign-in").hidden = false;
  find("#token").focus();
}

function navigate() {
  takeTokenFromLink();
  if (!token()) return askForToken("");
  document.body.classList.add("has-token");
  find("#sign-in").hidden = true;
  const { page, parameters } = currentRoute();
  const { tab } = PAGES.get(page) ?? overview;
  const tabLink = ([name, title]) => html("a", { href: link(name), "aria-current": name === tab && "page" }, title);
  patch(find("nav"), Object.entries(TABS).map(tabLink));
  document.title = `${parameters.path ?? (parameters.id ? `Job ${parameters.id}` : TABS[tab])} · regrow`;
  const about = link(page, { ...parameters, stage: null });
  if (about !== subject) {
    subject = about;
    find("main").replaceChildren(html("p.empty", null, "Loading…"));
  }
  refresh({ navigated: true });
}

function onSubmit(form, act) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const fields = Object.fromEntries(new FormData(form));
    form.reset();
    act(fields);
  });
}

function setTheme(theme) {
  if (!theme) return;
  document.documentElement.dataset.theme = theme;
  localStorage.setItem("regrow-theme", theme);
}

onSubmit(find("#sign-in"), (fields) => {
  signIn(fields.token.trim(), "remember" in fields);
  navigate();
});
onSubmit(find("#search"), ({ text }) => (location.hash = linkForSearch(text.trim())));
find("#sign-out").addEventListener("click", () => {
  signOut();
  askForToken("");
});
find("#theme").addEventListener("click", () => {
  const preferred = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  setTheme((document.documentElement.dataset.theme ?? preferred) === "dark" ? "light" : "dark");
});
addEventListener("hashchange", navigate);
document.addEventListener("visibilitychange", () => !document.hidden && find("#sign-in").hidden && refresh());
setTheme(localStorage.getItem("regrow-theme"));
navigate();
