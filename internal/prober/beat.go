package prober

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
)

// beat is when calls should leave so as to meet those of the shard's other probers, and share one entry of its log with them.
type beat struct {
	// at is one such time. The others are whole probe.BeatEvery from it.
	at    lease.Mono
	known bool
}

// hear takes the SyncReply.Beat of a call. One call may have been held up by chance, so the beat goes only part of the way.
func (b *beat) hear(asked lease.Mono, later time.Duration) {
	if !b.known {
		b.at = asked + later
	}
	b.known = later != 0
	best := asked + later
	b.at += (best - b.from(best-probe.BeatEvery/2)) / 4
}

// from returns the first beat at or after t.
func (b *beat) from(t lease.Mono) lease.Mono {
	return t + ((b.at-t)%probe.BeatEvery+probe.BeatEvery)%probe.BeatEvery
}
