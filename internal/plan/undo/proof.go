package undo

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/site"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Paths can look as if they were back while the fault lasts: they get round it, or go home from another event's detour,
// or their detour falls silent. So a repair is seen only when one of them is answered by the hops that the event's paths had lost.

// proof says whether that has happened since paths began to return, when it last did, and when one was last traced for it.
type proof struct {
	seen       bool
	at, sought route.Time
	// awaited is when the trace that has yet to come was queued.
	awaited route.Time
	// doubtful holds the paths that were answered, and may never have moved.
	doubtful map[scene.Path]bool
}

// passed takes in that a path has come through the event's place. One is enough if it had surely been kept off it.
func (a *looker) passed(now route.Time, d routeset.Dest) {
	const several = 3
	e, p := a.e, &a.e.proof
	if p.at = now; p.seen {
		return
	}
	if p.doubtful == nil {
		p.doubtful = map[scene.Path]bool{}
	}
	p.doubtful[scene.Path{V: a.v, Dest: d}] = true
	emptied := func(t *site.Part) bool { return t.Includes(d) && t.Site.Cell.Wide() && t.Site.Empty() }
	if p.seen = a.IsShown(d) || slices.ContainsFunc(a.Parts(), emptied) || len(p.doubtful) >= min(several, e.Size()); p.seen {
		e.Retell()
	}
}

// forgetProof lets go of a repair that has not lasted.
func (e *Panel) forgetProof(now route.Time) {
	if e.proof.at != 0 && now.Sub(max(e.proof.at, e.Stirred())) > term.VouchLife {
		e.proof = proof{}
		e.Retell()
	}
}

// weighCheck takes in that a hop has answered a moved path again. That is enough where paths lost no other, or were cut off just before it.
func (a *looker) weighCheck(now route.Time, d routeset.Dest, hop route.Addr) {
	if cuts := a.e.OnlyCuts() && !a.e.LoopsBefore(hop); a.e.OpensAt(hop, func(lost route.Addr) bool { return cuts || lost == hop }) {
		a.passed(now, d)
	}
}

// weigh takes in a moved path's trace.
func (a *looker) weigh(now route.Time, d routeset.Dest, t *route.Trace) {
	if a.cameThrough(now, d, t) {
		a.passed(now, d)
	}
}

// cameThrough reports whether a trace has the hops that paths had lost. One must have answered it.
// The others may be short of replies, if they have just answered other probes.
func (a *looker) cameThrough(now route.Time, d routeset.Dest, t *route.Trace) bool {
	e, was := a.e, a.OldRoute(d)
	filled := route.Fill(was, *t, route.Diff(was, t.Route))
	hops := filled.Route.Hops
	if t.Route.Stop.Broken() && e.Cuts() { // the last may be the router that stops them
		hops = hops[:max(len(hops)-1, 0)]
	}
	return t.Route.Stop != route.Loop && !e.OnDetour(t.Route) && slices.ContainsFunc(hops, func(first route.Addr) bool {
		answered := false
		has := func(hop route.Addr) bool {
			at := slices.Index(hops, hop)
			fresh := at >= 0 && !filled.Details[at].Carried
			answered = answered || fresh
			return fresh || at >= 0 && now.Sub(e.p.evidence.Heard(hop)) < term.VouchLife
		}
		return e.OpensAt(first, has) && answered
	})
}

// seekProof traces a path that a check has found back, if there is none yet.
func (a *looker) seekProof(now route.Time, d routeset.Dest) {
	const every = time.Second / 2
	if p := &a.e.proof; !p.seen && a.e.Opened != 0 && now.Sub(p.sought) >= every {
		p.sought = now
		a.traceForAll(now, d, &p.awaited, func(route.Time, *route.Trace) {})
	}
}

// lostTTLs returns those of a stored route that a trace must not spare, since a repair waits for their replies.
func (a *looker) lostTTLs(d routeset.Dest) (ttls probe.TTLSet) {
	e := a.e
	if e.proof.seen {
		return 0
	}
	for i, hop := range a.v.Stored(d).Hops {
		if e.TimesLeft(hop) > e.TimesJoined(hop) {
			ttls.Add(i + 1)
		}
	}
	return ttls
}
