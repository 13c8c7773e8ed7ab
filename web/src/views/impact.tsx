// What work on a link, port, router or neighbour would move.
import { api } from "../api";
import { ago, asName, count, number } from "../format";
import { useLive } from "../live";
import type { GetImpactResponse, Share, Suspect } from "../messages";
import { Ask } from "../parts/ask";
import { Await } from "../parts/loading";
import { MoreRows, rowsAsked } from "../parts/more";
import { roughly } from "../parts/summary";
import { Badge, Card, Empty, Meter, Stat, Table } from "../parts/ui";
import { eventLink, type Params } from "../router";

function placeOf(text: string) {
  const as = /^(?:AS)?(\d{1,10})$/i.exec(text);
  if (as) return { neighbourAsn: Number(as[1]) };
  return text.includes(",") ? { link: text.split(",").map((end) => end.trim()) } : { hop: text };
}

export function ImpactView({ params }: { params: Params }) {
  return (
    <>
      <h1>Impact {params.of && `of ${params.of}`}</h1>
      <Card
        title="Before a maintenance"
        tools={<Ask fields={{ of: "Router, port, link or AS", vp: "Vantage point (optional)" }} params={params} action="Show" />}
        note="Name a router (core1), a port (core1:et-0/0/1), a link (core1,core2) or a neighbour (AS64510)."
      />
      {params.of && <Asked of={params.of} params={params} />}
    </>
  );
}

function Asked({ of, params }: { of: string; params: Params }) {
  const live = useLive(JSON.stringify([of, params.vp, params.rows]), 6000, (call) =>
    api.getImpact({ ...placeOf(of), filter: { vantagePoint: params.vp }, top: rowsAsked(params) }, call),
  );
  return <Await live={live} show={(r) => <Answer r={r} params={params} />} />;
}

const hop = (s?: Suspect) => (s ? s.name || `${s.address} ${asName(s.asn)}`.trim() : "–");

function Answer({ r, params }: { r: GetImpactResponse; params: Params }) {
  const some = (n: number) => roughly(r.sampled < r.paths, n);
  return (
    <>
      {r.warnings.map((warning) => (
        <p class="banner warn">{warning}</p>
      ))}
      <dl class="stats">
        <Stat label="Paths" hint="cross it now">
          {number(r.paths)}
        </Stat>
        <Stat label="Weight" hint="of those paths">
          {number(r.weight)}
        </Stat>
        <Stat label="Took another way" hint="when last off it">
          {some(r.rerouted)}
        </Stat>
        <Stat label="Were cut off" hint="when last off it" tone={r.cutOff ? "bad" : undefined}>
          {some(r.cutOff)}
        </Stat>
        <Stat label="Not known" hint="never seen off it" tone={r.unknown ? "warn" : undefined}>
          {some(r.unknown)}
        </Stat>
      </dl>
      <Card
        title="Detours last seen"
        note={r.sampled < r.paths && `Estimated from an even sample of ${count(r.sampled, "path")}.`}
      >
        {r.detours.length ? (
          <Table
            rows={r.detours}
            keyOf={(d) => [d.from?.address, d.cutOff, ...d.via.map((s) => s.address)]}
            columns={[
              { head: "Paths", cell: (d) => some(d.paths), class: "num" },
              { head: "Traced", cell: (d) => some(d.measured), class: "num" },
              { head: "After", cell: (d) => hop(d.from) },
              {
                head: "Detour",
                cell: (d) =>
                  d.cutOff ? <Badge tone="bad">cut off</Badge> : d.via.map(hop).join(" → ") || "hops that do not show",
                class: "fill wrap",
              },
              { head: "Last seen", cell: (d) => ago(d.seenAt, r.asOf) },
              {
                head: "In",
                cell: (d) => (d.eventId ? <a href={eventLink(d.eventId)}>Event {String(d.eventId)}</a> : "no event"),
              },
            ]}
          />
        ) : (
          <Empty>No detour is known.</Empty>
        )}
        <MoreRows rows={r.moreDetours} params={params} />
      </Card>
      <div class="columns">
        <Shares head="Label" rows={r.topLabels} more={r.leftOut?.labels} params={params} />
        <Shares head="Origin" rows={r.topOrigins} more={r.leftOut?.origins} params={params} />
        <Shares head="Vantage point" rows={r.topVantagePoints} more={r.leftOut?.vantagePoints} params={params} />
      </div>
    </>
  );
}

function Shares({ head, rows, more, params }: { head: string; rows: Share[]; more?: number; params: Params }) {
  if (!rows.length) return null;
  return (
    <Card title={`By ${head.toLowerCase()}`}>
      <Table
        rows={rows}
        keyOf={(s) => s.name}
        columns={[
          { head, cell: (s) => s.name, class: "fill wrap name", plain: true },
          { head: "Paths", cell: (s) => number(s.paths), class: "num" },
          { head: "Weight", cell: (s) => number(s.weight), class: "num" },
          { head: "", cell: (s) => <Meter part={s.weight} whole={rows[0]!.weight} />, class: "wide" },
        ]}
      />
      <MoreRows rows={more} params={params} />
    </Card>
  );
}
