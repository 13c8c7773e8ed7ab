// Delay and loss: the last minute's worst links or labels, or the history of one.
import { timestampFromMs } from "@bufbuild/protobuf/wkt";
import { api } from "../api";
import { count, millis, number, when } from "../format";
import { clusterNow, useLive } from "../live";
import { Level, type Degradation, type GetQualityResponse, type Quality } from "../messages";
import { Ask } from "../parts/ask";
import { Rule, scale, TimeAxis } from "../parts/axis";
import { Await } from "../parts/loading";
import { MoreRows, rowsAsked } from "../parts/more";
import { Badge, Card, Choice, Empty, Sized, Table } from "../parts/ui";
import { go, here, link, varied, type Params } from "../router";

const hours = new Map([
  ["1h", 1],
  ["6h", 6],
  ["24h", 24],
]);
const options = (names: string[]) => names.map((name): [string, string] => [name, name]);
const historyLink = (q?: Quality) =>
  link(["quality"], {
    of: q?.hop || q?.name,
    link: q?.hop && q.name,
    range: here().parts[0] === "quality" ? here().params.range : "",
  });
const minuteOf = (q?: Quality) => when(q?.minute).slice(0, 16);

export function QualityView({ params }: { params: Params }) {
  const { by = "link", range = "1h", of = "" } = params;
  const live = useLive(JSON.stringify([by, range, of, params.rows]), 5000, (call) => {
    const since = timestampFromMs(clusterNow() - (hours.get(range) ?? 1) * 3_600_000);
    return api.getQuality(
      of ? { [of.includes("=") ? "label" : "hop"]: of, since } : { byLabel: by === "label", top: rowsAsked(params) },
      call,
    );
  });
  const r = live.data;
  return (
    <>
      <h1>Delay and loss</h1>
      {!!r?.degradations.length && (
        <Card title="Degraded now, or in the last hour">
          {r.degradations.map((d) => (
            <Degraded key={d.id} d={d} />
          ))}
        </Card>
      )}
      <Card
        title={of || "The last minute, worst first"}
        note={[
          "“Here” marks the link at which it arises, and “raised” one whose probes met it somewhere. A dash is too little evidence.",
          r?.partialMinutes && "A minute marked “part” lacks some probes, since a shard changed its leader or did not answer.",
          of && r?.emptyMinutes && `No figures for ${count(r.emptyMinutes, "minute")}.`,
        ]
          .filter(Boolean)
          .join(" ")}
        tools={
          <>
            {of && <a href={link(["quality"])}>All links</a>}
            <Ask fields={{ of: "Address, port or key=value" }} params={params} action="History" />
            {of ? (
              <Choice label="Span" value={range} options={options([...hours.keys()])} pick={(range) => go(varied({ range }))} />
            ) : (
              <Choice label="Rank by" value={by} options={options(["link", "label"])} pick={(by) => go(varied({ by }))} />
            )}
          </>
        }
      >
        <Await
          live={live}
          show={(r) =>
            !r.rows.length ? <Empty>No figures.</Empty> : of ? <History r={r} params={params} /> : <Rows rows={r.rows} />
          }
        />
        <MoreRows rows={r?.moreRows} params={params} />
      </Card>
    </>
  );
}

export function Degraded({ d }: { d: Degradation }) {
  const [going, ended] = d.alertedAt ? ["firing", "closed"] : [d.unconfirmed ? "not seen lately" : "going on", "ended"];
  return (
    <article class="alert">
      <h3>
        <Badge tone={d.settled || d.unconfirmed ? "warn" : d.endedAt ? "good" : "bad"}>{d.endedAt ? ended : going}</Badge>{" "}
        <a href={historyLink(d.latest)}>{d.summary}</a>
      </h3>
      <p class="faint">
        {d.alertedAt && `Rules: ${d.rules.join(", ")}\nIt carries ${count(d.paths, "path")}. `}
        {`Began ${when(d.beganAt).slice(0, 16)}, last seen ${minuteOf(d.latest)}${d.endedAt ? `, ended ${when(d.endedAt).slice(0, 16)}` : ""}.`}
      </p>
    </article>
  );
}

/** A hop may have several links. One is plotted: that which was asked for, or else the worst of the last minute. */
function History({ r: all, params }: { r: GetQualityResponse; params: Params }) {
  const listed = all.rows.slice(-rowsAsked(params)).reverse();
  const last = minuteOf(all.rows.at(-1));
  const { name } = all.rows.find((q) => q.name === params.link) ?? all.rows.find((q) => minuteOf(q) === last)!;
  const isLink = (q: Quality) => !q.hop || q.name === name;
  const r = { ...all, rows: all.rows.filter(isLink) };
  return (
    <>
      {r.rows.length < all.rows.length && <p class="lead">The plots are of {name}. Pick a row for another link.</p>}
      <Plot r={r} title="Round trip, ms" least={1} value={(q) => q.rttMs} level={(q) => q.delay} />
      <Plot r={r} title="Added delay, ms" least={10} value={(q) => q.addedMs} level={(q) => q.delay} />
      <Plot r={r} title="Loss, %" least={5} value={(q) => q.lossPercent} level={(q) => q.loss} />
      <Rows rows={listed} />
      <MoreRows rows={all.rows.length - listed.length} params={params} />
    </>
  );
}

function Figure({ value, unit, level }: { value?: number; unit: string; level?: Level }) {
  return (
    <>
      {level === Level.ARISES_HERE && <Badge tone="bad">here</Badge>}
      {level === Level.RAISED && <Badge tone="warn">raised</Badge>} {value === undefined ? "–" : value.toFixed(1) + unit}
    </>
  );
}

function Rows({ rows }: { rows: Quality[] }) {
  return (
    <Table
      rows={rows}
      keyOf={(q) => minuteOf(q) + q.name + q.hop}
      columns={[
        { head: "Name", cell: (q) => <a href={historyLink(q)}>{q.name}</a>, class: "fill wrap name", plain: true },
        { head: "Minute (UTC)", cell: (q) => minuteOf(q).slice(11) + (q.partial ? " (part)" : "") },
        { head: "Round trip", cell: (q) => <Figure value={q.rttMs} unit=" ms" />, class: "num" },
        { head: "Added", cell: (q) => <Figure value={q.addedMs} unit=" ms" level={q.delay} />, class: "num" },
        {
          head: "Loss",
          cell: (q) => <Figure value={q.lossPercent} unit={q.repliesOnly ? "%, or rationed" : "%"} level={q.loss} />,
          class: "num",
        },
        { head: "Probes", cell: (q) => number(q.probes), class: "num" },
      ]}
    />
  );
}

interface PlotProps {
  r: GetQualityResponse;
  title: string;
  least: number;
  value: (q: Quality) => number | undefined;
  level: (q: Quality) => Level;
}

function Plot({ r, title, least, value, level }: PlotProps) {
  const [from, to] = [millis(r.since), millis(r.until)];
  const rows = r.rows.filter((q) => value(q) !== undefined);
  const most = 2 * Math.ceil(Math.max(least, ...rows.map((q) => value(q)!)) / 2);
  const draw = (width: number) => {
    const [left, right, bottom] = [48, width - 24, 114];
    const [x, y] = [scale(from, to, left, right), scale(0, most, bottom, 32)];
    return (
      <svg width={width} height={140} role="img" aria-label={title}>
        <g class="axis">
          <text x={left} y={20}>
            {title}
          </text>
        </g>
        {[0, most / 2, most].map((n) => (
          <Rule y={y(n)} left={left} right={right} label={number(n)} />
        ))}
        <TimeAxis from={from} to={to} x={x} bottom={bottom} />
        {rows.map((q) => (
          <circle
            cx={x(millis(q.minute) + 30_000)}
            cy={y(value(q)!)}
            r={rows.length > 200 ? 1.5 : 3}
            fill={level(q) >= Level.RAISED ? "var(--bad)" : "var(--joined)"}
          >
            <title>{`${minuteOf(q)}, ${q.name}: ${value(q)!.toFixed(1)}`}</title>
          </circle>
        ))}
      </svg>
    );
  };
  return <Sized draw={draw} />;
}
