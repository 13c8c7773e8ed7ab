// The post-mortem: an event's page as it stood at one time, drawn from data that the file itself holds.
import { fromBinary } from "@bufbuild/protobuf";
import { base64Decode } from "@bufbuild/protobuf/wire";
import type { Timestamp } from "@bufbuild/protobuf/wkt";
import { render } from "preact";
import { count, millis, number, percent, span, when } from "./format";
import { DescriptionSchema, EventStatus, type Description, type Event, type Progress, type Round } from "./messages";
import { RouteGraph } from "./parts/graph";
import { ProgressChart } from "./parts/progress";
import { Routes } from "./parts/routes";
import { bound, Figures, Headline, Impacts, Ledger, ledgerNote, onlyUnheard, roughly, sampleNote } from "./parts/summary";
import { Card, Table } from "./parts/ui";
import { Gaps } from "./parts/watched";
import { RoutersSaid } from "./parts/whose";

function toll({ paths, effect }: Round): string {
  if (paths === undefined) return "";
  const lost = effect?.unreachable
    ? ` and left ${roughly(effect.sampled < effect.paths, effect.unreachable)} ${onlyUnheard(effect) ? "with replies missing" : "unreachable"}`
    : "";
  return `, having moved ${count(paths, "path")}${lost}`;
}

const lastRound = (e: Event) => e.rounds.at(-1)?.number ?? e.round;

function undoing({ recovery: r, event }: Description): string {
  const share = (n: number) => percent(n, r!.back + r!.away + r!.unsure);
  const presumed = r?.presumed ? `, and ${share(r.presumed)} were presumed back${bound(r)}` : "";
  const lost = event!.tally?.shardsLost ? " That leaves out the paths that were lost with a shard's data." : "";
  const back = r
    ? ` When this was written, ${share(r.back - (r.presumed ?? 0))} of its paths were known to be back${presumed}.${lost}`
    : "";
  return `It is undone${event!.repairUnseen ? ", though no repair was seen at its place" : ""}.${back}`;
}

function milestones(d: Description): [Timestamp, string][] {
  const e = d.event!;
  const paths = e.tally!.reported;
  const reached = (value: (p: Progress) => number, share: number) =>
    d.progress.find((p) => p.round === e.round && paths > 0 && value(p) >= share * paths)?.at;
  const all: [Timestamp | undefined, string][] = [
    ...e.rounds
      .filter((r) => r.number !== e.round)
      .flatMap((r): [Timestamp | undefined, string][] => [
        [r.beganAt, `Round ${r.number} begins.`],
        [r.closedAt, `Round ${r.number} ends${toll(r)}.`],
      ]),
    [e.beganAt, `${e.fromIgp ? "The IGP" : "A probe"} shows the first sign${lastRound(e) > 1 ? ` of round ${e.round}` : ""}.`],
    [e.openedAt, "The event is opened."],
    [reached((p) => p.reported, 0.99), `99% of its ${number(paths)} paths are found.`],
    [reached((p) => p.verified, 0.5), "Half of them are verified by a probe."],
    [reached((p) => p.verified, 0.99), "99% of them are verified by a probe."],
    [e.closedAt, e.status === EventStatus.UNDONE ? undoing(d) : "It is closed, though its paths were not seen to return."],
  ];
  return all.filter((row): row is [Timestamp, string] => !!row[0]).sort((a, b) => millis(a[0]) - millis(b[0]));
}

function Report({ d }: { d: Description }) {
  const [e, first] = [d.event!, d.example];
  const since = (t: Timestamp) => (millis(t) < millis(e.beganAt) ? "" : "+" + span(millis(t) - millis(e.beganAt)));
  const groups = [
    ["Vantage point", d.vantagePoints],
    ["Origin AS", d.origins],
    ["Label", d.labels],
  ] as const;
  return (
    <main>
      <Headline d={d} prefix="Post-mortem of event" />
      <p class={e.closedAt ? "sub faint" : "banner warn"}>
        Written by Changewatch at {when(d.asOf)} UTC
        {e.closedAt ? "." : ", while the event was still open: its figures are not final."} {sampleNote(d)}
      </p>
      {lastRound(e) > 1 && (
        <p class="banner info">
          The event has happened {lastRound(e)} times. The figures are those of round {e.round}.
        </p>
      )}
      {!!d.watched?.gaps.length && <Gaps watched={d.watched} />}
      <Figures d={d} />
      <RoutersSaid event={e} />
      <div class="columns">
        {groups.map(
          ([head, rows]) =>
            rows.length > 0 && (
              <Card title={`Most affected, by ${head.replace(/^./, (c) => c.toLowerCase())}`}>
                <Impacts d={d} head={head} rows={rows} />
              </Card>
            ),
        )}
      </div>
      <div class="columns">
        <Card title="What happened when">
          <Table
            rows={milestones(d)}
            keyOf={([, text]) => text}
            columns={[
              { head: "UTC", cell: ([at]) => when(at), plain: true },
              { head: "", cell: ([at]) => since(at), class: "num faint" },
              { head: "What", cell: ([, text]) => text, class: "fill wrap", plain: true },
            ]}
          />
        </Card>
        <Card title="Found and verified">
          <ProgressChart description={d} />
        </Card>
      </div>
      <Card title="Routes before and after, by router">
        <RouteGraph likeliest={e.suspects[0]} graph={d.routers} />
      </Card>
      <Card title="Routes before and after, by network">
        <RouteGraph likeliest={e.suspects[0]} graph={d.networks} />
      </Card>
      <Card title="Ledger" note={ledgerNote(e.tally!)}>
        <Ledger tally={e.tally!} />
      </Card>
      {first?.previous && first.route && (
        <Card title={`The first change seen: ${first.vantagePoint} → ${first.destination}`}>
          <Routes
            sides={[
              ["Before", first.previous],
              ["After", first.route],
            ]}
          />
        </Card>
      )}
    </main>
  );
}

const root = document.getElementById("report")!;
const description = fromBinary(DescriptionSchema, base64Decode(root.dataset.description!));
root.replaceChildren();
render(<Report d={description} />, root);
