package spend

import (
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Refusals in a row mean that the routers in question are booked up for now.
const Refusals = 6

// Rate is what a shard may send to one router in a second, if it has a share of the paths in question.
// It leaves room for the addresses of a router that the atlas has not joined, and for the watch.
func (p *Spender) Rate(share float64) float64 {
	return 0.75 * p.cap.Limit * (0.75*share + 0.25/float64(p.Shards))
}

// EvenRate is the rate for an equal share.
func (p *Spender) EvenRate() float64 { return p.Rate(1 / float64(p.Shards)) }

// BudgetRate is the rate for the shard's part of all budgets.
func (p *Spender) BudgetRate() float64 { return p.Rate(p.cap.Share) }

// Book reserves a probe at each of some hops, if they all have room.
func (p *Spender) Book(now route.Time, u pace.Urgency, rate float64, hops ...route.Addr) bool {
	var buf [route.MaxHops]routeset.HopID
	routers := buf[:0]
	for _, hop := range hops {
		id := p.Router(hop)
		if routers = append(routers, id); !p.Pacer.Free(now, id, u) {
			return false
		}
		if u < pace.Urgent && hop.Answers() && !p.cap.Free(now, p.names.of(p.Term, p.standIn(hop)), u) {
			return false
		}
	}
	for _, id := range routers {
		p.Pacer.Book(now, id, 1, rate)
	}
	return true
}

// watchCap holds the watch to what the other work leaves of each router's cap.
type watchCap struct {
	spacer pace.Spacer
	// discovering is when some path last waited for its first trace.
	discovering route.Time
}

// BookWatch reserves a routine check at a hop, which the atlas has at a router, if that has room. There is less while events are open.
func (p *Spender) BookWatch(now route.Time, hop route.Addr, router routeset.HopID, events bool) bool {
	c := &p.watchCap
	// Events and discovery may take three quarters. Without them there are only triage and the chores.
	part := 0.75
	if events || now.Sub(c.discovering) < time.Second {
		part = 0.25
	}
	return c.spacer.Take(now, p.names.number(p.Term, hop, router), pace.Urgent, part*p.cap.Share*p.cap.Limit)
}
