package report

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/route"
)

// allBack is the share of the panel's looks from which it is an undo, however long the pool takes to say so.
const allBack = 0.9

// wentOn reports whether the event was still going on after a time. That takes a later probe which found a path away:
// no sign of an undo may only mean that results are slow. A shard with few paths seldom looks, and goes by a long calm.
func (a *Account) wentOn(now, after route.Time) bool {
	e, waited := a.e, now.Sub(after)
	if !e.Status.Live() || e.Ebb() >= allBack || waited < scene.RecantAfter || e.Stirring(now) && (waited < scene.RecantBy || e.PartlyMended(now)) {
		return false
	}
	return a.v.LastResult.Sub(max(after, a.v.Returned(), e.Stirred())) >= scene.RecantBy ||
		slices.ContainsFunc(e.Sites(), func(q *scene.Site) bool { return q.SeenAway() > after })
}

func (a *Account) mayRecant(now route.Time) bool {
	return !a.recanted.IsEmpty() && a.wentOn(now, a.recantedAt)
}

// mayClear waits longer than mayRecant, since it does not hurry the panel.
func (a *Account) mayClear(now route.Time) bool {
	after := a.clearedAt.Add(scene.RecantAfter)
	return !a.cleared.IsEmpty() && a.v.LastResult >= after && a.wentOn(now, after)
}

// holdBack returns those of some waiting paths whose doubt cannot be lifted yet. A path that is found in place
// may only have come back, unless the event goes on afterwards.
func (a *Account) holdBack(now route.Time, stayed *roaring.Bitmap) *roaring.Bitmap {
	if a.cleared.And(stayed); a.mayClear(now) {
		stayed.AndNot(&a.cleared)
		a.cleared.Clear()
	}
	if a.cleared.IsEmpty() {
		a.cleared, a.clearedAt = *stayed.Clone(), now
	}
	return stayed
}

// stalled reports whether doubts have ceased to be lifted, as while paths keep coming back and no stay counts.
// The paths in doubt would then wait for good, so they are swept with the others.
func (a *Account) stalled(now route.Time) bool {
	return a.e.Lingers(now) || !a.cleared.IsEmpty() && now.Sub(a.clearedAt) >= 2*scene.RecantBy
}

// keep adds to the paths that are believed to have moved those whose report cannot be taken back yet.
func (a *Account) keep(now route.Time, moved *roaring.Bitmap) {
	doubted := roaring.AndNot(&a.reported, moved)
	doubted.AndNot(&a.shown)
	if a.recanted.And(doubted); a.mayRecant(now) {
		doubted.AndNot(&a.recanted)
		a.recanted.Clear()
	}
	if a.recanted.IsEmpty() && !doubted.IsEmpty() {
		a.recanted, a.recantedAt = *doubted.Clone(), now
		a.e.Hurry(now)
	}
	moved.Or(doubted)
}
