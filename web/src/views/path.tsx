import { timestampFromMs } from "@bufbuild/protobuf/wkt";
import { ConnectError } from "@connectrpc/connect";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { api, explain } from "../api";
import {
  ago,
  broken,
  ending,
  iso,
  millis,
  movedStates,
  notCurrent,
  packets,
  period,
  stateName,
  states,
  when,
  words,
} from "../format";
import { useLive } from "../live";
import {
  Fate,
  PathState,
  type Change,
  type Event,
  type ExplainPathResponse,
  type GetHistoryResponse,
  type GetRouteResponse,
  type Path,
  type Route,
} from "../messages";
import { roundOf } from "../parts/eventpaths";
import { Await } from "../parts/loading";
import { differ, Routes, Swap } from "../parts/routes";
import { evidenceNote } from "../parts/summary";
import { Badge, Card, Empty, StateLabel, Table } from "../parts/ui";
import { Gaps } from "../parts/watched";
import { eventLink, go, searchLink, varied, type Params } from "../router";

type Key = { vantagePoint: string; destination: string };

export function PathView({ path: asked, params }: { path: Key; params: Params }) {
  const id = JSON.stringify(asked);
  const why = useLive(id, 2000, (call) => api.explainPath({ ...asked, earlier: true }, call));
  const history = useLive(id, 2000, (call) => api.getHistory({ ...asked, limit: 200 }, call));
  const now = why.data?.route;
  const standIn = history.data?.destination;
  const path = { ...asked, destination: standIn ?? asked.destination };
  const { event, round } = eventOf(params, why.data, history.data);
  const comparing = history.data && history.data.changes.length > 1 && (!event || params.a);
  return (
    <>
      <div class="top">
        <div>
          <h1>
            {path.vantagePoint} <span class="faint">→</span> <code>{path.destination}</code>{" "}
            {now && <Badge tone={now.current ? "good" : "warn"}>{now.current ? "current" : "not current"}</Badge>}
          </h1>
          <p class="sub">{now && standing(now)}</p>
        </div>
        <TraceNow path={path} current={now?.current} />
      </div>
      {standIn && (
        <p class="banner info">
          {standIn} is probed for the prefix that holds {asked.destination}.
        </p>
      )}
      {event && (history.data || history.error) && <InEvent path={path} id={event} round={round} now={now} />}
      <div class="columns">
        <Card
          title="Latest route"
          note="Measured: it answered this trace. Carried: taken from an earlier trace. Predicted: taken from other paths' traces."
        >
          <Await
            live={why}
            show={(e) => <Latest now={e.route!} predict={!event || e.route!.eventIds.some((id) => id !== event)} />}
          />
        </Card>
        <div>
          <Card title="Why it is in this state">
            <Await live={why} show={(e) => <Reasons e={e} />} />
          </Card>
          <Card title="History" note={history.data?.truncated && "There are older rows: use changewatch history."}>
            <Await live={history} show={(h) => <History history={h} params={params} comparing={!!comparing} />} />
            <Gaps watched={history.data?.watched} />
          </Card>
        </div>
      </div>
      {comparing && <Comparison path={path} times={chosen(history.data!, params)} />}
    </>
  );
}

/** The event from which the path was opened, or else the last that moved it. */
function eventOf(params: Params, why?: ExplainPathResponse, history?: GetHistoryResponse): { event?: bigint; round: number } {
  if (/^\d{1,18}$/.test(params.event ?? "")) return { event: BigInt(params.event!), round: roundOf(params) };
  const [open, earlier] = [why?.route?.eventIds.at(-1), why?.earlier[0]];
  if (!open && earlier) return { event: earlier.eventId, round: earlier.round!.number };
  return { event: open ?? (history?.changes.findLast((c) => c.zones.length)?.eventId || undefined), round: 0 };
}

/** What one round of an event did to the path, whatever has happened since. */
function InEvent({ path, id, round, now }: { path: Key; id: bigint; round: number; now?: GetRouteResponse }) {
  const latest = useRef(now?.route);
  latest.current = now?.route;
  const live = useLive(JSON.stringify([path, String(id), round]), 2000, async (call) => {
    const [{ event }, page, lost] = await Promise.all([
      api.getEvent({ id, round }, call),
      api.listPaths({ eventId: id, round, only: [path], routes: true, details: true }, call),
      api.listPaths({ eventId: id, round, only: [path], unreachable: true }, call),
    ]);
    const found = page.paths[0];
    // Whether another route is still the event's doing is for the server to say, as it does in the event's own count.
    const elsewhere = event!.closedAt && found?.oldRoute && latest.current && differ(found.oldRoute, latest.current);
    const filter = { vantagePoint: path.vantagePoint, prefix: path.destination };
    const unreturned = elsewhere ? (await api.listUnreturned({ eventId: id, round, filter }, call)).paths : undefined;
    return { asOf: page.asOf, event: event!, found, cutOff: lost.paths.length > 0, unreturned };
  });
  const before = ({ predicted, measuredAt, lastTracedAt }: Route) =>
    predicted && !lastTracedAt ? "Before: predicted" : `Last traced before it: ${when(measuredAt ?? lastTracedAt)} UTC`;
  const after = (r: Route) => `After: ${r.predicted ? "predicted" : `measured ${when(r.measuredAt)} UTC`}`;
  return (
    <Card title={`In event ${live.data?.event.id ?? id}`} note={live.data?.found?.newRoute?.predicted && evidenceNote}>
      <Await
        live={live}
        show={({ event, found, cutOff, unreturned }) => (
          <>
            <p class="lead">
              <a href={eventLink(event.id, { round: String(event.round) })}>Event {String(event.id)}</a>
              {event.rounds.length > 1 || event.round > 1 ? `, round ${event.round}` : ""}, {period(event)} UTC.{" "}
              {found ? outcome(event, found, cutOff, unreturned, now) : "This path was no part of it."}{" "}
              {found && proof(event, found, now)}
            </p>
            {found?.oldRoute && movedStates.includes(found.state) && (
              <Routes
                sides={[
                  [before(found.oldRoute), found.oldRoute],
                  ...(found.newRoute ? [[after(found.newRoute), found.newRoute] satisfies [string, Route]] : []),
                ]}
                hrefOf={searchLink}
              />
            )}
          </>
        )}
      />
    </Card>
  );
}

function proof(event: Event, { state, proof, oldRoute, newRoute }: Path, now?: GetRouteResponse): string {
  if (state === PathState.INFERRED_CHANGED) {
    const inRound = (r: Route) =>
      millis(r.measuredAt) >= millis(event.beganAt) && millis(r.measuredAt) <= (millis(event.closedAt) || Infinity);
    const traced = [newRoute, now?.route].find((r) => r && !r.predicted && inRound(r) && oldRoute && differ(oldRoute, r));
    return `The move was inferred from paths like it, and ${traced ? `a trace showed another route at ${when(traced.measuredAt)} UTC` : "not verified"}.`;
  }
  return state === PathState.CHANGED ? `A probe verified the move${proof ? ` at ${when(proof.at)} UTC` : ""}.` : "";
}

function outcome(event: Event, p: Path, cutOff: boolean, unreturned?: Path[], now?: GetRouteResponse): string {
  if (!movedStates.includes(p.state)) return states[stateName(p.state)];
  const moved = cutOff
    ? p.newRoute && !broken(p.newRoute)
      ? "It cut this path off for a time, and moved it."
      : "It cut this path off."
    : p.newRoute
      ? "It moved this path."
      : `It moved this path, to a route that ${event.closedAt ? "was never traced" : "is not known yet"}.`;
  if (!event.closedAt || !now?.route || !p.oldRoute) return moved;
  if (unreturned?.length === 0) return `${moved} The path came back, though its route has changed for another reason.`;
  if (!now.current || unreturned?.some((p) => !p.current)) return `${moved} Whether the path is back is not known yet.`;
  if (!differ(p.oldRoute, now.route)) return `${moved} The path is back on its old route.`;
  return unreturned ? `${moved} The path is not back on its old route.` : moved;
}

function standing(r: GetRouteResponse): string {
  const stale = r.current ? "" : `Not current: ${notCurrent(r)}. `;
  return (
    stale +
    (r.route
      ? `${r.imported ? "Imported route, measured" : "Measured"} ${ago(r.route.measuredAt, r.asOf)}; ${r.checkedAt ? `last checked ${ago(r.checkedAt, r.asOf)}` : "not checked since"}.`
      : "") +
    (r.packets ? ` The watchlist has it probed with ${packets(r.packets)}.` : "")
  );
}

/** A server gives a trace 20 s. */
export const traceTimeout = 25_000;

function TraceNow({ path, current }: { path: Key; current?: boolean }) {
  const [said, say] = useState<{ text: string; failed?: boolean }>();
  // A failure goes as the path stops being stale. An ordinary effect runs late, and could take a newer failure with it.
  useLayoutEffect(() => (current === false ? () => say((old) => (old?.failed ? undefined : old)) : undefined), [current]);
  const trace = () => {
    say({ text: "Tracing…" });
    api.trace(path, { timeoutMs: traceTimeout }).then(
      (r) => say({ text: `Traced at ${when(r.route?.measuredAt)} UTC.` }),
      (thrown) => say({ text: explain(ConnectError.from(thrown)), failed: true }),
    );
  };
  return (
    <div class="tools">
      <span class="faint" role="status">
        {said?.text}
      </span>
      <button type="button" onClick={trace}>
        Trace now
      </button>
    </div>
  );
}

function Latest({ now: { route, predicted }, predict }: { now: GetRouteResponse; predict: boolean }) {
  if (!route) return <Empty>This path has not been measured yet.</Empty>;
  return (
    <>
      {predict && predicted && <Routes sides={[["Predicted now", predicted]]} hrefOf={searchLink} />}
      <Routes sides={[[`Measured ${when(route.measuredAt)} UTC`, route]]} hrefOf={searchLink} />
    </>
  );
}

function Reasons({ e }: { e: ExplainPathResponse }) {
  return (
    <ul class="reasons">
      {e.standings.map((s) => (
        <li>
          <a href={eventLink(s.eventId)}>Event {String(s.eventId)}</a>: <StateLabel state={stateName(s.state)} />.{" "}
          {states[stateName(s.state)]}
        </li>
      ))}
      {!e.standings.length && <li>It is in no open event.</li>}
      {e.earlier.map(({ eventId, round, state }) => (
        <li>
          <a href={eventLink(eventId, { round: String(round!.number) })}>Event {String(eventId)}</a> moved it from{" "}
          {period(round!)} UTC: <StateLabel state={stateName(state)} />.
        </li>
      ))}
      {e.reasons.map((reason) => (
        <li>{reason}</li>
      ))}
    </ul>
  );
}

const timeOf = (c: Change | undefined) => millis(c?.route?.measuredAt);

/** The times of the two routes to compare: those in the address, or else the one before the last change, and the latest. */
function chosen({ changes }: GetHistoryResponse, params: Params): [number, number] {
  const before = changes[changes.findLastIndex((c) => c.zones.length) - 1] ?? changes.at(-2);
  return [Date.parse(params.a ?? "") || timeOf(before), Date.parse(params.b ?? "") || timeOf(changes.at(-1))];
}

function Cause({ c }: { c: Change }) {
  if (c.eventId)
    return (
      <a
        href={eventLink(c.eventId, { at: iso(timeOf(c)) })}
      >{`${c.fate === Fate.UNDO ? "undo of event" : "event"} ${c.eventId}`}</a>
    );
  return <>{c.imported ? "import" : c.fate ? words(Fate[c.fate]) : "trace"}</>;
}

function Difference({ c }: { c: Change }) {
  if (!c.zones.length) {
    const end = c.previous?.stop === c.route!.stop ? "" : `; ${ending(c.route!)}`;
    return <span class="faint">{c.previous ? "same route" + end : "first route"}</span>;
  }
  return (
    <>
      <Swap left={c.zones.flatMap((z) => z.oldHops)} joined={c.zones.flatMap((z) => z.newHops)} />{" "}
      {broken(c.route) && <Badge tone="bad">{ending(c.route!)}</Badge>}
    </>
  );
}

function History({ history, params, comparing }: { history: GetHistoryResponse; params: Params; comparing: boolean }) {
  if (!history.changes.length) return <Empty>No route has been measured.</Empty>;
  const times = chosen(history, params);
  const pick = (side: 0 | 1) => (c: Change) => (
    <input
      type="radio"
      name={`side${side}`}
      aria-label={`Compare as ${"AB"[side]}: ${when(c.route?.measuredAt)}`}
      checked={comparing && timeOf(c) === times[side]}
      onChange={() => go(varied({ a: iso(times[0]), b: iso(times[1]), ["ab"[side]!]: iso(timeOf(c)), show: "compare" }))}
    />
  );
  return (
    <Table
      rows={history.changes.toReversed()}
      keyOf={timeOf}
      columns={[
        ...(history.changes.length > 1
          ? [
              { head: "A", cell: pick(0) },
              { head: "B", cell: pick(1) },
            ]
          : []),
        { head: "Measured (UTC)", cell: (c) => when(c.route?.measuredAt), plain: true },
        { head: "Cause", cell: (c) => <Cause c={c} /> },
        { head: "Change", cell: (c) => <Difference c={c} />, class: "wrap fill", plain: true },
      ]}
    />
  );
}

function Comparison({ path, times }: { path: Key; times: [number, number] }) {
  const [from, to] = times.map(timestampFromMs);
  const live = useLive(JSON.stringify([path, times]), 4000, (call) => api.diffRoutes({ ...path, from, to }, call));
  return (
    <Card id="compare" title="Side by side" note={live.data?.zones.length === 0 && "The routes do not differ."}>
      <Await
        live={live}
        show={({ oldRoute: a, newRoute: b }) => (
          <Routes
            sides={[
              [`A: ${when(a!.measuredAt)} UTC`, a!],
              [`B: ${when(b!.measuredAt)} UTC`, b!],
            ]}
            hrefOf={searchLink}
          />
        )}
      />
    </Card>
  );
}
