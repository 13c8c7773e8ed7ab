package query

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
)

// oldestCatalog is how long a server serves routes as current without word from the catalog.
const oldestCatalog = 5 * time.Second

// freshness says which routes of a shard are current, with what the catalog knows and the shard does not yet.
// It is good while the shard is held.
type freshness struct {
	state *shard.State
	now   route.Time
	rules *catalog.Rules
	// A prober that was last heard at silentFrom, or before, may have become idle with no way to say so.
	silentFrom route.Time
	// adrift is set if this server or the shard's leader has lost touch with the catalog.
	adrift bool
	// unheeded are the events that have been revised since the shard's watermark.
	unheeded []*event.Event
}

func (r *read) freshness(s *shard.State) freshness {
	mark := s.Watermark()
	f := freshness{state: s, now: r.store.Judged(r.index), adrift: r.store.CatalogAge() > oldestCatalog || mark != nil && mark.Adrift}
	f.silentFrom = r.store.Now().Add(-probe.NoticeWithin)
	r.store.Catalog(func(c *catalog.State) { f.rules = c.Rules() })
	if mark != nil && !f.adrift {
		r.store.Catalog(func(c *catalog.State) { f.unheeded = c.Events().Since(mark.Events) })
		f.unheeded = slices.DeleteFunc(f.unheeded, func(e *event.Event) bool { return mark.Knows(e.Revised) })
	}
	return f
}

// stopped is the staleness for what a prober last reported, once the rules no longer stop it.
var stopped = map[watched.Reason]api.Staleness{
	watched.Paused: api.Staleness_STALENESS_JUST_RESUMED,
	watched.Blind:  api.Staleness_STALENESS_VANTAGE_POINT_UNHEARD,
	watched.Idle:   api.Staleness_STALENESS_VANTAGE_POINT_IDLE,
	watched.CutOff: api.Staleness_STALENESS_CUT_OFF,
}

// of returns why a path's route is not current, or zero if it is.
func (f freshness) of(vp *shard.VantagePoint, d routeset.Dest) api.Staleness {
	switch stale, side := vp.Staleness(d, f.now), vp.Stops.Side(f.state.Table().Addr(d)).Doing; {
	case stale != shard.NoRoute && vp.Heard <= f.silentFrom:
		return api.Staleness_STALENESS_VANTAGE_POINT_UNHEARD
	case stale != shard.Fresh:
		return staleness[stale]
	case f.rules.Pauses(vp.Name):
		return api.Staleness_STALENESS_PAUSED
	case f.rules.Excludes(f.state.Table().Addr(d)):
		return api.Staleness_STALENESS_EXCLUDED
	case vp.Stops.Begun() && vp.Stops.Doing != watched.Watching:
		return stopped[vp.Stops.Doing]
	case side != 0 && side != watched.Watching:
		return stopped[side]
	case f.state.Excluded().Contains(uint32(d)) || vp.JustResumed(d):
		return api.Staleness_STALENESS_JUST_RESUMED
	case f.adrift:
		return api.Staleness_STALENESS_OUT_OF_TOUCH
	case slices.ContainsFunc(f.unheeded, func(e *event.Event) bool { return f.concerns(e, vp, d) }):
		return api.Staleness_STALENESS_SUSPECTED
	}
	return api.Staleness_STALENESS_UNSPECIFIED
}

// presumed returns what random checks say of a path whose route is not current only for an undone event, or nil.
func (f freshness) presumed(vp *shard.VantagePoint, d routeset.Dest, stale api.Staleness) *api.Presumption {
	if stale != api.Staleness_STALENESS_SUSPECTED && stale != api.Staleness_STALENESS_DOUBTED || f.adrift {
		return nil
	}
	p, ok := vp.Presumed(d, f.now)
	if !ok || slices.ContainsFunc(f.unheeded, func(e *event.Event) bool { return f.concerns(e, vp, d) }) {
		return nil
	}
	return &api.Presumption{EventId: uint64(p.Event), Round: uint32(p.Round), Checked: uint32(p.Checked), NotBack: uint32(p.Missed), MostAway: float64(p.MostAway) / 1e6}
}

// concerns reports whether the shard might doubt a route once it has heeded an event:
// the round that reports the path is over, or the route crosses a lead that the shard has not followed.
func (f freshness) concerns(e *event.Event, vp *shard.VantagePoint, d routeset.Dest) bool {
	l, leads := f.state.Event(e.ID), e.Leads
	if l != nil && (l.Round < e.Round || !e.Status.Live()) && slices.Contains(vp.Reporting(d), e.ID) {
		return true
	}
	if l != nil && l.Round == e.Round {
		leads = leads[min(l.Leads, len(leads)):]
	}
	if measured, _ := vp.Routes.Times(d); len(leads) == 0 || e.Status == event.Undone || measured > e.Began {
		return false
	}
	var buf [route.MaxHops + 1]route.Addr
	stored, _ := vp.Routes.Route(d, buf[:0])
	return slices.ContainsFunc(leads, func(lead event.Lead) bool {
		return (lead.Only == "" || lead.Only == vp.Name) && stored.Crosses(lead.Hop)
	})
}
