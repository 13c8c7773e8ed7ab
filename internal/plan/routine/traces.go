package routine

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Shape fits an order to what is known of its path. If it returns false, a trace would mislead, and the order is a check instead.
func (v *Beat) Shape(now route.Time, t spend.Task, o *probe.Order) bool {
	p := v.p
	if p.futile(now, v, t) {
		*o = probe.Order{Purpose: t.Purpose, Dest: o.Dest, TTLs: spend.TTLs{route.MaxHops, route.MaxHops, route.MaxHops}}
		return false
	}
	if home, ok := p.usualEnd(now, v, t); ok {
		if t.Purpose == probe.Discover { // which would take no notice of the route
			o.Purpose = probe.Routes
		}
		o.Kind, o.TTLs, o.Known, o.Afresh = probe.Trace, spend.TTLs{}, &home, v.Question(t.Dest).Fleeting|t.Afresh
		// The store sets a trace aside if it takes hops on trust where it departs from the stored route.
		for _, z := range route.Diff(v.Stored(t.Dest), home) {
			o.Afresh.Add(max(z.NewAt, 1))
		}
	} else if t.Kind != probe.Check {
		r, known := v.Routes.Route(t.Dest, nil)
		if o.Known = &r; !known {
			o.Kind, o.Known = probe.Trace, nil
		}
		for i, hop := range r.Hops {
			if t.Purpose != probe.Request && p.spend.Pacer.Rations(p.Router(hop)) {
				o.Spare.Add(i + 1)
			}
		}
		if o.Afresh = v.Question(t.Dest).Fleeting | t.Afresh; r.Stop == route.Unreachable && v.EverCut().Contains(uint32(t.Dest)) {
			o.Afresh.Add(len(r.Hops)) // spared, its refusal would never be missed
		}
		v.askDetours(o, t.Dest, r)
		o.Spare &^= o.Afresh
	}
	if v.askWhole(now, o, t.Dest); t.Purpose == probe.Watch {
		v.shapeListed(now, o)
	}
	return true
}

// futile reports whether a trace would find an event's path as it always was, whether or not it is being refused.
// That would pass for its having stayed, or come back.
func (p *Routine) futile(now route.Time, v *Beat, t spend.Task) bool {
	d := t.Dest
	if t.Kind == probe.Check || v.TakeRefusal(d) || !p.evidence.SeesRations() && v.Claimed(d) == 0 || t.Purpose == probe.Request {
		return false
	}
	for _, a := range p.books.AccountsAt(v.Vantage) {
		// The ration may not be known, as to a new leader.
		if x := &a.Report().Example; x.Old.Stop == route.Gap && x.New.Stop == route.Unreachable && now.Sub(a.Report().Began) > 2*evidence.LeastQuiet &&
			a.Reports(d) && len(v.Formers(d)) == 0 && v.Stored(d).Stop == route.Gap && v.Stored(d).Last() == x.Old.Last() && x.New.Crosses(x.Old.Last()) {
			return v.MayStillRefuse(now, x.New.Last())
		}
	}
	return v.MayBeRefused(now, d) && len(v.Formers(d)) == 0 && slices.ContainsFunc(p.books.AccountsAt(v.Vantage), func(a *report.Account) bool { return a.Report().Cuts() && a.Covers(d) })
}

// usualEnd returns the route to trace a broken path against, if that is not its stored one. Against a route with a gap, silence is no outage.
func (p *Routine) usualEnd(now route.Time, v *Beat, t spend.Task) (route.Route, bool) {
	if t.Kind == probe.Check {
		return route.Route{}, false
	}
	d := t.Dest
	if gap, use, refused := v.EndBeyondGap(now, d); refused {
		return gap, use
	}
	if was, ok := p.beforeRemoval(v, d); ok {
		return was, true
	}
	return v.Uncut(d)
}

// beforeRemoval returns the usual route of a path that was removed and added again during its outage.
// A first trace cannot tell a black hole from a destination that never answers.
func (p *Routine) beforeRemoval(v *Beat, d routeset.Dest) (route.Route, bool) {
	if !v.Routes.Unrouted().Contains(uint32(d)) {
		return route.Route{}, false
	}
	for _, id := range v.Reporting(d) {
		if e := p.scene.Find(id); e != nil && e.Cuts() {
			was := p.State.Before(p.State.Event(id), v.VantagePoint, d)
			return was, len(was.Hops) > 0 && !was.Stop.Broken()
		}
	}
	return route.Route{}, false
}

// askDetours has a trace ask the hops that events have put on a stored route, r. They may be gone at any moment,
// and a trace that carried them would join them to whatever it found new.
func (v *Beat) askDetours(o *probe.Order, d routeset.Dest, r route.Route) {
	for _, was := range v.Formers(d) {
		for _, z := range route.Diff(was.From, r) {
			first, last := z.NewAt+1, min(z.NewAt+max(len(z.New), 1), route.MaxHops)
			if start := int(o.TTLs[0]); o.Kind == probe.Remap && (start < first-1 || start > last+1) {
				o.Kind, o.TTLs = probe.Trace, spend.TTLs{}
			}
			for ttl := first; ttl <= last; ttl++ {
				o.Afresh.Add(ttl)
			}
		}
	}
}

// askWhole has a trace of an event's path ask every hop, if it is to leave the route current. Any that it carried over would be in question.
func (v *Beat) askWhole(now route.Time, o *probe.Order, d routeset.Dest) {
	if o.Kind == probe.Check || v.Claimed(d) == 0 {
		return
	}
	if v.awaitsSecondTrace(now, d) || (o.Kind == probe.Trace || v.Routes.Ending(d).Stop().Broken()) && v.Staleness(d, now) == shard.Fresh {
		o.Kind, o.TTLs = probe.Trace, spend.TTLs{}
		o.Afresh.Add(1)
	}
}
