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

// restarting returns when a seat's processes, and a standby if there is one, may first send after 20 s. From then on each process lives and is down for the given times.
func restarting(lives, down time.Duration, withStandby bool) (seat, standby Mono) {
	const step, crash = 100 * time.Millisecond, 20 * time.Second
	w := NewWarden("vp", &Record{}, 0, 1, 0)
	first, second := NewHolder("vp", probe.Process{Nonce: 1, Seat: "a"}, 0), NewHolder("vp", probe.Process{Nonce: 2, Seat: "b"}, 0)
	for now := step; now < 2*time.Minute; now += step {
		call := func(h *Holder, sent *Mono) {
			r := h.Request(now)
			epoch, _ := w.Ask(now, start.Add(now), &r)
			h.Accept(now, &probe.SyncReply{Nonce: r.Process.Nonce, Call: r.Call, Term: 1, Epoch: epoch, Policy: &probe.Policy{Version: 1}})
			if now > crash && *sent == 0 && h.MaySend(now) {
				*sent = now - crash
			}
		}
		phase := (now - crash) % (down + lives)
		if phase == down {
			first = NewHolder("vp", probe.Process{Nonce: uint64(now), Seat: "a"}, 0)
		}
		if now < crash || phase >= down {
			call(first, &seat)
		}
		if withStandby && now%time.Second == 0 {
			call(second, &standby)
		}
	}
	return seat, standby
}

func TestAHolderThatKeepsCrashingGivesWayToAStandby(t *testing.T) {
	for _, lives := range []time.Duration{200 * time.Millisecond, 900 * time.Millisecond, 3 * time.Second} {
		for _, down := range []time.Duration{100 * time.Millisecond, time.Second, 5 * time.Second} {
			if _, standby := restarting(lives, down, true); standby == 0 || standby > 23*time.Second {
				t.Errorf("beside one that lives %v and is down %v, the standby first may send after %v", lives, down, standby)
			}
		}
	}
}

func TestAHolderThatRestartsOnceOrHasNoStandbyDoesNotWait(t *testing.T) {
	if seat, standby := restarting(time.Hour, time.Second, true); seat != time.Second+Quiet || standby != 0 {
		t.Errorf("after one restart, it may send after %v, and the standby after %v", seat, standby)
	}
	w := NewWarden("vp", &Record{}, 0, 1, 0)
	for now := time.Second; now < 30*time.Second; now += time.Second {
		if epoch, _ := w.Ask(now, start.Add(now), &probe.SyncRequest{Process: probe.Process{Nonce: uint64(now), Seat: "a"}}); epoch == 0 {
			t.Fatal("with no standby, it is refused at", now)
		}
	}
}
