package maintenance

import (
	"context"
	"fmt"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/store/watched"
)

// halfBlind has an undone event of 60 paths, of which the first 40 are traced back. The last 15 have lapses of their own.
type halfBlind struct {
	hosttest.MovedOn
	first int
}

func (halfBlind) Among(*watched.Own, *border.Region) host.Paths { return halfBlind{first: 45} }

func (h halfBlind) ListPaths(_ context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	res := &api.ListPathsResponse{}
	for i := h.first; i < 60; i++ {
		p := &api.Path{VantagePoint: "ams", Destination: fmt.Sprint("203.0.113.", i), Route: hosttest.Via("2", 1), Staleness: api.Staleness_STALENESS_SUSPECTED}
		if req.GetEventId() != 0 {
			p.OldRoute = p.GetRoute()
		} else if i < 40 {
			p.Route, p.Current = hosttest.Via("2", 25), new(true)
		}
		res.Paths = append(res.Paths, p)
	}
	return res, nil
}

func TestTracesOfWatchedPathsDoNotBringUnwatchedOnesBack(t *testing.T) {
	keeper := &Keeper{Book: &inventory.Book{Client: &host.Client{Host: halfBlind{}}}}
	w := &work{Window: &api.Window{EventIds: []uint64{1}}, unseen: map[string][]*unseen{"ams": {{vp: "ams", own: &watched.Own{Lasting: true}, lasting: true}}}}
	if got, _, err := keeper.aftermath(t.Context(), w, func([]*api.Path) {}); err != nil || got.GetPaths() != 15 || got.GetPresumed() != 5 {
		t.Errorf("%d are not back and %d presumed so: %v", got.GetPaths(), got.GetPresumed(), err)
	}
}
