package query

import (
	"cmp"
	"context"
	"math"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	usualEvents = 100
	mostEvents  = 1000
	// mostEventsScanned ends a page for which a filter finds few events.
	mostEventsScanned = 4000
	// scannedPerList counts towards it for each look into the catalog, which may find nothing.
	scannedPerList = 32
	newestEvent    = event.ID(math.MaxUint64)
)

// search is what a listing asks of an event: that in some round of a span of time it moved so many paths.
type search struct {
	filter       filter
	since, until route.Time
	least        uint32
}

// ListEvents returns a page of events, newest first.
func (s *Service) ListEvents(ctx context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	size, err := pageSize(req.GetPageSize(), usualEvents, mostEvents)
	if err != nil {
		return nil, err
	}
	q := search{since: instant(req.GetSince()), until: instant(req.GetUntil()), least: req.GetMinPaths()}
	a, res := s.begin(ctx), &api.ListEventsResponse{}
	// Every path's history comes through here, so one wait for a quorum serves all the steps below.
	a.once = true
	if index, placed := s.placement().Shards[route.VP(req.GetFilter().GetVantagePoint())]; placed {
		a.warm([]int{index})
	}
	if q.filter, err = a.parseFilter(req.GetFilter()); err != nil {
		return nil, err
	}
	if !q.filter.empty() {
		q.least = max(q.least, 1)
	}
	next := newestEvent
	if err := parseToken(req.GetPageToken(), &next); err != nil {
		return nil, err
	}
	find, err := a.finderFor(req)
	if err != nil {
		return nil, err
	}
	var rest []*event.Event
	// It looks one hit past the page, so that a list which is whole does not seem cut.
	for scanned := 0; (len(rest) > 0 || next != 0) && len(res.Events) <= size && scanned < mostEventsScanned; {
		if len(rest) == 0 {
			if rest, next, err = a.candidates(req, q, next); err != nil {
				return nil, err
			}
			scanned += scannedPerList
		}
		n := min(size+1, len(rest))
		if q.least > 0 {
			n = min(mostEvents, len(rest))
		}
		hits, err := find(rest[:n], q)
		if err != nil {
			return nil, err
		}
		res.Events, rest, scanned = append(res.Events, hits...), rest[n:], scanned+n
	}
	if len(rest) > 0 {
		next = rest[0].ID
	}
	if len(res.Events) > size {
		wire.CutEvents(res, size)
	} else if next != 0 {
		res.NextPageToken = token(next)
	} else if len(res.Events) == 0 && (!q.filter.empty() || req.GetCoverage()) {
		if res.Coverage, err = a.coverage(q.filter); err != nil {
			return nil, err
		}
	}
	if (q.since != 0 || q.until != 0 || req.GetCoverage()) && req.GetPageToken() == "" && !req.GetNoWatched() {
		if res.Watched, err = a.watchedForEvents(q.filter, q.since, q.until); err == nil && !q.filter.anyDest() {
			res.Watched.Exposures, err = a.exposuresIn(q)
		}
		if err != nil {
			return nil, err
		}
	}
	res.AsOf = a.asOf()
	return res, nil
}

// candidates returns the next events that pass the tests which need no shard, newest first, and the ID to go on from.
func (a *answer) candidates(req *api.ListEventsRequest, q search, from event.ID) (events []*event.Event, next event.ID, err error) {
	sieve := catalog.Sieve{
		Since: q.since, Until: q.until, Foreground: req.GetNoBackground(),
		Live: slices.Equal(req.GetStatuses(), []api.EventStatus{api.EventStatus_EVENT_STATUS_OPEN}),
	}
	var pruned route.Time
	if failed := a.catalog(func(c *catalog.State) {
		pruned = c.Pruned()
		events, next, err = c.List(sieve, from)
	}); failed != nil || err != nil {
		return nil, 0, cmp.Or(failed, err)
	}
	for i, e := range events {
		events[i] = lastShown(e)
	}
	events = slices.DeleteFunc(events, func(e *event.Event) bool {
		return e == nil || roundOf(e).endedBefore(pruned) ||
			len(req.GetStatuses()) > 0 && !slices.Contains(req.GetStatuses(), api.EventStatus(e.Status)) || !q.meets(e)
	})
	return events, next, nil
}

func (q search) spans(began, closed route.Time) bool {
	return (closed == 0 || closed >= q.since) && (q.until == 0 || began < q.until)
}

// meets reports whether any round of the event went on in the span of time.
func (q search) meets(e *event.Event) bool {
	if !q.spans(e.FirstSeen, e.Closed) {
		return false
	}
	timesLost := len(e.Rounds) < e.Round-1 // by format 1
	return timesLost || q.spans(e.Began, e.Closed) ||
		slices.ContainsFunc(e.Rounds, func(r event.Round) bool { return r.Opened != 0 && q.spans(r.Began, r.Closed) })
}

// hits returns the events that moved enough paths, with their counts.
func (a *answer) hits(events []*event.Event, q search) ([]*api.Event, error) {
	events, err := a.withoutStrangers(events, q)
	if err != nil {
		return nil, err
	}
	all, err := a.sums(events, q.filter)
	if err != nil || q.least == 0 {
		return a.withTallies(events, all), err
	}
	// Writing an event out costs far more than counting it, and a path is in few.
	var likely []*event.Event
	var sums []tally
	for i, e := range events {
		if len(e.Rounds) > 0 || uint32(all[i].Counts.Reported()) >= q.least {
			likely, sums = append(likely, e), append(sums, all[i])
		}
	}
	out := a.withTallies(likely, sums)
	enough := func(e *api.Event) bool {
		if len(e.GetRounds()) == 1 {
			return e.GetTally().GetReported() >= q.least
		}
		return slices.ContainsFunc(e.GetRounds(), func(r *api.Round) bool { return r.GetPaths() >= q.least })
	}
	if err := a.countRounds(likely, out, q); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(out, func(e *api.Event) bool { return !enough(e) }), nil
}

// withoutStrangers leaves out the events that are in their first round and report no path of a vantage point, if its shard is here.
// A large cluster has hundreds open, and every path's history looks through them.
func (a *answer) withoutStrangers(events []*event.Event, q search) ([]*event.Event, error) {
	name := q.filter.VP
	if name == "" || q.least == 0 || len(events) == 0 {
		return events, nil
	}
	shards := a.shardsOf(name)
	if len(shards) == 0 || a.warming[shards[0]] == nil {
		return events, nil
	} else if absent, err := a.confirm(shards); err != nil || len(absent) > 0 {
		return events, err
	}
	var rest []*event.Event
	err := a.read(shards[0]).hold(func(s *shard.State) error {
		vp := s.VP(name)
		for _, e := range events {
			l := s.Event(e.ID)
			if !e.Status.Live() || e.Round > 1 || vp != nil && l != nil && (l.Closed || l.Round != 1 || l.Account(vp).Counts().Reported() > 0) {
				rest = append(rest, e)
			}
		}
		return nil
	})
	return rest, err
}

// countRounds fills in how many paths each round in the span of time moved. The messages have their tallies already.
func (a *answer) countRounds(events []*event.Event, messages []*api.Event, q search) error {
	var asked []*event.Event
	var rounds []*api.Round
	var pruned route.Time
	if err := a.catalog(func(c *catalog.State) { pruned = c.Pruned() }); err != nil {
		return err
	}
	for i, m := range messages {
		for _, r := range m.GetRounds() {
			then := inRound(events[i], int(r.GetNumber()))
			switch {
			case then == nil || roundOf(then).endedBefore(pruned) || !q.spans(then.Began, then.Closed):
			case r.GetNumber() == m.GetRound():
				r.Paths = new(m.GetTally().GetReported())
			default:
				asked, rounds = append(asked, then), append(rounds, r)
			}
		}
	}
	if len(asked) == 0 {
		return nil
	}
	sums, err := a.sums(asked, q.filter)
	for i, sum := range sums {
		rounds[i].Paths = new(uint32(sum.Counts.Reported()))
	}
	return err
}

// inRound returns the event as it was at the end of a round, or nil if that round was never shown or is not known.
func inRound(e *event.Event, number int) *event.Event {
	r, known := e.RoundOf(number)
	if !known || r.Opened == 0 {
		return nil
	} else if number == e.Round {
		return e
	}
	then := *e
	then.Into, then.Leads, then.Rounds = 0, r.Leads, e.Rounds[:len(e.Rounds)-(e.Round-number)]
	then.Round, then.Status, then.Began, then.Opened, then.Closed = number, event.Undone, r.Began, r.Opened, r.Closed
	then.Cause, then.Suspects, then.RepairUnseen = r.Cause, r.Suspects, r.RepairUnseen
	return &then
}

// lastShown keeps an event in sight while its next round forms, or once that has been merged. It returns nil if no round was ever shown.
func lastShown(e *event.Event) *event.Event {
	if e == nil {
		return nil
	}
	for number := e.Round; number >= e.Round-len(e.Rounds); number-- {
		if then := inRound(e, number); then != nil && then.Status != event.Merged {
			return then
		}
	}
	return nil
}
