import { timestampFromMs } from "@bufbuild/protobuf/wkt";
import type { CallOptions } from "@connectrpc/connect";
import { api } from "../api";
import { iso, millis, number, short, span } from "../format";
import { clusterNow, useLive } from "../live";
import { EventStatus, Side, type Event, type GetStatusResponse } from "../messages";
import { EventTable, Timeline } from "../parts/eventlist";
import { Await, Failure } from "../parts/loading";
import { Card, Choice, Empty, Stat } from "../parts/ui";
import { Gaps } from "../parts/watched";
import { go, link, varied, type Params } from "../router";

const minute = 60_000;
const ranges: Record<string, number> = { "5m": 5, "15m": 15, "1h": 60, "6h": 360, "24h": 1440, "7d": 10080, "30d": 43200 };
const sides = new Map([
  ["inside", [Side.INSIDE]],
  ["border", [Side.BORDER]],
  ["beyond", [Side.BEYOND]],
  ["unknown", [Side.UNKNOWN]],
]);
const pageSize = 200;
const large = 1000;

/** Working out what an event did takes the server a while, so it is asked only for the newest few. */
const effectsOf = 25;

function question(params: Params, length: number, until: number | undefined) {
  return {
    since: timestampFromMs((until ?? clusterNow()) - length),
    until: until ? timestampFromMs(until) : undefined,
    statuses: params.status === "open" ? [EventStatus.OPEN] : [],
    minPaths: Math.min(Math.max(0, parseInt(params.min ?? "") || 0), 2 ** 32 - 1),
    noBackground: !params.background,
    sides: sides.get(params.where ?? ""),
    noWatched: true,
    pageSize,
  };
}

/** Lists the newest events, and the large ones too, which a crowd of small ones must not push out of sight. */
async function listEvents(req: ReturnType<typeof question>, call: CallOptions) {
  const list = await api.listEvents(req, call);
  if (list.nextPageToken && req.minPaths < large) {
    list.events.push(...(await api.listEvents({ ...req, minPaths: large, pageToken: list.nextPageToken }, call)).events);
  }
  return list;
}

export function EventsView({ params, status }: { params: Params; status?: GetStatusResponse }) {
  const range = Object.hasOwn(ranges, params.range ?? "") ? params.range! : "15m";
  const [length, until] = [ranges[range]! * minute, Date.parse(params.until ?? "") || undefined];
  const live = useLive(JSON.stringify(params), 1000, (call) => listEvents(question(params, length, until), call));
  const effects = useLive(JSON.stringify(params), 3000, (call) =>
    api.listEvents({ ...question(params, length, until), effects: true, pageSize: effectsOf }, call),
  );
  const watching = useLive(`${length} ${until}`, 4000, (call) =>
    api.listEvents({ ...question({}, length, until), noWatched: false, pageSize: 1 }, call),
  );
  const withEffect = (e: Event) => ({ ...e, effect: effects.data?.events.find(({ id }) => id === e.id)?.effect });
  const end = until ?? (millis(live.data?.asOf) || clusterNow());
  const set = (name: string) => (value: string) => go(varied({ [name]: value }));
  const shift = (by: string) =>
    set("until")(by === "now" || end + Number(by) * length >= clusterNow() ? "" : iso(end + Number(by) * length));
  return (
    <>
      <h1>Events</h1>
      {status && <Overview status={status} />}
      <Card
        title="Timeline"
        note="Each bar is an event, as high as the paths that it moved."
        tools={
          <>
            <Choice label="Span" value={range} options={Object.keys(ranges).map((r) => [r, r])} pick={set("range")} />
            <Choice
              label="Time"
              value={until ? "" : "now"}
              options={[
                ["-1", "Earlier"],
                ["1", "Later"],
                ["now", "Now"],
              ]}
              pick={shift}
            />
          </>
        }
      >
        <Timeline events={live.data?.events ?? []} from={end - length} to={end} />
      </Card>
      <Card
        title="Newest first"
        note={
          live.data?.nextPageToken && `There are more. These are the newest, and older ones of ${number(large)} paths or more.`
        }
        tools={
          <>
            <Choice
              label="Kind"
              value={params.background ?? ""}
              options={[
                ["", "Incidents"],
                ["yes", "Background too"],
              ]}
              pick={set("background")}
            />
            {(params.where || live.data?.events.some((e) => e.locality)) && (
              <Choice
                label="Whose"
                value={params.where ?? ""}
                options={[
                  ["", "Anywhere"],
                  ["inside", "Ours"],
                  ["border", "Border"],
                  ["beyond", "Beyond"],
                  ["unknown", "Unplaced"],
                ]}
                pick={set("where")}
              />
            )}
            <Choice
              label="Status"
              value={params.status ?? ""}
              options={[
                ["", "All"],
                ["open", "Open"],
              ]}
              pick={set("status")}
            />
            <Choice
              label="Size"
              value={params.min ?? ""}
              options={[["", "Any size"], ...[100, large, 100_000].map((n): [string, string] => [String(n), short(n) + "+"])]}
              pick={set("min")}
            />
          </>
        }
      >
        <Await
          live={live}
          show={(list) =>
            list.events.length ? <EventTable events={list.events.map(withEffect)} asOf={list.asOf} /> : <Empty>No events.</Empty>
          }
        />
        <Gaps watched={watching.data?.watched} open={live.data?.events.length === 0} />
        {live.data && <Failure live={watching} />}
      </Card>
    </>
  );
}

export function Overview({ status: s }: { status: GetStatusResponse }) {
  const reachable = s.servers.filter((server) => server.reachable).length;
  // The last few may never get one, so a short wait is not promised.
  const wait = s.discoveryLeftS >= 60 ? `, and probing them takes about ${span(1000 * s.discoveryLeftS)}` : "";
  const discovering = s.unroutedPaths > 0 && `${short(s.unroutedPaths)} with no route yet${wait}`;
  const proviso = s.vantagePointsOnline < s.vantagePoints ? ", but only while its vantage point probes" : "";
  const rechecking = s.recheckBoundS > 0 && `each checked within ${span(1000 * s.recheckBoundS)}${proviso}`;
  // The totals leave out the shards that did not answer, and would read as lost data.
  const total = (text: string) => (s.shards.every((shard) => shard.available) ? text : "–");
  return (
    <dl class="stats">
      <Stat
        label="Open events"
        hint={
          <a href={link(["events"], { background: "yes", status: "open" })}>
            and {total(number(s.openBackgroundEvents))} in the background
          </a>
        }
      >
        {total(number(s.openEvents - s.openBackgroundEvents))}
      </Stat>
      <Stat label="Paths watched" hint={s.paused ? "none is checked while probing is paused" : discovering || rechecking}>
        {total(number(s.paths))}
      </Stat>
      <Stat
        label="Vantage points online"
        tone={s.vantagePointsOnline < s.vantagePoints || s.paused ? "warn" : undefined}
        hint={s.paused && "probing is paused"}
      >
        {total(`${s.vantagePointsOnline} of ${s.vantagePoints}`)}
      </Stat>
      <Stat label="Servers reachable" tone={reachable < s.servers.length ? "warn" : undefined} hint={`asking ${s.server}`}>
        {reachable} of {s.servers.length}
      </Stat>
    </dl>
  );
}
