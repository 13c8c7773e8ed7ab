package evidence

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Reading is what a check says of a route.
type Reading uint8

const (
	// Inconclusive proves nothing: a lost result, a silence that a ration explains, or a balancer's other way.
	Inconclusive Reading = iota
	// OnRoute is the reply that the route expects at the TTL which was answered.
	OnRoute
	// OffRoute is another hop or manner, or silence right to the route's end.
	OffRoute
)

// Read holds a check, which is nil if it was lost, against a route.
func (p *Reader) Read(r route.Route, f *shard.Finding) Reading {
	if f == nil {
		return Inconclusive
	}
	ttl, reply := int(f.Result.TTL), f.Result.Hop
	switch want := r.Expect(ttl); {
	case !reply.Answers():
		if f.Result.Unanswered < uint8(len(spend.TTLs{})) || p.spend.Pacer.Rations(p.Router(r.At(ttl))) {
			return Inconclusive
		}
	case f.Result.Belies(r):
	case reply == want:
		return OnRoute
	case !want.Answers() || p.OtherWay(r, f):
		return Inconclusive
	}
	return OffRoute
}

// Differs reports whether a check is off a route.
func (p *Reader) Differs(r route.Route, f *shard.Finding) bool { return p.Read(r, f) == OffRoute }

// OtherWay reports whether a balancer explains a reply that a route does not expect.
func (p *Reader) OtherWay(r route.Route, f *shard.Finding) bool {
	ttl, reply := int(f.Result.TTL), f.Result.Hop
	hop, forks := r.At(ttl), p.forks.At(f.VP.Name)
	if reply == r.Expect(ttl) || !r.Crosses(reply) && hop.Answers() && p.Atlas.AS(hop) != p.Atlas.AS(reply) {
		return false // a balancer's ways stay inside its AS
	}
	return forks.Explain(r, ttl, reply) || p.varies(f.VP, hop) && p.varies(f.VP, reply)
}

// varies reports whether a hop is on a balancer's way. The shard remembers that for longer than a leader lasts.
func (p *Reader) varies(vp *shard.VantagePoint, hop route.Addr) bool {
	forks := p.forks.At(vp.Name)
	return forks.Has(hop) || p.State.VariesAt(vp, hop) && !forks.Lost(hop)
}

// SilenceTells reports whether a path that is silent from a TTL on, at a time, can be taken to be cut off.
// A destination does not run out of replies. Routers do, and our own probes can see to that, but they go on answering some.
// One may also cease to answer at all. So it takes two, of which the last has answered nobody lately.
func (p *Reader) SilenceTells(r route.Route, ttl int, at route.Time) bool {
	const refill = 2 * time.Second
	if r.Stop != route.Gap {
		return r.Stop == route.Reached
	}
	first := term.Answering(r, ttl)
	return first > 0 && r.At(first) != r.Last() && at.Sub(max(p.Heard(r.Last()), p.Start)) > refill
}

// NoteMissedReply tells the pacer of the hop that a check asked in vain, before the next one confirmed the route.
// The watch would otherwise use up that router's ration, and leave no reply for any other work.
func (v *View) NoteMissedReply(now route.Time, f *shard.Finding) {
	var buf [route.MaxHops + 1]route.Addr
	r, _ := v.Routes.Route(f.Dest, buf[:0])
	if before := route.Trim(r.Hops[:min(int(f.Result.TTL)-1, len(r.Hops))]); len(before) > 0 {
		id := v.p.Router(before[len(before)-1])
		v.p.spend.Pacer.Book(now, id, 0, v.p.spend.EvenRate())
		v.p.spend.Pacer.Silent(now, id)
	}
}

// ReadTrace notes who has answered a trace, and returns its signs of balancers.
func (p *Reader) ReadTrace(now route.Time, f *shard.Finding) (forks []forkSign) {
	t := f.Result.Trace
	for i, detail := range t.Details {
		id := p.Atlas.ID(t.Route.Hops[i])
		if !detail.Carried {
			p.hear(t.Route.Hops[i], f.Result.At.Add(-time.Second))
		}
		if f.Result.Missed.Has(i+1) && id != 0 && !t.Route.Stop.Broken() {
			p.spend.Pacer.Silent(now, p.Atlas.Router(id))
		}
		if len(detail.Others) > 0 && !t.Route.Stop.Broken() && !p.afoot(route.Zone{Old: detail.Others, New: t.Route.Hops[i : i+1]}) {
			forks = append(forks, forkSign{i + 1, append(slices.Clone(detail.Others), t.Route.Hops[i])})
		}
	}
	return forks
}

// ReadCheck notes who has answered a check.
func (v *View) ReadCheck(now route.Time, f *shard.Finding) {
	v.p.hear(f.Result.Hop, f.Result.At)
	v.regainWay(now, f)
}
