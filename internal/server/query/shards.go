package query

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

// An answer chooses its shards by the catalog as it is here, so that both can be brought up to date at once.
// A vantage point that is placed never moves. For one that is not, and for the list of all shards, the catalog has the last word.

var errGrown = connect.NewError(connect.CodeUnavailable, errors.New("this server has only just heard of some shards: ask again"))

func (s *Service) placement() (p catalog.Placement) {
	s.store.Catalog(func(c *catalog.State) { p = c.Placement() })
	return p
}

// ShardOf returns a vantage point's shard, as far as the catalog here knows.
func (s *Service) ShardOf(vp route.VP) int { return s.placement().Of(vp, s.store.FirstShards()) }

// shardOf returns the only shard that may have had a vantage point before the answer began.
func (a *answer) shardOf(vp route.VP) int {
	if index, placed := a.placement().Shards[vp]; placed {
		return index
	}
	a.unlocated = a.confirmCatalog()
	return a.ShardOf(vp)
}

// shardsOf returns the shard of a vantage point, or every shard if none is named.
func (a *answer) shardsOf(vp route.VP) (shards []int) {
	if vp != "" {
		shards = []int{a.shardOf(vp)}
	} else {
		shards = make([]int, a.countShards())
		for i := range shards {
			shards[i] = i
		}
	}
	return slices.DeleteFunc(shards, func(index int) bool { return slices.Contains(a.omitted, index) })
}

// countShards gives the same number throughout an answer.
func (a *answer) countShards() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.counted == 0 {
		a.counted = a.store.Shards()
	}
	return a.counted
}

// checkCount fails if the catalog, which is now up to date, has vantage points in a shard that was not counted.
func (a *answer) checkCount() error {
	needed := max(a.placement().Span, a.store.FirstShards())
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.counted != 0 && a.counted < needed {
		return errGrown
	}
	return nil
}

// Strangers returns those of some vantage points that a shard has never had.
func (s *Service) Strangers(ctx context.Context, index int, vps []route.VP) ([]route.VP, error) {
	strangers, err := strangersOp.ask(s.begin(ctx), index, &vps)
	if err != nil {
		return nil, err
	}
	return *strangers, nil
}

var strangersOp = newOp("strangers", func(r *read, vps *[]route.VP) (*[]route.VP, error) {
	strangers := new([]route.VP)
	return strangers, r.hold(func(s *shard.State) error {
		*strangers = slices.DeleteFunc(slices.Clone(*vps), func(vp route.VP) bool { return s.VP(vp) != nil })
		return nil
	})
})
