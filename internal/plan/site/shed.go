package site

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// shed lets go of the paths that have stayed, once the search is over. A site on a core link can have millions,
// and its event may last a day.
func (q *Inquiry) shed(now route.Time) {
	if !q.lean && min(q.Age(now), now.Sub(q.Restarted)) >= term.Pursuit*3/4 {
		q.lean, q.stays, q.toShed = true, nil, len(q.parts)
	}
	for ; q.shedTo < q.toShed && q.e.p.HasTime(); q.shedTo++ {
		i, t := q.shedTo, q.parts[q.shedTo]
		if t == nil || 2*(t.Moved.GetCardinality()+t.Unsure.GetCardinality()) > uint64(len(t.Dests)) {
			continue
		}
		// Checks that are under way still refer to the old part, by its own numbers.
		lean := t.without(func(i int32) bool {
			return !t.marks[i].moved() && (t.marks[i] == stayed || t.group(i).standing == inferredStayed)
		})
		q.groups += len(lean.groups) - len(t.groups)
		t.drop()
		if q.parts[i] = nil; len(lean.Dests) > 0 {
			q.parts[i] = lean
			lean.join()
			lean.restate()
		}
		q.e.p.Pause()
	}
}

// Conclude lets go of the samples once the pursuit is over. The groups keep their standings, and each later probe speaks for its own path.
// It reports whether it has just done so.
func (e *Set) Conclude(now route.Time) bool {
	if e.concluded || slices.ContainsFunc(e.inquiries, func(q *Inquiry) bool {
		return q.assessed == 0 || min(q.Age(now), now.Sub(max(q.Restarted, e.p.Start))) < term.Pursuit
	}) {
		return false
	}
	e.concluded, e.word = true, e.p.newWord()
	for _, q := range e.inquiries {
		q.concluded, q.model = true, q.model.Summary(e.word)
	}
	e.ForgetMoved()
	return true
}

// without returns a part like this one, but for some members.
func (t *Part) without(drop func(i int32) bool) *Part {
	lean, renumbered := t.q.newPart(t.Holding), map[int32]int32{}
	lean.ownStays = t.ownStays
	for i, m := range t.marks {
		if drop(int32(i)) {
			continue
		}
		at, ok := renumbered[t.groupOf[i]]
		if !ok {
			g := *t.group(int32(i))
			g.low, g.open, g.seen = int32(len(lean.Dests)), 0, 0
			at, renumbered[t.groupOf[i]], lean.groups = int32(len(lean.groups)), int32(len(lean.groups)), append(lean.groups, g)
		}
		g := &lean.groups[at]
		g.high, g.top = int32(len(lean.Dests)), int32(len(lean.Dests))
		lean.Dests, lean.marks, lean.groupOf = append(lean.Dests, t.Dests[i]), append(lean.marks, m), append(lean.groupOf, at)
		if m.open() {
			g.open++
		} else {
			g.seen++
		}
	}
	members := routeset.Bitmap(lean.Dests)
	lean.offHop, lean.guests = *roaring.And(&t.offHop, members), *roaring.And(&t.guests, members)
	lean.stride = watch.Stride(max(len(lean.Dests), 1))
	t.e.p.Worked(uint64(len(t.marks) / 4))
	return lean
}
