package query

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/branch"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// An answer looks for exposure to the latest exposingRounds of its span. Each vantage point reads routesForBranches of a round's old routes.
const exposingRounds, routesForBranches = 20, 8

type exposedQuestion struct {
	Filter filter
	Rounds []*event.Event
}

// bare returns an event without what only the pool reads, since a question may be forwarded.
func bare(e *event.Event) *event.Event {
	e = new(*e)
	if e.Evidence = nil; e.Loss != nil {
		e.Loss = &event.Loss{}
	}
	return e
}

// exposuresIn returns those of the paths that pass a filter, to the rounds of a span of time.
func (a *answer) exposuresIn(q search) ([]*api.Exposure, error) {
	events, _, err := a.candidates(&api.ListEventsRequest{NoBackground: true}, q, newestEvent)
	if err != nil {
		return nil, err
	}
	var rounds []*event.Event
	for _, e := range events {
		for number := e.Round; number >= e.Round-len(e.Rounds) && len(rounds) < exposingRounds; number-- {
			if then := inRound(e, number); then != nil && !e.Background && len(then.Leads) > 0 && q.spans(then.Began, then.Closed) {
				rounds = append(rounds, then)
			}
		}
	}
	return a.exposures(q.filter, rounds...)
}

// exposures leaves out the rounds to which no path is exposed.
func (a *answer) exposures(f filter, rounds ...*event.Event) (all []*api.Exposure, _ error) {
	if len(rounds) == 0 {
		return nil, nil
	}
	q := &exposedQuestion{Filter: f}
	for _, e := range rounds {
		q.Rounds = append(q.Rounds, bare(e))
	}
	parts, err := exposedOp.askAll(a, a.shardsOf(f.VP), q)
	if err != nil {
		return nil, err
	}
	for i, e := range rounds {
		x := &api.Exposure{EventId: uint64(e.ID), Round: uint32(e.Round), BeganAt: wire.Stamp(e.Began), ClosedAt: wire.Stamp(e.Closed)}
		for _, part := range parts {
			x.Paths += (*part)[i]
		}
		if x.Paths > 0 {
			all = append(all, x)
		}
	}
	return all, nil
}

var exposedOp = newOp("exposed", func(r *read, q *exposedQuestion) (*[]uint64, error) {
	counts := make([]uint64, len(q.Rounds))
	lo, hi, err := r.vantagePoints(q.Filter.VP)
	if err != nil {
		return nil, err
	}
	for i, e := range q.Rounds {
		c, err := r.chooser(&choice{Filter: q.Filter, ExposedBy: e})
		if err != nil {
			return nil, err
		}
		for vp := lo; vp < hi; vp++ {
			paths, err := c.choose(vp)
			if err != nil {
				return nil, err
			}
			counts[i] += paths.GetCardinality()
		}
	}
	return &counts, nil
})

// exposed goes by the branches that paths take today. Those that a round has moved are read from before it, wherever they are now.
func (c *chooser) exposed(s *shard.State, vp *shard.VantagePoint) (_ *roaring.Bitmap, err error) {
	l := c.closed
	if l == nil && roundOf(c.ExposedBy).keptBy(s) == nil {
		l, err = ledgerOf(s, roundOf(c.ExposedBy), s.Summary)
	}
	if l == nil || err != nil {
		return roaring.New(), err
	} else if l.Closed {
		c.closed = l
	}
	account, err := s.Account(l, vp)
	if err != nil {
		return nil, err
	}
	moved := account.In(ledger.Changed, ledger.InferredChanged)
	before, err := s.RoutesBefore(l, vp, slices.Collect(evenly(moved, routesForBranches)))
	if err != nil {
		return nil, err
	}
	var faults []branch.Fault
	for _, lead := range c.ExposedBy.Leads {
		if (lead.Only == "" || lead.Only == vp.Name) && slices.ContainsFunc(before, func(r route.Route) bool { return r.Crosses(lead.Hop) }) {
			faults = append(faults, branch.Fault{Hop: lead.Hop, Past: lead.Hole})
		}
	}
	if len(faults) == 0 {
		return roaring.New(), nil
	}
	return branch.Exposed(vp.Routes, moved, before, faults), nil
}
