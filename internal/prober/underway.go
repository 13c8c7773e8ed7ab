package prober

import "changewatch.dev/changewatch/internal/route"

// underway holds the destinations that are being traced, each with the orders to trace it again.
// Of two traces that overlap, the one that ends last may have asked a hop first, so neither would be the newer.
type underway map[route.Addr][]waitingOrder

// holdBack keeps an order until the trace that is under way for its destination has ended. It reports false if there is none.
func (u underway) holdBack(w waitingOrder) bool {
	held, busy := u[w.Dest]
	if busy {
		u[w.Dest] = append(held, w)
	}
	return busy
}

// release puts back in line the orders that were held for a destination.
func (c *Core) release(dest route.Addr) {
	for _, w := range c.tracing[dest] {
		c.enqueue(w.since, w.Order)
	}
	delete(c.tracing, dest)
}
