// Paths found and verified, against time.
import { millis, short, span, verified } from "../format";
import type { Description, Progress } from "../messages";
import { Rule, scale, TimeAxis } from "./axis";
import { Empty, Sized } from "./ui";

type Point = Pick<Progress, "round" | "reported" | "verified"> & { at: number };

function pointsOf(d: Description): Point[] {
  const e = d.event!;
  const points: Point[] = d.progress.filter((p) => p.round <= d.event!.round).map((p) => ({ ...p, at: millis(p.at) }));
  const at = Math.max(millis(e.closedAt ?? d.asOf), points.at(-1)?.at ?? 0);
  return [...points, { at, round: e.round, reported: e.tally?.reported ?? 0, verified: verified(e) }];
}

/** How long the latest round took to come within 1% of the paths that it has now. */
export function timeToFind(d: Description): string | undefined {
  const e = d.event!;
  const point = d.progress.find((p) => p.round === e.round && p.reported > 0 && p.reported >= 0.99 * (e.tally?.reported ?? 0));
  return point && span(millis(point.at) - millis(e.beganAt));
}

export function ProgressChart({ description }: { description: Description }) {
  if (!description.progress.length) return <Empty>No progress was recorded. It is kept for events of 50 paths or more.</Empty>;
  return (
    <>
      <Sized draw={(width) => <Chart points={pointsOf(description)} width={width} />} />
      <p class="legend">
        <span>
          <i class="swatch inferred_changed" /> found
        </span>
        <span>
          <i class="swatch changed" /> verified by a probe
        </span>
      </p>
    </>
  );
}

function Chart({ points, width }: { points: Point[]; width: number }) {
  const [height, left, right, bottom] = [220, 48, width - 28, 194];
  const [from, to] = [points[0]!.at, points.at(-1)!.at];
  const peak = Math.max(4, ...points.map((p) => p.reported));
  const unit = 10 ** Math.floor(Math.log10(peak / 4));
  const step = unit * [1, 2, 5, 10].find((m) => peak / (m * unit) <= 5)!;
  const rules = Array.from({ length: Math.ceil(peak / step) + 1 }, (_, i) => i * step);
  const [x, y] = [scale(from, to, left, right), scale(0, rules.at(-1)!, bottom, 8)];
  const rounds = [...new Set(points.map((p) => p.round))].map((round) => points.filter((p) => p.round === round));
  // A count holds until the next point, since points are taken only when it has moved.
  const area = (round: Point[], value: (p: Point) => number) =>
    `M${x(round[0]!.at)},${bottom}${round.map((p, i) => `L${x(Math.max(p.at - 1500, round[i - 1]?.at ?? p.at))},${y(value(round[i - 1] ?? p))}L${x(p.at)},${y(value(p))}`).join("")}V${bottom}Z`;
  return (
    <svg width={width} height={height} role="img" aria-label={`Up to ${short(peak)} paths found in ${span(to - from)}`}>
      {rules.map((n) => (
        <Rule y={y(n)} left={left} right={right} label={short(n)} />
      ))}
      <TimeAxis from={from} to={to} x={x} bottom={bottom} />
      {rounds.map((round) => (
        <>
          <path class="area inferred_changed" d={area(round, (p) => p.reported)} />
          <path class="area changed" d={area(round, (p) => p.verified)} />
        </>
      ))}
    </svg>
  );
}
