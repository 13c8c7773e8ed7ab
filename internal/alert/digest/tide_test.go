package digest

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Most paths are cut off for good. One has a detour, on which it is first checked and later traced.
func TestNoPathIsWantedTwiceWhileNothingChanges(t *testing.T) {
	traces := make([][]turn, 40)
	for i := range traces {
		traces[i] = []turn{{2, dark}}
	}
	for now := 10; now <= 40; now += 10 {
		s := &story{Round: Round{Began: second(0), Now: second(now)}}
		for _, seen := range traces {
			s.add(1, dark, seen...)
		}
		if now == 10 {
			s.add(1, rerouted)
			checked := s.paths[len(traces)]
			checked.Proof = &api.Proof{At: wire.Stamp(second(3)), Ttl: 2, Hop: checked.GetNewRoute().GetHops()[1]}
		} else {
			s.add(1, rerouted, turn{12, rerouted})
		}
		sample, err := Read(s.paths)
		if err != nil {
			t.Fatal(err)
		}
		sample.Follow(s.Round)
		for i, asked := 0, 0; i < len(traces) && asked < 16; i++ {
			if !sample.WantsTrace(i) {
				continue
			}
			if asked++; len(traces[i]) > 1 {
				t.Fatalf("at second %d a path is wanted again after %v", now, traces[i])
			}
			traces[i] = append(traces[i], turn{(second(now) - second(0)) / 1000, dark})
		}
	}
	if len(traces[0]) != 2 {
		t.Error("nothing asked whether the dark paths had found the detour too")
	}
}
