package bench

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/lab/score"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// readsAtOnce is how many questions about one vantage point the final checks ask at a time.
	readsAtOnce = 8
	// maxAudited is the full size. In a larger run the audit asks about that many vantage points, evenly spaced.
	maxAudited = 400
)

// view is the cluster as the scorer sees it: without the vantage points that other parts of the run answer for.
type view struct {
	*client.Client
	others map[string]bool
	// each has a client for each server.
	each []*client.Client
}

func (v view) GetMembership(ctx context.Context, req *api.MembershipRequest) (*api.MembershipUpdate, error) {
	u, err := v.Client.GetMembership(ctx, req)
	if err == nil {
		u.Accounts = slices.DeleteFunc(u.Accounts, func(a *api.Account) bool { return v.others[a.VantagePoint] })
	}
	return u, err
}

// CountPaths spreads the final audit's questions over the servers. At full size there are about 400,000.
func (v view) CountPaths(ctx context.Context, req *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	return v.each[rand.IntN(len(v.each))].CountPaths(ctx, req)
}

// auditor overlaps those questions, and bounds their number.
type auditor struct {
	score.Product
	// vps counts the vantage points of all parts.
	vps int
}

func (p auditor) Through(ctx context.Context, vp int, hops []route.Addr) ([]*roaring.Bitmap, error) {
	sets, asked := make([]*roaring.Bitmap, len(hops)), vp*maxAudited%p.vps < maxAudited
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readsAtOnce)
	for i := range hops {
		if !asked {
			sets[i] = roaring.New() // only its paths with a history are audited, and counted as checked
			continue
		}
		g.Go(func() error {
			one, err := p.Product.Through(ctx, vp, hops[i:i+1])
			copy(sets[i:], one)
			return err
		})
	}
	return sets, g.Wait()
}

// dropCompleteness removes the scores that set the product's estimate for a whole event against one part's paths.
func dropCompleteness(result *score.Result) {
	result.CompletenessError, result.FalseComplete = nil, nil
	for i := range result.Events {
		result.Events[i].MissingEstimate120, result.Events[i].CompletenessError120, result.Events[i].Claimed120 = nil, nil, 0
	}
}
