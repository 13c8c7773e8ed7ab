package prober

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestCallsKeepToTheBeat(t *testing.T) {
	const ms, asked, never = time.Millisecond, time.Minute, time.Hour
	for name, c := range map[string]struct{ beat, urgentAt, want time.Duration }{
		"calm":                        {100 * ms, never, 200 * ms},
		"urgent":                      {100 * ms, 30 * ms, 100 * ms},
		"urgent after the first beat": {100 * ms, 130 * ms, 200 * ms},
		"after a call that was late":  {70 * ms, 30 * ms, 70 * ms},
		"after one that was early":    {20 * ms, 10 * ms, 120 * ms},
		"with a leader that has none": {0, 30 * ms, urgentSync - DefaultStep/2},
	} {
		core := New(Config{VP: "ams", Process: probe.Process{Nonce: 1}})
		core.Accept(asked+5*ms, &probe.SyncReply{Nonce: 1, Call: core.Request(asked).Call, Term: 1, Epoch: 1, Now: 1, Beat: c.beat})
		var waited time.Duration
		for ; !core.Due(asked + waited); waited += ms {
			if waited == c.urgentAt {
				core.outbox.weigh(asked+waited, probe.Order{Purpose: probe.Triage})
			}
		}
		if waited != c.want {
			t.Errorf("%s: it called after %v, want %v", name, waited, c.want)
		}
	}
}
