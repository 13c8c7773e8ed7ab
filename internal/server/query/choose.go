package query

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/target"
	"changewatch.dev/changewatch/internal/store/watched"
)

// choice says which paths a request is about. Zones goes with neither Event nor Through.
type choice struct {
	Event   *event.Event
	Zones   *shard.ZoneRule
	Through []route.Addr
	At      route.Time
	States  []ledger.State
	Filter  filter
	Only    map[route.VP][]route.Addr
	OneIn   uint32
	// Edition, if set, is the last edit of the destinations that the answer must show, since other shards answer too.
	Edition *uint64 `cbor:",omitempty"`
	// CutShort keeps only those of an event's paths that were traced as cut off.
	CutShort bool `cbor:",omitempty"`
	// CutOff keeps only the paths that are cut off now.
	CutOff bool `cbor:",omitempty"`
	// ExposedBy, if set, has the paths that are exposed to it chosen, which have no states.
	ExposedBy *event.Event `cbor:",omitempty"`
	// Hidden are the steps that cross Through unseen. It is set only for the latest routes.
	Hidden route.Crossings `cbor:",omitempty"`
	// Own and Region are as in Narrowed.
	Own    *watched.Own   `cbor:",omitempty"`
	Region *border.Region `cbor:",omitempty"`
}

// accounted reports whether the paths have states.
func (c *choice) accounted() bool { return c.Event != nil || c.Zones != nil }

// unsifted reports whether every path that an index or an account gives for a vantage point is chosen, or is if Only names it.
func (c *choice) unsifted() bool {
	return c.Filter.anyDest() && c.OneIn <= 1 && !c.CutShort && !c.CutOff && c.Own == nil && c.Region == nil
}

func (a *answer) parseChoice(req *api.ListPathsRequest) (c choice, err error) {
	c.At, c.OneIn, c.CutShort = instant(req.GetAt()), req.GetOneIn(), a.cutShort
	c.Own, c.Region, c.CutOff = a.own, a.region, req.GetUnreachable() && req.GetEventId() == 0
	accounted := req.GetEventId() != 0 || req.GetZonesOf() != nil
	switch {
	case req.GetZonesOf() != nil && (req.GetEventId() != 0 || req.GetThrough() != ""), accounted && c.At != 0:
		return c, invalid("ask for the paths of an event, those of a change's zones, or those at a time, but not two of these; and a change's zones take no hop")
	case req.GetExposedBy() != 0 && (accounted || c.At != 0 || c.CutOff || req.GetThrough() != ""):
		return c, invalid("exposed paths are listed as they are now, and narrowed only by their ends")
	case !accounted && len(req.GetStates()) > 0:
		return c, invalid("paths have states only in an event, or in the zones of a change")
	case c.CutOff && (accounted || c.At != 0 || req.GetThrough() != ""):
		return c, invalid("unreachable paths are listed for an event, or as they are now and with no hop")
	case len(req.GetOnly()) > largestPage:
		return c, invalid("at most %d paths can be named, not %d", largestPage, len(req.GetOnly()))
	}
	if c.Filter, err = a.parseFilter(req.GetFilter()); err != nil {
		return c, err
	}
	if c.States, err = parseStates(req.GetStates()); err != nil {
		return c, err
	}
	if c.Only, err = a.parseOnly(req.GetOnly()); err != nil {
		return c, err
	}
	switch {
	case req.GetEventId() != 0:
		e, err := a.listedEvent(req)
		if err != nil {
			return c, err
		}
		c.Event = bare(e)
	case req.GetExposedBy() != 0:
		e, err := a.findEvent(req.GetExposedBy(), req.GetRound())
		if err != nil {
			return c, err
		}
		c.ExposedBy = bare(e)
	case req.GetZonesOf() != nil:
		c.Zones, err = askPath(a, ruleOp, req.GetZonesOf(), &pathQuestion{To: instant(req.GetZonesOf().GetAt())})
	}
	if err == nil && req.GetThrough() != "" {
		c.Through, err = parseHops(req.GetThrough(), c.Filter.VP)
	}
	if err == nil && len(c.Through) > 0 && c.Event == nil && c.At == 0 && a.Places != nil {
		c.Hidden, err = a.Places.HiddenAt(a.ctx, c.Through)
	}
	return c, err
}

func parseHops(list string, vp route.VP) (hops []route.Addr, err error) {
	for text := range strings.SplitSeq(list, ",") {
		hop, err := wire.ParseAddr(text)
		if err != nil {
			return nil, invalid("%w", err)
		}
		if hop.Local() && vp == "" {
			return nil, invalid("%s is a private address, and may be another router at each vantage point: name one", hop)
		}
		hops = append(hops, hop)
	}
	return hops, nil
}

func (a *answer) parseOnly(keys []*api.PathKey) (_ map[route.VP][]route.Addr, err error) {
	paths, rows := make([]Path, len(keys)), make([]target.Row, len(keys))
	for i, key := range keys {
		if paths[i], rows[i], err = parsePath(key.GetVantagePoint(), key.GetDestination()); err != nil {
			return nil, err
		}
	}
	dests, err := a.targetsOf(rows...)
	only := map[route.VP][]route.Addr{}
	for i, dest := range dests {
		only[paths[i].VP] = append(only[paths[i].VP], dest)
	}
	return only, err
}

var ruleOp = pathOp("rule", func(p heldPath, q *pathQuestion) (*shard.ZoneRule, error) {
	rule, ok, err := p.state.ZoneRule(p.vp, p.dest, q.To)
	if err == nil && !ok {
		return nil, notFound("the history of %q to %s has no row measured at %s", q.VP, q.Dest, q.To.Std().Format(time.RFC3339Nano))
	}
	if err != nil {
		return nil, err
	}
	e, err := p.resolve(rule.Event)
	if e != nil {
		rule.Event = e.ID
	}
	return &rule, err
})

// chooser applies a choice to one shard.
type chooser struct {
	*read
	*choice
	dests destSets
	from  func(route.VP) bool
	// patient is set for work that should give way to all else.
	patient bool
	// closed is the event's ledger once it can no longer change. It may have taken long to read.
	closed *shard.EventLedger
	// zones holds the account of each vantage point that has been chosen from, by its index.
	zones map[int]*ledger.Account
}

func (r *read) chooser(c *choice) (*chooser, error) {
	dests, err := r.matching(c.Filter)
	chooser := &chooser{read: r, choice: c, dests: dests, from: r.sources(c.Filter)}
	if c.Zones != nil {
		chooser.zones = map[int]*ledger.Account{}
	}
	if err == nil && c.Region != nil {
		err = chooser.enterRegion()
	}
	return chooser, err
}

func (c *chooser) ledger(s *shard.State) (*shard.EventLedger, error) {
	if err := roundOf(c.Event).keptBy(s); err != nil || c.closed != nil {
		return c.closed, err
	}
	l, err := ledgerOf(s, roundOf(c.Event), s.Summary)
	if l != nil && l.Closed {
		c.closed = l
	}
	return l, err
}

// ledgerOf returns a shard's ledger of an event's round, or nil. It uses fromRows only if the round is over.
func ledgerOf(s *shard.State, of round, fromRows func(event.ID, int) (*shard.EventLedger, error)) (*shard.EventLedger, error) {
	switch l := s.Event(of.ID); {
	case l != nil && l.Round == of.Number && !l.Closed:
		return l, nil
	case l == nil && of.Status.Live(), l != nil && l.Round < of.Number:
		return nil, nil
	}
	return fromRows(of.ID, of.Number)
}

// openDetours makes a closed round's detours ready for use, which is too slow to do while the shard is held.
func (c *chooser) openDetours() error {
	var open func() (*detour.Book, error)
	err := c.hold(func(s *shard.State) error {
		l, err := c.ledger(s)
		if l != nil {
			open, err = s.Detours(l)
		}
		return err
	})
	if open != nil {
		_, err = open()
	}
	return err
}

// account returns the states of the paths that were chosen from a vantage point.
func (c *chooser) account(s *shard.State, vp *shard.VantagePoint) (*ledger.Account, error) {
	if c.Event == nil {
		return c.zones[vp.Index], nil
	}
	l, err := c.ledger(s)
	if err != nil {
		return nil, err
	}
	return s.Account(l, vp)
}

// fewHops can be looked up at every vantage point of a shard in one short hold.
const fewHops = 4

// skip is a skipFunc. Most hops and most events have paths at few vantage points, and choosing none costs ten times as much.
func (c *chooser) skip(from, end int) (_ int, err error) {
	indexed := c.Event == nil && c.At == 0 && len(c.Hidden) == 0 && len(c.Through) > 0 && len(c.Through) <= fewHops
	err = c.hold(func(s *shard.State) (err error) {
		var l *shard.EventLedger
		if c.Event != nil {
			l, err = c.ledger(s)
		}
		for ; from < end; from++ {
			switch vp := s.VPs()[from]; {
			case !c.from(vp.Name), len(c.Only) > 0 && len(c.Only[vp.Name]) == 0:
			case c.Event != nil && (l == nil || !l.Closed && l.Account(vp) == nil): // a closed one may have its accounts in rows
			case indexed && !slices.ContainsFunc(c.Through, func(hop route.Addr) bool { return vp.Routes.Count(hop) > 0 }):
			default:
				return err
			}
		}
		return err
	})
	return from, err
}

// choose returns the chosen paths of one vantage point. The caller owns the result.
func (c *chooser) choose(index int) (*roaring.Bitmap, error) {
	paths, _, err := c.chooseFrom(index, 0, math.MaxInt)
	return paths, err
}

// chooseFrom is choose for the paths from first on. It reads the past only until it has enough, or has read much in vain.
// If it stops short, it returns the first path that it has left out, which is never zero.
func (c *chooser) chooseFrom(index int, first routeset.Dest, enough int) (paths *roaring.Bitmap, rest routeset.Dest, err error) {
	var named, dests destSet
	var past rewind
	err = c.step(func(s *shard.State) error {
		vp := s.VPs()[index]
		dests = c.dests.at(vp)
		if named = c.named(s, vp); named.Bitmap != nil && named.IsEmpty() || !c.from(vp.Name) {
			paths = roaring.New()
			return nil
		}
		if c.Event != nil && c.unsifted() && (named.Bitmap != nil || enough <= pathsAtOnce) { // which spares copying the account
			account, err := c.account(s, vp)
			if named.Bitmap != nil {
				paths = namedPaths(account, c.States, named.Bitmap)
			} else {
				paths, rest = firstPaths(account, c.States, first, max(enough, 1))
			}
			return err
		}
		paths, past, err = c.latest(s, vp)
		return err
	})
	if err == nil && c.Own != nil {
		err = c.keepOwn(index, paths, past.unsure)
	}
	if err != nil {
		return nil, 0, err
	}
	narrow := func(paths *roaring.Bitmap) *roaring.Bitmap {
		if paths.RemoveRange(0, uint64(first)); rest != 0 {
			paths.RemoveRange(uint64(rest), roaring.MaxRange)
		}
		return c.sample(index, named.narrow(dests.narrow(paths)))
	}
	if paths = narrow(paths); c.CutShort {
		return paths, 0, c.keepCutShort(index, paths)
	} else if c.CutOff {
		return paths, 0, c.keepCutOff(index, paths)
	} else if past.unsure == nil {
		return paths, rest, nil
	}
	past.unsure = narrow(past.unsure)
	if rest, err = c.rewind(index, paths, past, enough); err == nil && c.Zones != nil {
		err = c.step(func(s *shard.State) (err error) {
			c.zones[index], err = s.AccountFor(s.VPs()[index], *c.Zones, paths)
			paths = c.zones[index].In(c.States...)
			return err
		})
	}
	if err != nil {
		return nil, 0, err
	}
	return narrow(paths), rest, nil
}

// namedPaths returns those of some paths that an account has in some states.
func namedPaths(account *ledger.Account, states []ledger.State, named *roaring.Bitmap) *roaring.Bitmap {
	paths := roaring.New()
	for d := range routeset.Dests(named) {
		if wanted(states, account.State(d)) {
			paths.Add(uint32(d))
		}
	}
	return paths
}

// firstPaths returns up to n of an account's paths in some states, from first on, and the next one or zero.
func firstPaths(account *ledger.Account, states []ledger.State, first routeset.Dest, n int) (_ *roaring.Bitmap, rest routeset.Dest) {
	var dests []uint32
	for state, count := range account.Counts() {
		if count > 0 && wanted(states, ledger.State(state)) {
			each := account.Paths(ledger.State(state)).Iterator()
			each.AdvanceIfNeeded(uint32(first))
			for taken := 0; taken <= n && each.HasNext(); taken++ {
				dests = append(dests, each.Next())
			}
		}
	}
	if slices.Sort(dests); len(dests) > n {
		dests, rest = dests[:n], routeset.Dest(dests[n])
	}
	return roaring.BitmapOf(dests...), rest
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
	unsure *roaring.Bitmap
	hops   []route.Addr
}

// latest chooses by what is in memory.
func (c *chooser) latest(s *shard.State, vp *shard.VantagePoint) (paths *roaring.Bitmap, past rewind, err error) {
	switch {
	case c.Event != nil:
		account, err := c.account(s, vp)
		if paths = account.In(c.States...); c.CutShort {
			paths.And(vp.EverCut())
		}
		return paths, past, err
	case c.ExposedBy != nil:
		paths, err = c.exposed(s, vp)
		return paths, past, err
	case c.CutOff:
		return roaring.AndNot(s.InSpells(vp), s.Excluded()), past, nil
	case c.Zones != nil:
		past = rewind{at: c.Zones.At - 1, hops: c.Zones.Hops(vp)}
	case len(c.Through) > 0 && c.At != 0:
		past = rewind{at: c.At, hops: c.Through}
	case len(c.Through) > 0:
		paths = vp.Routes.Through(c.Through[0])
		for _, hop := range c.Through[1:] {
			paths.Or(vp.Routes.Through(hop))
		}
		if len(c.Hidden) > 0 {
			addHidden(paths, vp, c.Hidden)
		}
		return paths, past, nil
	case c.At != 0:
		past.at = c.At
		paths, past.unsure = s.Routed(vp, c.At)
		return paths, past, nil
	default:
		return vp.Routes.Tracked().Clone(), past, nil
	}
	paths, past.unsure = s.Crossing(vp, past.at, past.hops...)
	return paths, past, nil
}

// rewind puts paths right, up to the one that it returns, or all of them if that is zero.
func (c *chooser) rewind(index int, paths *roaring.Bitmap, past rewind, enough int) (rest routeset.Dest, err error) {
	paths.AndNot(past.unsure)
	read := 0
	for dests := range slices.Chunk(slices.Collect(routeset.Dests(past.unsure)), pathsAtOnce) {
		if read > 0 && enough != math.MaxInt && (read >= mostRewound || paths.Rank(uint32(dests[0])) >= uint64(enough)) {
			return dests[0], nil
		}
		read += len(dests)
		err := c.step(func(s *shard.State) error {
			vp := s.VPs()[index]
			return s.RoutesAt(vp, dests, past.at, func(d routeset.Dest, then route.Trace) {
				// A removed path's last route is still its route of any later time, but no later change can have touched it.
				if (past.hops == nil || c.crossed(then.Route, past.hops)) && (c.Zones == nil || !vp.WasRemoved(d, then.At, past.at)) {
					paths.Add(uint32(d))
				}
			})
		})
		if err != nil {
			return 0, err
		}
	}
	return 0, nil
}

func (c *choice) crosses(r route.Route) bool {
	return len(c.Through) == 0 || slices.ContainsFunc(c.Through, r.Crosses)
}
