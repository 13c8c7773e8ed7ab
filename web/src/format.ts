// Numbers, times and the API's terms, in words. Times are in UTC, as on the command line.
import { timestampMs, type Timestamp } from "@bufbuild/protobuf/wkt";
import { PathState, Staleness, Stop, type Event, type Packets, type Presumption, type Round, type Route } from "./messages";

export const millis = (t: Timestamp | undefined) => (t ? timestampMs(t) : 0);

const grouped = new Intl.NumberFormat("en");
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
export const number = (n: number | bigint) => grouped.format(n);
export const short = (n: number | bigint) => compact.format(n);
export const count = (n: number, noun: string) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
export const sum = (values: number[]) => values.reduce((a, b) => a + b, 0);

/** Rounds down, so that 100% means all. */
export function percent(part: number, whole: number): string {
  const share = whole ? (100 * part) / whole : 0;
  return share > 0 && share < 1 ? "<1%" : `${Math.floor(share)}%`;
}

/** Servers' messages come with or without a capital and a full stop. */
export const sentence = (text: string) => text.replace(/^./, (first) => first.toUpperCase()).replace(/\.?$/, ".");

export const iso = (ms: number) => new Date(ms).toISOString();
export const clock = (ms: number) => iso(ms).slice(11, 19);
export const when = (t: Timestamp | undefined) => (t ? iso(millis(t)).slice(0, 19).replace("T", " ") : "–");

export function span(ms: number): string {
  const s = Math.max(0, Math.round(ms / 1000));
  const two = (big: number, unit: string, small: number, next: string) =>
    `${Math.floor(big)} ${unit}` + (small ? ` ${small} ${next}` : "");
  if (s < 60) return `${s} s`;
  if (s < 3600) return two(s / 60, "min", s % 60, "s");
  if (s < 172800) return two(s / 3600, "h", Math.floor(s / 60) % 60, "min");
  return `${Math.floor(s / 86400)} days`;
}

export const ago = (t: Timestamp | undefined, now: Timestamp | undefined) =>
  t ? span(millis(now) - millis(t)) + " ago" : "never";
export const lasted = (e: Event | Round, now: Timestamp | undefined) => span(millis(e.closedAt ?? now) - millis(e.beganAt));

/** From when to when, with the date once if that is enough. */
export function period({ beganAt, closedAt }: { beganAt?: Timestamp; closedAt?: Timestamp }): string {
  const [from, to] = [when(beganAt), when(closedAt)];
  return closedAt ? `${from} to ${to.startsWith(from.slice(0, 10)) ? to.slice(11) : to}` : `since ${from}`;
}

/** The rounds that moved any path that was asked about. */
export const roundsHit = (e: Event) => e.rounds.filter((round) => round.paths !== 0);

export const asName = (asn: number | undefined) => (asn ? `AS${asn}` : "");
export const verified = (e: Event) => e.tally?.states["changed"] ?? 0;

/** The ledger's states in the order they are shown, each with what it means. */
export const states = {
  changed: "A probe on this path showed that it moved.",
  inferred_changed: "Paths like it were probed and had moved. No probe of this very path has proved it yet.",
  pending: "Waiting for a probe or a verdict.",
  unchanged: "A probe on this path showed that it stayed.",
  inferred_unchanged: "Checks of this path found it in place where others moved. It has not been traced.",
  not_spreading: "The change moved none of the other paths that were sampled.",
  budget: "Its vantage point has no probes to spare yet.",
  no_answer: "Its probes drew no reply.",
  vantage_point_offline: "Its vantage point is not probing.",
  excluded: "Its destination must get no probe.",
  superseded: "It was not judged: a later change overtook it, or no sample speaks for it.",
  undone: "The event was over before its turn came.",
};
export type State = keyof typeof states;
export const stateNames = Object.keys(states) as State[];
export const stateName = (state: PathState) => (PathState[state] ?? "").toLowerCase() as State;
export const stateOf = (name: string) => PathState[name.toUpperCase() as keyof typeof PathState];
export const words = (name: string | undefined) => (name ?? "").toLowerCase().replaceAll("_", " ");

export const movedStates = [PathState.CHANGED, PathState.INFERRED_CHANGED];

// notCurrent says why a route is not.
export function notCurrent({ staleness, presumedBack: p }: { staleness: Staleness; presumedBack?: Presumption }): string {
  if (!p) return whyStale[staleness];
  const bound = Math.ceil(1000 * p.mostAway) / 10;
  return `presumed back on its route from before event ${p.eventId}; random checks show that at most ${bound}% of such paths are not`;
}

export const whyStale: Record<Staleness, string> = {
  [Staleness.UNSPECIFIED]: "",
  [Staleness.VANTAGE_POINT_UNHEARD]: "its vantage point has not been heard for 5 s",
  [Staleness.DOUBTED]: "a probe was answered by another hop",
  [Staleness.SUSPECTED]: "it may have moved or come back, and a further probe has yet to confirm its route",
  [Staleness.OUT_OF_TOUCH]: "its server has not heard of events for some seconds",
  [Staleness.PAUSED]: "probing is paused",
  [Staleness.EXCLUDED]: "its destination is excluded from probing",
  [Staleness.VANTAGE_POINT_IDLE]: "its vantage point is sending no probes",
  [Staleness.CUT_OFF]: "its vantage point is cut off",
  [Staleness.JUST_RESUMED]: "probing has only just resumed",
  [Staleness.PAST]: "this is an earlier route",
  [Staleness.NO_ROUTE]: "it has not been measured yet",
};

export const broken = (r: Route | undefined) => [Stop.UNREACHABLE, Stop.LOOP, Stop.DARK].includes(r?.stop ?? Stop.GAP);

export function ending(r: Route): string {
  const text: Partial<Record<Stop, string>> = {
    [Stop.REACHED]: "reaches the destination",
    [Stop.UNREACHABLE]: `refused, ICMP code ${r.icmpCode}`,
    [Stop.LOOP]: "loops",
    [Stop.DARK]: "goes dark",
    [Stop.TOO_LONG]: "too long to trace",
  };
  return (text[r.stop] ?? "goes on unseen") + (r.mixed ? "; changed during the trace" : "");
}

export const packets = (p: Packets) => p.protocol + (p.port ? ` port ${p.port}` : "") + (p.size ? `, ${p.size} bytes` : "");
