import { Code, ConnectError, type CallOptions } from "@connectrpc/connect";
import { api, type Filter } from "../api";
import {
  canonical,
  filterOf,
  findNamed,
  hopNamed,
  isAddress,
  isNumber,
  labelText,
  mostPorts,
  picksAny,
  readFilter,
  vantageText,
} from "../filter";
import { movedStates, number } from "../format";
import { useLive, type Live } from "../live";
import type { Event, ListEventsResponse, ListPathsResponse, Path } from "../messages";
import { Fate } from "../messages";
import { EventTable, lastHit } from "../parts/eventlist";
import { roundOf } from "../parts/eventpaths";
import { Await, Failure } from "../parts/loading";
import { Namesake } from "../parts/namesake";
import { Latest, PathTable } from "../parts/paths";
import { Badge, Card, Empty, Table } from "../parts/ui";
import { Verdict, type OnTheWay } from "../parts/verdict";
import { Gaps } from "../parts/watched";
import { holds } from "../prefix";
import { pathLink, searchLink, varied, type Params } from "../router";
import { VantagePointTable } from "./cluster";

const eventsShown = 20;
/** Up to so many paths have their histories searched, if no event has moved them. */
const historiesRead = 2000;

export function SearchView({ params }: { params: Params }) {
  const q = params.q ?? "";
  const filter = filterOf(q);
  return (
    <>
      <h1>
        <span class="faint">Search</span> {q}
      </h1>
      <Namesake text={q} hrefOf={searchLink} />
      {!q ? (
        <Empty>Search by address, prefix, AS, label (acme, or customer=acme), vantage point, router or port.</Empty>
      ) : filter.vantagePoint ? (
        <ByName name={filter.vantagePoint} params={params} />
      ) : (filter.asn && !isNumber(q)) || filter.prefix ? (
        <EndOrOnTheWay q={q} filter={filter} params={params} />
      ) : (
        <ByLabel q={q} params={params} />
      )}
    </>
  );
}

/** A number may be an AS or a label's value. */
function ByLabel({ q, params }: { q: string; params: Params }) {
  const live = useLive(q, 4000, async (call) => ({ asOf: undefined, filter: await readFilter(q, call) }));
  const show = ({ filter }: { filter: Filter }) =>
    filter.asn ? (
      <EndOrOnTheWay q={q} filter={filter} params={params} />
    ) : (
      <Matching q={q} filter={filter} params={params} way={filter.vantagePointLabels ? "from" : "to"} />
    );
  return <Await live={live} show={show} />;
}

/** An address, a prefix or an AS may be where paths end, or lie on their way, or both. */
function EndOrOnTheWay({ q, filter, params }: { q: string; filter: Filter; params: Params }) {
  const address = [q.replace(q.includes(":") ? /\/128$/ : /\/32$/, "")].find(isAddress);
  const live = useLive(q, 4000, async (call) => {
    // A private address is refused as a hop, which the table of paths through it explains.
    const through = address ? await api.countPaths({ through: address }, call).catch(unlessRefused) : undefined;
    const found = await listSuspected({ hop: filter.prefix, through: through && address, asn: filter.asn }, call);
    return { ...found, crossing: through?.paths ?? 0 };
  });
  return (
    <>
      {filter.prefix && <Excluded prefix={filter.prefix} />}
      {filter.prefix && <StandIn prefix={filter.prefix} />}
      <Matching q={q} filter={filter} params={params} way="to" onTheWay={live} />
      <Suspected live={live} />
      {address && <Through hop={address} params={params} />}
    </>
  );
}

function Excluded({ prefix }: { prefix: string }) {
  const { data } = useLive("exclusions", 6000, (call) => api.listExclusions({}, call));
  const by = data?.prefixes.find((outer) => holds(outer, prefix));
  return by ? (
    <p class="banner warn">
      {prefix} gets no probe, since <code>{by}</code> is excluded. Nothing that happens there can be seen.
    </p>
  ) : null;
}

/** Says which address is probed for the one that was asked about, if that is another. */
function StandIn({ prefix }: { prefix: string }) {
  const { data } = useLive(prefix, 4000, (call) => api.listDestinations({ filter: { prefix }, pageSize: 2 }, call));
  const [only, second] = data?.destinations ?? [];
  return only?.prefix && !second && only.address !== canonical(prefix.split("/")[0]!) ? (
    <p class="banner info">
      {only.prefix} is probed at <code>{only.address}</code>.
    </p>
  ) : null;
}

function unlessRefused(thrown: unknown): undefined {
  if (![Code.InvalidArgument, Code.NotFound].includes(ConnectError.from(thrown).code)) throw thrown;
}

function Through({ hop, params }: { hop: string; params: Params }) {
  return (
    <Card id="through" title="Paths through it">
      <PathTable
        id={hop}
        name="through"
        query={() => ({ through: hop })}
        params={params}
        show={(page) => <Latest page={page} />}
      />
    </Card>
  );
}

interface Search {
  q: string;
  filter: Filter;
  way: "to" | "from";
  /** The text that picks the same paths in an event, if that is not q. */
  only?: string;
  onTheWay?: Live<OnTheWay>;
}

/** Lists a page of events. With their effects, a server may send a short one before the last. */
async function listHits(filter: Filter, pageToken: string, call: CallOptions) {
  const req = { filter, effects: true, coverage: true, orAtAsn: !!filter.asn, pageSize: eventsShown };
  const list = await api.listEvents({ ...req, pageToken }, call);
  while (!list.events.length && list.nextPageToken) {
    const more = await api.listEvents({ ...req, pageToken: list.nextPageToken }, call);
    Object.assign(list, { events: more.events, nextPageToken: more.nextPageToken, coverage: more.coverage ?? list.coverage });
  }
  const few = !!list.coverage?.paths && list.coverage.paths <= historiesRead;
  return { ...list, change: !list.events.length && few ? await anyChange(filter, call) : undefined };
}

/** A change of too few paths makes no event. */
async function anyChange(filter: Filter, call: CallOptions) {
  let pageToken = "";
  do {
    const page = await api.listChanges({ filter, pageToken, pageSize: 100 }, call);
    const change = page.changes.findLast((c) => c.zones.length && c.fate === Fate.NOT_SPREADING);
    if (change) return change;
    pageToken = page.nextPageToken;
  } while (pageToken);
}

function Matching({ q, filter, way, only = q, onTheWay, params }: Search & { params: Params }) {
  const live = useLive(q + params.events, 4000, (call) => listHits(filter, params.events ?? "", call));
  const { events = [], nextPageToken, asOf, coverage, change } = live.data ?? {};
  const verdict = (list: ListEventsResponse) =>
    onTheWay && !list.events.length ? (
      <Await live={onTheWay} show={(found) => <Verdict q={q} way={way} list={list} onTheWay={found} change={change} />} />
    ) : (
      <Verdict q={q} way={way} list={list} change={change} />
    );
  const page = (label: string, events: string) => <a href={varied({ events, show: "" })}>{label}</a>;
  return (
    <>
      <Await live={live} show={(list) => !params.events && verdict(list)} />
      {coverage?.paths !== 0 && !!live.data?.watched?.paths && <Gaps watched={live.data.watched} open={!events.length} />}
      {(events.length > 0 || params.events) && (
        <Card
          title={`Events that moved paths ${way} it${events.some((e) => e.atAsn) ? ", or at it" : ""}`}
          note={
            <>
              Only the paths that match are counted.{" "}
              {nextPageToken && <>The list goes on: {page("Older events", nextPageToken)}.</>}{" "}
              {params.events && page("Newest events", "")}
            </>
          }
        >
          <EventTable events={events} asOf={asOf} only={only} />
        </Card>
      )}
      {coverage?.paths !== 0 && live.data?.watched?.paths !== 0n && live.error?.code !== Code.InvalidArgument && (
        <Card
          id="paths"
          title={`Paths ${way} it`}
          note={events.length > 0 && "A path is marked with the events above whose last round to hit it moved that path."}
        >
          <PathTable
            id={q}
            name="paths"
            query={() => ({ filter })}
            params={params}
            show={(page) => <Marked page={page} events={events} />}
          />
        </Card>
      )}
    </>
  );
}

/** A page of paths, each with those of the events that moved it. */
function Marked({ page, events }: { page: ListPathsResponse; events: Event[] }) {
  const only = page.paths.map(({ vantagePoint, destination }) => ({ vantagePoint, destination }));
  const asked = events.map((e) => ({ event: String(e.id), ...lastHit(e) }));
  const { data } = useLive(JSON.stringify([only, asked]), 4000, async (call) => {
    const lists = asked.map((from) =>
      api.listPaths({ eventId: BigInt(from.event), round: roundOf(from), only, states: movedStates }, call),
    );
    const moved = await Promise.all(lists);
    return { asOf: moved[0]?.asOf, moved };
  });
  const movers = (p: Path) =>
    asked.filter((_, i) =>
      data?.moved[i]?.paths.some((m) => m.vantagePoint === p.vantagePoint && m.destination === p.destination),
    );
  const marks = (p: Path) =>
    movers(p).map((from) => (
      <a href={pathLink(p.vantagePoint, p.destination, from)}>
        <Badge tone="warn">moved in event {from.event}</Badge>
      </a>
    ));
  const column = { head: "Moved", cell: (p: Path) => <span class="badges">{marks(p)}</span>, plain: true };
  return <Latest page={page} further={events.length ? [column] : []} from={(p) => movers(p)[0]} />;
}

/** How many events at a place are listed. */
const recent = 1000;

/** How many of the newest incidents are sampled for paths that cross a hop, and how many paths of each. */
const [sampledEvents, sampledPaths] = [10, 200];

/** An event names few suspects, so its paths are asked too whether they cross an address or an AS. */
async function listSuspected({ hop, through, asn }: { hop?: string; through?: string; asn?: number }, call: CallOptions) {
  const [placed, newest] = await Promise.all([
    hop ? api.listEvents({ hop, pageSize: recent }, call).catch(unlessRefused) : undefined,
    api.listEvents({ pageSize: sampledEvents, noBackground: true }, call),
  ]);
  const inAS = (p: Path) => [p.oldRoute, p.newRoute].some((r) => r?.details.some((hop) => hop.asn === asn));
  const crosses = async ({ id, tally }: Event) => {
    const req = { eventId: id, states: movedStates, oneIn: Math.ceil((tally?.reported ?? 0) / sampledPaths) };
    const ask = asn ? { routes: true, details: true, pageSize: 2 * sampledPaths } : through && { through, pageSize: 1 };
    const page = ask ? await api.listPaths({ ...req, ...ask }, call).catch(unlessRefused) : undefined;
    return page?.paths.some((p) => !asn || inAS(p));
  };
  const suspectIn = placed?.events ?? [];
  const others = newest.events.filter((e) => !suspectIn.some(({ id }) => id === e.id));
  const crossed = await Promise.all(others.map(crosses));
  const events = [...suspectIn, ...others.filter((_, i) => crossed[i])].sort((a, b) => Number(b.id - a.id));
  return { asOf: newest.asOf, cut: !!placed?.nextPageToken, events };
}

function SuspectedPorts({ hop }: { hop: string }) {
  return <Suspected live={useLive(hop, 4000, (call) => listSuspected({ hop, through: hop }, call))} />;
}

function Suspected({ live }: { live: Live<Awaited<ReturnType<typeof listSuspected>>> }) {
  const { data } = live;
  const events = data?.events;
  return events?.length ? (
    <Card
      title="Events in which it is a suspect, or whose paths cross it"
      note={`Paths are a sample of the newest ${sampledEvents} incidents.${data?.cut ? " It may be a suspect in older events too." : ""}`}
    >
      <div class="capped">
        <EventTable events={events} asOf={data?.asOf} />
      </div>
    </Card>
  ) : (
    <Failure live={live} />
  );
}

function ByName({ name, params }: { name: string; params: Params }) {
  const all = useLive("vantage points", 4000, (call) => api.listVantagePoints({}, call));
  const inventory = useLive(name, 4000, (call) => api.listInventory({ search: name, limit: mostPorts + 1 }, call));
  const ports = inventory.data?.interfaces.slice(0, mostPorts) ?? [];
  const cut = (inventory.data?.interfaces.length ?? 0) > mostPorts;
  const like = (all.data?.vantagePoints ?? []).filter((vp) => vp.name.toLowerCase().includes(name.toLowerCase()));
  const [exact, hop, label] = [findNamed(like, name), hopNamed(ports, name), filterOf(labelText(name))];
  const labelled = useLive(name, 4000, async (call) => ({ asOf: undefined, any: await picksAny(label, call) }));
  const isLabel = !!labelled.data?.any;
  return (
    <>
      {exact && (
        <Matching
          q={exact.name}
          only={vantageText(exact.name)}
          filter={{ vantagePoint: exact.name }}
          params={params}
          way="from"
        />
      )}
      {isLabel &&
        all.data &&
        (exact ? (
          <p class="banner info">
            {name} is also a label's value. <a href={searchLink(labelText(name))}>Search for that</a>
          </p>
        ) : (
          <Matching q={name} only={labelText(name)} filter={label} params={params} way="to" />
        ))}
      {like.length > 0 && (
        <Card title="Vantage points">
          <VantagePointTable rows={exact ? [exact] : like} asOf={all.data?.asOf} />
        </Card>
      )}
      {ports.length > 0 && (
        <Card
          title="Inventory"
          note={`${cut ? `Only the first ${number(mostPorts)} interfaces are shown. ` : ""}${hop ? "" : "For events, name a whole router or port."}`}
        >
          <Table
            rows={ports}
            keyOf={(p) => p.address}
            columns={[
              {
                head: "Address",
                cell: (p) => (
                  <a href={searchLink(p.address)}>
                    <code>{p.address}</code>
                  </a>
                ),
              },
              { head: "Router", cell: (p) => p.router },
              { head: "Interface", cell: (p) => p.name },
              { head: "Site", cell: (p) => p.site, class: "fill" },
            ]}
          />
        </Card>
      )}
      {hop && <SuspectedPorts hop={hop} />}
      {hop && <Through hop={hop} params={params} />}
      {like.length + ports.length === 0 && !isLabel ? (
        <Await
          live={all}
          show={() => (
            <Await
              live={inventory}
              show={() => (
                <Await
                  live={labelled}
                  show={() => <Empty>No vantage point or router has such a name, and no label such a value.</Empty>}
                />
              )}
            />
          )}
        />
      ) : (
        <>
          <Failure live={all} />
          <Failure live={inventory} />
          <Failure live={labelled} />
        </>
      )}
    </>
  );
}
