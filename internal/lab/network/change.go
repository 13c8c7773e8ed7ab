package network

import (
	"slices"
	"sync"
	"sync/atomic"

	"changewatch.dev/changewatch/internal/lab/scenario"
)

// change is what an event does to the topology. Which fields count depends on its kind.
type change struct {
	scenario.Event
	// index is the event's place in the scenario. It gives the links and sessions that it adds numbers of their own.
	index int
	// link fails, or has its new weight.
	link link
	// router fails or drops packets.
	router routerID
	// pair is the ASes whose session ends or begins, lowest first.
	pair  [2]asID
	added []link
	// scope holds the one or two ASes that must each be above a path's vantage point or destination for it to matter.
	scope []asID
	// pivots holds the routers that a stretch inside an AS must cross, before or after, for it to matter.
	pivots []routerID
	salt   uint64
	worlds memo[*world, *world]
}

// partial reports whether the change hits only some destinations.
func (c *change) partial() bool {
	return c.Kind == scenario.PrefixShift || c.Kind == scenario.Blackhole
}

func (c *change) hits(dest int, origin asID) bool {
	if !c.partial() {
		return true
	}
	if c.By == scenario.ByOrigin {
		dest = int(origin)
	}
	return unit(mix(c.salt^uint64(dest))) < c.Share
}

// cuts reports whether the change takes a link away.
func (c *change) cuts(l link) bool {
	return c.Kind == scenario.LinkDown && l.id == c.link.id || c.Kind == scenario.RouterDown && (l.a == c.router || l.b == c.router)
}

func (c *change) adds(id linkID) bool {
	return slices.ContainsFunc(c.added, func(l link) bool { return l.id == id })
}

// memo remembers a function's value for the few keys that it is asked about. Reading takes no lock.
type memo[K comparable, V any] struct {
	filling sync.Mutex
	entries atomic.Pointer[memoEntry[K, V]]
}

type memoEntry[K comparable, V any] struct {
	key   K
	value V
	next  *memoEntry[K, V]
}

func (m *memo[K, V]) find(key K) *memoEntry[K, V] {
	e := m.entries.Load()
	for e != nil && e.key != key {
		e = e.next
	}
	return e
}

func (m *memo[K, V]) get(key K, fill func() V) V {
	if e := m.find(key); e != nil {
		return e.value
	}
	m.filling.Lock()
	defer m.filling.Unlock()
	if m.find(key) == nil {
		m.entries.Store(&memoEntry[K, V]{key, fill(), m.entries.Load()})
	}
	return m.find(key).value
}
