// Routes hop by hop: one alone, or two side by side.
import { asName, broken, ending, words } from "../format";
import { Evidence, type Route, type Zone } from "../messages";
import { Maybe } from "./ui";

type HrefOf = (address: string) => string;

function HopCells({ route, index, mark, hrefOf }: { route: Route; index?: number; mark?: string; hrefOf?: HrefOf }) {
  if (index === undefined) return <td colSpan={5} class="first" />;
  const [address, hop] = [route.hops[index]!, route.details[index]];
  const notes = [
    hop?.name,
    hop?.mplsLabels.length && `MPLS ${hop.mplsLabels.join(", ")}`,
    hop?.others.length && `also ${hop.others.join(", ")}`,
  ];
  const evidence = hop?.evidence ? words(Evidence[hop.evidence]) : "";
  return (
    <>
      <td class={`num faint first ${mark ?? ""}`}>{index + 1}</td>
      <td class={`wrap ${mark ?? ""}`}>
        <Maybe href={address === "*" ? undefined : hrefOf?.(address)}>
          <code>{address}</code>
        </Maybe>{" "}
        {notes.filter(Boolean).join(" · ")}
      </td>
      <td class={`faint ${mark ?? ""}`}>{asName(hop?.asn)}</td>
      <td class={`num ${mark ?? ""}`}>{hop?.rttMs ? `${hop.rttMs.toFixed(1)} ms` : ""}</td>
      <td class={mark}>{evidence && <span class={`evidence ${evidence}`}>{evidence}</span>}</td>
    </>
  );
}

interface Row {
  indexes: (number | undefined)[];
  changed: boolean;
}

/** Lines two routes up at the hops that they share. */
function align(before: Route, after: Route, zones: Zone[]): Row[] {
  const rows: Row[] = [];
  let [i, j] = [0, 0];
  const until = (oldEnd: number, newEnd: number, changed: boolean) => {
    while (i < oldEnd || j < newEnd)
      rows.push({ indexes: [i < oldEnd ? i++ : undefined, j < newEnd ? j++ : undefined], changed });
  };
  for (const z of zones) {
    until(z.oldOffset, z.newOffset, false);
    until(i + z.oldHops.length, j + z.newHops.length, true);
  }
  until(before.hops.length, after.hops.length, false);
  return rows;
}

export function Routes({ sides, zones, hrefOf }: { sides: [string, Route][]; zones?: Zone[]; hrefOf?: HrefOf }) {
  const routes = sides.map(([, route]) => route);
  const rows = routes[1]
    ? align(routes[0]!, routes[1], zones ?? [])
    : routes[0]!.hops.map((_, i) => ({ indexes: [i], changed: false }));
  return (
    <div class="scroll">
      <table class="routes">
        <thead>
          <tr>
            {sides.map(([heading]) => (
              <th colSpan={5} scope="colgroup" class="first">
                {heading}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((row) => (
            <tr>
              {routes.map((route, side) => (
                <HopCells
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
              <td colSpan={5} class={`first ${broken(route) ? "bad" : "faint"}`}>
                {ending(route)}
              </td>
            ))}
          </tr>
        </tbody>
      </table>
    </div>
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
