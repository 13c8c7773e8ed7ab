package shard

import (
	"fmt"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

// steadyForADay has x traced on the first day and never again, and keeps one day beside today.
func steadyForADay(t *testing.T) *fixture {
	f := trackingXY(t)
	f.apply(Entry{RetainDays: 1})
	f.carrying("A B x", 10, 2)
	f.trace("A B y", 86400)
	return f
}

func TestNoHopIsCalledMeasuredOnceItsTraceHasAgedOut(t *testing.T) {
	f := steadyForADay(t)
	carried := func(trace route.Trace, _ bool, err error) (hops []bool) {
		f.ok(err)
		for _, d := range trace.Details {
			hops = append(hops, d.Carried)
		}
		return hops
	}
	vp, x := f.VP("vp"), f.dest("x")
	before := fmt.Sprint(carried(f.Current(vp, x)))
	f.want(before != "[true true true]" && before != "[]", "true")
	f.trace("A C y", 2*86400)
	f.want(carried(f.Current(vp, x)), "[true true true]")
	f.want(carried(f.RouteAt(vp, x, second(86400))), "[true true true]")
	c, err := f.Compare(vp, x, second(86400), f.now)
	f.want(carried(*c.Old, true, err), "[true true true]")
}

func TestARemovedRouteOutlastsTheRowOfItsTrace(t *testing.T) {
	f := steadyForADay(t)
	f.untrackAt(second(86400+10), "x")
	f.trace("A C y", 2*86400)
	f.restart()
	then, _, err := f.RouteAt(f.VP("vp"), f.dest("x"), second(86400))
	f.ok(err)
	f.want(then.Route.Equal(reached("A B x")), "true")
}

func TestNorIsAHopThatAnImportHadCarried(t *testing.T) {
	f := newFixture(t)
	f.apply(Entry{RetainDays: 1})
	carrying, timed := record("vp", "A B x", 10), record("vp", "A B z", 10)
	carrying.Trace.Details, timed.Trace.Details = []route.Detail{{}, {Carried: true}, {}}, []route.Detail{{RTT: 1000}, {}, {}}
	f.apply(Entry{Now: second(20), Records: []route.Record{carrying, timed, record("vp", "A B x", 10), record("vp", "A B y", 10)}})
	carried := func(dest string) (hops []int) {
		trace, _, err := f.Current(f.VP("vp"), f.dest(dest))
		f.ok(err)
		for i, d := range trace.Details {
			if d.Carried {
				hops = append(hops, i+1)
			}
		}
		return hops
	}
	f.want(carried("x"), "[2]")
	f.trace("A B y", 86400)
	f.trace("A C y", 2*86400)
	f.restart()
	f.want([][]int{carried("x"), carried("z")}, "[[1 2 3] []]")
}
