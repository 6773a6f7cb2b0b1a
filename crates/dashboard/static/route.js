// The address bar. Everything that a page shows is named in the fragment, so a link can be shared.

export function currentRoute() {
  const [, page, query] = location.hash.match(/^#?\/?([^?]*)\??(.*)$/s);
  return { page: page || "overview", parameters: Object.fromEntries(new URLSearchParams(query)) };
}

/** `?a=1&b=2` of the parameters that have a value. */
export function query(parameters) {
  const given = Object.entries(parameters).filter(([, value]) => value || value === 0);
  return given.length ? `?${new URLSearchParams(given)}`.replaceAll("%2F", "/") : "";
}

export const link = (page, parameters = {}) => `#/${page}${query(parameters)}`;

/** This page, with some of its parameters changed. */
export function linkWith(changes) {
  const { page, parameters } = currentRoute();
  return link(page, { ...parameters, ...changes });
}

/** Where the search box leads. */
export function linkForSearch(text) {
  if (/^\d+$/.test(text)) return link("job", { id: text });
  const path = `/${text.replace(/^(regrow:\/\/|s3:\/\/|\/)/, "")}`;
  return /^\/[^/]+\/.*[^/]$/.test(path) ? link("file", { path }) : link("files", { prefix: path });
}
