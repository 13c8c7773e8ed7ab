package network

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/formats/traces"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

// recording is a network in which each path answers as one of its real traces.
type recording struct {
	net *Network
	// histories holds each path's traces, oldest first.
	histories map[path][]route.Trace
	routers   map[sighting]routerID
	first     route.Time
	// episodes is in time order, and has no changes.
	episodes []*episode
}

// sighting names a router. vp is -1 unless the address means another router at each vantage point.
type sighting struct {
	vp   int
	addr route.Addr
}

func sightingOf(vp int, a route.Addr) sighting {
	if !a.Local() {
		vp = -1
	}
	return sighting{vp, a}
}

func replay(n *Network) (*recording, error) {
	spec := n.Scenario.Network
	var records []route.Record
	var reader traces.Reader
	for _, file := range spec.Recorded {
		keep := func(r route.Record) error { records = append(records, r); return nil }
		if err := reader.ReadFile(context.Background(), file, keep); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(records, func(a, b route.Record) int { return cmp.Compare(a.Trace.At, b.Trace.At) })
	r := &recording{net: n, histories: map[path][]route.Trace{}, routers: map[sighting]routerID{}, first: math.MaxInt64}
	if !spec.RecordedAt.IsZero() {
		r.first = route.TimeOf(spec.RecordedAt)
	}
	if len(records) == 0 {
		return nil, errors.New("the recorded files hold no traceroute")
	}
	if oldest := records[0].Trace.At; oldest > r.first {
		return nil, fmt.Errorf("recorded_at is before the oldest trace, of %s", oldest.Std().Format(time.RFC3339))
	}
	if err := r.index(records); err != nil {
		return nil, err
	}
	return r, r.schedule()
}

func (r *recording) index(records []route.Record) error {
	vps, dests := map[route.VP]int{}, map[route.Addr]int{}
	for _, record := range records {
		vps[record.VP], dests[record.Dest] = 0, 0
	}
	space, err := newAddressSpace(r.net.Scenario.Seed, []int{len(vps)})
	if err != nil {
		return err
	}
	for i, name := range slices.Sorted(maps.Keys(vps)) {
		own := space.take(0)
		vps[name], r.net.VPs = i, append(r.net.VPs, VP{name, space.addr(own, false), space.addr(own, true)})
	}
	r.net.Dests = slices.SortedFunc(maps.Keys(dests), route.Addr.Compare)
	for i, d := range r.net.Dests {
		dests[d] = i
	}
	for _, record := range records {
		p := path{vps[record.VP], dests[record.Dest]}
		r.histories[p] = append(r.histories[p], record.Trace)
		for _, hop := range record.Trace.Route.Hops {
			if _, ok := r.routers[sightingOf(p.vp, hop)]; !ok {
				r.routers[sightingOf(p.vp, hop)] = routerID(len(r.routers))
			}
		}
	}
	return nil
}

func (r *recording) schedule() error {
	for i, o := range r.net.Occurrences {
		r.episodes = append(r.episodes, &episode{o, &change{Event: o.Event}, hash(r.net.Scenario.Seed, saltSwitch, uint64(i), 0)})
	}
	slices.SortStableFunc(r.episodes, func(a, b *episode) int { return cmp.Compare(a.At, b.At) })
	for _, o := range r.net.Occurrences {
		o.What, o.Affected = "the routes of "+o.Event.To.UTC().Format(time.RFC3339), r.affected(o, o.Converged())
		if o.Affected.Count() == 0 {
			return fmt.Errorf("event %s: %s change no path", o.Event.ID, o.What)
		}
	}
	return nil
}

// upTo returns a path's traces at or before a time.
func (r *recording) upTo(t route.Time, p path) []route.Trace {
	history := r.histories[p]
	for len(history) > 0 && history[len(history)-1].At > t {
		history = history[:len(history)-1]
	}
	return history
}

// traceAt follows the latest event that the path has switched to. A path with no trace yet is silent.
func (r *recording) traceAt(m moment, p path) route.Trace {
	t := r.first
	for _, e := range r.episodes {
		// Traces do not show which router switched when, so each path switches whole.
		if m.settled && e.counts(m) || !m.settled && e.known(routerID(p.vp*len(r.net.Dests)+p.dest), m.at) {
			t = route.TimeOf(e.To)
		}
	}
	if history := r.upTo(t, p); len(history) > 0 {
		return history[len(history)-1]
	}
	return route.Trace{}
}

func (r *recording) crossable(m moment, vp, dest int) []route.Addr { return r.truth(m, vp, dest).Hops }

func (r *recording) truth(m moment, vp, dest int) Truth {
	return Truth{Route: r.traceAt(m, path{vp, dest}).Route.Clone()}
}

func (r *recording) answer(vp int, p *Probe, _ uint64) (Reply, routerID) {
	trace, ttl := r.traceAt(moment{at: p.At}, path{vp, p.Dest}), max(int(p.TTL), 1)
	hops := trace.Route.Hops
	reply := Reply{From: trace.Route.Expect(ttl), RTT: time.Duration(ttl) * time.Millisecond}
	if !reply.From.Answers() || reply.From.IP().Is4() != r.net.Dests[p.Dest].IP().Is4() {
		return Reply{Outcome: Unanswered}, noRouter
	}
	if len(trace.Details) > 0 {
		detail := trace.Details[min(ttl, len(hops))-1]
		if reply.RTT = cmp.Or(detail.RTT, reply.RTT); len(detail.Labels) > 0 {
			reply.Label = detail.Labels[0]
		}
	}
	switch last := ttl >= len(hops); {
	case last && trace.Route.Stop == route.Reached:
		reply.Kind = packet.Arrived
		return reply, noRouter
	case last && trace.Route.Stop == route.Unreachable:
		reply.Kind, reply.Code = packet.Unreachable, trace.Route.Code
	}
	return reply, r.routers[sightingOf(vp, reply.From)]
}

// importOf returns a path's first route or, if it is drawn to be stale, the newest older one that differs.
func (r *recording) importOf(p path) (_ route.Route, stale bool) {
	history, s := r.upTo(r.first, p), &r.net.Scenario
	if len(history) == 0 {
		return route.Route{}, false
	}
	now := history[len(history)-1].Route
	if s.Start.Routes == scenario.RoutesKnown && unit(hash(s.Seed, saltStale, uint64(p.vp), uint64(p.dest))) < s.Start.Stale {
		for _, old := range slices.Backward(history) {
			if len(route.Diff(old.Route, now)) > 0 {
				return old.Route, true
			}
		}
	}
	return now, false
}

func (r *recording) imported(vp, dest int, buf []route.Addr) (route.Route, bool) {
	imported, _ := r.importOf(path{vp, dest})
	imported.Hops = append(buf, imported.Hops...)
	return imported, len(imported.Hops) > 0
}

func (r *recording) stale() Paths {
	paths := newPaths(len(r.net.VPs))
	for p := range r.histories {
		if _, stale := r.importOf(p); stale {
			paths[p.vp].AddInt(p.dest)
		}
	}
	return paths
}

func (r *recording) limited() []bool { return make([]bool, len(r.routers)) }

func (r *recording) warm() {}
