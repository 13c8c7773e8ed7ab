// What is said of an event both on its page and in its post-mortem.
import { asName, count, lasted, number, percent, period, short, stateNames, states, verified } from "../format";
import {
  CauseKind,
  Harm,
  Movement,
  type Description,
  type Effect,
  type Event,
  type Impact,
  type Recovery,
  type Suspect,
  type Tally,
} from "../messages";
import { timeToFind } from "./progress";
import { Badge, Empty, EventBadges, Maybe, Meter, Stat, StateLabel, Table } from "./ui";
import { Whose } from "./whose";

export const estimated = (d: Description) => d.sampled < (d.all?.paths ?? 0);

export const sampleNote = (d: Description) =>
  estimated(d) ? `Routes, reachability and delay are estimated from an even sample of ${count(d.sampled, "path")}.` : undefined;

type HrefOf = (address: string) => string;

const Address = ({ suspect: s, hrefOf }: { suspect: Suspect; hrefOf?: HrefOf }) => (
  <Maybe href={hrefOf?.(s.address)}>
    <code title={`${s.name} ${asName(s.asn)}`.trim()}>{s.address}</code>
  </Maybe>
);

/** An address that only stands for its router must not read as a port at fault. */
function End({ end, isRouter, hrefOf }: { end: Suspect; isRouter: boolean; hrefOf?: HrefOf }) {
  if (end.routerOnly && end.name) return <Maybe href={hrefOf?.(end.address)}>{end.name}</Maybe>;
  return (
    <>
      {end.routerOnly && !isRouter ? "router" : end.name} <Address suspect={end} hrefOf={hrefOf} />
    </>
  );
}

const causeNames: Record<CauseKind, string> = {
  [CauseKind.UNSPECIFIED]: "Near",
  [CauseKind.LINK]: "Link",
  [CauseKind.ROUTER]: "Router",
  [CauseKind.BORDER]: "Border",
  [CauseKind.ORIGIN]: "Routes to",
  [CauseKind.BALANCER]: "An equal-cost set changed at",
};

const movements: Record<Movement, string> = {
  [Movement.UNSPECIFIED]: "",
  [Movement.LEFT]: "Moved off:",
  [Movement.TOOK]: "Moved onto:",
  [Movement.EITHER]: "Moved off or onto:",
};

/** The cause, or failing that the likeliest suspect. */
export function Where({ event, hrefOf }: { event: Event; hrefOf?: HrefOf }) {
  const { cause, suspects, locality, effect } = event;
  // Paths leave a link that has failed just as they do one whose rival has become better.
  const onlyMoved =
    effect && !cause?.hidden && !effect.unreachable && !effect.healed && !cause?.lastHeard && !event.routerMessages.length;
  const way = onlyMoved && movements[cause?.movement ?? Movement.UNSPECIFIED];
  const kind = cause?.kind ?? CauseKind.UNSPECIFIED;
  const ends = cause ? cause.ends : suspects.slice(0, 1);
  const networks = [...new Set(cause?.asns.length ? cause.asns : ends.map((s) => s.asn))].filter(Boolean).map(asName);
  const name =
    kind !== CauseKind.LINK
      ? (causeNames[kind] ?? "Near")
      : ends[0]?.routerOnly
        ? "Link from"
        : ends.length === 1
          ? "Link into"
          : "Link";
  // A dead router that answers from its loopback looks like one link, unless the inventory has that address as a port.
  const far = kind === CauseKind.LINK && cause?.sure && !!cause.movement ? ends.at(-1) : undefined;
  const mayBeItsRouter = far && !far.name && !far.routerOnly && !onlyMoved && !event.routerMessages.length;
  if (cause?.hidden && !ends.length) return <>Cannot tell: in a tunnel, or among silent routers</>;
  if (!ends.length && !networks.length) return <>No suspect yet</>;
  return (
    <span class="suspects">
      <Whose locality={locality} />{" "}
      {!!effect?.offCause && (
        <Badge tone="warn">cannot tell: {roughly(effect.sampled < effect.paths, effect.offCause)} paths never cross</Badge>
      )}{" "}
      {cause && !cause.sure && (
        <Badge tone="plain" title="The evidence leaves other places likely">
          unsure
        </Badge>
      )}{" "}
      {cause?.hidden && (
        <Badge tone="plain" title="Traces do not show this place">
          inferred from the IGP
        </Badge>
      )}{" "}
      {way && <span class="faint">{way} </span>}
      {name}{" "}
      {ends.map((s, i) => (
        <>
          {i > 0 && (kind === CauseKind.ROUTER ? ", " : " – ")}
          <End end={s} isRouter={kind === CauseKind.ROUTER} hrefOf={hrefOf} />
        </>
      ))}{" "}
      {mayBeItsRouter && <span class="faint">or that router </span>}
      <span class={ends.length ? "faint" : ""}>{networks.join(" – ")}</span>
    </span>
  );
}

/** Whether silence before destinations that never answered is all that speaks for an outage. */
export const onlyUnheard = (e?: Effect) => !!e?.neverAnswered && e.neverAnswered >= e.unreachable;

const unheardNote = (e: Effect) => `${roughly(e.sampled < e.paths, e.neverAnswered!)} never answered, and may still get traffic`;

function outageHint({ event, all }: Description): string {
  const { effect: e, closedAt } = event!;
  if (e?.neverAnswered) return unheardNote(e);
  if (all!.unknown) return `${short(all!.unknown)} new routes not known${closedAt ? "" : " yet"}`;
  if (e?.healed) return `${roughly(e.measured < e.paths, e.healed)} got through again`;
  if (e?.alreadyUnreachable) return `besides ${roughly(e.sampled < e.paths, e.alreadyUnreachable)} cut off before it, elsewhere`;
  return "of the paths moved";
}

/** Each harm that an event did, with its count. */
export function Harmed({ effect: e }: { effect?: Effect }) {
  if (!e?.harm) return null;
  const slow = e.slower ?? (e.harm === Harm.SLOWER ? e : undefined);
  const some = slow && slow.paths < e.paths && roughly(e.timed + e.unreachable < e.paths, slow.paths) + " ";
  return (
    <span class="badges">
      {e.unreachable > 0 && (
        <Badge tone={onlyUnheard(e) ? "warn" : "bad"} title={e.neverAnswered ? unheardNote(e) : undefined}>
          {roughly(e.sampled < e.paths, e.unreachable)} {onlyUnheard(e) ? "with replies missing" : "unreachable"}
        </Badge>
      )}
      {!!e.healed && (
        <Badge tone="warn">
          {roughly(e.measured < e.paths, e.healed)} {e.unreachable ? "got through again" : "unreachable earlier"}
        </Badge>
      )}
      {slow && (
        <Badge tone="warn">
          {some}
          {e.slower?.minutesApart ? `${delay(slow)} since timed ${e.slower.minutesApart} min earlier` : `slower, ${delay(slow)}`}
        </Badge>
      )}
      {!e.unreachable && !slow && <Badge tone="info">rerouted</Badge>}
      {!!e.alreadyUnreachable && (
        <Badge tone="plain">{roughly(e.sampled < e.paths, e.alreadyUnreachable)} cut off before it</Badge>
      )}
    </span>
  );
}

export const roughly = (estimate: boolean, n: number) => (estimate && n ? "≈" : "") + number(n);

export function Headline({ d, prefix, rounds, hrefOf }: { d: Description; prefix: string; rounds?: number; hrefOf?: HrefOf }) {
  const e = d.event!;
  const others = e.suspects.filter((s, i) => (e.cause ? !e.cause.ends.some((end) => end.address === s.address) : i > 0));
  return (
    <div>
      <h1>
        {prefix} {String(e.id)} <EventBadges event={e} rounds={rounds} />
      </h1>
      <p class="headline">{e.headline}</p>
      <p class="sub spaced">
        <Where event={e} hrefOf={hrefOf} />
        {others.length > 0 && (
          <span class="suspects faint">
            Other suspects:{" "}
            {others.map((s) => (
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

/** With hrefOf, a count leads to its paths. */
export function Figures({ d, hrefOf }: { d: Description; hrefOf?: (state: string) => string }) {
  const [e, all] = [d.event!, d.all!];
  const tally = e.tally!;
  const found = timeToFind(d);
  return (
    <dl class="stats">
      <Stat
        label={onlyUnheard(e.effect) ? "Replies missing" : "Unreachable"}
        tone={all.unreachable ? "bad" : undefined}
        hint={outageHint(d)}
      >
        <Maybe href={all.unreachable ? hrefOf?.("unreachable") : undefined}>{roughly(estimated(d), all.unreachable)}</Maybe>
      </Stat>
      <Stat label="Paths moved" hint={`at ${count(tally.vantagePoints, "vantage point")}`}>
        {number(tally.reported)}
      </Stat>
      <Stat
        label="Round trip"
        tone={e.effect?.harm === Harm.SLOWER ? "warn" : undefined}
        hint={
          all.timed
            ? `${all.rttBeforeMs.toFixed(1)} → ${all.rttAfterMs.toFixed(1)} ms, ${count(all.timed, "path")}${all.minutesApart ? `, timed ${all.minutesApart} min apart` : ""}`
            : "too few recent times to compare"
        }
      >
        {all.timed ? delay(all) : "–"}
      </Stat>
      <Stat label={e.closedAt ? "Lasted" : "Open for"} hint={`${period(e)} UTC`}>
        {lasted(e, d.asOf)}
      </Stat>
      {d.recovery && <CameBack recovery={d.recovery} lost={tally.shardsLost > 0} href={hrefOf?.("unreturned")} />}
      <Stat label="Verified" hint={`${number(verified(e))} by a probe, ${number(tally.reported - verified(e))} inferred`}>
        {percent(verified(e), tally.reported)}
      </Stat>
      <Stat label="New routes measured" hint={`by a trace, of ${number(tally.reported)}`}>
        {roughly(estimated(d), all.measured)}
      </Stat>
      <Found tally={tally} within={found} />
    </dl>
  );
}

/** Only an audit can tell how many paths are missing, and only among its candidates. */
function Found({ tally: { audit, completeness, missing }, within }: { tally: Tally; within?: string }) {
  const speed = within ? `; 99% of those found came within ${within}` : "";
  if (!audit) {
    return (
      <Stat label="Found" hint={`not audited${missing ? `; about ${short(missing)} still to find` : ""}${speed}`}>
        cannot tell
      </Stat>
    );
  }
  const among = `at most ${number(audit.missingAtMost - audit.unrouted)} more among ${count(audit.candidates, "other candidate")}`;
  const unrouted = audit.unrouted ? `; ${count(audit.unrouted, "path")} had no route` : "";
  return (
    <Stat label="Found" hint={among + unrouted + speed}>
      {completeness < 0.01 ? "cannot tell" : `≥ ${percent(completeness, 1)}`}
    </Stat>
  );
}

/** What the presumption of a recovery is worth, if traces bound it. */
export const bound = (r: Recovery) =>
  r.mostAway === undefined ? "" : ` (at most ${Math.ceil(100 * r.mostAway)}% are away, with 95% confidence)`;

function CameBack({ recovery: r, lost, href }: { recovery: Recovery; lost: boolean; href?: string }) {
  const paths = r.back + r.away + r.unsure;
  const some = (n: number, what: string) => n > 0 && `${roughly(r.sampled < paths, n)} ${what}`;
  const rest = [
    some(r.presumed ?? 0, `of them presumed back${bound(r)}`),
    some(r.away, "on another route"),
    some(r.unsure, "not checked yet"),
    lost && "others lost with a shard's data",
  ]
    .filter(Boolean)
    .join(", ");
  const all = r.sampled < paths ? "every sampled path" : "every path";
  return (
    <Stat
      label="Came back"
      tone={r.away ? "bad" : r.unsure || lost ? "warn" : "good"}
      hint={<Maybe href={href}>{rest || all}</Maybe>}
    >
      {percent(r.back, paths)}
    </Stat>
  );
}

/** With hrefOf, a round leads to its own page. */
export function Rounds({ d, hrefOf }: { d: Description; hrefOf?: (round: number) => string }) {
  return (
    <Table
      rows={d.event!.rounds.toReversed()}
      keyOf={(r) => r.number}
      columns={[
        { head: "Round", cell: (r) => <Maybe href={hrefOf?.(r.number)}>Round {r.number}</Maybe>, plain: true },
        { head: "When (UTC)", cell: period, class: "fill", plain: true },
        { head: "Effect", cell: (r) => <Harmed effect={r.effect} />, plain: true },
        { head: "Lasted", cell: (r) => lasted(r, d.asOf), class: "num" },
        { head: "Paths", cell: (r) => (r.paths === undefined ? "–" : number(r.paths)), class: "num" },
      ]}
    />
  );
}

function delay(i: { rttBeforeMs: number; rttAfterMs: number }): string {
  const more = Math.round(10 * (i.rttAfterMs - i.rttBeforeMs)) / 10;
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
    i.timed ? (
      <span title={`median of ${count(i.timed, "path")}${i.minutesApart ? `, timed ${i.minutesApart} min apart` : ""}`}>
        {value.toFixed(1)}
      </span>
    ) : (
      "–"
    );
  const more = d.leftOut?.[rows === d.labels ? "labels" : rows === d.origins ? "origins" : "vantagePoints"];
  const table = (
    <Table
      rows={rows}
      keyOf={(i) => i.name}
      columns={[
        { head, cell: (i) => <Maybe href={hrefOf?.(i.name)}>{i.name}</Maybe>, class: "fill wrap name", plain: true },
        { head: "Paths", cell: (i) => number(i.paths), class: "num" },
        ...(rows.some((i) => i.weight && i.weight !== i.paths)
          ? [{ head: "Weight", cell: (i: Impact) => number(i.weight), class: "num" }]
          : []),
        {
          head: "",
          cell: (i) => <Meter part={i.weight || i.paths} whole={rows[0]!.weight || rows[0]!.paths} />,
          class: "wide",
        },
        {
          head: onlyUnheard(d.event!.effect) ? "Replies missing" : "Unreachable",
          cell: (i) =>
            i.unreachable || i.unknown ? (
              <>
                {i.unreachable > 0 && <b class="bad">{roughly(estimated(d), i.unreachable)}</b>}
                {i.unreachable > 0 && i.unknown > 0 && " and "}
                {i.unknown > 0 && <span class="warn">{roughly(estimated(d) && i.unknown < i.paths, i.unknown)} unknown</span>}
              </>
            ) : (
              "–"
            ),
          class: "num",
        },
        {
          head: rows.some((i) => i.minutesApart) ? "ms last timed" : "ms before",
          cell: (i) => ms(i, i.rttBeforeMs),
          class: "num",
        },
        { head: "ms after", cell: (i) => ms(i, i.rttAfterMs), class: "num" },
      ]}
    />
  );
  return (
    <>
      {table}
      {!!more && (
        <p class="note">
          Rows left out: {number(more)}. For all:{" "}
          <code>{`changewatch event ${d.event!.id} --round ${d.event!.round} --top ${rows.length + more}`}</code>
        </p>
      )}
    </>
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
            plain: true,
          },
          { head: "Paths", cell: (state) => number(tally.states[state]!), class: "num" },
          { head: "Why", cell: (state) => states[state], class: "wrap faint", plain: true },
        ]}
      />
    </>
  );
}

export const ledgerNote = (tally: Tally) =>
  `Each of the ${count(tally.total, "path")} that crossed the change is in exactly one state.`;

export const evidenceNote =
  "A path is verified, and its state is changed, once one probe on it has shown that it moved. " +
  "Its new route is measured once it has been traced hop by hop, and predicted from other paths' traces until then.";
