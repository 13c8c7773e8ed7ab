package server

import (
	"context"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/admit"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	tickEvery  = 250 * time.Millisecond
	choreEvery = time.Minute
)

// keepHouse tells the catalog of this server's settings. While it leads the catalog, it puts those of all in force, and applies retention.
// If an entry fails, the same things are found to do again.
func (s *Server) keepHouse(ctx context.Context) {
	var pruned time.Time
	var spare []spareEdits
	for ticks := time.Tick(tickEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if !s.stateWish(ctx) || !s.LeadsCatalog() {
			continue
		}
		var servers []string
		for _, server := range s.Node().Status().Servers {
			servers = append(servers, server.Name)
		}
		if len(servers) == 0 { // it is stopping
			continue
		}
		spare = s.forgetEdits(ctx, spare)
		var e *catalog.Entry
		if s.replicas.Catalog(func(c *catalog.State) { e = grantWishes(c, servers) }); e != nil {
			_, _ = s.commitCatalogHere(ctx, e)
		} else if time.Since(pruned) > choreEvery {
			s.prune(ctx)
			pruned = time.Now()
		}
	}
}

// prune forgets the events that are past retention. It goes by the shards that are here: to miss a day only keeps more,
// and never past the deletion of a ledger, which the Adder hears of.
func (s *Server) prune(ctx context.Context) {
	var days []route.Time
	for index := range s.leaders.All() {
		_ = s.replicas.Shard(index, func(state *shard.State) error {
			days = append(days, state.Days()...)
			return nil
		})
	}
	var e catalog.Entry
	if _, err := s.ReadCatalog(ctx, func(c *catalog.State) { e.Prune = pruneBefore(days, s.daysToKeep(c), c.Newest()) }); err == nil && e.Prune != 0 {
		_, _ = s.commitCatalogHere(ctx, &e)
	}
}

// pruneBefore returns the time before which closed events are past retention, or zero. As in a shard, only days with data count,
// so neither a month switched off nor a clock that leaps wipes the record. They are counted back from the newest event.
func pruneBefore(daysWithData []route.Time, retain int, newest route.Time) route.Time {
	days := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(daysWithData))), func(day route.Time) bool { return day > newest })
	if len(days) <= retain {
		return 0
	}
	return days[len(days)-1-retain]
}

// LeadsCatalog reports whether this server leads the catalog, which makes it the one to do what only one server should.
func (s *Server) LeadsCatalog() bool { return s.replicas.catalog.term.Load().live() }

// ReadCatalog calls read with the catalog up to date and held still, and returns the time at which it was current.
func (s *Server) ReadCatalog(ctx context.Context, read func(*catalog.State)) (asOf route.Time, err error) {
	if err = admit.Aside(ctx, func() (err error) {
		asOf, err = s.replicas.FreshCatalog(ctx)
		return err
	}); err == nil {
		s.replicas.Catalog(read)
	}
	return asOf, err
}
