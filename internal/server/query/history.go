package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// GetHistory returns the routes that a path has had.
func (s *Service) GetHistory(ctx context.Context, req *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	limit, err := pageSize(req.GetLimit(), usualPage, largestPage)
	if err != nil {
		return nil, err
	}
	a := s.begin(ctx)
	q := &pathQuestion{From: instant(req.GetSince()), To: instant(req.GetUntil()), Limit: limit}
	res, err := askPath(a, historyOp, req, q)
	if err != nil {
		return nil, err
	}
	res.AsOf, res.Destination = a.asOf(), q.standIn
	return res, nil
}

var historyOp = pathOp("history", func(p heldPath, q *pathQuestion) (*api.GetHistoryResponse, error) {
	steps, err := p.state.History(p.vp, p.dest)
	if err != nil {
		return nil, err
	}
	if len(steps) == 0 && !p.tracked() {
		return nil, q.untracked()
	}
	since := q.From
	if since == 0 && len(steps) > 0 {
		since = steps[0].Trace.At
	}
	steps = slices.DeleteFunc(steps, func(s shard.Step) bool { return !within(s.Trace.At, q.From, q.To) })
	_, checked := p.vp.Routes.Times(p.dest)
	first := pageStart(steps, q.Limit)
	res := &api.GetHistoryResponse{CheckedAt: wire.Stamp(checked), Truncated: first > 0}
	for _, step := range steps[first:] {
		change, err := p.change(q.Path, step)
		if err != nil {
			return nil, err
		}
		res.Changes = append(res.Changes, change)
	}
	res.Watched, err = p.watched(since, q.To)
	return res, err
})

// pageStart returns the first of the latest steps that fit. The next page ends before its time, so it never parts
// steps that share one. If the very last of them do not fit, they are all taken.
func pageStart(steps []shard.Step, limit int) int {
	if len(steps) <= limit {
		return 0
	}
	edge := steps[len(steps)-limit-1].Trace.At
	if after := slices.IndexFunc(steps, func(s shard.Step) bool { return s.Trace.At > edge }); after >= 0 {
		return after
	}
	return slices.IndexFunc(steps, func(s shard.Step) bool { return s.Trace.At == edge })
}

func within(t, since, until route.Time) bool { return t >= since && (until == 0 || t < until) }

func (s *Service) change(path Path, step shard.Step) (*api.Change, error) {
	c := &api.Change{
		VantagePoint: string(path.VP), Destination: path.Dest.String(),
		Route: detailed(step.Trace, s.origins()), Zones: wire.Zones(step.Zones), Fate: api.Fate(step.Fate),
		Imported: step.Source != routeset.Probed, OwnFlow: step.Source != routeset.ImportedOtherFlow,
	}
	if step.Previous != nil {
		c.Previous = wire.Route(*step.Previous)
	}
	e, err := s.eventOf(step.Event, step.Trace.At)
	if shown(e) {
		c.EventId = uint64(e.ID)
	}
	return c, err
}

// DiffRoutes compares a path's routes at two times.
func (s *Service) DiffRoutes(ctx context.Context, req *api.DiffRoutesRequest) (*api.DiffRoutesResponse, error) {
	a := s.begin(ctx)
	q := &pathQuestion{From: instant(req.GetFrom()), To: instant(req.GetTo())}
	res, err := askPath(a, diffOp, req, q)
	if err != nil {
		return nil, err
	}
	res.AsOf, res.Destination = a.asOf(), q.standIn
	return res, nil
}

var diffOp = pathOp("diff", func(p heldPath, q *pathQuestion) (*api.DiffRoutesResponse, error) {
	to := cmp.Or(q.To, max(p.store.Now(), p.state.Now()))
	c, err := p.state.Compare(p.vp, p.dest, q.From, to)
	if err != nil {
		return nil, err
	}
	if c.Old == nil || c.New == nil {
		if c.Old == nil {
			to = cmp.Or(q.From, to)
		}
		return nil, notFound("no route from %q to %s had been measured by %s", q.VP, q.Dest, to.Std().Format(time.RFC3339))
	}
	res := &api.DiffRoutesResponse{OldRoute: detailed(*c.Old, p.origins()), NewRoute: detailed(*c.New, p.origins()), Zones: wire.Zones(c.Zones)}
	from := cmp.Or(q.From, c.Old.At)
	res.Watched, err = p.watched(min(from, to), max(from+1, to))
	return res, err
})
