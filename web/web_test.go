package web_test

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// markup and formula are names that must stay text, in a page and in a spreadsheet.
const (
	markup  = `</script><img src=x onerror="window.ran=1">`
	formula = `=1+1,"a/b?c#d"`
)

// gate is a proxy between browsers and a server, which can hang or ask for a token.
type gate struct {
	hung  atomic.Bool
	token atomic.Pointer[string]
}

func (g *gate) wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		guarded := r.Method == http.MethodPost
		for guarded && g.hung.Load() && r.Context().Err() == nil {
			time.Sleep(20 * time.Millisecond)
		}
		if token := g.token.Load(); guarded && token != nil && r.Header.Get("Authorization") != "Bearer "+*token {
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnauthenticated, errors.New("no such token")))
			return
		}
		r.Header.Del("Authorization")
		next.ServeHTTP(w, r)
	})
}

func check[T any](t *testing.T) func(T, error) {
	return func(_ T, err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestPage(t *testing.T) {
	needChromium(t)
	var g gate
	c := servertest.Start(t, 1, server.Config{Alerts: alert.Config{Wait: new(time.Second), Rules: []alert.Rule{{Name: "any", MinPaths: 200}}}})
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.Addresses[0]})
	proxy.ErrorLog = log.New(io.Discard, "", 0) // browsers hang up on it
	front := httptest.NewServer(g.wrap(proxy))
	t.Cleanup(front.Close)
	net, home, ctx, ok := c.Probe("ams", formula), front.URL+"/", t.Context(), check[*api.Ack](t)
	ok(c.Client.SetInventory(ctx, &api.SetInventoryRequest{Interfaces: []*api.Interface{{Address: servertest.West, Router: markup}, {Address: servertest.Bypass, Router: "bypass", Name: "to-west"}}}))
	ok(c.Client.SetOrigins(ctx, &api.SetOriginsRequest{Origins: []*api.Origin{{Prefix: "198.51.100.0/24", Asn: 64500}, {Prefix: "203.0.113.0/24", Asn: 64501}}}))
	ok(c.Client.UpdateDestinations(ctx, &api.UpdateDestinationsRequest{Add: []*api.Destination{{Address: servertest.Dest(0), Labels: map[string]string{"customer": markup}}}}))
	ok(c.Client.UpdateDestinations(ctx, &api.UpdateDestinationsRequest{Add: []*api.Destination{{Address: servertest.Dest(4), Labels: map[string]string{"customer": "Globex"}}}}))
	ok(c.Client.SetWindow(ctx, &api.SetWindowRequest{Window: &api.Window{Name: markup, Asns: []uint32{1}}, Length: durationpb.New(time.Hour)}))

	// Each step starts with a new browser, and so shows that its address is a link to share.
	step := func(name, view string, test func(*testing.T, *browser)) {
		t.Run(name, func(t *testing.T) {
			b := newBrowser(t, home+view)
			test(t, b)
			b.await(fmt.Sprintf(`!window.ran && performance.getEntriesByType("resource").every((r) => r.name.startsWith(%q))`, home))
		})
	}
	step("an event comes by itself", "", func(_ *testing.T, b *browser) {
		b.see("No events.", "2 of 2")
		net.WestDown.Store(true)
		b.see("Event 1 open", "rerouted 200")
		b.await(`document.querySelector("a.bar.open line")`)
		b.press("j\r")
		b.see("Routes before and after", markup, "200 by a probe")
	})
	step("one event", "#/event/1", func(_ *testing.T, b *browser) {
		b.await(`document.querySelector(".node.left.suspect") && document.querySelector(".ribbon.joined") && document.querySelector(".area.changed")`)
		b.see("changed 200 A probe on this path showed that it moved", "+2.0 ms 20.0 → 22.0 ms", "200 paths rerouted", "New routes measured 200 by a trace, of 200")
		b.choose("Vantage points")
		b.see(formula + " 100 – 20.0 22.0")
		b.choose("Networks")
		b.await(`document.querySelector(".node.suspect")?.textContent === "AS64500"`)
		b.choose("Labels")
		b.choose("customer=" + markup)
		b.await(`document.querySelectorAll("#paths tbody tr").length === 2`)
	})
	step("pages of paths", "#/event/1?only=ams", func(_ *testing.T, b *browser) {
		first := func(dest int) {
			b.await(fmt.Sprintf(`document.querySelector("#paths tbody a")?.textContent === %q`, servertest.Dest(dest)))
		}
		first(0)
		b.see("100 paths")
		b.choose("Next")
		first(50)
		b.choose("Next")
		first(100)
		b.choose("Previous")
		first(50)
		b.choose("Next")
		first(100)
		b.do(chromedp.Reload())
		b.see("51 to 75 of 100 paths")
		b.choose("Previous")
		first(50)
	})
	step("the filter on paths", "#/event/1", func(_ *testing.T, b *browser) {
		for _, c := range [][2]string{
			{"64501", "of 200 paths"}, {"64999", "No path matches"}, {servertest.West, "of 200 paths"}, {servertest.Dest(2), "2 paths First"},
			{"bypass", "of 200 paths"}, {"192.0.2.1", "of 40 paths"}, {"ams", "of 100 paths"},
			{"globex", "2 paths First"}, {"AMS", "of 100 paths"}, {"nobody", `No vantage point, router or label is called "nobody".`}, {"BYPASS", "of 200 paths"},
		} {
			b.filter(c[0])
			b.press("\r")
			b.see(c[1])
			b.await(`document.activeElement.ariaLabel === "Narrow the paths"`)
		}
	})
	step("export", "#/event/1", func(t *testing.T, b *browser) {
		b.choose("Export CSV")
		_, text := b.saved("event-1.csv")
		rows, err := csv.NewReader(strings.NewReader(text)).ReadAll()
		counts := map[string]int{}
		for _, row := range rows {
			if strings.Contains(row[3], servertest.West) && strings.Contains(row[5], servertest.Bypass) {
				counts[row[0]]++
			}
		}
		if err != nil || len(rows) != 201 || counts["ams"] != 100 || counts["'"+formula] != 100 {
			t.Errorf("%d rows, by vantage point %v: %v", len(rows), counts, err)
		}
	})
	step("export with a filter that was not entered, by a double click", "#/event/1?show=paths", func(t *testing.T, b *browser) {
		b.see("of 200 paths")
		b.filter("ams")
		b.click(`#paths .tools button:last-child`, 1)
		b.click(`#paths .tools button`, 2) // on Cancel if that has appeared
		if _, text := b.saved("event-1.csv"); strings.Count(text, "\n") != 101 || strings.Count(text, "\nams,") != 100 {
			t.Errorf("it saved:\n%s", text)
		}
		b.see("of 100 paths")
	})
	step("post-mortem", "#/event/1", func(t *testing.T, b *browser) {
		b.choose("Save post-mortem")
		path, _ := b.saved("event-1.html")
		b.do(chromedp.Navigate("file://" + path))
		b.see("Post-mortem of event 1", "its figures are not final", "99% of its 200 paths are found", markup, "The first change seen")
		b.await(`document.querySelectorAll("svg.graph").length === 2 && getComputedStyle(document.querySelector(".stats")).display === "grid"`)
		if links := b.eval(`document.querySelectorAll("[href], [src]").length`); links != "0" {
			t.Errorf("it refers to %s other things", links)
		}
	})
	step("one path", "#/cluster", func(_ *testing.T, b *browser) {
		b.see("Budget spent", formula+" online")
		b.await(`document.querySelector("[aria-label=Servers] .badge.warn")?.textContent.endsWith(" ago")`)
		b.search(formula + " " + servertest.Dest(0))
		b.see("Event 1: changed")
		b.choose("Trace now")
		b.see("Traced at", "It moved this path.", markup, "12.0 ms", "14.0 ms")
		b.do(chromedp.Reload())
		b.marks(servertest.West, servertest.Bypass)
		b.eval(`document.querySelector("input[name=side0]").click()`)
		b.see("The routes do not differ")
	})
	step("search", "", func(_ *testing.T, b *browser) {
		b.see("Timeline")
		for query, want := range map[string]string{
			"AS64501": "Yes, now. Event 1 moved 200 paths to AS64501, since", "203.0.113.250": "Not tracked.", "203.0.113.0/30": "6 paths", servertest.Bypass: "Paths through it", "ams": "Events that moved paths from it",
			servertest.Dest(1): "No event has moved a path to " + servertest.Dest(1) + ". Of its 2 paths", "onerror": servertest.West, "nowhere": "No vantage point or router",
			"globex": "Yes, now. Event 1 moved 2 paths to globex", "AMS": "Events that moved paths from it", "bypass:to-west": "Paths through it", "AS64500": "Perhaps, now. Event 1 moved 200 paths, and may be at AS64500, since",
			servertest.West: "Perhaps, now. " + servertest.West + " is a suspect in event 1", "192.0.2.3": "Event 1 moved paths that cross 192.0.2.3",
			"192.0.2.2": "A hop. 192.0.2.2 is on 40 paths",
			"#99":       "There is no event 99", "300.1.1.1/8": "is neither an IP address nor a prefix",
		} {
			b.search(query)
			b.see(want)
		}
	})
	step("from a customer to the event", "#/search?q=203.0.113.0/30", func(_ *testing.T, b *browser) {
		b.see("ams "+servertest.Dest(0)+" moved in event 1 5", "ams "+servertest.Dest(1)+" 5 reaches")
		b.choose("Event 1")
		b.see("4 paths First")
		b.await(`document.querySelector("#paths input").value === "203.0.113.0/30"`)
	})
	step("alerts", "#/alerts", func(_ *testing.T, b *browser) {
		b.see("firing Event 1: 200 paths rerouted")
		b.choose(markup)
		b.see("going on", "No path matches")
	})
	step("one customer's paths that are not back", "#/event/1?state=unreturned&only=globex", func(t *testing.T, b *browser) {
		b.counts(2)
		b.choose("Export CSV")
		if _, text := b.saved("event-1-not-back.csv"); strings.Count(text, "\n") != 3 || strings.Count(text, servertest.Bypass) != 2 {
			t.Errorf("it saved:\n%s", text)
		}
		b.filter("ams\r")
		b.see("1 to 25 of 100 paths", "on another route")
	})
	step("light and dark", "", func(_ *testing.T, b *browser) {
		b.see("Timeline")
		light := b.eval(`getComputedStyle(document.documentElement).backgroundColor`)
		b.press("t")
		b.do(chromedp.Reload())
		b.see("Timeline")
		b.await(fmt.Sprintf(`getComputedStyle(document.documentElement).backgroundColor !== %q`, light))
	})
	step("a server that hangs", "#/event/1", func(_ *testing.T, b *browser) {
		b.see("As of", "200 by a probe")
		g.hung.Store(true)
		defer g.hung.Store(false)
		b.see("This view is no longer current", "200 by a probe")
		g.hung.Store(false)
		b.await(`!document.querySelector(".stale, .banner")`)
	})
	step("after the undo", "#/event/1", func(_ *testing.T, b *browser) {
		net.WestDown.Store(false)
		b.see("Event 1 undone", "Came back 100%")
		b.choose(servertest.Dest(0))
		b.see("It moved this path. The path is back on its old route.")
		b.marks(servertest.West, servertest.Bypass)
	})
	step("a path remembers its event", "#/path/ams/"+servertest.Dest(2), func(_ *testing.T, b *browser) {
		b.see("Event 1 moved it from", "A probe verified the move at")
	})
	step("the post-mortem of an earlier round", "#/event/1?round=1", func(_ *testing.T, b *browser) {
		net.WestDown.Store(true)
		b.see("This is round 1 of 2.")
		b.choose("Save post-mortem")
		path, _ := b.saved("event-1-round-1.html")
		b.do(chromedp.Navigate("file://" + path))
		b.see("The event has happened 2 times. The figures are those of round 1.", "Round 2 begins.")
	})
	g.token.Store(new("s3cret"))
	step("tokens", "#/event/1", func(_ *testing.T, b *browser) {
		for _, try := range [][2]string{{"wrong", "refused the last token"}, {"s3cret", "200 by a probe"}} {
			b.await(`document.activeElement.id === "token"`)
			b.press(try[0] + "\r")
			b.see(try[1])
		}
		b.await(`!location.href.includes("s3cret")`)
		b.choose("Sign out")
		b.see("This cluster needs a token")
	})
}

func TestOnlyThePageIsServedAndUnderItsPolicy(t *testing.T) {
	c := servertest.Start(t, 1, server.Config{})
	get := func(path, tag string) *http.Response {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.Addresses[0]+path, nil)
		req.Header.Set("If-None-Match", tag)
		res, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		return res
	}
	for path, want := range map[string]int{"/": 200, "/assets/app.js": 200, "/assets/": 404, "/src/app.tsx": 404} {
		res := get(path, "")
		again := get(path, res.Header.Get("ETag"))
		res.Body.Close()
		again.Body.Close()
		guarded := strings.HasPrefix(res.Header.Get("Content-Security-Policy"), "default-src 'none'")
		if res.StatusCode != want || want == 200 && (!guarded || again.StatusCode != http.StatusNotModified) {
			t.Errorf("%s: %s, then %s, with %v", path, res.Status, again.Status, res.Header)
		}
	}
}
