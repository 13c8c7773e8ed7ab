// A table of paths. It holds one page at a time, so it is as quick with millions as with ten.
import type { CallOptions } from "@connectrpc/connect";
import type { ComponentChildren } from "preact";
import { useMemo } from "preact/hooks";
import { api, type PathQuery } from "../api";
import { ago, broken, count, ending, notCurrent, number, stateName, whyStale } from "../format";
import { useLive } from "../live";
import type { CountPathsResponse, ListPathsResponse, Path, Route } from "../messages";
import { go, pathLink, varied, type Params } from "../router";
import { Await } from "./loading";
import { Swap, runsOut, swapped } from "./routes";
import { Badge, Empty, StateLabel, Table, type Column } from "./ui";

const pageSize = 25;
const largestPage = 10_000;

/** How long the page searches for rows, and waits for a count. Both leave an answer time to be renewed while it is current. */
const patience = 2500;
/** A count that took too long is not asked for again for so long. */
const countAgainAfter = 15_000;

export type Lister = (
  page: { pageSize: number; pageToken: string; routes: boolean },
  call: CallOptions,
) => Promise<ListPathsResponse>;

export async function* allPages(list: Lister, routes: boolean, call: CallOptions) {
  let pageToken = "";
  do {
    const page = await list({ pageSize: largestPage, pageToken, routes }, call);
    yield page;
    pageToken = page.nextPageToken;
  } while (pageToken);
}

/** Reads so many paths, or those that it finds by a deadline. A server may send a short page, or an empty one, before the last. */
async function read(list: Lister, paths: number, pageToken: string, routes: boolean, call: CallOptions, deadline = Infinity) {
  const ask = (size: number, pageToken: string) => list({ pageSize: Math.min(size, largestPage), pageToken, routes }, call);
  const page = await ask(paths, pageToken);
  while (page.paths.length < paths && page.nextPageToken && performance.now() < deadline) {
    const more = await ask(paths - page.paths.length, page.nextPageToken);
    page.paths.push(...more.paths);
    page.nextPageToken = more.nextPageToken;
  }
  return page;
}

/** Reads a page to show. A server may give a token with the last page too, so it looks beyond. */
async function readPage(list: Lister, pageToken: string, call: CallOptions) {
  const page = await read(list, pageSize, pageToken, true, call, performance.now() + patience);
  if (page.nextPageToken && page.paths.length === pageSize) {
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
  if (runsOut(oldRoute, newRoute)) return <span class="faint">not known after hop {newRoute.hops.length}</span>;
  return (
    <>
      <Swap {...swapped(oldRoute, newRoute)} /> {broken(newRoute) && <Badge tone="bad">{ending(newRoute)}</Badge>}
    </>
  );
}

const keyOf = (p: Path) => [p.vantagePoint, p.destination];

/** Only a list of the paths that are not back says this. */
const whereNow: Column<Path> = {
  head: "Now",
  cell: (p) =>
    p.current ? "on another route" : <span class="warn">not known: {whyStale[p.staleness] || "it has yet to be traced"}</span>,
  class: "wrap",
};

/** Paths with what an event did to them. */
export function Moves({ page, from }: { page: ListPathsResponse; from?: Params }) {
  const evidence = (r: Route) => (r.predicted ? "predicted" : "measured");
  return (
    <Table
      rows={page.paths}
      keyOf={keyOf}
      columns={[
        ...ends(() => from),
        { head: "State", cell: (p) => (p.state ? <StateLabel state={stateName(p.state)} /> : "in no event"), plain: true },
        ...(page.paths.some((p) => p.current !== undefined) ? [whereNow] : []),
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
          cell: (p) => (p.current ? "yes" : <span class="warn">no: {notCurrent(p)}</span>),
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
  /** Called before a page is turned. It returns true if it has changed the question instead. */
  renew?: () => boolean;
  /** What the address must name while it holds a page's token, since the token stays with that. */
  pinned?: Params;
}

type Counter = (call: CallOptions) => Promise<Partial<Pick<CountPathsResponse, "asOf" | "paths">>>;

const byListing =
  (list: Lister): Counter =>
  async (call) => {
    let [asOf, paths] = [undefined as ListPathsResponse["asOf"], 0];
    for await (const page of allPages(list, false, call)) [asOf, paths] = [asOf ?? page.asOf, paths + page.paths.length];
    return { asOf, paths };
  };

/** Some counts mean reading millions of paths. The rows then do without. */
function useTotal(id: string, counter: Counter) {
  const next = useMemo(() => ({ at: 0 }), [id]);
  return useLive(id, 4000, async (call): ReturnType<Counter> => {
    if (performance.now() < next.at) return {};
    const late = AbortSignal.timeout(patience);
    return counter({ signal: AbortSignal.any([call.signal!, late]) }).catch(() => {
      if (late.aborted) next.at = performance.now() + countAgainAfter;
      return {};
    });
  }).data?.paths;
}

/** The address holds the number of rows before the page, and the page's token. */
export function PagedPaths({
  id,
  params,
  name,
  show,
  renew,
  pinned,
  list,
  counter,
}: Paging & { list: Lister; counter?: Counter }) {
  const total = useTotal(id, counter ?? byListing(list));
  const [, before = "0", token = ""] = /^(\d+)\.(.+)$/s.exec(params[name] ?? "") ?? [];
  const skipped = Number(before);
  const live = useLive(id + token, 3000, (call) => readPage(list, token, call));
  const turnTo = (rows: number, token: string) =>
    go(varied({ ...(token && pinned), [name]: token && `${rows}.${token}`, show: name }));
  // Tokens lead only forwards, so the way back is counted out from the first row.
  const back = async (rows: number) => turnTo(rows, rows > 0 ? (await read(list, rows, "", false, {})).nextPageToken : "");
  const turn = (label: string, possible: string | undefined, act: () => void) => (
    <button type="button" aria-disabled={!possible} onClick={() => renew?.() || (possible && act())}>
      {label}
    </button>
  );
  const [shown, next] = [live.data?.paths.length, live.data?.nextPageToken];
  const range = shown && (token || next) ? `${number(skipped + 1)} to ${number(skipped + shown)}` : "";
  const none = next
    ? "None of the paths searched so far matches. Next searches on."
    : `No ${skipped ? "further " : ""}path matches.`;
  // The count is asked for apart from the rows, and may be of another moment.
  const whole = !token && !next ? shown : total !== undefined && total >= skipped + (shown ?? 0) ? total : undefined;
  return (
    <>
      <div class={token || next ? "paged" : ""}>
        <Await live={live} show={(page) => (page.paths.length ? show(page) : <Empty>{none}</Empty>)} />
      </div>
      <p class="pager">
        <span class="faint">{[range, whole !== undefined && count(whole, "path")].filter(Boolean).join(" of ")}</span>
        {turn("First", token, () => turnTo(0, ""))}
        {turn("Previous", token, () => back(skipped - pageSize).catch(() => turnTo(0, "")))}
        {turn("Next", next, () => turnTo(skipped + shown!, next!))}
      </p>
    </>
  );
}

/** The paths that a query picks. Working out the query may itself take a call. */
export function PathTable({ query, ...paging }: Paging & { query: (call: CallOptions) => PathQuery | Promise<PathQuery> }) {
  const counter: Counter = async (call) => api.countPaths(await query(call), call);
  const list: Lister = async (page, call) => api.listPaths({ ...(await query(call)), ...page }, call);
  return <PagedPaths {...paging} list={list} counter={counter} />;
}
