// An event's old and new routes as one drawing.
import { useMemo, useState } from "preact/hooks";
import { asName, count, number } from "../format";
import { LinkKind, NodeKind, type Graph, type GraphLink, type GraphNode, type Suspect } from "../messages";
import { barWidth, layOut, type Slot } from "./layout";
import { Empty, Sized } from "./ui";

const linkClass: Partial<Record<LinkKind, string>> = {
  [LinkKind.LEFT]: "left",
  [LinkKind.JOINED]: "joined",
  [LinkKind.KEPT]: "kept",
};
const linkVerb: Record<string, string> = { left: "left", joined: "moved onto", kept: "still take" };

function title(n: GraphNode): string {
  if (n.kind === NodeKind.UNREACHABLE) return "unreachable";
  return n.id || (n.kind === NodeKind.VANTAGE_POINT ? "other vantage points" : "other destinations");
}

const clip = (text: string, most: number) => (text.length > most ? text.slice(0, most - 1) + "…" : text);

const describe = (n: GraphNode) =>
  [title(n), n.name, n.kind === NodeKind.HOP && asName(n.asn), n.suspect && "suspect"].filter(Boolean).join(" · ") +
  `: ${count(n.before, "path")} before, ${number(n.after)} after`;

type Props = { graph: Graph | undefined; likeliest?: Suspect; hrefOf?: (n: GraphNode) => string | undefined };

export function RouteGraph({ graph, likeliest, hrefOf }: Props) {
  const [pointed, point] = useState<string>();
  if (!graph?.links.length) return <Empty>No path's new route is known yet.</Empty>;
  const node = graph.nodes.find((n) => keyOf(n) === pointed);
  return (
    <>
      <Sized draw={(width) => <Drawing {...{ graph, likeliest, hrefOf }} room={width} pointed={node} point={point} />} />
      <p class="legend">
        <span>
          <i class="swatch left" /> route before
        </span>
        <span>
          <i class="swatch joined" /> route after
        </span>
        <span>
          <i class="swatch kept" /> both
        </span>
        <span>
          <i class="swatch suspect" /> suspect
        </span>
        <span class="readout">
          {node ? describe(node) : "Width shows paths. Thin flows, and hops far from the change, are left out."}
        </span>
      </p>
    </>
  );
}

const keyOf = (n: GraphNode) => `${n.kind} ${n.id}`;

function Drawing(props: Props & { graph: Graph; room: number; pointed?: GraphNode; point: (key?: string) => void }) {
  const { graph, pointed } = props;
  const { width, height, slots, ribbons } = useMemo(() => layOut(graph, props.room), [graph, props.room]);
  const ends = (l: GraphLink) => [graph.nodes[l.from]!, graph.nodes[l.to]!];
  const tone = (l: GraphLink) => (graph.nodes[l.to]!.kind === NodeKind.UNREACHABLE ? "lost" : linkClass[l.kind]);
  // A drawing that is a little too wide shrinks to fit. A much wider one scrolls.
  const shown = Math.max(props.room, width * 0.75);
  return (
    <svg
      class="graph"
      viewBox={`0 0 ${width} ${height}`}
      width={shown}
      height={(height * shown) / width}
      role="group"
      aria-label="Routes"
    >
      {ribbons.map(({ link, path }) => (
        <path d={path} class={`ribbon ${tone(link)} ${pointed ? (ends(link).includes(pointed) ? "lit" : "dim") : ""}`}>
          <title>{`${count(link.paths, "path")} ${linkVerb[linkClass[link.kind]!]} ${ends(link).map(title).join(" → ")}`}</title>
        </path>
      ))}
      {slots
        .toSorted((a, b) => a.column - b.column || a.y - b.y)
        .map((slot) => {
          const [enter, leave] = [() => props.point(keyOf(slot.node!)), () => props.point()];
          return (
            <a
              href={props.hrefOf?.(slot.node!)}
              tabindex={0}
              aria-label={describe(slot.node!)}
              {...{ onMouseEnter: enter, onFocus: enter, onMouseLeave: leave, onBlur: leave }}
            >
              <Node slot={slot} likeliest={props.likeliest} />
            </a>
          );
        })}
    </svg>
  );
}

function Node({ slot: { node, x, y, height }, likeliest }: { slot: Slot; likeliest?: Suspect }) {
  const n = node!;
  const fate =
    n.kind === NodeKind.UNREACHABLE ? "lost" : n.after < n.before / 2 ? "left" : n.before < n.after / 2 ? "joined" : "kept";
  const inMiddle = n.kind === NodeKind.HOP || n.kind === NodeKind.NETWORK;
  const side = n.kind === NodeKind.VANTAGE_POINT ? -1 : 1;
  const second = n.kind === NodeKind.HOP ? n.name || asName(n.asn) : "";
  const blame = !n.suspect ? "" : [likeliest?.address, asName(likeliest?.asn)].includes(n.id) ? "suspect likeliest" : "suspect";
  return (
    <g class={`node ${fate} ${blame}`}>
      <rect x={x - barWidth / 2} y={y} width={barWidth} height={height} rx={3} />
      {inMiddle ? (
        <>
          <text x={x} y={y - (second ? 18 : 6)} text-anchor="middle" class="id">
            {n.id.length > 16 ? "…" + n.id.slice(-15) : n.id}
          </text>
          <text x={x} y={y - 6} text-anchor="middle" class="second">
            {clip(second, 20)}
          </text>
        </>
      ) : (
        <text x={x + side * 11} y={y + height / 2 + 4} text-anchor={side < 0 ? "end" : "start"} class={n.id ? "" : "second"}>
          {clip(title(n), n.id ? 17 : 22)}
        </text>
      )}
    </g>
  );
}
