package maintenance

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// That a window's events list no path as away is no proof. journal/proof-of-return.md has the reasons.

// These say why probes cannot tell.
const (
	lostShard = "a shard has lost its data"
	expired   = "the record of an event has expired"
	inTunnel  = "inside a tunnel, where no trace can show it"
	everyday  = "some have left a busy place by wholly other routes, as a few do every day"
	unwatched = "not watched as it ended"
)

// work is a window, with all that is known of its paths beyond its events.
type work struct {
	*api.Window
	whose inventory.Territory
	area  alert.Area
	// through is its public hops, if it can be told by those.
	through string
	// passing are the hops by which some of the paths through those get to their destinations now.
	passing map[route.Addr]bool
	// ever has the size of each event that it has covered at some time.
	ever map[uint64]uint32
	// unseen and cut are by vantage point.
	unseen map[string][]*unseen
	cut    map[string][]*api.Path
	// strayed are by vantage point and destination, until an event is found to have them.
	strayed map[string]map[string]stray
	// brief leaves out all but a few of each one's unseen paths.
	brief bool
	// pruned says that retention has passed its start.
	pruned bool
	// presumed counts the paths that are taken to be back without proof of their own.
	presumed uint32
	// least are not known to be back, though they may not be listed. doubts say why.
	least  uint32
	doubts []string
}

func (w *work) covers(event uint64) bool {
	_, found := slices.BinarySearch(w.GetEventIds(), event)
	return found
}

func (w *work) doubt(why string) {
	if !slices.Contains(w.doubts, why) {
		w.doubts = append(w.doubts, why)
	}
}

// expire gives up on the paths of an event whose record is gone. As many stay in doubt as were at the last count or, before the first, as it moved.
func (w *work) expire(event uint64) {
	if w.covers(event) {
		w.least = max(w.least, cmp.Or(w.GetAftermath().GetPaths(), w.ever[event], 1))
		w.doubt(expired)
	}
}

// left reports whether a path has lost a hop of the window's, or ends at its router. Any does, if its vantage point is what is worked on.
func (w *work) left(vp string, old, now route.Route) bool {
	named := slices.Contains(w.GetVantagePoints(), vp)
	var places []alert.Place
	for i, hop := range old.Hops {
		before, next := old.Hops[max(i-1, 0)], old.At(i+2)
		switch {
		case !hop.Answers() || now.Crosses(hop):
		case !w.cleared(before, hop, next, now):
			places = append(places, w.whose.LinkInto(before, hop)...)
		case !w.ours(next, old.At(i+3)): // the routes that a border router learns may be what is lost
			places = append(places, w.whose.RouterAt(hop))
		}
	}
	if now.Stop.Broken() && now.Last().Answers() {
		places = append(places, w.whose.RouterAt(now.Last()))
	}
	return named && !w.area.Private || slices.ContainsFunc(places, func(p alert.Place) bool { return (named || !p.Addr.Local()) && w.area.Has(p) })
}

// cleared reports whether a path's route is lost well before a link of our own that still passes others. Some of the Internet's always are.
func (w *work) cleared(before, hop, next route.Addr, now route.Route) bool {
	lost := now.Stop == route.Unreachable && !now.Barred() && before.Answers() && !now.Crosses(before)
	return lost && w.passing[hop] && !hop.Local() && w.ours(before, hop) && w.ours(hop, next)
}

func (w *work) ours(hop, next route.Addr) bool { return w.whose.Ours(w.whose.OwnerOf(hop, next).AS) }

func (d *Keeper) addPassing(ctx context.Context, w *work) error {
	const drawn = 256
	if w.through == "" || len(w.whose.Networks.Own) == 0 {
		return nil
	}
	req := &api.ListPathsRequest{Through: w.through}
	all, err := d.Host.CountPaths(ctx, req)
	if all.GetPaths() == 0 {
		return err
	}
	req.Routes, req.OneIn, w.passing = true, all.GetPaths()/drawn, map[route.Addr]bool{}
	sample, err := host.Draw(ctx, d.Host.ListPaths, req, drawn)
	for _, p := range sample {
		if way := host.HopsOf(p.GetRoute()); p.GetCurrent() && !p.GetImported() && way.Stop == route.Reached {
			for _, hop := range way.Hops {
				w.passing[hop] = true
			}
		}
	}
	return err
}

// survey gathers what a window's events do not show.
func (d *Keeper) survey(ctx context.Context, window *alert.Window) (*work, error) {
	plan := window.Plan.Is
	inv, now, err := d.ReadInventory(ctx)
	if err != nil {
		return nil, err
	}
	w := &work{Window: plan, whose: d.Annotator().Territory, area: alert.Area{Hops: plan.GetHops(), ASNs: plan.GetAsns(), Scope: inv.Scope(plan.GetHops())}, ever: window.Moved}
	w.whose.Inventory = inv
	if w.through, _ = hopsOfWindow(inv, plan, false); now < wire.Time(plan.GetStart()) {
		return w, nil
	}
	if w.unseen, err = d.unseenOf(ctx, plan); err != nil {
		return nil, err
	}
	if err := d.addExpired(ctx, w); err != nil {
		return nil, err
	}
	if err := d.addPassing(ctx, w); err != nil {
		return nil, err
	}
	lostAt, err := d.addCut(ctx, w, now)
	if err == nil && lostAt > wire.Time(plan.GetStart()) {
		err = d.addLost(ctx, w)
	}
	if err == nil {
		err = d.addStrayed(ctx, w, now)
	}
	if err != nil {
		return nil, err
	}
	w.presumed += w.presumedUnseen()
	for _, its := range w.unseen {
		if slices.ContainsFunc(its, func(u *unseen) bool { return u.paths > 0 && !u.lost }) {
			w.doubt(unwatched)
		}
	}
	return w, d.addDrained(ctx, w, window.Tunnels)
}

func (d *Keeper) addExpired(ctx context.Context, w *work) error {
	_, err := d.Host.ReadCatalog(ctx, func(c *catalog.State) { w.pruned = c.Pruned() > wire.Time(w.GetStart()) })
	if err != nil || !w.pruned {
		return err
	}
	for _, id := range w.GetEventIds() {
		if _, err := d.Host.GetEvent(ctx, &api.GetEventRequest{Id: id, Top: 1}); connect.CodeOf(err) == connect.CodeNotFound {
			w.expire(id)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// addCut adds the paths that were cut off at the window's place while it lasted, and still are. They may be too few for an event.
// It returns when a shard last lost its data.
func (d *Keeper) addCut(ctx context.Context, w *work, now route.Time) (lostAt route.Time, _ error) {
	set, err := d.Host.CutOff(ctx, nil, 1)
	if err != nil {
		return 0, err
	}
	start, end := wire.Time(w.GetStart()), wire.Time(w.GetEnd())
	var paths []*api.Path
	var oneIn, all uint32
	standsFor := map[*api.Path]uint32{}
	for _, c := range set.Paths {
		if oneIn = max(oneIn, c.Paths); c.From >= start && c.From.Sub(end) < alert.CountWithin && c.Through < end && (!w.covers(c.Event) || w.pruned) {
			// One that is not current is traced again.
			p := &api.Path{VantagePoint: string(c.VP), Destination: c.Dest.String(), Current: new(c.Traced > min(end, now) && now.Sub(c.Traced) < alert.CountWithin)}
			paths, standsFor[p] = append(paths, p), c.Paths
		}
	}
	if oneIn > 1 { // so many are cut off that a few may have been passed over
		w.presumed += oneIn - 1
	}
	if err := d.EachAsItWas(ctx, paths, start, func(p, then *api.Path) { p.OldRoute = then.GetRoute() }); err != nil {
		return 0, err
	}
	w.cut = map[string][]*api.Path{}
	err = d.EachAsItIs(ctx, paths, func(p, is *api.Path) {
		if vp := p.GetVantagePoint(); w.left(vp, host.HopsOf(p.GetOldRoute()), host.HopsOf(is.GetRoute())) {
			p.NewRoute, w.cut[vp], all = is.GetRoute(), append(w.cut[vp], p), all+standsFor[p]
		}
	})
	w.least = max(w.least, all)
	return set.LostAt, err
}

// addLost puts in doubt all the paths of the shards that have lost their data since the window began. Nothing says which crossed the work.
func (d *Keeper) addLost(ctx context.Context, w *work) error {
	const examples = 20
	probing, err := d.Host.Probing(ctx)
	if err != nil {
		return err
	}
	resting, err := d.Host.Lapses(ctx, nil, wire.Time(w.GetStart()))
	if err != nil {
		return err
	}
	names, lostAt := slices.Collect(maps.Keys(resting)), map[int]route.Time{}
	for _, vp := range probing {
		names = append(names, route.VP(vp.GetName()))
	}
	for _, vp := range slices.Compact(slices.Sorted(slices.Values(names))) {
		u, shard := &unseen{vp: string(vp), lost: true, lasting: true}, d.Host.ShardOf(vp)
		if _, known := lostAt[shard]; !known {
			set, err := d.Host.CutOff(ctx, u.request().GetFilter(), math.MaxUint32)
			if lostAt[shard] = set.LostAt; err != nil {
				return err
			}
		}
		if _, concerned := hopsOfWindow(w.whose.Inventory, w.Window, slices.Contains(w.GetVantagePoints(), u.vp)); !concerned || lostAt[shard] <= wire.Time(w.GetStart()) {
			continue
		}
		if u.paths, err = count(ctx, d.Host, u.request()); err != nil {
			return err
		} else if u.paths == 0 {
			continue
		}
		page, err := d.Host.ListPaths(ctx, &api.ListPathsRequest{Filter: u.request().GetFilter(), PageSize: examples})
		if err != nil {
			return err
		}
		for _, p := range page.GetPaths() {
			u.sample = append(u.sample, &api.Path{VantagePoint: u.vp, Destination: p.GetDestination()})
		}
		w.unseen[u.vp] = []*unseen{u}
		w.doubt(lostShard)
	}
	return nil
}
