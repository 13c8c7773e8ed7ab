// What work on a link, port, router or neighbour would move.
import { Code, ConnectError, type CallOptions } from "@connectrpc/connect";
import { api, type Filter } from "../api";
import { filterOf, hopNamed, mostPorts, readFilter } from "../filter";
import { ago, asName, count, iso, millis, number } from "../format";
import { useLive } from "../live";
import type { GetImpactResponse, Share, Suspect } from "../messages";
import { Ask } from "../parts/ask";
import { Await } from "../parts/loading";
import { MoreRows, rowsAsked } from "../parts/more";
import { Latest, PathTable } from "../parts/paths";
import { roughly } from "../parts/summary";
import { Badge, Card, Empty, Maybe, Meter, Stat, Table } from "../parts/ui";
import { eventLink, varied, type Params } from "../router";

/** A router's name wins over whatever else it looks like. */
async function placeOf(text: string, call: CallOptions) {
  const as = /^(?:AS ?)?(\d+)$/i.exec(text);
  if (!as && !text.includes(",")) return { hop: text };
  const hop = hopNamed((await api.listInventory({ search: text, limit: mostPorts }, call)).interfaces, text);
  if (hop) return { hop };
  if (!as) return { link: text.split(",").map((end) => end.trim()) };
  const { asn } = filterOf(text);
  if (!asn) throw new ConnectError(`no router is called "${text}", and AS numbers go from 1 to 4294967295`, Code.InvalidArgument);
  return { neighbourAsn: asn };
}

export function ImpactView({ params }: { params: Params }) {
  return (
    <>
      <h1>Impact {params.of && `of ${params.of}`}</h1>
      <Card
        title="Before a maintenance"
        tools={
          <Ask
            fields={{ of: "Router, port, link or AS", only: "Label, prefix or AS (optional)", vp: "Vantage point (optional)" }}
            params={params}
            action="Show"
          />
        }
        note="Name a router (core1), a port (core1:et-0/0/1), a link (core1,core2) or a neighbour (AS64510)."
      />
      {params.of && <Asked of={params.of} params={params} />}
    </>
  );
}

function Asked({ of, params }: { of: string; params: Params }) {
  const question = JSON.stringify([of, params.vp, params.only]);
  const live = useLive(question + params.rows, 6000, async (call) => {
    const filter = await readFilter(params.only ?? "", call);
    filter.vantagePoint = params.vp || filter.vantagePoint;
    return { ...(await api.getImpact({ ...(await placeOf(of, call)), filter, top: rowsAsked(params) }, call)), filter };
  });
  const show = (r: GetImpactResponse & { filter: Filter }) => (
    <>
      {r.warnings.map((warning) => (
        <p class="banner warn">{warning}</p>
      ))}
      {r.cannotTell ? (
        <dl class="stats">
          <Stat label="Paths" hint="no route has shown it" tone="warn">
            cannot tell
          </Stat>
        </dl>
      ) : (
        <Answer r={r} params={params} />
      )}
      {r.hops.length > 0 && r.paths > 0 && (
        <Card id="paths" title="Paths whose last trace crossed it">
          <PathTable
            id={question}
            name="paths"
            params={params}
            query={() => ({ through: r.hops.join(), filter: r.filter })}
            show={(page) => <Latest page={page} />}
          />
        </Card>
      )}
    </>
  );
  return <Await live={live} show={show} />;
}

const hop = (s?: Suspect) => (s ? s.name || `${s.address} ${asName(s.asn)}`.trim() : "–");

function Answer({ r, params }: { r: GetImpactResponse; params: Params }) {
  const some = (n: number) => roughly(r.sampled < r.paths, n);
  return (
    <>
      <dl class="stats">
        <Stat label="Paths" hint="cross it now">
          <Maybe href={r.hops.length && r.paths ? varied({ show: "paths" }) : undefined}>{number(r.paths)}</Maybe>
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
                cell: (d) =>
                  d.eventId ? (
                    <a href={eventLink(d.eventId, { at: iso(millis(d.seenAt)) })}>Event {String(d.eventId)}</a>
                  ) : (
                    "no event"
                  ),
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
          {
            head,
            cell: (s) => (
              <a href={varied({ [head === "Vantage point" ? "vp" : "only"]: s.name, paths: "", show: "" })}>{s.name}</a>
            ),
            class: "fill wrap name",
            plain: true,
          },
          { head: "Paths", cell: (s) => number(s.paths), class: "num" },
          { head: "Weight", cell: (s) => number(s.weight), class: "num" },
          { head: "", cell: (s) => <Meter part={s.weight} whole={rows[0]!.weight} />, class: "wide" },
        ]}
      />
      <MoreRows rows={more} params={params} />
    </Card>
  );
}
