package promise

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// traces holds each path's in the order of their start. A new leader gives the same work a new id, so ids cannot show it.
type traces map[route.Addr][]traceRun

// traceRun is one order. Its span has no end unless its result was acknowledged.
type traceRun struct {
	Span
	id      probe.OrderID
	purpose probe.Purpose
}

func (ts traces) start(o probe.Order, when Wall) {
	if o.Kind != probe.Check {
		ts[o.Dest] = append(ts[o.Dest], traceRun{Span{From: when}, o.ID, o.Purpose})
	}
}

func (ts traces) end(r probe.Result, when Wall) {
	if i := slices.IndexFunc(ts[r.Dest], func(t traceRun) bool { return t.id == r.Order }); i >= 0 && r.Trace != nil && !r.Trace.Mixed {
		ts[r.Dest][i].To = when
	}
}

// repeated counts the traces that a leader ordered though an earlier leader's of that path succeeded,
// and was either still in hand or served the same hint.
func (ts traces) repeated() (n int) {
	for _, runs := range ts {
		for i, again := range runs[1:] {
			first := runs[i]
			hinted := first.purpose == probe.Request && again.purpose == probe.Request && again.From.Sub(first.From) < catalog.HintLife
			if again.id.Term() > first.id.Term() && first.To != 0 && (again.From < first.To || hinted) {
				n++
			}
		}
	}
	return n
}
