// Whether an event is the operator's own, and what their routers said of it.
import { asName, when, words } from "../format";
import { Relation, Side, type Event, type Locality, type Network } from "../messages";
import { Badge, Card, Table, type Tone } from "./ui";

export const networkName = (n: Network) =>
  [n.relation ? words(Relation[n.relation]) : "", asName(n.asn), n.name && `(${n.name})`].filter(Boolean).join(" ");

export function Whose({ locality: l }: { locality?: Locality }) {
  if (!l) return null;
  if (l.directionUnknown) return <Badge tone="plain">may be on the way back</Badge>;
  if (l.side === Side.UNKNOWN) return <Badge tone="plain">may be ours</Badge>;
  const who = l.neighbour ? networkName(l.neighbour) : "";
  const [tone, text]: [Tone, string] =
    l.side === Side.INSIDE
      ? ["bad", "inside our network"]
      : l.side === Side.BORDER
        ? ["warn", "at our border"]
        : ["plain", "beyond our network"];
  return (
    <>
      <Badge tone={tone}>{(l.sure ? "" : "perhaps ") + text}</Badge> {who && `${l.side === Side.BORDER ? "with" : "at"} ${who}:`}
    </>
  );
}

export function RoutersSaid({ event }: { event: Event }) {
  if (!event.routerMessages.length) return null;
  return (
    <Card title="What routers said" note="Their own word at this place and time. No probe vouches for it.">
      <Table
        rows={event.routerMessages}
        keyOf={(m) => event.routerMessages.indexOf(m)}
        columns={[
          { head: "Heard (UTC)", cell: (m) => when(m.at), plain: true },
          { head: "Router", cell: (m) => m.router, plain: true },
          { head: "By", cell: (m) => m.feed },
          { head: "Message", cell: (m) => m.text, class: "fill wrap", plain: true },
        ]}
      />
    </Card>
  );
}
