package chaos

import (
	"context"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/event"
)

// held is a query.Store over one server's replicas. The reader has already waited for those that it needs.
type held struct {
	query.Still
	life *life
}

func (h held) Judged(index int) route.Time {
	return h.life.replicas[index+1].horizon.Now(h.life.mono(), h.Now())
}

func (h held) FirstShards() int { return h.life.sim.firstShards }

func (h held) CatalogAge() time.Duration { return h.life.mono() - h.life.catalogRead.Moment() }

// service returns the product's own code for answering clients.
func (l *life) service() *query.Service { return query.New(l.store()) }

func (l *life) store() held {
	now := l.clocks().Time
	h := held{query.Still{Cat: l.catalog(), Clock: func() route.Time { return now }}, l}
	for _, r := range l.replicas[1:] {
		h.States = append(h.States, r.shard())
	}
	return h
}

func answer[Req, Res any](method func(context.Context, *Req) (*Res, error), req *Req) *Res {
	res, err := method(context.Background(), req)
	check(err)
	return res
}

// queryEvents reads every event and its paths, at any server that holds all the shards.
func (p *product) queryEvents() {
	r := p.anyReplica(roster.Catalog)
	if r == nil || p.imported < len(p.vps) {
		return
	}
	p.readAll(r.life, func(time.Duration) {
		events := answer(r.service().ListEvents, &api.ListEventsRequest{}).GetEvents()
		for _, e := range events {
			p.count("events read")
			p.judgeCompleteness(r.life, e)
			p.judgeTally(r.life, e, len(r.pathsOf(e)))
		}
		// A client asks for the paths in a call of its own, which sees at least what the counts rested on.
		p.readAll(r.life, func(began time.Duration) {
			for _, e := range events {
				if r.catalog().Events().Get(event.ID(e.GetId())).Status != event.Merged {
					p.judgeEvent(r.life, began, e, r.pathsOf(e))
				}
			}
		})
	})
}

// readAll calls then once all of a server's groups are up to date, unless that takes too long.
func (p *product) readAll(l *life, then func(began time.Duration)) {
	began, waiting := p.now, len(l.replicas)
	for _, group := range l.replicas {
		group.read(func() {
			if waiting--; waiting == 0 && p.now-began <= staleAfter && l.hostsAll() {
				then(began)
			}
		})
	}
}

func (l *life) pathsOf(e *api.Event) []*api.Path {
	paths := answer(l.service().ListPaths, &api.ListPathsRequest{EventId: e.GetId(), Round: e.GetRound(), Routes: true})
	paths.Expand()
	return paths.GetPaths()
}

func (l *life) hostsAll() bool {
	for _, r := range l.replicas {
		if !l.node.Hosts(r.id) {
			return false
		}
	}
	return true
}

// judgeCompleteness checks that an event which shows as complete has given every path of its zone a state.
func (p *product) judgeCompleteness(l *life, shown *api.Event) {
	e := l.catalog().Events().Get(event.ID(shown.GetId()))
	// While its next round forms, an event shows as the closed one before.
	if shown.GetTally().GetShardsBehind() > 0 || shown.GetStatus() != api.EventStatus_EVENT_STATUS_OPEN {
		p.count("events read closed or incomplete")
		return
	}
	for _, vp := range p.vps {
		state := l.replicas[vp.group].shard()
		// The catalog's counts may be newer than this server's copy of the shard. What any copy has applied, the next read sees.
		committed := func(s *server) bool {
			if s.life == nil || s.life.replicas[vp.group].shard() == nil {
				return false
			}
			other := s.life.replicas[vp.group].shard()
			return other.Event(e.ID) != nil && other.Event(e.ID).Round == e.Round && unfollowed(other, other.VP(vp.name), e) == ""
		}
		if why := unfollowed(state, state.VP(vp.name), e); why != "" && !slices.ContainsFunc(p.servers, committed) {
			p.breach(Accounted, "%s showed event %d with every shard caught up, but from %s %s", l.name, e.ID, vp.name, why)
		}
	}
}

// judgeTally checks that an event's counts are those of its ledgers, once those have long stood still.
func (p *product) judgeTally(l *life, shown *api.Event, listed int) {
	e, reported := l.catalog().Events().Get(event.ID(shown.GetId())), 0
	for _, r := range l.replicas[1:] {
		if ledger := r.shard().Event(e.ID); ledger != nil && ledger.Round == int(shown.GetRound()) {
			reported += ledger.Counts.Reported()
		} else if listed > 0 {
			return
		}
	}
	r, now := p.truth.round(round{e.ID, int(shown.GetRound())}), [2]int{listed, reported}
	if r.counts != now || r.countsSince == 0 {
		r.counts, r.countsSince = now, p.now
	}
	given := [][2]int{{int(shown.GetTally().GetTotal()), int(shown.GetTally().GetReported())}}
	// A watch goes by the pushed counts while they are recent.
	if t := e.Total; t != nil && t.Round == int(shown.GetRound()) && l.clocks().Time.Sub(l.catalog().CountedAt()) <= 2*time.Second {
		p.count("events read with pushed counts")
		given = append(given, [2]int{t.Sum.Counts.Total(), t.Sum.Counts.Reported()})
	}
	if p.now-r.countsSince > staleAfter && slices.ContainsFunc(given, func(counts [2]int) bool { return counts != now }) {
		p.breach(Fresh, "%s has for event %d the counts %v, and its ledgers have had %v since %v", l.name, e.ID, given, now, r.countsSince)
	}
}
