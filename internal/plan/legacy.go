package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// legacySlice is how many histories one call of Decide reads. Probers wait meanwhile.
const legacySlice = 256

// legacy is the changes that earlier leaders saw, which only the history has. A path that has left a lead
// must still be in that event's ledger. They are read once, a slice at a time, and indexed by the hops left.
type legacy struct {
	since  route.Time
	unread []unread
	left   map[route.Addr][]departure
}

type unread struct {
	v     *vantage
	dests []routeset.Dest
}

type departure struct {
	path
	at route.Time
}

// listLegacy finds the paths that were traced since any event, known or yet to come, can have begun.
func (p *Planner) listLegacy() {
	l := &p.legacy
	l.since, l.left = p.start.Add(-memory-event.Hindsight), map[route.Addr][]departure{}
	for _, q := range p.inquiries.live {
		l.since = min(l.since, q.event.Began-1)
	}
	for _, v := range p.vantages {
		if v.LastResult <= l.since {
			continue
		}
		dests := slices.DeleteFunc(v.Routes.MeasuredAfter(l.since), func(d routeset.Dest) bool {
			imported, _ := v.Routes.Imported(d)
			return imported
		})
		for part := range slices.Chunk(dests, legacySlice) {
			l.unread = append(l.unread, unread{v, part})
		}
	}
}

func (p *Planner) readLegacy(now route.Time) {
	l := &p.legacy
	if l.left == nil {
		p.listLegacy()
	}
	for read := 0; len(l.unread) > 0 && read < legacySlice; pop(&l.unread) {
		u := l.unread[0]
		read += len(u.dests)
		err := p.state.Histories(u.v.VantagePoint, u.dests, func(d routeset.Dest, steps []shard.Step) {
			for _, s := range steps {
				if s.Previous != nil && s.Trace.At > l.since && s.Trace.At <= p.start {
					p.inherit(now, departure{path{u.v, d}, s.Trace.At}, s.Previous.Route, s.Trace.Route)
				}
			}
		})
		if err != nil {
			return // the next call tries again
		}
	}
	if len(l.left) > 0 && now.Sub(p.start) > event.SettleAfter {
		l.left = map[route.Addr][]departure{}
	}
}

func (p *Planner) inherit(now route.Time, d departure, before, after route.Route) {
	for _, hop := range before.Hops {
		if !hop.Answers() || after.Crosses(hop) {
			continue
		}
		p.legacy.left[hop] = append(p.legacy.left[hop], d)
		for _, q := range p.inquiries.byLead[hop] {
			for _, lead := range q.event.Leads {
				if lead.Hop == hop {
					q.mention(now, lead, d)
				}
			}
		}
	}
}

// mention has the ledger account for a path that left a lead after the event began.
func (q *inquiry) mention(now route.Time, lead event.Lead, d departure) {
	if d.at >= q.event.Began && (lead.Only == "" || lead.Only == d.v.Name) {
		q.search(d.v).putAside(d.dest)
		q.touch(now)
	}
}
