package maintenance

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/alert/recovery"
	"changewatch.dev/changewatch/internal/alert/summons"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/watched"
)

// That a window has no open event says nothing of the paths that nobody was watching as it ended. Traces must show those to be back.

// CatchUp is the least that a vantage point is given to find what has changed while it was not watching.
const CatchUp = 30 * time.Second

// mostSites is how many of a window's are sampled apart. Each takes traces, which its first count waits for.
const mostSites = 4

// unseen is some of a vantage point's paths, which went unwatched together as a window ended.
type unseen struct {
	vp string
	// own chooses them, unless they are all.
	own *watched.Own
	// through is the work's hops. If it is empty, any path may have crossed the work.
	through string
	// They were last watched at since, and again from resumed. Rounds that began before until may be the work's.
	since, resumed, until route.Time
	// early says that their lapse began before the window, lasting that it goes on, and vouched that others speak for them.
	early, lasting, vouched bool
	// paths counts those that crossed the work. It is zero once enough have been traced.
	paths uint32
	// sample has a few of those: all of it while paths is set, and then those that were found to have moved.
	sample []*api.Path
	// untraced are those of it that a trace is wanted of, and needed as many of them as it takes.
	untraced, needed []*api.Path
	// presumed counts those that are taken to be back without a trace, once paths is zero.
	presumed uint32
	// tracked says that some of it has not been removed since.
	tracked bool
	// lost says that their routes from before the work are, so that no trace can ever show them to be back.
	lost bool
}

func (u *unseen) request() *api.ListPathsRequest {
	return &api.ListPathsRequest{Filter: &api.PathFilter{VantagePoint: u.vp}, Through: u.through, At: wire.Stamp(u.since)}
}

// whole reports whether the lapse was the vantage point's.
func (u *unseen) whole() bool { return u.own == nil || u.own.None }

func (d *Keeper) among(own *watched.Own, region *border.Region) host.Paths {
	if own == nil && region == nil {
		return d.Host
	}
	return d.Host.Among(own, region)
}

// unseenOf returns, by vantage point, the paths that were not watched at a window's end.
func (d *Keeper) unseenOf(ctx context.Context, w *api.Window) (map[string][]*unseen, error) {
	inv, now, err := d.ReadInventory(ctx)
	start, end := wire.Time(w.GetStart()), min(wire.Time(w.GetEnd()), now)
	if err != nil || end <= start {
		return map[string][]*unseen{}, err
	}
	lapses, err := d.Host.Lapses(ctx, nil, surelyBefore(start)-1)
	if err != nil {
		return nil, err
	}
	var all []*unseen
	for vp, its := range lapses {
		through, concerned := hopsOfWindow(inv, w, slices.Contains(w.GetVantagePoints(), string(vp)))
		if !concerned {
			continue
		}
		its = slices.DeleteFunc(slices.Clone(its), func(l watched.Lapse) bool { return l.To < start })
		for _, u := range unseenAt(its, start, end, now) {
			u.vp, u.through, u.early, u.lasting = string(vp), through, u.since < surelyBefore(start), u.resumed >= now
			u.since, u.until, all = max(u.since, start), u.resumed.Add(CatchUp), append(all, u)
		}
	}
	if err := d.vouch(ctx, inv, w, all); err != nil {
		return nil, err
	}
	byVP := map[string][]*unseen{}
	for _, u := range all {
		if err := d.examine(ctx, u, worksites(inv, w, u.vp), start, now); err != nil {
			return nil, err
		}
		byVP[u.vp] = append(byVP[u.vp], u)
	}
	return byVP, nil
}

// surelyBefore returns the time before which a lapse must be dated to have begun before a window.
// Lapses are dated back by as long as a prober may take to notice them.
func surelyBefore(start route.Time) route.Time { return start.Add(-probe.NoticeWithin) }

// unseenAt groups a vantage point's paths by the lapses that they had not caught up with at a window's end.
func unseenAt(lapses []watched.Lapse, start, end, now route.Time) (all []*unseen) {
	span, whole := watched.Own{From: max(end.Add(-CatchUp), start-1), To: end, Start: surelyBefore(start)}, &unseen{}
	for _, l := range lapses {
		like, overlaps := span.Of(l.From, l.To, now)
		i := slices.IndexFunc(all, func(u *unseen) bool { return *u.own == like })
		switch {
		case l.Own && !overlaps:
		case l.Own && i < 0:
			all = append(all, &unseen{own: &like, since: l.From, resumed: l.To})
		case l.Own:
			all[i].since, all[i].resumed = min(all[i].since, l.From), max(all[i].resumed, l.To)
		case l.From <= whole.resumed.Add(CatchUp):
			whole.resumed = l.To
		case l.From < end:
			whole.since, whole.resumed = l.From, l.To
		}
	}
	if whole.resumed <= span.From {
		return all
	}
	if span.None = true; len(all) > 0 {
		whole.own = &span
	}
	return append(all, whole)
}

// examine finds how many of the paths crossed the work, and what traces have shown of a sample of each site's since they are watched again.
func (d *Keeper) examine(ctx context.Context, u *unseen, sites []worksite, start, now route.Time) error {
	paths, req := d.among(u.own, nil), u.request()
	if u.vouched {
		presumed, err := count(ctx, paths, req)
		u.presumed = presumed
		return err
	}
	left, err := count(ctx, paths, &api.ListPathsRequest{Filter: req.GetFilter()})
	if left == 0 { // so none will ever be traced
		return err
	}
	if u.paths, err = count(ctx, paths, req); u.paths == 0 {
		return err
	}
	if len(sites) > mostSites {
		sites = nil
	}
	settled := true
	for i, site := range append(sites, worksite{through: u.through}) {
		if i < len(sites) || len(u.sample) == 0 { // routes need not show an AS that they cross
			enough, err := d.sampleSite(ctx, u, site)
			if settled = settled && enough; err != nil {
				return err
			}
		}
	}
	if !settled || u.tracked && now < u.resumed.Add(CatchUp) {
		return nil
	}
	var moved []*api.Path
	for _, p := range u.sample {
		if away, err := d.leftWork(ctx, p, u.through, start); err != nil {
			return err
		} else if away {
			p.Current, moved = new(true), append(moved, p)
		}
	}
	u.presumed = u.paths - min(u.paths, uint32(len(u.sample)-len(u.untraced)))
	u.paths, u.sample, u.untraced = 0, moved, nil
	return nil
}

// sampleSite adds to the sample some of the paths that crossed a site, and reports whether enough of those have been traced.
func (d *Keeper) sampleSite(ctx context.Context, u *unseen, site worksite) (bool, error) {
	paths, req := d.among(u.own, d.regionOf(site)), u.request()
	req.Through = site.through
	crossing, err := count(ctx, paths, req)
	if crossing == 0 {
		return true, err
	}
	var sample, untraced []*api.Path
	req.Routes, req.OneIn = true, (crossing+summons.Most-1)/summons.Most
	if err := host.EachListed(ctx, paths.ListPaths, req, func(p *api.Path) { sample = append(sample, inDoubt(p)) }); err != nil {
		return false, err
	}
	var traced []route.Time
	err = d.EachAsItIs(ctx, sample, func(p, is *api.Path) {
		if at := wire.Time(is.GetRoute().GetMeasuredAt()); at >= u.resumed && !is.GetImported() {
			p.NewRoute, traced = is.GetRoute(), append(traced, at)
		} else {
			untraced = append(untraced, p)
		}
	})
	enough := min(len(traced)+len(untraced), recovery.LeastWitnesses)
	if u.tracked, u.sample = u.tracked || enough > 0, append(u.sample, sample...); !u.lasting {
		slices.SortFunc(untraced, func(a, b *api.Path) int {
			return cmp.Compare(summons.DrawOf(host.PlaceOf(a)), summons.DrawOf(host.PlaceOf(b)))
		})
		u.needed, u.untraced = append(u.needed, untraced[:max(enough-len(traced), 0)]...), append(u.untraced, untraced...)
	}
	if slices.Sort(traced); enough > 0 && len(traced) >= enough {
		u.until = max(u.until, traced[enough-1]+1)
	}
	return len(traced) >= enough, err
}

func inDoubt(p *api.Path) *api.Path {
	return &api.Path{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination(), OldRoute: p.GetRoute(), Current: new(false)}
}

// count takes a vantage point that is gone to have no paths.
func count(ctx context.Context, paths host.Paths, req *api.ListPathsRequest) (uint32, error) {
	res, err := paths.CountPaths(ctx, req)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return 0, nil
	}
	return res.GetPaths(), err
}

// leftWork reports whether a path's new route may be the doing of work that began at some time, whether or not an event has it yet.
// With no hops to go by, a reroute that has been ruled to be the path's alone is taken for an everyday one.
func (d *Keeper) leftWork(ctx context.Context, p *api.Path, through string, start route.Time) (bool, error) {
	old, next := p.GetOldRoute(), p.GetNewRoute()
	left := func(hop string) bool {
		return slices.Contains(old.GetHops(), hop) && !slices.Contains(next.GetHops(), hop)
	}
	short := route.ReachOf(host.HopsOf(old), host.HopsOf(next)) == route.Short
	if next == nil || recovery.SameWay(old, next) ||
		through != "" && !slices.ContainsFunc(strings.Split(through, ","), left) && !short {
		return false, nil
	}
	h, err := d.Host.GetHistory(ctx, &api.GetHistoryRequest{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination()})
	var before, last *api.Change
	for _, last = range h.GetChanges() {
		if wire.Time(last.GetRoute().GetMeasuredAt()) <= start {
			before = last
		}
	}
	switch last.GetFate() {
	case api.Fate_FATE_BALANCING, api.Fate_FATE_CORRECTION, api.Fate_FATE_UNDO:
		return false, err
	default:
		return !recovery.SameWay(before.GetRoute(), next) && (through != "" || short || last.GetFate() != api.Fate_FATE_NOT_SPREADING), err
	}
}

// hopsOfWindow returns the hops by which a vantage point's paths cross a window's work, and whether any can.
// There are none to go by for an AS, a prefix larger than a link's, or a vantage point that is itself worked on.
func hopsOfWindow(inv inventory.Table, w *api.Window, named bool) (through string, concerned bool) {
	const linkBits = 3
	if len(w.GetAsns()) > 0 || named && !inv.Scope(w.GetHops()).Private {
		return "", true
	}
	var hops []route.Addr
	for _, hop := range w.GetHops() {
		addrs := slices.Clone(inv.Own(hop))
		if prefix, err := wire.ParsePrefix(hop); err == nil && (named || !inventory.AllLocal(prefix)) {
			if prefix.Addr().BitLen()-prefix.Bits() > linkBits {
				return "", true
			}
			for addr := prefix.Masked().Addr(); prefix.Contains(addr); addr = addr.Next() {
				addrs = append(addrs, route.AddrOf(addr))
			}
		}
		for _, addr := range addrs {
			hops = append(hops, inv.WholeLink(addr)...)
		}
	}
	hops = slices.DeleteFunc(hops, func(hop route.Addr) bool { return hop.Local() && !named })
	return strings.Join(wire.Addrs(hops), ","), len(hops) > 0
}

// addUnseen adds the paths that may have moved unseen to some others, by destination. If brief is set, it adds only the sample.
func (d *Keeper) addUnseen(ctx context.Context, u *unseen, brief bool, paths map[string]*api.Path) error {
	add := func(p *api.Path) {
		if paths[p.GetDestination()] == nil {
			paths[p.GetDestination()] = p
		}
	}
	for _, p := range u.sample {
		add(p)
	}
	if brief || u.paths == 0 {
		return nil
	}
	req := u.request()
	req.Routes = !u.lost
	return host.EachListed(ctx, d.among(u.own, nil).ListPaths, req, func(p *api.Path) { add(inDoubt(p)) })
}

// presumedUnseen counts the unwatched paths for which others have spoken.
func (w *work) presumedUnseen() (paths uint32) {
	for _, its := range w.unseen {
		for _, u := range its {
			paths += u.presumed
		}
	}
	return paths
}

// inDoubt counts a vantage point's paths that wait to be watched again, or for enough of them to be traced.
func (w *work) inDoubt(vp string) (paths uint32) {
	for _, u := range w.unseen[vp] {
		paths += u.paths
	}
	return paths
}
