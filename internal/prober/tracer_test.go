package prober

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// warmWorld has learnt how long replies take, but not which first hops are shared.
func warmWorld(t testing.TB) *world {
	w := newWorld(t, along(path("A B C D E F G H I J K L M N O P Q R S T")))
	w.checks(128, probe.Watch, 20)
	w.run(2 * time.Second)
	return w
}

func TestRoutes(t *testing.T) {
	long := path("A B C D E F G H I J K L Z")
	refused := stopped("A B C D E", route.Unreachable)
	refused.Code = 13
	for _, c := range []struct {
		name   string
		order  probe.Order
		truth  route.Route
		probes int // at most
	}{
		{"nothing known", probe.Order{Kind: probe.Trace, Purpose: probe.Discover}, long, 25},
		{"same route", trace(long), long, 13},
		{"known silence is asked once", trace(path("A * C * * F Z")), path("A * C * * F Z"), 7},
		{"known silent end", trace(path("A B C")), path("A B C"), 6},
		{"known run of seven", trace(path("A B * * * * * * * C Z")), path("A B * * * * * * * C Z"), 11},
		{"new run of seven before a live destination", trace(path("A B C Z")), path("A B * * * * * * * C Z"), 36},
		{"one address twice is no loop", trace(path("A B C Z")), path("A B B C Z"), 9},
		{"loop", trace(long), stopped("A B C B C", route.Loop), 16},
		{"refused", trace(long), refused, 15},
		{"black hole", trace(long), stopped("A B C D", route.Dark), 21},
		{"black hole before a silent destination", trace(path("A B C D")), stopped("A B C", route.Dark), 16},
		{"black hole on new ground", remap(long, 5), stopped("A B C D x", route.Dark), 21},
		{"still dark", trace(stopped("A B", route.Dark)), stopped("A B", route.Dark), 11},
		{"dark no more", remap(stopped("A B C D E F G H I", route.Dark), 10), long, 9},
		{"black hole proved from its last hop", remap(long, 4), stopped("A B C D", route.Dark), 10},
		{"black hole proved from the hop after", remap(long, 5), stopped("A B C D", route.Dark), 12},
		{"destination lost", remap(long, 12), stopped("A B C D E F G H I J K L", route.Dark), 10},
		{"destination lost behind silent hops", remap(path("A B * * Z"), 2), stopped("A B", route.Dark), 13},
		{"remap no change", remap(long, 6), long, 3},
		{"remap a swap", remap(long, 6), path("A B C D x y G H I J K L Z"), 7},
		{"remap a longer detour", remap(long, 6), path("A B C D v w x y G H I J K L Z"), 10},
		{"remap a silent detour", remap(long, 5), path("A B C D x * * y G H I J K L Z"), 15},
		{"remap a shift far upstream", remap(long, 11), path("A B x C D E F G H I J K L Z"), 11},
		{"remap a shortcut", remap(long, 12), path("A B C D I J K L Z"), 12},
		{"remap two shifts", remap(long, 12), path("A x B C D E F G y H I J K L Z"), 16},
		{"remap to the end", remap(path("A B C D E F G H I J K L"), 11), path("A B C D E F G H I J x y"), 15},
		{"remap a black hole far upstream", remap(long, 12), stopped("A B C D", route.Dark), 21},
		{"remap a loop", remap(long, 9), stopped("A B C D C D", route.Loop), 13},
		{"remap the same loop", remap(stopped("A B C B C", route.Loop), 5), stopped("A B C B C", route.Loop), 9},
		{"remap across a known run", remap(path("A B C * * * * * * * D Z"), 3), path("A B x * * * * * * * D Z"), 28},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := warmWorld(t)
			w.answer = along(c.truth)
			got := w.measure(c.order)
			if !got.Route.Equal(c.truth) || got.Mixed {
				t.Errorf("got %v (mixed %t), want %v", got.Route, got.Mixed, c.truth)
			}
			t.Logf("%d probes, %v", got.probes, got.took)
			allowed, syns := 0, len(slices.DeleteFunc(slices.Clone(w.sent), func(p sentProbe) bool { return !p.Syn }))
			if strings.HasPrefix(c.name, "destination lost") || c.name == "black hole on new ground" || c.name == "still dark" {
				allowed = 2
			}
			if got.probes-syns > c.probes || syns != allowed {
				t.Errorf("took %d probes and %d SYNs, want %d at most and %d", got.probes-syns, syns, c.probes, allowed)
			}
			for i, hop := range got.Route.Hops {
				probed := slices.ContainsFunc(w.sent, func(p sentProbe) bool { return int(p.TTL) == i+1 })
				if d := got.Details[i]; hop.Answers() && (d.Carried == (d.RTT > 0) || !probed && !d.Carried) {
					t.Errorf("hop %d: probed %t, detail %+v", i+1, probed, d)
				}
			}
		})
	}
}

func TestRoutesThatStoppedShortHeal(t *testing.T) {
	for _, known := range []route.Route{
		stopped("A B C", route.Unreachable), stopped("A B C C", route.Unreachable), stopped("A B C B C", route.Loop),
		stopped("A B C", route.Dark), stopped("", route.Dark), stopped("A B C", route.Gap), stopped("A B C", route.TooLong),
		stopped("A B C D Z", route.Unreachable),
	} {
		for _, truth := range []route.Route{path("A B C D Z"), path("A B C * * * * * * * D Z"), path("A B C D E")} {
			for _, o := range []probe.Order{trace(known), remap(known, len(known.Hops)), remap(known, len(known.Hops)+1)} {
				w := warmWorld(t)
				w.answer = along(truth)
				got := w.measure(o).Route
				// A route that merely gave up was not known to be broken, so seeing further is no change.
				if changed := len(route.Diff(known, got)) > 0; !got.Equal(truth) || changed != known.Stop.Broken() {
					t.Errorf("kind %d from TTL %d of %v: got %v, a change: %t; want %v", o.Kind, o.TTLs[0], known, got, changed, truth)
				}
			}
		}
	}
}

func TestWhereARouteEnds(t *testing.T) {
	known := path("A B C D E F G Z")
	// from makes the replies to a range of TTLs come from another address.
	from := func(first, last uint8, name string, kind packet.Kind) answerFunc {
		return func(p packet.Probe) packet.Reply {
			if p.TTL >= first && p.TTL <= last {
				return packet.Reply{From: addr(name), Kind: kind}
			}
			return along(known)(p)
		}
	}
	refused := stopped("A B C C", route.Unreachable)
	refused.Code = 3
	for name, c := range map[string]struct {
		answer answerFunc
		want   route.Route
	}{
		"arrival from another address":  {from(8, 64, "y", packet.Arrived), known},
		"a firewall's port unreachable": {from(4, 64, "C", packet.Arrived), refused},
		"the first hop borrows":         {from(1, 1, "Z", packet.Expired), path("* B C D E F G Z")},
		"the last hops borrow":          {from(6, 7, "Z", packet.Expired), path("A B C D E * * Z")},
		"every hop borrows":             {from(1, 7, "Z", packet.Expired), path("* * * * * * * Z")},
	} {
		for _, o := range []probe.Order{{Kind: probe.Trace, Purpose: probe.Discover}, {Kind: probe.Trace}, trace(c.want), remap(c.want, len(c.want.Hops))} {
			w := warmWorld(t)
			w.answer = c.answer
			if got := w.measure(o); !got.Route.Equal(c.want) || got.Mixed {
				t.Errorf("%s, %v of kind %d: got %v, want %v", name, o.Purpose, o.Kind, got.Route, c.want)
			}
			last := len(c.want.Hops)
			if w.measure(probe.Order{TTLs: [3]uint8{uint8(last)}}); w.results[0].Hop != c.want.At(last) {
				t.Errorf("%s: a check of the end gave %v", name, w.results[0].Hop)
			}
		}
	}
}

func TestGapLimitCanBeSet(t *testing.T) {
	truth := path("A B * * * * * * * C Z")
	for limit, want := range map[int]route.Route{5: path("A B"), 7: path("A B"), 8: truth} {
		w := newWorld(t, along(truth))
		w.restart(Config{GapLimit: limit})
		if got := w.measure(probe.Order{Kind: probe.Trace}); !got.Route.Equal(want) {
			t.Errorf("limit %d: got %v, want %v", limit, got.Route, want)
		}
	}
}

func TestDarkNeedsRepeatedSilence(t *testing.T) {
	known := path("A B C D")
	for drops := range 6 {
		w, left := warmWorld(t), drops
		w.answer = func(p packet.Probe) packet.Reply {
			if p.TTL == 4 {
				if left--; left >= 0 {
					return packet.Reply{}
				}
			}
			return along(known)(p)
		}
		if got := w.measure(trace(known)); !got.Route.Equal(known) {
			t.Errorf("after %d lost replies: got %v", drops, got.Route)
		}
	}
}

func TestSpentRationIsNotDark(t *testing.T) {
	w, known := warmWorld(t), path("A B C D")
	refill := w.now + 800*time.Millisecond
	w.answer = func(p packet.Probe) packet.Reply {
		if p.TTL == 4 && w.now < refill {
			return packet.Reply{}
		}
		return along(known)(p)
	}
	if got := w.measure(trace(known)); !got.Route.Equal(known) {
		t.Errorf("got %v", got.Route)
	}
}

func TestSlowDestinationIsNotDark(t *testing.T) {
	w, known := warmWorld(t), path("A B C Z")
	w.answer = along(known)
	w.delays = func(p packet.Probe) []time.Duration {
		if p.TTL >= 4 {
			return []time.Duration{800 * time.Millisecond}
		}
		return []time.Duration{time.Millisecond}
	}
	if got := w.measure(trace(known)); !got.Route.Equal(known) {
		t.Errorf("got %v", got.Route)
	}
}

func TestDeafProberReportsNoBlackHole(t *testing.T) {
	w := warmWorld(t)
	w.answer = along(route.Route{})
	w.results = nil
	w.order(trace(path("A B C Z")))
	w.run(30 * time.Second)
	if len(w.results) > 0 || slices.ContainsFunc(w.core.jobs, func(j *job) bool { return j.tracer != nil }) {
		t.Errorf("the trace is still under way, or gave %d results", len(w.results))
	}
}

// Whichever packet of a trace is the first to take the new route, the result is one route or the other.
func TestRouteChangesDuringTrace(t *testing.T) {
	short, long := path("A B C D Z"), path("A B w x y z D Z")
	for _, c := range []struct{ from, to route.Route }{{short, long}, {long, short}} {
		for _, o := range []probe.Order{trace(c.from), trace(c.to), {Kind: probe.Trace}, remap(c.to, 3), remap(c.from, 4)} {
			for before := range 14 {
				w := warmWorld(t)
				w.answer = func(p packet.Probe) packet.Reply {
					if len(w.sent) <= before {
						return along(c.from)(p)
					}
					return along(c.to)(p)
				}
				got := w.measure(o)
				if !got.Route.Equal(c.from) && !got.Route.Equal(c.to) || got.Mixed && !got.Route.Equal(c.to) {
					t.Errorf("%v to %v after %d packets, kind %d knowing %v: got %v, mixed %t", c.from, c.to, before, o.Kind, o.Known, got.Route, got.Mixed)
				}
				if i := slices.IndexFunc(got.Details, func(d route.Detail) bool { return len(d.Others) > 0 }); i >= 0 {
					t.Errorf("after %d packets, the change was taken for balancing at TTL %d", before, i+1)
				}
			}
		}
	}
}

func TestBalancingByPacketIsRecorded(t *testing.T) {
	w, known := warmWorld(t), path("A B C D Z")
	choices := path("C s t u v w x y").Hops
	w.answer = func(p packet.Probe) packet.Reply {
		if p.TTL == 3 {
			return packet.Reply{From: choices[w.rand.IntN(len(choices))]}
		}
		return along(known)(p)
	}
	o, recorded := remap(known, 3), 0
	o.Purpose = probe.Triage
	for range 100 {
		got := w.measure(o)
		if got.probes > 16 || len(got.Route.Hops) != 5 || slices.Contains(got.Details[2].Others, got.Route.Hops[2]) {
			t.Fatalf("got %v %+v in %d probes", got.Route, got.Details[2], got.probes)
		}
		if len(got.Details[2].Others) > 0 && !got.Mixed {
			recorded++
		}
	}
	if recorded < 95 {
		t.Errorf("only %d of 100 remaps showed a second address", recorded)
	}
}

func TestABalancersOtherChoiceIsSeldomTakenForAChange(t *testing.T) {
	w, branches := warmWorld(t), []route.Route{path("A B C D Z"), path("A B x D Z")}
	w.answer = func(p packet.Probe) packet.Reply { return along(branches[w.rand.IntN(2)])(p) }
	o, changes := trace(branches[0]), 0
	o.Purpose = probe.Reach
	for range 400 {
		if got := w.measure(o); !got.Mixed && !got.Route.Equal(branches[0]) {
			changes++
		}
	}
	if changes > 16 {
		t.Errorf("%d of 400 traces showed a change", changes)
	}
}

// Branches of unequal length make one TTL answer now from a router and now from the destination.
func TestDestinationIsNeverTakenForARouter(t *testing.T) {
	w, branches := warmWorld(t), []route.Route{path("A B C Z"), path("A x y C Z")}
	w.answer = func(p packet.Probe) packet.Reply { return along(branches[w.rand.IntN(2)])(p) }
	for i := range 400 {
		o := remap(branches[i%2], 4)
		o.Purpose = probe.Triage
		if got := w.measure(o).Route; slices.Index(got.Hops, target) != len(got.Hops)-1 {
			t.Fatalf("got %v", got)
		}
	}
}

func TestSharedFirstHopsAreSpared(t *testing.T) {
	w, known := warmWorld(t), path("A B C D E F Z")
	w.answer = along(known)
	for i := range 20 {
		o := trace(known)
		o.Dest = numbered(i)
		w.order(o)
	}
	w.run(time.Second)
	if got := w.measure(trace(known)); !got.Route.Equal(known) || got.probes != 3 || !got.Details[0].Carried {
		t.Errorf("got %v in %d probes", got.Route, got.probes)
	}
	moved := path("A x y z w F Z")
	w.answer = along(moved)
	if got := w.measure(trace(known)); !got.Route.Equal(moved) {
		t.Errorf("after a change near the start: got %v", got.Route)
	}
}

// randomChange returns a route, the same with one stretch replaced, and a TTL at which the two differ.
func randomChange(r *rand.Rand) (old, next route.Route, ttl int) {
	n := 0
	hops := func(count int) (out []route.Addr) {
		for range count {
			if n++; r.IntN(12) == 0 {
				out = append(out, route.Silent)
			} else {
				out = append(out, numbered(n))
			}
		}
		return out
	}
	for {
		head, tail, stop := hops(1+r.IntN(8)), append(hops(r.IntN(8)), numbered(999)), route.Gap
		if r.IntN(10) < 7 {
			tail, stop = append(tail, target), route.Reached
		}
		old = route.Route{Hops: slices.Concat(head, hops(r.IntN(4)), tail), Stop: stop}
		next = route.Route{Hops: slices.Concat(head, hops(r.IntN(5)), tail), Stop: stop}
		ttl = 1 + r.IntN(len(old.Hops))
		if was, is := old.Expect(ttl), next.Expect(ttl); was != is && was.Answers() && is.Answers() {
			return old, next, ttl
		}
	}
}

func TestRandomChangesUnderLoss(t *testing.T) {
	const runs = 2000
	for _, c := range []struct {
		loss  float64
		wrong int
	}{{0, 0}, {0.04, runs / 100}} {
		for _, kind := range []probe.Kind{probe.Trace, probe.Remap} {
			w, wrong, probes := warmWorld(t), 0, 0
			var took []time.Duration
			for w.loss = c.loss; len(took) < runs; {
				old, next, ttl := randomChange(w.rand)
				w.answer, w.core.doorstep = along(next), doorstep{}
				o := remap(old, ttl)
				o.Kind = kind
				got := w.measure(o)
				probes, took = probes+got.probes, append(took, got.took)
				if !got.Route.Equal(next) {
					if wrong++; wrong > c.wrong {
						t.Fatalf("loss %v, kind %d from TTL %d:\n old %v\nwant %v\n got %v", c.loss, kind, ttl, old, next, got.Route)
					}
				}
			}
			slices.Sort(took)
			t.Logf("loss %v, kind %d: %d wrong of %d, %.1f probes, median %v, 99%% in %v",
				c.loss, kind, wrong, runs, float64(probes)/runs, took[runs/2], took[runs*99/100])
		}
	}
}

// Nonsense from the network may give any route, but must give one that is well formed, and soon.
func TestAnyRepliesEndTheTrace(t *testing.T) {
	t.Run("a busy prober", func(t *testing.T) { anyRepliesEndTheTrace(t, true) })
	t.Run("a prober that hears nothing else", func(t *testing.T) { anyRepliesEndTheTrace(t, false) })
}

func anyRepliesEndTheTrace(t *testing.T, busy bool) {
	w := warmWorld(t)
	w.busy = busy
	results := 0
	for range 3000 {
		old, _, _ := randomChange(w.rand)
		old.Stop = route.Stop(w.rand.IntN(6))
		silence, ends, variety := w.rand.Float64(), w.rand.IntN(200)+2, 1+w.rand.IntN(1<<w.rand.IntN(12))
		answered := map[packet.Probe]bool{}
		w.answer = func(p packet.Probe) (r packet.Reply) {
			if w.rand.Float64() > silence {
				r.From, answered[p] = numbered(w.rand.IntN(variety)), true
			}
			if w.rand.IntN(ends) == 0 {
				r.Kind = packet.Kind(w.rand.IntN(3))
			}
			return r
		}
		o := remap(old, w.rand.IntN(70))
		o.Kind, o.Purpose = probe.Trace+probe.Kind(w.rand.IntN(2)), probe.Purpose(w.rand.IntN(int(probe.Purposes)))
		began := w.now
		got := w.attempt(o)
		if got.probes > 400 {
			t.Fatalf("got %v in %d probes", got.Trace, got.probes)
		}
		// Only a prober that may have been deaf ends a trace with no result.
		if got.Trace == nil {
			unanswered := slices.ContainsFunc(w.sent, func(p sentProbe) bool { return !answered[p.Probe] })
			if busy || !unanswered && w.core.sight.deafUntil <= began {
				t.Fatalf("no result after %d probes", got.probes)
			}
			continue
		}
		results++
		if hops := got.Route.Hops; len(route.Trim(hops)) != len(hops) || len(hops) > route.MaxHops || len(got.Details) != len(hops) {
			t.Fatalf("got %v in %d probes", got.Route, got.probes)
		}
	}
	if results < 1500 {
		t.Errorf("only %d traces had a result", results)
	}
}
