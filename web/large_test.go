package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/web"
)

// visit opens a view of the incident.
func visit(t *testing.T, view string) *browser { return visitOf(t, incident{}, view) }

func visitOf(t *testing.T, cluster api.ChangewatchHandler, view string) *browser {
	mux := http.NewServeMux()
	mux.Handle(api.NewChangewatchHandler(cluster))
	web.Mount(mux)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return newBrowser(t, server.URL+"/"+view)
}

func TestAnEventLeadsWithItsImpact(t *testing.T) {
	b := visit(t, "#/events?range=1h")
	b.see("Event 24 undone 5 times slower, +35.5 ms 2,000,000 Link ams-1", "customer=acme")
	b.await(`!document.body.innerText.includes("Event 25") && document.querySelectorAll('a.bar[href$="/24"] line:not(.earlier)').length === 5`)
	b.choose("Background too")
	b.see("Event 25 undone background")
	b.choose("Event 24")
	b.see("5 times The link from ams-1 to fra-2 made paths slower.", "+35.5 ms 20.0 → 55.5 ms, 900 paths", "Came back 99% ≈4,000 on another route",
		"customer=acme 2,000,000 9,000,000 – 20.0 55.5", "Round 1 2027-01-01 07:00:00 to 07:04:00 ≈7,000 unreachable 4 min 2,000,000")
	b.choose("Copy for a ticket")
	b.see("Copied")
	b.choose("Cluster")
	b.see("2027-01-01 07:47:00 3 min ago")
}

func TestAPathIsComparedWithItsPredictionInTheRoundThatItWasOpenedFrom(t *testing.T) {
	b := visit(t, "#/event/24")
	b.choose("Round 2")
	b.see("This is round 2 of 5.", "Lasted 4 min 2027-01-01 07:10:00 to 07:14:00 UTC", "Round 5")
	b.await(`document.querySelector("#paths tbody a")?.hash.endsWith("round=2")`)
	b.choose(destination(0))
	b.see("Event 24, round 2, 2027-01-01 07:10:00 to 07:14:00 UTC. It moved this path. The path is back on its old route.", "After: predicted", "one of")
	b.marks(hopTable[1], hopTable[3]+" "+hopTable[4])
}

func TestATableOfMillionsKeepsItsPlace(t *testing.T) {
	b := visit(t, "#/event/24?paths=1999975.1999975&show=paths")
	b.see("1,999,976 to 2,000,000 of 2,000,000 paths")
	b.onScreen(`document.querySelector("#paths tbody tr")`)
	b.do(chromedp.Evaluate[chromedp.Void](`location.hash = "#/event/24?paths=25.25"`))
	b.see("26 to 50")
	b.choose("Next")
	b.choose(destination(70))
	b.see("In event 24")
	b.do(chromedp.Evaluate[chromedp.Void](`history.back()`))
	b.await(fmt.Sprintf(`document.activeElement.textContent === %q`, destination(70)))
	b.onScreen("document.activeElement")
	b.do(chromedp.Reload())
	b.see("51 to 75")
	b.choose("Previous")
	b.see("26 to 50", destination(25))
}

func TestACSVOfMillionsIsWholeOrNotSaved(t *testing.T) {
	b := visit(t, "#/event/24")
	b.choose("Export CSV")
	b.choose("Cancel")
	b.choose("Export CSV")
	b.see("Saving…")
	// Each wait is for the next step of progress, so a slow machine only takes longer.
	for rows := 100_000; rows < incidentPaths; rows += 100_000 {
		b.await(fmt.Sprintf(`(/Saving… ([\d,]*)/.exec(document.querySelector("#paths .tools").textContent)?.[1].replaceAll(",", "") ?? Infinity) >= %d`, rows))
	}
	_, text := b.saved("event-24-round-5.csv")
	last := fmt.Sprintf("ams,%s,inferred_changed,%s,gap,%s %s %s,gap,predicted,2=%s|%s,measured\r\n",
		destination(incidentPaths-1), strings.Join(hopTable[:3], " "), hopTable[0], hopTable[3], hopTable[2], hopTable[3], hopTable[4])
	if rows := strings.Count(text, "\n"); rows != incidentPaths+1 || !strings.HasSuffix(text, last) {
		t.Errorf("%d rows, which end with %q", rows, text[max(len(text)-300, 0):])
	}
}

func TestASearchGivesEveryRoundAndSaysWhereItsListIsCut(t *testing.T) {
	b := visit(t, "#/search?q=customer%3Dacme")
	b.see("Yes, earlier. Event 24 moved 2,000,000 paths to customer=acme, from 2027-01-01 07:40:00 to 07:44:00 UTC. It has been hit at least 24 times.")
	b.eval(`document.querySelector("summary").click()`)
	b.see("07:20:00 to 07:24:00", "07:00:00 to 07:04:00", "The list goes on")
	b.choose("Older events")
	b.see("Event 1 undone", "Newest events")
}

func TestNothingIsOffTheSideOfAPhone(t *testing.T) {
	b := visit(t, "")
	b.do(chromedp.EmulateViewport(390, 844))
	for view, text := range map[string]string{
		"events": "slower", "event/24": destination(24), "path/ams/" + destination(0) + "?event=24": "one of",
		"search?q=AS1": "moved in event 24", "cluster": "Packets sent",
	} {
		b.eval(fmt.Sprintf(`location.hash = %q`, "#/"+view))
		b.await(fmt.Sprintf(`document.body.textContent.includes(%q)`, text))
		b.await(`innerWidth === 390 && [...document.querySelectorAll("body *:not(svg *)")].every((e) => e.getBoundingClientRect().right <= 390)`)
	}
}

func TestTheFocusFollowsTheView(t *testing.T) {
	b := visit(t, "#/event/24")
	for _, lead := range []func(){func() { b.press("p") }, func() { b.choose("customer=acme") }} {
		b.see(destination(0))
		lead()
		b.await(`document.activeElement.id === "paths" && document.querySelector("#paths tbody a")`)
		b.press("j")
		b.await(fmt.Sprintf(`document.activeElement.textContent === %q`, destination(0)))
		b.onScreen("document.activeElement")
	}
}

func TestARoundThatNeverWasHasNoFigures(t *testing.T) {
	b := visit(t, "#/event/24?round=9")
	b.see("Event 24 has no round 9.")
	b.await(`!document.querySelector(".stats")`)
	b.choose("Latest round")
	b.see("Paths moved")
}
