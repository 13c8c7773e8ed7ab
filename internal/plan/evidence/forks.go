package evidence

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// forkSign is several hops that have answered one path at one TTL. A balancer does that, and so does a link that has
// just failed or come back.
type forkSign struct {
	ttl  int
	hops []route.Addr
}

// Burst is the number of checks that put a sign to the test. A balancer with two ways passes 97 times in 100.
const Burst = 10

// WeighForks learns the forks that a path's signs show, in order of TTL, and then calls next.
// Only replies that change twice within one burst of checks make a new one: a change of route does so once.
func (v *View) WeighForks(now route.Time, d routeset.Dest, r route.Route, signs []forkSign, next func(route.Time)) {
	for i, s := range signs {
		switch {
		case v.Forks().Varies(r, s.ttl-1):
			v.LearnFork(now, atlas.Fork{Later: s.hops})
		case slices.ContainsFunc(s.hops, v.Forks().First):
			v.LearnFork(now, atlas.Fork{First: s.hops})
		default:
			v.SendBurst(d, s.ttl, func(now route.Time, replies []route.Addr) {
				if replies = slices.Compact(replies); len(replies) > 2 {
					slices.SortFunc(replies, route.Addr.Compare)
					v.LearnFork(now, atlas.Fork{First: slices.Compact(replies)})
					v.WeighForks(now, d, r, signs[i+1:], next)
				} else {
					next(now)
				}
			})
			return
		}
	}
	next(now)
}

// TestFork learns the balancer, if it is one, that has made two hops answer a path at one TTL.
func (v *View) TestFork(now route.Time, d routeset.Dest, r route.Route, ttl int, other route.Addr) {
	v.WeighForks(now, d, r, []forkSign{{ttl, []route.Addr{r.At(ttl), other}}}, func(route.Time) {})
}

// SendBurst checks one TTL of a path many times at once. Done gets those who answered, in the order of the probes.
// A link that blinks changes the replies two or three times as well, so after such a burst only a second one counts.
func (v *View) SendBurst(d routeset.Dest, ttl int, done func(route.Time, []route.Addr)) {
	v.checkMany(d, ttl, func(now route.Time, replies []route.Addr) {
		if changes := len(slices.Compact(slices.Clone(replies))) - 1; changes == 2 || changes == 3 {
			v.checkMany(d, ttl, done)
		} else {
			done(now, replies)
		}
	})
}

func (v *View) checkMany(d routeset.Dest, ttl int, done func(route.Time, []route.Addr)) {
	var results []probe.Result
	waiting := Burst
	for range Burst {
		v.Urge(spend.CheckTask(d, spend.TTLs{uint8(ttl)}, probe.Triage, func(now route.Time, f *shard.Finding) {
			if f != nil && f.Result.Hop.Answers() {
				results = append(results, f.Result)
			}
			if waiting--; waiting > 0 {
				return
			}
			slices.SortFunc(results, func(a, b probe.Result) int { return cmp.Compare(a.Order, b.Order) })
			replies := make([]route.Addr, len(results))
			for i, r := range results {
				replies[i] = r.Hop
			}
			done(now, replies)
		}))
	}
}

// LearnFork takes in a balancer, and tells the other shards if it is news.
func (v *View) LearnFork(now route.Time, fork atlas.Fork) {
	if fork.VP = v.Name; v.p.TakeFork(now, fork) {
		v.p.Outbox.Bulletin.Forks = append(v.p.Outbox.Bulletin.Forks, fork)
	}
}

// TakeFork takes in a balancer that any shard has learnt, and reports whether it is news.
func (p *Reader) TakeFork(now route.Time, fork atlas.Fork) bool {
	for _, hop := range slices.Concat(fork.First, fork.Later) {
		// The shard may know of a loss that this planner has not learnt.
		if vp := p.State.VP(fork.VP); vp != nil && p.State.Lost(vp, hop) {
			p.Decisions.Ways = append(p.Decisions.Ways, shard.Way{VP: fork.VP, Hop: hop})
		}
	}
	news := p.forks.Add(now, fork)
	for _, hop := range slices.Concat(fork.First, fork.Later) {
		switch {
		case !news && (hop.Local() || p.State.Varies(hop)):
		case !hop.Local():
			p.Decisions.Varying = append(p.Decisions.Varying, hop)
		case p.State.VP(fork.VP) != nil:
			p.Decisions.VaryingAt = append(p.Decisions.VaryingAt, shard.SeenHop{VP: fork.VP, Hop: hop})
		}
	}
	p.ways.note(now, fork)
	return news
}
