import { useState } from "preact/hooks";
import { api } from "../api";
import { hopText, vantageText } from "../filter";
import { millis } from "../format";
import { useLive } from "../live";
import { NodeKind, type Description, type Event, type GraphNode } from "../messages";
import { EventPaths, fileName, roundOf } from "../parts/eventpaths";
import { Download } from "../parts/export";
import { RouteGraph } from "../parts/graph";
import { Await, Failure } from "../parts/loading";
import { ProgressChart } from "../parts/progress";
import { Figures, Headline, Impacts, Ledger, ledgerNote, Rounds, sampleNote } from "../parts/summary";
import { Card, Choice } from "../parts/ui";
import { Exposed } from "../parts/exposed";
import { Gaps } from "../parts/watched";
import { RoutersSaid } from "../parts/whose";
import { showPaths } from "../place";
import { eventLink, go, searchLink, varied, type Params } from "../router";

/** A link that knows only a time leads to the round of that time. */
function withRound(params: Params, e: Event): Params {
  const round = e.rounds.findLast((r) => millis(r.beganAt) <= Date.parse(params.at ?? ""));
  return params.round || !round ? params : { ...params, round: String(round.number) };
}

export function EventView({ id, params: given }: { id: bigint; params: Params }) {
  const live = useLive(String(id), 2000, (call) => api.describeEvent({ id }, call));
  const show = (latest: Description) => {
    const params = withRound(given, latest.event!);
    const [e, round] = [latest.event!, roundOf(params)];
    if (round > e.round || (params.round && !round)) {
      return (
        <p class="banner bad" role="alert">
          Event {String(e.id)} has no round {params.round}. <LatestRound />
        </p>
      );
    }
    const view = { latest, asked: id, params };
    return (
      <>
        {round && round !== e.round ? <Earlier {...view} /> : <Described {...view} d={latest} />}
        <EventPaths event={e} params={params} />
      </>
    );
  };
  return <Await live={live} show={show} />;
}

const LatestRound = () => <a href={varied({ round: "", at: "", paths: "", show: "" })}>Latest round</a>;

interface View {
  latest: Description;
  asked: bigint;
  params: Params;
}

/** An earlier round of a flap. The latest holds its room, unseen, until it comes, so that the table of paths keeps its place. */
function Earlier(view: View) {
  const [id, round] = [view.latest.event!.id, roundOf(view.params)];
  const live = useLive(`${id}/${round}`, 4000, (call) => api.describeEvent({ id, round }, call));
  if (live.error && !live.data) return <Failure live={live} />;
  return (
    <div class={live.data ? "round" : "round awaited"} inert={!live.data}>
      <Described {...view} d={live.data ?? view.latest} />
    </div>
  );
}

/** Links from a round's counts to their paths. Any filter that was on is dropped, since the counts knew nothing of it. */
const narrowing = (e: Event) => (params: Params) =>
  varied({ only: "", state: "", round: String(e.round), ...params, paths: "", show: "paths" });

function nodeLink(e: Event, n: GraphNode) {
  const narrowed = narrowing(e);
  if (n.kind === NodeKind.UNREACHABLE) return narrowed({ state: "unreachable" });
  if (!n.id) return undefined;
  if (n.kind === NodeKind.VANTAGE_POINT) return narrowed({ only: vantageText(n.id) });
  if (n.kind === NodeKind.ORIGIN) return narrowed({ only: n.id });
  return n.kind === NodeKind.NETWORK ? searchLink(n.id) : narrowed({ only: hopText(n.id) });
}

function Described({ d, latest, asked, params }: View & { d: Description }) {
  const [e, rounds] = [d.event!, latest.event!.round];
  const round = e.round === rounds ? "" : String(e.round);
  const report = async (signal: AbortSignal) =>
    new Blob([(await api.getReport({ id: e.id, round: e.round }, { signal })).html], { type: "text/html" });
  const inState = (state: string) => narrowing(e)({ state });
  return (
    <>
      <div class="top">
        <Headline d={d} prefix="Event" rounds={rounds} hrefOf={searchLink} />
        <div class="tools">
          <button type="button" onClick={showPaths}>
            Paths
          </button>
          <Copy text={`${e.headline}\n${new URL(eventLink(e.id, { round: String(e.round) }), location.href).href}`} />
          <Download label="Save post-mortem" name={`${fileName(latest.event!, e.round)}.html`} make={report} />
        </div>
      </div>
      {e.id !== asked && <p class="banner info">Event {String(asked)} proved to be part of this one.</p>}
      {round && (
        <p class="banner info">
          This is round {round} of {rounds}. <LatestRound />
        </p>
      )}
      <Figures d={d} hrefOf={inState} />
      <Unwatched event={e} />
      <RoutersSaid event={e} />
      <div class="columns">
        <Who d={d} params={params} />
        <div>
          {latest.event!.rounds.length > 1 && (
            <Card title="Rounds" note={`The figures on this page are those of round ${e.round}.`}>
              <div class="capped">
                <Rounds d={latest} hrefOf={(round) => varied({ round: String(round), paths: "", show: "" })} />
              </div>
            </Card>
          )}
          <Card title="Found and verified">
            <ProgressChart description={latest} />
          </Card>
        </div>
      </div>
      <Card
        title="Routes before and after"
        note={sampleNote(d)}
        tools={
          <Choice
            label="Level"
            value={params.level ?? ""}
            options={[
              ["", "Routers"],
              ["as", "Networks"],
            ]}
            pick={(level) => go(varied({ level, show: "" }))}
          />
        }
      >
        <RouteGraph
          likeliest={e.suspects[0]}
          graph={params.level === "as" ? d.networks : d.routers}
          hrefOf={(n) => nodeLink(e, n)}
        />
      </Card>
      <Card title="Ledger" note={ledgerNote(e.tally!)}>
        <Ledger tally={e.tally!} hrefOf={inState} />
      </Card>
    </>
  );
}

function Unwatched({ event: { id, round } }: { event: Event }) {
  const watched = useLive(`${id}/${round}`, 4000, (call) => api.getEvent({ id, round, watched: true }, call)).data?.watched;
  const exposure = watched?.exposures[0];
  return (
    <>
      {!!watched?.gaps.length && <Gaps watched={{ ...watched, exposures: [] }} />}
      {exposure && <Exposed exposure={exposure} />}
    </>
  );
}

/** The clipboard's own interface is closed to pages that are served without TLS. */
function Copy({ text }: { text: string }) {
  const [copied, setCopied] = useState("");
  const copy = () => {
    const fill = (event: ClipboardEvent) => {
      event.clipboardData?.setData("text/plain", text);
      event.preventDefault();
      setCopied(text);
    };
    addEventListener("copy", fill);
    document.execCommand("copy");
    removeEventListener("copy", fill);
  };
  return (
    <button type="button" onClick={copy}>
      {copied === text ? "Copied" : "Copy for a ticket"}
    </button>
  );
}

/** It opens on the grouping that says most about customers. */
function Who({ d, params }: { d: Description; params: Params }) {
  const groups = [
    { name: "labels", label: "Labels", head: "Label", rows: d.labels },
    { name: "origins", label: "Origins", head: "Origin AS", rows: d.origins },
    { name: "vantage-points", label: "Vantage points", head: "Vantage point", rows: d.vantagePoints },
  ];
  const group = groups.find((g) => g.name === params.who) ?? groups.find((g) => g.rows.length) ?? groups.at(-1)!;
  return (
    <Card
      title="Who is hit"
      note="Round-trip times are medians, to the farthest hop past the change that was timed both before and after. A dash means too few recent times."
      tools={
        <Choice
          label="Group by"
          value={group.name}
          options={groups.map((g) => [g.name, g.label])}
          pick={(who) => go(varied({ who, show: "" }))}
        />
      }
    >
      <div class="capped">
        <Impacts
          d={d}
          head={group.head}
          rows={group.rows}
          hrefOf={(name) => narrowing(d.event!)({ only: group.rows === d.vantagePoints ? vantageText(name) : name })}
        />
      </div>
    </Card>
  );
}
