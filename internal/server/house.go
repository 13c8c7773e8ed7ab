package server

import (
	"cmp"
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"time"

	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

const (
	tickEvery  = 250 * time.Millisecond
	choreEvery = time.Minute
	// retainKey names the catalog's setting of how many days history is kept.
	retainKey = "retain_days"
)

// keepHouse moves events along in time and applies retention, for the groups that this server leads.
func (s *Server) keepHouse(ctx context.Context) {
	ticks := time.NewTicker(tickEvery)
	defer ticks.Stop()
	var pruned time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks.C:
		}
		if !s.LeadsCatalog() {
			continue
		}
		var e catalog.Entry
		var due bool
		now := s.replicas.Now()
		s.replicas.Catalog(func(c *catalog.State) {
			due = c.Due(now)
			if days := s.cfg.RetainDays; days > 0 && days != retainDays(c) {
				e.Swap = &catalog.Swap{Key: retainKey, Old: c.Setting(retainKey), New: []byte(strconv.Itoa(days))}
			} else if time.Since(pruned) > choreEvery {
				e.Prune, pruned = pruneBefore(c), time.Now()
			}
		})
		if due || e.Swap != nil || e.Prune != 0 {
			_, _ = s.commitCatalogHere(ctx, &e) // if it fails, the next leader finds the same things to do
		}
	}
}

// pruneBefore returns the time before which closed events are past retention, or zero if none is.
// It counts back from the latest event rather than from now, so a clock that leaps ahead does not by itself wipe the record.
func pruneBefore(c *catalog.State) route.Time {
	all := c.Events().All()
	if len(all) == 0 {
		return 0
	}
	before := all[len(all)-1].FirstSeen.Add(-time.Duration(retainDays(c)) * 24 * time.Hour)
	if all[0].FirstSeen >= before {
		return 0
	}
	return before
}

func retainDays(c *catalog.State) int {
	days, _ := strconv.Atoi(string(c.Setting(retainKey)))
	return cmp.Or(days, shard.DefaultRetainDays)
}

// LeadsCatalog reports whether this server leads the catalog, which makes it the one to do what only one server should.
func (s *Server) LeadsCatalog() bool { return s.replicas.catalog.term.Load().live() }

// ReadCatalog calls read with the catalog up to date and held still, and returns the time at which it was current.
func (s *Server) ReadCatalog(ctx context.Context, read func(*catalog.State)) (route.Time, error) {
	asOf, err := s.replicas.FreshCatalog(ctx)
	if err == nil {
		s.replicas.Catalog(read)
	}
	return asOf, err
}

// TuneCollector keeps the heap near what is live, until ctx ends. Go's own rule would double gigabytes of routes, which hold
// no pointers and so cost little to collect more often. But calls are slow during each collection, so the garbage may come to
// a third more, or a fifth once that is 1.5 GiB. A fixed limit would have to guess the size of the cluster.
//
// It starts each collection itself, with the runtime's own goal further off. The runtime starts one so late
// that every goroutine which allocates must stop and help.
func TuneCollector(ctx context.Context) {
	const leastRoom, ampleRoom = 192 << 20, 1536 << 20
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for {
		metrics.Read(heap)
		live := max(heap[0].Value.Uint64(), 1)
		room := max(leastRoom, live/5, min(live/3, ampleRoom))
		debug.SetGCPercent(int(min(400, 125*room/live)))
		if heap[1].Value.Uint64() > live+room*9/10 {
			runtime.GC()
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(tickEvery / 2):
		}
	}
}
