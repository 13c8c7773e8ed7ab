package bench

import (
	"context"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/lab/score"
)

// ownPaths hides from the scorer the vantage points that other parts of the run answer for.
type ownPaths struct {
	*client.Client
	others map[string]bool
}

func (c ownPaths) GetMembership(ctx context.Context, req *api.MembershipRequest) (*api.MembershipUpdate, error) {
	u, err := c.Client.GetMembership(ctx, req)
	if err == nil {
		u.Accounts = slices.DeleteFunc(u.Accounts, func(a *api.Account) bool { return c.others[a.VantagePoint] })
	}
	return u, err
}

// dropCompleteness removes the scores that set the product's estimate for a whole event against one part's paths.
func dropCompleteness(result *score.Result) {
	result.CompletenessError = nil
	for i := range result.Events {
		result.Events[i].MissingEstimate120, result.Events[i].CompletenessError120 = nil, nil
	}
}
