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
	c.eachInHand(func(o *probe.Order) {
		if h.Dests = append(h.Dests, o.Dest); o.AnswersRequest() {
			h.Requested = append(h.Requested, probe.Requested{Order: o.ID, Dest: o.Dest})
		}
	})
	return &h
}

// inherited tells the leader of a term which traces of earlier ones have yet to end. Only the prober knows how long those take.
func (c *Core) inherited(term probe.Term) (dests []route.Addr) {
	if c.caughtUp == term {
		return nil
	}
	c.eachInHand(func(o *probe.Order) {
		if o.Kind != probe.Check && o.ID.Term() < term {
			dests = append(dests, o.Dest)
		}
	})
	if dests == nil {
		c.caughtUp = term
	}
	return dests
}

// unanswered tells the leader which requests it need not order again.
func (c *Core) unanswered() (ids []probe.OrderID) {
	c.eachInLines(probe.Request, probe.Request, func(o *probe.Order) {
		if o.AnswersRequest() {
			ids = append(ids, o.ID)
		}
	})
	return ids
}

// eachInHand visits the orders that are queued or under way.
func (c *Core) eachInHand(visit func(*probe.Order)) { c.eachInLines(0, lines-1, visit) }

// eachInLines is eachInHand without those that wait in other lines.
func (c *Core) eachInLines(first, last probe.Purpose, visit func(*probe.Order)) {
	for _, j := range c.jobs {
		if visit(&j.order); j.tracer != nil {
			for _, held := range c.tracing[j.order.Dest] {
				visit(&held.Order)
			}
		}
	}
	for p := first; p <= last; p++ {
		for i := range c.waiting[p].len() {
			visit(&c.waiting[p].at(i).Order)
		}
	}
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
