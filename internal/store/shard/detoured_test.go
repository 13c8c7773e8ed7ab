package shard

import (
	"fmt"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func (f *fixture) displaced() (got []string) {
	f.ok(f.Displaced(f.VP("vp"), func(m Displacement) { got = append(got, fmt.Sprint(m.By, ": ", spell(m.From))) }))
	return got
}

func TestAPathOnADetourIsKnownWithItsEarlierRouteUntilItIsTracedBack(t *testing.T) {
	for _, format1 := range []bool{false, true} {
		for _, end := range []event.Status{event.Open, event.Undone} {
			f := newFixture(t)
			f.load("vp", "A B x")
			f.format1 = format1
			away := probe.Result{Dest: addr("x"), At: second(10), Trace: &route.Trace{Route: reached("A C B x"), At: second(10)}}
			c := f.do(&Entry{Now: second(10), Saves: []Save{{"vp", probe.Batch{Epoch: 1, Seq: 1, Results: []probe.Result{away}}}}}, f.rows).Findings[0].Change
			f.do(&Entry{Now: second(20), Decisions: &Decisions{
				Fates:  []Fate{{c.Key, InEvent, 7}},
				Events: []EventUpdate{{ID: 7, Round: 1, Began: second(9), Moves: []Move{f.moves(ledger.Changed, "x")}, Close: end}},
			}}, f.rows)
			f.want(f.displaced(), "[7: A B x]")
			f.apply(Entry{Now: second(5 * 3600)})
			f.restart()
			f.want(f.displaced(), "[7: A B x]")
			f.seq = 1
			f.trace("A B x", 5*3600+1)
			f.want(f.displaced(), "[]")
		}
	}
}
