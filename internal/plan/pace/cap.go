package pace

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Cap counts all of a shard's probes, whatever they are for, against its part of what one router may be sent.
// A router is known by one of its addresses.
type Cap struct {
	// Limit is in probes a second from all shards. Share is this one's part of it, until it knows what the others send.
	Limit, Share float64

	routers  map[route.Addr]*load
	reported route.Time
}

type load struct {
	// booked is the time, in milliseconds, until which its allowance is spent.
	booked float64
	// allowance is zero while the shard has only its Share.
	allowance float64
	// probes and hops are those since the last report.
	probes float64
	hops   []route.Addr
}

// Load is what a shard is sending to a busy router, which other shards may know by any of its hops.
type Load struct {
	Hops []route.Addr `cbor:"1,keyasint"`
	Rate float32      `cbor:"2,keyasint"`
}

const (
	reportEvery = 500 * time.Millisecond
	// mostDebt is how long a router is left alone after it has had probes that nobody foresaw.
	mostDebt = 3 * time.Second
	// mostCredit keeps what went unspent between two calls of a prober.
	mostCredit = 200 * time.Millisecond
	mostHops   = 8
	// slightShare is that of one shard among many.
	slightShare = 1.0 / 32
)

// Free reports whether a router has room for a probe.
func (c *Cap) Free(now route.Time, router route.Addr, u Urgency) bool {
	l := c.routers[router]
	return l == nil || l.booked <= float64(now.Add(time.Duration(u)))
}

// Book counts some probes at one of a router's hops. A negative number takes back those that went elsewhere.
func (c *Cap) Book(now route.Time, router, hop route.Addr, probes float64) {
	l := c.routers[router]
	if l == nil {
		if l = (&load{}); c.routers == nil {
			c.routers = map[route.Addr]*load{}
		}
		c.routers[router] = l
	}
	rate := l.allowance
	if rate == 0 {
		rate = c.Limit * c.Share
	}
	l.booked = min(max(l.booked, float64(now.Add(-mostCredit)))+1000*probes/rate, float64(now.Add(mostDebt)))
	if l.probes += probes; hop != router && len(l.hops) < mostHops && !slices.Contains(l.hops, hop) {
		l.hops = append(l.hops, hop)
	}
}

// Report returns the loads of the routers that take over a quarter of the shard's Share, if it is time for that.
// Among many shards a single probe is that much, and most routers get one. It counts only while it holds up the next.
func (c *Cap) Report(now route.Time) (loads []Load) {
	span := now.Sub(c.reported)
	if span < reportEvery {
		return nil
	}
	c.reported = now
	for router, l := range c.routers {
		if rate := l.probes / span.Seconds(); rate > c.Limit*c.Share/4 && (c.Share > slightShare || l.probes > 1 || l.booked > float64(now)) {
			loads = append(loads, Load{append([]route.Addr{router}, l.hops...), float32(rate)})
		} else if l.booked < float64(now) {
			delete(c.routers, router)
		}
		l.probes, l.hops = 0, l.hops[:0]
	}
	slices.SortFunc(loads, func(a, b Load) int { return a.Hops[0].Compare(b.Hops[0]) })
	return loads
}

// Divide takes in what the other shards send to the routers of a report. The limit is divided in proportion.
// All may want more at the same moment, so none grows by over a half at a time.
func (c *Cap) Divide(own []Load, others []float32) {
	const slack = 0.9 // for the shards that send too little to report it
	for i, x := range own[:min(len(own), len(others))] {
		if l := c.routers[x.Hops[0]]; l != nil {
			fair, rate := c.Limit*c.Share, float64(x.Rate)
			l.allowance = max(min(slack*c.Limit*rate/(rate+float64(others[i])), max(1.5*rate, fair)), fair/2)
		}
	}
}
