package triage

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// An outage's evidence never waits behind a reroute's. No ration silences a destination and no reroute explains that,
// so such a path is traced before all other work, whichever event has it in doubt. Its likes are not asked: they would
// take three probes each, and be silent too if only a host were down.

// silenceShare of the budget is the most that are traced first, for about 16 probes each.
const silenceShare = 0.005

// toEnd asks only whether a destination answers, which it does at any TTL that is high enough.
var toEnd = spend.TTLs{route.MaxHops, route.MaxHops, route.MaxHops}

// traceSilence has a path traced whose destination has ceased to answer.
func (p *Triage) traceSilence(now route.Time, o scene.Path) {
	if !traceFirst(now, o, &p.at(o.V).silenced, silenceShare) {
		o.V.TraceSoon(now, spend.Suspect{Dest: o.Dest}, route.Silent)
	}
}

// Unanswered takes in an event's own check that drew no reply. The watch leaves a reroute's paths to it, so nothing else would meet a hole among them.
func (p *Triage) Unanswered(now route.Time, v *scene.Vantage, f *shard.Finding) {
	o, t := scene.Path{V: v, Dest: f.Dest}, p.at(v)
	if t.sampled > now || !p.unplaced(o) {
		return
	}
	switch r := v.Stored(f.Dest); {
	case r.Stop != route.Reached || int(f.Result.TTL) < len(r.Hops) || p.inOutage(o, r):
	case f.Result.TTL == route.MaxHops && f.Result.Unanswered > 1:
		traceFirst(now, o, &t.sampled, silenceShare/2)
	case spend.Allow(&t.reasked, now, silenceShare*float64(v.Budget())):
		// Its reply may have been lost, or have been due from a silent router of the detour.
		check := spend.CheckTask(f.Dest, toEnd, probe.Triage, nil)
		check.Ahead = true
		v.Urge(check)
	}
}

// traceFirst has a path traced before all other work, and reports whether a share of the budget had room for that.
func traceFirst(now route.Time, o scene.Path, spent *route.Time, share float64) bool {
	if o.V.IsBusy(o.Dest) || !spend.Allow(spent, now, share*float64(o.V.Budget())) {
		return false
	}
	t := spend.TraceTask(o.Dest, 0, probe.Triage) // a remap would work back through the silence, a hop at a time
	t.Spreads, t.Sifted, t.Ahead = true, true, true
	o.V.Urge(t)
	return true
}

// sightBreak tells the pool of the place at which a path falls silent, if a reroute has taken its change and no outage explains that.
func (p *Triage) sightBreak(now route.Time, c *looseChange) {
	z := c.Zones[len(c.Zones)-1]
	if c.Old.Stop != route.Reached || !c.SpellZone(z).Dark() || p.inOutage(c.Path, c.Old) {
		return
	}
	way := route.Route{Hops: slices.Concat(c.New.Hops[:z.NewAt], z.Old), Stop: route.Reached}
	cut := &looseChange{claimed: true, sight: true, due: now.Add(darkWait), Change: &scene.Change{
		Path: c.Path, Key: c.Key, Stored: c.Stored, Old: way, New: c.New, Zones: route.Diff(way, c.New), Imported: c.Imported, Decided: true,
	}}
	if len(cut.Zones) > 0 {
		p.news = append(p.news, cut)
	}
}

// inOutage reports whether a route has a site at which packets are known to be stopped. That one will see to its silence.
func (p *Triage) inOutage(o scene.Path, r route.Route) bool {
	dest, origin := p.Table.Addr(o.Dest), p.Atlas.Class(o.Dest).Origin
	return slices.ContainsFunc(r.Hops, func(hop route.Addr) bool {
		return slices.ContainsFunc(p.scene.SitesAt(hop), func(q *scene.Site) bool {
			return (q.Dark || q.Footprint().Cuts()) && q.Cell.Admits(o.V.Name, dest, origin)
		})
	})
}

// unplaced reports whether an event may have moved a path that it has not traced, so that none of its stored TTLs can be relied on.
func (p *Triage) unplaced(o scene.Path) bool {
	return o.V.Claimed(o.Dest) > o.V.LiveDetours(o.Dest) || p.books.Expected(o.V, o.Dest)
}

// showsHole reports whether such a path's silence would still be news of a hop.
func (p *Triage) showsHole(o scene.Path, r route.Route, hop route.Addr) bool {
	elsewhere := func(a *report.Account) bool {
		return a.Reports(o.Dest) && (a.Report().Cuts() || a.Report().TakesOff(hop))
	}
	return r.Stop == route.Reached && !p.inOutage(o, r) && !slices.ContainsFunc(p.books.AccountsAt(o.V), elsewhere)
}
