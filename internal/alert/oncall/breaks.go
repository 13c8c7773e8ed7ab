package oncall

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/fault"
	"changewatch.dev/changewatch/internal/alert/outage"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
)

// A path that is cut off is judged by where it breaks. An event speaks for it only if the event's fault may be there.

// cutOf judges a path by its own traces.
func (r *ruling) cutOf(p cutoff.Path) outage.Cut {
	b := fault.OfSpell(r.notes.Territory, p)
	e, verdict := r.eventOf(p.Event), fault.Perhaps
	if e != nil {
		b = r.placeOf(e).Refine(b)
	}
	b = r.onUsualWay(b)
	c := r.named(p, b)
	for e != nil {
		var since route.Time
		if verdict, since = r.placeOf(e).Judge(b, p.From); verdict != fault.Elsewhere && (verdict != fault.Beside || !r.quiet(e)) {
			break
		}
		if c.Earlier == 0 {
			c.ApartFrom = c.Event
		}
		c.Event, c.Earlier, c.Since, e = c.Earlier, 0, max(c.Since, since), r.eventOf(c.Earlier)
	}
	e = r.events[c.Event]
	if e.GetClosedAt() != nil && p.From > wire.Time(e.GetClosedAt()) { // only its place can tell whether the event has left it so
		c.Event, c.Earlier, e = 0, c.Event, nil
	}
	if c.Began, c.Closed = wire.Time(e.GetBeganAt()), wire.Time(e.GetClosedAt()); e != nil {
		c.Quiet = r.quietIn(e, verdict, c, b) || p.From < r.from && e.GetClosedAt() != nil
		c.Blamed = r.blamed(e.GetCause(), c)
		c.Ripe = r.cfg.Ripe(e, r.now.Std()) && p.Traced > wire.Time(e.GetClosedAt())
	} else {
		c.Quiet = !b.Concerns(r.rule) || r.allowed(c, b.Places, r.now) || c.From < r.from
		c.Ripe = r.now.Sub(p.From) >= r.cfg.Waits()+eventAwaited
	}
	if c.Quiet && c.Closed == 0 && c.From >= r.from && r.refuted(e, c, b) {
		c.Quiet = !b.Concerns(r.rule)
	}
	if c.Ripe && r.confirmed(c) {
		c.Sure = float64(p.Paths)
	}
	return c
}

// onUsualWay asks the largest of the latest events whether a break that seems astray is at a usual router, by another of its ports.
func (l *looking) onUsualWay(b fault.Break) fault.Break {
	const most = 4
	if !b.Astray() {
		return b
	}
	events, _ := remember(l, question{topic: latestEvents}, youngEvery, func() ([]*api.Event, error) { // without them it stays astray
		all, err := l.AllEvents(l.ctx, &api.ListEventsRequest{Since: wire.Stamp(l.now.Add(-event.SettleAfter)), NoBackground: true})
		slices.SortStableFunc(all, func(a, b *api.Event) int { return cmp.Compare(b.GetTally().GetReported(), a.GetTally().GetReported()) })
		return all[:min(len(all), most)], err
	})
	for _, e := range events {
		if known := l.placeOf(e).Refine(b); !known.Astray() {
			return known
		}
	}
	return b
}

// eventOf also reads an event that is too old or small to matter to the rule, since it may be told of for a path that it reports.
func (r *ruling) eventOf(id uint64) *api.Event {
	if e := r.events[id]; e != nil || id == 0 {
		return e
	} else if r.further[id] = true; len(r.further) > mostTolls {
		delete(r.further, id)
		return nil
	}
	e, _ := r.event(id, describeEvery) // the path then stays with it
	return e
}

// event reads one for all rules.
func (l *looking) event(id uint64, life time.Duration) (*api.Event, error) {
	return remember(l, question{topic: wholeEvent, event: id, told: life.String()}, life, func() (*api.Event, error) {
		res, err := l.Host.GetEvent(l.ctx, &api.GetEventRequest{Id: id})
		return res.GetEvent(), err
	})
}

// named gives a break the names by which alerts know it again.
func (r *ruling) named(p cutoff.Path, b fault.Break) outage.Cut {
	inv := r.notes.Inventory
	name := func(hop route.Addr) string {
		switch {
		case !hop.Answers():
			return ""
		case hop.Local() && !inv.Listed(hop):
			return fmt.Sprint(hop, " at ", p.VP)
		}
		return hop.String()
	}
	c := outage.Cut{Path: p, At: name(p.After), Next: name(p.Beside), Each: p.Weight / float64(p.Paths), Unrouted: b.Unrouted(), Toward: b.Toward()}
	c.Router = cmp.Or(strings.ToLower(inv.Ports[p.After].Router), c.At, fmt.Sprint("the start at ", p.VP))
	ahead := b.Ahead()
	if c.Routes = p.Dest.String(); p.Origin != 0 {
		c.Routes = fmt.Sprint("AS", uint32(p.Origin))
	} else if len(ahead) > 0 {
		c.Routes = name(ahead[len(ahead)-1])
	}
	switch {
	case c.At == "", p.Refused && (c.Unrouted || p.Short.Stop != route.Unreachable):
	case len(ahead) == 0, b.Astray():
		c.Link = "past " + c.Router
	default:
		c.Link = name(ahead[0])
	}
	return c
}

// blamed names where an event has a path's routes lost: at the way into their network, or else at its cause's last end.
func (r *ruling) blamed(cause *api.Cause, c outage.Cut) string {
	if ends := cause.GetEnds(); c.Origin != 0 && r.notes.FaultIn(alert.Area{ASNs: []uint32{uint32(c.Origin)}}, cause) {
		return c.Routes
	} else if len(ends) > 0 {
		return "at " + ends[len(ends)-1].GetAddress()
	}
	return ""
}

// placeOf reads a few of an event's paths. Small events go by their causes alone once there are many.
func (l *looking) placeOf(e *api.Event) *fault.Place {
	l.mu.Lock()
	place, known := l.places[e.GetId()], len(l.places)
	if l.mu.Unlock(); place != nil {
		return place
	}
	var paths []*api.Path
	if known < mostTolls || e.GetTally().GetReported() >= fault.SampleSize {
		life := lifeOf(e)
		if l.now.Sub(wire.Time(e.GetOpenedAt())) < l.cfg.Waits()+eventAwaited {
			life = youngEvery
		}
		// Without them no path is taken from the event, nor excused by it, unless the cause shows that.
		paths, _ = remember(l, about(e, pathsOfPlace, ""), life, func() ([]*api.Path, error) { return l.SomeOf(l.ctx, e.GetId(), e.GetRound()) })
	}
	place = fault.PlaceOf(l.Annotator().Territory, e, paths)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.places[e.GetId()] = cmp.Or(l.places[e.GetId()], place) // all rules go by the same
	return l.places[e.GetId()]
}

// quiet reports whether an event's own fault is no news to the rule.
func (r *ruling) quiet(e *api.Event) bool {
	return !r.notes.Concerns(r.rule, e.GetCause()) || r.excused(e)
}

// quietIn is quiet for one of its paths. Where that may have another fault, its own break must be no news either.
func (r *ruling) quietIn(e *api.Event, verdict fault.Verdict, c outage.Cut, b fault.Break) bool {
	concerns := r.notes.Concerns(r.rule, e.GetCause())
	switch ended := min(cmp.Or(c.Closed, r.now), r.now); {
	case b.Barred():
		return !b.Concerns(r.rule) || r.allowed(c, b.Places, ended)
	case verdict == fault.Here, len(c.Way.Hops) == 0, e.GetCause() != nil && !r.placeOf(e).Shows(c.Dest):
		return !concerns || r.excused(e) || r.allowed(c, b.Entry, ended) || !e.GetCause().GetSure() && r.allowed(c, b.LastLink, ended)
	default:
		return !concerns && !b.Concerns(r.rule) || r.explained(e, c, b, ended)
	}
}

func (r *ruling) excused(e *api.Event) bool {
	sight, t := r.sights[e.GetId()], r.tolls[e.GetId()]
	return r.state.ExcusesOutage(cmp.Or(sight, &alert.Sight{Event: e}), r.now) && (t == nil || !t.onDetour)
}

// allowed reports whether a window allowed an outage at some places from a cut's start until some time.
func (r *ruling) allowed(c outage.Cut, places func() []alert.Place, until route.Time) bool {
	if !slices.ContainsFunc(r.state.Windows, func(w *alert.Window) bool { return w.AllowsOutages(until) }) {
		return false
	}
	site := alert.Site{Places: places(), VantagePoints: []string{string(c.VP)}, Scopes: r.scopes(r.notes.Inventory)}
	return r.state.ExcusesCut(site, c.From, until)
}
