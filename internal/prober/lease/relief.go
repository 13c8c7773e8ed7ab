package lease

import "time"

const (
	// firstPatience is how long a holder may call without measuring before a standby relieves it.
	firstPatience = 5 * time.Second
	// A standby may be no better, and nobody probes during a handover. So after the first and its return, each adds to the wait, until a holder has done well for a while.
	morePatience, mostPatience, wellAfter = 2 * time.Minute, 10 * time.Minute, time.Minute
	// offerLasts outlasts a standby's time between calls.
	offerLasts = 2 * time.Second
)

// relief decides when a holder that still calls, but does not measure, must let its lease run out for a standby.
type relief struct {
	offeredUntil Mono
	// The holder has been unfit, or not, since a moment.
	unfit, refused bool
	since          Mono
	handovers      int
}

// due is told of each call of the holder, and reports whether to refuse it.
func (r *relief) due(now Mono, fit bool) bool {
	if fit == r.unfit {
		r.unfit, r.since = !fit, now
	}
	if fit && now-r.since > wellAfter {
		r.handovers = 0
	}
	r.refused = r.unfit && now < r.offeredUntil && now-r.since > firstPatience+min(time.Duration(max(r.handovers-1, 0))*morePatience, mostPatience)
	return r.refused
}

// forfeits reports whether a holder that died so soon after it got the lease must leave that to a standby, and not to its own next process.
func (r *relief) forfeits(now Mono, lived time.Duration) bool {
	return lived < firstPatience && now < r.offeredUntil
}

func (r *relief) handOver(now Mono) {
	if r.refused {
		r.handovers++
	}
	*r = relief{since: now, handovers: r.handovers}
}
