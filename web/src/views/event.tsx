import { api, type PathQuery } from "../api";
import { stateNames, stateOf, words } from "../format";
import { useLive } from "../live";
import { NodeKind, PathState, type Description, type GraphNode } from "../messages";
import { Download, pathsAsCSV } from "../parts/export";
import { RouteGraph } from "../parts/graph";
import { Await } from "../parts/loading";
import { PathTable } from "../parts/paths";
import { ProgressChart } from "../parts/progress";
import { Figures, Headline, Impacts, Ledger, ledgerNote, sampleNote } from "../parts/summary";
import { Card, Choice } from "../parts/ui";
import { go, searchLink, varied, type Params } from "../router";
import { filterOf } from "./search";

export function EventView({ id, params }: { id: bigint; params: Params }) {
  const live = useLive(String(id), 2000, (call) => api.describeEvent({ id }, call));
  return <Await live={live} show={(d) => <Described d={d} asked={id} params={params} />} />;
}

/** A link that narrows the table of paths, and leads to it. */
const narrowed = (params: Params) => varied({ ...params, page: "", show: "paths" });

function nodeLink(n: GraphNode) {
  if (!n.id) return undefined;
  return n.kind === NodeKind.HOP || n.kind === NodeKind.NETWORK ? searchLink(n.id) : narrowed({ only: n.id });
}

function Described({ d, asked, params }: { d: Description; asked: bigint; params: Params }) {
  const e = d.event!;
  const report = async (signal: AbortSignal) =>
    new Blob([(await api.getReport({ id: e.id }, { signal })).html], { type: "text/html" });
  const groups = {
    origins: ["Origin AS", d.origins],
    labels: ["Label", d.labels],
    "": ["Vantage point", d.vantagePoints],
  } as const;
  const who = params.who === "origins" || params.who === "labels" ? params.who : "";
  return (
    <>
      <div class="top">
        <Headline d={d} prefix="Event" hrefOf={searchLink} />
        <div class="tools">
          <Download label="Save post-mortem" name={`event-${e.id}.html`} make={report} />
        </div>
      </div>
      {e.id !== asked && <p class="note">Event {String(asked)} proved to be part of this one.</p>}
      <Figures d={d} />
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
        <RouteGraph likeliest={e.suspects[0]} graph={params.level === "as" ? d.networks : d.routers} hrefOf={nodeLink} />
      </Card>
      <div class="columns">
        <div>
          <Card title="Found and verified">
            <ProgressChart description={d} />
          </Card>
          <Card title="Ledger" note={ledgerNote(e.tally!)}>
            <Ledger tally={e.tally!} hrefOf={(state) => narrowed({ state })} />
          </Card>
        </div>
        <Card
          title="Who is affected"
          note="Round-trip times are medians, to the farthest hop past the change that was timed both before and after."
          tools={
            <Choice
              label="Group by"
              value={who}
              options={[
                ["", "Vantage points"],
                ["origins", "Origins"],
                ["labels", "Labels"],
              ]}
              pick={(who) => go(varied({ who, show: "" }))}
            />
          }
        >
          <Impacts d={d} head={groups[who][0]} rows={groups[who][1]} hrefOf={(only) => narrowed({ only })} />
        </Card>
      </div>
      <Paths id={e.id} params={params} />
    </>
  );
}

function Paths({ id, params }: { id: bigint; params: Params }) {
  const state = stateNames.find((name) => name === params.state);
  const states = state ? [stateOf(state)] : params.state === "all" ? [] : [PathState.CHANGED, PathState.INFERRED_CHANGED];
  const query: PathQuery = { eventId: id, states, filter: filterOf(params.only ?? "") };
  const set = (change: Params) => go(varied({ ...change, page: "" }));
  const tools = (
    <>
      <input
        key={params.only}
        type="search"
        aria-label="Narrow the paths"
        placeholder="Vantage point, prefix, AS or label"
        defaultValue={params.only}
        onKeyDown={(key) => key.key === "Enter" && set({ only: key.currentTarget.value.trim() })}
      />
      <select aria-label="State" value={params.state ?? ""} onChange={(event) => set({ state: event.currentTarget.value })}>
        <option value="">moved</option>
        <option value="all">every state</option>
        {stateNames.map((name) => (
          <option value={name}>{words(name)}</option>
        ))}
      </select>
      <Download label="Export CSV" name={`event-${id}.csv`} make={(signal, progress) => pathsAsCSV(query, signal, progress)} />
    </>
  );
  return (
    <div id="paths">
      <Card
        title="Paths"
        tools={tools}
        note={
          <>
            For millions of paths, or for Parquet: <code>{`changewatch export event ${id} -o event-${id}.parquet`}</code>
          </>
        }
      >
        <PathTable query={query} params={params} />
      </Card>
    </div>
  );
}
