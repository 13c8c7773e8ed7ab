package oncall

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// The planner probes to find a round's paths and its end. So whoever must know more of them has them traced.

const (
	// summonsLife is how long a list holds that is not renewed.
	summonsLife = 3 * describeEvery
	// mostSummoned is more than one vantage point traces in that time.
	mostSummoned = 256
	// tracesAtOnce keeps up with an outage, in which each trace waits some seconds for replies.
	tracesAtOnce = 16
	// inquestFor is how long after its undo a round's paths are traced, if no alert or window waits for them.
	inquestFor = 2 * time.Minute
	// listLag is how long before a list was made a trace may have ended, and not have been read for it.
	listLag = 2 * time.Second
)

// wantedAfter returns the time after which any trace of a path will do, given the cluster's time now.
type wantedAfter func(now route.Time) route.Time

type wantedKey struct{}

// WantedAfter returns zero unless a call of Host.Trace is a Desk's. Any trace of the path after that time answers it,
// so that a new leader, of the shard or the catalog, repeats none.
func WantedAfter(ctx context.Context, now route.Time) route.Time {
	if after, ok := ctx.Value(wantedKey{}).(wantedAfter); ok {
		return after(now)
	}
	return 0
}

// summons holds the paths that are to be traced, by vantage point and by who asked.
type summons struct {
	mu      sync.Mutex
	lists   map[string]map[string]*summoned
	serving map[string]bool
}

type summoned struct {
	dests  []string
	listed time.Time
	after  wantedAfter
}

// call asks for traces that are newer than the list itself.
func (s *summons) call(asker string, paths []*api.Path, most int) {
	listed := time.Now()
	s.callAfter(asker, paths, most, func(now route.Time) route.Time { return now.Add(-time.Since(listed) - listLag) })
}

// callAfter replaces an asker's lists at the paths' vantage points. Their order is mixed, so that the first few speak for the rest.
func (s *summons) callAfter(asker string, paths []*api.Path, most int, after wantedAfter) {
	byVP := map[string][]string{}
	for _, p := range paths {
		byVP[p.GetVantagePoint()] = append(byVP[p.GetVantagePoint()], p.GetDestination())
	}
	for vp, dests := range byVP {
		rank := make(map[string]uint32, len(dests))
		for _, dest := range dests {
			rank[dest] = drawOf(place{vp, dest})
		}
		slices.SortFunc(dests, func(a, b string) int { return cmp.Compare(rank[a], rank[b]) })
		s.mu.Lock()
		if s.lists == nil {
			s.lists, s.serving = map[string]map[string]*summoned{}, map[string]bool{}
		}
		if s.lists[vp] == nil {
			s.lists[vp] = map[string]*summoned{}
		}
		s.lists[vp][asker] = &summoned{slices.Clone(dests[:min(len(dests), most)]), time.Now(), after}
		s.mu.Unlock()
	}
}

func drawOf(p place) uint32 { return crc32.ChecksumIEEE([]byte(p.dest + p.vp)) }

// unserved returns the vantage points that have a list and nobody at work on it. The caller must call next until each has no more.
func (s *summons) unserved() (vps []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for vp := range s.lists {
		if !s.serving[vp] {
			s.serving[vp], vps = true, append(vps, vp)
		}
	}
	return vps
}

// next takes up to so many paths from the shortest list, so that one customer's few do not wait for a whole event's.
func (s *summons) next(vp string, most int) (dests []string, after wantedAfter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.lists[vp], func(_ string, l *summoned) bool { return len(l.dests) == 0 || time.Since(l.listed) > summonsLife })
	lists := slices.Collect(maps.Values(s.lists[vp]))
	if len(lists) == 0 {
		delete(s.lists, vp)
		delete(s.serving, vp)
		return nil, nil
	}
	shortest := slices.MinFunc(lists, func(a, b *summoned) int { return len(a.dests) - len(b.dests) })
	dests = slices.Clone(shortest.dests[:min(len(shortest.dests), most)])
	for _, l := range lists {
		l.dests = slices.DeleteFunc(l.dests, func(other string) bool { return slices.Contains(dests, other) })
	}
	return dests, shortest.after
}

// serve traces a vantage point's paths a few at a time, and rests as long as those took. That leaves at least half of any budget to the planner.
func (d *Desk) serve(ctx context.Context, vp string) {
	for more := true; more && ctx.Err() == nil; {
		began := time.Now()
		var traces sync.WaitGroup
		dests, after := d.summons.next(vp, tracesAtOnce)
		wanting := context.WithValue(ctx, wantedKey{}, after)
		for _, dest := range dests {
			traces.Go(func() {
				_, _ = d.host.Trace(wanting, &api.TraceRequest{VantagePoint: vp, Destination: dest}) // one that fails is called again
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

// inquirer has enough paths of each undone event traced to tell whether they are back.
type inquirer struct {
	*Desk
	asked map[string]route.Time
}

func (q *inquirer) step(ctx context.Context) error {
	now, err := q.host.ReadCatalog(ctx, func(*catalog.State) {})
	if err != nil {
		return err
	}
	events, err := q.allEvents(ctx, &api.ListEventsRequest{Since: wire.Stamp(now.Add(-inquestFor)), MinPaths: 1, NoBackground: true})
	if q.asked == nil {
		q.asked = map[string]route.Time{}
	}
	maps.DeleteFunc(q.asked, func(_ string, again route.Time) bool { return again <= now })
	for _, e := range events {
		asker := fmt.Sprint("event ", e.GetId(), " round ", e.GetRound())
		if undoneAt(e) == 0 || q.asked[asker] != 0 {
			continue
		}
		q.asked[asker] = now.Add(describeEvery)
		_, paths, err := q.sampleOf(ctx, e, nil, sampleSize, false)
		var found map[*api.Path]whereabouts
		if err == nil {
			found, err = q.afterEvent(ctx, e, paths)
		}
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
		paths = slices.DeleteFunc(paths, func(p *api.Path) bool { return found[p] != unprobed && found[p] != presumed })
		if len(paths) > mostSummoned { // too many to trace them all
			paths = slices.DeleteFunc(paths, func(p *api.Path) bool { return found[p] == presumed })
		}
		// In a failover a trace is stored long after it was made, so the list may name paths that have had theirs.
		undo := undoneAt(e)
		if q.summons.callAfter(asker, paths, mostSummoned, func(route.Time) route.Time { return undo }); len(paths) == 0 {
			q.asked[asker] = now.Add(inquestFor)
		}
	}
	return err
}
