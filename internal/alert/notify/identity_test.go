package notify

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// outage shows one event to the state of alerts, and says what an Alertmanager is given.
type outage struct {
	state alert.State
	now   route.Time
	round uint32
}

func (o *outage) look(rule alert.Rule, status api.EventStatus) (posted []string) {
	o.now = o.now.Add(time.Minute)
	am := alert.Receiver{Name: "am", Alertmanager: "x"}
	cfg := alert.Config{Hold: new(time.Duration(0)), Rules: []alert.Rule{rule}, Receivers: []alert.Receiver{am, {Name: "other", Alertmanager: "y"}}}
	e := &api.Event{Id: 7, Round: o.round, Status: status}
	d := &api.Description{AsOf: wire.Stamp(o.now), Event: e, All: &api.Impact{Paths: 5}}
	o.state.Advance(cfg, &alert.Look{At: o.now, Events: []*alert.Sight{{Event: e, Rules: []string{rule.Name}, Description: d}}})
	for _, p := range (&Receiver{Receiver: am}).Alerts(cfg, &o.state, o.now) {
		posted = append(posted, fmt.Sprint(p.Labels["rule"], " ", p.Labels["severity"], " ended=", !p.EndsAt.IsZero()))
	}
	return posted
}

func TestWhatFiredIsResolvedWhateverBecomesOfItsRule(t *testing.T) {
	for name, edited := range map[string]alert.Rule{
		"severity":  {Name: "big", Severity: "warning"},
		"name":      {Name: "large", Severity: "critical"},
		"receivers": {Name: "big", Severity: "critical", Receivers: []string{"other"}},
	} {
		o := &outage{round: 1}
		o.look(alert.Rule{Name: "big", Severity: "critical"}, api.EventStatus_EVENT_STATUS_OPEN)
		o.look(edited, api.EventStatus_EVENT_STATUS_OPEN)
		want := []string{"big critical ended=true"}
		if edited.Name != "big" {
			want = append(want, "large critical ended=true")
		}
		if got := o.look(edited, api.EventStatus_EVENT_STATUS_SETTLED); !slices.Equal(got, want) {
			t.Errorf("with another %s, Alertmanager is given %q, want %q", name, got, want)
		}
	}
}

func TestASlowFlapsAlertsAreBothListedAndOnlyTheLatestIsPosted(t *testing.T) {
	o, rule := &outage{round: 1}, alert.Rule{Name: "big"}
	o.look(rule, api.EventStatus_EVENT_STATUS_OPEN)
	o.look(rule, api.EventStatus_EVENT_STATUS_UNDONE)
	o.round++
	if got := o.look(rule, api.EventStatus_EVENT_STATUS_OPEN); !slices.Equal(got, []string{"big warning ended=false"}) {
		t.Errorf("Alertmanager is given %q", got)
	}
	if listed := o.state.List(o.now).GetAlerts(); len(listed) != 2 || listed[0].GetClosedAt() != nil || listed[1].GetClosedAt() == nil {
		t.Errorf("the list is %v", listed)
	}
}
