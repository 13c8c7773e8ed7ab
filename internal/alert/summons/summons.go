// Package summons has paths traced that somebody must know more of than the planner does.
package summons

import (
	"cmp"
	"context"
	"hash/crc32"
	"maps"
	"slices"
	"sync"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// RenewEvery is how often a list is made anew, and summonsLife how long one holds that is not.
	RenewEvery  = 10 * time.Second
	summonsLife = 3 * RenewEvery
	// Most is more than one vantage point traces in that time.
	Most = 256
	// TracesAtOnce keeps up with an outage, in which each trace waits some seconds for replies.
	TracesAtOnce = 16
	// listLag is how long before a list was made a trace may have ended, and not have been read for it.
	listLag = 2 * time.Second
)

// errandAt returns what a list's traces are for, given the cluster's time now.
type errandAt func(now route.Time) probe.Errand

type errandKey struct{}

// ErrandOf returns an operator's unless a call of Host.Trace comes from here. Any trace of the path since its After answers it,
// so that a new leader, of the shard or the catalog, repeats none.
func ErrandOf(ctx context.Context, now route.Time) probe.Errand {
	if errand, ok := ctx.Value(errandKey{}).(errandAt); ok {
		return errand(now)
	}
	return probe.Errand{Asker: probe.Operator}
}

// Lists holds the paths that are to be traced, by vantage point and by who asked.
type Lists struct {
	mu      sync.Mutex
	lists   map[string]map[string]*summoned
	serving map[string]bool
}

type summoned struct {
	dests  []string
	listed time.Time
	errand errandAt
}

// Call asks for traces that are newer than the list itself.
func (s *Lists) Call(asker string, paths []*api.Path, most int) {
	listed := time.Now()
	s.CallFor(asker, paths, most, func(now route.Time) probe.Errand {
		return probe.Errand{Asker: probe.Alert, ID: uint64(crc32.ChecksumIEEE([]byte(asker))), After: now.Add(-time.Since(listed) - listLag)}
	})
}

// CallSince is Call for which any trace after some time will do, so that a new leader repeats none.
func (s *Lists) CallSince(asker string, paths []*api.Path, most int, after route.Time) {
	s.CallFor(asker, paths, most, func(route.Time) probe.Errand {
		return probe.Errand{Asker: probe.Alert, ID: uint64(crc32.ChecksumIEEE([]byte(asker))), After: after}
	})
}

// CallFor replaces an asker's lists at the paths' vantage points. Their order is mixed, so that the first few speak for the rest.
func (s *Lists) CallFor(asker string, paths []*api.Path, most int, errand errandAt) {
	byVP := map[string][]string{}
	for _, p := range paths {
		byVP[p.GetVantagePoint()] = append(byVP[p.GetVantagePoint()], p.GetDestination())
	}
	for vp, dests := range byVP {
		rank := make(map[string]uint32, len(dests))
		for _, dest := range dests {
			rank[dest] = DrawOf(host.Place{VP: vp, Dest: dest})
		}
		slices.SortFunc(dests, func(a, b string) int { return cmp.Compare(rank[a], rank[b]) })
		s.mu.Lock()
		if s.lists == nil {
			s.lists, s.serving = map[string]map[string]*summoned{}, map[string]bool{}
		}
		if s.lists[vp] == nil {
			s.lists[vp] = map[string]*summoned{}
		}
		s.lists[vp][asker] = &summoned{slices.Clone(dests[:min(len(dests), most)]), time.Now(), errand}
		s.mu.Unlock()
	}
}

func DrawOf(p host.Place) uint32 { return crc32.ChecksumIEEE([]byte(p.Dest + p.VP)) }

// Unserved returns the vantage points that have a list and nobody at work on it. The caller must call next until each has no more.
func (s *Lists) Unserved() (vps []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for vp := range s.lists {
		if !s.serving[vp] {
			s.serving[vp], vps = true, append(vps, vp)
		}
	}
	return vps
}

// Next takes up to so many paths from the lists in turn, the shortest first. One trace may be all that a customer's page waits for.
func (s *Lists) Next(vp string, most int) (dests []string, errands []errandAt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.lists[vp], func(_ string, l *summoned) bool { return len(l.dests) == 0 || time.Since(l.listed) > summonsLife })
	lists := slices.Collect(maps.Values(s.lists[vp]))
	if len(lists) == 0 {
		delete(s.lists, vp)
		delete(s.serving, vp)
		return nil, nil
	}
	slices.SortFunc(lists, func(a, b *summoned) int { return len(a.dests) - len(b.dests) })
	for turn := 0; turn < len(lists[len(lists)-1].dests) && len(dests) < most; turn++ {
		for _, l := range lists {
			if turn < len(l.dests) && len(dests) < most && !slices.Contains(dests, l.dests[turn]) {
				dests, errands = append(dests, l.dests[turn]), append(errands, l.errand)
			}
		}
	}
	for _, l := range lists {
		l.dests = slices.DeleteFunc(l.dests, func(other string) bool { return slices.Contains(dests, other) })
	}
	return dests, errands
}

// Serve traces a vantage point's paths a few at a time, and rests as long as those took. That leaves at least half of any budget to the planner.
func (s *Lists) Serve(ctx context.Context, h host.Host, vp string) {
	for more := true; more && ctx.Err() == nil; {
		began := time.Now()
		var traces sync.WaitGroup
		dests, errands := s.Next(vp, TracesAtOnce)
		for i, dest := range dests {
			wanting := context.WithValue(ctx, errandKey{}, errands[i])
			traces.Go(func() {
				_, _ = h.Trace(wanting, &api.TraceRequest{VantagePoint: vp, Destination: dest}) // one that fails is called again
			})
		}
		traces.Wait()
		more = len(dests) > 0
		select {
		case <-ctx.Done():
		case <-time.After(time.Since(began)):
		}
	}
}
