import type { Timestamp } from "@bufbuild/protobuf/wkt";
import { api } from "../api";
import { vantageText } from "../filter";
import { ago, count, millis, number, percent, short, sum, when } from "../format";
import { useLive, type Live } from "../live";
import type { GetStatusResponse, Server, VantagePoint } from "../messages";
import { Await } from "../parts/loading";
import { Networks } from "../parts/networks";
import { Badge, Card, Empty, Meter, Table } from "../parts/ui";
import { Watchlist } from "../parts/watchlist";
import { link, searchLink } from "../router";
import { Overview } from "./events";

export function ClusterView({ status }: { status: Live<GetStatusResponse> }) {
  const probers = useLive("vantage points", 2000, (call) => api.listVantagePoints({}, call));
  return (
    <>
      <h1>Cluster</h1>
      <Await
        live={status}
        show={(s) => (
          <>
            <Overview status={s} />
            {s.problems.length > 0 && (
              <Card title="Problems">
                <ul class="reasons warn">
                  {s.problems.map((problem) => (
                    <li>{problem}</li>
                  ))}
                </ul>
              </Card>
            )}
            <div class="columns">
              <div>
                <Servers status={s} />
                <Card title="Budget spent, by purpose" note="Packets that the present probers have sent since they started.">
                  <Await live={probers} show={(list) => <Spending probers={list.vantagePoints} />} />
                </Card>
              </div>
              <Shards status={s} />
            </div>
          </>
        )}
      />
      <Card title="Probers" note={<a href={link(["destinations"])}>The destinations that they track</a>}>
        <Await live={probers} show={(list) => <VantagePointTable rows={list.vantagePoints} asOf={list.asOf} />} />
      </Card>
      <Watchlist />
      <Networks />
    </>
  );
}

function ServerState({ server: s }: { server: Server }) {
  if (!s.reachable) return <Badge tone="bad">unreachable</Badge>;
  return s.leaving || !s.caughtUp ? (
    <Badge tone="warn">{s.leaving ? "leaving" : "catching up"}</Badge>
  ) : (
    <Badge tone="good">up</Badge>
  );
}

/** A restart stands out for this long. */
const lately = 3_600_000;

function Started({ server: { startedAt }, asOf }: { server: Server; asOf?: Timestamp }) {
  const recent = startedAt && millis(asOf) - millis(startedAt) < lately;
  return (
    <>
      {when(startedAt)} {recent && <Badge tone="warn">{ago(startedAt, asOf)}</Badge>}
    </>
  );
}

/** How many servers vote in the shards now, which may not be how many should. */
function voters({ shards }: GetStatusResponse): string {
  const sizes = shards.map((shard) => shard.replicas.length);
  const on = (n: number) =>
    `${number(sizes.filter((size) => size === n).length)} on ${n ? count(n, "server") : "servers not known yet"}`;
  return `Shards: ${[...new Set(sizes)]
    .sort((a, b) => a - b)
    .map(on)
    .join(" and ")}`;
}

function Servers({ status: s }: { status: GetStatusResponse }) {
  return (
    <Card title="Servers" note={`${voters(s)}; saved data survives the loss of a minority of those. Strategy: ${s.strategy}.`}>
      <Table
        rows={s.servers}
        keyOf={(server) => server.address}
        columns={[
          { head: "Address", cell: (server) => <code>{server.address}</code>, plain: true },
          { head: "State", cell: (server) => <ServerState server={server} />, plain: true },
          { head: "Started (UTC)", cell: (server) => <Started server={server} asOf={s.asOf} />, class: "wrap" },
          {
            head: "Shards led",
            cell: (server) => s.shards.filter((shard) => shard.leader === server.address).length,
            class: "num",
          },
          { head: "Version", cell: (server) => server.version, class: "wrap faint" },
        ]}
      />
    </Card>
  );
}

function Shards({ status: { shards } }: { status: GetStatusResponse }) {
  const most = Math.max(...shards.map((s) => Number(s.work)));
  return (
    <Card title="Shards">
      <Table
        rows={shards}
        keyOf={(s) => s.index}
        columns={[
          { head: "Shard", cell: (s) => s.index, class: "num" },
          {
            head: "Leader",
            cell: (s) => (s.leader && s.available ? <code>{s.leader}</code> : <Badge tone="bad">unavailable</Badge>),
          },
          { head: "Replicas", cell: (s) => <span title={s.replicas.join(", ")}>{s.replicas.length}</span>, class: "num" },
          { head: "Probers", cell: (s) => (s.available ? s.vantagePoints : "–"), class: "num" },
          { head: "Paths", cell: (s) => (s.available ? short(s.paths) : "–"), class: "num" },
          { head: "Planning work", cell: (s) => <Meter part={Number(s.work)} whole={most} />, class: "fill wide" },
        ]}
      />
    </Card>
  );
}

function Spending({ probers }: { probers: VantagePoint[] }) {
  const spent = new Map<string, number>();
  for (const [purpose, n] of probers.flatMap((vp) => Object.entries(vp.probesByPurpose)))
    spent.set(purpose, (spent.get(purpose) ?? 0) + Number(n));
  const total = sum([...spent.values()]);
  if (!total) return <Empty>No probe has been sent.</Empty>;
  return (
    <Table
      rows={[...spent].sort((a, b) => b[1] - a[1])}
      keyOf={([purpose]) => purpose}
      columns={[
        { head: "Purpose", cell: ([purpose]) => purpose },
        { head: "Packets", cell: ([, n]) => number(n), class: "num" },
        { head: "Share", cell: ([, n]) => percent(n, total), class: "num" },
        { head: "", cell: ([, n]) => <Meter part={n} whole={total} />, class: "fill wide" },
      ]}
    />
  );
}

function ProberState({ vp }: { vp: VantagePoint }) {
  if (!vp.online) return <Badge tone="bad">offline</Badge>;
  return vp.paused || vp.problem ? (
    <Badge tone="warn">{vp.paused ? "paused" : vp.problem}</Badge>
  ) : (
    <Badge tone="good">online</Badge>
  );
}

/** Those in trouble come first. */
export function VantagePointTable({ rows, asOf }: { rows: VantagePoint[]; asOf?: Timestamp }) {
  if (!rows.length) return <Empty>No prober has connected, and no route has been imported.</Empty>;
  const well = (vp: VantagePoint) => Number(vp.online && !vp.problem);
  return (
    <Table
      rows={rows.toSorted((a, b) => well(a) - well(b))}
      keyOf={(vp) => vp.name}
      columns={[
        { head: "Vantage point", cell: (vp) => <a href={searchLink(vantageText(vp.name))}>{vp.name}</a>, plain: true },
        { head: "State", cell: (vp) => <ProberState vp={vp} />, plain: true },
        { head: "Version", cell: (vp) => vp.version || "–", class: "wrap faint" },
        { head: "Packets", cell: (vp) => vp.packets || "–" },
        { head: "Source", cell: (vp) => vp.sources.join(" ") || "–", class: "wrap" },
        { head: "Shard", cell: (vp) => vp.shard, class: "num" },
        { head: "Paths", cell: (vp) => number(vp.paths), class: "num" },
        {
          head: "Budget",
          cell: (vp) => `${number(vp.budget)}/s${vp.budgetSharedBy > 1 ? ` (1 of ${vp.budgetSharedBy} parts)` : ""}`,
          class: "num",
        },
        { head: "Packets sent", cell: (vp) => number(vp.probes), class: "num" },
        { head: "Heard", cell: (vp) => ago(vp.heardAt, asOf) },
        { head: "Last result", cell: (vp) => ago(vp.resultAt, asOf) },
        {
          head: "Labels",
          cell: (vp) =>
            Object.entries(vp.labels)
              .map((pair) => pair.join("="))
              .sort()
              .join(" "),
          class: "fill wrap faint",
        },
      ]}
    />
  );
}
