import type { ComponentChildren } from "preact";
import { explain } from "../api";
import type { Live } from "../live";

/** Shows an answer once there is one, and until then why there is none. */
export function Await<T>({ live, show }: { live: Live<T>; show: (data: T) => ComponentChildren }) {
  if (live.data) return <>{show(live.data)}</>;
  return live.error ? (
    <p class="empty bad" role="alert">
      {explain(live.error)}
    </p>
  ) : (
    <p class="empty">Loading…</p>
  );
}

/** Says why an answer is missing, for a part that may rightly show nothing. */
export const Failure = ({ live }: { live: Live<unknown> }) => (live.error ? <Await live={live} show={() => null} /> : null);
