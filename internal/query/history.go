package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
	"changewatch.dev/changewatch/internal/wire"
)

// GetHistory returns the routes that a path has had.
func (s *Service) GetHistory(ctx context.Context, req *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	limit, err := pageSize(req.GetLimit(), usualPage, largestPage)
	if err != nil {
		return nil, err
	}
	a := s.begin(ctx)
	res, err := askPath(a, historyOp, req, pathQuestion{From: instant(req.GetSince()), To: instant(req.GetUntil()), Limit: limit})
	if err != nil {
		return nil, err
	}
	res.AsOf = a.asOf()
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
	steps = slices.DeleteFunc(steps, func(s shard.Step) bool { return !within(s.Trace.At, q.From, q.To) })
	_, checked := p.vp.Routes.Times(p.dest)
	res := &api.GetHistoryResponse{CheckedAt: wire.Stamp(checked), Truncated: len(steps) > q.Limit}
	for _, step := range steps[max(0, len(steps)-q.Limit):] {
		res.Changes = append(res.Changes, p.change(q.Path, step))
	}
	return res, nil
})

func within(t, since, until route.Time) bool { return t >= since && (until == 0 || t < until) }

func (s *Service) change(path Path, step shard.Step) *api.Change {
	c := &api.Change{
		VantagePoint: string(path.VP), Destination: path.Dest.String(),
		Route: detailed(step.Trace, s.origins()), Zones: wire.Zones(step.Zones), Fate: api.Fate(step.Fate),
		Imported: step.Source != routeset.Probed, OwnFlow: step.Source != routeset.ImportedOtherFlow,
	}
	if step.Previous != nil {
		c.Previous = wire.Route(*step.Previous)
	}
	if step.Event != 0 {
		s.store.Catalog(func(cat *catalog.State) {
			if e := resolve(cat.Events(), step.Event); shown(e) {
				c.EventId = uint64(e.ID)
			}
		})
	}
	return c
}

// DiffRoutes compares a path's routes at two times.
func (s *Service) DiffRoutes(ctx context.Context, req *api.DiffRoutesRequest) (*api.DiffRoutesResponse, error) {
	a := s.begin(ctx)
	res, err := askPath(a, diffOp, req, pathQuestion{From: instant(req.GetFrom()), To: instant(req.GetTo())})
	if err != nil {
		return nil, err
	}
	res.AsOf = a.asOf()
	return res, nil
}

var diffOp = pathOp("diff", func(p heldPath, q *pathQuestion) (*api.DiffRoutesResponse, error) {
	to := cmp.Or(q.To, max(p.store.Now(), p.state.Now()))
	from := q.From
	if from == 0 {
		steps, err := p.state.History(p.vp, p.dest)
		if err != nil {
			return nil, err
		}
		from = to
		for _, step := range steps {
			if len(step.Zones) > 0 && step.Trace.At <= to {
				from = step.Previous.At
			}
		}
	}
	var traces [2]route.Trace
	for i, at := range []route.Time{from, to} {
		trace, ok, err := p.state.RouteAt(p.vp, p.dest, at)
		if err != nil {
			return nil, err
		}
		if !ok {
			return nil, notFound("no route from %q to %s had been measured by %s", q.VP, q.Dest, at.Std().Format(time.RFC3339))
		}
		traces[i] = trace
	}
	return &api.DiffRoutesResponse{
		OldRoute: detailed(traces[0], p.origins()), NewRoute: detailed(traces[1], p.origins()),
		Zones: wire.Zones(route.Diff(traces[0].Route, traces[1].Route)),
	}, nil
})

// changesQuestion asks one shard for a page of changes.
type changesQuestion struct {
	VP           route.VP
	Since, Until route.Time
	FirstRoutes  bool
	Page         pageQuestion
}

// ListChanges returns a page of the changes in a span of time.
func (s *Service) ListChanges(ctx context.Context, req *api.ListChangesRequest) (*api.ListChangesResponse, error) {
	q := changesQuestion{
		VP: route.VP(req.GetVantagePoint()), Since: instant(req.GetSince()), Until: instant(req.GetUntil()), FirstRoutes: req.GetFirstRoutes(),
	}
	a, res := s.begin(ctx), &api.ListChangesResponse{}
	next, err := a.turnPage(req, s.shardsOf(q.VP), func(page pageQuestion) (int, string, error) {
		q.Page = page
		part, err := changesOp.ask(a, page.From.Shard, &q)
		res.Changes = append(res.Changes, part.GetChanges()...)
		return len(part.GetChanges()), part.GetNextPageToken(), err
	})
	if err != nil {
		return nil, err
	}
	res.AsOf, res.NextPageToken = a.asOf(), next
	return res, nil
}

var changesOp = newOp("changes", func(r *read, q *changesQuestion) (*api.ListChangesResponse, error) {
	res := &api.ListChangesResponse{}
	candidates := func(vp int) (dests *roaring.Bitmap, err error) {
		err = r.step(func(s *shard.State) error {
			// Paths that are no longer tracked keep their history, but no time in memory.
			routes := s.VPs()[vp].Routes
			dests = roaring.Flip(routes.Tracked(), 0, uint64(s.Table().Dests()))
			dests.Or(routeset.Bitmap(routes.MeasuredAfter(q.Since - 1)))
			return nil
		})
		return dests, err
	}
	list := func(b batch) (int, error) {
		before := len(res.Changes)
		err := r.step(func(s *shard.State) error {
			vp := s.VPs()[b.VP]
			return s.Histories(vp, b.Dests, func(d routeset.Dest, steps []shard.Step) {
				for _, step := range steps {
					if (q.FirstRoutes || step.Previous != nil) && within(step.Trace.At, q.Since, q.Until) {
						res.Changes = append(res.Changes, r.change(Path{vp.Name, s.Table().Addr(d)}, step))
					}
				}
			})
		})
		return len(res.Changes) - before, err
	}
	var err error
	res.NextPageToken, err = r.walk(q.VP, q.Page, candidates, list)
	return res, err
})
