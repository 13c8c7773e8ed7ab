// Events as a table, and on a timeline.
import type { Timestamp } from "@bufbuild/protobuf/wkt";
import { ago, count, lasted, millis, number, percent, short, verified, when } from "../format";
import type { Event, ListEventsResponse } from "../messages";
import { eventLink } from "../router";
import { Rule, scale, TimeAxis } from "./axis";
import { Near } from "./summary";
import { Empty, EventBadges, Meter, Sized, statusName, Table } from "./ui";

const size = (e: Event) => e.tally?.reported ?? 0;

export function EventTable({ events, asOf }: { events: Event[]; asOf?: Timestamp }) {
  return (
    <Table
      rows={events}
      keyOf={(e) => e.id}
      columns={[
        { head: "Event", cell: (e) => <a href={eventLink(e.id)}>Event {String(e.id)}</a> },
        { head: "Status", cell: (e) => <EventBadges event={e} /> },
        { head: "Near", cell: (e) => <Near event={e} />, class: "fill wrap" },
        { head: "Paths", cell: (e) => <b>{number(size(e))}</b>, class: "num" },
        { head: "Vantage points", cell: (e) => e.tally?.vantagePoints, class: "num" },
        {
          head: "Verified",
          cell: (e) => (
            <span class="gauge">
              <Meter part={verified(e)} whole={size(e)} /> {percent(verified(e), size(e))}
            </span>
          ),
        },
        { head: "Began (UTC)", cell: (e) => when(e.beganAt) },
        { head: "Lasted", cell: (e) => lasted(e, asOf), class: "num" },
      ]}
    />
  );
}

/** Says what a lack of events is worth. */
export function NoEvents({ list: { coverage: c, asOf } }: { list: ListEventsResponse }) {
  if (!c) return <Empty>No events.</Empty>;
  if (!c.paths) return <Empty>No tracked path matches, so nothing could have been seen.</Empty>;
  return (
    <Empty>
      No events. Of the {count(c.paths, "path")} that match, {number(c.checkedLastMinute)} were checked in the last minute,{" "}
      {number(c.checkedLastHour)} in the last hour and {number(c.checkedLastDay)} in the last day. Oldest check:{" "}
      {ago(c.oldestCheck, asOf)}.
    </Empty>
  );
}

/** Each event is a bar from its beginning to its end, the higher the more paths it moved. */
export function Timeline({ events, from, to }: { events: Event[]; from: number; to: number }) {
  const decades = Math.max(3, ...events.map((e) => Math.ceil(Math.log10(size(e) + 1))));
  const draw = (width: number) => {
    const [left, right, bottom] = [48, width - 24, 194];
    const [x, y] = [scale(from, to, left, right), scale(0, decades, bottom - 8, 22)];
    const at = (t: number) => x(Math.min(to, Math.max(from, t)));
    return (
      <svg width={width} height={220} role="img" aria-label="Timeline of the events that the table lists">
        {Array.from({ length: decades + 1 }, (_, d) => (
          <Rule y={y(d)} left={left} right={right} label={short(10 ** d)} />
        ))}
        <TimeAxis from={from} to={to} x={x} bottom={bottom} />
        {events
          .toSorted((a, b) => size(a) - size(b))
          .map((e, rank) => {
            const [level, start, end] = [Math.log10(Math.max(1, size(e))), at(millis(e.beganAt)), at(millis(e.closedAt) || to)];
            return (
              <a key={e.id} href={eventLink(e.id)} tabindex={-1} class={`bar ${e.maintenance ? "planned" : statusName(e)}`}>
                <title>{`Event ${e.id}, ${statusName(e)}: ${count(size(e), "path")}`}</title>
                {e.round > 1 && <line class="earlier" x1={at(millis(e.firstSeen))} x2={start} y1={y(level)} y2={y(level)} />}
                {rank === events.length - 1 && (
                  <text
                    x={Math.max(end, left + 180)}
                    y={y(level) - 10}
                    text-anchor="end"
                  >{`Event ${e.id}: ${count(size(e), "path")}`}</text>
                )}
                <line x1={start} x2={end} y1={y(level)} y2={y(level)} stroke-width={4 + level} />
              </a>
            );
          })}
      </svg>
    );
  };
  return <Sized draw={draw} />;
}
