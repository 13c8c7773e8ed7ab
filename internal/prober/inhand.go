package prober

import (
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// inHand tells a new leader what it must not order again.
func (c *Core) inHand(now route.Time) *probe.InHand {
	var h probe.InHand
	c.forgetRequested(now)
	for i := range c.requested.len() {
		h.Requested = append(h.Requested, *c.requested.at(i))
	}
	add := func(o probe.Order) {
		if h.Dests = append(h.Dests, o.Dest); o.AnswersRequest() {
			h.Requested = append(h.Requested, probe.Requested{Order: o.ID, Dest: o.Dest})
		}
	}
	for _, j := range c.jobs {
		if add(j.order); j.tracer != nil {
			for _, held := range c.tracing[j.order.Dest] {
				add(held.Order)
			}
		}
	}
	for p := range c.waiting {
		for i := range c.waiting[p].len() {
			add(c.waiting[p].at(i).Order)
		}
	}
	return &h
}

// noteRequested remembers the result of a request for as long as its caller may wait.
func (c *Core) noteRequested(r *probe.Result) {
	c.requested.push(probe.Requested{Order: r.Order, Dest: r.Dest, Ended: r.At, Unsent: r.Unsent})
	c.forgetRequested(r.At)
}

func (c *Core) forgetRequested(now route.Time) {
	for q := &c.requested; q.len() > maxResults || q.len() > 0 && now.Sub(q.at(0).Ended) > probe.RequestWait; {
		q.pop()
	}
}
