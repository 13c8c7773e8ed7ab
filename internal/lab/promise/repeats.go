package promise

import (
	"fmt"
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// traces holds each path's in the order of their start. A new leader gives the same work a new id, so ids cannot show it.
type traces map[route.Addr][]run

// run is one order. Its span has no end unless its result was acknowledged.
type run struct {
	Span
	id      probe.OrderID
	kind    probe.Kind
	purpose probe.Purpose
}

func runOf(o probe.Order, when Wall) run { return run{Span{From: when}, o.ID, o.Kind, o.Purpose} }

func (r run) String() string {
	kind := [...]string{probe.Check: "check", probe.Trace: "trace", probe.Remap: "remap"}[r.kind]
	return fmt.Sprintf("%s %d of term %d (%s), begun at %s", kind, r.id-r.id.Term().FirstOrder(), r.id.Term(), r.purpose, r.From)
}

func (ts traces) start(o probe.Order, when Wall) {
	if o.Kind != probe.Check {
		ts[o.Dest] = append(ts[o.Dest], runOf(o, when))
	}
}

func (ts traces) end(r probe.Result, when Wall) {
	if i := slices.IndexFunc(ts[r.Dest], func(t run) bool { return t.id == r.Order }); i >= 0 && r.Trace != nil && !r.Trace.Mixed {
		ts[r.Dest][i].To = when
	}
}

// checkRepeats adds the traces that a leader ordered though an earlier leader's of that path succeeded,
// and was either still in hand or served the same hint.
func (ts traces) checkRepeats(vp route.VP, b *Breaches) {
	for dest, runs := range ts {
		for i, again := range runs[1:] {
			first := runs[i]
			hinted := first.purpose == probe.Request && again.purpose == probe.Request && again.From.Sub(first.From) < catalog.HintLife
			if again.id.Term() > first.id.Term() && first.To != 0 && (again.From < first.To || hinted) {
				b.add("%s to %s: %s, repeats %s and acknowledged at %s", vp, dest, again, first, first.To)
			}
		}
	}
}
