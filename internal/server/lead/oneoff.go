package lead

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// A one-off trace is to an address that the vantage point does not track, or has other packets than the path's. Neither the planner nor the shard hears of it:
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
	shape  *probe.Shape
	// orders are those that the prober has been sent. A slow trace may end after it has been ordered again.
	orders          []probe.OrderID
	ordered, polled route.Time
	result          *probe.Result
}

// oneOffs are those of one vantage point, oldest first.
type oneOffs struct {
	all  []*oneOff
	next route.Time
	// owed counts the probes that they have taken beyond what they were expected to.
	owed int
}

// ErrBusy refuses a one-off trace.
var ErrBusy = fmt.Errorf("%d traces are waiting at that vantage point", mostOneOffs)

// ErrUnshaped says that a prober would pass over a shape.
var ErrUnshaped = errors.New("its prober is of an earlier release, which sends only its own protocol, port and size")

// TraceOnce has an address traced for a caller, who asks again under the same name until there is a result. Anyone may call it.
func (l *Leader) TraceOnce(now route.Time, caller string, vp route.VP, dest route.Addr, shape *probe.Shape) (*probe.Result, error) {
	l.tray.Lock()
	defer l.tray.Unlock()
	p := l.tray.probers[vp]
	if p == nil { // it has yet to find this leader
		return nil, nil
	}
	if shape != nil && !p.adopted { // nor has it said what it can do
		return nil, nil
	} else if shape != nil && p.About.Packets == "" {
		return nil, ErrUnshaped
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
	s.all = append(s.all, &oneOff{caller: caller, dest: dest, shape: shape, polled: now})
	return nil, nil
}

func (s *oneOffs) forget(now route.Time) {
	s.all = slices.DeleteFunc(s.all, func(o *oneOff) bool { return now.Sub(o.polled) > oneOffKept })
}

func isOneOff(r probe.Result) bool { return r.Order&firstOneOff != 0 }

// withoutOneOffs returns what is saved of a batch.
func withoutOneOffs(b probe.Batch) probe.Batch {
	if slices.ContainsFunc(b.Results, isOneOff) {
		b.Results = slices.DeleteFunc(slices.Clone(b.Results), isOneOff)
	}
	return b
}

func (s *oneOffs) observe(batches []probe.Batch) {
	for _, b := range batches {
		for _, r := range b.Results {
			if isOneOff(r) {
				s.end(r)
			}
		}
	}
}

func (s *oneOffs) end(r probe.Result) {
	if r.Trace != nil {
		s.owed += max(len(r.Trace.Route.Hops)+int(r.Unanswered)-probe.Order{Kind: probe.Trace}.Cost(), 0)
	}
	for _, o := range s.all {
		switch {
		case !slices.Contains(o.orders, r.Order):
		case r.Trace != nil && r.Trace.Mixed: // it is no route, so another is due
			o.orders, o.ordered = nil, 0
		default:
			o.result = &r
		}
	}
}

// orderOneOff returns the next one's order, if that is due.
func (l *Leader) orderOneOff(now route.Time, p *Prober, budget int) []probe.Order {
	s := &p.oneOffs
	s.forget(now)
	perProbe := time.Duration(float64(time.Second) / (oneOffShare * float64(budget)))
	s.next, s.owed = s.next.Add(time.Duration(s.owed)*perProbe), 0
	// A reply may be lost, and a trace through silence takes some seconds.
	i := slices.IndexFunc(s.all, func(o *oneOff) bool { return o.result == nil && now.Sub(o.ordered) > 2*probe.OrderLife })
	if i < 0 || now < s.next {
		return nil
	}
	p.oneOffsOrdered++
	order := probe.Order{ID: l.cfg.Term.FirstOrder() + firstOneOff + p.oneOffsOrdered, Kind: probe.Trace, Purpose: probe.Request, Dest: s.all[i].dest, OneOff: true, Shape: s.all[i].shape}
	s.all[i].orders, s.all[i].ordered = append(s.all[i].orders, order.ID), now
	s.next = now.Add(time.Duration(order.Cost()) * perProbe)
	return []probe.Order{order}
}
