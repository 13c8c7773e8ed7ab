//go:build knownissues

package impact

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// manyShards takes long over any one event, but well within what a client waits.
type manyShards struct{ *reranked }

func (manyShards) GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error) {
	time.Sleep(client.MaxAge * 6 / 10)
	return &api.GetEventResponse{Event: hosttest.UndoneEvent()}, nil
}

func TestAPageOfEventsIsAnsweredInTimeIfEachOfThemIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events := make([]*api.Event, 80)
		for i := range events {
			events[i] = hosttest.UndoneEvent()
			events[i].Id = uint64(i + 1)
		}
		began := time.Now()
		n, err := assessorOf(manyShards{&reranked{catalog: catalog.New()}}).AddEffects(t.Context(), events, nil)
		if err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); took >= client.MaxAge {
			t.Errorf("a page of %d events took %v, and a client gives up after %v", n, took, client.MaxAge)
		}
	})
}
