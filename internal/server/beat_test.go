package server

import (
	"math/rand/v2"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober"
	"changewatch.dev/changewatch/internal/prober/probe"
)

// Probers have clocks of their own and are at any distance, and each call is held up a little by chance.
func TestProbersComeToShareTheirShardsRounds(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		b, skew, distance := beatOf(int64(seed)), upTo(time.Hour), upTo(30*time.Millisecond)
		core := prober.New(prober.Config{VP: "ams", Process: probe.Process{Nonce: 1}})
		calls := 0
		for now := upTo(time.Second); now < 20*time.Second; now += time.Millisecond {
			if !core.Due(now + skew) {
				continue
			}
			if now > 10*time.Second && seed%2 == 0 && calls > 40 { // another leader takes over
				b, calls, seed = beatOf(int64(seed+2)), 1, seed+1
			}
			req, came := core.Request(now+skew), now+distance+upTo(8*time.Millisecond)
			round := max(came, b.nextRound(0, came))
			if calls++; calls > 12 && (b.after(round) != probe.BeatEvery || round-came > roundEvery) {
				t.Fatalf("seed %d: call %d came at %v for a round at %v, and the beat is %v", seed, calls, came, round, time.Duration(b))
			}
			now = round + distance
			core.Accept(now+skew, &probe.SyncReply{Nonce: 1, Call: req.Call, Term: 1, Epoch: 1, Now: 1, Beat: b.advice(came)})
		}
		if calls < 40 {
			t.Errorf("seed %d: there were only %d calls", seed, calls)
		}
	}
}
