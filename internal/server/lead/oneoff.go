package lead

import (
	"fmt"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// A one-off trace is to an address that the vantage point does not track. Neither the planner nor the shard hears of it:
// its order goes out with a reply, and its result is read off a later call. The prober keeps it within the budget like any other.
const (
	// oneOffShare of the budget is the most that they take, so that they never hold up an event's probes for long.
	oneOffShare = 0.2
	// mostOneOffs wait at one vantage point, each while its caller has asked after it within oneOffKept.
	mostOneOffs = 16
	oneOffKept  = 3 * time.Second
	// firstOneOff is where their orders' numbers begin within a term. The planner's never come so far.
	firstOneOff = 1 << 39
)

type oneOff struct {
	caller string
	dest   route.Addr
	// orders are those that the prober has been sent. An earlier one may have been slow, and not lost.
	orders          []probe.OrderID
	ordered, polled route.Time
	result          *probe.Result
}

// oneOffs are those of one vantage point, oldest first.
type oneOffs struct {
	all  []*oneOff
	next route.Time
}

// ErrBusy refuses a one-off trace.
var ErrBusy = fmt.Errorf("%d traces are waiting at that vantage point", mostOneOffs)

// TraceOnce has an address traced for a caller, who asks again under the same name until there is a result. Anyone may call it.
func (l *Leader) TraceOnce(now route.Time, caller string, vp route.VP, dest route.Addr) (*probe.Result, error) {
	l.tray.Lock()
	defer l.tray.Unlock()
	p := l.tray.probers[vp]
	if p == nil { // it has yet to find this leader
		return nil, nil
	}
	s := &p.oneOffs
	if i := slices.IndexFunc(s.all, func(o *oneOff) bool { return o.caller == caller }); i >= 0 {
		o := s.all[i]
		if o.polled = now; o.result != nil {
			s.all = slices.Delete(s.all, i, i+1)
		}
		return o.result, nil
	}
	if s.forget(now); len(s.all) >= mostOneOffs {
		return nil, ErrBusy
	}
	s.all = append(s.all, &oneOff{caller: caller, dest: dest, polled: now})
	return nil, nil
}

func (s *oneOffs) forget(now route.Time) {
	s.all = slices.DeleteFunc(s.all, func(o *oneOff) bool { return now.Sub(o.polled) > oneOffKept })
}

func (s *oneOffs) observe(batches []probe.Batch) {
	for _, o := range s.all {
		for _, b := range batches {
			if i := slices.IndexFunc(b.Results, func(r probe.Result) bool { return slices.Contains(o.orders, r.Order) }); i >= 0 && o.result == nil {
				o.result = new(b.Results[i])
			}
		}
		if o.result != nil && o.result.Trace != nil && o.result.Trace.Mixed { // it is no route, so another is due
			o.orders, o.ordered, o.result = nil, 0, nil
		}
	}
}

// orderOneOff returns the next one's order, if that is due.
func (l *Leader) orderOneOff(now route.Time, p *Prober, budget int) []probe.Order {
	s := &p.oneOffs
	s.forget(now)
	// A reply may be lost, and a trace through silence takes some seconds.
	i := slices.IndexFunc(s.all, func(o *oneOff) bool { return o.result == nil && now.Sub(o.ordered) > 2*probe.OrderLife })
	if i < 0 || now < s.next {
		return nil
	}
	p.oneOffsOrdered++
	order := probe.Order{ID: l.cfg.Term.FirstOrder() + firstOneOff + p.oneOffsOrdered, Kind: probe.Trace, Purpose: probe.Request, Dest: s.all[i].dest}
	s.all[i].orders, s.all[i].ordered = append(s.all[i].orders, order.ID), now
	s.next = now.Add(time.Duration(float64(order.Cost()) / (oneOffShare * float64(budget)) * float64(time.Second)))
	return []probe.Order{order}
}
