package notify

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/store/catalog"
)

func TestARestoredClusterResolvesOnlyTheAlertsThatItHasForgotten(t *testing.T) {
	for name, c := range map[string]struct {
		restore         uint64
		event, site     string
		after, unposted time.Duration
		resolved        bool
	}{
		"forgotten":                    {1, "2", "here", findAgainWithin, time.Hour, true},
		"not yet looked for":           {1, "2", "here", time.Minute, time.Hour, false},
		"in the backup":                {1, "1", "here", findAgainWithin, time.Hour, false},
		"of another cluster's rule":    {1, "2", "there", findAgainWithin, time.Hour, false},
		"of a cluster that still runs": {1, "2", "here", findAgainWithin, time.Minute, false},
		"of one that stopped later":    {1, "2", "here", 2 * time.Hour, time.Hour, false},
		"with no restore":              {0, "2", "here", findAgainWithin, time.Hour, false},
	} {
		labels := map[string]string{"alertname": "RoutingEvent", "event": c.event, "rule": "cut", "severity": "warning", "site": c.site}
		posted := make(chan []Posted, 2)
		mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// The end says nothing of the last posting, since releases differ in how long an alert is valid.
			alerts := []Posted{{Labels: labels, EndsAt: time.Now().Add(15 * time.Minute), UpdatedAt: time.Now().Add(-c.unposted)}}
			if r.Method == http.MethodGet {
				_ = json.NewEncoder(w).Encode(alerts)
			} else if json.NewDecoder(r.Body).Decode(&alerts) == nil {
				posted <- alerts
			}
		}))
		s := holding(t, firing("site", "here"))
		if _, err := s.Commit(t.Context(), catalog.Opening(s.Now, s.Now, c.restore)); err != nil {
			t.Fatal(err)
		}
		cfg := alert.Config{Rules: []alert.Rule{{Name: "cut", MinUnreachable: 5, AlertLabels: map[string]string{"site": "here"}}}}
		h := &heir{Dispatcher: dispatcherOf(s), cfg: cfg, to: &Receiver{Receiver: alert.Receiver{Name: "am", Alertmanager: mock.URL}}}
		for range 2 {
			if err := h.step(t.Context()); err != nil {
				t.Fatal(err)
			}
			s.Now = s.Now.Add(c.after)
		}
		if mock.Close(); (len(posted) > 0) != c.resolved || c.resolved && time.Until((<-posted)[0].EndsAt) > 0 {
			t.Errorf("%s: resolved should be %v", name, c.resolved)
		}
	}
}
