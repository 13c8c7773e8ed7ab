// Package scene holds what the planner has seen events do: each round's sites, and the hops that its paths have left
// and joined. It answers what a route or a change has to do with an event. It sends no probe and reports no path.
package scene

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/audit"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Scene holds the vantage points, and the footprints of the events that are live or have lately been undone.
type Scene struct {
	*term.Term
	spend    *spend.Spender
	evidence *evidence.Reader

	vantages []*Vantage
	live     []*Footprint // by ID
	ended    []*Footprint
	// byID and atHop hold the sites of the live ones.
	byID  map[cause.SiteID]*Site
	atHop map[route.Addr][]*Site
	// lastResult is the time of the last before the term, and counted when lost time last was.
	lastResult, counted route.Time
}

// New returns one with no vantage point yet.
func New(t *term.Term, s *spend.Spender, e *evidence.Reader) *Scene {
	p := &Scene{Term: t, spend: s, evidence: e, byID: map[cause.SiteID]*Site{}, atHop: map[route.Addr][]*Site{}}
	for _, vp := range t.State.VPs() {
		p.lastResult = max(p.lastResult, vp.LastResult)
	}
	return p
}

// Find returns a live event's footprint, or nil.
func (p *Scene) Find(id event.ID) *Footprint {
	if i, ok := p.index(id); ok {
		return p.live[i]
	}
	return nil
}

func (p *Scene) index(id event.ID) (int, bool) {
	return slices.BinarySearchFunc(p.live, id, func(e *Footprint, id event.ID) int { return cmp.Compare(e.ID, id) })
}

// SitesAt returns the live sites at a hop. The result is read-only.
func (p *Scene) SitesAt(hop route.Addr) []*Site { return p.atHop[hop] }

// Open begins the footprint of a round, which has no site until it is updated.
func (p *Scene) Open(round *event.Event) *Footprint {
	e := &Footprint{
		Event: round, p: p,
		left: map[route.Addr]int{}, joined: map[route.Addr]int{}, kept: map[route.Addr]int{}, origins: map[atlas.Origin]bool{}, barriers: map[cause.Barrier]int{},
	}
	i, _ := p.index(round.ID)
	p.live = slices.Insert(p.live, i, e)
	return e
}

// Past returns a footprint for a round that ended before the term. Nothing else is known of it.
func (p *Scene) Past(round *event.Event) *Footprint {
	return &Footprint{Event: round, p: p, over: true}
}

// Retire ends a round, and frees all that it held but for its lessons and the cells of its sites.
func (p *Scene) Retire(e *Footprint) {
	e.over, e.movedDests, e.seenMoved, e.scope = true, nil, nil, audit.Scope{}
	p.live = slices.DeleteFunc(p.live, func(o *Footprint) bool { return o == e })
	for i, q := range e.sites {
		delete(p.byID, q.ID)
		if p.atHop[q.Cell.Hop] = slices.DeleteFunc(p.atHop[q.Cell.Hop], func(o *Site) bool { return o == q }); len(p.atHop[q.Cell.Hop]) == 0 {
			delete(p.atHop, q.Cell.Hop)
		}
		e.sites[i] = &Site{Site: q.Site, e: e}
	}
}

// Shelve keeps a retired round in mind if it was undone. Otherwise its detours are their paths' routes from now on.
func (p *Scene) Shelve(now route.Time, e *Footprint, undone bool) {
	if e.stirred = now; undone {
		p.ended = append(p.ended, e)
		return
	}
	for _, v := range p.vantages {
		v.ForgetDetours(func(_ routeset.Dest, was Former) bool { return was.By == e })
	}
}

// Afoot reports whether a wide event, live or just ended, has moved paths off any of a zone's hops or onto them.
// Replies then change for reasons that have nothing to do with balancers.
func (p *Scene) Afoot(z route.Zone) bool {
	return slices.ContainsFunc(slices.Concat(p.live, p.ended), func(e *Footprint) bool {
		return e.wide && slices.ContainsFunc(slices.Concat(z.Old, z.New), func(h route.Addr) bool { return 4*max(e.left[h], e.joined[h]) > e.lessons+4 })
	})
}

// StillFailed reports whether a zone leaves a link that another event, which is not ending, has emptied.
// A path whose detour had hidden that failure from it meets it on the way back, and is that event's from then on.
func (p *Scene) StillFailed(now route.Time, z route.Zone, ending *Footprint) bool {
	return slices.ContainsFunc(z.Left(), func(hop route.Addr) bool {
		return slices.ContainsFunc(p.SitesAt(hop), func(q *Site) bool {
			return q.e != ending && q.e.Opened != 0 && !q.e.Ebbing(now) && q.Cell.Wide() && !q.Cell.Past && q.Empty()
		})
	})
}

// CountLostTime keeps sites from growing old while the shard measures nothing.
func (p *Scene) CountLostTime(now route.Time) {
	if !slices.ContainsFunc(p.vantages, func(v *Vantage) bool { return now.Sub(v.LastResult) <= term.LeastGap }) {
		for _, q := range p.byID {
			q.lost += now.Sub(max(p.counted, p.Start))
		}
	}
	p.counted = now
}

// Ended returns the rounds that have lately been undone, oldest first.
func (p *Scene) Ended() []*Footprint { return p.ended }

// Live returns the rounds in progress, by ID.
func (p *Scene) Live() []*Footprint { return p.live }

// Vantages returns them by their index.
func (p *Scene) Vantages() []*Vantage { return p.vantages }

// SetHomeless takes in the pool's word on which rounds may be repairs. A new pool takes a moment to find them again, so none is unset.
func (p *Scene) SetHomeless(ids []event.ID) {
	for _, id := range ids {
		if e := p.Find(id); e != nil {
			e.homeless = true
		}
	}
}

// Homeless reports whether the routes from before the round may be a failure's detours. No change is then a return from it.
func (e *Footprint) Homeless() bool { return e.homeless }
