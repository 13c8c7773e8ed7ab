// Answers that keep themselves current, and know by this machine's clock when they no longer are.
import type { Timestamp } from "@bufbuild/protobuf/wkt";
import { Code, ConnectError, type CallOptions } from "@connectrpc/connect";
import { useEffect, useState } from "preact/hooks";
import { millis } from "./format";

export const maxAge = 10_000;

// The steady clock may stop while a laptop sleeps, and the wall clock may be set back. Age goes by whichever says more.
function stopwatch() {
  const [steady, wall] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - steady, Date.now() - wall);
}

export interface Live<T> {
  data?: T;
  error?: ConnectError;
}

interface Feed {
  // An answer was true at some moment after it was asked for, so its age is counted from then.
  age?: () => number;
  asOf?: Timestamp;
  error?: ConnectError;
}

const feeds = new Set<Feed>();
let skew = 0;

/** The cluster's time, going by its last answer. */
export const clusterNow = () => Date.now() + skew;

/** The oldest answer on the page, and a failure if there is one. */
export function freshness() {
  const all = [...feeds];
  const oldest = all.filter((f) => f.age && f.asOf).sort((a, b) => b.age!() - a.age!())[0];
  const locked = all.find((f) => f.error?.code === Code.Unauthenticated);
  return { age: oldest?.age?.(), asOf: oldest?.asOf, error: oldest?.error, locked: locked !== undefined };
}

/** Asks again and again while the tab is visible. It starts afresh when key changes. */
export function useLive<T extends { asOf?: Timestamp }>(
  key: string,
  every: number,
  ask: (call: CallOptions) => Promise<T>,
): Live<T> {
  const [state, setState] = useState<Live<T> & { key?: string }>({});
  useEffect(() => {
    const feed: Feed = {};
    const stop = new AbortController();
    feeds.add(feed);
    const poll = async () => {
      const age = stopwatch();
      try {
        const data = await ask({ signal: AbortSignal.any([stop.signal, AbortSignal.timeout(maxAge)]) });
        if (age() > maxAge) throw new ConnectError("the answer came too late", Code.DeadlineExceeded);
        Object.assign(feed, { age, asOf: data.asOf, error: undefined });
        skew = data.asOf ? millis(data.asOf) - Date.now() : skew;
        if (!stop.signal.aborted) setState({ key, data });
      } catch (thrown) {
        const error = (feed.error = ConnectError.from(thrown));
        if (!stop.signal.aborted) setState((old) => ({ key, data: old.key === key ? old.data : undefined, error }));
      }
      return age();
    };
    void (async () => {
      for (let pace = every; !stop.signal.aborted;) {
        const took = await poll();
        // A server that is busy is asked less often, but before its last answer grows too old.
        pace = feed.error?.code === Code.ResourceExhausted ? Math.max(every, Math.min(2 * pace, maxAge / 2)) : every;
        await rest(Math.max(pace - took, pace / 2));
      }
    })();
    return () => {
      stop.abort();
      feeds.delete(feed);
    };
  }, [key]);
  return state.key === key ? state : {};
}

async function rest(ms: number) {
  await new Promise((done) => setTimeout(done, ms));
  if (document.hidden) await new Promise((done) => document.addEventListener("visibilitychange", done, { once: true }));
}
