package lead

import (
	"sync"
	"sync/atomic"

	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

// Pool is what the catalog's leader does between the shards' leaders and its log. It is safe for concurrent use.
// Brief and Decide are called every DecideEvery, with one entry under way at a time.
// If an entry is not known to have committed, the Pool must be thrown away.
type Pool struct {
	origins atomic.Pointer[asn.Table]
	docket  atomic.Pointer[igp.Docket]
	mu      sync.Mutex
	pool    Grouper
	// broken stays set if a call panics, which may have left pool half changed.
	broken bool
	// unread is the latest of the earlier pools' events that has yet to be recalled, and earlier picks among them.
	unread  event.ID
	earlier catalog.Sieve
}

// NewPool takes over the catalog, to which every entry of earlier pools that will ever commit must have been applied.
func NewPool(strategy Strategy, shards int, cat *catalog.State, now route.Time) *Pool {
	p, book := &Pool{}, cat.Events()
	p.Brief(cat)
	recent, _ := divide(resumable(cat, now))
	if strategy != nil {
		p.pool = strategy.NewGrouper(recent, book.LastID())
		return p
	}
	asOf := func(a route.Addr) route.ASN { return p.origins.Load().Of(a) }
	p.pool = ownPool{pool.New(pool.Config{Shards: shards, ASOf: asOf}, recent, book.LastID(), now)}
	p.unread, p.earlier = book.LastID(), catalog.Sieve{Since: now.Add(-pool.SettledKept), Foreground: true}
	return p
}

// Brief quickly takes what is new in the catalog, which must be held still.
func (p *Pool) Brief(cat *catalog.State) {
	p.origins.Store(cat.Origins())
	if own, ok := p.pool.(ownPool); ok && p.unread != 0 {
		if events, next, err := cat.List(p.earlier, p.unread); err == nil { // or else the next call reads them
			p.unread = next
			events, _ = divide(events)
			p.with(func() { own.Recall(events...) })
		}
	}
}

func (p *Pool) with(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.broken {
		p.broken = true
		f()
		p.broken = false
	}
}

// Broken reports whether a call has panicked. The Pool then does nothing more, and must be thrown away.
func (p *Pool) Broken() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.broken
}

// Exchange answers a shard's leader, or returns nil if the Pool is Broken.
func (p *Pool) Exchange(now route.Time, r *Report) (news *News) {
	p.with(func() { news = p.pool.Exchange(now, r) })
	if news != nil && news.Own != nil && r.Held != nil {
		news.abridge(*r.Held)
	}
	return news
}

// Decide returns the entry to log in the pool's term, or nil.
func (p *Pool) Decide(now route.Time) *catalog.Entry {
	var events []*event.Event
	p.with(func() { events = p.pool.Decide(now) })
	if len(events) == 0 {
		return nil
	}
	return &catalog.Entry{Now: now, Events: events}
}
