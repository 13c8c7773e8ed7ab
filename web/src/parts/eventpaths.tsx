// An event's paths, with their filters and their export.
import type { CallOptions } from "@connectrpc/connect";
import { useLayoutEffect, useRef } from "preact/hooks";
import { api, type PathQuery } from "../api";
import { narrowing } from "../filter";
import { movedStates, period, stateNames, stateOf, words } from "../format";
import type { Event, ListPathsResponse } from "../messages";
import { go, varied, type Params } from "../router";
import { Download, pathsAsCSV } from "./export";
import { Moves, PagedPaths, PathTable } from "./paths";
import { evidenceNote } from "./summary";
import { Card } from "./ui";

export const roundOf = (params: Params) => Number(/^\d{1,9}$/.exec(params.round ?? "")?.[0] ?? 0);

async function queryOf(eventId: bigint, params: Params, call: CallOptions): Promise<PathQuery> {
  const state = stateNames.find((name) => name === params.state);
  const states = state ? [stateOf(state)] : params.state === "all" ? [] : movedStates;
  const unreachable = params.state === "unreachable";
  return { eventId, round: roundOf(params), states, unreachable, ...(await narrowing(params.only ?? "", call)) };
}

export function EventPaths({ event, params }: { event: Event; params: Params }) {
  const { id } = event;
  const box = useRef<HTMLInputElement>(null);
  useLayoutEffect(() => void (box.current && (box.current.value = params.only ?? "")), [params.only, params.state]);
  // What has been typed counts as entered as soon as anything else in the card is used.
  const typed = () => (box.current ? box.current.value.trim() : params.only);
  const set = (change: Params) => go(varied({ only: typed(), ...change, paths: "", show: "paths" }));
  const save = async (signal: AbortSignal, progress: (text: string) => void) => {
    const only = typed();
    if (only !== (params.only ?? "")) set({});
    return pathsAsCSV(await queryOf(id, { ...params, only }, { signal }), signal, progress);
  };
  const unreturned = params.state === "unreturned";
  const tools = (
    <>
      {!unreturned && (
        <input
          ref={box}
          type="search"
          aria-label="Narrow the paths"
          placeholder="Vantage point, prefix, AS, label or hop"
          onKeyDown={(key) => key.key === "Enter" && set({})}
        />
      )}
      {!unreturned && event.rounds.length > 1 && (
        <select aria-label="Round" value={params.round ?? ""} onChange={(e) => set({ round: e.currentTarget.value })}>
          <option value="">latest round</option>
          {event.rounds.toReversed().map((r) => (
            <option value={r.number}>{`round ${r.number}, ${period(r)}`}</option>
          ))}
        </select>
      )}
      <select aria-label="State" value={params.state ?? ""} onChange={(e) => set({ state: e.currentTarget.value })}>
        <option value="">moved</option>
        <option value="unreachable">unreachable</option>
        {(event.closedAt || unreturned) && <option value="unreturned">not back</option>}
        <option value="all">every state</option>
        {stateNames.map((name) => (
          <option value={name}>{words(name)}</option>
        ))}
      </select>
      {!unreturned && <Download label="Export CSV" name={`event-${id}.csv`} make={save} />}
    </>
  );
  // A path's page stays with this round, even when the event happens again.
  const from = { event: String(id), round: String((!unreturned && roundOf(params)) || event.round) };
  const paging = {
    id: JSON.stringify([from, params.state, params.only]),
    name: "paths",
    params,
    show: (page: ListPathsResponse) => <Moves page={page} from={from} />,
  };
  return (
    <Card
      id="paths"
      title="Paths"
      tools={tools}
      note={
        <>
          {evidenceNote} For Parquet: <code>{`changewatch export event ${id} -o event-${id}.parquet`}</code>
        </>
      }
    >
      {unreturned ? (
        <PagedPaths {...paging} list={(page, call) => api.listUnreturned({ ...page, eventId: id }, call)} />
      ) : (
        <PathTable {...paging} query={(call) => queryOf(id, params, call)} />
      )}
    </Card>
  );
}
