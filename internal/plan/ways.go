package plan

import (
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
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
	for _, hop := range fork.Gone {
		w.gone[seenHop(fork.VP, hop)] = now
	}
}

func (w ways) forget(now route.Time) {
	for _, tested := range [...]hopTimes{w.tested, w.testedAt} {
		maps.DeleteFunc(tested, func(_ shard.SeenHop, at route.Time) bool { return now.Sub(at) >= wayEvery })
	}
	maps.DeleteFunc(w.gone, func(_ shard.SeenHop, at route.Time) bool { return now.Sub(at) >= event.SettleAfter })
}

// wayGone reports whether a balancer has ceased to choose a hop, for this vantage point or another.
func (p *Planner) wayGone(v *vantage, hop route.Addr) bool {
	return p.ways.gone[seenHop(v.Name, hop)] != 0 || p.state.Lost(v.VantagePoint, hop)
}

func (p *Planner) wayDue(now route.Time, v *vantage, hop route.Addr) bool {
	key, own := seenHop(v.Name, hop), p.ways.testedAt[shard.SeenHop{VP: v.Name, Hop: hop}]
	return now.Sub(own) >= wayEvery || p.ways.gone[key].Sub(own) >= wayQuiet || now.Sub(max(p.ways.tested[key], p.heard(hop))) >= wayQuiet
}

func (w ways) noteTest(now route.Time, v *vantage, hop route.Addr) {
	w.tested[seenHop(v.Name, hop)], w.testedAt[shard.SeenHop{VP: v.Name, Hop: hop}] = now, now
}

// testWay follows up a check whose reply was put down to a balancer, or would have been until the hop was given up elsewhere.
// The shard may know of one that this planner has not learnt.
func (p *Planner) testWay(now route.Time, v *vantage, f *shard.Finding, r route.Route) {
	ttl, reply := int(f.Result.TTL), f.Result.Hop
	hop, forks := r.At(ttl), p.forks.At(v.Name)
	if !hop.Answers() || !reply.Answers() || reply == hop || ttl == len(r.Hops) || p.state.Lost(v.VantagePoint, hop) {
		return
	}
	// The tests that have begun go first. This hop stays due.
	if float64(len(v.wayChecks)) > v.wayShare(now)*float64(v.budget) {
		return
	}
	if (f.Verdict == shard.Unknown || forks.Explain(r, ttl, reply) || p.wayGone(v, hop)) && p.wayDue(now, v, hop) {
		p.ways.noteTest(now, v, hop)
		p.seekWay(path{v, f.Dest}, ttl, hop, func(now route.Time, steady bool) {
			if joins := forks.Joins(r, ttl); steady && !forks.Varies(r, ttl) && len(joins) > 0 && !slices.Contains(joins, route.Silent) {
				p.learnFork(now, v, atlas.Fork{Level: joins}) // or the replies would waver
				p.traceSoon(now, v, suspect{dest: f.Dest, ttl: ttl}, route.Silent)
				return
			}
			p.learnFork(now, v, atlas.Fork{Gone: []route.Addr{hop}})
			v.chores.add(suspect{dest: f.Dest, ttl: ttl})
			p.loseWay(now, path{v, f.Dest}, r.At(ttl-1), hop)
		})
	}
}

// loseWay has the shard doubt all of a vantage point's routes through a way, if a second of its paths has lost it too.
func (p *Planner) loseWay(now route.Time, first path, after, hop route.Addr) {
	v := first.v
	lose := func(now route.Time, _ bool) {
		p.learnFork(now, v, atlas.Fork{Lost: []route.Addr{hop}})
		p.decisions.Ways = append(p.decisions.Ways, shard.Way{VP: v.Name, Hop: hop, Lost: true, After: after})
	}
	others := v.OnWay(after, hop)
	others.AndNot(p.barred())
	if others.Remove(uint32(first.dest)); others.IsEmpty() {
		lose(now, false)
		return
	}
	d := p.some(others)
	p.seekWay(path{v, d}, slices.Index(v.stored(d).Hops, hop)+1, hop, lose)
}

// wayTest asks a TTL of one path until its hop answers.
type wayTest struct {
	path
	ttl int
	hop route.Addr
	// replies counts those of the others.
	asked, replies int
	others         map[route.Addr]bool
	over           bool
	// gone is called if it never does. It is told whether all the replies came from one hop.
	gone func(now route.Time, steady bool)
}

func (p *Planner) seekWay(o path, ttl int, hop route.Addr, gone func(route.Time, bool)) {
	p.askWay(&wayTest{path: o, ttl: ttl, hop: hop, asked: 1, others: map[route.Addr]bool{}, gone: gone})
}

// askWay sends a test's next batch. They grow, so that a way which is there costs few probes.
func (p *Planner) askWay(t *wayTest) {
	waiting := min((t.asked+1)/2, burst)
	t.asked += waiting
	for range waiting {
		t.v.wayChecks = append(t.v.wayChecks, checkTask(t.dest, ttls{uint8(t.ttl)}, probe.Triage, func(now route.Time, f *shard.Finding) {
			switch {
			case f == nil || f.Result.Hop == t.hop:
				t.over = true
			case f.Result.Hop.Answers():
				t.replies, t.others[f.Result.Hop] = t.replies+1, true
				if !p.wayGone(t.v, f.Result.Hop) { // that way has passed its own test
					p.ways.noteTest(now, t.v, f.Result.Hop)
				}
			case p.pacer.Rations(p.router(t.hop)) && now.Sub(max(p.heard(t.hop), p.start)) < wayQuiet: // it may only be out of replies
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
func (p *Planner) regainWay(now route.Time, v *vantage, f *shard.Finding) {
	hop := f.Result.Hop
	if !p.wayGone(v, hop) || now.Sub(p.ways.testedAt[shard.SeenHop{VP: v.Name, Hop: hop}]) < wayQuiet {
		return
	}
	p.ways.noteTest(now, v, hop)
	p.sendBurst(path{v, f.Dest}, int(f.Result.TTL), func(now route.Time, replies []route.Addr) {
		if replies = slices.Compact(replies); len(replies) > 2 {
			replies = append(replies, hop)
			slices.SortFunc(replies, route.Addr.Compare)
			p.learnFork(now, v, atlas.Fork{First: slices.Compact(replies)})
		}
	})
}
