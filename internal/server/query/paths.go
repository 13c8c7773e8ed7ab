package query

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// pathsQuestion asks one shard for a page of paths.
type pathsQuestion struct {
	Choice          choice
	Routes, Details bool
	// Unreachable sifts the page, which needs routes. Bare says that they were not asked for.
	Unreachable, Bare bool
	Page              pageQuestion
	// Whole asks for no paths unless the page holds all that the shard has.
	Whole bool
	// Room, if set with that, is how many paths will do from all the shards that are asked. A server asks its own in order,
	// counts what they had in found, and spares the rest.
	Room   int `cbor:",omitempty"`
	found  int
	Labels bool
}

// spared is the token of a shard that was not asked after all.
const spared = "-"

func (*pathsQuestion) brief() bool { return true }

// short reports whether a shard makes its whole part in no more time than a long answer takes for one step.
// It would wait longer for its turns, of which each vantage point takes two, than it works.
func (q *pathsQuestion) short() bool {
	c, named := &q.Choice, 0
	for _, dests := range c.Only {
		named += len(dests)
	}
	return cmp.Or(named, q.Page.Size) < pathsAtOnce && !q.Details && c.unsifted() && c.At == 0 && c.Zones == nil && c.ExposedBy == nil && (c.Event == nil || c.Event.Status.Live())
}

func (a *answer) parsePaths(req *api.ListPathsRequest) (pathsQuestion, error) {
	c, err := a.parseChoice(req)
	routes := req.GetRoutes() || req.GetDetails()
	return pathsQuestion{Choice: c, Routes: routes || needsSifting(req), Details: req.GetDetails(), Unreachable: req.GetUnreachable() && !c.CutOff, Bare: !routes, Labels: req.GetLabels()}, err
}

// ListPaths returns a page of paths.
func (s *Service) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	if needsSifting(req) {
		return s.listSifted(ctx, req)
	}
	return s.readPaths(ctx, req)
}

// readPaths reads as many paths as a page holds, and returns those that pass the sifting.
func (s *Service) readPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	return atOneEdition(ctx, s.tryPaths, req)
}

func (s *Service) tryPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	a := s.begin(ctx)
	a.hasty = req.GetEventId() != 0
	res, err := a.pageOfPaths(req)
	if right, failed := a.guessedRight(); failed != nil {
		return nil, failed
	} else if !right {
		return s.begin(ctx).pageOfPaths(req)
	}
	return res, err
}

func (a *answer) pageOfPaths(req *api.ListPathsRequest) (_ *api.ListPathsResponse, err error) {
	res, shards := &api.ListPathsResponse{}, a.shardsOf(route.VP(req.GetFilter().GetVantagePoint()))
	if len(shards) == 0 { // all are omitted
		return res, nil
	}
	scout := a.newScout(req, shards)
	q := &scout.q
	if *q, err = a.parsePaths(req); err != nil {
		return nil, err
	}
	q.Choice.Edition = a.editionFor(shards)
	scout.findNamed()
	next, err := a.turnPage(req, shards, func(page pageQuestion) (int, string, error) {
		part, err := scout.ask(page)
		wire.AppendPage(res, part)
		return len(part.GetPaths()), part.GetNextPageToken(), err
	})
	if err == nil { // the last page of some named paths may have asked no shard
		err = a.confirmAside()
	}
	if err == nil && req.GetPageToken() == "" {
		res.Watched, err = a.watchedUpTo(q.Choice)
	}
	if err != nil {
		return nil, err
	}
	scout.remember()
	if err := a.seal(a.ctx, res, &q.Choice, next); connect.CodeOf(err) == connect.CodeNotFound && req.GetPageToken() == "" {
		return a.readPaths(a.ctx, req) // nothing has been sent, so the merge can be followed
	} else if err != nil {
		return nil, err
	}
	if res.AsOf = a.asOf(); !req.GetCompact() {
		res.Expand()
	}
	return res, nil
}

var pathsOp = newOp("paths", func(r *read, q *pathsQuestion) (*api.ListPathsResponse, error) {
	if q.Room == 0 {
		return untorn(r, &q.Choice, q.answer)
	} else if q.found >= q.Room {
		return &api.ListPathsResponse{NextPageToken: spared}, nil
	}
	res, err := untorn(r, &q.Choice, q.answer)
	if q.found += len(res.GetPaths()); res.GetNextPageToken() != "" {
		q.found += q.Page.Size
	}
	return res, err
})

// answer first picks a page's paths, which is quick, and then has them written out side by side.
func (q *pathsQuestion) answer(r *read) (*api.ListPathsResponse, error) {
	if r.held != nil {
		q = new(*q)
		q.Page.Size = min(q.Page.Size, pathsAtOnce)
	}
	r.short = q.short()
	c, err := r.chooser(&q.Choice)
	if err != nil {
		return nil, err
	}
	p, err := c.pick(q)
	if err != nil {
		return nil, err
	}
	if q.Whole && p.Next != "" {
		p.Batches = nil
	}
	paths := 0
	for _, b := range p.Batches {
		paths += len(b.Dests)
	}
	page, err := c.write(q, p.Batches, min(1+paths/pathsAtOnce, mostListers))
	if err == nil {
		page.NextPageToken = p.Next
	}
	return page, err
}

func (c *chooser) pick(q *pathsQuestion) (p *picked, err error) {
	p, atOnce := &picked{}, pathsAtOnce
	if c.Event != nil && q.Routes {
		atOnce = movesAtOnce
	}
	p.Next, err = c.walk(c.Filter.VP, q.Page, c.skip, c.chooseFrom, func(b batch) (int, error) {
		for dests := range slices.Chunk(b.Dests, atOnce) {
			p.Batches = append(p.Batches, batch{VP: b.VP, Dests: dests})
		}
		return len(b.Dests), nil
	})
	return p, err
}

// write makes a compact page of picked paths, on at most so many cores.
func (c *chooser) write(q *pathsQuestion, all []batch, cores int) (*api.ListPathsResponse, error) {
	if c.Event != nil && !c.Event.Status.Live() && q.Routes && len(all) > 0 {
		if err := c.openDetours(); err != nil {
			return nil, err
		}
	}
	newLister := func() *lister { return &lister{chooser: *c, q: q, page: &api.ListPathsResponse{}, asns: c.origins()} }
	if cores == 1 || len(all) < 2 {
		l := newLister()
		err := l.listAll(all)
		return q.sift(l.page), err
	}
	var listers []*lister
	var group errgroup.Group
	for batches := range slices.Chunk(all, (len(all)+cores-1)/cores) {
		l := newLister()
		listers = append(listers, l)
		group.Go(func() error { return l.listAll(batches) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	page := &api.ListPathsResponse{}
	for _, l := range listers {
		wire.AppendPage(page, q.sift(l.page))
	}
	return page, nil
}

// mostListers is how many cores may share one page.
const mostListers = 4

// lister writes chosen paths into a compact page. A path may have moved since it was chosen, so it is judged again.
type lister struct {
	chooser
	q    *pathsQuestion
	page *api.ListPathsResponse
	refs route.Numbering
	slab []uint32
	asns *asn.Table
}

func (l *lister) listAll(batches []batch) error {
	for _, b := range batches {
		if l.patient {
			awaitSpareCore()
		}
		list := func(s *shard.State) error { return l.list(s, s.VPs()[b.VP], b.Dests) }
		if err := l.work(func() error { return l.holdToPredict(l.books, list) }); err != nil {
			return err
		}
	}
	return nil
}

func (l *lister) books(s *shard.State) []*detour.Book {
	if l.Event == nil || !l.q.Routes || s.Event(l.Event.ID) == nil {
		return nil
	}
	return []*detour.Book{s.Event(l.Event.ID).Detours}
}

func (l *lister) list(s *shard.State, vp *shard.VantagePoint, dests []routeset.Dest) error {
	add := func(d routeset.Dest) *api.Path {
		p := &api.Path{VantagePoint: string(vp.Name), Destination: s.Table().Addr(d).String()}
		if l.page.Paths = append(l.page.Paths, p); l.q.Labels {
			p.Labels, p.Asn = l.labelsOf(s.Table().Addr(d))
		}
		return p
	}
	list := l.listLatest
	switch {
	case l.Event != nil && l.q.Routes:
		list = l.listMoves
	case l.accounted():
		list = l.listStates
	case l.At != 0:
		list = l.listPast
	}
	return list(s, vp, dests, add)
}

type addPath func(routeset.Dest) *api.Path

func (l *lister) listMoves(s *shard.State, vp *shard.VantagePoint, dests []routeset.Dest, add addPath) error {
	ledger, err := l.ledger(s)
	if ledger == nil {
		return err
	}
	var unread error
	view := shard.EventView{Event: l.Event, Ledger: ledger, Details: l.q.Details, Lookup: func(id event.ID) *event.Event {
		e, err := l.anyEvent(id)
		unread = cmp.Or(unread, err)
		return e
	}}
	err = s.EventPaths(view, vp, dests, func(move shard.EventPath) {
		if wanted(l.States, move.State) {
			p, traced := add(move.Dest), move.Old.Route
			if move.Old.Evidence != shard.Measured {
				traced = route.Route{} // no hop is carried from a prediction
			}
			p.State, p.OldRoute, p.NewRoute = api.PathState(move.State), l.served(move.Old, route.Route{}), l.served(move.New, traced)
			if seen := move.Proof; seen.At != 0 {
				if p.Proof = (&api.Proof{At: wire.Stamp(seen.At), Ttl: uint32(seen.TTL)}); seen.TTL != 0 {
					p.Proof.Hop = seen.Hop.String()
				}
			}
		}
	})
	return cmp.Or(err, unread)
}

func (l *lister) listStates(s *shard.State, vp *shard.VantagePoint, dests []routeset.Dest, add addPath) error {
	account, err := l.account(s, vp)
	if err != nil {
		return err
	}
	listed := map[routeset.Dest]*api.Path{}
	for _, d := range dests {
		if state := account.State(d); wanted(l.States, state) {
			p := add(d)
			if p.State = api.PathState(state); l.q.Routes {
				listed[d] = p
			}
		}
	}
	if len(listed) == 0 {
		return nil
	}
	return s.Traces(vp, dests, l.Zones.At-1, l.q.Details, func(d routeset.Dest, then route.Trace, _ routeset.Source) {
		if p := listed[d]; p != nil {
			p.OldRoute = l.route(then)
		}
	})
}

func (l *lister) listPast(s *shard.State, vp *shard.VantagePoint, dests []routeset.Dest, add addPath) error {
	return s.Traces(vp, dests, l.At, l.q.Details, func(d routeset.Dest, then route.Trace, source routeset.Source) {
		p := add(d)
		p.Current, p.Staleness = new(false), api.Staleness_STALENESS_PAST
		l.measured(p, then, source)
	})
}

func (l *lister) listLatest(s *shard.State, vp *shard.VantagePoint, dests []routeset.Dest, add addPath) error {
	var details map[routeset.Dest]route.Trace
	if l.q.Details {
		details = map[routeset.Dest]route.Trace{}
		err := s.Traces(vp, dests, routeset.MaxTime, true, func(d routeset.Dest, t route.Trace, _ routeset.Source) {
			// In format 1, an older trace could become the route of a path that had been removed.
			if r, _ := vp.Routes.Route(d, nil); r.Equal(t.Route) {
				details[d] = t
			}
		})
		if err != nil {
			return err
		}
	}
	guesses := map[routeset.Dest]bool{}
	if l.CutOff {
		if err := s.OpenSpells(vp, dests, func(d routeset.Dest, spell cutoff.Spell) { guesses[d] = spell.Guess }); err != nil {
			return err
		}
	}
	var buf [route.MaxHops + 1]route.Addr
	freshness := l.freshness(s)
	for _, d := range dests {
		r, routed := vp.Routes.Route(d, buf[:0])
		shown, share := l.crosses(r), float32(0)
		if !shown {
			share, _ = l.Hidden.On(r)
		}
		if !shown && share == 0 || !routed && !vp.Routes.Tracked().Contains(uint32(d)) {
			continue
		}
		p, stale := add(d), freshness.of(vp, d)
		if p.UsualUnknown = guesses[d]; !shown {
			p.HiddenShare = new(float64(share))
		}
		measured, checked := vp.Routes.Times(d)
		p.Current, p.Staleness, p.CheckedAt = new(stale == 0), stale, wire.Stamp(checked)
		if p.PresumedBack = freshness.presumed(vp, d, stale); routed {
			l.measured(p, route.Trace{Route: r, At: measured, Details: details[d].Details, Mixed: details[d].Mixed}, vp.Routes.Source(d))
		}
		if l.q.Labels {
			p.EventIds = l.reporting(vp, d)
		}
		if p.Route != nil {
			for _, u := range vp.Routes.Tree().Unheard(r) {
				markUnknown(p.Route, &api.Choice{Ttl: uint32(u.TTL), OtherRefs: l.refsOf(u.Hops)})
			}
		}
	}
	return nil
}

func (l *lister) measured(p *api.Path, t route.Trace, source routeset.Source) {
	if l.q.Routes {
		p.Route, p.Imported, p.OwnFlow = l.route(t), source != routeset.Probed, source != routeset.ImportedOtherFlow
	}
}

func (l *lister) served(s shard.Served, before route.Route) *api.Route {
	if s.Evidence == shard.NotKnown {
		return nil
	}
	r := l.route(s.Trace)
	if r.Predicted = s.Evidence == shard.Predicted; r.Predicted && l.q.Details {
		r.Details = predictedDetails(s, before, l.asns)
	}
	if r.Predicted {
		r.MeasuredAt, r.LastTracedAt = nil, r.GetMeasuredAt()
	}
	for _, c := range s.Choices {
		r.Choices = append(r.Choices, &api.Choice{Ttl: uint32(c.TTL), OtherRefs: l.refsOf(c.Others)})
	}
	return r
}

// refsOf returns the places of hops in the page's table, adding those that are new to it.
func (l *lister) refsOf(hops []route.Addr) []uint32 {
	n := len(hops)
	if len(l.slab) < n {
		l.slab = make([]uint32, n+min(32*len(l.page.Paths), 2048))
	}
	refs := l.slab[:n:n]
	l.slab = l.slab[n:]
	for i, hop := range hops {
		if refs[i] = l.refs.Add(hop); int(refs[i]) == len(l.page.HopTable) {
			l.page.HopTable = append(l.page.HopTable, hop.String())
		}
	}
	return refs
}

func (l *lister) route(t route.Trace) *api.Route {
	r := &api.Route{HopRefs: l.refsOf(t.Route.Hops), Stop: wire.Stop(t.Route.Stop), IcmpCode: uint32(t.Route.Code), MeasuredAt: wire.Stamp(t.At), Mixed: t.Mixed}
	if l.q.Details {
		r.Details = wire.Details(t, l.asns.Of)
	}
	return r
}

// labelsOf returns a destination's labels, for reading only, and its origin.
func (s *Service) labelsOf(dest route.Addr) (labels map[string]string, origin uint32) {
	s.store.Catalog(func(c *catalog.State) { labels, origin = c.Labels(dest), uint32(c.Origins().Of(dest)) })
	return labels, origin
}

// reporting returns the open events that report a path as changed.
func (s *Service) reporting(vp *shard.VantagePoint, d routeset.Dest) (ids []uint64) {
	for _, id := range vp.Reporting(d) {
		if e := s.event(id); e != nil && e.Status == event.Open {
			ids = append(ids, uint64(id))
		}
	}
	return ids
}
