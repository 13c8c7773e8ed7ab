package limit

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/api"
)

func TestTheOldestWatcherOverHTTP1GivesWayToANewStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan string, 2*maxStreams)
		handler := New().Guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if <-r.Context().Done(); errors.Is(context.Cause(r.Context()), ErrDisplaced) {
				ended <- r.Host
			}
		}))
		open := func(name, procedure string, version int) (served bool) {
			r, over := httptest.NewRequestWithContext(t.Context(), http.MethodPost, procedure, nil), make(chan struct{}, 1)
			r.Host, r.ProtoMajor = name, version
			go func() {
				handler.ServeHTTP(httptest.NewRecorder(), r)
				over <- struct{}{}
			}()
			synctest.Wait()
			return len(over) == 0
		}
		open("listing", api.ChangewatchStreamPathsProcedure, 1)
		open("pinged", api.ChangewatchWatchEventsProcedure, 2)
		open("follower", api.ChangewatchFollowMembershipProcedure, 1)
		for n := range maxStreams - 3 {
			open(fmt.Sprint("watcher", n), api.ChangewatchWatchEventsProcedure, 1)
		}
		if open("early", api.ChangewatchWatchEventsProcedure, 1) {
			t.Error("a stream gave way at once")
		}
		time.Sleep(StallTimeout)
		if !open("a", api.ChangewatchWatchEventsProcedure, 1) || !open("b", api.ChangewatchStreamPathsProcedure, 2) {
			t.Fatal("a new stream was refused")
		}
		if got := []string{<-ended, <-ended}; !slices.Equal(got, []string{"follower", "watcher0"}) || len(ended) > 0 {
			t.Errorf("it ended %v and %d more", got, len(ended))
		}
	})
}
