// The frame around every view: navigation, search, keys, and the word on whether the page is current.
import { render } from "preact";
import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { api, explain, setToken, token } from "./api";
import { destinationOf } from "./filter";
import { clock, millis, sentence, span, when } from "./format";
import { freshness, maxAge, useLive, type Live } from "./live";
import type { GetStatusResponse } from "./messages";
import { Card, Empty } from "./parts/ui";
import { findPlace, showPaths } from "./place";
import { go, link, usePlace, type Place } from "./router";
import { AlertsView, WindowView } from "./views/alerts";
import { ClusterView } from "./views/cluster";
import { DestinationsView } from "./views/destinations";
import { EventView } from "./views/event";
import { EventsView } from "./views/events";
import { ImpactView } from "./views/impact";
import { PathView } from "./views/path";
import { QualityView } from "./views/quality";
import { SearchView } from "./views/search";
import { SummaryView } from "./views/summary";
import { TraceView } from "./views/trace";

function View({ place: { parts, params }, status }: { place: Place; status: Live<GetStatusResponse> }) {
  const [view = "events", first, second] = parts;
  if (view === "events") return <EventsView params={params} status={status.data} />;
  if (view === "event" && /^\d{1,18}$/.test(first ?? "")) return <EventView id={BigInt(first!)} params={params} />;
  if (view === "path" && first && second) return <PathView path={{ vantagePoint: first, destination: second }} params={params} />;
  if (view === "search") return <SearchView params={params} />;
  if (view === "alerts") return <AlertsView />;
  if (view === "window" && first) return <WindowView name={first} params={params} />;
  if (view === "impact") return <ImpactView params={params} />;
  if (view === "destinations") return <DestinationsView params={params} />;
  if (view === "report") return <SummaryView params={params} />;
  if (view === "quality") return <QualityView params={params} />;
  if (view === "trace") return <TraceView params={params} />;
  if (view === "cluster") return <ClusterView status={status} />;
  return <Empty>There is no such view.</Empty>;
}

const tabs = [
  { view: "events", label: "Events", key: "e" },
  { view: "alerts", label: "Alerts", key: "a" },
  { view: "quality", label: "Quality", key: "q" },
  { view: "impact", label: "Impact", key: "i" },
  { view: "report", label: "Report", key: "r" },
  { view: "trace", label: "Trace", key: "o" },
  { view: "cluster", label: "Cluster", key: "c" },
];

function toggleTheme() {
  const root = document.documentElement.dataset;
  const dark = root.theme ? root.theme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
  localStorage.setItem("theme", (root.theme = dark ? "light" : "dark"));
}

/** Moves the focus to the next or previous row of the view's tables. */
function stepRow(by: number) {
  const rows = [...document.querySelectorAll("main tbody tr")].filter((row) => row.querySelector("a"));
  const at = rows.findIndex((row) => row.contains(document.activeElement));
  const below = rows.findIndex((row) => document.activeElement!.compareDocumentPosition(row) & Node.DOCUMENT_POSITION_FOLLOWING);
  const to = at >= 0 ? at + by : (below < 0 ? rows.length : below) + Math.min(by, 0);
  rows[Math.min(rows.length - 1, Math.max(0, to))]?.querySelector("a")?.focus();
}

function onKey(event: KeyboardEvent) {
  const typing = event.target instanceof HTMLElement && event.target.matches("input:not([type=radio]), select");
  if (typing && event.key === "Escape") document.querySelector("main")?.focus({ preventScroll: true });
  if (typing || event.ctrlKey || event.metaKey || event.altKey) return;
  const keys: Record<string, () => void> = {
    "/": () => document.querySelector<HTMLInputElement>("#search")?.select(),
    j: () => stepRow(1),
    k: () => stepRow(-1),
    p: showPaths,
    t: toggleTheme,
    ...Object.fromEntries(tabs.map((tab) => [tab.key, () => go(link([tab.view]))])),
  };
  if (Object.hasOwn(keys, event.key)) {
    event.preventDefault();
    keys[event.key]!();
  }
}

function useFreshness() {
  const [now, set] = useState(freshness);
  useEffect(() => {
    const look = () => set(freshness());
    const timer = setInterval(look, 250);
    document.addEventListener("visibilitychange", look);
    return () => {
      clearInterval(timer);
      document.removeEventListener("visibilitychange", look);
    };
  }, []);
  return now;
}

/** It ticks by itself, so that the views are drawn again only when they have news. */
function Currency({ status, lock }: { status?: GetStatusResponse; lock: (locked: boolean) => void }) {
  const { age, asOf, error, locked } = useFreshness();
  const stale = age !== undefined && age > maxAge;
  useEffect(() => void (locked && lock(true)), [locked]);
  useEffect(() => void document.documentElement.classList.toggle("stale", stale), [stale]);
  const unready =
    status?.ready === false && `This server cannot give a current answer. ${status.problems.map(sentence).join(" ")}`;
  return (
    <>
      <span class={`pulse ${stale ? "bad" : asOf && !unready ? "good" : "warn"}`}>
        {stale ? "Not current" : asOf ? `As of ${clock(millis(asOf))} UTC` : "No answer yet"}
      </span>
      <div class="banners" role="alert">
        {stale && (
          <p class="banner bad">
            <b>This view is no longer current.</b> It shows how things stood at {when(asOf)} UTC
            <span aria-hidden="true">, {span(age)} ago</span>. {error && explain(error)}
          </p>
        )}
        {!stale && unready && <p class="banner warn">{unready}</p>}
      </div>
    </>
  );
}

const entered = (use: (text: string) => void) => (event: SubmitEvent) => {
  event.preventDefault();
  use((event.currentTarget as HTMLFormElement).querySelector("input")!.value.trim());
};

const takeFocus = (input: HTMLElement | null) => input?.focus();

function SignIn() {
  return (
    <Card
      title="This cluster needs a token"
      note="A read-only token is enough for all but tracing. It is kept until this tab is closed."
    >
      {token() && <p class="empty bad">The server refused the last token.</p>}
      <form class="signin" onSubmit={entered(setToken)}>
        <input id="token" type="password" aria-label="Token" autocomplete="off" pattern="\s*[!-~]+\s*" required ref={takeFocus} />
        <button>Sign in</button>
      </form>
    </Card>
  );
}

function App() {
  const place = usePlace();
  const status = useLive("status", 2000, (call) => api.getStatus({}, call));
  const [locked, lock] = useState(false);
  const where = link(place.parts) + (place.params.q ?? "");
  // Done any later, this could take the focus from someone who has begun to type.
  useLayoutEffect(() => {
    document.title = [[...place.parts, place.params.q].filter(Boolean).join(" "), "Changewatch"].filter(Boolean).join(" · ");
    document.querySelector("main")?.focus({ preventScroll: true });
    scrollTo(0, 0);
  }, [where]);
  useEffect(findPlace, [place]);
  return (
    <>
      <header class="bar">
        <a class="brand" href={link([])}>
          <img src="assets/icon.svg" alt="" width={22} height={22} /> Changewatch
        </a>
        <nav aria-label="Views">
          {tabs.map((tab) => (
            <a href={link([tab.view])} aria-current={tab.view === (place.parts[0] ?? "events") ? "page" : undefined}>
              {tab.label}
            </a>
          ))}
        </nav>
        <form role="search" onSubmit={entered((text) => go(destinationOf(text)))}>
          <input
            id="search"
            type="search"
            aria-label="Search"
            placeholder="Address, AS, customer, router or vantage point"
            autocomplete="off"
          />
        </form>
        <button type="button" onClick={toggleTheme} aria-label="Switch between light and dark" title="Light or dark">
          ◐
        </button>
        {token() && (
          <button type="button" onClick={() => setToken("")}>
            Sign out
          </button>
        )}
        <Currency status={status.data} lock={lock} />
      </header>
      <main tabindex={-1}>{locked ? <SignIn /> : <View key={where} place={place} status={status} />}</main>
      <footer>
        <kbd>/</kbd> search <kbd>e</kbd> events <kbd>a</kbd> alerts <kbd>q</kbd> quality <kbd>i</kbd> impact <kbd>r</kbd> report{" "}
        <kbd>o</kbd> trace <kbd>c</kbd> cluster <kbd>j</kbd>
        <kbd>k</kbd> rows <kbd>p</kbd> paths <kbd>t</kbd> light or dark. The address of any view is a link to share.
      </footer>
    </>
  );
}

const theme = localStorage.getItem("theme");
if (theme) document.documentElement.dataset.theme = theme;
addEventListener("keydown", onKey);
render(<App />, document.body.appendChild(document.createElement("div")));
