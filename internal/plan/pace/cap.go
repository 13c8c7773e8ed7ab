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

	// routers numbers the loads. Most last only until the next report, which numbers the rest anew.
	routers  route.Numbering
	loads    []load
	reported route.Time
}

type load struct {
	// booked is the time, in milliseconds, until which its allowance is spent.
	booked float64
	// allowance is zero while the shard has only its Share.
	allowance float64
	// probes and hops are those since the last report.
	probes float64
	hops   hopList
}

// hopList holds a router's other addresses. Few have more than one.
type hopList struct {
	first route.Addr
	rest  []route.Addr
}

func (l *hopList) add(hop route.Addr) {
	switch {
	case !l.first.Answers():
		l.first = hop
	case l.first != hop && 1+len(l.rest) < mostHops && !slices.Contains(l.rest, hop):
		l.rest = append(l.rest, hop)
	}
}

// after returns them behind the router's name.
func (l *hopList) after(router route.Addr) []route.Addr {
	if !l.first.Answers() {
		return []route.Addr{router}
	}
	return append([]route.Addr{router, l.first}, l.rest...)
}

func (c *Cap) find(router route.Addr) *load {
	if i, ok := c.routers.Find(router); ok {
		return &c.loads[i]
	}
	return nil
}

// Warm makes some routers quick to book.
func (c *Cap) Warm(routers []route.Addr) { c.routers.Warm(routers) }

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
	l := c.find(router)
	return l == nil || l.booked <= float64(now.Add(time.Duration(u)))
}

// Book counts some probes at one of a router's hops. A negative number takes back those that went elsewhere.
func (c *Cap) Book(now route.Time, router, hop route.Addr, probes float64) {
	i := int(c.routers.Add(router))
	if i == len(c.loads) {
		c.loads = append(c.loads, load{})
	}
	l := &c.loads[i]
	rate := l.allowance
	if rate == 0 {
		rate = c.Limit * c.Share
	}
	l.booked = min(max(l.booked, float64(now.Add(-mostCredit)))+1000*probes/rate, float64(now.Add(mostDebt)))
	if l.probes += probes; hop != router {
		l.hops.add(hop)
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
	routers, all := c.routers.Addrs(), c.loads
	c.routers.Clear()
	c.loads = all[:0]
	for i, l := range all {
		if rate := l.probes / span.Seconds(); rate > c.Limit*c.Share/4 && (c.Share > slightShare || l.probes > 1 || l.booked > float64(now)) {
			loads = append(loads, Load{l.hops.after(routers[i]), float32(rate)})
		} else if l.booked < float64(now) {
			continue
		}
		c.routers.Add(routers[i]) // which writes no further on than has been read
		c.loads = append(c.loads, load{booked: l.booked, allowance: l.allowance, hops: hopList{rest: l.hops.rest[:0]}})
	}
	slices.SortFunc(loads, func(a, b Load) int { return a.Hops[0].Compare(b.Hops[0]) })
	return loads
}

// Divide takes in what the other shards send to the routers of a report. The limit is divided in proportion.
// All may want more at the same moment, so none grows by over a half at a time.
func (c *Cap) Divide(own []Load, others []float32) {
	const slack = 0.9 // for the shards that send too little to report it
	for i, x := range own[:min(len(own), len(others))] {
		if l := c.find(x.Hops[0]); l != nil {
			fair, rate := c.Limit*c.Share, float64(x.Rate)
			l.allowance = max(min(slack*c.Limit*rate/(rate+float64(others[i])), max(1.5*rate, fair)), fair/2)
		}
	}
}
