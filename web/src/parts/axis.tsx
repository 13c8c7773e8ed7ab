// What the charts share: a linear scale, and an axis of time.
import { iso } from "../format";

export const scale = (from: number, to: number, first: number, last: number) => (value: number) =>
  first + ((value - from) / (to - from || 1)) * (last - first);

const steps = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, 86400, 172800, 604800];

export function TimeAxis({ from, to, x, bottom }: { from: number; to: number; x: (t: number) => number; bottom: number }) {
  const most = Math.max(2, (x(to) - x(from)) / 90);
  const step = 1000 * (steps.find((s) => (to - from) / (1000 * s) <= most) ?? 2592000);
  const [start, end] = step < 60_000 ? [11, 19] : step < 86_400_000 ? [11, 16] : [5, 10];
  const ticks: number[] = [];
  for (let t = Math.ceil(from / step) * step; t <= to; t += step) ticks.push(t);
  return (
    <g class="axis">
      {ticks.map((t) => (
        <>
          <line x1={x(t)} x2={x(t)} y1={bottom} y2={bottom + 4} />
          <text x={x(t)} y={bottom + 17} text-anchor="middle">
            {t % 86_400_000 ? iso(t).slice(start, end) : iso(t).slice(5, 10)}
          </text>
        </>
      ))}
    </g>
  );
}

export function Rule({ y, left, right, label }: { y: number; left: number; right: number; label: string }) {
  return (
    <g class="axis">
      <line x1={left} x2={right} y1={y} y2={y} />
      <text x={left - 8} y={y + 4} text-anchor="end">
        {label}
      </text>
    </g>
  );
}
