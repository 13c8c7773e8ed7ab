// A table of paths. It holds one page at a time, so it is as quick with millions as with ten.
import type { CallOptions } from "@connectrpc/connect";
import { api, type PathQuery } from "../api";
import { ago, broken, count, ending, stateName, whyStale } from "../format";
import { useLive } from "../live";
import type { ListPathsResponse, Path } from "../messages";
import { go, pathLink, varied, type Params } from "../router";
import { Await } from "./loading";
import { Swap } from "./routes";
import { Badge, Empty, StateLabel, Table, type Column } from "./ui";

const pageSize = 25;

type Lister = (page: { pageSize: number; pageToken: string }, call: CallOptions) => Promise<ListPathsResponse>;

/** A server may send a short page, or an empty one, before the last. */
async function fullPage(list: Lister, pageToken: string, call: CallOptions) {
  const page = await list({ pageSize, pageToken }, call);
  while (page.paths.length < pageSize && page.nextPageToken) {
    const more = await list({ pageSize: pageSize - page.paths.length, pageToken: page.nextPageToken }, call);
    page.paths.push(...more.paths);
    page.nextPageToken = more.nextPageToken;
  }
  return page;
}

const ends: Column<Path>[] = [
  { head: "Vantage point", cell: (p) => p.vantagePoint },
  {
    head: "Destination",
    cell: (p) => (
      <a href={pathLink(p.vantagePoint, p.destination)}>
        <code>{p.destination}</code>
      </a>
    ),
  },
];

function Move({ path: { oldRoute, newRoute } }: { path: Path }) {
  if (!oldRoute || !newRoute) return null;
  const only = (a: string[], b: string[]) => a.filter((hop) => hop !== "*" && !b.includes(hop));
  return (
    <>
      <Swap left={only(oldRoute.hops, newRoute.hops)} joined={only(newRoute.hops, oldRoute.hops)} />{" "}
      {broken(newRoute) && <Badge tone="bad">{ending(newRoute)}</Badge>}
    </>
  );
}

const moves: Column<Path>[] = [
  ...ends,
  { head: "State", cell: (p) => <StateLabel state={stateName(p.state)} /> },
  {
    head: "New route",
    cell: ({ newRoute: r }) =>
      r && <span class={`evidence ${r.predicted ? "predicted" : "measured"}`}>{r.predicted ? "predicted" : "measured"}</span>,
  },
  { head: "Hops left → hops joined", cell: (p) => <Move path={p} />, class: "fill" },
];

const latest = (page: ListPathsResponse): Column<Path>[] => [
  ...ends,
  { head: "Hops", cell: (p) => p.route?.hops.length, class: "num" },
  { head: "Route", cell: (p) => p.route && <span class={broken(p.route) ? "bad" : ""}>{ending(p.route)}</span> },
  { head: "Checked", cell: (p) => ago(p.checkedAt, page.asOf) },
  { head: "Current", cell: (p) => (p.current ? "yes" : <span class="warn">no: {whyStale[p.staleness]}</span>), class: "fill" },
];

// Tokens lead only forwards, so the way back is remembered for as long as the page stays loaded.
const previous = new Map<string, string>();

/** The page's token is kept in the address, under the name param. */
export function PagedPaths(props: { id: string; list: Lister; params: Params; param?: string; total?: number; moved: boolean }) {
  const param = props.param ?? "page";
  const token = props.params[param] ?? "";
  const live = useLive(props.id + token, 3000, (call) => fullPage(props.list, token, call));
  const [next, back] = [live.data?.nextPageToken, previous.get(props.id + token)];
  const turn = (label: string, to: string | undefined, remember?: boolean) => (
    <button
      type="button"
      aria-disabled={to === undefined}
      onClick={() => {
        if (to === undefined) return;
        if (remember) previous.set(props.id + to, token);
        go(varied({ [param]: to }));
      }}
    >
      {label}
    </button>
  );
  return (
    <>
      <div class={token || next ? "paged" : ""}>
        <Await
          live={live}
          show={(page) =>
            page.paths.length ? (
              <Table
                rows={page.paths}
                columns={props.moved ? moves : latest(page)}
                keyOf={(p) => [p.vantagePoint, p.destination]}
              />
            ) : (
              <Empty>No path matches.</Empty>
            )
          }
        />
      </div>
      <p class="pager">
        <span class="faint">{props.total !== undefined && count(props.total, "path")}</span>
        {turn("First", token ? "" : undefined)}
        {turn("Previous", back)}
        {turn("Next", next || undefined, true)}
      </p>
    </>
  );
}

export function PathTable({ query, params, param }: { query: PathQuery; params: Params; param?: string }) {
  const id = JSON.stringify({ ...query, eventId: String(query.eventId) });
  const total = useLive(id, 4000, (call) => api.countPaths(query, call));
  const list: Lister = (page, call) => api.listPaths({ ...query, ...page, routes: true }, call);
  return <PagedPaths {...{ id, list, params, param }} total={total.data?.paths} moved={!!query.eventId} />;
}
