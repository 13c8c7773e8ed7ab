package shard

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

const (
	// mostStays bounds a trail. Those in the middle go first.
	mostStays = 128
	// trailGrain is how close the times of a stay need be.
	trailGrain = 10 * time.Second
)

// Trails visits paths, which must be in order, with their traces between two times. until may be zero.
func (s *State) Trails(vp *VantagePoint, dests []routeset.Dest, since, until route.Time, visit func(route.Trail)) error {
	lasted := since.Add(-event.SettleAfter)
	return s.timelines(vp, dests, reading{since: max(lasted, 0), onlyTraced: true}, func(d routeset.Dest, line timeline) {
		t := route.Trail{VP: vp.Name, Dest: s.Table().Addr(d)}
		changed := false // since the usual route
		for i, p := range line {
			changed = changed || p.fate != NoFate
			// A refusal that was stored as no change had been beyond the gap all along.
			filledIn := !changed && p.kind == adoptedRow && p.source == routeset.Probed && route.BreaksBeyondGap(t.Usual, p.Route)
			switch {
			case p.kind == asideRow || p.Mixed || until != 0 && p.At > until:
			case p.At >= since:
				t.Stays = staying(t.Stays, p.Trace)
			case i == 0 || p.At <= lasted:
				t.Usual = p.Route.Clone()
				t.Settled, changed = t.Usual, false
			case route.ReachOf(t.Usual, p.Route) == route.AsFar, filledIn:
				t.Usual, changed = p.Route.Clone(), false
			}
			if p.At < since && p.kind != asideRow && !p.Mixed {
				if t.Last = (route.Route{}); p.Route.Stop.Broken() {
					t.Last = p.Route.Clone()
				}
			}
		}
		t.Removals = vp.past.removalsOf(d, since, until)
		visit(t)
	})
}

func staying(stays []route.Stay, t route.Trace) []route.Stay {
	if len(stays) == 0 || !stays[len(stays)-1].Route.Equal(t.Route) {
		if len(stays) == mostStays {
			stays = slices.Delete(stays, mostStays/2, mostStays/2+1)
		}
		return append(stays, route.Stay{Route: t.Route.Clone(), Times: []route.Time{t.At}})
	}
	last := &stays[len(stays)-1]
	if n := len(last.Times); n > 1 && t.At.Sub(last.Times[n-2]) < trailGrain {
		last.Times = last.Times[:n-1]
	}
	last.Times = append(last.Times, t.At)
	return stays
}
