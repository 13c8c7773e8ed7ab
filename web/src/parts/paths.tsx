// A table of paths. It holds one page at a time, so it is as quick with millions as with ten.
import type { CallOptions } from "@connectrpc/connect";
import type { ComponentChildren } from "preact";
import { api, type PathQuery } from "../api";
import { ago, broken, count, ending, number, stateName, whyStale } from "../format";
import { useLive } from "../live";
import type { ListPathsResponse, Path, Route } from "../messages";
import { go, pathLink, varied, type Params } from "../router";
import { Await } from "./loading";
import { Swap, swapped } from "./routes";
import { Badge, Empty, StateLabel, Table, type Column } from "./ui";

const pageSize = 25;
const largestPage = 10_000;

type Lister = (page: { pageSize: number; pageToken: string; routes: boolean }, call: CallOptions) => Promise<ListPathsResponse>;

/** Reads so many paths. A server may send a short page, or an empty one, before the last. */
async function read(list: Lister, paths: number, pageToken: string, routes: boolean, call: CallOptions) {
  const ask = (size: number, pageToken: string) => list({ pageSize: Math.min(size, largestPage), pageToken, routes }, call);
  const page = await ask(paths, pageToken);
  while (page.paths.length < paths && page.nextPageToken) {
    const more = await ask(paths - page.paths.length, page.nextPageToken);
    page.paths.push(...more.paths);
    page.nextPageToken = more.nextPageToken;
  }
  return page;
}

/** Reads a page to show. A server may give a token with the last page too, so it looks beyond. */
async function readPage(list: Lister, pageToken: string, call: CallOptions) {
  const page = await read(list, pageSize, pageToken, true, call);
  if (page.nextPageToken) {
    const beyond = await list({ pageSize: 1, pageToken: page.nextPageToken, routes: false }, call);
    if (!beyond.paths.length) page.nextPageToken = beyond.nextPageToken;
  }
  return page;
}

/** The params say from which event and round a path is opened. */
const ends = (from?: (p: Path) => Params | undefined): Column<Path>[] => [
  { head: "Vantage point", cell: (p) => p.vantagePoint, plain: true },
  {
    head: "Destination",
    cell: (p) => (
      <a href={pathLink(p.vantagePoint, p.destination, from?.(p))}>
        <code>{p.destination}</code>
      </a>
    ),
    plain: true,
  },
];

function Move({ path: { oldRoute, newRoute } }: { path: Path }) {
  if (!oldRoute || !newRoute) return null;
  return (
    <>
      <Swap {...swapped(oldRoute, newRoute)} /> {broken(newRoute) && <Badge tone="bad">{ending(newRoute)}</Badge>}
    </>
  );
}

const keyOf = (p: Path) => [p.vantagePoint, p.destination];

/** Paths with what an event did to them. */
export function Moves({ page, from }: { page: ListPathsResponse; from?: Params }) {
  const evidence = (r: Route) => (r.predicted ? "predicted" : "measured");
  return (
    <Table
      rows={page.paths}
      keyOf={keyOf}
      columns={[
        ...ends(() => from),
        { head: "State", cell: (p) => <StateLabel state={stateName(p.state)} />, plain: true },
        { head: "New route", cell: ({ newRoute: r }) => r && <span class={`evidence ${evidence(r)}`}>{evidence(r)}</span> },
        { head: "Hops left → hops joined", cell: (p) => <Move path={p} />, class: "fill", plain: true },
      ]}
    />
  );
}

/** Paths as they are now. Any further columns come after their ends. */
export function Latest({
  page,
  further = [],
  from,
}: {
  page: ListPathsResponse;
  further?: Column<Path>[];
  from?: (p: Path) => Params | undefined;
}) {
  return (
    <Table
      rows={page.paths}
      keyOf={keyOf}
      columns={[
        ...ends(from),
        ...further,
        { head: "Hops", cell: (p) => p.route?.hops.length, class: "num" },
        {
          head: "Route",
          cell: (p) => p.route && <span class={broken(p.route) ? "bad" : ""}>{ending(p.route)}</span>,
          plain: true,
        },
        { head: "Checked", cell: (p) => ago(p.checkedAt, page.asOf) },
        {
          head: "Current",
          cell: (p) => (p.current ? "yes" : <span class="warn">no: {whyStale[p.staleness]}</span>),
          class: "fill",
        },
      ]}
    />
  );
}

interface Paging {
  /** It changes with the question. */
  id: string;
  params: Params;
  /** The id of the card that holds the table, and the name under which its page is kept in the address. */
  name: string;
  show: (page: ListPathsResponse) => ComponentChildren;
}

/** The address holds the number of rows before the page, and the page's token. */
export function PagedPaths({ id, params, name, show, list, total }: Paging & { list: Lister; total?: number }) {
  const [, before = "0", token = ""] = /^(\d+)\.(.+)$/s.exec(params[name] ?? "") ?? [];
  const skipped = Number(before);
  const live = useLive(id + token, 3000, (call) => readPage(list, token, call));
  const turnTo = (rows: number, token: string) => go(varied({ [name]: token && `${rows}.${token}`, show: name }));
  // Tokens lead only forwards, so the way back is counted out from the first row.
  const back = async (rows: number) => turnTo(rows, rows > 0 ? (await read(list, rows, "", false, {})).nextPageToken : "");
  const turn = (label: string, possible: string | undefined, act: () => void) => (
    <button type="button" aria-disabled={!possible} onClick={() => possible && act()}>
      {label}
    </button>
  );
  const [shown, next] = [live.data?.paths.length, live.data?.nextPageToken];
  const range = shown && (token || next) ? `${number(skipped + 1)} to ${number(skipped + shown)}` : "";
  // The count is asked for apart from the rows, and may be of another moment.
  const whole = !token && !next ? shown : total !== undefined && total >= skipped + (shown ?? 0) ? total : undefined;
  return (
    <>
      <div class={token || next ? "paged" : ""}>
        <Await
          live={live}
          show={(page) => (page.paths.length ? show(page) : <Empty>No {token && "further "}path matches.</Empty>)}
        />
      </div>
      <p class="pager">
        <span class="faint">{[range, whole !== undefined && count(whole, "path")].filter(Boolean).join(" of ")}</span>
        {turn("First", token, () => turnTo(0, ""))}
        {turn("Previous", token, () => back(skipped - pageSize).catch(() => turnTo(0, "")))}
        {turn("Next", next, () => turnTo(skipped + pageSize, next!))}
      </p>
    </>
  );
}

/** The paths that a query picks. Working out the query may itself take a call. */
export function PathTable({ query, ...paging }: Paging & { query: (call: CallOptions) => PathQuery | Promise<PathQuery> }) {
  const total = useLive(paging.id, 4000, async (call) => api.countPaths(await query(call), call));
  const list: Lister = async (page, call) => api.listPaths({ ...(await query(call)), ...page }, call);
  return <PagedPaths {...paging} list={list} total={total.data?.paths} />;
}
