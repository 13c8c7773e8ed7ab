package site

import (
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// mayBeGuest reports whether an earlier event has had a path. A new leader gathers a site when later ones have moved its paths too.
func (q *Inquiry) mayBeGuest(a *report.Account, d routeset.Dest) bool {
	earlier := func(o *scene.Footprint) bool { return o != q.e.Footprint && o.Began < q.Seen }
	return q.Seen >= q.e.p.Start || slices.ContainsFunc(a.Vantage().Formers(d), func(was scene.Former) bool { return earlier(was.By) }) ||
		slices.ContainsFunc(q.e.p.books.AccountsAt(a.Vantage()), func(o *report.Account) bool { return earlier(o.Report().Footprint) && o.Reports(d) })
}

// mayGoHome reports whether a member would leave the site if another event were undone. One that may itself be a repair leaves no home to go to.
func (t *Part) mayGoHome(i int32) bool {
	return !t.marks[i].moved() && t.guests.Contains(uint32(t.Dests[i])) && !t.q.failed() && !slices.ContainsFunc(t.e.p.scene.Live(), (*scene.Footprint).Homeless)
}

// mayBeHome reports whether such a member's reply is that of its route from before.
func (t *Part) mayBeHome(i int32, ttl int, reply route.Addr) bool {
	d := t.Dests[i]
	if !t.mayGoHome(i) {
		return false
	}
	if stack := t.v.Formers(d); len(stack) > 0 {
		return slices.ContainsFunc(stack, func(was scene.Former) bool { return was.From.Expect(ttl) == reply })
	}
	return t.v.Stored(d).Expect(ttl) == reply
}

// later returns an account, and those beside it whose events began no sooner than the site.
func (q *Inquiry) later(a *report.Account) []*report.Account {
	return slices.DeleteFunc(slices.Clone(q.e.p.books.AccountsAt(a.Vantage())), func(o *report.Account) bool { return o != a && o.Report().Began < q.Seen.Add(-scene.ClaimLag) })
}

// routeAtOnset returns the route that a path which some event has moved is believed to have had when the site began to move.
func (q *Inquiry) routeAtOnset(a *report.Account, d routeset.Dest, later func() []*report.Account) route.Route {
	p, v := q.e.p, a.Vantage()
	r := v.Stored(d)
	for _, was := range v.Formers(d) {
		if was.By == q.e.Footprint || was.By.Began >= q.Seen || q.TookOver(was) || q.sharedTrace(was) {
			return was.From
		}
		if was.By.Over() {
			r = was.From // another event may have moved it since, or a later round of that one
			break
		}
	}
	if a.Foreign(d) && q.mayBeMoved(a, d) && !slices.ContainsFunc(later(), func(o *report.Account) bool { return o.Reports(d) }) {
		p.Worked(50)
		guess := p.State.BestGuess(v.VantagePoint, d, q.kin)
		if !guess.Route.Crosses(q.Cell.Hop) && q.Cell.Wide() && !q.Implied {
			if earlier := q.detourAtOnset(v, d, r); earlier.Crosses(q.Cell.Hop) {
				guess.Route, guess.Choices, guess.Evidence = earlier.Route, earlier.Choices, shard.Predicted
			}
		}
		if guess.Evidence == shard.Predicted {
			return p.choose(guess.Route, guess.Choices, q.Cell.Hop)
		}
	}
	return r
}

// stem returns how much of a route decides where a detour crosses the site's hop: up to its last AS, unless the hop lies there.
func (q *Inquiry) stem(r route.Route) int {
	atlas, n := q.e.p.Atlas, len(r.Hops)
	for n > 0 && !r.Hops[n-1].Answers() {
		n--
	}
	if n == 0 {
		return len(r.Hops)
	}
	last := atlas.AS(r.Hops[n-1])
	if last == 0 || last == atlas.AS(q.Cell.Hop) {
		return len(r.Hops)
	}
	for i := n - 1; i > 0 && (!r.Hops[i-1].Answers() || atlas.AS(r.Hops[i-1]) == last); i-- {
		if r.Hops[i-1].Answers() {
			n = i
		}
	}
	return n
}

// sharedTrace reports whether the trace that an earlier event took a path by showed this site's move too, before there was a site.
func (q *Inquiry) sharedTrace(was scene.Former) bool {
	return was.Left >= q.Seen.Add(-term.EarlySign) && q.Empty() && was.From.Crosses(q.Cell.Hop) && was.By.Lessons() > 0 && !was.By.MayHaveLeft(q.Cell.Hop)
}

// mayBeMoved reports whether some event that has a path has been seen to move any onto the site's hop, or off it.
// Predictions are slow, and otherwise the stored route will do.
func (q *Inquiry) mayBeMoved(a *report.Account, d routeset.Dest) bool {
	if q.movers == nil {
		q.movers = slices.DeleteFunc(slices.Clone(q.e.p.scene.Live()), func(o *scene.Footprint) bool {
			return o == q.e.Footprint || o.TimesJoined(q.Cell.Hop) == 0 && !o.MayHaveLeft(q.Cell.Hop)
		})
	}
	return slices.ContainsFunc(q.movers, func(o *scene.Footprint) bool {
		return !o.Over() && q.e.p.books.ReportOf(o).Account(a.Vantage()).Reports(d)
	})
}

// choose settles whether a predicted route crosses a hop that is one of several choices. If stored routes hardly use the
// others, those were only some event's detour. If a balancer chooses, nothing says which way this flow went.
func (p *Sampler) choose(r route.Route, choices []detour.Choice, hop route.Addr) route.Route {
	for _, c := range choices {
		ways := append([]route.Addr{r.At(c.TTL)}, c.Others...)
		if !slices.Contains(ways, hop) {
			continue
		}
		if slices.ContainsFunc(ways, func(h route.Addr) bool {
			return h != hop && 8*p.Atlas.Paths(p.Atlas.ID(h)) >= p.Atlas.Paths(p.Atlas.ID(hop))
		}) {
			return route.Route{}
		}
		r.Hops = slices.Clone(r.Hops)
		r.Hops[c.TTL-1] = hop
	}
	return r
}

// detourAtOnset predicts where another event had put a path, without what was measured after the site had moved it on.
// The shard's own prediction follows the latest checks and traces.
func (q *Inquiry) detourAtOnset(v *scene.Vantage, d routeset.Dest, from route.Route) detour.Prediction {
	reporting := v.Reporting(d)
	if len(reporting) == 0 {
		return detour.Prediction{}
	}
	l := q.e.p.State.Event(slices.Max(reporting))
	if q.books[l.ID] == nil {
		var joined []route.Addr
		for _, z := range route.Diff(q.e.Example.Old, q.e.Example.New) {
			joined = append(joined, z.Joined()...)
		}
		q.books[l.ID] = l.Detours.Without(joined, q.Cell.Hop)
		q.e.p.Worked(uint64(2 * l.Detours.Len()))
	}
	guess, _ := q.kin.Predict(q.books[l.ID], detour.Path{VP: v.Name, Old: from})
	return guess
}

// overtaken yields the paths that were first traced for an earlier event when this one had already moved them on,
// each with the route that it is predicted to have had in between.
func (q *Inquiry) overtaken(a *report.Account) iter.Seq2[routeset.Dest, route.Route] {
	return func(yield func(routeset.Dest, route.Route) bool) {
		for d, stack := range a.Vantage().Detoured() {
			top := stack[len(stack)-1]
			if len(stack) > 1 && top.By.Over() && top.By.ID == q.e.ID && !top.From.Crosses(q.Cell.Hop) {
				top = stack[len(stack)-2] // a new leader finds that trace in both events
			}
			if top.By == q.e.Footprint || top.By.Over() || top.By.Began >= q.Seen.Add(-scene.ClaimLag) || top.By.TimesJoined(q.Cell.Hop) == 0 || top.From.Crosses(q.Cell.Hop) {
				continue
			}
			if measured, _ := a.Vantage().Routes.Times(d); q.wasInForce(measured) && !a.Vantage().Crosses(d, q.Cell.Hop) && q.Empty() {
				if r := q.detourAtOnset(a.Vantage(), d, top.From).Route; r.Crosses(q.Cell.Hop) && !yield(d, r) {
					return
				}
			}
		}
	}
}

// wasInForce reports whether the site's paths were away at a time, in this round or an earlier one.
func (q *Inquiry) wasInForce(at route.Time) bool {
	return at >= q.Seen.Add(-scene.ClaimLag) || slices.ContainsFunc(q.e.Rounds, func(r event.Round) bool { return r.Began.Add(-scene.ClaimLag) <= at && at <= r.Closed })
}

// detoured returns the paths that other events have moved, if they crossed the hop before or may since.
func (q *Inquiry) detoured(a *report.Account, crossing *roaring.Bitmap, later func() []*report.Account) *roaring.Bitmap {
	doubtful := roaring.New()
	for d, stack := range a.Vantage().Detoured() {
		if slices.ContainsFunc(stack, func(was scene.Former) bool { return was.From.Crosses(q.Cell.Hop) }) {
			doubtful.Add(uint32(d))
		}
	}
	for _, o := range q.e.p.books.AccountsAt(a.Vantage()) {
		if o == a || o.Reported().IsEmpty() || o.Report().Began >= q.Seen.Add(-scene.ClaimLag) {
			continue
		}
		if o.Report().TimesJoined(q.Cell.Hop) > 0 {
			untraced := o.Untraced()
			if o.Report().Homeless() {
				untraced = o.Reported() // a trace that found one in place may have come after this site took it back
			}
			if q.anyCross(a, untraced, later) {
				doubtful.Or(untraced)
				continue
			}
		}
		if o.Report().MayHaveLeft(q.Cell.Hop) {
			doubtful.Or(roaring.And(o.Reported(), crossing))
		}
	}
	return doubtful
}

// anyCross reports whether some paths are worth a prediction each, by an even sample of them.
func (q *Inquiry) anyCross(a *report.Account, paths *roaring.Bitmap, later func() []*report.Account) bool {
	const sample = 64
	n := paths.GetCardinality()
	for i := uint64(0); i < sample && n > 4*sample; i++ {
		if d, _ := paths.Select(uint32(i * n / sample)); q.routeAtOnset(a, routeset.Dest(d), later).Crosses(q.Cell.Hop) {
			return true
		}
	}
	return n <= 4*sample
}

// broughtHere yields the routes of some paths of one origin, which only another event's detour can have brought to the hop.
// Mostly it has brought none of a vantage point's. So the others are predicted only if it has brought one of an even sample, or the first of a class.
func (q *Inquiry) broughtHere(a *report.Account, paths []routeset.Dest, later func() []*report.Account) iter.Seq2[routeset.Dest, route.Route] {
	const sample = 12
	return func(yield func(routeset.Dest, route.Route) bool) {
		var classes, rest []routeset.Dest
		crossed := false
		for i, d := range paths {
			if alike := q.e.p.Atlas.Class(d).Alike; !slices.Contains(classes, alike) {
				classes = append(classes, alike)
			} else if i%(len(paths)/sample+1) != 0 {
				rest = append(rest, d)
				continue
			}
			r := q.routeAtOnset(a, d, later)
			if crossed = crossed || r.Crosses(q.Cell.Hop); !yield(d, r) {
				return
			}
		}
		for _, d := range rest {
			if !crossed || !yield(d, q.routeAtOnset(a, d, later)) {
				return
			}
		}
	}
}
