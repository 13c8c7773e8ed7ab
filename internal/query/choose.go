package query

import (
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
	"changewatch.dev/changewatch/internal/wire"
)

// choice says which paths a request is about. At most one of Event, Zones and Through is set.
type choice struct {
	Event   *event.Event
	Zones   *shard.ZoneRule
	Through route.Addr
	At      route.Time
	States  []ledger.State
	Filter  filter
	Only    map[route.VP][]route.Addr
	OneIn   uint32
}

// accounted reports whether the paths have states.
func (c *choice) accounted() bool { return c.Event != nil || c.Zones != nil }

func (a *answer) parseChoice(req *api.ListPathsRequest) (c choice, err error) {
	c.At, c.OneIn = instant(req.GetAt()), req.GetOneIn()
	accounted := req.GetEventId() != 0 || req.GetZonesOf() != nil
	switch {
	case req.GetEventId() != 0 && req.GetZonesOf() != nil, accounted && (req.GetThrough() != "" || c.At != 0):
		return c, invalid("ask for the paths of an event, those of a change's zones, or those through a hop or at a time, but not two of these")
	case !accounted && len(req.GetStates()) > 0:
		return c, invalid("paths have states only in an event, or in the zones of a change")
	case len(req.GetOnly()) > largestPage:
		return c, invalid("at most %d paths can be named, not %d", largestPage, len(req.GetOnly()))
	}
	if c.Filter, err = parseFilter(req.GetFilter()); err != nil {
		return c, err
	}
	if c.States, err = parseStates(req.GetStates()); err != nil {
		return c, err
	}
	if c.Only, err = parseOnly(req.GetOnly()); err != nil {
		return c, err
	}
	switch {
	case req.GetEventId() != 0:
		e, err := a.findEvent(req.GetEventId())
		if err != nil {
			return c, err
		}
		c.Event = new(*e)
		c.Event.Notes = nil // they can run to megabytes, and a choice may be forwarded
	case req.GetZonesOf() != nil:
		c.Zones, err = askPath(a, ruleOp, req.GetZonesOf(), pathQuestion{To: instant(req.GetZonesOf().GetAt())})
	case req.GetThrough() != "":
		if c.Through, err = wire.ParseAddr(req.GetThrough()); err != nil {
			return c, invalid("%w", err)
		}
		if c.Through.Local() && c.Filter.VP == "" {
			return c, invalid("%s is a private address, and may be another router at each vantage point: name one", c.Through)
		}
	}
	return c, err
}

func parseOnly(keys []*api.PathKey) (map[route.VP][]route.Addr, error) {
	only := map[route.VP][]route.Addr{}
	for _, key := range keys {
		p, err := ParsePath(key.GetVantagePoint(), key.GetDestination())
		if err != nil {
			return nil, err
		}
		only[p.VP] = append(only[p.VP], p.Dest)
	}
	return only, nil
}

var ruleOp = pathOp("rule", func(p heldPath, q *pathQuestion) (*shard.ZoneRule, error) {
	rule, ok, err := p.state.ZoneRule(p.vp, p.dest, q.To)
	if err == nil && !ok {
		return nil, notFound("the history of %q to %s has no row measured at %s", q.VP, q.Dest, q.To.Std().Format(time.RFC3339Nano))
	}
	p.store.Catalog(func(c *catalog.State) {
		if e := resolve(c.Events(), rule.Event); e != nil {
			rule.Event = e.ID
		}
	})
	return &rule, err
})

// chooser applies a choice to one shard.
type chooser struct {
	*read
	*choice
	dests destSet
	// patient is set for work that should give way to all else.
	patient bool
	// closed is the event's ledger once it can no longer change. It may have taken long to read.
	closed *shard.EventLedger
	// zones holds the account of each vantage point that has been chosen from, by its index.
	zones map[int]*ledger.Account
}

func (r *read) chooser(c *choice) (*chooser, error) {
	dests, err := r.matching(c.Filter)
	return &chooser{read: r, choice: c, dests: dests, zones: map[int]*ledger.Account{}}, err
}

func (c *chooser) ledger(s *shard.State) (*shard.EventLedger, error) {
	if c.closed != nil {
		return c.closed, nil
	}
	l, err := ledgerOf(s, roundOf(c.Event), s.Ledger)
	if l != nil && l.Closed {
		c.closed = l
	}
	return l, err
}

// ledgerOf returns a shard's ledger of an event's round, or nil. It uses fromRows only if the event is over.
func ledgerOf(s *shard.State, of round, fromRows func(event.ID) (*shard.EventLedger, error)) (l *shard.EventLedger, err error) {
	if l = s.Event(of.ID); l == nil && !of.Status.Live() {
		l, err = fromRows(of.ID)
	}
	if err != nil || l == nil || l.Round != of.Number {
		return nil, err
	}
	return l, nil
}

// account returns the states of the paths that were chosen from a vantage point.
func (c *chooser) account(s *shard.State, vp *shard.VantagePoint) (*ledger.Account, error) {
	if c.Event == nil {
		return c.zones[vp.Index], nil
	}
	l, err := c.ledger(s)
	return l.Account(vp), err
}

// choose returns the chosen paths of one vantage point. The caller owns the result.
func (c *chooser) choose(index int) (paths *roaring.Bitmap, err error) {
	var named destSet
	var past rewind
	err = c.step(func(s *shard.State) error {
		vp := s.VPs()[index]
		if named = c.named(s, vp); named.Bitmap != nil && named.IsEmpty() {
			paths = roaring.New()
			return nil
		}
		paths, past, err = c.latest(s, vp)
		return err
	})
	if err == nil {
		err = c.rewind(index, paths, past)
	}
	if err == nil && c.Zones != nil && past.at != 0 {
		err = c.step(func(s *shard.State) (err error) {
			c.zones[index], err = s.AccountFor(s.VPs()[index], *c.Zones, paths)
			paths = c.zones[index].In(c.States...)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	return c.sample(index, named.narrow(c.dests.narrow(paths))), nil
}

// sample keeps the paths whose hash is lowest, so that the sample of a growing set changes little.
func (c *chooser) sample(vp int, paths *roaring.Bitmap) *roaring.Bitmap {
	if c.OneIn <= 1 {
		return paths
	}
	kept, below, salt := roaring.New(), math.MaxUint64/uint64(c.OneIn), uint64(c.index)<<48|uint64(vp)<<32
	paths.Iterate(func(d uint32) bool {
		x := (salt | uint64(d) + 1) * 0x9e3779b97f4a7c15
		if (x^x>>32)*0xd6e8feb86659fd93 < below {
			kept.Add(d)
		}
		return true
	})
	return kept
}

func (c *chooser) named(s *shard.State, vp *shard.VantagePoint) destSet {
	if len(c.Only) == 0 {
		return destSet{}
	}
	set := roaring.New()
	for _, addr := range c.Only[vp.Name] {
		if d, ok := s.Table().DestOf(addr); ok {
			set.Add(uint32(d))
		}
	}
	return destSet{set}
}

// rewind is what it takes to turn a choice made by the latest routes into one made by those of a past time.
type rewind struct {
	at route.Time
	// unsure paths belong if they had a route then, and it crossed one of hops, unless that is nil.
	unsure []routeset.Dest
	hops   []route.Addr
}

// latest chooses by what is in memory.
func (c *chooser) latest(s *shard.State, vp *shard.VantagePoint) (paths *roaring.Bitmap, past rewind, err error) {
	switch {
	case c.Event != nil:
		account, err := c.account(s, vp)
		return account.In(c.States...), past, err
	case c.Zones != nil:
		past = rewind{at: c.Zones.At - 1, hops: c.Zones.Hops(vp)}
	case c.Through.Answers() && c.At != 0:
		past = rewind{at: c.At, hops: []route.Addr{c.Through}}
	case c.Through.Answers():
		return vp.Routes.Through(c.Through), past, nil
	case c.At != 0:
		return roaring.AndNot(vp.Routes.Tracked(), vp.Routes.Unrouted()), rewind{at: c.At, unsure: vp.Routes.MeasuredAfter(c.At)}, nil
	default:
		return vp.Routes.Tracked().Clone(), past, nil
	}
	paths, past.unsure = vp.Crossing(past.at, past.hops...)
	return paths, past, nil
}

func (c *chooser) rewind(index int, paths *roaring.Bitmap, past rewind) error {
	paths.AndNot(routeset.Bitmap(past.unsure))
	for dests := range slices.Chunk(past.unsure, pathsAtOnce) {
		err := c.step(func(s *shard.State) error {
			return s.RoutesAt(s.VPs()[index], dests, past.at, func(d routeset.Dest, then route.Trace) {
				if past.hops == nil || slices.ContainsFunc(past.hops, then.Route.Crosses) {
					paths.Add(uint32(d))
				}
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *choice) crosses(r route.Route) bool { return !c.Through.Answers() || r.Crosses(c.Through) }
