package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Unreported1 visits the paths that format 1 traced off their routes since a time, and that an open round of its does not call Changed.
// It wrote its ledgers some seconds after its fates, and kept no courses, so only the history has these. By is zero if triage found no event.
func (s *State) Unreported1(l *EventLedger, vp *VantagePoint, since route.Time, visit func(Displacement)) error {
	if !l.format1 {
		return nil
	}
	acc := l.Account(vp)
	paths := roaring.Or(acc.In(), roaring.Or(vp.Doubted(), vp.notes.detoured))
	paths.AndNot(acc.Paths(ledger.Changed))
	return s.timelines(vp, vp.withoutCourse(vp.tracedSince(paths, since)), readFrom(since, false), func(d routeset.Dest, line timeline) {
		steps := slices.DeleteFunc(line.changes(), func(step Step) bool { return step.Trace.At < since })
		if len(steps) == 0 {
			return
		}
		last := steps[len(steps)-1]
		// What came before may be routers converging, or another event's doing.
		first := slices.IndexFunc(steps, func(step Step) bool {
			return step.Fate == NotSpreading || step.Fate == InEvent && step.Event == last.Event
		})
		if first < 0 || last.Fate != InEvent && last.Fate != NotSpreading {
			return
		}
		if from := steps[first].Previous.Route; len(route.Diff(from, last.Trace.Route)) > 0 {
			visit(Displacement{Dest: d, By: last.Event, From: from})
		}
	})
}

// withoutCourse returns those of some paths that have not changed since format 1.
func (v *VantagePoint) withoutCourse(paths *roaring.Bitmap) []routeset.Dest {
	return slices.DeleteFunc(slices.Collect(routeset.Dests(paths)), func(d routeset.Dest) bool {
		c := v.course(d)
		return c.lastChange(len(c)-1) > 0
	})
}

// changes returns the steps that have zones.
func (t timeline) changes() []Step {
	return slices.DeleteFunc(t.steps(), func(step Step) bool { return len(step.Zones) == 0 })
}
