package report

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/scene"
)

// A path leaves many hops, so one site can have the paths of two events. That a path has left a hop on the way
// shows nothing of this event, if another's root has moved it and takes paths off that hop too.

// ceded returns the paths that the account leaves to other events: only its sites on the way report them, and no probe has shown them to be its own.
func (a *Account) ceded() *roaring.Bitmap {
	paths := roaring.New()
	if !slices.ContainsFunc(a.estimates, func(t *Estimate) bool { return t.Site.OnTheWay }) {
		return paths
	}
	for _, o := range a.desk.accounts {
		if o == a || !o.e.BetweenASes() || o.reported.IsEmpty() {
			continue
		}
		own := a.movedAt(func(q *scene.Site) bool { return q.OnTheWay && o.e.TimesLeft(q.Cell.Hop) > 0 })
		if !own.IsEmpty() {
			paths.Or(roaring.And(own, o.movedAt(func(q *scene.Site) bool { return q.AtRoot })))
		}
	}
	if paths.AndNot(&a.shown); !paths.IsEmpty() {
		paths.AndNot(a.movedAt(func(q *scene.Site) bool { return !q.OnTheWay }))
	}
	return paths
}

// movedAt returns the paths that some of its sites report.
func (a *Account) movedAt(picked func(*scene.Site) bool) *roaring.Bitmap {
	paths := roaring.New()
	for _, t := range a.estimates {
		if picked(t.Site) {
			paths.Or(&t.Moved)
		}
	}
	return paths
}
