package prober

import (
	"math/bits"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/route"
)

// answered is a probe of a tracked path, and who answered it.
type answered struct {
	aim
	by route.Addr
}

// lately holds the probes that have just been answered. Whoever is out of replies for this prober has given them to those.
type lately struct{ queue[answered] }

func (l *lately) add(now lease.Mono, a answered) {
	for l.len() > 0 && now-l.at(0).at > 3*rationStep {
		l.pop()
	}
	l.push(a)
}

// by returns the latest probe that a router has answered of those sent since a time, and their number.
func (l *lately) by(router route.Addr, since lease.Mono) (latest aim, n int) {
	for i := range l.len() {
		if a := l.at(i); a.by == router && a.at >= since {
			latest, n = a.aim, n+1
		}
	}
	return latest, n
}

// nearest returns the other destination that shares the longest prefix with one, of those that suit and have answered since a time.
func (l *lately) nearest(dest route.Addr, since lease.Mono, suits func(route.Addr) bool) (best route.Addr) {
	longest := -1
	for i := range l.len() {
		if a := l.at(i); a.by == a.addr && a.at >= since && a.addr != dest && sharedBits(dest, a.addr) > longest && suits(a.addr) {
			best, longest = a.addr, sharedBits(dest, a.addr)
		}
	}
	return best
}

func sharedBits(a, b route.Addr) int {
	for i := range a {
		if a[i] != b[i] {
			return 8*i + bits.LeadingZeros8(a[i]^b[i])
		}
	}
	return 8 * len(a)
}
