package alert

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

func TestAWebhookThatIsAddedDuringADegradationIsToldOfIt(t *testing.T) {
	s, cfg := &State{}, Config{Rules: []Rule{{Name: "lossy", MinLoss: 1}}, Receivers: []Receiver{{Name: "old", Webhook: "x"}}}
	for minute := route.Time(60_000); minute <= 180_000; minute += 60_000 {
		d := &api.Degradation{Id: "1", Rules: []string{"lossy"}, Latest: &api.Quality{Minute: wire.Stamp(minute)}}
		s.FollowDegradations(cfg, minute, minute, []DegradationSight{{Degradation: d}})
		cfg.Receivers = append(cfg.Receivers[:1], Receiver{Name: "new", Webhook: "y"})
	}
	if old, added := len(s.Waiting("old")), len(s.Waiting("new")); old != 1 || added != 1 {
		t.Errorf("the old webhook has %d notices, and the new one %d", old, added)
	}
}

func TestRenamingARuleDoesNotTellOfASlowLinkAgain(t *testing.T) {
	s, now := &State{}, route.Time(1_800_000_000_000)
	for _, name := range []string{"slow", "slow-links"} {
		now = now.Add(time.Minute)
		cfg := Config{Rules: []Rule{{Name: name, MinDelay: time.Millisecond}}, Receivers: []Receiver{{Name: "pager", Webhook: "x"}}}
		s.FollowDegradations(cfg, now, now, []DegradationSight{{Degradation: &api.Degradation{Id: "1", Rules: []string{name}, Latest: &api.Quality{Minute: wire.Stamp(now)}}}})
	}
	if notices := s.Waiting("pager"); len(notices) != 1 {
		t.Errorf("the webhook is told %v", notices)
	}
}
