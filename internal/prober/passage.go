package prober

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// siteRouters is how many routers may answer a site that is cut off.
	siteRouters = len(doorstep{})
	// cutOffTests must go unanswered for a site to count as cut off.
	cutOffTests = 4
	// witnessLife is how long after its last order a destination may be tested. It may have been removed since.
	witnessLife = time.Minute
	// rationLife is how long a router of a site that is cut off counts as there after a reply.
	rationLife = 10 * time.Second
	// hearingProof is how long the site's routers must answer alone. Had the prober only been deaf, others would have by then.
	hearingProof = time.Second
)

// passage follows whether one IP version's probes get out of the site. They do not if no destination answers, not even those that
// lately did, and a few routers at most. Silence is then the network's, however seldom those routers break it.
type passage struct {
	// witnesses are destinations that should answer, the latest first.
	witnesses [cutOffTests]sighting
	// spared is the last to have answered while the site seemed cut off. It is tested first: in a wide outage all the latest may be hit.
	spared sighting
	// near is the nearest that has lately answered. It is tested next, since it is the likeliest to lie short of an outage.
	near aim
	// gateway is the first hop. With no route to send them by it may drop all probes unanswered, but not one to itself.
	gateway route.Addr
	// gotOut is when a probe last did.
	gotOut, lastTest lease.Mono
	stoppage         stoppage
}

// sighting is an address, and when it was last of use.
type sighting struct {
	addr route.Addr
	at   lease.Mono
}

func (w sighting) fresh(now lease.Mono) bool { return w.addr.Answers() && now-w.at < witnessLife }

// stoppage is what has happened since a probe last got out.
type stoppage struct {
	since lease.Mono
	// failed counts the probes that were refused or have had no reply. Old ones count for less.
	failed, refused, tests int
	routers                [siteRouters]sighting
	// firstReply and lastReply are those since the first test.
	firstReply, lastReply lease.Mono
	cutOff                bool
}

// expect learns from a stored route, which is all that a prober has that starts while its site is cut off.
func (p *passage) expect(now lease.Mono, dest route.Addr, known route.Route) {
	if !p.gateway.Answers() {
		p.gateway = known.At(1)
	}
	if known.Stop == route.Reached {
		p.addWitness(now, dest)
	}
}

func (p *passage) addWitness(now lease.Mono, dest route.Addr) {
	i := slices.IndexFunc(p.witnesses[:], func(w sighting) bool { return w.addr == dest })
	if i < 0 {
		i = len(p.witnesses) - 1
	}
	copy(p.witnesses[1:], p.witnesses[:i])
	p.witnesses[0] = sighting{dest, now}
}

func (p *passage) sent(now lease.Mono) {
	const memory = 4096
	s := &p.stoppage
	if s.failed == 0 && s.tests == 0 {
		s.since = now
	}
	if s.failed++; s.failed == memory {
		s.failed, s.refused = s.failed/2, s.refused/2
	}
}

func (p *passage) heard(at lease.Mono, f *flight, r packet.Reply) {
	s, ordered := &p.stoppage, f.found != nil
	if r.Kind == packet.Expired {
		if s.failed = max(s.failed-1, 0); f.slot == 1 {
			p.gateway = r.From
		}
	}
	if r.Kind == packet.Unreachable {
		s.refused++
	}
	arrived := r.Kind == packet.Arrived && r.From == f.dest && (ordered || f.dest != p.gateway)
	if arrived && f.tracked {
		if p.addWitness(at, f.dest); s.tests > 0 || f.dest == p.spared.addr {
			p.spared = sighting{f.dest, at}
		}
		if f.ttl() <= p.near.ttl || !p.near.fresh(at+witnessLife/4) {
			p.near = aim{sighting{f.dest, at}, f.ttl()}
		}
	}
	place := slices.IndexFunc(s.routers[:], func(o sighting) bool { return o.addr == r.From || !o.addr.Answers() })
	if arrived || place < 0 {
		*s, p.gotOut = stoppage{}, at
		return
	}
	if s.routers[place] = (sighting{r.From, f.sent}); s.tests > 0 {
		if s.lastReply = at; s.firstReply == 0 {
			s.firstReply = at
		}
	}
}

// explains reports whether the site was cut off from one time to another, while the prober could hear.
func (p *passage) explains(from, to lease.Mono) bool {
	s := &p.stoppage
	return s.cutOff && s.since <= from && s.lastReply-s.firstReply >= hearingProof && to-s.lastReply < maxWait
}

// rationed reports whether the site is cut off, and most probes are dropped without a refusal. The few that come then
// count as silence too: which probe gets one is chance, so routes would keep changing their ends and lengths.
func (p *passage) rationed() bool { return p.stoppage.cutOff && p.stoppage.mostlySilent() }

func (s *stoppage) mostlySilent() bool { return 2*s.refused < s.failed }

// mayBeRationed reports whether a trace's refusal may be such a one, which came before the tests were over.
func (p *passage) mayBeRationed(j *job) bool {
	s, t := &p.stoppage, j.tracer
	testable := slices.ContainsFunc(p.witnesses[:], func(w sighting) bool { return w.fresh(j.began) && w.addr != t.dest })
	return (t.stop == route.Unreachable || t.hops[farSlot].kind == packet.Unreachable) && j.order.Purpose != probe.Request &&
		testable && s.since <= j.began && s.failed >= int(j.sent)+deafProbes && s.mostlySilent()
}

// carry gives a dark trace the first hops of its known route that are still answering other probes.
// Every trace ends at those routers while none gets out, so few get a reply, and each would put the hole elsewhere.
func (p *passage) carry(t *route.Trace, known route.Route, began lease.Mono) {
	s := &p.stoppage
	if t.Route.Stop != route.Dark || s.failed < deafProbes || s.since > began {
		return
	}
	if s.cutOff {
		began = min(began, max(began-rationLife, s.since+deafAfter))
	}
	first := known.Hops[:min(len(known.Hops), siteRouters)]
	for i, hop := range first {
		if own := t.Route.At(i + 1); own.Answers() && own != hop {
			return
		}
	}
	for i, hop := range slices.Backward(first) {
		if !hop.Answers() || !slices.ContainsFunc(s.routers[:], func(o sighting) bool { return o.addr == hop && o.at >= began }) {
			continue
		}
		for len(t.Route.Hops) <= i {
			t.Route.Hops, t.Details = append(t.Route.Hops, route.Silent), append(t.Details, route.Detail{})
		}
		for k, before := range first[:i+1] {
			if t.Route.Hops[k] != before {
				t.Route.Hops[k], t.Details[k].Carried = before, true
			}
		}
		return
	}
}

// test returns a Check that would show the way to be clear, or the prober to hear, if either is in doubt and one is due.
func (p *passage) test(now lease.Mono, permitted func(route.Addr) bool) (probe.Order, bool) {
	s := &p.stoppage
	if s.failed < deafProbes || now-s.since < deafAfter || now-p.lastTest < testEvery {
		return probe.Order{}, false
	}
	p.lastTest = now
	if s.cutOff = s.tests == cutOffTests; s.cutOff {
		return testOrder(p.gateway, 1), now-s.lastReply >= testEvery && p.gateway.Answers() && permitted(p.gateway)
	}
	if s.tests == 0 && p.spared.fresh(now) && permitted(p.spared.addr) {
		s.tests++
		return testOrder(p.spared.addr, route.MaxHops), true
	}
	if s.tests == 1 && p.near.fresh(now) && permitted(p.near.addr) {
		s.tests++
		return testOrder(p.near.addr, route.MaxHops), true
	}
	for i := range p.witnesses {
		if w := p.witnesses[(s.tests+i)%len(p.witnesses)]; w.fresh(now) && permitted(w.addr) {
			s.tests++
			return testOrder(w.addr, route.MaxHops), true
		}
	}
	return probe.Order{}, false
}
