package query

import (
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

type countQuestion struct {
	Choice choice
	Sets   bool
}

// CountPaths returns the number of paths that ListPaths would list.
func (s *Service) CountPaths(ctx context.Context, req *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	if needsSifting(req) {
		return s.countSifted(ctx, req)
	}
	return atOneEdition(ctx, s.tryCount, req)
}

func (s *Service) tryCount(ctx context.Context, req *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	a := s.begin(ctx)
	c, err := a.parseChoice(req)
	if err != nil {
		return nil, err
	}
	if req.GetSets() && c.Filter.VP == "" {
		return nil, invalid("sets are for one vantage point at a time: name it in the filter")
	}
	shards := a.shardsOf(c.Filter.VP)
	c.Edition = s.editionFor(shards)
	parts, err := countOp.askAll(a, shards, &countQuestion{c, req.GetSets()})
	if err != nil {
		return nil, err
	}
	watched, err := a.watchedUpTo(c)
	if err != nil {
		return nil, err
	}
	res := &api.CountPathsResponse{AsOf: a.asOf(), States: map[string]uint32{}, Watched: watched}
	for _, part := range parts {
		res.Paths, res.Accounts = res.Paths+part.GetPaths(), append(res.Accounts, part.GetAccounts()...)
		for state, n := range part.GetStates() {
			res.States[state] += n
		}
	}
	return res, nil
}

var countOp = newOp("count", func(r *read, q *countQuestion) (*api.CountPathsResponse, error) {
	return untorn(r, &q.Choice, q.answer)
})

func (q *countQuestion) answer(r *read) (*api.CountPathsResponse, error) {
	c, err := r.chooser(&q.Choice)
	if err != nil {
		return nil, err
	}
	lo, hi, err := r.vantagePoints(c.Filter.VP)
	if err != nil {
		return nil, err
	}
	res := &api.CountPathsResponse{States: map[string]uint32{}}
	if len(c.Through) == 1 && len(c.Hidden) == 0 && c.At == 0 && c.Own == nil && c.Filter.anyDest() && len(c.Only) == 0 && c.OneIn <= 1 && !q.Sets {
		// The index counts without visiting the paths.
		return res, r.hold(func(s *shard.State) error {
			for _, vp := range s.VPs()[lo:hi] {
				if c.from(vp.Name) {
					res.Paths += uint32(vp.Routes.Count(c.Through[0]))
				}
			}
			return nil
		})
	}
	for vp := lo; vp < hi; vp++ {
		if !q.Sets {
			if vp, err = c.skip(vp, hi); vp == hi || err != nil {
				return res, err
			}
		}
		sets, err := c.byState(vp)
		if err != nil {
			return nil, err
		}
		for state, paths := range sets {
			if paths == nil {
				continue
			}
			n := uint32(paths.GetCardinality())
			if res.Paths += n; c.accounted() {
				res.States[ledger.State(state).String()] += n
			}
		}
		if q.Sets {
			res.Accounts = append(res.Accounts, &api.Account{VantagePoint: string(c.Filter.VP), Shard: uint32(r.index), Sets: pathSets(sets)})
		}
	}
	return res, nil
}

// byState splits the chosen paths of one vantage point by state. Paths that have none are under ledger.None.
func (c *chooser) byState(index int) (sets [ledger.States]*roaring.Bitmap, err error) {
	paths, err := c.choose(index)
	if err != nil || paths.IsEmpty() {
		return sets, err
	}
	if !c.accounted() {
		sets[ledger.None] = paths
		return sets, nil
	}
	err = c.step(func(s *shard.State) error {
		account, err := c.account(s, s.VPs()[index])
		for state, n := range account.Counts() {
			if state := ledger.State(state); n > 0 && wanted(c.States, state) && paths.Intersects(account.Paths(state)) {
				sets[state] = roaring.And(paths, account.Paths(state))
			}
		}
		return err
	})
	return sets, err
}

// pathSets encodes the sets that are not nil, and may rearrange them.
func pathSets(sets [ledger.States]*roaring.Bitmap) []*api.PathSet {
	var out []*api.PathSet
	for state, paths := range sets {
		if paths != nil {
			paths.RunOptimize()
			data, _ := paths.ToBytes() // writing to memory cannot fail
			out = append(out, &api.PathSet{State: api.PathState(state), Destinations: data})
		}
	}
	return out
}
