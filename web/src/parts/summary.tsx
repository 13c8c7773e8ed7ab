// What is said of an event both on its page and in its post-mortem.
import { asName, count, lasted, number, percent, short, stateNames, states, verified, when } from "../format";
import type { Description, Event, Impact, Suspect, Tally } from "../messages";
import { timeToFind } from "./progress";
import { Empty, EventBadges, Maybe, Meter, Stat, StateLabel, Table } from "./ui";

export const estimated = (d: Description) => d.sampled < (d.all?.paths ?? 0);

export const sampleNote = (d: Description) =>
  estimated(d) ? `Routes, reachability and delay are estimated from an even sample of ${count(d.sampled, "path")}.` : undefined;

type HrefOf = (address: string) => string;

const Address = ({ suspect: s, hrefOf }: { suspect: Suspect; hrefOf?: HrefOf }) => (
  <Maybe href={hrefOf?.(s.address)}>
    <code title={`${s.name} ${asName(s.asn)}`.trim()}>{s.address}</code>
  </Maybe>
);

/** The likeliest suspect. */
export function Near({
  event: {
    suspects: [s],
  },
  hrefOf,
}: {
  event: Event;
  hrefOf?: HrefOf;
}) {
  return s ? (
    <span class="suspects">
      <Address suspect={s} hrefOf={hrefOf} /> {s.name} <span class="faint">{asName(s.asn)}</span>
    </span>
  ) : (
    <>no suspect yet</>
  );
}

export function Headline({ d, prefix, hrefOf }: { d: Description; prefix: string; hrefOf?: HrefOf }) {
  const e = d.event!;
  return (
    <div>
      <h1>
        {prefix} {String(e.id)} <EventBadges event={e} />
      </h1>
      <p class="sub spaced">
        <span>
          Near <Near event={e} hrefOf={hrefOf} />
        </span>
        {e.suspects.length > 1 && (
          <span class="suspects faint">
            Other suspects:{" "}
            {e.suspects.slice(1).map((s) => (
              <>
                <Address suspect={s} hrefOf={hrefOf} />{" "}
              </>
            ))}
          </span>
        )}
      </p>
    </div>
  );
}

export function Figures({ d }: { d: Description }) {
  const [e, all] = [d.event!, d.all!];
  const tally = e.tally!;
  const found = timeToFind(d);
  return (
    <dl class="stats">
      <Stat label="Paths moved" hint={`at ${count(tally.vantagePoints, "vantage point")}`}>
        {number(tally.reported)}
      </Stat>
      <Stat
        label="Unreachable"
        tone={all.unreachable ? "bad" : undefined}
        hint={all.unknown ? `${short(all.unknown)} new routes not known yet` : "of the paths moved"}
      >
        {all.unreachable && estimated(d) ? "≈" + number(all.unreachable) : number(all.unreachable)}
      </Stat>
      <Stat label="Verified" hint={`${number(verified(e))} by a probe, ${number(tally.reported - verified(e))} inferred`}>
        {percent(verified(e), tally.reported)}
      </Stat>
      <Stat
        label="Found"
        hint={
          tally.missing
            ? `about ${short(tally.missing)} still to find`
            : found
              ? `99% of these within ${found}`
              : "by the planner's estimate"
        }
      >
        {percent(tally.completeness, 1)}
      </Stat>
      <Stat
        label="Round trip"
        hint={
          all.timed
            ? `${all.rttBeforeMs.toFixed(1)} → ${all.rttAfterMs.toFixed(1)} ms, ${count(all.timed, "path")}`
            : "too few paths timed before"
        }
      >
        {all.timed ? delay(all) : "–"}
      </Stat>
      <Stat label={e.closedAt ? "Lasted" : "Open for"} hint={`from ${when(e.beganAt)} UTC`}>
        {lasted(e, d.asOf)}
      </Stat>
    </dl>
  );
}

function delay(i: Impact): string {
  const more = i.rttAfterMs - i.rttBeforeMs;
  return `${more < 0 ? "−" : "+"}${Math.abs(more).toFixed(1)} ms`;
}

export function Impacts({
  d,
  head,
  rows,
  hrefOf,
}: {
  d: Description;
  head: string;
  rows: Impact[];
  hrefOf?: (name: string) => string;
}) {
  if (!rows.length) return <Empty>None is known.</Empty>;
  const ms = (i: Impact, value: number) =>
    i.timed ? <span title={`median of ${count(i.timed, "path")}`}>{value.toFixed(1)}</span> : "–";
  return (
    <Table
      rows={rows}
      keyOf={(i) => i.name}
      columns={[
        { head, cell: (i) => <Maybe href={hrefOf?.(i.name)}>{i.name}</Maybe>, class: "wrap" },
        { head: "Paths", cell: (i) => number(i.paths), class: "num" },
        { head: "", cell: (i) => <Meter part={i.paths} whole={rows[0]!.paths} />, class: "fill" },
        {
          head: "Unreachable",
          cell: (i) => (i.unreachable ? <b class="bad">{(estimated(d) ? "≈" : "") + number(i.unreachable)}</b> : "–"),
          class: "num",
        },
        { head: "ms before", cell: (i) => ms(i, i.rttBeforeMs), class: "num" },
        { head: "ms after", cell: (i) => ms(i, i.rttAfterMs), class: "num" },
      ]}
    />
  );
}

export function Ledger({ tally, hrefOf }: { tally: Tally; hrefOf?: (state: string) => string }) {
  const present = stateNames.filter((state) => tally.states[state]);
  if (!present.length) return <Empty>No path has been accounted for yet.</Empty>;
  return (
    <>
      <div class="stack" aria-hidden="true">
        {present.map((state) => (
          <i class={state} style={{ flexGrow: tally.states[state] }} />
        ))}
      </div>
      <Table
        rows={present}
        keyOf={(state) => state}
        columns={[
          {
            head: "State",
            cell: (state) => (
              <Maybe href={hrefOf?.(state)}>
                <StateLabel state={state} />
              </Maybe>
            ),
          },
          { head: "Paths", cell: (state) => number(tally.states[state]!), class: "num" },
          { head: "Why", cell: (state) => states[state], class: "wrap faint" },
        ]}
      />
    </>
  );
}

export const ledgerNote = (tally: Tally) =>
  `Each of the ${count(tally.total, "path")} that crossed the change is in exactly one state.`;
