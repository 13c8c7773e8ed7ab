package query

import (
	"cmp"
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A history is read whole, and nothing says beforehand how deep it is. So a hold begins with one path,
// and takes more only while they prove shallow.
const (
	historiesAtOnce = 16
	stepsAtOnce     = 1024
)

// changesQuestion asks one shard for a page of changes.
type changesQuestion struct {
	Filter       filter
	Since, Until route.Time
	FirstRoutes  bool
	Labels       bool
	Page         pageQuestion
	// Resume is set if the page begins within a path's history.
	Resume wire.Place
}

// ListChanges returns a page of the changes in a span of time.
func (s *Service) ListChanges(ctx context.Context, req *api.ListChangesRequest) (*api.ListChangesResponse, error) {
	a, res := s.begin(ctx), &api.ListChangesResponse{}
	f, err := a.parseFilter(req.GetFilter())
	vp := cmp.Or(route.VP(req.GetVantagePoint()), f.VP)
	if f.VP = cmp.Or(f.VP, vp); err != nil || f.VP != vp {
		return nil, cmp.Or(err, invalid("the request and its filter name different vantage points"))
	}
	q := changesQuestion{
		Filter: f, Since: instant(req.GetSince()), Until: instant(req.GetUntil()), FirstRoutes: req.GetFirstRoutes(),
		Labels: req.GetLabels(),
	}
	q.Resume, _ = wire.ParsePlace(req.GetPageToken())
	shards := a.shardsOf(f.VP)
	next, err := a.turnPage(req, shards, a.inTurn(shards, func(page pageQuestion) (int, string, error) {
		q.Page = page
		part, err := changesOp.ask(a, page.From.Shard, &q)
		res.Changes = append(res.Changes, part.GetChanges()...)
		return len(part.GetChanges()), part.GetNextPageToken(), err
	}))
	if err == nil && req.GetPageToken() == "" {
		res.Watched, err = a.watchedAndChecked(f, q.Since, q.Until)
	}
	if err != nil {
		return nil, err
	}
	res.AsOf, res.NextPageToken = a.asOf(), next
	return res, nil
}

var changesOp = newOp("changes", func(r *read, q *changesQuestion) (*api.ListChangesResponse, error) {
	dests, err := r.matching(q.Filter)
	if err != nil {
		return nil, err
	}
	p := &changesPage{read: r, q: q, dests: dests, from: r.sources(q.Filter), atOnce: 1}
	next, err := r.walk(q.Filter.VP, q.Page, skipNone, p.candidates, p.list)
	if p.res.NextPageToken == "" {
		p.res.NextPageToken = next
	}
	return &p.res, err
})

// changesPage is a page in the making. It has its token as soon as a row does not fit.
type changesPage struct {
	*read
	q      *changesQuestion
	res    api.ListChangesResponse
	atOnce int
	dests  destSets
	from   func(route.VP) bool
	// steps counts those that were read, listed or not.
	steps  int
	failed error
}

// mostSteps ends a page that reads deep histories and finds little in them.
const mostSteps = 64 * stepsAtOnce

func (p *changesPage) candidates(vp int, _ routeset.Dest, _ int) (dests *roaring.Bitmap, _ routeset.Dest, err error) {
	if p.res.NextPageToken != "" {
		return roaring.New(), 0, nil
	}
	err = p.step(func(s *shard.State) error {
		if dests = roaring.New(); p.from(s.VPs()[vp].Name) {
			dests = p.dests.at(s.VPs()[vp]).narrow(s.TracedSince(s.VPs()[vp], p.q.Since))
		}
		return nil
	})
	return dests, 0, err
}

func (p *changesPage) list(b batch) (int, error) {
	listed := len(p.res.Changes)
	for dests := b.Dests; len(dests) > 0 && p.res.NextPageToken == ""; {
		n, before := min(len(dests), p.atOnce), p.steps
		err := p.step(func(s *shard.State) error {
			vp := s.VPs()[b.VP]
			if p.steps >= mostSteps {
				p.res.NextPageToken = token(position{Shard: p.index, VP: b.VP, Dest: dests[0]})
				return nil
			}
			return s.Histories(vp, dests[:n], func(d routeset.Dest, steps []shard.Step) { p.add(Path{vp.Name, s.Table().Addr(d)}, steps) })
		})
		if err := cmp.Or(err, p.failed); err != nil {
			return 0, err
		}
		dests, p.atOnce = dests[n:], max(1, min(2*n, historiesAtOnce, n*stepsAtOnce/max(p.steps-before, 1)))
	}
	if p.res.NextPageToken != "" {
		return p.q.Page.Size, nil
	}
	return len(p.res.Changes) - listed, nil
}

func (p *changesPage) add(path Path, steps []shard.Step) {
	p.steps += len(steps)
	var place wire.Place
	for _, step := range steps {
		if p.res.NextPageToken != "" {
			return
		}
		if !p.q.FirstRoutes && step.Previous == nil || !within(step.Trace.At, p.q.Since, p.q.Until) {
			continue
		}
		if place.Nth++; step.Trace.At != place.At {
			place = wire.Place{VP: path.VP, Dest: path.Dest, At: step.Trace.At}
		}
		switch {
		case place.Precedes(p.q.Resume):
		case len(p.res.Changes) == p.q.Page.Size:
			p.res.NextPageToken = place.Token()
		default:
			change, err := p.change(path, step)
			if p.q.Labels && err == nil {
				change.Labels, change.Asn = p.labelsOf(path.Dest)
			}
			p.res.Changes, p.failed = append(p.res.Changes, change), cmp.Or(p.failed, err)
		}
	}
}
