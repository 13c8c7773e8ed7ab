package promise

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestOnlyAnUndoInBetweenExcusesASecondTrace(t *testing.T) {
	// Rounds 1 and 2 held the path, and were undone at 5 s and 15 s. Round 3 held it and was undone at 6 s, and round 4 never held it.
	undos := map[uint32]route.Time{1: at(5), 2: at(15), 3: at(6)}
	undo := func(round uint32, after float64) *probe.Errand {
		return &probe.Errand{Asker: probe.Undo, ID: 7, Round: round, After: at(after)}
	}
	hint, alert := &probe.Errand{Asker: probe.Hint}, &probe.Errand{Asker: probe.Alert, ID: 9, After: at(15)}
	// A trace is measured a second after its start, and acknowledged after another. One with no errand is the planner's own.
	type trace struct {
		term   probe.Term
		start  float64
		errand *probe.Errand
	}
	for name, c := range map[string]struct {
		traces        []trace
		want, excused int
	}{
		"two undos":                             {[]trace{{1, 10, undo(1, 5)}, {2, 20, undo(2, 15)}}, 0, 1},
		"a hint, and then an undo":              {[]trace{{1, 10, hint}, {2, 20, undo(2, 15)}}, 0, 1},
		"one undo":                              {[]trace{{1, 10, undo(1, 5)}, {2, 20, undo(1, 5)}}, 1, 0},
		"one undo, much later":                  {[]trace{{1, 10, undo(1, 5)}, {2, 90, undo(1, 5)}}, 1, 0},
		"one undo, under one leader":            {[]trace{{1, 10, undo(1, 5)}, {1, 20, undo(1, 5)}}, 1, 0},
		"two undos, and the second twice":       {[]trace{{1, 10, undo(1, 5)}, {2, 20, undo(2, 15)}, {3, 25, undo(2, 15)}}, 1, 1},
		"two undos that the first would answer": {[]trace{{1, 10, undo(1, 5)}, {2, 20, undo(3, 6)}}, 1, 0},
		"an undo that is dated wrongly":         {[]trace{{1, 10, undo(1, 5)}, {2, 20, undo(3, 15)}}, 1, 0},
		"an undo that is yet to come":           {[]trace{{1, 7, undo(1, 5)}, {2, 11, undo(2, 9)}}, 1, 0},
		"an undo of other paths":                {[]trace{{1, 10, undo(1, 5)}, {2, 20, undo(4, 15)}}, 1, 0},
		"an undo, with the first still in hand": {[]trace{{1, 13.5, undo(1, 5)}, {2, 15.2, undo(2, 15)}}, 1, 0},
		"one hint":                              {[]trace{{1, 10, hint}, {2, 20, hint}}, 1, 0},
		"one hint, around another trace":        {[]trace{{1, 10, hint}, {2, 15, nil}, {2, 20, hint}}, 1, 0},
		"one alert":                             {[]trace{{1, 10, alert}, {2, 20, alert}}, 1, 0},
	} {
		w := NewWitness(func(route.Addr) bool { return false }) // traces are judged on every path
		for i, tr := range c.traces {
			o := probe.Order{ID: tr.term.FirstOrder() + probe.OrderID(i), Kind: probe.Trace, Dest: dest, For: tr.errand}
			if tr.errand == nil {
				o.Purpose = probe.Routes
			}
			w.Started(o, wall(tr.start))
			w.Acked([]probe.Result{{Order: o.ID, Dest: dest, At: at(tr.start + 1), Trace: &route.Trace{Route: via(2)}}}, wall(tr.start+2))
		}
		v := w.Judge("vp", nil, nil, func(_ route.Addr, e probe.Errand) route.Time { return undos[e.Round] })
		if v.Reissued.Count != c.want || v.Excused != c.excused {
			t.Errorf("%s: %d are excused, and the repeats are %+v", name, v.Excused, v.Reissued)
		}
	}
}
