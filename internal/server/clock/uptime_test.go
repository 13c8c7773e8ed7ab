package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The machine is suspended, its wall clock is stepped and the reader is held up, between any two readings of its clocks.
func TestUptimeFollowsTheKernels(t *testing.T) {
	const reading = time.Microsecond
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var mono, suspended, stepped time.Duration
		var asked int
		eventful := false
		pass := func() {
			mono += reading
			switch span := time.Millisecond << random.IntN(25); {
			case !eventful:
			case random.IntN(30) == 0:
				suspended += span
			case random.IntN(30) == 0:
				stepped += (span + 300*time.Microsecond) * time.Duration(2*random.IntN(2)-1)
			case random.IntN(30) == 0:
				mono += span
			}
		}
		u := &uptime{
			kernel: func() time.Duration { pass(); asked++; return time.Hour + mono + suspended },
			quick:  func() (time.Duration, time.Duration) { pass(); return mono, mono + suspended + stepped },
		}
		last := u.read()
		for range 1000 {
			eventful = true
			pass()
			before := time.Hour + mono + suspended
			got := u.read()
			if got < last || got > time.Hour+mono+suspended {
				t.Fatalf("seed %d: it read %v after %v, and the kernel has %v", seed, got, last, time.Hour+mono+suspended)
			}
			if got < before-reading {
				t.Fatalf("seed %d: it read %v, and the kernel had %v before", seed, got, before)
			}
			last = got
		}
		eventful, asked = false, 0
		for range 1000 {
			u.read()
		}
		if asked > 2 {
			t.Errorf("seed %d: it asked the kernel %d times in a quiet millisecond", seed, asked)
		}
	}
}
