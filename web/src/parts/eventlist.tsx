// Events as a table, and on a timeline.
import type { Timestamp } from "@bufbuild/protobuf/wkt";
import { count, lasted, millis, number, percent, period, roundsHit, short, verified } from "../format";
import type { Event } from "../messages";
import { eventLink, type Params } from "../router";
import { Rule, scale, TimeAxis } from "./axis";
import { Harmed, Where } from "./summary";
import { EventBadges, Sized, statusName, Table, type Column } from "./ui";

const size = (e: Event) => e.tally?.reported ?? 0;

/** The params that open an event, or one of its paths, at the last round that moved any path that was asked about. */
export function lastHit(e: Event): Params {
  const round = roundsHit(e).at(-1)?.number ?? e.round;
  return { round: round === e.round ? undefined : String(round) };
}

/** How many rounds a row lists before it folds the others away. */
const roundsShown = 3;

function Times({ event, counted }: { event: Event; counted: boolean }) {
  const rounds = roundsHit(event).toReversed();
  const lines = rounds.map((r) => (
    <div>
      {period(r)}
      {counted && rounds.length > 1 && <span class="faint">, {count(r.paths ?? 0, "path")}</span>}
    </div>
  ));
  return (
    <>
      {lines.length ? lines.slice(0, roundsShown) : period(event)}
      {lines.length > roundsShown && (
        <details>
          <summary>{count(lines.length - roundsShown, "earlier round")}</summary>
          {lines.slice(roundsShown)}
        </details>
      )}
    </>
  );
}

/** With only, the events were listed under that filter, and each leads to the paths that it picks. */
export function EventTable({ events, asOf, only }: { events: Event[]; asOf?: Timestamp; only?: string }) {
  const href = (e: Event) => eventLink(e.id, only && !e.atAsn ? { only, ...lastHit(e), show: "paths" } : {});
  const whole: Column<Event>[] = [
    { head: "Lasted", cell: (e) => lasted(e, asOf), class: "num" },
    { head: "Verified", cell: (e) => percent(verified(e), size(e)), class: "num" },
  ];
  return (
    <Table
      rows={events}
      keyOf={(e) => e.id}
      columns={[
        { head: "Event", cell: (e) => <a href={href(e)}>Event {String(e.id)}</a>, plain: true },
        { head: "Status", cell: (e) => <EventBadges event={e} />, plain: true },
        { head: "Effect", cell: (e) => <Harmed effect={e.effect} />, plain: true },
        { head: "Paths", cell: (e) => <b>{number((only && roundsHit(e).at(-1)?.paths) || size(e))}</b>, class: "num" },
        {
          head: "Where",
          cell: (e) => (
            <>
              <Where event={e} />
              <div class="faint">
                {!only && !!e.effect?.hit.length && `Hits ${e.effect.hit.map((share) => share.name).join(", ")}`}
              </div>
            </>
          ),
          class: "fill wrap",
          plain: true,
        },
        { head: "When (UTC)", cell: (e) => <Times event={e} counted={!!only} />, plain: true },
        ...(only ? [] : whole),
      ]}
    />
  );
}

/** Each round of an event is a bar from its beginning to its end, the higher the more paths it moved. */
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
            const [level, end] = [Math.log10(Math.max(1, size(e))), at(millis(e.closedAt) || to)];
            const rounds = (e.rounds.length ? e.rounds : [e]).filter(
              (r) => (millis(r.closedAt) || to) >= from && millis(r.beganAt) <= to,
            );
            return (
              <a key={e.id} href={eventLink(e.id)} tabindex={-1} class={`bar ${e.maintenance ? "planned" : statusName(e)}`}>
                <title>{`Event ${e.id}, ${statusName(e)}: ${count(size(e), "path")}`}</title>
                {e.round > 1 && <line class="earlier" x1={at(millis(e.firstSeen))} x2={end} y1={y(level)} y2={y(level)} />}
                {rank === events.length - 1 && (
                  <text
                    x={Math.max(end, left + 180)}
                    y={y(level) - 10}
                    text-anchor="end"
                  >{`Event ${e.id}: ${count(size(e), "path")}`}</text>
                )}
                {rounds.map((r) => (
                  <line
                    x1={at(millis(r.beganAt))}
                    x2={at(millis(r.closedAt) || to)}
                    y1={y(level)}
                    y2={y(level)}
                    stroke-width={4 + level}
                  />
                ))}
              </a>
            );
          })}
      </svg>
    );
  };
  return <Sized draw={draw} />;
}
