package spend

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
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
func (p *Spender) capName(hop route.Addr) route.Addr {
	if id := p.Router(hop); id != 0 {
		return p.Table.Hop(id)
	}
	return hop
}

// capped reports whether the cap leaves no room for a probe at one of some hops.
func (p *Spender) capped(now route.Time, hops ...route.Addr) bool {
	return slices.ContainsFunc(hops, func(hop route.Addr) bool { return hop.Answers() && !p.cap.Free(now, p.capName(hop), pace.Idle) })
}

func (p *Spender) charge(now route.Time, probes float64, hops ...route.Addr) {
	for _, hop := range hops {
		if hop.Answers() {
			p.cap.Book(now, p.capName(hop), hop, probes)
		}
	}
}

func (p *Spender) discovering(now route.Time) bool { return now.Sub(p.watchCap.discovering) <= JobLife }

// withinCap returns the tasks of a queue. New routes bring many tests of balancers, so during a discovery a check waits for the cap.
// It then goes to the back, and the oldest of too many are dropped.
func (v *Prober) withinCap(now route.Time, queue *Tasks) NextTask {
	if queue.dropLapsed(now); !v.p.discovering(now) {
		return queue.Next
	}
	// A roll call needs its samples within seconds, however small the shard's part of the cap.
	roll := time.Duration(2 * term.RollDraw / (v.p.cap.Limit * v.p.cap.Share) * float64(time.Second))
	refused, ahead := 0, max(pace.Urgent, pace.Urgency(min(roll, urgentSavings)))
	return func() (Task, bool) {
		for ; refused < min(len(*queue), 8*Refusals); refused++ {
			t, _ := queue.Next()
			switch hop := v.Stored(t.Dest).At(int(t.TTLs[0])); {
			case t.Kind != probe.Check:
				return t, true
			case v.p.cap.Free(now, v.p.capName(hop), ahead):
				t.booking = booking{[]route.Addr{hop}, 1}
				return t, true
			case len(*queue) < max(v.budget/2, 8*Refusals):
				*queue = append(*queue, t)
			case t.Done != nil:
				t.Done(now, nil)
			}
		}
		return Task{}, false
	}
}

// settleCap corrects an order's booking by its result. Silence leaves it as it is, since the router may only have been out of replies.
func (p *Spender) settleCap(now route.Time, b booking, f *shard.Finding) {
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

// Discovery returns the first trace of a path that is likely to cross some hops, and whether the cap has room for it.
// One that is due holds back the other work even if it must wait, or the watch would keep the room that it waits for.
func (p *Spender) Discovery(now route.Time, d routeset.Dest, likely []route.Addr, due bool) (Task, bool) {
	if due {
		p.watchCap.discovering = now
	}
	t := TraceTask(d, 0, probe.Discover)
	t.booking = booking{likely, probesPerHop}
	return t, !p.capped(now, likely...)
}
