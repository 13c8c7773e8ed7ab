import type { Timestamp } from "@bufbuild/protobuf/wkt";
import type { VNode } from "preact";
import { api } from "../api";
import { ago, asName, count, millis, when } from "../format";
import { useLive } from "../live";
import type { Alert, ListAlertsResponse, Window } from "../messages";
import { Await } from "../parts/loading";
import { Moves, PagedPaths } from "../parts/paths";
import { Badge, Card, Empty, Table } from "../parts/ui";
import { eventLink, link, type Params } from "../router";
import { Degraded } from "./quality";

export function AlertsView() {
  const alerts = useLive("alerts", 2000, (call) => api.listAlerts({}, call));
  const windows = useLive("windows", 2000, (call) => api.listWindows({}, call));
  return (
    <>
      <h1>Alerts</h1>
      {alerts.data?.partialSince && (
        <p class="banner warn">
          Alerts may be missing: events have not been judged on all their paths since {when(alerts.data.partialSince)}.
        </p>
      )}
      {alerts.data?.backlogs.map((b) => (
        <p class="banner warn">
          Receiver {b.receiver} has not accepted {count(b.notices, "notice")}, the oldest from {ago(b.oldest, alerts.data?.asOf)}.
        </p>
      ))}
      {alerts.data?.givenUp.map((b) => (
        <p class="banner warn">
          Gave up {count(b.notices, "notice")} for receiver {b.receiver}, the oldest from {ago(b.oldest, alerts.data?.asOf)}.
        </p>
      ))}
      <Card title="Firing, or closed in the last hour">
        <Await live={alerts} show={(list) => <Alerts list={list} />} />
      </Card>
      <Card
        title="Maintenance windows"
        note={
          <>
            To plan one: <code>changewatch maintenance add NAME --for 2h --hop ADDRESS</code>
          </>
        }
      >
        <Await
          live={windows}
          show={(list) =>
            list.windows.length ? <Windows rows={list.windows} asOf={list.asOf} /> : <Empty>None is planned.</Empty>
          }
        />
      </Card>
    </>
  );
}

/** Those that fire come first, and then the newest. */
function Alerts({ list }: { list: ListAlertsResponse }) {
  const row = (closed: unknown, opened: Timestamp | undefined, view: VNode) => ({
    closed: Number(!!closed),
    opened: millis(opened),
    view,
  });
  const rows = [
    ...list.alerts.map((a) => row(a.closedAt, a.openedAt, <OneAlert key={`${a.id} ${a.openedAt?.seconds}`} a={a} />)),
    ...list.notBack.map((w) => row(false, w.end, <NotBack key={w.name} w={w} />)),
    ...list.notBackClosed.map((w) => row(true, w.end, <NotBack key={w.name} w={w} closed />)),
    ...list.degraded.map((d) => row(d.endedAt, d.alertedAt, <Degraded key={d.id} d={d} />)),
  ].sort((a, b) => a.closed - b.closed || b.opened - a.opened);
  return rows.length ? <>{rows.map((r) => r.view)}</> : <Empty>No alerts.</Empty>;
}

function OneAlert({ a }: { a: Alert }) {
  return (
    <article class="alert">
      <h3>
        <Badge tone={a.closedAt ? "good" : "bad"}>{a.closedAt ? "closed" : "firing"}</Badge>{" "}
        <a
          href={
            a.description?.event?.id
              ? eventLink(a.description.event.id, { round: String(a.description.event.round || "") })
              : link([a.foreignRoutes ? "alerts" : "cluster"])
          }
        >
          {a.summary}
        </a>
      </h3>
      <p class="faint">{`Opened ${when(a.openedAt)} UTC${a.closedAt ? `, closed ${when(a.closedAt)} UTC` : ""}\nRules: ${a.rules.join(", ")}\n${a.details}\nFigures as of ${when(a.description?.asOf)} UTC`}</p>
    </article>
  );
}

const allBack = (w: Window) => (w.aftermath?.presumed ? "No path is known to be away" : "Every path is back");

function NotBack({ w, closed }: { w: Window; closed?: boolean }) {
  return (
    <article class="alert">
      <h3>
        <Badge tone={!closed ? "bad" : w.aftermath?.paths ? "warn" : "good"}>{closed ? "closed" : "firing"}</Badge>{" "}
        <a href={link(["window", w.name])}>
          {w.aftermath?.paths ? `${count(w.aftermath.paths, "path")} not known to be back` : allBack(w)} after maintenance{" "}
          {w.name}
        </a>
      </h3>
      <p class="faint">{`The window ended ${when(w.end)} UTC, and its paths were last found so at ${when(w.aftermath?.at)} UTC`}</p>
    </article>
  );
}

function WindowState({ w, asOf }: { w: Window; asOf?: Timestamp }) {
  const why = w.aftermath?.doubt ? ` (${w.aftermath.doubt})` : "";
  if (w.aftermath?.paths) return <Badge tone="warn">{`${count(w.aftermath.paths, "path")} not known to be back${why}`}</Badge>;
  if (w.aftermath?.presumed)
    return <Badge tone="info">none known to be away, {count(w.aftermath.presumed, "path")} presumed back</Badge>;
  if (w.aftermath) return <Badge tone="good">every path came back</Badge>;
  return (
    <Badge tone="info">{millis(asOf) < millis(w.start) ? "planned" : millis(asOf) < millis(w.end) ? "going on" : "ended"}</Badge>
  );
}

function Windows({ rows, asOf }: { rows: Window[]; asOf?: Timestamp }) {
  return (
    <Table
      rows={rows}
      keyOf={(w) => w.name}
      columns={[
        { head: "Name", cell: (w) => <a href={link(["window", w.name])}>{w.name}</a>, class: "wrap" },
        { head: "State", cell: (w) => <WindowState w={w} asOf={asOf} /> },
        { head: "Start (UTC)", cell: (w) => when(w.start) },
        { head: "End (UTC)", cell: (w) => when(w.end) },
        { head: "An outage", cell: (w) => (w.allowUnreachable ? <Badge tone="warn">is allowed</Badge> : "pages") },
        { head: "Events", cell: (w) => w.eventIds.length, class: "num" },
        { head: "Covers", cell: (w) => [...w.hops, ...w.asns.map(asName), ...w.vantagePoints].join(", "), class: "fill wrap" },
      ]}
    />
  );
}

export function WindowView({ name, params }: { name: string; params: Params }) {
  const { data } = useLive("windows", 2000, (call) => api.listWindows({}, call));
  const w = data?.windows.find((w) => w.name === name);
  return (
    <>
      <h1>
        <span class="faint">Maintenance</span> {name}
      </h1>
      {w && (
        <Card
          title="Window"
          note={w.eventIds.map((id) => (
            <>
              <a href={eventLink(id)}>Event {String(id)}</a>{" "}
            </>
          ))}
        >
          <Windows rows={[w]} asOf={data?.asOf} />
        </Card>
      )}
      <Card id="paths" title="Paths not known to be back">
        <PagedPaths
          id={name}
          params={params}
          name="paths"
          show={(page) => <Moves page={page} />}
          list={(page, call) => api.listUnreturned({ ...page, window: name }, call)}
        />
      </Card>
    </>
  );
}
