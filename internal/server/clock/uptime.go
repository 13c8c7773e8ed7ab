package clock

import (
	"sync/atomic"
	"time"
)

// The kernel's uptime takes a system call, and a busy server reads the time 100,000 times a second. Go's clocks take none.
// The uptime gains on Go's monotonic clock only when the machine is suspended, and then the wall clock gains as much.

const (
	// leastLeap is the smallest gain of the wall clock that has the kernel asked at once. Reading two clocks in turn differs by less.
	leastLeap = 100 * time.Microsecond
	// askEvery bounds the wait for a suspension that was shorter, or that a step of the wall clock has hidden.
	askEvery = 10 * time.Millisecond
)

// NewUptime returns a monotonic clock that, unlike Go's, runs on while the machine is suspended. It is safe for concurrent use.
func NewUptime() func() time.Duration {
	started := time.Now()
	return (&uptime{kernel: kernelUptime, quick: func() (mono, wall time.Duration) {
		now := time.Now()
		return now.Sub(started), time.Duration(now.UnixNano())
	}}).read
}

type uptime struct {
	kernel func() time.Duration
	quick  func() (mono, wall time.Duration)
	last   atomic.Pointer[leads]
}

// leads are those of the uptime and the wall clock over the monotonic clock, at a time by that.
type leads struct{ at, uptime, wall time.Duration }

func (u *uptime) read() time.Duration {
	for {
		last := u.last.Load()
		mono, wall := u.quick()
		if last != nil && mono-last.at < askEvery && (wall-mono-last.wall).Abs() < leastLeap {
			return mono + last.uptime
		}
		// The wall clock is from before the kernel's reading, so a suspension in between is noticed next time.
		// The monotonic clock is from after it, so a delay in between cannot put this clock ahead.
		kernel := u.kernel()
		after, _ := u.quick()
		next := &leads{mono, kernel - after, wall - mono}
		if after-mono >= leastLeap { // it may be behind by that delay, so the next reader asks too
			next.at -= askEvery
		}
		if last != nil {
			next.uptime = max(next.uptime, last.uptime)
		}
		if u.last.CompareAndSwap(last, next) {
			return after + next.uptime
		}
	}
}
