package plan_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// feeds are the tables of the vantage points' first routers.
type feeds struct {
	*bestpath.Feeds
	tables map[route.VP]*bestpath.Table
}

func (w *world) connectRouters() {
	w.feeds = &feeds{bestpath.New(0), map[route.VP]*bestpath.Table{}}
	for _, vp := range w.vps {
		t := w.feeds.Connect().Open()
		t.Describe(bestpath.Router{AS: routerAS('v'), Addrs: w.hops("v-" + string(vp)), Chosen: true})
		w.feeds.tables[vp] = t
	}
	w.announce(everywhere)
	w.run(warmUp)
}

// announce has the routers say which way some prefixes now go, by the first path of each.
func (w *world) announce(rule func(path) bool) {
	for p := range w.paths(func(p path) bool { return p.dest%10 == 0 && rule(p) }) {
		hops := w.truth(p).Hops[1:]
		way := bestpath.Way{Next: hops[0]}
		for _, hop := range hops {
			way.Path = append(way.Path, w.catalog.Origins().Of(hop))
		}
		way.Path = slices.Compact(way.Path)
		w.feeds.tables[p.vp].Update(w.moment().Time.Std(), []netip.Prefix{p.prefix()}, way)
	}
}

func (w *world) fetchUpdates(m *member) {
	if w.feeds == nil || w.now%lead.RoutersEvery != 0 {
		return
	}
	if q := m.leader.AskRouters(w.moment(), ""); q != nil {
		m.leader.HearRouters(w.moment(), "", w.feeds.Answer(w.moment().Time.Std(), q))
	}
}

func TestAnUpdateFromBeforeAnEventIsNoPartOfIt(t *testing.T) {
	early := func(p path) bool { return p.vp == "ams" && p.origin() == 0 }
	for name, story := range map[string]struct {
		had   string
		ahead time.Duration
	}{"it lost the same border": {"w1 w2", 30 * second}, "it has only the same origin": {"g1 g2", 15 * second}} {
		layout := func(p path) string {
			return strings.Replace(fork(p), "w1 w2", map[route.VP]string{"ams": story.had, "bos": "z1 z2", "cpt": "w1 w2"}[p.vp], 1)
		}
		t.Run(name, func(t *testing.T) {
			play(t, setup{layout: layout, dests: 600, budget: 60}, func(w *world) {
				w.connectRouters()
				w.reroute(early, story.had, "z1 z2")
				w.announce(early)
				w.run(story.ahead)
				before := len(w.events())
				w.failWest()
				w.announce(west)
				id := w.awaitEvent(10*second, before+1)
				w.run(15 * second)
				w.awaitReach(0, id, func(p path) bool { return west(p) && !early(p) && w.moved(p) })
			})
		})
	}
}

// joinOrigins gives the first so many destinations one origin AS, which has a prefix for each ten.
func (w *world) joinOrigins(dests int) {
	origins := originTable(0)
	for d := 0; d < w.cfg.dests; d += 10 {
		origins.Add(path{dest: d}.prefix(), 70000+route.ASN(max(d, dests-10)/10))
	}
	w.tell(catalog.Entry{Origins: origins})
	w.elect()
}

// A static route keeps a prefix where it was, whatever BGP says. Each path's own probe would take minutes to come.
func TestAPrefixThatDoesNotFollowItsUpdateIsNotReported(t *testing.T) {
	moved := func(p path) bool { return west(p) && p.origin()%100 != 4 }
	play(t, setup{layout: oneCustomer, dests: 2000, budget: 20, noOrigins: true}, func(w *world) {
		w.joinOrigins(2000)
		w.connectRouters()
		mend := w.failWest()
		w.announce(west)
		mend()
		w.reroute(moved, "w1 w2", "d1 d2 d3")
		w.awaitReach(45*second, w.awaitEvent(10*second, 1), moved)
	})
}

// oneCustomer is a fork with one last router on each side.
func oneCustomer(p path) string {
	return strings.Replace(fork(p), fmt.Sprint("-", p.origin()), "-0", 1)
}

// The event's keys hold for that origin alone, and which of its prefixes have moved follows no pattern that samples could teach.
func TestTheUpdatesOfOneOriginsPrefixesGoToItsEvent(t *testing.T) {
	const own = 2000
	moved := func(p path) bool { return p.dest < own && west(p) && p.origin()*p.origin()/4%7 < 2 }
	layout := func(p path) string { return strings.Replace(oneCustomer(p), "a1 e1", "a2 e1", 1) }
	play(t, setup{layout: layout, dests: 5 * own, budget: 20, vps: 10, shards: 10, noOrigins: true}, func(w *world) {
		w.joinOrigins(own)
		w.connectRouters()
		w.reroute(moved, "a1", "a2")
		w.announce(moved)
		w.awaitReach(20*second, w.awaitEvent(10*second, 1), moved)
	})
}

// The update is true, and moves no packet. The traces that it leads to find that the imports were out of date further on.
func TestAnUpdateVouchesForNoOtherChangeThatItsTracesFind(t *testing.T) {
	named := func(p path) bool { return p.origin() == 0 }
	imported := func(p path) string {
		if named(p) && p.dest%3 == 0 {
			return strings.Replace(fork(p), "x1", "x2", 1)
		}
		return fork(p)
	}
	play(t, setup{imported: imported, dests: 20_000, budget: 30, vps: 1}, func(w *world) {
		w.connectRouters()
		mend := w.failWest()
		w.announce(named)
		mend()
		if w.run(30 * second); len(w.history(path{"ams", 0})) == 0 {
			w.Fatal("the import was not corrected")
		}
		w.wantEvents(0)
	})
}
