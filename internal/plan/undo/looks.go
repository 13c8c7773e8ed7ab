package undo

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/site"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// somePath draws one of the paths that the event reports. There must be one.
func (e *Panel) somePath() (*looker, routeset.Dest) {
	n := e.p.rng.IntN(e.Reported())
	a := e.Accounts()[slices.IndexFunc(e.Accounts(), func(a *report.Account) bool {
		n -= int(a.Reported().GetCardinality())
		return n < 0
	})]
	return e.lookerOf(e.HoldingOf(a)), term.Some(e.p.rng, a.Reported())
}

// look asks one path, and reports whether it could. If it must, it takes one that has yet to be seen off the hop, or needs a trace.
func (e *Panel) look(now route.Time, must bool) bool {
	p := e.p
	a, d := e.somePath()
	if a.seekLesson(now, d) || a.visit(now, d) || !must && a.lookInDrought(now, d) {
		return true
	}
	if has, asked := a.lookHome(now, d); has {
		return asked
	}
	// The first paths to return make a site doubt the others, which the event still reports.
	doubted := !a.IsShown(d) && !a.BelievesMoved(d)
	for _, t := range a.panelled(now) {
		if !t.Moved.Contains(uint32(d)) && (!t.Includes(d) || !doubted) || t.Forsaken(d) {
			continue
		}
		// A path that has changed may never have left this hop. One that is not known to have only joins the panel.
		if t.OffHop().GetCardinality() > 0 && (e.Stirring(now) || p.rng.IntN(2) == 0) {
			d = term.Some(p.rng, t.OffHop())
		} else if t.OffHop().IsEmpty() && e.Stirring(now) && t.Shown().Intersects(&t.Moved) {
			d = term.Some(p.rng, roaring.And(t.Shown(), &t.Moved)) // an earlier leader's proofs
		}
		if _, has := a.Home(d); has || t.Forsaken(d) || t.IsGuest(d) {
			return false
		}
		// A new leader may have only paths that another event has moved too. A reply from a link that had failed still shows a return.
		plain := e.Began < p.Start && e.Stirring(now) && t.Site.Empty() && !t.Site.Cell.Past
		if a.Foreign(d) && !plain || a.keptAway(d) {
			break
		}
		return (must || t.OffHop().Contains(uint32(d)) || t.OffHop().IsEmpty() || !e.Stirring(now)) && a.v.MayProbe(d) && a.affordsLook(now) && a.lookAt(now, t, d)
	}
	kept, calm := a.keptAway(d), !e.Stirring(now)
	if !must || !kept && !a.Foreign(d) && !a.IsShown(d) || !a.v.MayProbe(d) || !a.affords(now) {
		return false
	}
	if (kept || !a.Foreign(d)) && e.OnlyCuts() { // the later event may be the detour that has ended the cut
		a.lookHealed(now, d)
		return true
	}
	a.lookByTrace(now, d, func(now route.Time, r route.Route) {
		// A path that another event has taken elsewhere says nothing either way.
		holds := func(q *scene.Site) bool {
			return q.Cell.Holds(r) && !q.Cell.Past && (q.Empty() || !a.Foreign(d)) && !a.detouredTo(d, q.Cell, r)
		}
		// A later event may cut it short further along.
		if slices.ContainsFunc(e.Sites(), holds) && (!r.Stop.Broken() || kept) && !a.onlyPasses(d, r) || kept && e.BarredOnly(r) || a.backAsBefore(now, d, r) {
			e.looked(now, true)
		} else if (!kept || calm) && !a.Foreign(d) || e.OnDetour(r) {
			e.looked(now, false)
		}
	})
	return true
}

// lookAt asks a path at one of its sites, and reports whether it could.
func (a *looker) lookAt(now route.Time, t *site.Part, d routeset.Dest) bool {
	p := a.e.p
	return t.Look(now, d, func(now route.Time, seen site.Sight, hop route.Addr) {
		a := p.panels[t.Site.Footprint()].lookerOf(t.Holding) // the event may have been merged since
		// A few that stay away while the rest are back may be on their way from somewhere else.
		if lags := a.e.ebbed != 0 && now.Sub(a.e.ebbed) > term.VouchLife/2; lags && seen == site.StillAway && !a.IsTraced(d) {
			seen = site.NeedsTrace
		}
		switch seen {
		case site.NeedsTrace:
			a.lookHealed(now, d)
		case site.BackAtHop:
			a.weighCheck(now, d, hop)
			a.foundAtSite(now, t, d)
		case site.BackByTrace:
			a.weigh(now, d, &route.Trace{Route: a.v.Stored(d)})
			fallthrough
		default:
			a.noteLook(now, t, d, seen == site.BackByTrace, seen == site.StillCutOff)
			a.e.looked(now, seen == site.BackByTrace)
		}
	})
}

// seekLesson has a path traced for an event that cannot be shown until more are. Its other traces wait for routers that ration their replies.
func (a *looker) seekLesson(now route.Time, d routeset.Dest) bool {
	const few, long, oneIn = 5, 10 * time.Second, 3
	e := a.e
	if e.Status != event.Forming || e.Lessons() >= few || now.Sub(e.Began) < long || a.IsTraced(d) || a.Foreign(d) ||
		e.p.rng.IntN(oneIn) > 0 || !a.v.MayProbe(d) || !a.affords(now) {
		return false
	}
	a.traceForPanel(now, d, func(route.Time, *route.Trace) {})
	return true
}

// lookByTrace has a path traced in place of a check at its site.
func (a *looker) lookByTrace(now route.Time, d routeset.Dest, done func(route.Time, route.Route)) {
	a.traceForPanel(now, d, func(now route.Time, t *route.Trace) {
		if !a.e.carriedSite(t) {
			done(now, t.Route)
		}
	})
}

func (a *looker) traceForPanel(now route.Time, d routeset.Dest, done func(route.Time, *route.Trace)) {
	a.v.Urge(a.panelTrace(now, d, done))
}

// traceForAll asks for a trace that speaks for all the looks after it. So where looks have queued up for seconds,
// one goes ahead of them and no other follows. It keeps in queued when the one that is awaited was asked for.
func (a *looker) traceForAll(now route.Time, d routeset.Dest, queued *route.Time, done func(route.Time, *route.Trace)) {
	swamped := a.v.Swamped()
	if swamped && now.Sub(*queued) < spend.JobLife {
		return
	}
	*queued = now
	job := a.panelTrace(now, d, func(now route.Time, t *route.Trace) {
		*queued = 0
		done(now, t)
	})
	job.Ahead = swamped
	a.v.Urge(job)
}

// panelTrace costs more looks than one.
func (a *looker) panelTrace(now route.Time, d routeset.Dest, done func(route.Time, *route.Trace)) spend.Task {
	a.v.ChargeTrace()
	e, job := a.e, spend.TraceTask(d, 0, probe.Verify)
	if e.Stirring(now) { // a busy prober would never come to it
		job.Purpose, job.Afresh = probe.Reach, a.lostTTLs(d)
	}
	job.Done = func(now route.Time, f *shard.Finding) {
		if f != nil && !e.Over() {
			a.weigh(now, d, f.Result.Trace)
			done(now, f.Result.Trace)
		}
	}
	e.credit--
	return job
}

// carriedSite reports whether a trace took one of the event's hops from the stored route, to spare its router. It then shows no return.
func (e *Panel) carriedSite(t *route.Trace) bool {
	return slices.ContainsFunc(e.Sites(), func(q *scene.Site) bool {
		i := slices.Index(t.Route.Hops, q.Cell.Hop)
		return i >= 0 && i < len(t.Details) && t.Details[i].Carried && !q.Cell.Past && !e.Cuts()
	})
}

// panelled returns the parts at which a path may be asked, best first. A path is back only if it is back at all its sites,
// so one at which paths are still away goes before those that they have returned to.
func (a *looker) panelled(now route.Time) []*site.Part {
	// The hop of a site that few paths have left is often back in use, or never was out of it.
	parts, slight := slices.Clone(a.Parts()), func(q *scene.Site) bool { return 3*q.Moved < q.Paths }
	if slices.ContainsFunc(a.e.Sites(), func(q *scene.Site) bool { return !slight(q) && q.Cell.Wide() }) {
		parts = slices.DeleteFunc(parts, func(t *site.Part) bool { return slight(t.Site) })
	}
	if a.e.Stirring(now) {
		a.e.p.rng.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
		slices.SortStableFunc(parts, func(t, o *site.Part) int { return cmp.Compare(t.Site.Regained(), o.Site.Regained()) })
	}
	return parts
}

// keptAway reports whether a later event that is no failure of the detour would keep a path from returning, or have it return at another TTL.
func (a *looker) keptAway(d routeset.Dest) bool {
	return a.OthersReport(d) && slices.ContainsFunc(a.e.p.books.AccountsAt(a.v), func(o *report.Account) bool {
		// A new leader has not seen the traces that showed the detour.
		onDetour := func(q *scene.Site) bool {
			return a.e.TimesJoined(q.Cell.Hop) > 0 || a.e.Began < a.e.p.Start && a.e.Ledger() != nil && !a.e.p.State.Before(a.e.Ledger(), a.v.VantagePoint, d).Crosses(q.Cell.Hop)
		}
		return !o.Report().Over() && o.Report().Began > a.e.Began && o.Reports(d) && !slices.ContainsFunc(o.Report().Sites(), onDetour)
	})
}

// lookHealed has a path traced for the panel. It is back if it gets through, and has left none of its sites.
func (a *looker) lookHealed(now route.Time, d routeset.Dest) {
	a.lookByTrace(now, d, func(now route.Time, r route.Route) {
		back := a.e.BarredOnly(r) || a.v.SilentAgain(now, d, r) || !r.Stop.Broken() && !a.onlyPasses(d, r) && !slices.ContainsFunc(a.Parts(), func(t *site.Part) bool {
			return t.Includes(d) && !t.Passes(d, r) && !t.Forsaken(d)
		})
		// Another fault may stop it further on.
		back = back || r.Stop.Broken() && !a.e.Cuts() && a.cameThrough(now, d, &route.Trace{Route: r})
		if back || a.CutAsBefore(d, r) || !a.e.Stirring(now) || !a.keptAway(d) {
			uncounted := r.Stop.Broken()
			for _, t := range a.Parts() {
				if t.Includes(d) && (back || !t.Passes(d, r)) {
					a.noteLook(now, t, d, back, uncounted && t.RouteBefore(d).Stop == route.Reached)
					uncounted = false
				}
			}
			a.e.looked(now, back)
		}
	})
}
