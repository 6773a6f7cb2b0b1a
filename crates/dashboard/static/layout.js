// Places a graph in layers. It knows nothing of stages or of the page: `along` is the direction in
// which edges run, and `across` is the other.

const SWEEPS = 4;
/** The room across a layer for an edge that passes through it. */
const TRUNK_BREADTH = 4;

/** Gives each node a `layer`, as late as its readers allow. `nodes` has parents before children. */
export function assignLayers(nodes, edges) {
  const outgoing = Map.groupBy(edges, (edge) => edge.from);
  for (const node of nodes.toReversed()) {
    node.layer = Math.min(0, ...(outgoing.get(node) ?? []).map((edge) => edge.to.layer - 1));
  }
  const first = Math.min(...nodes.map((node) => node.layer));
  nodes.forEach((node) => (node.layer -= first));
  return 1 - first;
}

/**
 * Gives each node its `across`, and each edge the points that it passes `through`. Long edges from
 * one node share a trunk, or an input that every stage reads would bury the rest. Gives the breadth.
 */
export function arrange(nodes, edges, { breadth, gap }) {
  const layers = [];
  const add = (item, size) => {
    Object.assign(item, { size, before: new Set(), after: new Set(), trunk: [] });
    (layers[item.layer] ??= []).push(item);
    return item;
  };
  nodes.forEach((node) => add(node, breadth));
  for (const edge of edges) {
    const { from, to } = edge;
    const span = to.layer - from.layer - 1;
    while (from.trunk.length < span) from.trunk.push(add({ layer: from.layer + from.trunk.length + 1 }, TRUNK_BREADTH));
    edge.through = from.trunk.slice(0, span);
    [from, ...edge.through, to].reduce((earlier, later) => {
      earlier.after.add(later);
      later.before.add(earlier);
      return later;
    });
  }
  layers.forEach((layer) => settle(layer, () => 0, gap));
  for (let sweep = 0; sweep < SWEEPS; sweep++) {
    layers.forEach((layer) => settle(layer, (item) => middleOf(item.before) ?? item.across, gap));
    layers.toReversed().forEach((layer) => settle(layer, (item) => middleOf(item.after) ?? item.across, gap));
  }
  const items = layers.flat();
  const start = items.reduce((least, item) => Math.min(least, item.across - item.size / 2), Infinity);
  items.forEach((item) => (item.across -= start));
  return items.reduce((most, item) => Math.max(most, item.across + item.size / 2), 0);
}

/** A node follows its neighbouring nodes, if it has any, so that trunks do not bend a chain. */
function middleOf(neighbours) {
  const all = [...neighbours];
  const sameKind = all.filter((item) => item.size > TRUNK_BREADTH);
  const followed = sameKind.length ? sameKind : all;
  return followed.length ? followed.reduce((total, item) => total + item.across, 0) / followed.length : null;
}

/** Puts each item as near as it can be to where it wants to be. Those that collide move as a block. */
function settle(layer, wanted, gap) {
  const blocks = [];
  const wishes = layer.map((item) => [item, wanted(item)]).sort(([, a], [, b]) => a - b);
  for (const [item, wish] of wishes) {
    let block = { items: [item], start: wish - item.size / 2, size: item.size + gap, weight: item.size };
    while (blocks.length && blocks.at(-1).start + blocks.at(-1).size > block.start) {
      const earlier = blocks.pop();
      const weight = earlier.weight + block.weight;
      const start = (earlier.start * earlier.weight + (block.start - earlier.size) * block.weight) / weight;
      block = { items: [...earlier.items, ...block.items], start, size: earlier.size + block.size, weight };
    }
    blocks.push(block);
  }
  for (let { items, start } of blocks) {
    for (const item of items) {
      item.across = start + item.size / 2;
      start += item.size + gap;
    }
  }
}
