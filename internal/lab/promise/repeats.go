package promise

import (
	"cmp"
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
	// at is the time of that result.
	at      route.Time
	id      probe.OrderID
	errand  *probe.Errand
	kind    probe.Kind
	purpose probe.Purpose
	// answered says that some probe drew a reply.
	answered bool
}

func runOf(o probe.Order, when Wall) run {
	return run{Span: Span{From: when}, id: o.ID, errand: o.For, kind: o.Kind, purpose: o.Purpose}
}

func (r run) String() string {
	kind, why := [...]string{probe.Check: "check", probe.Trace: "trace", probe.Remap: "remap"}[r.kind], r.purpose.String()
	if r.errand != nil {
		why = "for " + r.errand.String()
	}
	return fmt.Sprintf("%s %d of term %d (%s), begun at %s", kind, r.id-r.id.Term().FirstOrder(), r.id.Term(), why, r.From)
}

func (r run) forUndo() bool { return r.errand != nil && r.errand.Asker == probe.Undo }

func (ts traces) start(o probe.Order, when Wall) {
	if o.Kind != probe.Check {
		ts[o.Dest] = append(ts[o.Dest], runOf(o, when))
	}
}

func (ts traces) end(r probe.Result, when Wall) {
	if r.Trace == nil || r.Trace.Mixed {
		return
	}
	if i := slices.IndexFunc(ts[r.Dest], func(t run) bool { return t.id == r.Order }); i >= 0 {
		t := &ts[r.Dest][i]
		t.To, t.at, t.answered = when, r.At, drewReply(r.Trace)
	}
}

// UndoneAt returns when clients are told that the round which an errand names was undone.
// That is zero if it was not, or if it does not report the vantage point's path to dest.
type UndoneAt func(dest route.Addr, undo probe.Errand) route.Time

// checkRepeats adds the traces that repeat an earlier one, and returns how many only an undo excuses.
func (ts traces) checkRepeats(vp route.VP, undoneAt UndoneAt, b *Breaches) (excused int) {
	for dest, runs := range ts {
		for i, again := range runs {
			suspect := false
			for _, first := range slices.Backward(runs[:i]) {
				if first.To == 0 {
					continue
				}
				// What an order says it is for excuses nothing, until the cluster's answers bear it out.
				if suspect = suspect || again.asksAgain(first); again.overlaps(first) || again.sameUndo(first) ||
					again.asksAgain(first) && (!again.forUndo() || !again.follows(first, undoneAt(dest, *again.errand))) {
					b.add("%s to %s: %s, repeats %s, measured at %d and acknowledged at %s", vp, dest, again, first, first.at, first.To)
					suspect = false
					break
				}
			}
			if suspect {
				excused++
			}
		}
	}
	return excused
}

// overlaps reports whether r began while an earlier leader's trace was in hand.
func (r run) overlaps(first run) bool { return r.id.Term() > first.id.Term() && r.From < first.To }

// sameUndo holds under any leader and at any distance, since those who ask may fail over too. A trace that heard nothing answers no one.
func (r run) sameUndo(first run) bool {
	return first.answered && r.forUndo() && first.forUndo() && *r.errand == *first.errand
}

// asksAgain reports whether two leaders had the path traced on request, within the life of one hint.
func (r run) asksAgain(first run) bool {
	return r.id.Term() > first.id.Term() && r.purpose == probe.Request && first.purpose == probe.Request && r.From.Sub(first.From) < catalog.HintLife
}

// follows reports whether an undo lies between the two traces. One that has no result is taken at its errand's word on that.
func (r run) follows(first run, undo route.Time) bool {
	return first.at <= undo && undo < cmp.Or(r.at, r.errand.After+1)
}
