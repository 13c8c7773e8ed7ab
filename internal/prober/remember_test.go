package prober

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestAProberForgetsAnUndatedRestraintThatItSawLifted(t *testing.T) {
	undated, dated := probe.Restraint{Paused: true, Budget: 5}, probe.Restraint{Paused: true, PausedAt: 7, Budget: 5, BudgetAt: 7}
	for name, c := range map[string]struct {
		had, want probe.Restraint
		policy    *probe.Policy
	}{
		"both lifted":                {undated, probe.Restraint{}, &probe.Policy{Version: 3, Budget: 200}},
		"resumed under 0.3.0":        {undated, probe.Restraint{Budget: 5}, &probe.Policy{Version: 3, Budget: 5}},
		"still in force under 0.3.0": {undated, undated, &probe.Policy{Version: 3, Paused: true, Budget: 5}},
		"no policy yet":              {undated, undated, nil},
		"a cluster that began empty": {dated, dated, &probe.Policy{Version: 1, Budget: 200}},
	} {
		core := New(Config{VP: "ams", Process: probe.Process{Nonce: 1}, Remembered: probe.Remembered{Restraints: probe.Restraints{All: c.had, Own: c.had}}})
		core.Accept(time.Second, &probe.SyncReply{Nonce: 1, Call: core.Request(time.Second).Call, Term: 1, Epoch: 1, Now: 1, Policy: c.policy})
		if got := core.remembered.Restraints; got.All != c.want || got.Own != c.want {
			t.Errorf("%s: it remembers %+v", name, got)
		}
	}
}
