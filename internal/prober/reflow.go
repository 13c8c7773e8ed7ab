package prober

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// A NAT may give a flow a new port whenever it has been idle, and so another branch at each balancer. Nothing in a reply
// shows that. So behind a NAT, hops that a trace has left are looked for on other flows: if they are still in use for
// its destination, the network has not changed.
const (
	// otherFlows miss one branch of eight once in 70 times. They are tried flowsAtOnce at a time.
	otherFlows, flowsAtOnce = 32, 8
	// forkLife is how long branches are held to be interchangeable, and freshDeparture how long a proof that
	// a hop is out of use spares other paths the search.
	forkLife, freshDeparture = 10 * time.Minute, 10 * time.Second
	mostForks                = 1 << 16
)

// forks is what other flows have shown of the hops.
type forks struct {
	// branches holds when each hop was last found on a branch that flows take by chance.
	branches map[route.Addr]lease.Mono
	// departed holds when each was last found to be out of use. A path that moves to it has come back.
	departed map[route.Addr]lease.Mono
}

// either reports whether a path may have this hop or another by mere chance, so that its reply to a Check is no evidence.
func (f *forks) either(now lease.Mono, hop route.Addr) bool {
	at, ok := f.branches[hop]
	return ok && now-at < forkLife
}

// reflow looks for each hop that a trace has left, one after another.
type reflow struct {
	*forks
	trace *route.Trace
	known route.Route
	// zones are those still in question, the last first, and sought the hops still to be found for that one.
	zones  []route.Zone
	sought []spot
	rtts   map[route.Addr]time.Duration
	// tried counts the flows on which sought[0] has been looked for.
	tried, wanted, pending int
}

// question returns the search that a finished tracer's result calls for.
func (f *forks) question(now lease.Mono, t *tracer) *reflow {
	if f.branches == nil || len(f.branches)+len(f.departed) > mostForks {
		f.branches, f.departed = map[route.Addr]lease.Mono{}, map[route.Addr]lease.Mono{}
	}
	r := &reflow{forks: f, trace: t.result(), known: t.known}
	r.zones = slices.DeleteFunc(route.Diff(r.known, r.trace.Route), func(z route.Zone) bool {
		broken := !z.Join.Answers() && (r.known.Stop.Broken() || r.trace.Route.Stop.Broken())
		left, joined := f.lastDeparture(z.Old), f.lastDeparture(z.New)
		return broken || joined > left || left > 0 && now-left < freshDeparture && t.purpose != probe.Triage
	})
	if len(r.zones) > 0 {
		r.rtts = map[route.Addr]time.Duration{}
		r.seek()
	}
	return r
}

func (f *forks) lastDeparture(hops []route.Addr) (last lease.Mono) {
	for _, hop := range hops {
		last = max(last, f.departed[hop])
	}
	return last
}

// seek lists the hops that would show the last zone's old side to be in use, at the TTLs where they would answer.
func (r *reflow) seek() {
	r.sought, r.tried = r.sought[:0], 0
	if len(r.zones) == 0 {
		return
	}
	z := r.zones[len(r.zones)-1]
	for i, hop := range append(slices.Clip(z.Old), z.Join) {
		ttl := z.NewAt + i + 1
		if hop.Answers() && hop != r.trace.Route.Expect(ttl) && ttl <= route.MaxHops && (i < len(z.Old) || len(r.sought) == 0) {
			r.sought = append(r.sought, spot{hop, uint8(ttl)})
		}
	}
}

func (r *reflow) launch(f *flight) {
	r.tried, r.wanted, r.pending = r.tried+1, r.wanted-1, r.pending+1
	f.slot, f.variant = r.sought[0].ttl, uint8(r.tried)
}

func (r *reflow) heard(f *flight, from route.Addr, rtt time.Duration) {
	if !f.overdue {
		r.pending--
	}
	if len(r.sought) > 0 && r.sought[0] == (spot{from, f.slot}) {
		r.rtts[from] = rtt
	}
}

// plan decides how many packets to send next, and reports whether the search is over.
func (r *reflow) plan(now lease.Mono) bool {
	for len(r.zones) > 0 {
		found := false
		if len(r.sought) > 0 {
			_, found = r.rtts[r.sought[0].hop]
		}
		switch {
		case found && len(r.sought) > 1:
			r.sought, r.tried, r.wanted = r.sought[1:], 0, 0
			continue
		case found:
			r.keepOld(now, r.zones[len(r.zones)-1])
		case len(r.sought) == 0:
		case r.wanted+r.pending > 0:
			return false
		case r.tried < otherFlows:
			r.wanted = flowsAtOnce
			return false
		default:
			r.departed[r.sought[0].hop] = now
			delete(r.branches, r.sought[0].hop)
		}
		r.zones, r.wanted = r.zones[:len(r.zones)-1], 0
		r.seek()
	}
	return true
}

// keepOld puts a zone's old side back in the trace.
func (r *reflow) keepOld(now lease.Mono, z route.Zone) {
	t, end := r.trace, z.NewAt+len(z.New)
	if len(t.Route.Hops)-len(z.New)+len(z.Old) > route.MaxHops {
		return
	}
	for _, hop := range slices.Concat(z.Old, z.New) {
		r.branches[hop] = now
		delete(r.departed, hop)
	}
	details := make([]route.Detail, len(z.Old))
	for i, hop := range z.Old {
		details[i].RTT = r.rtts[hop]
	}
	if len(z.Old) != len(z.New) && len(z.Old) > 0 {
		// Every later hop shifts with the branch, which only a reader that knows of the balancer can allow for.
		details[0].Others = z.Joined()
	}
	// The zones share the hops' memory.
	t.Route.Hops = slices.Concat(t.Route.Hops[:z.NewAt], z.Old, t.Route.Hops[end:])
	t.Details = slices.Replace(t.Details, z.NewAt, end, details...)
	if !z.Join.Answers() {
		t.Route.Stop = r.known.Stop
	}
}
