package prober

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

const (
	firstTimeout = 500 * time.Millisecond
	minTimeout   = 150 * time.Millisecond
	// maxWait is how late a reply may come and still be matched to its probe.
	maxWait = 3 * time.Second
	rttBin  = 20 * time.Millisecond
	// mostRemembered bounds each table by destination. A full one starts afresh.
	mostRemembered = 1 << 16
)

// roundTrips learns how long replies take, so that silence is called as early as it safely can be.
type roundTrips struct {
	bins        [maxWait/rttBin + 1]uint16
	count, seen int
	timeout     time.Duration
}

func (r *roundTrips) add(rtt time.Duration) {
	const reviewEvery, memory = 64, 4096
	r.bins[min(rtt, maxWait)/rttBin]++
	r.count++
	if r.seen++; r.seen%reviewEvery != 0 {
		return
	}
	// A fifth more than the 99.5th percentile.
	top, above := len(r.bins)-1, 0
	for ; above+int(r.bins[top]) <= r.count/200; top-- {
		above += int(r.bins[top])
	}
	r.timeout = max(minTimeout, time.Duration(top+2)*rttBin*6/5)
	if r.count >= memory {
		r.count = 0
		for i := range r.bins {
			r.bins[i] /= 2
			r.count += int(r.bins[i])
		}
	}
}

// stragglers holds, by destination, how long to wait for replies that have been slower than the usual timeout.
// A few paths by satellite among thousands do not move a percentile.
type stragglers map[route.Addr]time.Duration

func (s *stragglers) add(dest route.Addr, rtt time.Duration) {
	if *s == nil || len(*s) >= mostRemembered {
		*s = stragglers{}
	}
	(*s)[dest] = min(max((*s)[dest], rtt*5/4), maxWait)
}

// aliases holds, by destination, the other address from which a trace got "port unreachable". Only a trace can tell
// whether that is the destination's own or a firewall's, so a Check takes its word.
type aliases map[route.Addr]alias

type alias struct {
	from    route.Addr
	arrived bool
}

// learn takes the last hop of a trace.
func (a *aliases) learn(dest route.Addr, last *hop) {
	arrived := last.kind == packet.Arrived
	if last.addr == dest || !arrived && (last.kind != packet.Unreachable || last.code != route.PortUnreachable(dest)) {
		return
	}
	if *a == nil || len(*a) >= mostRemembered {
		*a = aliases{}
	}
	(*a)[dest] = alias{last.addr, arrived}
}

func (a aliases) firewall(dest route.Addr) route.Addr {
	if a[dest].arrived {
		return route.Silent
	}
	return a[dest].from
}

// sender returns who sent a reply, as a route would name it.
func (a aliases) sender(dest route.Addr, r packet.Reply) route.Addr {
	switch {
	case r.Kind == packet.Expired && r.From == dest:
		return route.Silent // a middlebox has lent the destination's address to a router
	case r.Kind == packet.Arrived && (!r.Dest.Answers() || a[dest] == alias{r.From, true}):
		return dest
	}
	return r.From
}

// doorstep remembers the first hops while all paths share them. Routers ration their replies,
// and these would otherwise be asked by every trace.
type doorstep [4]struct {
	hop    route.Addr
	streak int
	at     lease.Mono
}

func (d *doorstep) saw(now lease.Mono, ttl int, hop route.Addr) {
	if ttl > len(d) {
		return
	}
	s := &d[ttl-1]
	if s.hop != hop {
		s.hop, s.streak = hop, 0
	}
	s.streak, s.at = s.streak+1, now
}

// shared counts the leading hops of r that have lately answered for all paths.
func (d *doorstep) shared(now lease.Mono, r route.Route) int {
	const proof, fresh = 16, 2 * time.Second
	for i, s := range d {
		if s.streak < proof || now-s.at > fresh || s.hop != r.At(i+1) || i+1 == len(r.Hops) {
			return i
		}
	}
	return len(d)
}
