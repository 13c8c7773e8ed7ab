package prober

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

// Most routers refuse only a probe or two a second, and drop the rest. Which trace draws a refusal is then chance,
// so one that draws none goes by what the router has just told other probes. journal/rationed-refusals.md has the reasons.
const (
	// refusalLife is how long a refusal speaks for its path, and rationStep how long a router that has any to give takes to give one.
	refusalLife, rationStep = 4 * time.Second, 2 * time.Second
	// A router that has refused nothing for refuserLife is judged afresh.
	refuserLife = 10 * time.Second
	// rationProof is how many refusals show a ration, with as many silences for destinations that had just drawn one.
	rationProof = 3
)

// refusals holds the latest for each destination, and what each router has lately done.
type refusals struct {
	byDest   map[route.Addr]refusal
	byRouter map[route.Addr]refuser
}

type refusal struct {
	from      route.Addr
	code, ttl uint8
	at        lease.Mono
	// traced says that the path's last trace ended in a refusal.
	traced bool
}

type refuser struct {
	at lease.Mono
	// refused counts its refusals without a pause, and withheld the silences of destinations that had drawn one.
	refused, withheld int
}

func (rs *refusals) heard(f *flight, r packet.Reply) {
	if r.Kind != packet.Unreachable {
		return
	}
	if rs.byDest == nil || max(len(rs.byDest), len(rs.byRouter)) >= mostRemembered {
		*rs = refusals{map[route.Addr]refusal{}, map[route.Addr]refuser{}}
	}
	by := rs.byRouter[r.From]
	if f.sent-by.at > refuserLife {
		by = refuser{}
	} else if f.sent-by.at > rationStep {
		by.refused = 0
	}
	by.at, by.refused = max(by.at, f.sent), by.refused+1
	rs.byDest[f.dest], rs.byRouter[r.From] = refusal{r.From, r.Code, f.ttl(), f.sent, rs.byDest[f.dest].traced}, by
}

func (rs *refusals) missed(f *flight) {
	if last, ok := rs.byDest[f.dest]; ok && f.sent-last.at < refuserLife && f.ttl() >= last.ttl {
		by := rs.byRouter[last.from]
		by.withheld++
		rs.byRouter[last.from] = by
	}
}

// rationing reports whether a router is short of refusals just now.
func (rs *refusals) rationing(router route.Addr, now lease.Mono) bool {
	by := rs.byRouter[router]
	return by.withheld >= rationProof && now-by.at < rationStep
}

// lend ends a trace that has found the usual gap with the refusal that a check of the same path has just drawn there.
// A router that is seldom heard may have been refusing unheard all along.
func (rs *refusals) lend(t *tracer, now lease.Mono) {
	last, ok := rs.byDest[t.dest]
	if ok && !t.ended && !t.carryRest && t.known.Stop == route.Gap && now-last.at < refusalLife && !t.hops[farSlot].answered() &&
		rs.rationing(last.from, now) && rs.byRouter[last.from].refused >= rationProof && int(last.ttl) > t.last {
		t.hops[farSlot] = hop{addr: last.from, kind: packet.Unreachable, code: last.code, sent: 1, replies: 1}
		t.placeFarRefusal()
	}
}

// carry gives a dark trace the refusal that its path last drew, if that came from the next hop and that is short of them.
func (rs *refusals) carry(t *route.Trace, dest route.Addr, known route.Route, now lease.Mono) {
	n := len(t.Route.Hops)
	if t.Route.Stop != route.Dark || t.Route.Last() != known.At(n) {
		return
	}
	next := n + 1
	for next < len(known.Hops) && !known.At(next).Answers() {
		next++
	}
	last := rs.byDest[dest]
	if known.Refuses(next) {
		last = refusal{from: known.At(next), code: known.Code, traced: true}
	}
	if !last.traced || last.from != known.At(next) || !rs.rationing(last.from, now) {
		return
	}
	for _, hop := range known.Hops[n:next] {
		t.Route.Hops, t.Details = append(t.Route.Hops, hop), append(t.Details, route.Detail{Carried: hop.Answers()})
	}
	t.Route.Stop, t.Route.Code = route.Unreachable, last.code
}

func (rs *refusals) noteEnd(dest route.Addr, stop route.Stop) {
	if last, ok := rs.byDest[dest]; ok {
		last.traced = stop == route.Unreachable
		rs.byDest[dest] = last
	}
}
