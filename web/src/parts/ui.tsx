// The small pieces that every view is made of.
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { states, words, type State } from "../format";
import { EventStatus, type Event } from "../messages";

type Children = { children?: ComponentChildren };

export function Card({
  id,
  title,
  tools,
  note,
  children,
}: Children & { id?: string; title: string; tools?: ComponentChildren; note?: ComponentChildren }) {
  return (
    <section id={id} class="card" aria-label={title} tabindex={id ? -1 : undefined}>
      <header>
        <h2>{title}</h2>
        {tools && <div class="tools">{tools}</div>}
      </header>
      {children}
      {note && <p class="note">{note}</p>}
    </section>
  );
}

export function Stat({ label, tone, hint, children }: Children & { label: string; tone?: Tone; hint?: ComponentChildren }) {
  return (
    <div class="stat">
      <dt>{label}</dt>
      <dd class={tone}>{children}</dd>
      <dd class="hint">{hint}</dd>
    </div>
  );
}

export type Tone = "good" | "bad" | "warn" | "info" | "plain";

export function Badge({ tone, title, children }: Children & { tone: Tone; title?: string }) {
  return (
    <span class={`badge ${tone}`} title={title}>
      {children}
    </span>
  );
}

export const statusName = (e: Event) => words(EventStatus[e.status]);

/** An event as it was in an earlier round may not know how many it has had since. */
export function EventBadges({ event, rounds = event.rounds.at(-1)?.number ?? 0 }: { event: Event; rounds?: number }) {
  const tones: Partial<Record<EventStatus, Tone>> = { [EventStatus.OPEN]: "bad", [EventStatus.UNDONE]: "good" };
  return (
    <span class="badges">
      <Badge tone={tones[event.status] ?? "plain"}>{statusName(event)}</Badge>
      {rounds > event.round ? (
        <Badge tone="warn">{`round ${event.round} of ${rounds}`}</Badge>
      ) : (
        event.round > 1 && <Badge tone="warn">{event.round} times</Badge>
      )}
      {event.repairUnseen && <Badge tone="warn">repair not seen</Badge>}
      {event.background && <Badge tone="plain">background</Badge>}
      {event.maintenance && <Badge tone="info">maintenance: {event.maintenance}</Badge>}
    </span>
  );
}

export function StateLabel({ state }: { state: State }) {
  return (
    <span class="state" title={states[state]}>
      <i class={`swatch ${state}`} />
      {words(state)}
    </span>
  );
}

/** A link, or plain text where there is nowhere to go, as in a post-mortem. */
export const Maybe = ({ href, children }: Children & { href?: string }) =>
  href ? <a href={href}>{children}</a> : <>{children}</>;

export const Empty = ({ children }: Children) => <p class="empty">{children}</p>;

export function Meter({ part, whole, kind }: { part: number; whole: number; kind?: string }) {
  return (
    <span class="meter" aria-hidden="true">
      <i class={kind} style={{ width: `${whole ? Math.min(100, (100 * part) / whole) : 0}%` }} />
    </span>
  );
}

export interface Column<Row> {
  head: string;
  cell: (row: Row) => ComponentChildren;
  class?: string;
  /** On a narrow screen each cell follows its heading, unless it speaks for itself. */
  plain?: boolean;
}

/** Rows need a key that lasts, so that the focus stays put while a table is refreshed. */
export function Table<Row>({ rows, columns, keyOf }: { rows: Row[]; columns: Column<Row>[]; keyOf: (row: Row) => unknown }) {
  return (
    <div class="scroll">
      <table class="list">
        <thead>
          <tr>
            {columns.map((c) => (
              <th scope="col" class={c.class}>
                {c.head}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((row) => (
            <tr key={String(keyOf(row))}>
              {columns.map((c) => (
                <td class={c.class} data-head={c.plain ? undefined : c.head || undefined}>
                  {c.cell(row)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

/** One choice among a few. Each option is a value and its label. */
export function Choice(props: { label: string; value: string; options: [string, string][]; pick: (value: string) => void }) {
  return (
    <span class="choice" role="group" aria-label={props.label}>
      {props.options.map(([value, text]) => (
        <button type="button" aria-pressed={value === props.value} onClick={() => props.pick(value)}>
          {text}
        </button>
      ))}
    </span>
  );
}

/** Gives a drawing the width that there is, so that its text keeps its size. */
export function Sized({ draw }: { draw: (width: number) => ComponentChildren }) {
  const box = useRef<HTMLDivElement>(null);
  const [width, setWidth] = useState(0);
  useLayoutEffect(() => {
    const observer = new ResizeObserver(() => setWidth(box.current?.clientWidth ?? 0));
    observer.observe(box.current!);
    return () => observer.disconnect();
  }, []);
  return (
    <div class="scroll" ref={box}>
      {width > 0 && draw(width)}
    </div>
  );
}
