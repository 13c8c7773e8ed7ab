package prober

import (
	"fmt"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// A prober is in doubt once the host has refused all packets of one IP version for muteAfter,
	// or deafProbes have drawn no reply for deafAfter. It says why when the doubt has lasted warnAfter more.
	muteAfter, deafAfter, warnAfter = 300 * time.Millisecond, 1500 * time.Millisecond, 1500 * time.Millisecond
	deafProbes                      = 6
	// crowd is more packets than one trace leaves unanswered.
	crowd = 64
	// testEvery is how often a prober in doubt tests itself. It cannot wait for orders: it may be given none.
	testEvery = 500 * time.Millisecond
	// refusalNews is how long a refusal of only some packets is reported.
	refusalNews = time.Minute
	// selfTest is the id of such a test. No leader gives it.
	selfTest probe.OrderID = 1<<64 - 1
)

// sight follows whether the prober's packets leave, and whether anything comes back.
// Without that, silence says nothing of the network, and no route can be vouched for.
type sight struct {
	sides [2]side
	// unanswered counts the packets since lastReply, the first of which left at quietSince.
	lastReply, quietSince lease.Mono
	unanswered            int
	// deafUntil is when it last began to hear again.
	deafUntil lease.Mono

	tests    int
	lastTest lease.Mono
}

// side is the state of one IP version.
type side struct {
	passage passage
	// lost says why the source address is no use. cutAt is when the side was last known to be cut off.
	lost  error
	cutAt lease.Mono
	// tried counts the packets. The last to be refused had the number refusedNth, and all were since muteSince.
	tried, refusedNth    uint64
	muteSince, refusedAt lease.Mono
	refusal              error
	refusedDest          route.Addr
	// retried is the muteSince for which another destination has been tried.
	retried lease.Mono
	// targets holds some probes of tracked paths that were answered, and in place 0 the latest that was tried.
	targets [8]aim
	answers int
}

type aim struct {
	sighting
	ttl uint8
}

func (s *sight) side(a route.Addr) *side {
	if a.IP().Is4() {
		return &s.sides[0]
	}
	return &s.sides[1]
}

// isolated reports whether the site is cut off over one IP version, and nothing has got out over the other since.
func (s *sight) isolated() bool {
	a, b := &s.sides[0].passage, &s.sides[1].passage
	return a.stoppage.cutOff && b.gotOut < a.stoppage.since+deafAfter || b.stoppage.cutOff && a.gotOut < b.stoppage.since+deafAfter
}

// severed returns the IP versions over which the site is cut off, unless it is isolated.
func (s *sight) severed() (versions probe.IPVersions) {
	for i := range s.sides {
		if s.sides[i].passage.stoppage.cutOff && !s.isolated() {
			versions |= probe.IPv4 << i
		}
	}
	return versions
}

func (s *sight) sent(now lease.Mono, o *probe.Order) {
	if s.unanswered++; s.unanswered == 1 {
		s.quietSince = now
	}
	if o.OneOff {
		return
	}
	side := s.side(o.Dest)
	side.passage.sent(now)
	if side.tried++; o.ID != selfTest {
		side.targets[0] = aim{sighting{o.Dest, now}, route.MaxHops}
	}
}

func (s *sight) refused(now lease.Mono, dest route.Addr, why error) {
	side := s.side(dest)
	if side.refusal == nil || side.refusedNth != side.tried-1 {
		side.muteSince = now
	}
	side.refusedNth, side.refusedAt, side.refusal, side.refusedDest = side.tried, now, why, dest
	if side.cutOff(now) {
		side.cutAt = now
	}
}

func (s *sight) heard(at lease.Mono) {
	if quiet := s.deafFor(at); quiet >= deafAfter || quiet >= darkSpan/2 && s.unanswered >= crowd {
		s.deafUntil = at
	}
	s.lastReply, s.unanswered = max(s.lastReply, at), 0
}

func (s *side) answered(a aim) {
	s.answers++
	s.targets[1+s.answers%(len(s.targets)-1)] = a
}

// muteFor returns how long the host has refused every packet.
func (s *side) muteFor(now lease.Mono) time.Duration {
	if s.refusal == nil || s.refusedNth != s.tried {
		return 0
	}
	return now - s.muteSince
}

// cutOff reports whether the host itself keeps all probes of this IP version from being answered.
func (s *side) cutOff(now lease.Mono) bool {
	return s.lost != nil && s.tried > 0 || s.muteFor(now) >= muteAfter
}

func (s *sight) deafFor(now lease.Mono) time.Duration {
	if s.unanswered < deafProbes {
		return 0
	}
	return now - s.quietSince
}

// heardThrough reports whether a path's silence from one time to another was not of the prober's own making.
func (s *sight) heardThrough(dest route.Addr, from, to lease.Mono) bool {
	return s.deafUntil <= from && s.lastReply >= to || s.side(dest).passage.explains(from, to) ||
		s.isolated() && (s.sides[0].passage.explains(from, to) || s.sides[1].passage.explains(from, to))
}

// verdict says what is wrong, if anything, and whether that leaves the prober blind.
func (s *sight) verdict(now lease.Mono) (warning string, blind bool) {
	for i, version := range [...]string{"IPv4", "IPv6"} {
		side := &s.sides[i]
		switch blind = blind || side.cutOff(now); {
		case side.lost != nil && side.tried > 0:
			return "it cannot probe over " + version + ": " + side.lost.Error(), true
		case side.muteFor(now) >= muteAfter+warnAfter:
			return fmt.Sprintf("it cannot send %s probes: %v", version, side.refusal), true
		case side.passage.stoppage.cutOff:
			warning = "its site is cut off: no " + version + " destination answers, and no router beyond the first few"
		case side.refusal != nil && now-side.refusedAt < refusalNews && side.refusedAt-side.muteSince < muteAfter:
			warning = fmt.Sprintf("its host has refused some probes, the last to %s: %v", side.refusedDest, side.refusal)
		}
	}
	if s.deafFor(now) >= deafAfter+warnAfter {
		return "none of its probes is answered, not even by the first hop", true
	}
	return warning, blind || s.deafFor(now) >= deafAfter
}

// test returns a Check that would end the doubt, if there is any and one is due.
func (s *sight) test(now lease.Mono, permitted func(route.Addr) bool) (probe.Order, bool) {
	for i := range s.sides {
		if o, due := s.sides[i].passage.test(now, permitted); due {
			return o, true
		}
		if o, due := s.sides[i].retry(now, permitted); due {
			return o, true
		}
	}
	if now-s.lastTest < testEvery {
		return probe.Order{}, false
	}
	s.lastTest = now
	for range len(s.sides) * len(side{}.targets) {
		s.tests++
		side := &s.sides[s.tests%len(s.sides)]
		if side.muteFor(now) < muteAfter && s.deafFor(now) < deafAfter {
			continue
		}
		if t := side.targets[s.tests/len(s.sides)%len(side.targets)]; permitted(t.addr) {
			return testOrder(t.addr, 1, 2, t.ttl), true
		}
	}
	return probe.Order{}, false
}

// retry returns a Check of another destination, before the refusal of one passes for that of all.
func (s *side) retry(now lease.Mono, permitted func(route.Addr) bool) (probe.Order, bool) {
	if s.muteFor(now) < muteAfter/2 || s.retried == s.muteSince {
		return probe.Order{}, false
	}
	s.retried = s.muteSince
	for _, t := range s.targets[1:] {
		if t.fresh(now) && t.addr != s.refusedDest && permitted(t.addr) {
			return testOrder(t.addr, t.ttl), true
		}
	}
	return probe.Order{}, false
}

func testOrder(dest route.Addr, ttls ...uint8) probe.Order {
	o := probe.Order{ID: selfTest, Purpose: probe.Watch, Dest: dest}
	copy(o.TTLs[:], ttls)
	return o
}

// forget starts afresh, since new exclusions may have barred the destinations at fault, or all that a test could use.
func (s *sight) forget(barred func(route.Addr) bool) {
	for i := range s.sides {
		if side := &s.sides[i]; side.tried > 0 && barred(side.targets[0].addr) {
			side.refusal, side.tried, s.unanswered = nil, 0, 0
		}
	}
}

// disregard drops what is known of the IP versions that no path uses. No probe would come to end a doubt about them.
func (s *sight) disregard(unwatched probe.IPVersions) {
	for i := range s.sides {
		if old := &s.sides[i]; unwatched&(probe.IPv4<<i) != 0 {
			*old = side{lost: old.lost, cutAt: old.cutAt}
		}
	}
	if unwatched == probe.IPv4|probe.IPv6 {
		s.unanswered = 0
	}
}
