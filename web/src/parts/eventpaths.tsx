// An event's paths, with their filters and their export.
import { Code, ConnectError, type CallOptions } from "@connectrpc/connect";
import { useLayoutEffect, useRef } from "preact/hooks";
import { api, type PathQuery } from "../api";
import { narrowing } from "../filter";
import { movedStates, period, stateNames, stateOf, words } from "../format";
import type { Event, ListPathsResponse } from "../messages";
import { go, varied, type Params } from "../router";
import { Download, pathsAsCSV } from "./export";
import { Namesake } from "./namesake";
import { allPages, Moves, PagedPaths, PathTable, type Lister } from "./paths";
import { evidenceNote } from "./summary";
import { Card } from "./ui";

export const roundOf = (params: Params) => Number(/^\d{1,9}$/.exec(params.round ?? "")?.[0] ?? 0);

/** The choices in the list of states that are no state of the ledger. */
const groupings = ["", "all", "unreachable", "unreturned"];

function statesOf(text: string) {
  if (groupings.includes(text)) return text === "all" ? [] : movedStates;
  return text.split(",").map((name) => {
    if (!stateNames.some((known) => known === name)) throw new ConnectError(`there is no state "${name}"`, Code.InvalidArgument);
    return stateOf(name);
  });
}

async function queryOf(eventId: bigint, params: Params, call: CallOptions): Promise<PathQuery> {
  const states = statesOf(params.state ?? "");
  const unreachable = params.state === "unreachable";
  const among = { eventId, round: roundOf(params) };
  return { ...among, states, unreachable, ...(await narrowing(params.only ?? "", among, call)) };
}

/** Each round of a flap has files of its own. */
export const fileName = (latest: Event, round: number | string) =>
  `event-${latest.id}${latest.round > 1 ? `-round-${round}` : ""}`;

export function EventPaths({ event, params }: { event: Event; params: Params }) {
  const { id } = event;
  const box = useRef<HTMLInputElement>(null);
  // The box is left alone when the address only catches up with it, since more may have been typed.
  const entered = useRef<string | undefined>(undefined);
  useLayoutEffect(() => {
    if (box.current && entered.current !== (params.only ?? "")) box.current.value = params.only ?? "";
    entered.current = undefined;
  }, [params]);
  // What has been typed counts as entered as soon as anything else in the card is used.
  const typed = () => (box.current ? box.current.value.trim() : params.only);
  const set = (change: Params) => go(varied({ only: typed(), round: from.round, at: "", ...change, paths: "", show: "paths" }));
  const enter = () => {
    if (typed() !== (params.only ?? "")) entered.current = typed();
    set({});
  };
  const unreturned = params.state === "unreturned";
  // The rows, their count, the file and a path's page stay with this round, even when the event happens again.
  const from = { event: String(id), round: String(roundOf(params) || event.round) };
  const file = fileName(event, from.round);
  const asked = { ...params, round: from.round };
  const renew = () => typed() !== (params.only ?? "") && (set({}), true);
  const notBack =
    (only?: string): Lister =>
    async (page, call) => {
      const { round, filter, through } = await queryOf(id, { ...asked, only }, call);
      return api.listUnreturned({ ...page, eventId: id, round, filter, through }, call);
    };
  const save = async (signal: AbortSignal, progress: (text: string) => void) => {
    const [only, call] = [typed(), { signal }];
    renew();
    if (unreturned) return pathsAsCSV(allPages(notBack(only), true, call), progress);
    const query = await queryOf(id, { ...asked, only }, call);
    return pathsAsCSV(api.streamPaths({ ...query, routes: true, compact: true }, call), progress);
  };
  const tools = (
    <>
      <input
        ref={box}
        type="search"
        aria-label="Narrow the paths"
        placeholder="Vantage point, prefix, AS, label or hop"
        onKeyDown={(key) => key.key === "Enter" && enter()}
        onInput={() => !typed() && params.only && enter()}
      />
      {event.rounds.length > 1 && (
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
        {![...groupings, ...stateNames].includes(params.state ?? "") && (
          <option value={params.state}>{words(params.state).replaceAll(",", ", ")}</option>
        )}
      </select>
      <Download label="Export CSV" name={`${file}${unreturned ? "-not-back" : ""}.csv`} make={save} />
    </>
  );
  const paging = {
    id: JSON.stringify([from, params.state, params.only]),
    name: "paths",
    params,
    renew,
    pinned: { round: from.round },
    show: (page: ListPathsResponse) => <Moves page={page} from={from} />,
  };
  return (
    <Card
      id="paths"
      title="Paths"
      tools={tools}
      note={
        <>
          {evidenceNote} For Parquet:{" "}
          <code>{`changewatch export event ${id}${event.round > 1 ? ` --round ${from.round}` : ""} -o ${file}.parquet`}</code>. As
          JSON lines: <code>{`${location.origin}/paths?event_id=${id}&round=${from.round || event.round}`}</code>
        </>
      }
    >
      <Namesake text={params.only ?? ""} hrefOf={(only) => varied({ only, paths: "", show: "paths" })} />
      {unreturned ? (
        <PagedPaths {...paging} list={notBack(params.only)} />
      ) : (
        <PathTable {...paging} query={(call) => queryOf(id, asked, call)} />
      )}
    </Card>
  );
}
