package promise

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// MaxAge is how stale an answer that is served as current may be.
const MaxAge = 10 * time.Second

// maxExamples bounds the descriptions kept of each kind of breach.
const maxExamples = 5

// Final is what the cluster and the network say of a path at the end.
type Final struct {
	Checked route.Time
	// History is as served, oldest first.
	History []route.Trace
	// Probes holds when the network saw each of the path's probes, in order.
	Probes []Wall
}

// Breaches counts one kind of broken promise.
type Breaches struct {
	Count    int
	Examples []string
}

func (b *Breaches) add(format string, args ...any) {
	if b.Count++; len(b.Examples) < maxExamples {
		b.Examples = append(b.Examples, fmt.Sprintf(format, args...))
	}
}

func (b *Breaches) merge(o Breaches) {
	b.Count += o.Count
	b.Examples = append(b.Examples, o.Examples[:min(len(o.Examples), maxExamples-len(b.Examples))]...)
}

// Verdict is the outcome of the checks, and the numbers of acknowledgements and reads that it rests on.
type Verdict struct {
	Lost, Disordered, Stale, Reissued Breaches
	Acks, Reads                       int
	// Excused counts the traces that would be Reissued, but for an undo since the one before.
	Excused int
}

// Merge adds o to v.
func (v *Verdict) Merge(o Verdict) {
	v.Lost.merge(o.Lost)
	v.Disordered.merge(o.Disordered)
	v.Stale.merge(o.Stale)
	v.Reissued.merge(o.Reissued)
	v.Acks += o.Acks
	v.Reads += o.Reads
	v.Excused += o.Excused
}

// Dests lists the destinations whose Final is needed.
func (w *Witness) Dests() []route.Addr {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.SortedFunc(maps.Keys(w.paths), route.Addr.Compare)
}

// NeedsHistory reports whether a destination's Final needs its History.
func (w *Witness) NeedsHistory(dest route.Addr) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.path(dest)
	return slices.ContainsFunc(p.acked, func(o observation) bool { return o.trace != nil }) ||
		slices.ContainsFunc(p.reads, func(r Read) bool { return len(r.History) > 0 })
}

// Clock tells how far the cluster's clock had got by some moment, going by the results acknowledged until then.
type Clock []reading

// ClockOf pools what the witnesses saw.
func ClockOf(witnesses []*Witness) Clock {
	var c Clock
	for _, w := range witnesses {
		w.mu.Lock()
		c = append(c, w.clock...)
		w.mu.Unlock()
	}
	slices.SortFunc(c, func(a, b reading) int { return cmp.Compare(a.by, b.by) })
	for i := 1; i < len(c); i++ {
		c[i].at = max(c[i].at, c[i-1].at)
	}
	return c
}

func (c Clock) by(w Wall) route.Time {
	if i := sort.Search(len(c), func(i int) bool { return c[i].by > w }); i > 0 {
		return c[i-1].at
	}
	return 0
}

// Judge checks the record of the vantage point called name. Nothing may have been recorded since finals was asked for.
func (w *Witness) Judge(name route.VP, finals map[route.Addr]*Final, clock Clock, undoneAt UndoneAt) Verdict {
	var v Verdict
	for _, again := range w.reissued {
		v.Reissued.add("%s: an order was started twice: %s", name, again)
	}
	v.Excused = w.traces.checkRepeats(name, undoneAt, &v.Reissued)
	for _, dest := range w.Dests() {
		c := pathCase{name: fmt.Sprintf("%s to %s", name, dest), path: w.paths[dest], Final: finals[dest], verdict: &v}
		if c.Final == nil {
			c.Final = &Final{}
		}
		writes := c.checkKept()
		c.checkProbeOrder()
		c.checkReadOrder(writes)
		c.checkFresh(writes, w.silences, clock)
		v.Reads += len(c.reads)
	}
	return v
}

// pathCase is all that is known of one path.
type pathCase struct {
	name string
	*path
	*Final
	verdict *Verdict
}

// write is an acknowledged observation that readers must see. It moves the path's last check.
type write struct {
	Span
	at route.Time
	// route says that it also moves the time of the route served, and row that it is in the history.
	route, row bool
}

// checkKept checks promise 1, and returns the observations that had to leave a mark. Mere silence leaves none.
func (c pathCase) checkKept() []write {
	var writes []write
	for _, o := range c.acked {
		if !o.answered {
			continue
		}
		c.verdict.Acks++
		w := write{Span: o.Span, at: o.at, route: o.trace != nil && !o.trace.Mixed}
		w.row = o.trace != nil && slices.ContainsFunc(c.History, func(row route.Trace) bool { return row.At == o.at })
		switch {
		case o.trace != nil && !w.row && c.isNews(o):
			c.verdict.Lost.add("%s: the history lacks the route measured at %d, %s", c.name, o.at, o.trace.Route)
		case c.Checked < o.at:
			c.verdict.Lost.add("%s: probed at %d, but last checked at %d", c.name, o.at, c.Checked)
		default:
			writes = append(writes, w)
		}
	}
	return writes
}

// isNews reports whether a trace shows a change from the route that the history has at its time.
func (c pathCase) isNews(o observation) bool {
	for _, row := range slices.Backward(c.History) {
		if row.At < o.at && !row.Mixed {
			return len(route.Diff(row.Route, o.trace.Route)) > 0
		}
	}
	return !o.trace.Mixed
}

// checkFresh checks promise 5.
func (c pathCase) checkFresh(writes []write, silences []Span, clock Clock) {
	for _, r := range c.reads {
		if !r.Current {
			continue
		}
		due := r.From.Add(-MaxAge)
		behind := func(w write) bool { return w.To < due && (r.Checked < w.at || w.route && r.Measured < w.at) }
		unheard := func(s Span) bool { return s.From < due && r.To < s.To }
		switch {
		case slices.ContainsFunc(writes, behind):
			c.verdict.Stale.add("%s: served as current at %d, though behind what was saved %v before", c.name, r.AsOf, MaxAge)
		case slices.ContainsFunc(silences, unheard), max(r.AsOf, clock.by(r.From)).Sub(r.Heard) > MaxAge:
			c.verdict.Stale.add("%s: served as current at %d, though unheard for %v (it says since %d)", c.name, r.AsOf, MaxAge, r.Heard)
		}
	}
}
