import { Code, type CallOptions } from "@connectrpc/connect";
import { api, type Filter } from "../api";
import { canonical, filterOf, isAddress, refuseSeveral, vantageText } from "../filter";
import { ago, count, millis, movedStates, number, period, roundsHit } from "../format";
import { useLive } from "../live";
import type { Event, ListEventsResponse, ListPathsResponse, Path, Suspect } from "../messages";
import { EventTable, lastHit } from "../parts/eventlist";
import { roundOf } from "../parts/eventpaths";
import { Await, Failure } from "../parts/loading";
import { Namesake } from "../parts/namesake";
import { Latest, PathTable } from "../parts/paths";
import { Badge, Card, Empty, Table } from "../parts/ui";
import { pathLink, searchLink, varied, type Params } from "../router";
import { VantagePointTable } from "./cluster";

const eventsShown = 20;
const portsShown = 1000;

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
        <Empty>Search by address, prefix, AS, label (customer=acme), vantage point or router.</Empty>
      ) : filter.vantagePoint ? (
        <ByName name={filter.vantagePoint} params={params} />
      ) : (
        <>
          <Matching q={q} filter={filter} params={params} way="to" />
          {filter.asn && <Suspected id={q} test={(s) => s.asn === filter.asn} />}
          {isAddress(q) && <Suspected id={q} test={(s) => canonical(s.address) === canonical(q)} />}
          {isAddress(q) && <Through hop={q} params={params} />}
        </>
      )}
    </>
  );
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
}

/** Lists a page of events. With their effects, a server may send a short one before the last. */
async function listHits(filter: Filter, pageToken: string, call: CallOptions) {
  await refuseSeveral(filter, call);
  const list = await api.listEvents({ filter, effects: true, pageSize: eventsShown, pageToken }, call);
  while (!list.events.length && list.nextPageToken) {
    const more = await api.listEvents({ filter, effects: true, pageSize: eventsShown, pageToken: list.nextPageToken }, call);
    Object.assign(list, { events: more.events, nextPageToken: more.nextPageToken, coverage: more.coverage ?? list.coverage });
  }
  return list;
}

function Matching({ params, ...search }: Search & { params: Params }) {
  const { q, filter, way } = search;
  const live = useLive(q + params.events, 4000, (call) => listHits(filter, params.events ?? "", call));
  const { events = [], nextPageToken, asOf, coverage } = live.data ?? {};
  const page = (label: string, events: string) => <a href={varied({ events, show: "" })}>{label}</a>;
  return (
    <>
      <Await live={live} show={(list) => !params.events && <Verdict {...search} list={list} />} />
      {(events.length > 0 || params.events) && (
        <Card
          title={`Events that moved paths ${way} it`}
          note={
            <>
              Only the paths that match are counted.{" "}
              {nextPageToken && <>The list goes on: {page("Older events", nextPageToken)}.</>}{" "}
              {params.events && page("Newest events", "")}
            </>
          }
        >
          <EventTable events={events} asOf={asOf} only={filter.vantagePoint ? vantageText(q) : q} />
        </Card>
      )}
      {coverage?.paths !== 0 && live.error?.code !== Code.InvalidArgument && (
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

/** A plain yes or no, with the times, or with what the no is worth. */
function Verdict({ q, way, list: { events, nextPageToken, coverage: c, asOf } }: Search & { list: ListEventsResponse }) {
  const hits = events.flatMap((event) => roundsHit(event).map((round) => ({ event, round })));
  const last = hits.toSorted((a, b) => millis(a.round.beganAt) - millis(b.round.beganAt));
  const latest = last.findLast((hit) => !hit.round.closedAt) ?? last.at(-1);
  if (latest) {
    const { event, round } = latest;
    const lost = event.effect?.round === round.number && event.effect.unreachable;
    return (
      <p class={`banner verdict ${round.closedAt ? "warn" : "bad"}`}>
        <b>{round.closedAt ? "Yes, earlier." : "Yes, now."}</b> Event {String(event.id)} moved {count(round.paths ?? 0, "path")}{" "}
        {way} {q}
        {lost ? ` and cut off ${event.effect!.sampled < event.effect!.paths ? "about " : ""}${number(lost)}` : ""},{" "}
        {round.closedAt && "from "}
        {period(round)} UTC.{" "}
        {(hits.length > 1 || nextPageToken) &&
          `It has been hit ${nextPageToken ? "at least " : ""}${count(hits.length, "time")}.`}
      </p>
    );
  }
  if (!c?.paths) {
    return (
      <p class="banner verdict plain">
        <b>Not tracked.</b> No path leads {way} {q}.{" "}
        {c?.nearest && (
          <>
            Its network is watched through <a href={searchLink(c.nearest)}>{c.nearest}</a>.
          </>
        )}
      </p>
    );
  }
  return (
    <p class="banner verdict good">
      <b>No.</b> No event has moved a path {way} {q}. Of its {count(c.paths, "path")}, {number(c.checkedLastMinute)} were checked
      in the last minute, {number(c.checkedLastHour)} in the last hour and {number(c.checkedLastDay)} in the last day. Oldest
      check: {ago(c.oldestCheck, asOf)}.
    </p>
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
    return { asOf: page.asOf, moved: await Promise.all(lists) };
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

/** How many of the newest incidents are looked through for a suspect. */
const recent = 1000;

function Suspected({ id, test }: { id: string; test: (s: Suspect) => boolean }) {
  const live = useLive(id, 4000, (call) => api.listEvents({ pageSize: recent, noBackground: true }, call));
  const { data } = live;
  const events = data?.events.filter((e) => [...e.suspects, ...(e.cause?.ends ?? [])].some(test));
  return events?.length ? (
    <Card
      title="Events in which it is a suspect"
      note={data?.nextPageToken && `Only the newest ${number(recent)} incidents were looked through.`}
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
  const inventory = useLive(name, 4000, (call) => api.listInventory({ search: name, limit: portsShown + 1 }, call));
  const ports = inventory.data?.interfaces.slice(0, portsShown) ?? [];
  const cut = (inventory.data?.interfaces.length ?? 0) > portsShown;
  const like = (all.data?.vantagePoints ?? []).filter((vp) => vp.name.toLowerCase().includes(name.toLowerCase()));
  const exact = like.filter((vp) => vp.name === name);
  return (
    <>
      {exact.length > 0 && <Matching q={name} filter={{ vantagePoint: name }} params={params} way="from" />}
      {like.length > 0 && (
        <Card title="Vantage points">
          <VantagePointTable rows={exact.length ? exact : like} asOf={all.data?.asOf} />
        </Card>
      )}
      {ports.length > 0 && (
        <Card
          title="Inventory"
          note={cut && `Only the first ${number(portsShown)} interfaces are shown and looked for in events.`}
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
      {ports.length > 0 && <Suspected id={name} test={(s) => ports.some((p) => p.address === s.address)} />}
      {ports.some((p) => p.router === name) && <Through hop={name} params={params} />}
      {like.length + ports.length === 0 ? (
        <Await
          live={all}
          show={() => <Await live={inventory} show={() => <Empty>No vantage point or router has such a name.</Empty>} />}
        />
      ) : (
        <>
          <Failure live={all} />
          <Failure live={inventory} />
        </>
      )}
    </>
  );
}
