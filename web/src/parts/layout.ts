// Lays a graph out in columns, from vantage points to destinations, with each link as wide as its paths.
import { sum } from "../format";
import { LinkKind, NodeKind, type Graph, type GraphLink, type GraphNode } from "../messages";

/** A place in a column: a node, or a link on its way past. */
export interface Slot {
  node?: GraphNode;
  column: number;
  x: number;
  y: number;
  height: number;
  inward: Leg[];
  outward: Leg[];
}

/** A link's way from one column to the next. */
interface Leg {
  link: GraphLink;
  from: Slot;
  to: Slot;
  width: number;
  y0: number;
  y1: number;
}

export interface Layout {
  width: number;
  height: number;
  slots: Slot[];
  ribbons: { link: GraphLink; width: number; path: string }[];
}

export const barWidth = 10;
const fullHeight = 110; // of the node that most paths cross
const labelRoom = 34; // above a node in the middle
const endRoom = 8; // between nodes at the ends, whose labels are beside them
const margin = 128;
const leastStep = 104;

const isSink = (n: GraphNode) => n.kind === NodeKind.ORIGIN || n.kind === NodeKind.UNREACHABLE;

export function layOut(graph: Graph, room: number): Layout {
  const links = forward(visible(graph));
  const slots = inColumns(graph.nodes, links);
  const scale = fullHeight / Math.max(1, ...graph.nodes.map((n) => Math.max(n.before, n.after)));
  const chains = links.map((link) => chain(link, slots, Math.max(1, link.paths * scale)));
  const columns: Slot[][] = [];
  for (const slot of slots) {
    slot.height = Math.max(slot.node ? 6 : 0, ...[slot.inward, slot.outward].map((legs) => sum(legs.map((leg) => leg.width))));
    (columns[slot.column] ??= []).push(slot);
  }
  arrange(columns);
  const step = Math.max(leastStep, (room - 2 * margin) / Math.max(1, columns.length - 1));
  const top = Math.min(...slots.map((s) => s.y - gapAbove(s)));
  for (const slot of slots) [slot.x, slot.y] = [margin + slot.column * step, slot.y - top + 4];
  slots.forEach(attach);
  return {
    width: 2 * margin + step * (columns.length - 1),
    height: Math.max(...slots.map((s) => s.y + s.height)) + 12,
    slots: slots.filter((s) => s.node),
    ribbons: chains.map((legs) => ({ link: legs[0]!.link, width: legs[0]!.width, path: curve(legs) })),
  };
}

/** Hairlines would hide what most paths do. A node keeps its widest link on each side, however thin. */
function visible({ nodes, links }: Graph): GraphLink[] {
  const least = Math.max(...nodes.map((n) => n.before)) / 60;
  const widest = (link: GraphLink, end: "from" | "to") => links.every((l) => l[end] !== link[end] || l.paths <= link.paths);
  return links.filter((l) => l.paths >= least || widest(l, "from") || widest(l, "to"));
}

/** Paths may cross two nodes in either order. The lighter links of such a cycle are left out. */
function forward(links: GraphLink[]): GraphLink[] {
  const kept: GraphLink[] = [];
  const leads = (from: number, to: number, seen = new Set<number>()): boolean =>
    from === to || (!seen.has(from) && seen.add(from) && kept.some((l) => l.from === from && leads(l.to, to, seen)));
  for (const link of links.toSorted((a, b) => b.paths - a.paths)) if (!leads(link.to, link.from)) kept.push(link);
  return kept;
}

function inColumns(nodes: GraphNode[], links: GraphLink[]): Slot[] {
  const slots = nodes.map((node): Slot => ({ ...blank(node.kind === NodeKind.VANTAGE_POINT ? 0 : 1), node }));
  for (let pass = 0; pass < nodes.length; pass++) {
    for (const l of links) slots[l.to]!.column = Math.max(slots[l.to]!.column, slots[l.from]!.column + 1);
  }
  const last = Math.max(...slots.map((s) => s.column));
  for (const slot of slots) if (isSink(slot.node!)) slot.column = last;
  return slots;
}

const blank = (column: number): Slot => ({ column, x: 0, y: 0, height: 0, inward: [], outward: [] });

/** Gives a link a slot in each column that it passes, so that it runs through no node. */
function chain(link: GraphLink, slots: Slot[], width: number): Leg[] {
  const legs: Leg[] = [];
  const end = slots[link.to]!;
  for (let from = slots[link.from]!; from !== end;) {
    const to = from.column + 1 === end.column ? end : slots[slots.push(blank(from.column + 1)) - 1]!;
    const leg = { link, from, to, width, y0: 0, y1: 0 };
    for (const list of [from.outward, to.inward, legs]) list.push(leg);
    from = to;
  }
  return legs;
}

const middle = (s: Slot) => s.y + s.height / 2;
const gapAbove = (s: Slot) => (!s.node ? 1 : s.node.kind === NodeKind.VANTAGE_POINT || isSink(s.node) ? endRoom + 6 : labelRoom);

// Old routes are drawn above, and new ones below.
const lane = (leg: Leg) => (leg.link.kind === LinkKind.LEFT ? -1 : leg.link.kind === LinkKind.JOINED ? 1 : 0);

/** Moves each slot towards those it is linked with, column by column and there and back, until they come to rest. */
function arrange(columns: Slot[][]) {
  const mean = (s: Slot, value: (leg: Leg) => number) => {
    const legs = [...s.inward, ...s.outward];
    return sum(legs.map((leg) => leg.width * value(leg))) / (sum(legs.map((leg) => leg.width)) || 1);
  };
  for (let pass = 0; pass < 40; pass++) {
    for (const column of pass % 2 ? columns.toReversed() : columns) {
      for (const s of column ?? []) {
        s.y = mean(s, (leg) => middle(leg.from === s ? leg.to : leg.from) + lane(leg) * (pass < 8 ? 80 : 0)) - s.height / 2;
      }
      spread(column ?? []);
      level(column ?? []);
    }
  }
}

/** Keeps a column's weight on the drawing's middle line, so that the whole does not slope. */
function level(column: Slot[]) {
  const offset = sum(column.map((s) => s.height * middle(s))) / sum(column.map((s) => s.height));
  for (const slot of column) slot.y -= offset;
}

/** Parts the slots that overlap, moving each run of them as little as it can. */
function spread(column: Slot[]) {
  const runs: { slots: Slot[]; top: number; height: number }[] = [];
  for (const slot of column.sort((a, b) => middle(a) - middle(b))) {
    let run = { slots: [slot], top: slot.y - gapAbove(slot), height: slot.height + gapAbove(slot) };
    for (let above = runs.at(-1); above && above.top + above.height > run.top; above = runs.at(-1)) {
      const height = above.height + run.height;
      const top = (above.top * above.height + (run.top - above.height) * run.height) / height;
      run = { slots: [...runs.pop()!.slots, ...run.slots], top, height };
    }
    runs.push(run);
  }
  for (const run of runs) {
    let y = run.top;
    for (const slot of run.slots) [slot.y, y] = [y + gapAbove(slot), y + gapAbove(slot) + slot.height];
  }
}

/** Stacks a slot's links along its sides, in the order of their other ends. */
function attach(slot: Slot) {
  const stack = (legs: Leg[], other: (leg: Leg) => Slot, end: "y0" | "y1") => {
    let y = middle(slot) - sum(legs.map((leg) => leg.width)) / 2;
    for (const leg of legs.sort((a, b) => middle(other(a)) - middle(other(b)) || lane(a) - lane(b))) {
      [leg[end], y] = [y + leg.width / 2, y + leg.width];
    }
  };
  stack(slot.outward, (leg) => leg.to, "y0");
  stack(slot.inward, (leg) => leg.from, "y1");
}

/** The outline of a ribbon: along its upper edge, and back along its lower. */
function curve(legs: Leg[]): string {
  const edge = (points: (readonly [number, number])[]) =>
    points.map(([x, y], i) => {
      const [px, py] = points[i - 1] ?? [x, y];
      return i ? `C${(px + x) / 2},${py} ${(px + x) / 2},${y} ${x},${y}` : `${x},${y}`;
    });
  const [first] = legs as [Leg];
  const side = (offset: number) => [
    [first.from.x, first.y0 + offset] as const,
    ...legs.map((leg) => [leg.to.x, leg.y1 + offset] as const),
  ];
  return `M${edge(side(-first.width / 2)).join("")}L${edge(side(first.width / 2).reverse()).join("")}Z`;
}
