// Files to take away.
import { ConnectError } from "@connectrpc/connect";
import { useEffect, useRef, useState } from "preact/hooks";
import { explain } from "../api";
import { number, stateName, words } from "../format";
import { Stop, type ListPathsResponse, type Path, type Route } from "../messages";

/** A spreadsheet would run a cell that begins like a formula. */
function cell(text: string): string {
  const inert = /^[=+\-@\t\r]/.test(text) ? "'" + text : text;
  return /[",\n\r]/.test(inert) ? `"${inert.replaceAll('"', '""')}"` : inert;
}

const header =
  "vantage_point,destination,state,old_route,old_stop,new_route,new_stop,new_evidence,predicted_choices,old_evidence";

function row(p: Path, hopTable: string[]): string {
  const spelt = (hops: string[], refs: number[]) => (refs.length ? refs.map((ref) => hopTable[ref]) : hops);
  const hops = (r: Route) => spelt(r.hops, r.hopRefs);
  const route = (r?: Route) => (r ? [hops(r).join(" "), words(Stop[r.stop])] : ["", ""]);
  const evidence = (r?: Route) => (!r ? "" : r.predicted ? "predicted" : "measured");
  const choices =
    p.newRoute?.choices
      .map((c) => `${c.ttl}=${[hops(p.newRoute!)[c.ttl - 1], ...spelt(c.others, c.otherRefs)].join("|")}`)
      .join(" ") ?? "";
  const cells = [
    p.vantagePoint,
    p.destination,
    stateName(p.state),
    ...route(p.oldRoute),
    ...route(p.newRoute),
    evidence(p.newRoute),
    choices,
    evidence(p.oldRoute),
  ];
  return cells.map(cell).join(",") + "\r\n";
}

/** Each page becomes a Blob at once, which the browser may keep on disk. */
export async function pathsAsCSV(pages: AsyncIterable<ListPathsResponse>, progress: (text: string) => void): Promise<Blob> {
  const parts = [new Blob([`\ufeff${header}\r\n`])];
  let rows = 0;
  for await (const page of pages) {
    parts.push(new Blob([page.paths.map((p) => row(p, page.hopTable)).join("")]));
    progress(number((rows += page.paths.length)));
  }
  return new Blob(parts, { type: "text/csv" });
}

type Maker = (signal: AbortSignal, progress: (text: string) => void) => Promise<Blob>;

/** Saves a file only once it is whole. The second half of a double click does nothing, wherever it lands. */
export function Download({ label, name, make }: { label: string; name: string; make: Maker }) {
  const job = useRef<AbortController | undefined>(undefined);
  const [progress, setProgress] = useState<string>();
  const [failure, setFailure] = useState<string>();
  useEffect(() => () => job.current?.abort(), []);
  const press = async (click: MouseEvent) => {
    if (job.current || click.detail > 1) return;
    const { signal } = (job.current = new AbortController());
    setProgress("");
    setFailure(undefined);
    try {
      const href = URL.createObjectURL(await make(signal, setProgress));
      Object.assign(document.createElement("a"), { href, download: name }).click();
      setTimeout(() => URL.revokeObjectURL(href), 60_000);
    } catch (thrown) {
      if (!signal.aborted) setFailure(`Nothing was saved. ${explain(ConnectError.from(thrown))}`);
    }
    job.current = undefined;
    setProgress(undefined);
  };
  return (
    <>
      {failure && (
        <span class="bad" role="alert">
          {failure}
        </span>
      )}
      {progress !== undefined && (
        <button type="button" onClick={(click) => click.detail > 1 || job.current?.abort()}>
          Cancel
        </button>
      )}
      <button type="button" onClick={press} aria-disabled={progress !== undefined}>
        {progress === undefined ? label : `Saving… ${progress}`}
      </button>
    </>
  );
}
