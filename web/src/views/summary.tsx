// What the events of a week, or of another span, did: ranked, and over time.
import { durationMs, timestampFromMs } from "@bufbuild/protobuf/wkt";
import { api } from "../api";
import { readPlaceOrFilter } from "../filter";
import { count, iso, millis, number, short, span } from "../format";
import { clusterNow, useLive } from "../live";
import { Grouping, type GetSummaryResponse, type Toll } from "../messages";
import { Ask } from "../parts/ask";
import { Rule, scale, TimeAxis } from "../parts/axis";
import { Await } from "../parts/loading";
import { MoreRows, rowsAsked } from "../parts/more";
import { Namesake } from "../parts/namesake";
import { Badge, Card, Choice, Empty, Sized, Table } from "../parts/ui";
import { Gaps } from "../parts/watched";
import { eventLink, go, varied, type Params } from "../router";

const groupings = new Map([
  ["link", Grouping.LINK],
  ["neighbour", Grouping.NEIGHBOUR],
  ["label", Grouping.LABEL],
]);
const hours = new Map([
  ["1h", 1],
  ["24h", 24],
  ["7d", 168],
  ["30d", 720],
]);
const options = (all: Map<string, unknown>) => [...all.keys()].map((key): [string, string] => [key, key]);

export function SummaryView({ params }: { params: Params }) {
  const { by = "link", range = "7d", only = "" } = params;
  const live = useLive(JSON.stringify([by, range, only, params.rows]), 5000, async (call) => {
    const { filter = {}, through: hop } = await readPlaceOrFilter(only, call);
    const background = !!(filter.prefix || filter.asn || filter.labels);
    const since = timestampFromMs(clusterNow() - (hours.get(range) ?? 168) * 3_600_000);
    const req = { since, by: groupings.get(by), filter, hop, background, orAtAsn: !!filter.asn, top: rowsAsked(params) };
    return { ...(await api.getSummary(req, call)), background, hop, atAsn: req.orAtAsn };
  });
  const all = only ? `Events of ${only}` : "All events";
  const set = (name: string) => (value: string) => go(varied({ [name]: value, row: "", show: "" }));
  const picked = live.data?.rows.find((row) => row.name === params.row);
  return (
    <>
      <h1>Report</h1>
      <Namesake text={only} hrefOf={(only) => varied({ only, row: "" })} />
      <Card
        id="chart"
        title={picked?.name ?? all}
        note={live.data?.step && `Path-minutes in each ${span(durationMs(live.data.step))}: red is dark, and blue rerouted.`}
        tools={
          <>
            {picked && <a href={varied({ row: "" })}>{all}</a>}
            <Ask fields={{ only: "Prefix, AS, router or key=value" }} params={params} action="Filter" />
            <Choice label="Group by" value={by} options={options(groupings)} pick={set("by")} />
            <Choice label="Span" value={range} options={options(hours)} pick={set("range")} />
          </>
        }
      >
        <Await live={live} show={(r) => <Plot r={r} toll={picked ?? r.all!} />} />
        {(!live.data?.all?.events || !!live.data.watched?.paths) && (
          <Gaps watched={live.data?.watched} open={live.data?.all?.events === 0} />
        )}
      </Card>
      {live.data && (
        <Card
          title="Worst first"
          note={[
            "A minute counts if at least one path was dark, or rerouted.",
            !live.data.background && "Background changes are left out.",
            live.data.hop && "An event counts with all its paths if it was there, or may have been.",
            live.data.all?.estimated &&
              "These are estimates: paths that were not traced in every stage are taken to have fared like those that were.",
            live.data.atAsn && "An event that was surely in that AS, or at its border, counts with all its paths.",
            live.data.all?.notUndone &&
              `${count(live.data.all.notUndone, "event")} ended without being undone, and counted only until then.`,
          ]
            .filter(Boolean)
            .join(" ")}
        >
          {live.data.rows.length ? <Ranking rows={[...live.data.rows, live.data.all!]} /> : <Empty>Nothing to rank.</Empty>}
          <MoreRows rows={live.data.moreRows} params={params} />
        </Card>
      )}
    </>
  );
}

function Ranking({ rows }: { rows: Toll[] }) {
  const whole = (n: number) => number(Math.ceil(n));
  return (
    <Table
      rows={rows}
      keyOf={(t) => t.name}
      columns={[
        {
          head: "Name",
          cell: (t) => (
            <>
              <a href={varied({ row: t.name, show: "chart" })}>{t.name || <b>All</b>}</a>{" "}
              {t.unsure > 0 && <Badge tone="plain">unsure</Badge>}
            </>
          ),
          class: "fill wrap name",
          plain: true,
        },
        { head: "Events", cell: (t) => number(t.events), class: "num" },
        { head: "Flaps", cell: (t) => number(t.flaps), class: "num" },
        { head: "Min dark", cell: (t) => t.darkMinutes.toFixed(1), class: "num" },
        { head: "Min rerouted", cell: (t) => t.reroutedMinutes.toFixed(1), class: "num" },
        { head: "Path-min dark", cell: (t) => whole(t.darkPathMinutes), class: "num" },
        { head: "Path-min rerouted", cell: (t) => whole(t.reroutedPathMinutes), class: "num" },
        { head: "Path-min unknown", cell: (t) => whole(t.unknownPathMinutes), class: "num" },
        {
          head: "Largest",
          cell: (t) =>
            t.largestEventId ? <a href={eventLink(t.largestEventId)}>Event {String(t.largestEventId)}</a> : "no event",
        },
      ]}
    />
  );
}

function Plot({ r, toll }: { r: GetSummaryResponse; toll: Toll }) {
  const [from, to, step] = [millis(r.since), millis(r.until), durationMs(r.step!)];
  const most = Math.max(1, ...toll.darkSeries.map((dark, i) => dark + toll.reroutedSeries[i]!));
  const draw = (width: number) => {
    const [left, right, bottom] = [48, width - 24, 194];
    const [x, y] = [scale(from, to, left, right), scale(0, most, bottom, 12)];
    const height = (n: number) => n && Math.max(2, bottom - y(n));
    return (
      <svg width={width} height={220} role="img" aria-label="Path-minutes dark and rerouted, over time">
        {[0, most / 2, most].map((n) => (
          <Rule y={y(n)} left={left} right={right} label={short(n)} />
        ))}
        <TimeAxis from={from} to={to} x={x} bottom={bottom} />
        {toll.darkSeries.map((dark, i) => {
          const [start, rerouted] = [from + i * step, toll.reroutedSeries[i]!];
          const bar = { x: x(start), width: Math.max(2, x(Math.min(to, start + step)) - x(start) - 1) };
          return (
            <g>
              <title>{`From ${iso(start).slice(0, 16)}: ${short(dark)} dark, ${short(rerouted)} rerouted`}</title>
              <rect {...bar} y={bottom - height(dark)} height={height(dark)} fill="var(--bad)" />
              <rect {...bar} y={bottom - height(dark) - height(rerouted)} height={height(rerouted)} fill="var(--joined)" />
            </g>
          );
        })}
      </svg>
    );
  };
  return <Sized draw={draw} />;
}
