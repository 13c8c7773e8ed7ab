package report

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// strandedPath is one that an earlier leader left stored on an event's detour, with the route that it had before.
type strandedPath struct {
	scene.Path
	from route.Route
}

// BeginRecall asks the shard for such paths. However long ago their events were undone, their return is no news.
func (p *Books) BeginRecall() {
	found := map[event.ID][]strandedPath{}
	for _, v := range p.scene.Vantages() {
		// Rows that cannot be read stop the server. Until then the other paths are worth having.
		_ = p.State.Displaced(v.VantagePoint, func(m shard.Displacement) {
			found[m.By] = append(found[m.By], strandedPath{scene.Path{V: v, Dest: m.Dest}, m.From})
		})
		p.Pause()
	}
	p.stranded = found
}

// HasStranded reports whether an event has left any.
func (p *Books) HasStranded(id event.ID) bool { return len(p.stranded[id]) > 0 }

// recall finds the paths that an earlier leader traced onto the event's detours.
func (a *Account) recall() {
	for d := range routeset.Dests(roaring.And(&a.shown, a.v.Routes.Overlay())) {
		a.recallPath(d)
	}
}

func (a *Account) recallPath(d routeset.Dest) {
	if measured, _ := a.v.Routes.Times(d); measured >= a.e.Began.Add(-term.EarlySign) && (a.e.Closed == 0 || measured <= a.e.Closed) {
		from, _ := a.Home(d)
		if len(from.Hops) == 0 || len(route.Diff(from, a.v.Stored(d))) > 0 {
			from = a.e.p.State.Before(a.e.Ledger(), a.v.VantagePoint, d)
		}
		// A trace from just before the round may have found the path still in place.
		if stayed := measured < a.e.Began && from.Equal(a.v.Stored(d)); !stayed && !a.e.Ledger().Spares(from, a.v.Stored(d)) {
			a.traced.Add(uint32(d))
			a.v.Moved(d, scene.Former{By: a.e.Footprint, From: from})
		}
	}
}

// recallStranded takes up the paths that are still stored on the detour of a round that ended under an earlier leader.
// If the link has failed again their routes are true, and nothing else would show that they are the new round's.
func (e *Report) recallStranded() {
	by, paths := e.Footprint, e.p.stranded[e.ID]
	if e.Status.Live() && len(e.Rounds) > 0 {
		by = e.p.scene.Past(scene.EarlierRound(e.Event, e.Round-1))
	}
	for _, s := range paths {
		// A tree that was rebuilt during the event has the detour, so the overlay does not show it.
		if a := e.Account(s.V); e.Status.Live() && a.IsShown(s.Dest) && !a.IsTraced(s.Dest) {
			a.recallPath(s.Dest)
		}
		stack := s.V.Formers(s.Dest)
		i := slices.IndexFunc(stack, func(was scene.Former) bool { return was.By.ID == e.ID })
		switch {
		case i >= 0 && stack[i].From.Equal(s.V.Stored(s.Dest)):
			s.V.Correct(s.Dest, i, s.from) // a ledger of format 1 does not have it
		case i < 0 && (by != e.Footprint || !e.Status.Live()):
			s.V.Moved(s.Dest, scene.Former{By: by, From: s.from})
		}
	}
}

// EndRecall puts the routes of each path in the order in which it left them. Live events were taken up first.
func (p *Books) EndRecall() {
	p.recallArchived()
	for _, e := range p.scene.Live() {
		p.reports[e].recallUnreported()
	}
	p.stranded = nil
	for _, v := range p.scene.Vantages() {
		v.SortFormers(func(a, b *scene.Footprint) int { return cmp.Compare(a.Began, b.Began) })
	}
}

// recallArchived takes up the stranded paths of the events that the catalog no longer tells of. The shard knows how they ended.
func (p *Books) recallArchived() {
	for id, paths := range p.stranded {
		l, _ := p.State.Summary(id, 0) // rows that cannot be read stop the server
		if l == nil || l.ClosedAs != event.Undone || p.scene.Find(id) != nil {
			continue
		}
		at := l.ClosedAt
		by := p.scene.Past(&event.Event{ID: id, Round: l.Round, Status: event.Undone, FirstSeen: at, Began: at, Opened: at, Closed: at})
		for _, s := range paths {
			stack := s.V.Formers(s.Dest)
			if !slices.ContainsFunc(stack, func(was scene.Former) bool { return was.By.ID == id }) {
				s.V.Moved(s.Dest, scene.Former{By: by, From: s.from})
			}
		}
	}
}

// recallUnreported proves the moves that release 0.1.0 had traced, and had yet to put in the event's ledger.
// Their stored routes are outside every site, so they would pass for paths that stayed.
func (e *Report) recallUnreported() {
	for _, a := range e.accounts {
		if e.Ledger() == nil {
			return
		}
		_ = e.p.State.Unreported1(e.Ledger(), a.v.VantagePoint, e.Began.Add(-term.EarlySign), func(m shard.Displacement) {
			left := func(q *scene.Site) bool {
				return q.Cell.Admits(a.v.Name, e.p.Table.Addr(m.Dest), e.p.Atlas.Class(m.Dest).Origin) && q.Cell.Left(m.From, a.v.Stored(m.Dest))
			}
			if m.By != e.ID && (e.p.scene.Find(m.By) != nil || !slices.ContainsFunc(e.Sites(), left)) {
				return
			}
			for i, was := range slices.Backward(a.v.Formers(m.Dest)) {
				if was.By.ID == e.ID {
					a.v.Forget(m.Dest, i)
				}
			}
			a.v.Moved(m.Dest, scene.Former{By: e.Footprint, From: m.From})
			a.traced.Add(uint32(m.Dest))
			a.Prove(m.Dest)
		})
		e.p.Pause()
	}
}
