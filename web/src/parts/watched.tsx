// How much of a span of time was watched. To have found nothing says nothing of the rest.
import { count, number, percent, period } from "../format";
import { GapReason, type Gap, type Watched } from "../messages";

const reasons: Record<GapReason, string> = {
  [GapReason.UNSPECIFIED]: "not watched",
  [GapReason.BEFORE_HISTORY]: "before the history begins",
  [GapReason.UNRECORDED]: "an earlier release kept no record",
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

/** The gaps are folded away unless open is set, as it should be beside an answer that found nothing. */
export function Gaps({ watched: w, open }: { watched?: Watched; open?: boolean }) {
  if (!w) return null;
  const span = `${period({ beganAt: w.since, closedAt: w.until })} UTC`;
  if (!w.gaps.length)
    return (
      <p class="note">{w.paths ? `Watched for all of ${span}.` : "No tracked path matches, so nothing could have been seen."}</p>
    );
  return (
    <details class="gaps" open={open}>
      <summary class="warn">
        Watched for {percent(w.share, 1)} of {span}. What happened in the gaps may have gone unseen.
      </summary>
      <ul class="reasons">
        {w.gaps.map((gap) => (
          <li>{describe(gap)}</li>
        ))}
        {w.moreGaps > 0 && <li>{count(w.moreGaps, "smaller gap")}</li>}
      </ul>
    </details>
  );
}
