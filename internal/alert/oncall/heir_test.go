package oncall

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/notify"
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
		posted := make(chan []notify.Posted, 2)
		mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// The end says nothing of the last posting, since releases differ in how long an alert is valid.
			alerts := []notify.Posted{{Labels: labels, EndsAt: time.Now().Add(15 * time.Minute), UpdatedAt: time.Now().Add(-c.unposted)}}
			if r.Method == http.MethodGet {
				_ = json.NewEncoder(w).Encode(alerts)
			} else if json.NewDecoder(r.Body).Decode(&alerts) == nil {
				posted <- alerts
			}
		}))
		s, rule := newScene(t), cut
		rule.AlertLabels = map[string]string{"site": "here"}
		if err := s.watcher.SetAlerts(alert.Config{Rules: []alert.Rule{rule}, Receivers: []alert.Receiver{{Name: "am", Alertmanager: mock.URL}}}); err != nil {
			t.Fatal(err)
		}
		s.refuse("ams", 10)
		s.run(alert.DefaultWait)
		if _, err := s.Commit(t.Context(), catalog.Opening(s.now, s.now, c.restore)); err != nil {
			t.Fatal(err)
		}
		cfg := s.watcher.setup.Load()
		h := &heir{Desk: s.watcher.Desk, cfg: cfg.Config, to: cfg.receivers[0]}
		for range 2 {
			if err := h.step(t.Context()); err != nil {
				t.Fatal(err)
			}
			s.now = s.now.Add(c.after)
		}
		if mock.Close(); (len(posted) > 0) != c.resolved || c.resolved && time.Until((<-posted)[0].EndsAt) > 0 {
			t.Errorf("%s: resolved should be %v", name, c.resolved)
		}
	}
}
