package lead

import (
	"maps"
	"slices"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/route"
)

// mirroredFor is the least time for which a Mirror keeps what it was last told of. A server's shards all ask well within it.
const mirroredFor = time.Second

// Mirror keeps the bulletins and roll calls that one server's shards have lately had from the pool. Every shard gets all of those,
// and a roll call again at each exchange, so the catalog's leader would otherwise encode with the square of the cluster.
// The zero value is empty. It is safe for concurrent use.
type Mirror struct {
	mu sync.Mutex
	// fresh has what was heard since turned, and old what was heard in the spell before.
	fresh, old copies
	turned     lease.Mono
}

// copies are all of one pool.
type copies struct {
	pool      route.Time
	bulletins map[int]pool.Bulletin
	calls     map[uint64]*pool.Call
}

func noCopies(of route.Time) copies {
	return copies{of, map[int]pool.Bulletin{}, map[uint64]*pool.Call{}}
}

// Contents names some of one pool's bulletins and roll calls.
type Contents struct {
	Pool      route.Time `cbor:"1,keyasint"`
	Bulletins []int      `cbor:"2,keyasint,omitempty"`
	Calls     []uint64   `cbor:"3,keyasint,omitempty"`
}

// Exchange has call take a report to the pool, and returns the whole news, or nil.
func (m *Mirror) Exchange(now lease.Mono, r *Report, call func(*Report) *News) *News {
	if r.Own == nil {
		return call(r)
	}
	held := m.since(r.Own.Heard)
	news := call(&Report{Own: r.Own, Held: &Contents{held.pool, slices.Collect(maps.Keys(held.bulletins)), slices.Collect(maps.Keys(held.calls))}})
	if news == nil || news.Own == nil || news.Whole == nil { // release 0.4.0 leaves nothing out
		return news
	}
	if news.Whole.Pool != held.pool {
		held = noCopies(news.Whole.Pool)
	}
	var bulletinsFit, callsFit bool
	own := news.Own
	own.Bulletins, bulletinsFit = fillIn(news.Whole.Bulletins, held.bulletins, own.Bulletins)
	if own.Calls, callsFit = fillIn(news.Whole.Calls, held.calls, own.Calls); !bulletinsFit || !callsFit {
		return nil
	}
	m.keep(now, news)
	return news
}

// since returns the copies that a shard may be about to need.
func (m *Mirror) since(heard pool.Cursor) copies {
	m.mu.Lock()
	defer m.mu.Unlock()
	held := noCopies(m.fresh.pool)
	for _, c := range [...]copies{m.old, m.fresh} {
		maps.Copy(held.calls, c.calls)
		for number, b := range c.bulletins {
			if number >= heard.Next || heard.Pool != held.pool {
				held.bulletins[number] = b
			}
		}
	}
	return held
}

func (m *Mirror) keep(now lease.Mono, news *News) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if of := news.Whole.Pool; of != m.fresh.pool || m.fresh.calls == nil {
		m.old, m.fresh, m.turned = copies{}, noCopies(of), now
	} else if now-m.turned >= mirroredFor {
		m.old, m.fresh, m.turned = m.fresh, noCopies(of), now
	}
	for i, number := range news.Whole.Bulletins {
		m.fresh.bulletins[number] = news.Own.Bulletins[i]
	}
	for i, id := range news.Whole.Calls {
		m.fresh.calls[id] = news.Own.Calls[i]
	}
}

// abridge takes out of some news what its reader's server holds.
func (n *News) abridge(held Contents) {
	n.Whole = &Contents{Pool: n.Own.Cursor.Pool}
	if held.Pool != n.Whole.Pool {
		held = Contents{}
	}
	n.Whole.Bulletins, n.Own.Bulletins = leaveOut(n.Own.Bulletins, held.Bulletins, func(b pool.Bulletin) int { return b.Number })
	n.Whole.Calls, n.Own.Calls = leaveOut(n.Own.Calls, held.Calls, func(c *pool.Call) uint64 { return c.ID })
}

// leaveOut returns the names of all the items, and those items that are not held.
func leaveOut[T any, Name int | uint64](all []T, held []Name, nameOf func(T) Name) (names []Name, rest []T) {
	slices.Sort(held)
	for _, item := range all {
		names = append(names, nameOf(item))
		if _, is := slices.BinarySearch(held, nameOf(item)); !is {
			rest = append(rest, item)
		}
	}
	return names, rest
}

// fillIn reverses leaveOut, and reports whether the parts fit.
func fillIn[T any, Name comparable](names []Name, held map[Name]T, rest []T) (all []T, ok bool) {
	all = slices.Grow(all, len(names))
	for _, name := range names {
		item, is := held[name]
		if !is && len(rest) == 0 {
			return nil, false
		} else if !is {
			item, rest = rest[0], rest[1:]
		}
		all = append(all, item)
	}
	return all, len(rest) == 0
}
