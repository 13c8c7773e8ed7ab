package eval

import (
	"io"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
)

// In each, a router begins to refuse a path while its first trace is under way.
func TestARouteThatIsDiscoveredDuringAWithdrawalIsNotCurrent(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/cold-start.yaml")
	if err != nil {
		t.Fatal(err)
	}
	s.Duration = 80 * time.Second
	for _, s.Seed = range []uint64{318, 354} {
		net, err := network.Build(s)
		if err != nil {
			t.Fatal(err)
		}
		r, err := Play(t.Context(), net, Config{Shards: 16, Progress: io.Discard})
		if err != nil {
			t.Fatal(err)
		}
		if n := r.Result.WrongCurrent; n > 0 {
			t.Errorf("with seed %d, %d untrue routes were served as current", s.Seed, n)
		}
	}
}
