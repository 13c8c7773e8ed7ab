package notify_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/notify"
	"changewatch.dev/changewatch/internal/route"
)

// pager is an Alertmanager that refuses a whole request for one alert, and whose clock is behind.
type pager struct {
	mirror notify.Mirror
	to     *notify.Receiver
	state  alert.State
	now    route.Time
	behind time.Duration
	ends   map[string]time.Time
}

func newPager(t *testing.T) *pager {
	p := &pager{now: 1_800_000_000_000, ends: map[string]time.Time{}}
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var alerts []notify.Posted
		bad := func(a notify.Posted) bool { return a.Labels["rule"] == "bad" || a.EndsAt.Before(a.StartsAt) }
		if json.NewDecoder(r.Body).Decode(&alerts) != nil || slices.ContainsFunc(alerts, bad) {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		for _, a := range alerts {
			if rule := a.Labels["rule"]; a.EndsAt.After(p.ends[rule]) || !a.EndsAt.After(p.now.Add(-p.behind).Std()) {
				p.ends[rule] = a.EndsAt
			}
		}
	}))
	t.Cleanup(mock.Close)
	p.to = &notify.Receiver{Receiver: alert.Receiver{Name: "am", Alertmanager: mock.URL}}
	return p
}

func (p *pager) open(rule string) *alert.Alert {
	a := &alert.Alert{
		ID: uint64(len(p.state.Alerts) + 1), Rules: []string{rule}, Opened: p.now, Hearing: alert.Hearing{"am": 0},
		Postings: map[string]alert.Posting{rule: {Labels: map[string]string{"rule": rule}, To: []string{"am"}}},
	}
	p.state.Alerts = append(p.state.Alerts, a)
	return a
}

func (p *pager) run(t *testing.T, seconds int) {
	for range seconds {
		if accepted, _ := p.mirror.Update(t.Context(), p.to, alert.Config{}, &p.state, p.now, p.now.Std()); accepted != nil {
			p.state.Posted("am", accepted, p.now)
		}
		p.now = p.now.Add(time.Second)
	}
}

func (p *pager) fires(rule string) bool { return p.ends[rule].After(p.now.Std()) }

func TestAnAlertThatAlertmanagerRefusesHoldsBackNoOther(t *testing.T) {
	p := newPager(t)
	bad, good := p.open("bad"), p.open("good")
	if p.run(t, 1); !p.fires("good") || good.Hearing.Owed("am") || !bad.Hearing.Owed("am") {
		t.Fatalf("it holds %v, and is owed %v and %v", p.ends, bad.Hearing, good.Hearing)
	}
	p.run(t, 100)
	good.Closed = p.now
	p.open("later")
	if p.run(t, 1); p.fires("good") || !p.fires("later") || !bad.Hearing.Owed("am") {
		t.Errorf("a second after one alert closed and another opened, it holds %v", p.ends)
	}
}

func TestARuleThatEndedBeforeItsAlertOpenedAnewIsResolved(t *testing.T) {
	p := newPager(t)
	a := p.open("ended")
	p.run(t, 10)
	posting := a.Postings["ended"]
	posting.Ended = p.now.Add(-time.Second)
	a.Postings["ended"], a.Opened = posting, p.now
	if p.run(t, 1); p.fires("ended") {
		t.Error("it fires on")
	}
}

func TestAnAlertmanagerWhoseClockIsBehindResolvesSoon(t *testing.T) {
	p := newPager(t)
	p.behind = 5 * time.Second
	a := p.open("moved")
	p.run(t, 10)
	a.Closed = p.now
	if p.run(t, 11); p.fires("moved") {
		t.Error("it fires on")
	}
}
