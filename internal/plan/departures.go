package plan

import (
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

const (
	// Histories are read historiesAtOnce between two pauses, and each counts as historyWork.
	historiesAtOnce = 256
	historyWork     = 200
)

// departures indexes paths by the hops that they were traced off. A path that has left a lead since the event
// began must still be in its ledger, however much later the hop becomes a lead.
type departures struct {
	byHop map[route.Addr][]departure
	// since is the earliest time at which an event, known or yet to come, can have begun.
	since, pruned route.Time
	// unread holds the paths that earlier leaders traced. Their histories are read once, a slice at a time.
	unread []unread
}

type unread struct {
	v     *vantage
	dests []routeset.Dest
}

type departure struct {
	path
	at route.Time
}

// whole reports whether all that earlier leaders saw has been read. Until then no new lead is fully accounted for.
func (ds *departures) whole() bool { return ds.pruned != 0 && len(ds.unread) == 0 }

// account keeps a traced path in the ledger of every event whose leads it crosses, or did.
// Even a trace that changes nothing may fill in a silent hop, or come late with a route that the path has left.
func (p *Planner) account(now route.Time, v *vantage, f *shard.Finding) {
	var buf [route.MaxHops]route.Addr
	stored, _ := v.Routes.Route(f.Dest, buf[:0])
	measured, _ := v.Routes.Times(f.Dest)
	for _, hop := range stored.Hops {
		p.mention(now, hop, departure{path{v, f.Dest}, routeset.MaxTime})
	}
	p.depart(now, departure{path{v, f.Dest}, measured}, f.Result.Trace.Route, stored)
	if f.Change != nil {
		p.depart(now, departure{path{v, f.Dest}, measured}, f.Change.Old, stored)
	}
}

func (p *Planner) depart(now route.Time, d departure, before, after route.Route) {
	for _, hop := range before.Hops {
		if hop.Answers() && !after.Crosses(hop) {
			p.departures.byHop[hop] = append(p.departures.byHop[hop], d)
			p.mention(now, hop, d)
		}
	}
}

func (p *Planner) mention(now route.Time, hop route.Addr, d departure) {
	for _, q := range p.inquiries.byLead[hop] {
		if !hop.Local() || slices.ContainsFunc(q.event.Leads, func(l event.Lead) bool { return l.Hop == hop && l.Only == d.v.Name }) {
			q.mention(now, d)
		}
	}
}

// mention has the ledger account for a path that was on a lead after the event began.
func (q *inquiry) mention(now route.Time, d departure) {
	if d.at >= q.event.Began && q.ledger().Account(d.v.VantagePoint).State(d.dest) == ledger.None {
		q.search(d.v).list(d.dest)
		q.wake = min(q.wake, now)
	}
}

// mentionDeparted does so for all the paths that have left a new lead.
func (q *inquiry) mentionDeparted(now route.Time, lead event.Lead) {
	departed := q.p.departures.byHop[lead.Hop]
	for _, d := range departed {
		if lead.Only == "" || lead.Only == d.v.Name {
			q.mention(now, d)
		}
	}
	q.p.work += 4 * uint64(len(departed))
}

// tendDepartures reads some more of what earlier leaders saw, and forgets what no event can need.
func (p *Planner) tendDepartures(now route.Time) {
	ds := &p.departures
	if first := ds.pruned == 0; first || now.Sub(ds.pruned) > memory {
		ds.pruned, ds.since = now, now.Add(-memory-event.Hindsight)
		for _, q := range p.inquiries.live {
			ds.since = min(ds.since, q.event.Began-1)
		}
		ds.prune()
		if first {
			ds.unread = p.tracedAfter(ds.since)
		}
	}
	if ds.whole() {
		return
	}
	for p.beginSlice(p.work + slice/2); !ds.whole() && !p.spent(); pop(&ds.unread) {
		if p.readDepartures(now, ds.unread[0], ds.since) != nil {
			return // the next call tries again
		}
	}
	if ds.whole() {
		for _, q := range p.inquiries.live {
			q.wake = min(q.wake, now)
		}
	}
}

func (p *Planner) readDepartures(now route.Time, u unread, since route.Time) error {
	defer p.pause()
	p.work += historyWork * uint64(len(u.dests))
	return p.state.Histories(u.v.VantagePoint, u.dests, func(d routeset.Dest, steps []shard.Step) {
		for _, s := range steps {
			if s.Previous != nil && s.Trace.At > since {
				p.depart(now, departure{path{u.v, d}, s.Trace.At}, s.Previous.Route, s.Trace.Route)
			}
		}
	})
}

func (ds *departures) prune() {
	for hop, list := range ds.byHop {
		ds.byHop[hop] = slices.DeleteFunc(list, func(d departure) bool { return d.at < ds.since })
	}
	maps.DeleteFunc(ds.byHop, func(_ route.Addr, list []departure) bool { return len(list) == 0 })
}

// tracedAfter returns the paths that have been traced since a time.
func (p *Planner) tracedAfter(since route.Time) (parts []unread) {
	for _, v := range p.vantages {
		if v.LastResult <= since {
			continue
		}
		dests := slices.DeleteFunc(v.Routes.MeasuredAfter(since), func(d routeset.Dest) bool {
			imported, _ := v.Routes.Imported(d)
			return imported
		})
		p.pause()
		for part := range slices.Chunk(dests, historiesAtOnce) {
			parts = append(parts, unread{v, part})
		}
	}
	return parts
}
