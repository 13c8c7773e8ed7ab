package report

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A path leaves many hops, so one site can have the paths of two events. That a path has left a hop which is still in use
// shows nothing of this event, if another is sure to have moved it and takes paths off that hop too.

// shared reports whether a site may have another event's paths.
func shared(q *scene.Site) bool { return q.OnTheWay || !q.AtRoot && !q.Empty() }

// cede picks the paths that the account leaves to other events: only such sites report them, and no probe has shown them to be its own.
func (a *Account) cede() {
	a.ceded.Clear()
	atStake := a.movedAt(func(q *scene.Site) bool { return shared(q) && !q.Cell.Past })
	if atStake.AndNot(&a.shown); atStake.IsEmpty() {
		return
	}
	for _, o := range a.desk.accounts {
		if o == a || !o.reported.Intersects(atStake) || o.e.Opened == 0 {
			continue
		}
		own := a.movedAt(func(q *scene.Site) bool { return shared(q) && !q.Cell.Past && o.e.TakesOff(q.Cell.Hop) })
		if own.And(&o.reported); !own.IsEmpty() {
			a.ceded.Or(roaring.And(own, roaring.Or(&o.shown, o.movedAt(func(q *scene.Site) bool { return !shared(q) }))))
		}
	}
	if a.ceded.AndNot(&a.shown); !a.ceded.IsEmpty() {
		a.ceded.AndNot(a.movedAt(func(q *scene.Site) bool { return !shared(q) }))
	}
}

// OthersReport reports whether any other event claims a path, without asking each of the hundreds that may be live.
func (a *Account) OthersReport(d routeset.Dest) bool {
	n := a.v.Claimed(d)
	return n > 1 || n == 1 && !a.Reports(d)
}

// Cedes reports whether it leaves a path so.
func (a *Account) Cedes(d routeset.Dest) bool { return a.ceded.Contains(uint32(d)) }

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
