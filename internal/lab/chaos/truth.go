package chaos

import (
	"fmt"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// truth is what it takes to compare answers with the true routes. Its times are the simulation's, which no fault moves.
type truth struct {
	// flipped is when the core link last failed or came back.
	flipped time.Duration
	// begun holds the orders that began since the network last changed, and seen the replies to those.
	begun map[order]bool
	seen  map[path][]sighting

	rounds map[round]*roundRecord
	// version is that of the events noted so far.
	version uint64
}

type path struct {
	vp   route.VP
	dest route.Addr
}

type order struct {
	vp route.VP
	id probe.OrderID
}

type round struct {
	id     event.ID
	number int
}

// sighting is a reply that the cluster has acknowledged.
type sighting struct {
	ttl     int
	hop     route.Addr
	ackedAt time.Duration
}

type roundRecord struct {
	// event is the round's latest snapshot, and closedAt when its end was committed.
	event    *event.Event
	closedAt time.Duration
	// reported is when a shard first reported each path.
	reported map[path]time.Duration
	// changed is when a reader first saw each path as changed, and frozen what one saw once the round had closed everywhere.
	changed map[path]time.Duration
	frozen  map[path]string
	// counts are the paths listed and reported, which readers have found the same since countsSince.
	counts      [2]int
	countsSince time.Duration
	// byShard has those of each shard's latest entry, since they can change and change back between two reads.
	byShard map[roster.Group][2]int
}

func newTruth() truth {
	return truth{begun: map[order]bool{}, seen: map[path][]sighting{}, rounds: map[round]*roundRecord{}}
}

func (t *truth) round(r round) *roundRecord {
	if t.rounds[r] == nil {
		t.rounds[r] = &roundRecord{reported: map[path]time.Duration{}, changed: map[path]time.Duration{}, byShard: map[roster.Group][2]int{}}
	}
	return t.rounds[r]
}

// shift forgets the replies from before a change of the network.
func (t *truth) shift() {
	clear(t.begun)
	clear(t.seen)
}

func (p *product) noteResult(vp route.VP, r probe.Result) {
	if to := (path{vp, r.Dest}); r.Trace == nil && r.Hop.Answers() && p.truth.begun[order{vp, r.Order}] {
		p.truth.seen[to] = append(p.truth.seen[to], sighting{int(r.TTL), r.Hop, p.now})
	}
}

func (p *product) noteReports(state *shard.State) {
	for _, vp := range state.VPs() {
		for d := range destinations {
			for _, id := range vp.Reporting(destOf(state, d)) {
				reported := p.truth.round(round{id, state.Event(id).Round}).reported
				if to := (path{vp.Name, destination(d)}); reported[to] == 0 {
					reported[to] = p.now
				}
			}
		}
	}
}

func (p *product) noteCounts(group roster.Group, state *shard.State) {
	for _, l := range state.Events() {
		r, now := p.truth.round(round{l.ID, l.Round}), [2]int{l.Counts.Total(), l.Counts.Reported()}
		if r.byShard[group] != now {
			r.byShard[group], r.countsSince = now, p.now
		}
	}
}

func (p *product) noteEvents(cat *catalog.State) {
	for _, e := range cat.Events().Since(p.truth.version) {
		r := p.truth.round(round{e.ID, e.Round})
		if r.event == nil || r.event.Status != e.Status {
			p.say("event %d is %v in round %d", e.ID, e.Status, e.Round)
		}
		if r.event = e; e.Status.Live() || r.closedAt != 0 {
			continue
		}
		r.closedAt = p.now
		// A shard that was cut off may bring old word that the paths were back, so the link must have been down for longer.
		if p.count("rounds closed"); e.Status == event.Undone && e.Opened != 0 && p.lasts(r) && p.now-p.truth.flipped > staleAfter {
			p.breach(FalseUndone, "event %d was closed as undone, and the link has been as it says since %v", e.ID, p.truth.flipped)
		}
	}
	p.truth.version = cat.Events().Version()
}

// ofFailure reports whether the link is down, and a round has been reporting the paths that this moved.
func (p *product) ofFailure(r *roundRecord) bool { return p.world.linkDown && p.ofLastFlip(r) }

// lasts reports whether the link is still as a round says. If the round is about its return, the next failure truly undoes that.
func (p *product) lasts(r *roundRecord) bool {
	return p.world.linkDown != isReturn(r.event) && p.ofLastFlip(r)
}

// ofLastFlip reports whether most of a round's paths lie behind the link, and were reported since it last failed or came back.
func (p *product) ofLastFlip(r *roundRecord) bool {
	moved := 0
	for to, at := range r.reported {
		if numberOf(to.dest) < crossing && at > p.truth.flipped {
			moved++
		}
	}
	return 2*moved > len(r.reported)
}

// judgeCurrent looks for a reason that the product had, when a read began, to doubt an untrue route that it served as current.
func (p *product) judgeCurrent(state *shard.State, began time.Duration, vp *vantagePoint, d int, served route.Trace) {
	if len(route.Diff(served.Route, p.world.route(vp.number, d))) == 0 {
		return
	}
	p.count("untrue routes served as current")
	to := path{vp.name, destination(d)}
	var reasons []string
	for _, s := range p.truth.seen[to] {
		if expected := served.Route.Expect(s.ttl); began-s.ackedAt > staleAfter && expected.Answers() && expected != s.hop {
			reasons = append(reasons, fmt.Sprintf("a probe contradicted it at %v", s.ackedAt))
		}
	}
	for key, r := range p.truth.rounds {
		switch at := r.reported[to]; {
		case at == 0 || at >= began || d >= crossing || r.event == nil || r.event.Opened == 0:
		case p.world.linkDown && r.closedAt == 0 && at > p.truth.flipped && p.ofFailure(r):
			reasons = append(reasons, fmt.Sprintf("event %d reported the path at %v", key.id, at))
		case p.reopened(key, began):
		case p.world.linkDown == isReturn(r.event) && r.event.Status == event.Undone && began-r.closedAt > staleAfter && served.At < r.event.Closed:
			reasons = append(reasons, fmt.Sprintf("it is the detour of event %d, which closed at %v", key.id, r.closedAt))
		}
	}
	if len(reasons) > 0 {
		p.breach(WrongCurrent, "a route of %s was served as current, but %s: %s", vp.name, slices.Min(reasons), describe(state, state.VP(vp.name), destOf(state, d)))
	}
}

// isReturn reports whether an event is about the link coming back, from a failure that passed for normal.
// Its detour is then the route over the link.
func isReturn(e *event.Event) bool {
	over := address(4, 0)
	return !e.Example.Old.Crosses(over) && e.Example.New.Crosses(over)
}

// reopened reports whether a later round of the event was going on at a time, or had only just closed.
func (p *product) reopened(r round, at time.Duration) bool {
	for r.number++; p.truth.rounds[r] != nil; r.number++ {
		if closed := p.truth.rounds[r].closedAt; closed == 0 || at-closed <= staleAfter {
			return true
		}
	}
	return false
}

// judgeEvent compares what a read that began at some time says of an event with the truth, and with earlier reads.
func (p *product) judgeEvent(l *life, began time.Duration, e *api.Event, paths []*api.Path) {
	r := p.truth.round(round{event.ID(e.GetId()), int(e.GetRound())})
	open, said, changed := e.GetStatus() == api.EventStatus_EVENT_STATUS_OPEN, map[path]string{}, map[path]bool{}
	for _, listed := range paths {
		to := pathOf(listed)
		said[to] = fmt.Sprint(listed.GetState(), listed.GetOldRoute().GetHops(), listed.GetNewRoute().GetHops())
		if changed[to] = listed.GetState() == api.PathState_PATH_STATE_CHANGED; changed[to] && r.changed[to] == 0 {
			r.changed[to] = p.now
		}
		if listed.GetState() == api.PathState_PATH_STATE_UNCHANGED && numberOf(to.dest) < crossing &&
			open && p.ofFailure(r) && began-p.truth.flipped > staleAfter {
			p.breach(FalseUnchanged, "event %d showed the path from %s to %d as unchanged", e.GetId(), to.vp, numberOf(to.dest))
		}
	}
	for _, vp := range p.vps {
		for d := range destinations {
			to := path{vp.name, destination(d)}
			if at := r.changed[to]; at != 0 && at < began && !changed[to] && !changedElsewhere(l, vp, d, event.ID(e.GetId())) {
				p.breach(RevisedAnswers, "event %d showed the path from %s to %d as changed at %v, and now as %q", e.GetId(), vp.name, d, at, said[to])
			}
			if r.frozen != nil && !open && e.GetTally().GetShardsBehind() == 0 && r.frozen[to] != said[to] {
				p.breach(RevisedAnswers, "closed event %d showed the path from %s to %d as %q, and now as %q", e.GetId(), vp.name, d, r.frozen[to], said[to])
			}
		}
	}
	if !open && e.GetTally().GetShardsBehind() == 0 {
		p.count("closed rounds read")
		r.frozen = said
	}
}

func pathOf(listed *api.Path) path {
	name, err := query.ParsePath(listed.GetVantagePoint(), listed.GetDestination())
	check(err)
	return path{name.VP, name.Dest}
}

// changedElsewhere reports whether another event holds a path with its proof.
func changedElsewhere(l *life, vp *vantagePoint, d int, id event.ID) bool {
	state := l.replicas[vp.group].shard()
	return slices.ContainsFunc(state.Events(), func(other *shard.EventLedger) bool {
		return other.ID != id && other.Account(state.VP(vp.name)).State(destOf(state, d)) == ledger.Changed
	})
}
