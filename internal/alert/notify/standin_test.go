package notify

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

type noQuorum struct{ host.Host }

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
		"posted by the others":  {"1", ValidFor - time.Minute, false, false},
		"closed by the others":  {"1", 2 * time.Minute, false, false},
		"another cluster's":     {"2", 9 * time.Minute, false, false},
		"while there is quorum": {"1", 9 * time.Minute, true, false},
	} {
		labels := map[string]string{"alertname": "RoutingEvent", "event": c.event, "rule": "cut", "severity": "warning"}
		posted := make(chan []Posted, 1)
		mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			alerts := []Posted{{Labels: labels, EndsAt: time.Now().Add(c.left)}}
			if r.Method == http.MethodGet {
				_ = json.NewEncoder(w).Encode(alerts)
			} else if json.NewDecoder(r.Body).Decode(&alerts) == nil {
				posted <- alerts
			}
		}))
		d := dispatcherOf(holding(t, firing("team", ""))) // a label which Alertmanager drops
		if !c.quorum {
			d.Host = noQuorum{}
		}
		err := d.prolong(t.Context(), alert.Config{}, &Receiver{Receiver: alert.Receiver{Name: "am", Alertmanager: mock.URL}})
		if mock.Close(); err != nil || (len(posted) == 1) != c.prolonged || c.prolonged && time.Until((<-posted)[0].EndsAt) <= c.left {
			t.Errorf("%s: prolonged should be %v: %v", name, c.prolonged, err)
		}
	}
}

func TestAServerWithNoQuorumLooksAfterADegradationsAlert(t *testing.T) {
	d := dispatcherOf(holding(t, alert.State{Degraded: []*alert.Degraded{{}}}))
	d.Host = noQuorum{}
	address, requests := refusing(t)
	err := d.prolong(t.Context(), alert.Config{}, &Receiver{Receiver: alert.Receiver{Alertmanager: address}})
	if requests.Load() == 0 {
		t.Errorf("Alertmanager was not asked what it holds: %v", err)
	}
}
