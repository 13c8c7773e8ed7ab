package oncall

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/store/catalog"
)

const quorumTakes = 10 * time.Millisecond

// opening has one more event each time that it is asked.
type opening struct {
	hosttest.MovedOn
	events []*api.Event
}

func (h *opening) ListEvents(context.Context, *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	time.Sleep(quorumTakes)
	h.events = append(h.events, &api.Event{Id: uint64(len(h.events) + 1)})
	return &api.ListEventsResponse{Events: h.events}, nil
}

func TestAHistoryAndItsEventsWaitSideBySideUnlessItNamesALaterOne(t *testing.T) {
	for named, want := range map[uint64][]uint64{1: {1}, 2: {1, 2}} {
		synctest.Test(t, func(t *testing.T) {
			desk := New(&opening{}, func(read func(*catalog.State)) { read(catalog.New()) }, slog.New(slog.DiscardHandler))
			history := &api.GetHistoryResponse{Changes: []*api.Change{{EventId: named}}}
			began := time.Now()
			_, err := desk.Interceptor().WrapUnary(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
				time.Sleep(2 * quorumTakes)
				return connect.NewResponse(history), nil
			})(t.Context(), connect.NewRequest(&api.GetHistoryRequest{VantagePoint: "ams", Destination: "203.0.113.1"}))
			if took := time.Since(began); err != nil || !slices.Equal(history.GetEventIds(), want) || took != time.Duration(1+len(want))*quorumTakes {
				t.Errorf("events %v after %v, want %v: %v", history.GetEventIds(), took, want, err)
			}
		})
	}
}
