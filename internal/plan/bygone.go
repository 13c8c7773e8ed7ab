package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// recallArchived takes up the stranded paths of the events that the catalog no longer tells of. The shard knows how they ended.
func (p *Planner) recallArchived() {
	for id, paths := range p.stranded {
		l, _ := p.state.Summary(id, 0) // rows that cannot be read stop the server
		if l == nil || l.ClosedAs != event.Undone || p.dossier(id) != nil {
			continue
		}
		at := l.ClosedAt
		by := &dossier{p: p, over: true, Event: &event.Event{ID: id, Round: l.Round, Status: event.Undone, FirstSeen: at, Began: at, Opened: at, Closed: at}}
		for _, s := range paths {
			stack := s.v.detours[s.dest]
			if !slices.ContainsFunc(stack, func(was former) bool { return was.by.ID == id || was.by.Status.Live() }) {
				s.v.detours[s.dest] = append(stack, former{by: by, from: s.from})
			}
		}
	}
}

// recallUnreported proves the moves that release 0.1.0 had traced, and had yet to put in the event's ledger.
// Their stored routes are outside every site, so they would pass for paths that stayed.
func (e *dossier) recallUnreported() {
	for _, a := range e.accounts {
		if e.ledger() == nil {
			return
		}
		_ = e.p.state.Unreported1(e.ledger(), a.v.VantagePoint, e.Began.Add(-earlySign), func(m shard.Displacement) {
			left := func(q *inquiry) bool {
				return q.Cell.Admits(a.v.Name, e.p.table.Addr(m.Dest), e.p.atlas.Class(m.Dest).Origin) && q.Cell.Left(m.From, a.v.stored(m.Dest))
			}
			if m.By != e.ID && (e.p.dossier(m.By) != nil || !slices.ContainsFunc(e.inquiries, left)) {
				return
			}
			stack := slices.DeleteFunc(a.v.detours[m.Dest], func(was former) bool { return was.by.ID == e.ID })
			a.v.detours[m.Dest] = append(stack, former{by: e, from: m.From})
			a.traced.Add(uint32(m.Dest))
			a.prove(m.Dest)
		})
		e.p.pause()
	}
}
