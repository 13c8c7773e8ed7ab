package plan_test

import (
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// On a starved server each pause is a wait for a core.
func TestADecisionDoesNotWaitForALargeAtlasToBeDrawnAgain(t *testing.T) {
	state, rows := shard.NewInMemory()
	now, pauses, asked := route.Time(1_800_000_000_000), 0, 0
	var ready *plan.Drawing
	p := plan.New(plan.Config{
		Pause:  func() time.Duration { pauses++; return 0 },
		Redraw: func() *plan.Drawing { asked++; return ready },
	}, state, now)
	p.Decide(now)
	added := &shard.Tracking{VPs: []route.VP{"vp"}}
	for i := range 1 << 17 {
		added.Add = append(added.Add, route.AddrOf(netip.AddrFrom4([4]byte{198, 18 + byte(i>>16), byte(i >> 8), byte(i)})))
	}
	now, pauses = now.Add(2*time.Minute), 0
	state.Do(&shard.Entry{Now: now, Tracking: added}, rows)
	p.Decide(now)
	ready = plan.Draw(now, state, nil, func() {})
	p.Decide(now)
	if p.Decide(now); pauses != 0 || asked != 2 {
		t.Errorf("it paused %d times, and asked for an atlas %d times", pauses, asked)
	}
}
