package query

import (
	"context"

	"changewatch.dev/changewatch/api"
)

// MembershipAlike is GetMembership for a caller that sends api.AlikeHeader.
func (s *Service) MembershipAlike(ctx context.Context, req *api.MembershipRequest) (*api.MembershipUpdate, error) {
	return s.membership(ctx, req, true)
}

// LimitUpdates lets a small world need several updates.
func (s *Service) LimitUpdates(bytes int) { s.updateBytes = bytes }

// TakeEveryTurn stands for long answers that keep all the cores that they may have.
func (s *Service) TakeEveryTurn() {
	for len(s.slots) < cap(s.slots) {
		s.slots <- struct{}{}
	}
}
