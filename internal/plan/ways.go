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
	// A balancer's hop is put to the test once it has gone unheard for wayQuiet. It may answer on other paths, so also every wayEvery.
	wayQuiet, wayEvery = 15 * time.Second, 2 * time.Minute
	// wayReplies for each way must all be the others'. That misses a way with a fifth of the packets once in 40,000 tests.
	wayReplies = 24
	// mostWays bounds a test.
	mostWays = 16
)

// ways holds when each hop of a balancer was last tested, and when those that have gone were given up.
type ways struct{ tested, gone hopTimes }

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
	maps.DeleteFunc(w.tested, func(_ shard.SeenHop, at route.Time) bool { return now.Sub(at) >= wayEvery })
	maps.DeleteFunc(w.gone, func(_ shard.SeenHop, at route.Time) bool { return now.Sub(at) >= event.SettleAfter })
}

func (p *Planner) wayDue(now route.Time, v *vantage, hop route.Addr) bool {
	tested := p.ways.tested[seenHop(v.Name, hop)]
	return now.Sub(tested) >= wayEvery || now.Sub(max(tested, p.heard(hop))) >= wayQuiet
}

// testWay follows up a check whose reply was put down to a balancer. The shard may know of one that this planner has not learnt.
func (p *Planner) testWay(now route.Time, v *vantage, f *shard.Finding, r route.Route) {
	ttl, reply := int(f.Result.TTL), f.Result.Hop
	hop, forks := r.At(ttl), p.forks.At(v.Name)
	if !hop.Answers() || !reply.Answers() || reply == hop || ttl == len(r.Hops) {
		return
	}
	if (f.Verdict == shard.Unknown || forks.Explain(r, ttl, reply)) && p.wayDue(now, v, hop) {
		p.ways.tested[seenHop(v.Name, hop)] = now
		p.seekWay(&wayTest{path: path{v, f.Dest}, ttl: ttl, hop: hop, asked: 1, others: map[route.Addr]bool{}})
	}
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
}

// seekWay sends a test's next batch. They grow, so that a way which is there costs few probes.
func (p *Planner) seekWay(t *wayTest) {
	waiting := min((t.asked+1)/2, burst)
	t.asked += waiting
	for range waiting {
		t.v.urgent = append(t.v.urgent, checkTask(t.dest, ttls{uint8(t.ttl)}, probe.Triage, func(now route.Time, f *shard.Finding) {
			switch {
			case f == nil || f.Result.Hop == t.hop:
				t.over = true
			case f.Result.Hop.Answers():
				t.replies, t.others[f.Result.Hop] = t.replies+1, true
			case p.pacer.Rations(p.router(t.hop)) && now.Sub(max(p.heard(t.hop), p.start)) < wayQuiet: // it may only be out of replies
				t.over = true
			}
			needed := wayReplies * min(len(t.others)+1, mostWays)
			switch waiting--; {
			case waiting > 0 || t.over:
			case t.replies >= needed:
				p.learnFork(now, t.v, atlas.Fork{Gone: []route.Addr{t.hop}})
				t.v.chores.add(suspect{dest: t.dest, ttl: t.ttl})
			case t.asked < 3*needed:
				p.seekWay(t)
			}
		}))
	}
}

// regainWay learns a balancer again when a hop that it had lost answers a check. The event of that loss would otherwise
// never be undone, since only some of the packets come back.
func (p *Planner) regainWay(now route.Time, v *vantage, f *shard.Finding) {
	hop := f.Result.Hop
	key := seenHop(v.Name, hop)
	if p.ways.gone[key] == 0 || now.Sub(p.ways.tested[key]) < wayQuiet {
		return
	}
	p.ways.tested[key] = now
	p.sendBurst(path{v, f.Dest}, int(f.Result.TTL), func(now route.Time, replies []route.Addr) {
		if replies = slices.Compact(replies); len(replies) > 2 {
			replies = append(replies, hop)
			slices.SortFunc(replies, route.Addr.Compare)
			p.learnFork(now, v, atlas.Fork{First: slices.Compact(replies)})
		}
	})
}
