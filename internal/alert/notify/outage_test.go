package notify

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
)

func TestAFiringAlertOutlastsTheClustersOutage(t *testing.T) {
	posted := make(chan []Posted, 1)
	mock := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []Posted
		_ = json.NewDecoder(r.Body).Decode(&alerts)
		posted <- alerts
	}))
	defer mock.Close()
	now := time.Now()
	if err := load(t, alert.Receiver{Name: "am", Alertmanager: mock.URL}).Post(t.Context(), route.TimeOf(now), now, []Posted{{StartsAt: now}}); err != nil {
		t.Fatal(err)
	}
	if lasts := (<-posted)[0].EndsAt.Sub(now); lasts < time.Hour {
		t.Errorf("unless it is posted again, Alertmanager resolves it after %v", lasts.Round(time.Minute))
	}
}
