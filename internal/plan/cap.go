package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Nobody knows which routers a new path will meet. So its order is booked against the cap at the likeliest, and its result
// moves that to those which answered. The results of all other work are counted too, and discovery takes what they leave.

// probesPerHop is what a trace sends to a hop that it asks again.
const probesPerHop = 2

// booking is what an order has been booked for.
type booking struct {
	hops []route.Addr
	each float64
}

// capName returns the address by which the cap knows a hop's router.
func (p *Planner) capName(hop route.Addr) route.Addr {
	if id := p.router(hop); id != 0 {
		return p.table.Hop(id)
	}
	return hop
}

// capped reports whether the cap leaves no room for a probe at one of some hops.
func (p *Planner) capped(now route.Time, hops ...route.Addr) bool {
	return slices.ContainsFunc(hops, func(hop route.Addr) bool { return hop.Answers() && !p.cap.Free(now, p.capName(hop), pace.Idle) })
}

func (p *Planner) charge(now route.Time, probes float64, hops ...route.Addr) {
	for _, hop := range hops {
		if hop.Answers() {
			p.cap.Book(now, p.capName(hop), hop, probes)
		}
	}
}

func (p *Planner) discovering(now route.Time) bool { return now.Sub(p.watchCap.discovering) <= jobLife }

// uncapped returns the tasks of a queue. New routes bring many tests of balancers, so during a discovery a check waits for the cap.
// It then goes to the back, and the oldest of too many are dropped.
func (p *Planner) uncapped(now route.Time, v *vantage, queue *tasks) func() (task, bool) {
	if queue.dropLapsed(now); !p.discovering(now) {
		return queue.next
	}
	// A roll call needs its samples within seconds, however small the shard's part of the cap.
	roll := time.Duration(2 * rollDraw / (p.cap.Limit * p.cap.Share) * float64(time.Second))
	refused, ahead := 0, max(pace.Urgent, pace.Urgency(min(roll, urgentSavings)))
	return func() (task, bool) {
		for ; refused < min(len(*queue), 8*refusals); refused++ {
			t, _ := queue.next()
			switch hop := v.stored(t.dest).At(int(t.ttls[0])); {
			case t.kind != probe.Check:
				return t, true
			case p.cap.Free(now, p.capName(hop), ahead):
				t.booking = booking{[]route.Addr{hop}, 1}
				return t, true
			case len(*queue) < max(v.budget/2, 8*refusals):
				*queue = append(*queue, t)
			case t.done != nil:
				t.done(now, nil)
			}
		}
		return task{}, false
	}
}

// settleCap corrects an order's booking by its result. Silence leaves it as it is, since the router may only have been out of replies.
func (p *Planner) settleCap(now route.Time, b booking, f *shard.Finding) {
	if !p.discovering(now) {
		return
	}
	t := f.Result.Trace
	if t == nil {
		if hop := f.Result.Hop; hop.Answers() && !slices.Equal(b.hops, []route.Addr{hop}) {
			p.charge(now, -b.each, b.hops...)
			p.charge(now, 1, hop)
		}
		return
	}
	for i, d := range t.Details {
		hop, probes := t.Route.Hops[i], float64(probesPerHop)
		if d.Carried && !f.Result.Missed.Has(i+1) {
			probes = 0
		} else if f.Result.Once.Has(i + 1) {
			probes = 1
		}
		if slices.Contains(b.hops, hop) {
			probes -= b.each
		}
		if probes != 0 {
			p.charge(now, probes, hop)
		}
	}
	for _, hop := range b.hops {
		if !t.Route.Crosses(hop) {
			p.charge(now, -b.each, hop)
		}
	}
}
