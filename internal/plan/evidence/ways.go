package evidence

import (
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A per-packet balancer explains any one reply from its other way, so the loss of a way shows only in a run of them.
// The way's hop then ceases to count as varying, and triage takes its paths' changes like any others.

const (
	// A balancer's hop is put to the test once it has gone unheard for wayQuiet. It may answer on other paths,
	// so each vantage point also tests it every wayEvery.
	wayQuiet, wayEvery = 15 * time.Second, 2 * time.Minute
	// wayReplies for each way must all be the others'. That misses a way with a fifth of the packets once in 40,000 tests.
	wayReplies = 24
	// mostWays bounds a test.
	mostWays = 16
)

// ways holds when each hop of a balancer was last tested, by the shard and by each vantage point, and when those that have gone were given up.
type ways struct{ tested, testedAt, gone hopTimes }

type hopTimes map[shard.SeenHop]route.Time

func seenHop(vp route.VP, hop route.Addr) shard.SeenHop {
	if hop.Local() {
		return shard.SeenHop{VP: vp, Hop: hop}
	}
	return shard.SeenHop{Hop: hop}
}

func (w ways) note(now route.Time, fork atlas.Fork) {
	for _, hop := range slices.Concat(fork.First, fork.Later) {
		delete(w.gone, seenHop(fork.VP, hop))
	}
	for _, hop := range fork.Lost {
		w.gone[seenHop(fork.VP, hop)] = now
	}
}

func (w ways) forget(now route.Time) {
	for _, tested := range [...]hopTimes{w.tested, w.testedAt} {
		maps.DeleteFunc(tested, func(_ shard.SeenHop, at route.Time) bool { return now.Sub(at) >= wayEvery })
	}
	maps.DeleteFunc(w.gone, func(_ shard.SeenHop, at route.Time) bool { return now.Sub(at) >= term.SettleAfter })
}

// WayGone reports whether a balancer has ceased to choose a hop, for this vantage point or another.
func (v *View) WayGone(hop route.Addr) bool {
	return v.p.ways.gone[seenHop(v.Name, hop)] != 0 || v.p.State.Lost(v.VantagePoint, hop)
}

// WayDue reports whether a balancer's hop should be put to the test.
func (v *View) WayDue(now route.Time, hop route.Addr) bool {
	key, own := seenHop(v.Name, hop), v.p.ways.testedAt[shard.SeenHop{VP: v.Name, Hop: hop}]
	return now.Sub(own) >= wayEvery || v.p.ways.gone[key].Sub(own) >= wayQuiet || now.Sub(max(v.p.ways.tested[key], v.p.Heard(hop))) >= wayQuiet
}

func (w ways) noteTest(now route.Time, v *View, hop route.Addr) {
	w.tested[seenHop(v.Name, hop)], w.testedAt[shard.SeenHop{VP: v.Name, Hop: hop}] = now, now
}

// TestWay follows up a check whose reply was put down to a balancer.
func (v *View) TestWay(now route.Time, f *shard.Finding, r route.Route) {
	ttl := int(f.Result.TTL)
	hop, forks := r.At(ttl), v.Forks()
	// The tests that have begun go first, and this hop stays due.
	if !hop.Answers() || ttl == len(r.Hops) || !v.p.OtherWay(r, f) || v.TestsFull(now) || !v.WayDue(now, hop) {
		return
	}
	v.p.ways.noteTest(now, v, hop)
	v.p.seekWay(viewPath{v, f.Dest}, ttl, hop, func(now route.Time, steady bool) {
		s := spend.Suspect{Dest: f.Dest, TTL: ttl}
		if joins := forks.Joins(r, ttl); steady && !forks.Varies(r, ttl) && len(joins) > 0 && !slices.Contains(joins, route.Silent) {
			v.LearnFork(now, atlas.Fork{Level: joins}) // or the replies would waver
			v.TraceSoon(now, s, route.Silent)
			return
		}
		// One path may be a stale import, or have been moved. That says nothing of the balancer.
		if v.TraceLater(s); v.p.varies(v.VantagePoint, hop) {
			v.loseWay(now, f.Dest, r.At(ttl-1), hop)
		}
	})
}

// loseWay has the shard doubt all of a vantage point's routes through a way, if a second of its paths has lost it too.
func (v *View) loseWay(now route.Time, first routeset.Dest, after, hop route.Addr) {
	lose := func(now route.Time, _ bool) {
		v.LearnFork(now, atlas.Fork{Lost: []route.Addr{hop}})
		v.p.Decisions.Ways = append(v.p.Decisions.Ways, shard.Way{VP: v.Name, Hop: hop, Lost: true, After: after})
	}
	others := v.OnWay(after, hop)
	others.AndNot(v.p.spend.Barred())
	if others.Remove(uint32(first)); others.IsEmpty() {
		lose(now, false)
		return
	}
	d := term.Some(v.p.rng, others)
	v.p.seekWay(viewPath{v, d}, slices.Index(v.Stored(d).Hops, hop)+1, hop, lose)
}

// wayTest asks a TTL of one path until its hop answers.
type wayTest struct {
	viewPath
	ttl int
	hop route.Addr
	// replies counts those of the others.
	asked, replies int
	others         map[route.Addr]bool
	over           bool
	// gone is called if it never does. It is told whether all the replies came from one hop.
	gone func(now route.Time, steady bool)
}

func (p *Reader) seekWay(o viewPath, ttl int, hop route.Addr, gone func(route.Time, bool)) {
	p.askWay(&wayTest{viewPath: o, ttl: ttl, hop: hop, asked: 1, others: map[route.Addr]bool{}, gone: gone})
}

// askWay sends a test's next batch. They grow, so that a way which is there costs few probes.
func (p *Reader) askWay(t *wayTest) {
	waiting := min((t.asked+1)/2, Burst)
	t.asked += waiting
	for range waiting {
		t.v.QueueTest(spend.CheckTask(t.dest, spend.TTLs{uint8(t.ttl)}, probe.Triage, func(now route.Time, f *shard.Finding) {
			switch {
			case f == nil || f.Result.Hop == t.hop:
				t.over = true
			case f.Result.Hop.Answers():
				t.replies, t.others[f.Result.Hop] = t.replies+1, true
				if !t.v.WayGone(f.Result.Hop) { // that way has passed its own test
					p.ways.noteTest(now, t.v, f.Result.Hop)
				}
			case p.spend.Pacer.Rations(p.Router(t.hop)) && now.Sub(max(p.Heard(t.hop), p.Start)) < wayQuiet: // it may only be out of replies
				t.over = true
			}
			needed := wayReplies * min(len(t.others)+1, mostWays)
			switch waiting--; {
			case waiting > 0 || t.over:
			case t.replies >= needed:
				t.gone(now, len(t.others) == 1)
			case t.asked < 3*needed:
				p.askWay(t)
			}
		}))
	}
}

// regainWay learns a balancer again when a hop that it had lost answers a check. The event of that loss would otherwise
// never be undone, since only some of the packets come back.
func (v *View) regainWay(now route.Time, f *shard.Finding) {
	hop := f.Result.Hop
	if !v.WayGone(hop) || now.Sub(v.p.ways.testedAt[shard.SeenHop{VP: v.Name, Hop: hop}]) < wayQuiet {
		return
	}
	v.p.ways.noteTest(now, v, hop)
	v.SendBurst(f.Dest, int(f.Result.TTL), func(now route.Time, replies []route.Addr) {
		if replies = slices.Compact(replies); len(replies) > 2 {
			replies = append(replies, hop)
			slices.SortFunc(replies, route.Addr.Compare)
			v.LearnFork(now, atlas.Fork{First: slices.Compact(replies)})
		}
	})
}
