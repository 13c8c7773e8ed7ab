package impact

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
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
		server := slowlyRanked{&reranked{catalog: catalog.New()}}
		d := assessorOf(server)
		var watchers sync.WaitGroup
		for range 100 {
			watchers.Go(func() {
				if _, err := d.AddEffects(t.Context(), []*api.Event{hosttest.UndoneEvent()}, nil); err != nil {
					t.Error(err)
				}
			})
		}
		if watchers.Wait(); server.ranked != 1 {
			t.Errorf("the event was ranked %d times", server.ranked)
		}
	})
}

func TestAReportUntilTheZeroTimeIsRefused(t *testing.T) {
	_, err := assessorOf(&hosttest.Lone{Catalog: catalog.New()}).GetSummary(t.Context(), &api.GetSummaryRequest{Until: timestamppb.New(time.Time{})})
	if connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Error(err)
	}
}

// grown lists an event of some size, whatever it once counted.
type grown struct {
	hosttest.MovedOn
	size, listed int
}

func (h *grown) ListPaths(_ context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	from, _ := strconv.Atoi(req.GetPageToken())
	all := h.size / int(max(req.GetOneIn(), 1))
	n := min(int(req.GetPageSize()), all-from)
	res := &api.ListPathsResponse{Paths: slices.Repeat([]*api.Path{{Destination: "203.0.113.1"}}, n)}
	if h.listed += n; from+n < all {
		res.NextPageToken = strconv.Itoa(from + n)
	}
	return res, nil
}

func TestTheSampleOfAnEventThatHasGrownSinceItsCountStaysSmall(t *testing.T) {
	server, young := &grown{size: 500_000}, &api.Event{Id: 1, Tally: &api.Tally{Reported: 1500}}
	sample, _, err := assessorOf(server).SampleOf(t.Context(), young, nil, host.SampleSize, false)
	if err != nil || len(sample) < host.SampleSize || len(sample) > 5*host.SampleSize || server.listed > server.size/10 {
		t.Errorf("a sample of %d paths, after listing %d: %v", len(sample), server.listed, err)
	}
}
