// The token, and the requests that carry it. It travels only in the Authorization header.

import { currentRoute, linkWith, query } from "./route.js";

const KEY = "regrow-token";
/** Longer than the coordinator waits for a leader, so that its own reason is the one shown. */
const REQUEST_TIMEOUT_MS = 8000;

/** `kind` is the API's, or `unreachable` if the coordinator did not answer. */
export class Failure extends Error {
  constructor(kind, message) {
    super(message);
    this.kind = kind;
  }
}

export const token = () => sessionStorage.getItem(KEY) ?? localStorage.getItem(KEY);

export function signIn(secret, remember) {
  signOut();
  (remember ? localStorage : sessionStorage).setItem(KEY, secret);
}

export function signOut() {
  sessionStorage.removeItem(KEY);
  localStorage.removeItem(KEY);
}

/** Signs in with the token in the address, if there is one, and leaves an address that is safe to share. */
export function takeTokenFromLink() {
  const secret = currentRoute().parameters.token;
  if (!secret) return;
  sessionStorage.setItem(KEY, secret);
  history.replaceState(null, "", linkWith({ token: null }));
}

export async function get(route, parameters = {}) {
  if (!/^[!-~]+$/.test(token())) throw new Failure("unauthorized", "That is not a token.");
  let response, body;
  try {
    response = await fetch(`api/${route}${query(parameters)}`, {
      headers: { authorization: `Bearer ${token()}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    body = await response.json();
  } catch {
    throw new Failure("unreachable", response ? `It answered with status ${response.status}.` : "");
  }
  if (!response.ok) throw new Failure(body.kind, body.message);
  return body;
}
