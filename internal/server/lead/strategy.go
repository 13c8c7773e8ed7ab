package lead

import (
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// OwnStrategy is the name of the product's own planner and pool, which a nil Strategy stands for.
const OwnStrategy = "changewatch"

// Strategy puts another method in their place, so that the lab can measure it on the same cluster.
type Strategy interface {
	Name() string
	NewPlanner(cfg plan.Config, state *shard.State, now route.Time) Planner
	// NewGrouper carries on from the live and lately closed events. The next event is numbered lastID+1.
	NewGrouper(recent []*event.Event, lastID event.ID) Grouper
}

// NameOf returns the name of a strategy, which may be nil.
func NameOf(s Strategy) string {
	if s == nil {
		return OwnStrategy
	}
	return s.Name()
}

// Planner is what a shard's leader needs of a planner. Package plan says what each method must do.
type Planner interface {
	Describe(origins *asn.Table, weights *catalog.Weights)
	Observe(now route.Time, findings []shard.Finding)
	Learn(now route.Time, events []*event.Event)
	Exclude(now route.Time, excluded func(route.Addr) bool)
	Hint(now, given route.Time, h event.Hint)
	Request(now route.Time, vp *shard.VantagePoint, d routeset.Dest)
	Refresh(now route.Time, vp *shard.VantagePoint, d routeset.Dest)
	Adopt(now route.Time, vp *shard.VantagePoint, inHand []route.Addr)
	Inherit(vp *shard.VantagePoint, tracing []route.Addr)
	Orders(now route.Time, vp *shard.VantagePoint, budget int, backlog probe.Backlog) []probe.Order
	Decide(now route.Time) shard.Decisions
	Report(now route.Time) *Report
	Hear(now route.Time, sent *Report, news *News)
	Why(vp *shard.VantagePoint, d routeset.Dest) []string
	Work() uint64
}

// Grouper is what the catalog's leader needs of a pool. Package pool says what each method must do.
type Grouper interface {
	Exchange(now route.Time, r *Report) *News
	Decide(now route.Time) []*event.Event
}

// Report is a shard's word to the pool.
type Report struct {
	Own *pool.Report `cbor:"1,keyasint,omitempty"`
	// Other is a Strategy's, in a form of its own.
	Other []byte `cbor:"2,keyasint,omitempty"`
	// Held is what its server's Mirror has.
	Held *Contents `cbor:"3,keyasint,omitempty"`
}

// News is the pool's answer.
type News struct {
	Own *pool.News `cbor:"1,keyasint,omitempty"`
	// Other is a Strategy's, as in Report.
	Other [][]byte `cbor:"2,keyasint,omitempty"`
	// Whole, if set, names all of Own's bulletins and roll calls. Those that are Held are left out of that.
	Whole *Contents `cbor:"3,keyasint,omitempty"`
}

type ownPlanner struct{ *plan.Planner }

func (p ownPlanner) Report(now route.Time) *Report { return &Report{Own: p.Planner.Report(now)} }

func (p ownPlanner) Hear(now route.Time, sent *Report, news *News) {
	if news == nil {
		news = &News{}
	}
	p.Planner.Hear(now, sent.Own, news.Own)
}

type ownPool struct{ *pool.Pool }

func (p ownPool) Exchange(now route.Time, r *Report) *News {
	if r.Own == nil {
		return &News{} // from a server that was started with another strategy
	}
	return &News{Own: p.Pool.Exchange(now, r.Own)}
}
