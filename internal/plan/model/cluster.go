package model

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// Cluster is shards, a pool and their board in one process, for replays and tests.
type Cluster struct {
	Board  *Board
	Shards []*Shard
	// Overhear, if set, is shown each exchange.
	Overhear func([]Report, News)

	store Store
	pool  *Pool
}

// NewCluster returns a cluster with no facts.
func NewCluster(shards int, store Store, origins *asn.Table) *Cluster {
	c := &Cluster{Board: NewBoard(origins), Shards: make([]*Shard, shards), store: store}
	for i := range shards {
		c.Elect(i)
	}
	c.ElectPool()
	return c
}

// Elect gives a shard a new leader, which must be given the facts again.
func (c *Cluster) Elect(i int) { c.Shards[i] = NewShard(i, c.store, c.Board) }

// ElectPool gives the catalog a new leader, which knows only the board.
func (c *Cluster) ElectPool() { c.pool = NewPool(len(c.Shards), c.Board) }

// Exchange has some shards report and the pool decide, and reports whether there was news.
func (c *Cluster) Exchange(now route.Time, shards ...*Shard) bool {
	var reports []Report
	for _, s := range shards {
		r := s.Report(false)
		for !c.pool.Take(r) {
			r = s.Report(true)
		}
		reports = append(reports, r)
	}
	news := c.pool.Decide(now)
	if c.Overhear != nil {
		c.Overhear(reports, news)
	}
	changes := c.Board.Apply(news)
	for _, s := range c.Shards {
		s.Follow(changes)
	}
	return !news.Empty()
}

// Settle exchanges until there is no news. That takes a few exchanges, since nothing depends on itself:
// suspects follow from facts, moves from suspects, and when and who from moves.
func (c *Cluster) Settle(now route.Time) {
	for c.Exchange(now, c.Shards...) {
	}
}
