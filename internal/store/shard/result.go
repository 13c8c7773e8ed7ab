package shard

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Verdict is how a result compares with the route that was current when it came.
type Verdict uint8

const (
	// Confirmed results agree with the route.
	Confirmed Verdict = iota
	// Mismatch results contradict it. A trace then has a Change, unless it is Mixed.
	Mismatch
	// NoReply results drew only silence, which is no evidence.
	NoReply
	// Unknown results had nothing to be compared with.
	Unknown
	// Late results are older than the route.
	Late
)

func (v Verdict) String() string {
	return [...]string{"confirmed", "mismatch", "no_reply", "unknown", "late"}[v]
}

// Finding is a newly stored result, with what it showed.
type Finding struct {
	VP      *VantagePoint
	Dest    routeset.Dest
	Result  probe.Result
	Verdict Verdict
	// Change is set if a trace changed the route.
	Change *Change
}

func (a *applier) saveAll(saves Saves) {
	if !a.Unwatched {
		a.out.Findings = slices.Grow(a.out.Findings, saves.results())
	}
	for _, save := range saves {
		a.save(save)
	}
}

func (a *applier) save(save Save) {
	vp := a.VP(save.VP)
	if vp == nil {
		vp = a.addVP(save.VP)
	}
	if !vp.Lease.Admit(save.Batch.ID()) {
		return
	}
	for results := range slices.Chunk(save.Batch.Results, warmAtOnce) {
		for i, w := range vp.warmResults(results, make([]routeset.Want, 0, warmAtOnce)) {
			a.saveResult(vp, w.Dest, results[i])
		}
	}
}

func (a *applier) saveResult(vp *VantagePoint, d routeset.Dest, result probe.Result) {
	result.Trace = trimmed(result.Trace)
	switch {
	case d == noDest || !vp.Routes.Tracks(d):
		a.out.skip(Untracked)
	case result.At <= 0 || result.At > routeset.MaxTime || result.Trace != nil && !wellFormed(*result.Trace):
		a.out.skip(Malformed)
	default:
		vp.LastResult = max(vp.LastResult, result.At)
		vp.noteSending(d, result.Unsent)
		if f := a.store(vp, d, result); !a.Unwatched {
			a.out.Findings = append(a.out.Findings, f)
		}
	}
}

// trimmed drops the silence from a trace's end, rather than lose a result that is about to be acknowledged.
func trimmed(t *route.Trace) *route.Trace {
	if t == nil || len(route.Trim(t.Route.Hops)) == len(t.Route.Hops) {
		return t
	}
	short := *t
	short.Route.Hops = route.Trim(t.Route.Hops)
	short.Details = t.Details[:min(len(t.Details), len(short.Route.Hops))]
	return &short
}

func wellFormed(t route.Trace) bool {
	hops := t.Route.Hops
	return len(hops) <= route.MaxHops && len(route.Trim(hops)) == len(hops) && t.Route.Stop <= route.TooLong &&
		(len(t.Details) == 0 || len(t.Details) == len(hops))
}

// drewReply reports whether any of a result's own probes was answered.
func drewReply(result probe.Result) bool {
	if result.Trace == nil {
		return result.Hop.Answers()
	}
	for i, hop := range result.Trace.Route.Hops {
		if hop.Answers() && (i >= len(result.Trace.Details) || !result.Trace.Details[i].Carried) {
			return true
		}
	}
	return false
}

func (a *applier) store(vp *VantagePoint, d routeset.Dest, result probe.Result) Finding {
	f := Finding{VP: vp, Dest: d, Result: result}
	a.freezePath(vp, d)
	// A report leaves a suspicion, so most checks need not look.
	if (result.Trace != nil || vp.suspicions.has(d)) && (drewReply(result) || !a.Follows(roster.ThirdVersion)) {
		defer a.retryClaims(vp, d)
	}
	vp.replies.forget(result.At, a.now)
	if result.Trace == nil {
		x := Doubt{result.At, int(result.TTL), result.Hop, result.Manner}
		switch f.Verdict = a.storeCheck(vp, d, x); {
		case a.format1:
			a.heedCheck1(vp, d, x, f.Verdict)
		case result.Unsent:
			vp.heedUnsent(d, result.At)
		case f.Verdict == NoReply || x.TTL == 0:
		case vp.heedManner(d, result):
			if f.Verdict == Confirmed {
				f.Verdict = Mismatch
			}
		default:
			a.heedCheck(vp, d, x, f.Verdict == Confirmed)
		}
		return f
	}
	t := beforeStoring(vp, d, *result.Trace)
	t.At, t.began = result.At, result.Began
	if a.fileBeforeRemoval(vp, d, t.Trace) {
		f.Verdict = Late
		return f
	}
	if f.Verdict, f.Change = a.storeTrace(vp, d, &t); f.Verdict != NoReply && (t.held != nil || t.adopted != nil) {
		a.heedTrace(vp, d, t)
	}
	if t.stale {
		f.Result.Trace = cmp.Or(t.adopted, new(t.Trace))
	}
	return f
}

// storedTrace is a trace as it came, with what storing it found and did.
type storedTrace struct {
	route.Trace
	imported bool
	// began is when its first probe was sent, if that is known.
	began route.Time
	// stale says that it had carried hops from a route that was gone, and has been cut down to those that it measured.
	stale bool
	// held is the route that the path had, or nil, and checked when any probe on it had last been answered.
	held    *sample
	checked route.Time
	// zones are where it differs from held, and moved those that no balancer explains.
	zones, moved []route.Zone
	// adopted is the stored route that it became, with any hops carried over, or nil.
	adopted *route.Trace
}

func beforeStoring(vp *VantagePoint, d routeset.Dest, trace route.Trace) storedTrace {
	_, checked := vp.Routes.Times(d)
	return storedTrace{Trace: trace, held: currentOf(vp, d), checked: checked}
}

// overrun is by how much the trace took longer than traceSpan.
func (t storedTrace) overrun() time.Duration {
	return max(t.At.Sub(cmp.Or(t.began, t.At))-traceSpan, 0)
}

// route returns the path's stored route after the trace.
func (t storedTrace) route() route.Route {
	if t.adopted != nil {
		return t.adopted.Route
	}
	return t.held.Route
}

func (s *State) storeCheck(vp *VantagePoint, d routeset.Dest, x Doubt) Verdict {
	if !x.Hop.Answers() {
		return NoReply
	}
	if measured, _ := vp.Routes.Times(d); x.At < measured {
		return Late
	} else if measured == 0 {
		vp.checkUnrouted(d, x.At)
		return Unknown
	}
	if vp.Routes.Check(d, x.At); vp.Routes.Has(d, x.TTL, x.Hop) {
		return Confirmed
	}
	var buf [route.MaxHops + 1]route.Addr
	current, _ := vp.Routes.Route(d, buf[:0])
	return s.judge(vp, current, x.TTL, x.Hop)
}

// checkUnrouted notes an answer on a path that has no route. Entries of formats 1 and 2, which have no record of stops, kept none.
func (v *VantagePoint) checkUnrouted(d routeset.Dest, at route.Time) {
	if v.Stops.Begun() {
		v.Routes.Check(d, at)
	}
}

// judge compares one answered probe with a route.
func (s *State) judge(vp *VantagePoint, r route.Route, ttl int, hop route.Addr) Verdict {
	expected, varies := r.Expect(ttl), s.variesAt(vp)
	switch {
	case hop == expected:
		return Confirmed
	case r.Stop == route.Dark && ttl > len(r.Hops):
		return Mismatch
	case !expected.Answers():
		return Unknown
	case otherWay(r, ttl, hop, varies):
		return Unknown
	}
	return Mismatch
}

func (a *applier) storeTrace(vp *VantagePoint, d routeset.Dest, t *storedTrace) (Verdict, *Change) {
	held, trace := t.held, t.Trace
	switch {
	case held == nil && (a.format1 || heardAnything(trace) && !trace.Mixed):
		t.adopted = &trace
		a.adopt(vp, d, row{sample: sample{Trace: trace}})
		return Unknown, nil
	case !heardAnything(trace):
		return NoReply, nil
	case held == nil:
		a.writeRow(vp, d, row{kind: asideRow, sample: sample{Trace: trace}})
		vp.checkUnrouted(d, trace.At)
		return Unknown, nil
	}
	if t.stale = !a.format1 && vp.carriesStaleHops(d, *t); t.stale {
		trace = measuredPart(trace)
	}
	if short, ok := a.keepGap(vp, d, held, trace); ok {
		trace.Mixed = true
		a.writeRow(vp, d, row{kind: asideRow, sample: sample{Trace: trace}, beside: held})
		trace = short
	}
	if t.zones = route.Diff(held.Route, trace.Route); a.format1 {
		t.zones = diff1(held.Route, trace.Route)
	} else if len(t.zones) == 0 {
		t.zones = a.brokeBeyondGap(vp, held, trace.Route)
	} else if route.LacksRefusal(held.Route, trace.Route) && a.Follows(roster.SecondVersion) {
		t.zones = nil
	}
	t.moved = slices.DeleteFunc(slices.Clone(t.zones), func(z route.Zone) bool { return onlyVaries(z, a.variesAt(vp)) })
	// One that began before the stored one had ended may have seen the route before that, though it ends later.
	trace.Mixed = trace.Mixed || len(t.moved) > 0 && t.began != 0 && t.began < held.At && held.At < trace.At
	t.Trace = trace
	switch {
	case trace.At <= held.At:
		a.writeLate(vp, d, row{sample: sample{Trace: trace}, beside: held})
		return Late, nil
	case len(t.moved) > 0 && trace.Mixed:
		a.writeRow(vp, d, row{kind: asideRow, sample: sample{Trace: trace}, beside: held})
		vp.Routes.Check(d, trace.At)
		return Mismatch, nil
	case len(t.moved) > 0:
		t.adopted = new(route.Fill(held.Route, trace, t.zones))
		return Mismatch, a.change(vp, d, held, *t.adopted, t.moved)
	case len(t.zones) > 0, t.stale:
		// A balancer's other choice, or part of a route, is no change. But it was measured, so the history keeps it.
		trace.Mixed = true
		a.writeRow(vp, d, row{kind: asideRow, sample: sample{Trace: trace}, beside: held})
		fallthrough
	case trace.Mixed:
		trace = reprise(held.Route, trace)
	default:
		trace = route.Fill(held.Route, trace, nil)
	}
	r := row{sample: sample{Trace: trace}, beside: held}
	if trace.Route.Equal(held.Route) && held.source == routeset.Probed && dayOf(held.At) >= a.today(trace.At) {
		r.kind, r.beside = repeatRow, nil
	}
	t.adopted = &trace
	a.adopt(vp, d, r)
	return Confirmed, nil
}

// adopt makes a row's trace the current route.
func (a *applier) adopt(vp *VantagePoint, d routeset.Dest, r row) storedRow {
	vp.Routes.Put(d, r.Route, r.At, r.source)
	if r.beside != nil {
		vp.departures.note(r.beside.Route, r.Route, r.At)
		a.noteCut(vp, d, &r)
	}
	vp.indexStop(d, r.Route.Stop)
	r.novel = true
	return a.writeRow(vp, d, r)
}

func (a *applier) writeLate(vp *VantagePoint, d routeset.Dest, r row) {
	if r.kind = lateRow; r.Mixed {
		r.kind = asideRow
	} else {
		vp.departures.note(r.Route, r.beside.Route, r.beside.At)
	}
	a.writeRow(vp, d, r)
}

// currentOf returns a path's current route without its details, or nil if it has none.
func currentOf(vp *VantagePoint, d routeset.Dest) *sample {
	r, ok := vp.Routes.Route(d, nil)
	if !ok {
		return nil
	}
	measured, _ := vp.Routes.Times(d)
	return &sample{Trace: route.Trace{Route: r, At: measured}, source: vp.Routes.Source(d)}
}

// measured reports whether a trace itself had a reply for a TTL, or found that the route ends before it.
func measured(t route.Trace, ttl int) bool {
	if ttl > len(t.Route.Hops) && t.Route.Stop.Broken() {
		return true
	}
	i := min(ttl, len(t.Route.Hops)) - 1
	return t.Route.Expect(ttl).Answers() && (len(t.Details) == 0 || !t.Details[i].Carried)
}

// heardAnything reports whether a trace is evidence: some hop answered it, or its silence was put to the test.
func heardAnything(t route.Trace) bool {
	for i, hop := range t.Route.Hops {
		if hop.Answers() && (len(t.Details) == 0 || !t.Details[i].Carried) {
			return true
		}
	}
	return t.Route.Stop == route.Dark
}

// onlyVaries reports whether a zone is no more than a per-packet balancer's other choice.
func onlyVaries(z route.Zone, varies func(route.Addr) bool) bool {
	hops := slices.Concat(z.Old, z.New)
	return slices.ContainsFunc(hops, varies) &&
		!slices.ContainsFunc(hops, func(hop route.Addr) bool { return hop.Answers() && !varies(hop) })
}

// reprise returns r as a trace that agrees with it in substance measured it. Where they differ, r's hop is carried.
func reprise(r route.Route, t route.Trace) route.Trace {
	details := make([]route.Detail, len(r.Hops))
	for i, hop := range r.Hops {
		if hop != t.Route.At(i+1) {
			details[i].Carried = hop.Answers()
		} else if i < len(t.Details) {
			details[i] = t.Details[i]
		}
	}
	return route.Trace{Route: r, At: t.At, Details: details}
}

// firstDifference returns the first reply in or after a zone that r does not expect.
func firstDifference(r route.Route, t route.Trace, z route.Zone) Doubt {
	for i := z.NewAt; i < len(t.Route.Hops); i++ {
		if hop := t.Route.Hops[i]; hop.Answers() && hop != r.At(i+1) {
			return Doubt{At: t.At, TTL: i + 1, Hop: hop}
		}
	}
	return Doubt{At: t.At, TTL: z.NewAt + 1}
}
