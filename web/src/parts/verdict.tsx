// The line with which a search begins: yes or no, with the times, or with what the no is worth.
import { ago, count, millis, number, period, roundsHit, when } from "../format";
import { Presence, type Change, type Event, type ListEventsResponse, type Watched } from "../messages";
import { pathLink, searchLink } from "../router";
import { onlyUnheard } from "./summary";
import { allChecked } from "./watched";

/** What is known of the thing searched for as a place on the way, rather than as an end of paths. */
export interface OnTheWay {
  /** Those in which it is a suspect, and those whose paths cross it. */
  events: Event[];
  crossing: number;
}

/** An event's rounds may be at different places. */
const roundsThere = (e: Event) => roundsHit(e).filter((round) => round.presence || !e.rounds.some((r) => r.presence));

/** Since when all has been watched, if the only gaps are those with which any history begins, and the lesser part of it. */
function wholeSince({ since, until, gaps, moreGaps }: Watched) {
  let from = since;
  for (const gap of gaps) {
    if (millis(gap.since) > millis(from) + startUp) return undefined;
    if (millis(gap.until) > millis(from)) from = gap.until;
  }
  return !moreGaps && 2 * millis(from) < millis(since) + millis(until) ? from : undefined;
}

/** A cluster's parts start within so many milliseconds of each other. */
const startUp = 3000;

/** The round that goes on, or else the last. */
function latestOf(events: Event[]) {
  const hits = events.flatMap((event) => roundsThere(event).map((round) => ({ event, round })));
  hits.sort((a, b) => millis(a.round.beganAt) - millis(b.round.beganAt));
  const latest = hits.findLast((hit) => !hit.round.closedAt) ?? hits.at(-1);
  return latest && { ...latest, times: hits.length, unsure: hits.some((hit) => hit.round.presence === Presence.PERHAPS) };
}

type Props = { q: string; way: "to" | "from"; list: ListEventsResponse; onTheWay?: OnTheWay; change?: Change };

export function Verdict({ q, way, list: { events, nextPageToken, coverage: c, watched, asOf }, onTheWay, change }: Props) {
  const passing = onTheWay?.events ?? [];
  const latest = latestOf(events) ?? latestOf(passing.filter((e) => e.rounds.some((round) => round.presence)));
  if (latest) {
    const { event, round, times, unsure } = latest;
    const effect = event.effect?.round === round.number ? event.effect : undefined;
    const lost = effect?.unreachable || effect?.healed;
    const rough = effect && (effect.unreachable ? effect.sampled : effect.measured) < effect.paths;
    const guess = round.presence === Presence.PERHAPS;
    const passed = guess ? `${q} is a suspect in event ${event.id}` : `Event ${event.id} is placed at ${q}`;
    const where = event.atAsn ? (guess ? ", and may be at" : " at") : ` ${way}`;
    const moved = `Event ${event.id} moved ${count(round.paths ?? 0, "path")}${where} ${q}`;
    return (
      <p class={`banner verdict ${round.closedAt ? "warn" : "bad"}`}>
        <b>{`${guess ? "Perhaps" : "Yes"}, ${round.closedAt ? "earlier" : "now"}.`}</b> {events.length ? moved : passed}
        {lost
          ? ` and ${onlyUnheard(effect) ? "lost the replies of" : "cut off"} ${rough ? "about " : ""}${number(lost)}${effect.unreachable ? "" : " for a time"}`
          : ""}
        , {round.closedAt && "from "}
        {period(round)} UTC.{" "}
        {(times > 1 || nextPageToken) &&
          `It ${unsure ? "may have" : "has"} been hit ${nextPageToken ? "at least " : ""}${count(times, "time")}.`}
      </p>
    );
  }
  const exposure = watched?.exposures[0];
  if (exposure) {
    return (
      <p class={`banner verdict ${exposure.closedAt ? "warn" : "bad"}`}>
        <b>Exposed.</b> No path {way} {q} moved, but other flows take an equal-cost branch that event {String(exposure.eventId)}{" "}
        hit, {exposure.closedAt && "from "}
        {period(exposure)} UTC.
      </p>
    );
  }
  const crossed = latestOf(passing);
  if (crossed) {
    return (
      <p class="banner verdict plain">
        <b>Only on the way.</b> Event {String(crossed.event.id)} moved paths that cross {q} before or after,{" "}
        {crossed.round.closedAt && "from "}
        {period(crossed.round)} UTC. No event has been placed there{c?.paths ? `, or has moved a path ${way} it` : ""}.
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
  const since = watched?.gaps.length ? wholeSince(watched) : undefined;
  const whole = since || !watched?.gaps.length;
  const seen = watched?.checks;
  const sure =
    whole && watched && allChecked(watched) && ![seen?.stopped, seen?.silent, seen?.balanced, seen?.hidden].some(Boolean);
  return (
    <p class={`banner verdict ${sure ? "good" : "plain"}`}>
      <b>{sure ? "No." : whole ? "None seen." : "Not while it was watched."}</b> No event has moved a path {way} {q}
      {since && ` since ${when(since)} UTC`}. Of its {count(c.paths, "path")}, {number(c.checkedLastMinute)} were checked in the
      last minute, {number(c.checkedLastHour)} in the last hour and {number(c.checkedLastDay)} in the last day. Oldest check:{" "}
      {ago(c.oldestCheck, asOf)}. A path is one flow, so a fault on another equal-cost branch, or inside a tunnel, may not show.
    </p>
  );
}
