package prober

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

var plain = along(path("A * C D Z"))

// Idle for a minute, then a million probes' worth of orders with retries, then a restart.
func TestNoSecondIsOverBudget(t *testing.T) {
	w := newWorld(t, plain)
	w.run(time.Minute)
	w.checks(333_334, probe.Reach, 2, 2, 2)
	w.run(5 * time.Second)
	if rate := len(w.sent) * int(time.Second) / int(w.now-w.sent[0].at); rate < 290 {
		t.Errorf("only %d probes a second", rate)
	}
	w.restart(Config{})
	w.checks(10_000, probe.Reach, 3)
	w.run(5 * time.Second)
	if most := busiestSecond(w.sent); most != 294 {
		t.Errorf("the busiest second held %d probes, want 294", most)
	}
	for i := 14; i < len(w.sent); i++ {
		if w.sent[i].at == w.sent[i-14].at {
			t.Fatalf("a burst of 15 at %v", w.sent[i].at)
		}
	}
}

func TestBudgetsOfAnySize(t *testing.T) {
	for budget, want := range map[int]int{1: 1, 2: 1, 10: 9, 51: 49, 5000: 4900} {
		w := newWorld(t, plain)
		w.policy = probe.Policy{Version: 2, Budget: budget}
		w.checks(20_000, probe.Watch, 1)
		w.run(4 * time.Second)
		if most := busiestSecond(w.sent); most != want {
			t.Errorf("budget %d: the busiest second held %d probes, want %d", budget, most, want)
		}
	}
}

// A packet that takes long to leave counts from when it has left.
func TestSlowSendDoesNotBunchPackets(t *testing.T) {
	w := newWorld(t, plain)
	w.policy = probe.Policy{Version: 2, Budget: 2}
	w.checks(2, probe.Watch, 1)
	w.sync()
	if _, ok := w.core.Next(w.now); !ok {
		t.Fatal("no packet")
	}
	left := w.now + 900*time.Millisecond
	for now := left; now < left+time.Second; now += time.Millisecond {
		if _, ok := w.core.Next(now); ok {
			t.Fatalf("a second packet %v after the first had left", now-left)
		}
	}
}

func TestPurposesShareTheBudget(t *testing.T) {
	w := newWorld(t, plain)
	w.checks(2000, probe.Watch, 1)
	w.checks(2000, probe.Routes, 3)
	w.checks(200, probe.Triage, 4)
	w.run(4 * time.Second)
	count, lastTriage := map[uint8]int{}, 0
	for i, p := range w.sent {
		if count[p.TTL]++; p.TTL == 4 {
			lastTriage = i
		}
	}
	if share := float64(count[1]) / float64(len(w.sent)); share < probe.WatchShare-0.002 || share > probe.WatchShare+0.002 {
		t.Errorf("the watch got %.3f of the budget", share)
	}
	if count[4] != 200 || lastTriage > 251 {
		t.Errorf("%d triage probes, the last being number %d", count[4], lastTriage)
	}
}

func TestStartedWorkGoesFirst(t *testing.T) {
	w := newWorld(t, plain)
	w.order(probe.Order{Purpose: probe.Routes, TTLs: [3]uint8{2, 3}})
	w.run(300 * time.Millisecond)
	w.checks(1000, probe.Triage, 1)
	w.run(time.Second)
	if !slices.ContainsFunc(w.results, func(r probe.Result) bool { return r.Order == 1 && r.Hop == addr("C") }) {
		t.Error("the retry waited for new orders")
	}
}

func TestCheck(t *testing.T) {
	w := newWorld(t, plain)
	for _, ttls := range [][3]uint8{{3, 4}, {2, 2, 4}, {2, 2}, {9}} {
		w.order(probe.Order{TTLs: ttls})
	}
	w.run(2 * time.Second)
	slices.SortFunc(w.results, func(a, b probe.Result) int { return int(a.Order) - int(b.Order) })
	for i := range w.results {
		w.results[i].At = 0
	}
	want := []probe.Result{
		{Order: 1, Dest: target, TTL: 3, Hop: addr("C"), Manner: probe.Admitted},
		{Order: 2, Dest: target, TTL: 4, Hop: addr("D"), Unanswered: 2, Manner: probe.Admitted},
		{Order: 3, Dest: target, TTL: 2, Unanswered: 2},
		{Order: 4, Dest: target, TTL: 9, Hop: target, Manner: probe.Admitted},
	}
	if !slices.Equal(w.results, want) || len(w.sent) != 7 {
		t.Errorf("got %+v in %d probes", w.results, len(w.sent))
	}
}

func TestALateReplyToACheckIsNotLost(t *testing.T) {
	for _, c := range []struct {
		ttls [3]uint8
		rtt  time.Duration
		// first says that even the first check of the destination hears the reply.
		first bool
	}{
		{[3]uint8{9, 9, 9}, 250 * time.Millisecond, true},
		{[3]uint8{9, 9, 9}, 800 * time.Millisecond, true},
		{[3]uint8{9, 9}, 800 * time.Millisecond, true},
		{[3]uint8{9}, 800 * time.Millisecond, false},
		{[3]uint8{9, 3}, 2 * time.Second, false},
	} {
		w := newWorld(t, plain)
		w.delays = func(p packet.Probe) []time.Duration {
			if p.Dest == target && p.TTL == 9 {
				return []time.Duration{c.rtt}
			}
			return []time.Duration{time.Millisecond}
		}
		w.checks(1000, probe.Watch, 1)
		w.run(5 * time.Second)
		for i := range 3 {
			w.results, w.sent = nil, nil
			w.order(probe.Order{TTLs: c.ttls})
			w.run(4 * time.Second)
			if r := w.results[0]; (i > 0 || c.first) && (r.Hop != target || r.Unanswered != 0) || i > 0 && len(w.sent) != 1 {
				t.Errorf("TTLs %v at %v, check %d: got %+v in %d probes", c.ttls, c.rtt, i+1, r, len(w.sent))
			}
		}
	}
}

func TestTimeoutFollowsRoundTrips(t *testing.T) {
	for _, rtt := range []time.Duration{10 * time.Millisecond, 250 * time.Millisecond, 1200 * time.Millisecond} {
		w := newWorld(t, plain)
		w.delays = func(packet.Probe) []time.Duration { return []time.Duration{rtt} }
		w.checks(1000, probe.Watch, 1)
		w.run(6 * time.Second)
		if got := w.core.rtts.timeout; got <= rtt || got > max(minTimeout, rtt*3/2) {
			t.Errorf("round trips of %v gave a timeout of %v", rtt, got)
		}
	}
}

// Each hop's address says which destination and TTL it answers, and some replies are doubled or 5 s late.
func TestRepliesNeverLandOnAnotherProbe(t *testing.T) {
	hopOf := func(dest route.Addr, ttl uint8) route.Addr {
		dest[13] = ttl
		return dest
	}
	w := newWorld(t, func(p packet.Probe) packet.Reply { return packet.Reply{From: hopOf(p.Dest, p.TTL)} })
	w.delays = func(packet.Probe) []time.Duration {
		return [][]time.Duration{{5 * time.Second}, {time.Millisecond, 90 * time.Millisecond}, {time.Millisecond, 5 * time.Second}, {time.Second}, {0}}[min(w.rand.IntN(40), 4)]
	}
	for len(w.sent) < idCount+5000 {
		for range 250 {
			w.order(probe.Order{Dest: numbered(w.rand.IntN(3)), TTLs: [3]uint8{uint8(1 + w.rand.IntN(30)), uint8(1 + w.rand.IntN(30))}})
		}
		w.run(time.Second)
	}
	w.run(10 * time.Second)
	answered := map[probe.OrderID]bool{}
	for _, r := range w.results {
		if r.Hop.Answers() && r.Hop != hopOf(r.Dest, r.TTL) || answered[r.Order] {
			t.Fatalf("wrong or repeated result %+v", r)
		}
		if r.Order != 0 {
			answered[r.Order] = r.Hop.Answers()
		}
	}
	if len(answered) != int(w.lastID) || slices.ContainsFunc(w.sent, func(p sentProbe) bool { return p.ID == 0 }) {
		t.Errorf("%d results for %d orders, or an ID of zero", len(answered), w.lastID)
	}
	if spare := len(w.core.spareJobs); spare > 400 || len(w.core.jobs) != 0 || w.core.flights.len() != 0 {
		t.Errorf("%d spare jobs, %d jobs and %d flights remain", spare, len(w.core.jobs), w.core.flights.len())
	}
}

func TestExclusionStopsQueuedAndStartedWork(t *testing.T) {
	w := newWorld(t, along(route.Route{}))
	w.order(probe.Order{Kind: probe.Trace, Dest: numbered(1)})
	w.checks(1024, probe.Reach, 1, 2, 3)
	w.run(300 * time.Millisecond)
	excluded := netip.MustParsePrefix("198.19.0.0/23")
	w.policy = probe.Policy{Version: 2, Excluded: []netip.Prefix{excluded}}
	w.sync()
	w.sent = nil
	w.run(5 * time.Second)
	if len(w.sent) == 0 || slices.ContainsFunc(w.sent, func(p sentProbe) bool { return excluded.Contains(p.Dest.IP()) }) {
		t.Errorf("%d probes went, and none should to %v", len(w.sent), excluded)
	}
}

func TestOnlyUnicastIsProbed(t *testing.T) {
	w := newWorld(t, plain)
	for _, dest := range []string{"224.0.0.1", "255.255.255.255", "ff02::1", "0.0.0.0", "169.254.0.1"} {
		w.order(probe.Order{Dest: route.AddrOf(netip.MustParseAddr(dest)), TTLs: [3]uint8{1}})
	}
	if w.run(time.Second); len(w.sent) != 0 {
		t.Errorf("sent %v", w.sent)
	}
}

func TestProbingStopsAndResumes(t *testing.T) {
	for name, set := range map[string]func(w *world, stop bool){
		"pause": func(w *world, stop bool) { w.policy = probe.Policy{Version: w.policy.Version + 1, Paused: stop} },
		"full spool": func(w *world, stop bool) {
			w.core.SetProblem(map[bool]string{true: "full"}[stop])
		},
		"lease refused": func(w *world, stop bool) { w.epoch = map[bool]probe.Epoch{false: 9}[stop] },
	} {
		w := newWorld(t, plain)
		w.checks(5000, probe.Watch, 1)
		w.run(time.Second)
		set(w, true)
		w.run(calmSync)
		sent := len(w.sent)
		if w.run(10 * time.Second); len(w.sent) != sent || len(w.results) < sent-14 {
			t.Errorf("%s: %d probes and %d results, after stopping at %d", name, len(w.sent), len(w.results), sent)
		}
		set(w, false)
		w.checks(10, probe.Watch, 1)
		if w.run(2 * time.Second); len(w.sent) != sent+10 {
			t.Errorf("%s: %d probes after resuming, want the 10 new ones", name, len(w.sent)-sent)
		}
	}
}

// A frozen process misses replies, which must not pass for silence in the network.
func TestFrozenTraceIsDropped(t *testing.T) {
	known := path("A B C D")
	for steps := range 80 {
		w := newWorld(t, along(path("A B C")))
		w.order(trace(known))
		for len(w.sent) == 0 {
			w.step()
		}
		w.run(time.Duration(steps) * DefaultStep)
		w.sync()
		before := len(w.results)
		w.now, w.arrivals = w.now+4*time.Second, nil
		if w.run(5 * time.Second); len(w.results) > before || len(w.core.jobs) > 0 {
			t.Fatalf("frozen after %d steps: got %+v", steps, w.results)
		}
	}
}

func TestFailoverRepeatsAndLosesNothing(t *testing.T) {
	w := newWorld(t, plain)
	w.checks(1200, probe.Reach, 3)
	w.run(time.Second)
	w.cutOff = true
	w.run(2 * time.Second)

	w.cutOff, w.term = false, 2
	w.amend = func(r *probe.SyncReply) { r.WantInHand = true }
	w.sync()
	if !w.core.Due(w.now) {
		t.Error("the new leader is kept waiting")
	}
	w.amend = nil
	w.sync()
	accounted := w.requests[len(w.requests)-1].InHand.Dests
	for _, r := range w.results {
		accounted = append(accounted, r.Dest)
	}
	if len(accounted) != 1200 {
		t.Errorf("results and orders in hand cover %d of 1200 orders", len(accounted))
	}

	w.term = 1 // the deposed leader
	w.checks(50, probe.Request, 3)
	w.sync()
	w.term = 2
	if w.run(3 * time.Second); len(w.sent) != 1200 || len(w.results) != 1200 || len(w.core.Unacked()) != 0 {
		t.Errorf("%d probes and %d results for 1200 orders", len(w.sent), len(w.results))
	}
}

func TestRestartDeliversTheSpoolInOrder(t *testing.T) {
	w := newWorld(t, plain)
	w.policy = probe.Policy{Version: 2, Budget: 3000}
	w.checks(10_000, probe.Watch, 1)
	w.sync()
	w.cutOff = true
	w.run(5 * time.Second)
	w.restart(Config{Spooled: w.core.Unacked()})
	w.cutOff, w.requests = false, nil
	w.run(3 * DefaultStep)
	if !w.requests[0].More || len(w.results) != 10_000 || !slices.IsSortedFunc(w.results, func(a, b probe.Result) int { return int(a.At - b.At) }) {
		t.Errorf("%d of 10000 results came in %d requests", len(w.results), len(w.requests))
	}
}

func TestSyncPace(t *testing.T) {
	for purpose, want := range map[probe.Purpose]int{probe.Watch: 15, probe.Reach: 30} {
		w := newWorld(t, plain)
		w.checks(2000, purpose, 1)
		w.run(time.Second)
		w.requests = nil
		if w.run(3 * time.Second); len(w.requests) != want {
			t.Errorf("%v: %d syncs in 3 s, want %d", purpose, len(w.requests), want)
		}
	}
}

// BenchmarkCheck measures a whole Check, from its order to its acknowledgement.
func BenchmarkCheck(b *testing.B) {
	w := newWorld(b, plain)
	for b.Loop() {
		if w.order(probe.Order{Purpose: probe.Watch, TTLs: [3]uint8{3}}); w.lastID%58 == 0 {
			w.run(calmSync)
			w.sent, w.results, w.requests = w.sent[:0], w.results[:0], w.requests[:0]
		}
	}
}
