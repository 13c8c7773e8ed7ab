// How much of a span of time was watched. To have found nothing says nothing of the rest.
import { count, millis, number, percent, period, span, when } from "../format";
import { GapReason, type Gap, type Watched } from "../messages";
import { eventLink } from "../router";

const reasons: Record<GapReason, string> = {
  [GapReason.UNSPECIFIED]: "not watched",
  [GapReason.BEFORE_HISTORY]: "before the history begins",
  [GapReason.UNRECORDED]: "no record was kept, or a salvage lost it",
  [GapReason.PAUSED]: "probing was paused",
  [GapReason.OFFLINE]: "the prober was not heard",
  [GapReason.BLIND]: "no probe got through",
  [GapReason.CUT_OFF]: "the vantage point was cut off",
  [GapReason.IDLE]: "no probe was sent",
  [GapReason.UNDISCOVERED]: "no route was known yet",
  [GapReason.EXCLUDED]: "excluded from probing",
  [GapReason.REMOVED]: "not tracked",
};

function describe(gap: Gap): string {
  const others = gap.vantagePoints - gap.names.length;
  const names = gap.names.join(", ") + (others > 0 ? ` and ${number(others)} more` : "");
  const time = period({ beganAt: gap.since, closedAt: gap.until }) + (gap.inPart ? ", in part" : "");
  return `${time}: ${reasons[gap.reason] ?? reasons[0]} (${count(Number(gap.paths), "path")}${names && " from " + names})`;
}

export const allChecked = ({ checks: c, paths }: Watched) => c?.sampled === paths && c.during === paths;

export const silentNote = "cannot be seen. Track an address that answers.";

/** Which paths were probed themselves, and which cannot show an outage. */
function Checks({ watched: w }: { watched: Watched }) {
  const c = w.checks;
  if (!c) return null;
  const some = (n: bigint, what = "") => (n ? `${c.sampled < w.paths ? "about " : ""}${number(n)}${what}` : "");
  const parts = [`${some(c.during) || "none"} had their last check in that time`];
  parts.push(some(c.after, " after it"), some(c.before, " before it"), some(c.never, " none yet"));
  const [paths, wait] = [count(Number(w.paths), "path"), millis(w.until) - millis(c.oldest)];
  return (
    <p class="note">
      {allChecked(w)
        ? `Every path was checked in that time (${number(w.paths)}).`
        : c.during === w.paths
          ? `All of a sample of ${number(c.sampled)} of its ${paths} were checked in that time.`
          : `Of ${paths}, ${parts.filter(Boolean).join(", ")}.`}
      {c.oldest && ` The oldest check is from ${when(c.oldest)} UTC.`}
      {c.oldest && wait >= 1000 && ` By the end, that path had gone ${span(wait)} without another.`}
      {c.during < w.paths && " A change of only a few paths may have gone unseen."}
      {!!c.stopped && ` Paths that are refused, loop or go dark now: ${some(c.stopped)}.`}
      {!!c.silent && ` Paths whose destinations do not answer: ${some(c.silent)}. Outages of those ${silentNote}`}
      {!!c.balanced &&
        ` Paths that take one of several equal-cost branches: ${some(c.balanced)}. A fault on another branch does not show in them.`}
      {!!c.hidden &&
        ` Paths that cross silent routers or a tunnel: ${some(c.hidden)}. A reroute among those routers cannot be seen.`}
    </p>
  );
}

/** The events that hit another equal-cost branch than these paths take. */
function Exposures({ watched: { exposures } }: { watched: Watched }) {
  return (
    <>
      {exposures.map((x) => (
        <p class="note warn">
          Exposed to <a href={eventLink(x.eventId, { round: String(x.round), show: "exposed" })}>event {String(x.eventId)}</a>,{" "}
          {period(x)} UTC: {count(Number(x.paths), "path")}. It hit another equal-cost branch, which other flows to their
          destinations take.
        </p>
      ))}
    </>
  );
}

/** The gaps are folded away unless open is set, as it should be beside an answer that found nothing. */
export function Gaps({ watched: w, open }: { watched?: Watched; open?: boolean }) {
  if (!w) return null;
  if (!w.paths && !w.gaps.length) return <p class="note">No tracked path matches, so nothing could have been seen.</p>;
  const time = `${period({ beganAt: w.since, closedAt: w.until })} UTC`;
  return (
    <>
      {w.gaps.length ? (
        <details class="gaps" open={open}>
          <summary class="warn">
            Watched for {percent(w.share, 1)} of {time}. What happened in the gaps may have gone unseen.
          </summary>
          <ul class="reasons">
            {w.gaps.map((gap) => (
              <li>{describe(gap)}</li>
            ))}
            {w.moreGaps > 0 && <li>{count(w.moreGaps, "smaller gap")}</li>}
          </ul>
        </details>
      ) : (
        <p class="note">{allChecked(w) ? `Watched for all of ${time}.` : `Probing ran without a break from ${time}.`}</p>
      )}
      <Checks watched={w} />
      <Exposures watched={w} />
    </>
  );
}
