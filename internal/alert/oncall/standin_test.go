package oncall

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/notify"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

type noQuorum struct{ Host }

func (noQuorum) ReadCatalog(context.Context, func(*catalog.State)) (route.Time, error) {
	return 0, errors.New("no quorum")
}

func TestAServerWithNoQuorumKeepsOnlyItsNeglectedAlertsFiring(t *testing.T) {
	for name, c := range map[string]struct {
		event     string
		left      time.Duration
		quorum    bool
		prolonged bool
	}{
		"neglected":             {"1", 9 * time.Minute, false, true},
		"posted by the others":  {"1", notify.ValidFor - time.Minute, false, false},
		"closed by the others":  {"1", 2 * time.Minute, false, false},
		"another cluster's":     {"2", 9 * time.Minute, false, false},
		"while there is quorum": {"1", 9 * time.Minute, true, false},
	} {
		labels := map[string]string{"alertname": "RoutingEvent", "event": c.event, "rule": "cut", "severity": "warning"}
		posted := make(chan []notify.Posted, 1)
		mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			alerts := []notify.Posted{{Labels: labels, EndsAt: time.Now().Add(c.left)}}
			if r.Method == http.MethodGet {
				_ = json.NewEncoder(w).Encode(alerts)
			} else if json.NewDecoder(r.Body).Decode(&alerts) == nil {
				posted <- alerts
			}
		}))
		s, rule := newScene(t), cut
		rule.AlertLabels = map[string]string{"team": ""} // which Alertmanager drops
		if err := s.watcher.SetAlerts(alert.Config{Rules: []alert.Rule{rule}, Receivers: []alert.Receiver{{Name: "am", Alertmanager: mock.URL}}}); err != nil {
			t.Fatal(err)
		}
		s.refuse("ams", 10)
		if s.run(alert.DefaultWait); !c.quorum {
			s.watcher.host = noQuorum{}
		}
		cfg := s.watcher.setup.Load()
		err := s.watcher.prolong(t.Context(), cfg, cfg.receivers[0])
		if mock.Close(); err != nil || (len(posted) == 1) != c.prolonged || c.prolonged && time.Until((<-posted)[0].EndsAt) <= c.left {
			t.Errorf("%s: prolonged should be %v: %v", name, c.prolonged, err)
		}
	}
}
