package lead

import (
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

const (
	// PushEvery spaces a shard's pushes, and the entries that log their sums.
	PushEvery = 200 * time.Millisecond
	// vouchEvery spaces the entries that only say that no total has changed.
	vouchEvery = 500 * time.Millisecond
	// finalAfter is how long a closed event is still counted, in case a shard has a last word on it.
	finalAfter = time.Minute
)

// Push is one shard's counts, on their way to the catalog's leader.
type Push struct {
	Shard int    `cbor:"1,keyasint"`
	Term  uint64 `cbor:"2,keyasint"`
	// Number counts the pushes of a term. Unless it is Whole, a push has only what changed since the one before.
	Number uint64 `cbor:"3,keyasint"`
	Whole  bool   `cbor:"4,keyasint,omitempty"`
	// AsOf is a time at which the shard had nothing more committed.
	AsOf   route.Time    `cbor:"5,keyasint"`
	Totals []event.Total `cbor:"6,keyasint,omitempty"`
	// KeptFrom is the shard's. The ledgers of rounds that closed before it may be gone.
	KeptFrom route.Time `cbor:"7,keyasint,omitempty"`
	Endings  []Ending   `cbor:"8,keyasint,omitempty"`
}

// Adder adds up the shards' pushes for the catalog's log, so that any server can answer about an event alone.
// It is soft state that lives and dies with a Pool, and is safe for concurrent use.
type Adder struct {
	mu     sync.Mutex
	shards []pushed
	// stirred holds the events whose parts have changed since the last Add.
	stirred map[event.ID]bool
	added   route.Time
	// keptFrom is the latest of any push.
	keptFrom route.Time
	endings  []Ending
}

// pushed is the latest push of a shard, with all the totals that still stand.
type pushed struct {
	term, number uint64
	asOf         route.Time
	totals       map[event.ID]*event.Total
}

// NewAdder returns an Adder that has heard from no shard.
func NewAdder(shards int) *Adder {
	return &Adder{shards: make([]pushed, shards), stirred: map[event.ID]bool{}}
}

// Take takes in a push, unless it is out of turn. The next must then be whole.
func (a *Adder) Take(p *Push) (taken bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if p.Shard < 0 || p.Shard >= len(a.shards) {
		return false
	}
	s := &a.shards[p.Shard]
	switch {
	case p.Whole && (p.Term > s.term || p.Term == s.term && p.Number > s.number):
		s.totals = make(map[event.ID]*event.Total, len(p.Totals))
	case p.Whole || p.Term != s.term || p.Number != s.number+1 || s.totals == nil:
		return false
	}
	s.term, s.number, s.asOf = p.Term, p.Number, p.AsOf
	a.keptFrom, a.endings = max(a.keptFrom, p.KeptFrom), append(a.endings, p.Endings...)
	for _, t := range p.Totals {
		s.totals[t.Event], a.stirred[t.Event] = &t, true
	}
	return true
}

// Add puts into e, if that is due, the totals that differ from the catalog's, or the end of the events whose ledgers some shard has deleted.
// It reports whether it changed e. Totals wait until every shard has pushed. The catalog must be held still, with every entry from this Adder applied.
func (a *Adder) Add(cat *catalog.State, e *catalog.Entry) (changed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.keptFrom > cat.Pruned() {
		e.Prune = a.keptFrom
		return true
	}
	asOf := a.shards[0].asOf
	for _, s := range a.shards {
		asOf = min(asOf, s.asOf)
	}
	if asOf == 0 || asOf < cat.CountedAt() || e.Now.Sub(a.added) < PushEvery {
		return false
	}
	open := cat.Events().Pick(func(e *event.Event) bool { return !e.Counted() })
	for _, ev := range open {
		if t, differs := a.total(ev, asOf); differs {
			e.Totals = append(e.Totals, t)
		}
	}
	a.forget(cat.Events(), e.Totals)
	if a.added = e.Now; len(e.Totals) == 0 && (len(open) == 0 || asOf.Sub(cat.CountedAt()) < vouchEvery) {
		return false
	}
	e.CountedAt = asOf
	return true
}

func (a *Adder) total(e *event.Event, asOf route.Time) (t event.Total, differs bool) {
	last, over := e.Total, !e.Status.Live() && asOf.Sub(e.Closed) > finalAfter
	if last != nil && last.Revised == e.Revised && !a.stirred[e.ID] && !over {
		return t, false
	}
	var sum event.Sum
	for _, s := range a.shards {
		sum.Add(s.totals[e.ID].For(e, 1))
	}
	t = event.TotalOf(e, sum)
	t.Final = over && sum.Behind == 0
	return t, last == nil || last.Revised != t.Revised || last.Sum != t.Sum || t.Final
}

// forget frees the parts of the events that need no more counting. A shard that lags may send such parts again.
func (a *Adder) forget(book *event.Book, logging []event.Total) {
	drop := func(id event.ID) {
		for _, s := range a.shards {
			delete(s.totals, id)
		}
	}
	for id := range a.stirred {
		if e := book.Get(id); e == nil || e.Counted() {
			drop(id)
		}
	}
	for _, t := range logging {
		if t.Final {
			drop(t.Event)
		}
	}
	clear(a.stirred)
}
