// Keeps the reader's place: Back returns to the row that was left, and a shared link to the table that it names.
import { here } from "./router";

interface Bookmark {
  scroll: number;
  /** The link that was followed. */
  href: string | null;
}

/** How long a view may take to load before the reader is left where they are. */
const patience = 10_000;

history.scrollRestoration = "manual";

addEventListener(
  "click",
  (event) => {
    const control = event.target instanceof Element && event.target.closest("main a, main button, header a");
    if (control) history.replaceState({ scroll: scrollY, href: control.getAttribute("href") } satisfies Bookmark, "");
  },
  { capture: true },
);

function returnTo({ scroll, href }: Bookmark) {
  scrollTo(0, scroll);
  const link = [...document.querySelectorAll<HTMLElement>("main a")].find((a) => href && a.getAttribute("href") === href);
  link?.focus({ preventScroll: true });
}

/** Leads to the view's first table of paths. */
export function showPaths() {
  const card = document.querySelector<HTMLElement>("#paths, #through");
  card?.scrollIntoView();
  card?.focus({ preventScroll: true });
}

/** A view fills in as its answers come, so this holds the place until the reader moves. It returns a way to stop. */
export function findPlace(): () => void {
  const [bookmark, show] = [history.state as Bookmark | null, here().params.show];
  let leftBehind = document.activeElement;
  const lead = () => {
    const card = document.getElementById(show ?? "");
    if (!card) return;
    card.scrollIntoView();
    // A row of radio buttons keeps the focus, since arrows are the way through it.
    const stays = card.contains(leftBehind) || leftBehind?.matches("input");
    if (leftBehind && !stays && [leftBehind, document.body].includes(document.activeElement!))
      card.focus({ preventScroll: true });
    leftBehind = null;
  };
  const settle = () => (bookmark ? returnTo(bookmark) : lead());
  const growth = new ResizeObserver(settle);
  const rows = new MutationObserver(() => document.activeElement?.tagName === "MAIN" && settle());
  growth.observe(document.body);
  rows.observe(document.body, { childList: true, subtree: true });
  const stop = new AbortController();
  const signal = AbortSignal.any([stop.signal, AbortSignal.timeout(patience)]);
  signal.addEventListener("abort", () => [growth, rows].forEach((observer) => observer.disconnect()));
  for (const move of ["wheel", "pointerdown", "keydown"]) addEventListener(move, () => stop.abort(), { signal });
  return () => stop.abort();
}
