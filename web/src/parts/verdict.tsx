// The line with which a search begins: yes or no, with the times, or with what the no is worth.
import { ago, count, millis, number, period, roundsHit } from "../format";
import type { Change, Event, ListEventsResponse } from "../messages";
import { pathLink, searchLink } from "../router";

/** What is known of the thing searched for as a place on the way, rather than as an end of paths. */
export interface OnTheWay {
  /** Those in which it is a suspect, and those whose paths cross it. */
  events: Event[];
  suspectIn: Event[];
  crossing: number;
}

/** The round that goes on, or else the last. */
function latestOf(events: Event[]) {
  const hits = events.flatMap((event) => roundsHit(event).map((round) => ({ event, round })));
  hits.sort((a, b) => millis(a.round.beganAt) - millis(b.round.beganAt));
  const latest = hits.findLast((hit) => !hit.round.closedAt) ?? hits.at(-1);
  return latest && { ...latest, times: hits.length };
}

type Props = { q: string; way: "to" | "from"; list: ListEventsResponse; onTheWay?: OnTheWay; change?: Change };

export function Verdict({ q, way, list: { events, nextPageToken, coverage: c, watched, asOf }, onTheWay, change }: Props) {
  const latest = latestOf(events) ?? latestOf(onTheWay?.events ?? []);
  if (latest) {
    const { event, round, times } = latest;
    const lost = event.effect?.round === round.number && event.effect.unreachable;
    const passed = onTheWay?.suspectIn.includes(event)
      ? `${q} is a suspect in event ${event.id}`
      : `Event ${event.id} moved paths that cross ${q} before or after`;
    const moved = `Event ${event.id} moved ${count(round.paths ?? 0, "path")} ${event.atAsn ? "at" : way} ${q}`;
    return (
      <p class={`banner verdict ${round.closedAt ? "warn" : "bad"}`}>
        <b>{round.closedAt ? "Yes, earlier." : "Yes, now."}</b> {events.length ? moved : passed}
        {lost ? ` and cut off ${event.effect!.sampled < event.effect!.paths ? "about " : ""}${number(lost)}` : ""},{" "}
        {round.closedAt && "from "}
        {period(round)} UTC.{" "}
        {(times > 1 || nextPageToken) && `It has been hit ${nextPageToken ? "at least " : ""}${count(times, "time")}.`}
      </p>
    );
  }
  if (!c?.paths && onTheWay?.crossing) {
    return (
      <p class="banner verdict plain">
        <b>A hop.</b> {q} is on {count(onTheWay.crossing, "path")}, and is a suspect in no recent incident.
      </p>
    );
  }
  if (!c?.paths) {
    return (
      <p class="banner verdict plain">
        <b>Not tracked.</b> No path {way === "to" ? "ends" : "begins"} at {q}, and no event has been placed there.{" "}
        {c?.nearest && (
          <>
            The nearest tracked address is <a href={searchLink(c.nearest)}>{c.nearest}</a>.
          </>
        )}
      </p>
    );
  }
  if (change) {
    return (
      <p class="banner verdict warn">
        <b>Yes, but in no event.</b> Paths {way} {q} have changed, such as{" "}
        <a href={pathLink(change.vantagePoint, change.destination)}>
          {change.vantagePoint} to {change.destination}
        </a>{" "}
        {ago(change.route?.measuredAt, asOf)}. <code>changewatch changes</code> lists them all.
      </p>
    );
  }
  const whole = !watched?.gaps.length;
  return (
    <p class={`banner verdict ${whole ? "good" : "plain"}`}>
      <b>{whole ? "No." : "Not while it was watched."}</b> No event has moved a path {way} {q}. Of its {count(c.paths, "path")},{" "}
      {number(c.checkedLastMinute)} were checked in the last minute, {number(c.checkedLastHour)} in the last hour and{" "}
      {number(c.checkedLastDay)} in the last day. Oldest check: {ago(c.oldestCheck, asOf)}.
    </p>
  );
}
