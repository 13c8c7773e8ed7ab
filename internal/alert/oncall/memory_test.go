package oncall

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/store/catalog"
)

func TestHarmsAreRememberedByTheirBytes(t *testing.T) {
	var c harms
	large, kept := roundHarm{labels: map[string]digest.Spell{strings.Repeat("x", 1<<20): {}}}, 0
	for id := range uint64(1000) {
		c.get(naming{}, harmKey{event: id})
		c.put(naming{}, harmKey{event: id}, large)
	}
	for id := range uint64(1000) {
		if _, found := c.get(naming{}, harmKey{event: id}); found {
			kept++
		}
	}
	if kept != 255 {
		t.Errorf("%d of a MiB each are kept", kept)
	}
}

type slowlyRanked struct{ *reranked }

func (h slowlyRanked) GetEvent(ctx context.Context, req *api.GetEventRequest) (*api.GetEventResponse, error) {
	time.Sleep(time.Second)
	return h.reranked.GetEvent(ctx, req)
}

func TestManyWatchersShareOneEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := slowlyRanked{&reranked{catalog: catalog.New()}}
		d := New(host, nil, nil)
		var watchers sync.WaitGroup
		for range 100 {
			watchers.Go(func() {
				if _, err := d.addEffects(t.Context(), []*api.Event{undoneEvent()}, nil); err != nil {
					t.Error(err)
				}
			})
		}
		if watchers.Wait(); host.ranked != 1 {
			t.Errorf("the event was ranked %d times", host.ranked)
		}
	})
}

func TestAReportUntilTheZeroTimeIsRefused(t *testing.T) {
	_, err := New(&loneHost{catalog: catalog.New()}, nil, nil).GetSummary(t.Context(), &api.GetSummaryRequest{Until: timestamppb.New(time.Time{})})
	if connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Error(err)
	}
}
