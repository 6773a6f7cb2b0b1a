// Says how old the figures on the page are, and why if they are not fresh.

import { html, patch } from "./dom.js";
import { time } from "./format.js";
import { get } from "./session.js";

const COORDINATORS_LIFE_MS = 30_000;

let freshAt = null;
/** As last heard of, so that there is somewhere to go if this coordinator dies. */
let coordinators = [];
let heardAt = 0;

function show(state, label, notice) {
  document.body.dataset.pulse = state;
  patch(document.querySelector("#pulse"), label);
  patch(document.querySelector("#notice"), notice);
}

/** Asks about the coordinators, and remembers them. */
export async function getCoordinators() {
  coordinators = await get("coordinators");
  heardAt = Date.now();
  return coordinators;
}

const learnCoordinators = () => getCoordinators().catch(() => {});

export function showFresh() {
  freshAt = new Date();
  show("live", `Live · ${freshAt.toLocaleTimeString("en-GB")}`, null);
  if (Date.now() - heardAt > COORDINATORS_LIFE_MS) learnCoordinators();
}

export function showStale(failure) {
  const age = freshAt && `What you see is ${time((Date.now() - freshAt) / 1000)} old.`;
  const isUnreachable = failure.kind === "unreachable";
  const title = isUnreachable ? "This coordinator does not answer." : "No leader answers.";
  const detail = isUnreachable ? elsewhere() : whyNoLeader();
  if (!isUnreachable) learnCoordinators();
  const notice = [html("strong", null, title), " ", age, " Trying again.", html("p", null, detail)];
  show("stale", isUnreachable ? "Stale" : "No leader", [notice, html("p.muted", null, failure.message)]);
}

function elsewhere() {
  const others = coordinators.filter(({ http }) => http && http !== location.host);
  const anchor = ({ name, http }) => [" ", html("a", { href: `${location.protocol}//${http}/${location.hash}` }, name)];
  return others.length > 0 && ["Every coordinator serves this page. Open it on:", others.map(anchor)];
}

function whyNoLeader() {
  const state = ({ name, up, waiting_for }) =>
    `${name} ${!up ? "is down" : waiting_for ? `waits for ${waiting_for}` : "is up"}. `;
  // Without a leader to vouch for it, a scoped token is told nothing new.
  return heardAt > freshAt && coordinators.map(state);
}
