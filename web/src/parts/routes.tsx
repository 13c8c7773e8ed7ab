// Routes hop by hop: one alone, or two side by side.
import { asName, broken, ending, words } from "../format";
import { Evidence, Stop, type Route } from "../messages";
import { Maybe } from "./ui";

type HrefOf = (address: string) => string;

function HopCell({ route, index, mark, hrefOf }: { route: Route; index?: number; mark?: string; hrefOf?: HrefOf }) {
  if (index === undefined) return <td />;
  const hop = route.details[index];
  const notes = [
    hop?.name,
    asName(hop?.asn),
    hop?.mplsLabels.length && `MPLS ${hop.mplsLabels.join(", ")}`,
    hop?.others.length && `also ${hop.others.join(", ")}`,
  ];
  const evidence = hop?.evidence ? words(Evidence[hop.evidence]) : "";
  const choices = [route.hops[index]!, ...(route.choices.find((c) => c.ttl === index + 1)?.others ?? [])];
  return (
    <td class={mark}>
      <div class="hop">
        <span class="ttl faint">{index + 1}</span>
        <span class="what">
          {choices.length > 1 && <span class="faint">one of </span>}
          {choices.map((address) => (
            <>
              <Maybe href={address === "*" ? undefined : hrefOf?.(address)}>
                <code>{address}</code>
              </Maybe>{" "}
            </>
          ))}
          <span class="faint">{notes.filter(Boolean).join(" · ")}</span>
        </span>
        {!!hop?.rttMs && <span class="rtt">{hop.rttMs.toFixed(1)} ms</span>}
        {evidence && <span class={`evidence ${evidence}`}>{evidence}</span>}
      </div>
    </td>
  );
}

interface Row {
  indexes: (number | undefined)[];
  changed: boolean;
}

/** Lines two routes up at the hops that they share. As at the server, silence matches anything, and giving up is no change. */
function align(before: Route, after: Route): Row[] {
  const rows: Row[] = [];
  let [i, j] = [0, 0];
  const until = (oldEnd: number, newEnd: number) => {
    const [left, joined] = [before.hops.slice(i, oldEnd), after.hops.slice(j, newEnd)];
    const shorter = left.length < joined.length ? before : after;
    const gaveUp = oldEnd === before.hops.length && shorter.stop === Stop.GAP;
    const changed =
      left.some((hop, k) => hop !== "*" && (joined[k] ?? "*") !== "*" && hop !== joined[k]) ||
      (left.length !== joined.length && !gaveUp);
    while (i < oldEnd || j < newEnd)
      rows.push({ indexes: [i < oldEnd ? i++ : undefined, j < newEnd ? j++ : undefined], changed });
  };
  after.hops.forEach((hop, at) => {
    const shared = hop === "*" ? -1 : before.hops.indexOf(hop, i);
    if (shared < 0) return;
    until(shared, at);
    until(shared + 1, at + 1);
  });
  until(before.hops.length, after.hops.length);
  return rows;
}

export const differ = (a: Route, b: Route) => broken(a) !== broken(b) || align(a, b).some((row) => row.changed);

/** Whether a route only ends sooner, and in silence. That shows neither a detour nor an outage. */
export const runsOut = (before: Route, after: Route) => after.hops.length < before.hops.length && !differ(before, after);

/** The hops of each route where the two differ. */
export function swapped(before: Route, after: Route) {
  const rows = align(before, after).filter((row) => row.changed);
  const hops = (route: Route, side: number) => rows.flatMap((row) => route.hops[row.indexes[side] ?? -1] ?? []);
  return { left: hops(before, 0), joined: hops(after, 1) };
}

export function Routes({ sides, hrefOf }: { sides: [string, Route][]; hrefOf?: HrefOf }) {
  const routes = sides.map(([, route]) => route);
  const rows = routes[1] ? align(routes[0]!, routes[1]) : routes[0]!.hops.map((_, i) => ({ indexes: [i], changed: false }));
  return (
    <table class="routes">
      <thead>
        <tr>
          {sides.map(([heading]) => (
            <th scope="col">{heading}</th>
          ))}
        </tr>
      </thead>
      <tbody>
        {rows.map((row) => (
          <tr>
            {routes.map((route, side) => (
              <HopCell
                route={route}
                index={row.indexes[side]}
                mark={row.changed ? ["left", "joined"][side] : undefined}
                hrefOf={hrefOf}
              />
            ))}
          </tr>
        ))}
        <tr>
          {routes.map((route) => (
            <td class={broken(route) ? "bad" : "faint"}>{ending(route)}</td>
          ))}
        </tr>
      </tbody>
    </table>
  );
}

/** The hops that gave way and those that replaced them, on one line. */
export function Swap({ left, joined }: { left: string[]; joined: string[] }) {
  const few = (hops: string[]) => hops.slice(0, 3).join(" ") + (hops.length > 3 ? ` +${hops.length - 3}` : "") || "∅";
  return (
    <span class="swap" title={`${left.join(" ")} → ${joined.join(" ")}`}>
      <del>{few(left)}</del> → <ins>{few(joined)}</ins>
    </span>
  );
}
