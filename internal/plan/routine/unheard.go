package routine

import (
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// When many vantage points discover at once, routers run out of replies, and routes are stored with unknown hops.
// Those are asked again afterwards, at each router's own pace.
const (
	unheardShare = 0.3
	// A round of all paths that is not promising is followed by a rest, which grows from the first of these to the second.
	firstUnheardRest, longestUnheardRest = 10 * time.Second, time.Hour
	// mostUnheardTallies bounds the tallies of a vantage point. A full table starts afresh.
	mostUnheardTallies = 1 << 12
)

// unheard is a vantage point's round of its own traces, in search of unknown hops.
type unheard struct {
	share spend.Share
	// next is the path to look at, and looked the time until which looking has used up one path for each probe of the budget.
	next   routeset.Dest
	looked route.Time
	rest   time.Duration
	// promising says that this round has met an unknown hop where others have since been heard.
	promising bool
	// tallies is by the likeliest hop.
	tallies map[route.Addr]unheardTally
}

// unheardTally counts recent tries. Where none is heard, the router is a silent one beside the likeliest, and is asked ever less often.
type unheardTally struct{ heard, vain int }

func (t unheardTally) oneIn() int {
	odds := t.vain / (t.heard + 1)
	return odds*odds/4 + 1
}

func (u *unheard) count(likely route.Addr, heard bool) {
	const memory = 64
	if u.tallies == nil || len(u.tallies) >= mostUnheardTallies {
		u.tallies = map[route.Addr]unheardTally{}
	}
	t := u.tallies[likely]
	if t.heard+t.vain >= memory && t.heard > 1 {
		t = unheardTally{t.heard / 2, t.vain / 2}
	}
	if heard {
		t.heard++
	} else {
		t.vain++
	}
	u.tallies[likely] = t
}

// seekUnheard moves the round on to a path that has unknown hops, and returns them. It returns none if it may look no further yet.
func (v *Beat) seekUnheard(now route.Time) []routeset.Unheard {
	var buf [route.MaxHops + 1]route.Addr
	u, tracked := &v.unheard, v.Routes.Tracked()
	for u.looked = max(u.looked, now.Add(-time.Second)); u.looked < now; u.pass(v.Budget()) {
		if tracked.IsEmpty() || uint32(u.next) > tracked.Maximum() {
			u.endRound(now)
			break
		}
		if v.Routes.Source(u.next) != routeset.Probed {
			continue
		}
		r, _ := v.Routes.Route(u.next, buf[:0])
		if hops := v.Routes.Tree().Unheard(r); len(hops) > 0 {
			return hops
		}
	}
	return nil
}

func (u *unheard) pass(budget int) {
	u.next, u.looked = u.next+1, u.looked.Add(max(time.Second/time.Duration(max(budget, 1)), time.Millisecond))
}

func (p *Routine) nextUnheard(now route.Time, v *Beat) (spend.Task, bool) {
	for hops := v.seekUnheard(now); hops != nil; hops = v.seekUnheard(now) {
		t, ok := p.askUnheard(now, v, v.unheard.next, hops)
		if v.unheard.pass(v.Budget()); ok {
			return t, true
		}
	}
	return spend.Task{}, false
}

func (u *unheard) endRound(now route.Time) {
	if u.rest = min(max(2*u.rest, firstUnheardRest), longestUnheardRest); u.promising {
		u.rest = 0
	}
	u.next, u.looked, u.promising = 0, now.Add(u.rest), false
}

func (p *Routine) askUnheard(now route.Time, v *Beat, d routeset.Dest, hops []routeset.Unheard) (spend.Task, bool) {
	u := &v.unheard
	for _, hop := range hops {
		likely := hop.Hops[0]
		u.promising = u.promising || u.tallies[likely].heard > 1
		// It books further ahead than the watch, which would take every reply that a router has to spare.
		if p.rng.IntN(u.tallies[likely].oneIn()) != 0 || !v.MayProbe(d) || !p.spend.Book(now, 2*pace.Idle, p.spend.EvenRate()/2, hop.Hops...) {
			continue
		}
		t := spend.TraceTask(d, hop.TTL, probe.Routes)
		t.Done = func(_ route.Time, f *shard.Finding) {
			if f != nil {
				u.count(likely, f.Result.Trace.Route.At(hop.TTL).Answers())
			}
		}
		return t, true
	}
	return spend.Task{}, false
}

// askAfterRepair has the hop at which a path was cut off asked again, if the trace that got through lacks it.
// The repair may have come just after that hop's last probe.
func (v *Beat) askAfterRepair(f *shard.Finding) {
	c, stack := f.Change, v.Formers(f.Dest)
	if c == nil || len(stack) == 0 || !c.Old.Stop.Broken() || c.New.Stop.Broken() {
		return
	}
	for _, ttl := range []int{max(len(c.Old.Hops), 1), len(c.Old.Hops) + 1} {
		if f.Result.Missed.Has(ttl) && !c.New.At(ttl).Answers() && stack[len(stack)-1].From.At(ttl).Answers() {
			v.Urge(spend.TraceTask(f.Dest, ttl, probe.Routes)) // a chore is dropped if the path is busy
			return
		}
	}
}
