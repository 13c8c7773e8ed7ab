package plan

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// forkSign is several hops that have answered one path at one TTL. A balancer does that, and so does a link that has
// just failed or come back.
type forkSign struct {
	ttl  int
	hops []route.Addr
}

// burst is the number of checks that put a sign to the test. A balancer with two ways passes 97 times in 100.
const burst = 10

// weighForks learns the forks that a path's signs show, in order of TTL, and then calls next.
// Only replies that change twice within one burst of checks make a new one: a change of route does so once.
func (p *Planner) weighForks(now route.Time, o path, r route.Route, signs []forkSign, next func(route.Time)) {
	for i, s := range signs {
		switch {
		case p.forks.At(o.v.Name).Varies(r, s.ttl-1):
			p.learnFork(now, o.v, atlas.Fork{Later: s.hops})
		case slices.ContainsFunc(s.hops, p.forks.At(o.v.Name).First):
			p.learnFork(now, o.v, atlas.Fork{First: s.hops})
		default:
			p.sendBurst(o, s.ttl, func(now route.Time, replies []route.Addr) {
				if replies = slices.Compact(replies); len(replies) > 2 {
					slices.SortFunc(replies, route.Addr.Compare)
					p.learnFork(now, o.v, atlas.Fork{First: slices.Compact(replies)})
					p.weighForks(now, o, r, signs[i+1:], next)
				} else {
					next(now)
				}
			})
			return
		}
	}
	next(now)
}

// sendBurst checks one TTL of a path many times at once. Done gets those who answered, in the order of the probes.
// A link that blinks changes the replies two or three times as well, so after such a burst only a second one counts.
func (p *Planner) sendBurst(o path, ttl int, done func(route.Time, []route.Addr)) {
	p.checkMany(o, ttl, func(now route.Time, replies []route.Addr) {
		if changes := len(slices.Compact(slices.Clone(replies))) - 1; changes == 2 || changes == 3 {
			p.checkMany(o, ttl, done)
		} else {
			done(now, replies)
		}
	})
}

func (p *Planner) checkMany(o path, ttl int, done func(route.Time, []route.Addr)) {
	var results []probe.Result
	waiting := burst
	for range burst {
		o.v.urgent = append(o.v.urgent, checkTask(o.dest, ttls{uint8(ttl)}, probe.Triage, func(now route.Time, f *shard.Finding) {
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

func (p *Planner) learnFork(now route.Time, v *vantage, fork atlas.Fork) {
	if fork.VP = v.Name; p.takeFork(now, fork) {
		p.mail.next.Bulletin.Forks = append(p.mail.next.Bulletin.Forks, fork)
	}
}

func (p *Planner) takeFork(now route.Time, fork atlas.Fork) bool {
	for _, hop := range slices.Concat(fork.First, fork.Later) {
		// The shard may know of a loss that this planner has not learnt.
		if vp := p.state.VP(fork.VP); vp != nil && p.state.Lost(vp, hop) {
			p.decisions.Ways = append(p.decisions.Ways, shard.Way{VP: fork.VP, Hop: hop})
		}
	}
	news := p.forks.Add(now, fork)
	for _, hop := range slices.Concat(fork.First, fork.Later) {
		switch {
		case !news && (hop.Local() || p.state.Varies(hop)):
		case !hop.Local():
			p.decisions.Varying = append(p.decisions.Varying, hop)
		case p.state.VP(fork.VP) != nil:
			p.decisions.VaryingAt = append(p.decisions.VaryingAt, shard.SeenHop{VP: fork.VP, Hop: hop})
		}
	}
	p.ways.note(now, fork)
	for _, hop := range fork.Gone {
		p.decisions.Unvarying = append(p.decisions.Unvarying, seenHop(fork.VP, hop))
	}
	return news
}

// balanced reports whether a change is only the choice of a balancer, which may have been learnt since.
func (p *Planner) balanced(c *change) bool {
	return !slices.ContainsFunc(c.zones, func(z route.Zone) bool { return !p.forks.At(c.v.Name).Opens(z) || !p.diamond(z) })
}
