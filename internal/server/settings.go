package server

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"strconv"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// retainKey names the catalog's setting of how many days history is kept.
	retainKey = "retain_days"
	// wishPrefix and a server's name make the key of its wish.
	wishPrefix = "wish/"
)

// wish is what one server's configuration asks of the whole cluster. Zero leaves a figure to the others.
// What is in force follows from the wishes of all, so that no election changes it.
type wish struct {
	Budget     int `cbor:"1,keyasint,omitempty"`
	RetainDays int `cbor:"2,keyasint,omitempty"`
}

// stateWish puts this server's wish in the catalog, and reports whether it is there.
func (s *Server) stateWish(ctx context.Context) bool {
	swap := &catalog.Swap{Key: wishPrefix + s.cfg.Advertise}
	swap.New, _ = codec.Marshal(wish{s.cfg.Budget, s.cfg.RetainDays}) // plain data always encodes
	if s.replicas.Catalog(func(c *catalog.State) { swap.Old = c.Setting(swap.Key) }); bytes.Equal(swap.Old, swap.New) {
		return true
	}
	// A server that is no member has no current catalog, and would log the same failing swap for ever.
	if _, err := s.ReadCatalog(ctx, func(c *catalog.State) { swap.Old = c.Setting(swap.Key) }); err != nil {
		return false
	}
	out, err := s.Commit(ctx, &catalog.Entry{Swap: swap})
	return err == nil && out.Swapped
}

// grantWishes returns the entry that puts in force the lowest budget and the longest retention that any of the servers
// asks for, or nil if they are. Retention is not cut until every server has said what it wants.
func grantWishes(c *catalog.State, servers []string) *catalog.Entry {
	var budget, days int
	all := true
	for _, name := range servers {
		var w wish
		if codec.Unmarshal(c.Setting(wishPrefix+name), &w) != nil {
			all = false
		}
		if w.Budget > 0 {
			budget = min(cmp.Or(budget, w.Budget), w.Budget)
		}
		days = max(days, w.RetainDays)
	}
	var e catalog.Entry
	if budget = cmp.Or(budget, probe.DefaultBudget); budget != c.Rules().ServersBudget {
		e.Rules = &catalog.RuleChange{ServersBudget: &budget}
	}
	if kept := retainDays(c); days > kept || all && days > 0 && days < kept {
		e.Swap = &catalog.Swap{Key: retainKey, Old: c.Setting(retainKey), New: []byte(strconv.Itoa(days))}
	}
	if e.Rules == nil && e.Swap == nil {
		return nil
	}
	return &e
}

func retainDays(c *catalog.State) int {
	days, _ := strconv.Atoi(string(c.Setting(retainKey)))
	return cmp.Or(days, shard.DefaultRetainDays)
}

// daysToKeep is retainDays for a server that is about to delete. Its own wish may be yet to reach the catalog.
// While it has no word from the catalog, where retention may have been raised, it keeps everything.
func (s *Server) daysToKeep(c *catalog.State) int {
	if s.replicas.CatalogAge() > lead.AdriftAfter {
		return math.MaxInt32
	}
	return max(retainDays(c), s.cfg.RetainDays)
}
