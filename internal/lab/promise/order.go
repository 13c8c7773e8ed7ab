package promise

import (
	"cmp"
	"slices"
	"sort"

	"github.com/anishathalye/porcupine"

	"changewatch.dev/changewatch/internal/route"
)

// checkProbeOrder checks that measurement times, and so the history, follow the order in which the network saw
// the probes. Two orders that were under way together may be in either order.
func (c pathCase) checkProbeOrder() {
	if !slices.IsSortedFunc(c.History, func(a, b route.Trace) int { return cmp.Compare(a.At, b.At) }) {
		c.verdict.Disordered.add("%s: the history is not in order of time", c.name)
	}
	byTime := slices.SortedFunc(slices.Values(c.acked), func(a, b observation) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.From, b.From))
	})
	var earlier observation
	for _, o := range byTime {
		last := o.To
		if i := sort.Search(len(c.Probes), func(i int) bool { return c.Probes[i] > o.To }); i > 0 && c.Probes[i-1] >= o.From {
			last = c.Probes[i-1]
		}
		if last < earlier.From {
			c.verdict.Disordered.add("%s: the result dated %d was probed before the one dated %d", c.name, o.at, earlier.at)
		}
		if o.From > earlier.From {
			earlier = o
		}
	}
}

// checkReadOrder checks that reads and acknowledged writes are linearizable, and that no row once served is gone.
func (c pathCase) checkReadOrder(writes []write) {
	if len(c.reads) == 0 {
		return
	}
	var measured, rows, checked register
	for _, w := range writes {
		checked.write(w.Span, w.at)
		if w.route {
			measured.write(w.Span, w.at)
		}
		if w.row {
			rows.write(w.Span, w.at)
		}
	}
	kept := map[route.Time]bool{}
	for _, row := range c.History {
		kept[row.At] = true
	}
	for _, r := range c.reads {
		if len(r.History) > 0 {
			rows.read(r.Span, slices.Max(r.History))
		} else {
			measured.read(r.Span, r.Measured)
		}
		checked.read(r.Span, r.Checked)
		if !slices.IsSorted(r.History) || slices.ContainsFunc(r.History, func(t route.Time) bool { return !kept[t] }) {
			c.verdict.Disordered.add("%s: a history of %v was served, out of order or with a row that is now gone", c.name, r.History)
		}
		if r.Checked > c.Checked {
			c.verdict.Disordered.add("%s: served as checked at %d, and in the end at %d", c.name, r.Checked, c.Checked)
		}
	}
	if !measured.linearizable() || !rows.linearizable() {
		c.verdict.Disordered.add("%s: a read gave an older route than had been served or acknowledged", c.name)
	} else if !checked.linearizable() {
		c.verdict.Disordered.add("%s: a read gave an older check than had been served or acknowledged", c.name)
	}
}

// register is the history of a time that may only rise.
type register struct {
	writes []porcupine.Operation
	// Of the reads that gave one value, only the first to end and the last to begin can be out of order
	// if any is. Keeping just those makes a path that was read a million times cheap to check.
	reads map[route.Time][2]Span
}

func (g *register) write(s Span, t route.Time) {
	// When it took effect is bounded by its ack alone, and a short span spares the checker a search.
	g.writes = append(g.writes, porcupine.Operation{Input: t, Call: int64(s.To), Return: int64(s.To)})
}

func (g *register) read(s Span, t route.Time) {
	ends, seen := g.reads[t]
	if !seen || s.To < ends[0].To {
		ends[0] = s
	}
	if !seen || s.From > ends[1].From {
		ends[1] = s
	}
	if g.reads == nil {
		g.reads = map[route.Time][2]Span{}
	}
	g.reads[t] = ends
}

// rising lets a read see a later time than any write so far, as it will whenever a result is saved before its ack.
var rising = porcupine.Model{
	Init: func() any { return route.Time(0) },
	Step: func(state, input, output any) (bool, any) {
		now := state.(route.Time)
		if written, ok := input.(route.Time); ok {
			return true, max(now, written)
		}
		return output.(route.Time) >= now, output
	},
}

func (g *register) linearizable() bool {
	ops := g.writes
	for t, ends := range g.reads {
		for _, s := range slices.Compact(ends[:]) {
			ops = append(ops, porcupine.Operation{Output: t, Call: int64(s.From), Return: int64(s.To)})
		}
	}
	return porcupine.CheckOperations(rising, ops)
}
