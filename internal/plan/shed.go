package plan

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// shed lets go of the paths that have stayed, once the search is over. A site on a core link can have millions,
// and its event may last a day.
func (q *inquiry) shed(now route.Time) {
	if q.lean || min(q.age(now), now.Sub(q.Restarted)) < pursuit*3/4 {
		return
	}
	q.lean, q.stays = true, nil
	for i, t := range q.parts {
		if t == nil || 2*(t.moved.GetCardinality()+t.unsure.GetCardinality()) > uint64(len(t.dests)) {
			continue
		}
		// Checks that are under way still refer to the old part, by its own numbers.
		lean := t.without(func(i int32) bool {
			return !t.marks[i].moved() && (t.marks[i] == stayed || t.group(i).standing == inferredStayed)
		})
		q.groups += len(lean.groups) - len(t.groups)
		t.drop()
		if q.parts[i] = nil; len(lean.dests) > 0 {
			q.parts[i], t.parts = lean, append(t.parts, lean)
			lean.restate()
		}
		q.e.p.pause()
	}
}

// conclude lets go of the samples once the pursuit is over. The groups keep their standings, and each later probe speaks for its own path.
func (e *dossier) conclude(now route.Time) {
	if e.concluded || slices.ContainsFunc(e.inquiries, func(q *inquiry) bool {
		return q.assessed == 0 || min(q.age(now), now.Sub(max(q.Restarted, e.p.start))) < pursuit
	}) {
		return
	}
	e.concluded, e.word = true, e.p.newWord()
	for _, q := range e.inquiries {
		q.concluded, q.model, q.legPaths = true, q.model.Summary(e.word), nil
	}
	if e.survey.moved, e.survey.asked = nil, nil; e.wide {
		e.survey = survey{}
	}
}

// without returns a part like this one, but for some members.
func (t *part) without(drop func(i int32) bool) *part {
	lean, renumbered := &part{account: t.account, q: t.q, ownStays: t.ownStays}, map[int32]int32{}
	for i, m := range t.marks {
		if drop(int32(i)) {
			continue
		}
		at, ok := renumbered[t.groupOf[i]]
		if !ok {
			g := *t.group(int32(i))
			g.first, g.open, g.seen = -1, 0, 0
			at, renumbered[t.groupOf[i]], lean.groups = int32(len(lean.groups)), int32(len(lean.groups)), append(lean.groups, g)
		}
		g := &lean.groups[at]
		lean.next, g.first = append(lean.next, g.first), int32(len(lean.dests))
		lean.dests, lean.marks, lean.groupOf = append(lean.dests, t.dests[i]), append(lean.marks, m), append(lean.groupOf, at)
		if m.open() {
			g.open++
		} else {
			g.seen++
		}
	}
	members := routeset.Bitmap(lean.dests)
	lean.offHop, lean.guests = *roaring.And(&t.offHop, members), *roaring.And(&t.guests, members)
	lean.stride = watch.Stride(max(len(lean.dests), 1))
	t.e.p.work += uint64(len(t.marks) / 4)
	return lean
}
