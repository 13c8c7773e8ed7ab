package client_test

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/api"
)

type trickling struct {
	http.ResponseWriter
	pause time.Duration
}

func (t trickling) Write(p []byte) (int, error) {
	for i := range p {
		if _, err := t.ResponseWriter.Write(p[i : i+1]); err != nil {
			return i, err
		}
		t.ResponseWriter.(http.Flusher).Flush()
		time.Sleep(t.pause)
	}
	return len(p), nil
}

func TestAnAnswerThatIsArrivingIsNotAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, other := &fake{name: strings.Repeat("a", 20), trickle: 300 * time.Millisecond}, &fake{name: "b"}
		if _, err := cluster(t, slow, other).GetRoute(t.Context(), &api.GetRouteRequest{}); err != nil || other.requests.Load() > 0 {
			t.Errorf("the other server had %d requests: %v", other.requests.Load(), err)
		}
		time.Sleep(time.Minute)
	})
}

func TestAServerWhoseAnswerTookTooLongIsAskedLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cluster(t, &fake{name: strings.Repeat("a", 60), trickle: 300 * time.Millisecond}, &fake{name: "b"})
		if _, err := c.GetRoute(t.Context(), &api.GetRouteRequest{}); err == nil {
			t.Error("an answer was taken after 18 s")
		}
		if res, err := c.GetRoute(t.Context(), &api.GetRouteRequest{}); err != nil || res.GetVantagePoint() != "b" {
			t.Errorf("the next read got %v, %v", res, err)
		}
		time.Sleep(time.Minute)
	})
}
