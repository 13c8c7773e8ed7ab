package lead

import (
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A route's time does not say that it was measured whole, or after an operator asked: that is the time of its last packet.
// So a request is answered only by the result of an order that was made for a request, and after it.

// requestsKept is how long a path's request is remembered once nobody asks after it.
const requestsKept = time.Minute

// Progress is how far a request for a trace has come.
type Progress struct {
	// Since is the lowest order that can answer it.
	Since probe.OrderID `cbor:"1,keyasint"`
	// Ended is the time of such an order's result, once there is one. Unsent says that its probes could not be sent.
	Ended  route.Time `cbor:"2,keyasint,omitempty"`
	Unsent bool       `cbor:"3,keyasint,omitempty"`
	// OneOff is the result of a one-off trace, in place of the rest.
	OneOff *probe.Result `cbor:"40,keyasint,omitempty"`
	// Busy says that there is no room for one.
	Busy bool `cbor:"41,keyasint,omitempty"`
	// Unshaped says that the prober cannot send its packets.
	Unshaped bool `cbor:"42,keyasint,omitempty"`
}

type requestedPath struct {
	vp   route.VP
	dest route.Addr
}

// request is shared by all who wait for a trace of one path.
type request struct {
	// pressing says that an operator is among them.
	pressing bool
	// errand is that of whoever last had the planner asked.
	errand probe.Errand
	// asked is when the planner or the prober last was, or zero if a result has come since. polled is when anyone last asked after it.
	asked, polled route.Time
	// orders are those that have had no result. latest is the result of the order Since.
	orders []probe.OrderID
	latest Progress
}

type requests struct {
	byPath map[requestedPath]*request
	pruned route.Time
	// next is above every order made so far. Each vantage point has numbers of its own.
	next map[route.VP]probe.OrderID
	// overdue holds the paths whose orders may have died. Their prober's next call will tell.
	overdue map[route.VP][]route.Addr
}

func newRequests() requests {
	return requests{byPath: map[requestedPath]*request{}, next: map[route.VP]probe.OrderID{}, overdue: map[route.VP][]route.Addr{}}
}

// Trace has a path traced, unless that is in hand or done. It is called until the trace has Ended: at first with no order,
// and then with the last Since. It belongs to the planner's loop.
func (l *Leader) Trace(now route.Time, vp *shard.VantagePoint, d routeset.Dest, since probe.OrderID) Progress {
	return l.trace(now, vp, d, since, probe.Errand{Asker: probe.Operator})
}

func (l *Leader) trace(now route.Time, vp *shard.VantagePoint, d routeset.Dest, since probe.OrderID, errand probe.Errand) Progress {
	path, pressing := requestedPath{vp.Name, l.state.Table().Addr(d)}, errand.Asker == probe.Operator
	if progress, inherited := l.inheritedProgress(now, path, since); inherited {
		return progress
	}
	// Another leader may have been deposed unawares, so its numbers prove nothing of this one's.
	if next := max(l.planning.requests.next[vp.Name], l.cfg.Term.FirstOrder()); since < l.cfg.Term.FirstOrder() || since > next {
		since = next
	}
	r := l.planning.requests.of(now, path)
	if r.latest.Since >= since {
		return Progress{Since: since, Ended: r.latest.Ended, Unsent: r.latest.Unsent}
	}
	// An order dies if it waits too long at the prober. One that began in time may run for much longer.
	if now.Sub(r.asked) > probe.OrderLife || pressing && !r.pressing && len(r.orders) == 0 {
		r.errand, r.pressing = errand, r.pressing || pressing
		if overdue := l.planning.requests.overdue; len(r.orders) == 0 {
			l.askPlanner(now, vp, d, r)
		} else if !slices.Contains(overdue[path.vp], path.dest) {
			overdue[path.vp] = append(overdue[path.vp], path.dest)
		}
	}
	return Progress{Since: since}
}

func (l *Leader) askPlanner(now route.Time, vp *shard.VantagePoint, d routeset.Dest, r *request) {
	if r.asked = now; r.pressing {
		l.planning.Request(now, vp, d)
	} else {
		l.planning.Refresh(now, vp, d)
	}
}

// askAgain asks the planner for the overdue traces that a prober no longer has in hand. All its results must have been observed.
func (l *Leader) askAgain(now route.Time, vp *shard.VantagePoint, unanswered []probe.OrderID) {
	rs := &l.planning.requests
	for _, dest := range rs.overdue[vp.Name] {
		r := rs.byPath[requestedPath{vp.Name, dest}]
		if r == nil || r.asked == 0 || now.Sub(r.asked) <= probe.OrderLife || now.Sub(r.polled) > probe.OrderLife {
			continue // it has been answered or ordered since, or nobody waits
		}
		inHand := slices.ContainsFunc(r.orders, func(id probe.OrderID) bool { return slices.Contains(unanswered, id) })
		if d, known := l.state.Table().DestOf(dest); known && !inHand {
			l.askPlanner(now, vp, d, r)
		}
	}
	delete(rs.overdue, vp.Name)
}

// Refresh is Trace for a caller who needs only a route that was measured after some time, and watches for that itself.
// An earlier leader's trace will do, so none is ordered while that may be in hand, or once it is stored.
func (l *Leader) Refresh(now route.Time, vp *shard.VantagePoint, d routeset.Dest, since probe.OrderID, errand probe.Errand) Progress {
	var inHand bool
	l.tray.with(func() {
		p := l.tray.probers[vp.Name]
		inHand = p == nil || !p.adopted || p.holds(now, l.state.Table().Addr(d))
	})
	if measured, _ := vp.Routes.Times(d); inHand || measured > errand.After {
		return Progress{Since: since}
	}
	return l.trace(now, vp, d, since, errand)
}

func (rs *requests) of(now route.Time, p requestedPath) *request {
	if now.Sub(rs.pruned) > requestsKept {
		rs.pruned = now
		maps.DeleteFunc(rs.byPath, func(_ requestedPath, r *request) bool { return now.Sub(r.polled) > requestsKept })
	}
	if rs.byPath[p] == nil {
		rs.byPath[p] = &request{}
	}
	rs.byPath[p].polled = now
	return rs.byPath[p]
}

// ordered notes an order that the planner has made, and writes on it what it is for.
func (rs *requests) ordered(now route.Time, vp route.VP, o *probe.Order) {
	const mostOrders = 8
	if rs.next[vp] = max(rs.next[vp], o.ID+1); !o.AnswersRequest() {
		return
	}
	o.For = &probe.Errand{Asker: probe.Hint}
	if r := rs.byPath[requestedPath{vp, o.Dest}]; r != nil {
		if r.asked != 0 {
			*o.For = r.errand
		}
		r.asked = now // it may have waited long for the planner, and its life at the prober only begins
		r.orders = append(r.orders[max(len(r.orders)+1-mostOrders, 0):], o.ID)
	}
}

// observe notes the results that have been stored.
func (rs *requests) observe(findings []shard.Finding) {
	for i := 0; i < len(findings) && len(rs.byPath) > 0; i++ {
		f := &findings[i]
		if f.Result.Trace == nil && !f.Result.Unsent {
			continue
		}
		if r := rs.byPath[requestedPath{f.VP.Name, f.Result.Dest}]; r != nil {
			if at := slices.Index(r.orders, f.Result.Order); at >= 0 {
				r.pressing = false
				r.asked, r.orders, r.latest = 0, r.orders[at+1:], Progress{Since: f.Result.Order, Ended: f.Result.At, Unsent: f.Result.Unsent}
			}
		}
	}
}
