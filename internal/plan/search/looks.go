package search

import (
	"math"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// searchFor is the age until which an event's candidates are checked.
const searchFor = term.Pursuit * 5 / 6

func (e *Search) pursued(now route.Time) bool {
	return now.Sub(e.Began) <= searchFor && e.zones.known != nil
}

// searching reports whether that is so, and begins a pass if one is due.
func (a *canvass) searching(now route.Time) bool {
	e, s := a.e, &a.e.survey
	if !e.pursued(now) {
		return false
	}
	if s.pass < len(passes) && now.Sub(e.Began) >= passes[s.pass] && e.pass(now) > s.pass {
		s.pass, s.asked = e.pass(now), map[route.Addr]uint8{}
		for i := range e.yields {
			e.yields[i].age()
		}
		for _, z := range e.zones.list {
			for i := range z.yields {
				z.yields[i].age()
			}
		}
	}
	if a.pass < s.pass {
		a.pass, a.round = s.pass, round{origins: a.origins.next(len(e.MovedDests()))}
		for k, r := range a.ranks {
			if r.age(); r.ground < liesBeside {
				r.waiting, r.drawn, r.more = nil, 0, false
			}
			if r.worth = 0; r.looks == 0 && r.zone != nil {
				delete(a.ranks, k)
			}
		}
		for _, r := range a.plain {
			if r != nil {
				a.raise(r)
			}
		}
	}
	return true
}

// lookLanes adds the checks of candidates. The likelier those are, the more of the budget they get.
func (a *canvass) lookLanes(now route.Time, lanes []spend.Lane) []spend.Lane {
	a.keepOrder(now)
	best, weight := a.order.first(), float64(spend.SurveyWeight)
	from := func(least float64) spend.NextTask { return func() (spend.Task, bool) { return a.nextLook(now, least) } }
	switch {
	case best < a.least() && a.zoned == len(a.e.zones.list), !a.affords(now, best):
		return lanes
	case best < worthLooking:
		return append(lanes, a.spareLane(now, spend.RoutesWeight, from(a.least())))
	case a.e.Background || a.v.IsPressed(now) && now.Sub(a.e.Began) > term.Converging/4 && best < 2*promising:
		weight /= 8
	}
	return append(lanes, spend.Lane{Weight: weight, Next: a.v.ForSurveys(now, a.e.Young(now) || best >= promising, a.e.p.spend.Foresee(now, &a.e.lookEnds, from(worthLooking)))})
}

// least returns the worth that spare probes go down to.
func (a *canvass) least() float64 {
	if a.roomy {
		return math.SmallestNonzeroFloat64
	}
	return worthListing
}

// affords reports whether work may be spent on looks of some worth. Where paths are few, it is little in all.
func (a *canvass) affords(now route.Time, worth float64) bool {
	return a.allowance.left(now) || worth >= promising || a.roomy
}

// nextLook checks a path of the first rank, unless that is worth too little.
func (a *canvass) nextLook(now route.Time, least float64) (spend.Task, bool) {
	const mostSteps, listingSteps = 256, 6
	e, p, v := a.e, a.e.p, a.v
	for refused, steps := 0, 0; refused < spend.Refusals && steps < mostSteps; steps++ {
		best := a.best()
		if best < least || !a.affords(now, best) || !e.throttle.Open(now, p.spend.EvenRate()) {
			break
		}
		// A likelier look is worth more work.
		from, price := a.order[0].rank, min(2*worthLooking/best, 1)
		if from == nil || len(from.waiting) == 0 {
			a.list()
			a.allowance.spend(price * listingSteps)
			steps += listingSteps
			continue
		}
		next := term.Pop(&from.waiting)
		d, ttl := next.spell()
		if a.strays.seen.Contains(uint32(d)) || !a.Open(d) {
			continue
		}
		r := a.route(d)
		a.allowance.spend(price)
		if from.zone != nil {
			_, ttl = from.zone.aim(r)
			next = lookAt(d, max(ttl, 1))
		}
		ttl = min(ttl, len(r.Hops))
		switch {
		case !r.At(ttl).Answers() || a.asked.Contains(uint32(next)) || v.Forks().Varies(r, ttl) || !v.Wanted(d):
		case v.IsBusy(d) || !p.spend.Book(now, pace.Idle, p.spend.EvenRate()/2, r.At(ttl)):
			from.waiting, refused = append(from.waiting, next), refused+1
			a.rest()
		default:
			e.throttle.Admit(now, p.spend.EvenRate())
			a.allowance.earn()
			a.asked.Add(uint32(next))
			was, hit := r.Clone(), a.countLook(from)
			from.underWay++
			a.demote(from.rate())
			return spend.CheckTask(d, spend.Onward(r, ttl), probe.Reach, func(now route.Time, f *shard.Finding) {
				if from.underWay--; f != nil && !e.Over() && a.readLook(now, f, was, ttl, from.ground) {
					a.noteHit(d, hit)
				}
			}), true
		}
	}
	return spend.Task{}, false
}

// readLook takes in a check of a route at a TTL, and reports whether the path seems to have moved.
func (a *canvass) readLook(now route.Time, f *shard.Finding, r route.Route, aimed int, g ground) bool {
	e, p, ttl, reply := a.e, a.e.p, min(int(f.Result.TTL), len(r.Hops)), f.Result.Hop
	if f.Result.Unanswered > 0 && reply.Answers() {
		p.spend.Pacer.Silent(now, p.Router(r.At(aimed)))
	}
	if reply != r.At(aimed) && reply != f.Result.Dest && (reply.Answers() || p.rng.IntN(4) == 0) {
		e.throttle.Surprised(p.Router(reply))
	}
	switch {
	case !p.evidence.Differs(r, f) || a.v.Outdated(f.Dest) || p.links.Refer(now, scene.Path{V: a.v, Dest: f.Dest}, r):
	case (g != liesNearby || e.hasLeft(r.At(ttl)) || e.hasJoined(reply)) && a.keep(f.Dest, r, ttl, reply):
		return true
	default:
		p.links.Watched(now, a.v, f)
	}
	return false
}
