package lease

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
)

// A fault changes a call, and reports whether its reply is lost.
type fault func(*probe.SyncRequest) bool

func sound(*probe.SyncRequest) bool   { return false }
func deaf(*probe.SyncRequest) bool    { return true }
func full(r *probe.SyncRequest) bool  { r.Problem = "full"; return false }
func blind(r *probe.SyncRequest) bool { r.Blind = true; return false }

// sending returns for how long each prober may send in five minutes, if their faults begin once the first has the lease.
func sending(t *testing.T, faults ...fault) []time.Duration {
	const step = 100 * time.Millisecond
	w, spans := NewWarden("vp", &Record{}, 0, 1, 0), make([]time.Duration, len(faults))
	var holders []*Holder
	for i := range faults {
		holders = append(holders, NewHolder("vp", probe.Process{Nonce: uint64(i + 1)}, 0))
	}
	last, lastAt := 0, Mono(0)
	for now := step; now < 5*time.Minute; now += step {
		for i, h := range holders {
			call := h.Request(now)
			lost := now > time.Second && faults[i](&call)
			if epoch, _ := w.Ask(now, start.Add(now), &call); !lost {
				h.Accept(now, &probe.SyncReply{Nonce: call.Process.Nonce, Call: call.Call, Term: 1, Epoch: epoch, Policy: &probe.Policy{Version: 1}})
			}
			if h.MaySend(now) {
				if i != last && now-lastAt <= time.Second {
					t.Fatal("two probers may send within a second, at", now)
				}
				last, lastAt, spans[i] = i, now, spans[i]+step
			}
		}
	}
	return spans
}

func TestAHolderThatCannotMeasureGivesWayToAStandby(t *testing.T) {
	for name, f := range map[string]fault{"deaf": deaf, "full": full, "blind": blind} {
		if got := sending(t, f, sound); got[1] < 275*time.Second {
			t.Errorf("beside a %s holder, the standby may send for %v", name, got[1])
		}
	}
}

func TestAStandbyThatIsNoBetterCostsLittleProbing(t *testing.T) {
	for _, faults := range [][]fault{{sound, sound}, {blind}, {blind, full}} {
		if got := sending(t, faults...); got[0] < 298*time.Second {
			t.Error("they may send for", got)
		}
	}
	if got := sending(t, blind, blind); got[0]+got[1] < 270*time.Second {
		t.Error("two blind ones may send for", got)
	}
}

func TestAHolderThatWasBrieflyBlindSoonRelievesABlindStandby(t *testing.T) {
	blip := func(r *probe.SyncRequest) bool { r.Blind = r.Call < 160; return false }
	if got := sending(t, blip, blind); got[0] < 270*time.Second {
		t.Error("they may send for", got)
	}
}
