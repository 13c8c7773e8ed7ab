package pool

import (
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
)

// swap is a router's change of next hop.
type swap struct{ from, to route.Addr }

// swapRecord gathers the origins that have made one swap. A new peering moves too small a share of a hop's paths for
// a roll call to see, and shows itself in this way.
type swapRecord struct {
	first, called route.Time
	calls         int
	asked, moved  []atlas.Origin
	// cutOff counts, by origin and shard, the traced paths that lead nowhere since.
	cutOff map[atlas.Origin][]int
}

const swapLife, lastingSwap = time.Minute, 5 * time.Second

func (p *Pool) swapOf(now route.Time, c *cause.Change) *swapRecord {
	key := swap{c.Departure(), c.Arrival()}
	if c.Dark() {
		key.from = c.Zone.Branch // a router drops packets whichever link they would have taken
	}
	if p.swaps[key] == nil {
		p.swaps[key] = &swapRecord{first: now, called: now, cutOff: map[atlas.Origin][]int{}}
	}
	return p.swaps[key]
}

func (p *Pool) forgetSwaps(now route.Time) {
	maps.DeleteFunc(p.swaps, func(_ swap, s *swapRecord) bool { return now.Sub(s.called) > swapLife })
}

// due reports whether another call on the swap could show something new, and counts it if so.
// A few origins are called at once. After that calls wait, since routers may still be converging.
func (s *swapRecord) due(now route.Time, o atlas.Origin) bool {
	const eager = 4
	if (slices.Contains(s.asked, o) || len(s.asked) >= eager) && now.Sub(s.called) < min(time.Duration(s.calls)*time.Second, 10*time.Second) {
		return false
	}
	if s.called, s.calls = now, s.calls+1; len(s.asked) < eager {
		s.asked = append(s.asked, o)
	}
	return true
}

// draws notes that an origin has made the swap, and reports whether so many have that others are likely to.
func (s *swapRecord) draws(o atlas.Origin) bool {
	s.spread(o, true)
	return len(s.moved) >= 4
}

// spread notes that an origin has made the swap, and reports whether that is one too many for chance.
func (s *swapRecord) spread(o atlas.Origin, novel bool) bool {
	if slices.Contains(s.moved, o) {
		return false
	}
	s.moved = append(s.moved, o)
	return len(s.moved) >= 5 || novel && len(s.moved) >= 2
}
