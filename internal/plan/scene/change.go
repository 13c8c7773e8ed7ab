package scene

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Change is a trace that found a path on another route.
type Change struct {
	Path
	// Stored names it in the shard. Key is the same, but has the time of a later trace if it was renewed.
	Key, Stored shard.ChangeKey
	Old, New    route.Route
	// Zones are those that no balancer explains.
	Zones []route.Zone
	Marks []cause.Mark
	// Imported says that the old route was not our own measurement, and stale that it was probably wrong all along.
	Imported, Stale bool
	// Plain says that the path was on no event's detour, or is taken to have come home from it.
	Plain bool
	// Confirmed says that it has been seen to last.
	Confirmed bool
	// Decided says that it has its fate, and taken that an event has it.
	Decided, Taken bool
}

// MarksIn returns what a change did in some zones.
func (c *Change) MarksIn(zones []route.Zone) (marks []cause.Mark) {
	for _, z := range zones {
		marks = append(marks, c.SpellZone(z).Marks(c.V.p.Atlas.AS)...)
	}
	return marks
}

// Spell describes a change for the pool, by its first zone.
func (c *Change) Spell() *cause.Change { return c.SpellZone(c.Zones[0]) }

// SpellZone describes it by any zone.
func (c *Change) SpellZone(z route.Zone) *cause.Change {
	return &cause.Change{
		Sighting: event.Sighting{VP: c.V.Name, Dest: c.V.p.Table.Addr(c.Dest), At: c.Key.At, Old: c.Old, New: c.New},
		Zone:     z,
	}
}

// Decide gives a change its fate, unless it has one.
func (c *Change) Decide(kind shard.FateKind, id event.ID) {
	if !c.Decided {
		c.Decided = true
		c.V.p.Decisions.Fates = append(c.V.p.Decisions.Fates, shard.Fate{Change: c.Stored, Kind: kind, Event: id})
	}
}

// Stands reports whether the path is still stored where the change took it.
func (c *Change) Stands() bool {
	stored := c.V.Stored(c.Dest)
	return len(route.Diff(c.New, stored)) == 0 || SameCut(c.New, stored)
}

// Balanced reports whether a change is only the choice of a balancer, which may have been learnt since.
func (c *Change) Balanced() bool {
	return !slices.ContainsFunc(c.Zones, func(z route.Zone) bool { return !c.V.Forks().Opens(z) || !c.V.p.evidence.Diamond(z) })
}

// MayBeFork reports whether a zone has the shape of a balancer's two ways, which may end at the destination.
func (c *Change) MayBeFork(z route.Zone) bool {
	return !c.New.Stop.Broken() && (c.V.p.evidence.Diamond(z) || !z.Join.Answers() && max(len(z.Old), len(z.New)) <= evidence.LegSpan)
}

// LooksStale reports whether like routes never went the way that a zone's old side did.
func (c *Change) LooksStale(z route.Zone) bool {
	left, joined := z.Left(), z.Joined()
	// The vote takes ten times as long.
	return c.Imported && (len(left) > 0 && len(joined) > 0 && c.V.Excused(c.Dest, c.Old, left[0], joined[0]) || c.V.p.evidence.ZoneVotes(c.Dest, z).Stale())
}

// Uncorroborated reports whether nothing but a path's own import says that it ever went a zone's old way. Imports go
// stale one by one, while an event moves like paths together. Such a change may be an event's, but cannot vouch for one.
func (c *Change) Uncorroborated(z route.Zone) bool {
	return c.Imported && !c.New.Stop.Broken() && c.V.Unattested(c.Dest, z)
}

// SameCut reports whether two routes differ only in that one lacks the other's refusal, or has it a hop sooner from the same router.
func SameCut(a, b route.Route) bool {
	return a.Stop == route.Unreachable && refusedOnce(a).Equal(refusedOnce(b)) || route.LacksRefusal(a, b) || route.LacksRefusal(b, a)
}

// HadGoneRound reports whether a change starts from a detour by which its path got past an outage.
func (c *Change) HadGoneRound(e *Footprint) bool {
	return !c.Old.Stop.Broken() && slices.ContainsFunc(c.V.Formers(c.Dest), func(was Former) bool {
		return was.By == e && was.Left < c.Key.At && len(route.Diff(was.From, c.Old)) > 0
	})
}

// A move onto a link that an event has emptied, or off its detour, looks like a return. But only a path that the event had moved can return.

// Steady returns since when a change's path had been on its old route, by no event's doing.
// One that has come and gone since does not count: a path that is home from it has nothing more to return from.
func (c *Change) Steady() cause.Steady {
	if !c.Plain {
		return 0
	}
	since := c.V.p.State.SteadySince(c.V.VantagePoint, c.Stored)
	for _, e := range c.V.p.ended {
		if before := e.FirstSeen.Add(-term.EarlySign - time.Millisecond); e.wide && e.Opened != 0 && (since == 0 || since > before) && c.hadOldRoute(before) {
			since = before
		}
	}
	return cause.Steady(since)
}

// hadOldRoute reports whether the path was stored on the route that it has left at an earlier time too.
func (c *Change) hadOldRoute(at route.Time) (had bool) {
	// Rows that cannot be read stop the server.
	_ = c.V.p.State.RoutesAt(c.V.VantagePoint, []routeset.Dest{c.Dest}, at, func(_ routeset.Dest, t route.Trace) {
		had = !t.Route.Stop.Broken() && len(route.Diff(t.Route, c.Old)) == 0
	})
	return had
}

// refusedOnce drops a refusal by the router before it. That router is named twice if it still forwarded when its own hop was asked.
func refusedOnce(r route.Route) route.Route {
	if n := len(r.Hops); r.Stop == route.Unreachable && n > 1 && r.Hops[n-1] == r.Hops[n-2] {
		r.Hops = r.Hops[:n-1]
	}
	return r
}
