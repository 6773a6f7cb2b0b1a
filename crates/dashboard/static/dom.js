// Builds elements and patches them into the page. Text only ever becomes a text node, so no name
// that a user chose can turn into markup.

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes ?? {})) {
    if (value !== null && value !== undefined && value !== false) setAttribute(element, name, value);
  }
  element.append(...present(children));
  return element;
}

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

function setAttribute(element, name, value) {
  // The Content-Security-Policy refuses the attribute, but not the property.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

/** An HTML element. `tag` may carry classes, as in `div.panel.wide`. */
export function html(tag, attributes, ...children) {
  const [name, ...classes] = tag.split(".");
  const names = [...classes, attributes?.class].filter(Boolean).join(" ");
  return build(document.createElement(name), { ...attributes, class: names || null }, children);
}

export function svg(tag, attributes, ...children) {
  return build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Makes `parent` hold `children`, changing only what differs: focus, selection and scrolling stay. */
export function patch(parent, ...children) {
  const fresh = present(children).map((child) => (child instanceof Node ? child : new Text(child)));
  const old = [...parent.childNodes];
  old.slice(fresh.length).forEach((node) => node.remove());
  fresh.forEach((node, index) => (old[index] ? patchNode(old[index], node) : parent.append(node)));
}

function patchNode(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (old.nodeName !== fresh.nodeName || old instanceof Text) return old.replaceWith(fresh);
  for (const name of old.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    if (old.getAttribute(name) !== value) setAttribute(old, name, value);
  }
  patch(old, ...fresh.childNodes);
}
