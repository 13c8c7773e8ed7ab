package prober

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestCallsKeepToTheBeat(t *testing.T) {
	const ms, asked = time.Millisecond, time.Minute
	for name, c := range map[string]struct {
		purpose            probe.Purpose
		beat, result, want time.Duration
	}{
		"calm":                           {probe.Watch, 100 * ms, 30 * ms, 200 * ms},
		"a route":                        {probe.Routes, 100 * ms, 30 * ms, 100 * ms},
		"a route after the first beat":   {probe.Routes, 100 * ms, 130 * ms, 200 * ms},
		"a finding":                      {probe.Triage, 100 * ms, 30 * ms, 100 * ms},
		"a finding after the first beat": {probe.Triage, 100 * ms, 130 * ms, 131 * ms},
		"after a call that was late":     {probe.Triage, 40 * ms, 30 * ms, 40 * ms},
		"after one that was early":       {probe.Triage, 15 * ms, 10 * ms, 115 * ms},
		"with a leader that has none":    {probe.Triage, 0, 30 * ms, urgentSync - DefaultStep/2},
	} {
		core := New(Config{VP: "ams", Process: probe.Process{Nonce: 1}})
		core.Accept(asked+5*ms, &probe.SyncReply{Nonce: 1, Call: core.Request(asked).Call, Term: 1, Epoch: 1, Now: 1, Beat: c.beat})
		var waited time.Duration
		for ; !core.Due(asked + waited); waited += ms {
			if waited == c.result {
				core.outbox.weigh(asked+waited, probe.Order{Purpose: c.purpose})
			}
		}
		if waited != c.want {
			t.Errorf("%s: it called after %v, want %v", name, waited, c.want)
		}
	}
}
