package server

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	tickEvery  = 250 * time.Millisecond
	choreEvery = time.Minute
	// retainKey names the catalog's setting of how many days history is kept.
	retainKey = "retain_days"
)

// keepHouse applies retention while this server leads the catalog.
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
		s.replicas.Catalog(func(c *catalog.State) {
			if days := s.cfg.RetainDays; days > 0 && days != retainDays(c) {
				e.Swap = &catalog.Swap{Key: retainKey, Old: c.Setting(retainKey), New: []byte(strconv.Itoa(days))}
			} else if time.Since(pruned) > choreEvery {
				e.Prune, pruned = pruneBefore(c), time.Now()
			}
		})
		if e.Swap != nil || e.Prune != 0 {
			_, _ = s.commitCatalogHere(ctx, &e) // if it fails, the next leader finds the same things to do
		}
	}
}

// pruneBefore returns the time before which closed events are past retention, or zero if there never was one.
// It counts back from the latest event rather than from now, so a clock that leaps ahead does not by itself wipe the record.
func pruneBefore(c *catalog.State) route.Time {
	return max(c.Newest().Add(-time.Duration(retainDays(c))*24*time.Hour), 0)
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
