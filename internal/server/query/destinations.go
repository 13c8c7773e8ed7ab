package query

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Response is what a destination does with probes. Where vantage points differ, the highest counts.
type Response uint8

// A destination Ignores probes that seem to get to its network, and is OutOfReach if they do not, or it has gone dark.
const (
	Unrouted Response = iota
	Ignores
	OutOfReach
	Answers
)

// responseOf goes by a path's stored route. "Host unreachable" and silence are an outage only if the path used to get further.
func responseOf(vp *shard.VantagePoint, d routeset.Dest, r route.Route, dest route.Addr) Response {
	noSuchHost := uint8(3)
	if dest.IP().Is4() {
		noSuchHost = 1
	}
	switch {
	case r.Stop == route.Reached:
		return Answers
	case r.Stop.Broken() && (r.Stop != route.Unreachable || r.Code != noSuchHost):
		return OutOfReach
	}
	if spell, ok := vp.Spell(d); ok && spell.Counts() {
		return OutOfReach
	}
	return Ignores
}

// destinationsQuestion asks for the first Size destinations from an address on.
type destinationsQuestion struct {
	Filter filter
	From   route.Addr
	Size   int
	// Edition is as in a choice.
	Edition *uint64 `cbor:",omitempty"`
}

type trackedDest struct {
	_        struct{} `cbor:",toarray"`
	Addr     route.Addr
	Paths    uint32
	Response Response
}

// routesAsked is how many of a shard's routes to a destination tell its Response. All of them would be a hundred million.
const routesAsked = 2

var destinationsOp = newOp("destinations", func(r *read, q *destinationsQuestion) (*[]trackedDest, error) {
	return untorn(r, &choice{Filter: q.Filter, Edition: q.Edition}, q.answer)
})

func (q *destinationsQuestion) answer(r *read) (*[]trackedDest, error) {
	matching, errDests := r.matching(q.Filter)
	lo, hi, err := r.vantagePoints(q.Filter.VP)
	if err = cmp.Or(errDests, err); err != nil {
		return nil, err
	}
	var addrs []route.Addr
	tracked, from := roaring.New(), r.sources(q.Filter)
	vps := func(s *shard.State) []*shard.VantagePoint {
		return slices.DeleteFunc(slices.Clone(s.VPs()[lo:hi]), func(vp *shard.VantagePoint) bool { return !from(vp.Name) })
	}
	err = r.step(func(s *shard.State) error {
		for _, vp := range vps(s) {
			tracked.Or(matching.at(vp).among(vp.Routes.Tracked()))
		}
		_, addrs = s.Table().Numbered()
		return nil
	})
	dests := slices.DeleteFunc(slices.Collect(routeset.Dests(tracked)), func(d routeset.Dest) bool { return addrs[d].Compare(q.From) < 0 })
	if len(dests) > q.Size {
		slices.SortFunc(dests, func(a, b routeset.Dest) int { return addrs[a].Compare(addrs[b]) })
	}
	rows := make([]trackedDest, min(len(dests), q.Size))
	for first := 0; first < len(rows) && err == nil; first += pathsAtOnce {
		err = r.step(func(s *shard.State) error {
			for i, asked := first, vps(s); i < min(first+pathsAtOnce, len(rows)); i++ {
				rows[i] = trackedBy(s, asked, dests[i], addrs[dests[i]])
			}
			return nil
		})
	}
	return &rows, err
}

func trackedBy(s *shard.State, vps []*shard.VantagePoint, d routeset.Dest, addr route.Addr) trackedDest {
	var buf [route.MaxHops + 1]route.Addr
	row, asked := trackedDest{Addr: addr}, 0
	for _, vp := range vps {
		if !vp.Routes.Tracked().Contains(uint32(d)) {
			continue
		}
		if row.Paths++; asked < routesAsked {
			if way, routed := vp.Routes.Route(d, buf[:0]); routed {
				if guess := s.Prediction(vp, d); route.ReachOf(way, guess.Route) == route.Short {
					way = guess.Route // an open event has cut it off since its last trace
				}
				row.Response, asked = max(row.Response, responseOf(vp, d, way, addr)), asked+1
			}
		}
	}
	return row
}

// Replies returns the Response of every destination that a vantage point tracks.
func (s *Service) Replies(ctx context.Context) (map[route.Addr]Response, error) {
	a := s.begin(ctx)
	parts, err := repliesOp.askAll(a, a.shardsOf(""), &destinationsQuestion{Size: math.MaxInt})
	if err != nil {
		return nil, err
	}
	all := map[route.Addr]Response{}
	for _, part := range parts {
		for _, row := range *part {
			all[row.Addr] = max(all[row.Addr], row.Response)
		}
	}
	return all, nil
}

var repliesOp = newOp("replies", func(r *read, q *destinationsQuestion) (*[]trackedDest, error) { return q.answer(r) })

// ListDestinations returns a page of those that any vantage point tracks, or that a new one would.
func (s *Service) ListDestinations(ctx context.Context, req *api.ListDestinationsRequest) (res *api.ListDestinationsResponse, err error) {
	const attempts = 3
	for range attempts {
		if res, err = atOneEdition(ctx, s.readDestinations, req); err != nil {
			return nil, err
		}
		// Labels and origins are read after the shards have chosen by them.
		if f := req.GetFilter(); !slices.ContainsFunc(res.Destinations, func(d *api.TrackedDestination) bool {
			return !wire.HasLabels(d.Labels, f.GetLabels()) || f.GetAsn() != 0 && d.Asn != f.GetAsn()
		}) {
			return res, nil
		}
	}
	return nil, errEdited
}

func (s *Service) readDestinations(ctx context.Context, req *api.ListDestinationsRequest) (*api.ListDestinationsResponse, error) {
	size, errSize := pageSize(req.GetPageSize(), usualPage, largestPage)
	a := s.begin(ctx)
	f, errFilter := a.parseFilter(req.GetFilter())
	q := &destinationsQuestion{Filter: f, Size: size + 1}
	if q.From, _ = route.ParseAddr(req.GetPageToken()); req.GetPageToken() != "" && !q.From.Answers() {
		return nil, errToken
	} else if err := cmp.Or(errSize, errFilter); err != nil {
		return nil, err
	}
	q.Edition = new(s.lastEdit()) // even for one shard, since the catalog gives a part of the page
	parts, err := destinationsOp.askAll(a, a.shardsOf(f.VP), q)
	if err != nil {
		return nil, err
	}
	rows := map[route.Addr]trackedDest{}
	for _, addr := range s.common(q) {
		rows[addr] = trackedDest{}
	}
	for _, part := range parts {
		for _, row := range *part {
			rows[row.Addr] = trackedDest{Paths: rows[row.Addr].Paths + row.Paths, Response: max(rows[row.Addr].Response, row.Response)}
		}
	}
	res, addrs := &api.ListDestinationsResponse{AsOf: a.asOf()}, slices.SortedFunc(maps.Keys(rows), route.Addr.Compare)
	if len(addrs) > size {
		addrs, res.NextPageToken = addrs[:size], addrs[size].String()
	}
	s.store.Catalog(func(c *catalog.State) {
		for _, addr := range addrs {
			d := &api.TrackedDestination{
				Address: addr.String(), Asn: uint32(c.Origins().Of(addr)), Labels: c.Labels(addr), VantagePoints: rows[addr].Paths, Excluded: c.Rules().Excludes(addr),
			}
			if prefix, listed := c.Targets().Owner(addr); listed {
				d.Prefix = prefix.String()
			}
			if response := rows[addr].Response; response != Unrouted {
				d.Answers = new(response == Answers)
			}
			res.Destinations = append(res.Destinations, d)
		}
	})
	if s.lastEdit() != *q.Edition {
		return nil, errOvertaken
	}
	return res, nil
}

// common answers the question for a vantage point that is yet to come.
func (s *Service) common(q *destinationsQuestion) (found []route.Addr) {
	var all []route.Addr
	s.store.Catalog(func(c *catalog.State) { all = c.Common() })
	first, _ := slices.BinarySearchFunc(all, q.From, route.Addr.Compare)
	for some := range slices.Chunk(all[first:], destsAtOnce) {
		if q.Filter.VP != "" || len(q.Filter.VPLabels) > 0 || len(found) >= q.Size {
			break
		}
		s.store.Catalog(func(c *catalog.State) {
			found = append(found, slices.DeleteFunc(slices.Clone(some), func(addr route.Addr) bool { return !q.Filter.matches(c, addr) })...)
		})
	}
	return found
}
