// Package spend turns the tasks of all kinds of work into orders. It keeps them within each vantage point's budget, each
// kind's share of that, and each router's cap, and it hands each result to the task that asked. It knows no event.
package spend

import (
	"math/rand/v2"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/plan/sieve"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// Spender holds the limits that a shard's vantage points share.
type Spender struct {
	*term.Term
	rng *rand.Rand
	// Pacer spaces the probes at each router, by the replies that it has to give.
	Pacer    pace.Pacer
	cap      pace.Cap
	watchCap watchCap
	names    names
	// standIns leads from a stored hop to the one that has lately answered in its place.
	standIns sieve.Map[route.Addr]
	// These four are room that each call uses again.
	scratch  []pace.Hit
	orders   []probe.Order
	lanes    []Lane
	chains   chains
	excluded exclusions
	// traces holds when a mismatch at each hop was last sent to be traced.
	traces map[route.Addr]route.Time
}

// New returns one that keeps all shards together to hopCap probes a second at each router.
func New(t *term.Term, rng *rand.Rand, hopCap int) *Spender {
	return &Spender{Term: t, rng: rng, cap: pace.Cap{Limit: float64(hopCap), Share: 1 / float64(t.Shards)}, traces: map[route.Addr]route.Time{}}
}

// ReportLoads adds the busiest routers to a report.
func (p *Spender) ReportLoads(now route.Time, r *pool.Report) { r.Loads = p.cap.Report(now) }

// DivideCap takes the shard's part of each router's cap from the pool's answer to a report.
func (p *Spender) DivideCap(sent *pool.Report, news *pool.News) {
	if sent.Budget > 0 && news.Budget >= sent.Budget {
		p.cap.Share = float64(sent.Budget) / float64(news.Budget)
	}
	p.cap.Divide(sent.Loads, news.Loads)
}

// Tidy lets go of what is no longer needed.
func (p *Spender) Tidy(now route.Time) {
	p.Pacer.Forget(now)
	clear(p.traces)
	p.standIns.Clear()
}
