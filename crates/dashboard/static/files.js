// The file browser: one folder, a page at a time.

import { html } from "./dom.js";
import { bytes } from "./format.js";
import { link, linkWith } from "./route.js";
import { get } from "./session.js";
import { empty, pager, table } from "./widgets.js";

export const files = { tab: "files", load: ({ prefix, after }) => get("files", { prefix, after }), draw };

/** A path as a heading, with a link for each folder in it. */
export function breadcrumbs(path) {
  const parts = path.split("/").slice(1);
  const folder = (part, index) => {
    const prefix = `/${parts.slice(0, index + 1).join("/")}/`;
    return [html("a", { href: link("files", { prefix }) }, part), html("span.muted", null, "/")];
  };
  const root = [html("a", { href: link("files") }, "Files"), html("span.muted", null, "/")];
  return html("h1.path", null, root, parts.slice(0, -1).map(folder), parts.at(-1));
}

function draw({ entries, next }, { prefix = "/", after }) {
  const start = prefix.lastIndexOf("/") + 1;
  const name = ({ path, size }) =>
    size === null
      ? html("a.folder", { href: link("files", { prefix: path }) }, path.slice(start))
      : html("a", { href: link("file", { path }) }, path.slice(start));
  const columns = { Name: name, "Size#": ({ size }) => size !== null && bytes(size) };
  return html(
    "section.panel",
    null,
    breadcrumbs(prefix),
    entries.length ? table(columns, entries) : empty("No file is here."),
    pager({ First: after && linkWith({ after: null }), Next: next && linkWith({ after: next }) }),
  );
}
