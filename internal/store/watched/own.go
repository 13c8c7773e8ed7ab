package watched

import (
	"cmp"
	"iter"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
)

// A path's own lapse is one that the rest of its vantage point does not share: it is excluded, or its probes or IP version get nowhere.

func (why Reason) own() bool { return why == Excluded || why == Blind || why == CutOff }

// Own chooses paths by their own lapses that overlap a span of time.
type Own struct {
	From, To route.Time
	// None chooses those that had no such lapse. Otherwise Early says whether it began before Start, and Lasting whether it goes on.
	None, Early, Lasting bool
	Start                route.Time
}

// Of returns the choice of the lapses that are like one, and whether that overlaps the span.
func (o Own) Of(from, to, now route.Time) (_ Own, overlaps bool) {
	o.Early, o.Lasting = from < o.Start, to >= now
	return o, from < o.To && to > o.From
}

// Keep takes out of some paths those that are not chosen.
func (r Record) Keep(o Own, paths *roaring.Bitmap) {
	had := roaring.New()
	r.eachOwn(paths, func(g Gap) bool {
		like, overlaps := o.Of(g.From, g.To, r.Now)
		return overlaps && (o.None || like == o)
	}, func(g Gap) { had.Or(g.Paths) })
	if o.None {
		paths.AndNot(had)
		return
	}
	if paths.And(had); !o.Early { // a lapse within an earlier one is no news
		r.eachOwn(paths.Clone(), func(g Gap) bool {
			like, overlaps := o.Of(g.From, g.To, r.Now)
			return overlaps && like.Early && (like.Lasting || !o.Lasting)
		}, func(g Gap) { paths.AndNot(g.Paths) })
	}
}

// Unprobed returns one path's own lapses since a time, but for those in which it was seen to be cut off.
func (r Record) Unprobed(path uint32, since route.Time) (spans []route.Span) {
	r.eachOwn(roaring.BitmapOf(path), func(g Gap) bool { return g.To > since && !g.InPart && g.Reason != CutOff }, func(g Gap) {
		if g.To >= r.Now {
			g.To = 0
		}
		spans = append(spans, route.Span{From: g.From, To: g.To})
	})
	return spans
}

// Untracked is Unprobed for all time, with the times from each removal of the path until it had a route again.
func (r Record) Untracked(path uint32) []route.Span {
	spans := r.Unprobed(path, 0)
	for _, g := range r.Paths.Gaps {
		if g.Reason == Removed && !g.InPart && g.Paths.Contains(path) {
			if g.To == forever {
				g.To = 0
			}
			spans = append(spans, route.Span{From: g.From, To: g.To})
		}
	}
	return spans
}

// eachOwn visits the wanted lapses that any of some paths have had of their own.
func (r Record) eachOwn(paths *roaring.Bitmap, wanted func(Gap) bool, visit func(Gap)) {
	for _, g := range r.Paths.Gaps {
		if g.Reason.own() && wanted(g) && g.Paths.Intersects(paths) {
			visit(g)
		}
	}
	for i, side := range r.Stops.Sides {
		var gaps []Gap
		for g, began := range r.sideGaps(side) {
			if g.From = began; wanted(g) {
				gaps = append(gaps, g)
			}
		}
		if len(gaps) == 0 {
			continue
		}
		its := roaring.New()
		for d := range roaring.Values(paths) {
			if sideOf(r.Dests[d]) == i {
				its.Add(d)
			}
		}
		for _, g := range gaps {
			if g.Paths = its; !its.IsEmpty() {
				visit(g)
			}
		}
	}
}

// renoticed is how long a prober that has been away may take to find again that an IP version gets nowhere.
const renoticed = 30 * time.Second

// sideGaps yields an IP version's own gaps, each with when its trouble began. A stop of the whole vantage point splits a gap, and mends nothing.
func (r Record) sideGaps(side Stops) iter.Seq2[Gap, route.Time] {
	return func(yield func(Gap, route.Time) bool) {
		stops := r.Stops.upTo(r.Now)
		var began, last route.Time
		for _, g := range side.upTo(r.Now) {
			if !g.Reason.own() {
				continue
			}
			well := g.From
			for _, stop := range stops {
				well -= stop.within(last, g.From).length()
			}
			if began == 0 || well.Sub(last) > renoticed {
				began = g.From
			}
			if last = g.To; !yield(g, began) {
				return
			}
		}
	}
}

// OwnLapses returns those among a vantage point's losses.
func OwnLapses(losses []Loss) (lapses []Lapse) {
	for _, l := range losses {
		if !l.Stop && l.Reason.own() {
			lapses = append(lapses, Lapse{From: cmp.Or(l.Began, l.From), To: l.To, Own: true})
		}
	}
	return lapses
}
