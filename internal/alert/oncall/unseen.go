package oncall

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// That a window has no open event says nothing of the paths that nobody was watching as it ended.

// catchUp is how long a vantage point is given to find what has changed while it was not watching.
const catchUp = 30 * time.Second

// unseen is what one vantage point may have missed of a window's work.
type unseen struct {
	vp string
	// through is the work's hops. If it is empty, any path may have crossed the work.
	through string
	// It last watched at since, and has caught up at until.
	since, until route.Time
	// paths counts those that crossed the work then. It is zero once it has caught up.
	paths uint32
}

func (u unseen) request() *api.ListPathsRequest {
	return &api.ListPathsRequest{Filter: &api.PathFilter{VantagePoint: u.vp}, Through: u.through, At: wire.Stamp(u.since)}
}

// unseenOf returns, by name, the vantage points that did not watch a window's end.
func (d *Desk) unseenOf(ctx context.Context, w *api.Window) (map[string]unseen, error) {
	inv, now, err := d.readInventory(ctx)
	start, end := wire.Time(w.GetStart()), min(wire.Time(w.GetEnd()), now)
	if err != nil || end <= start {
		return nil, err
	}
	lapses, err := d.host.Lapses(ctx, nil, start-1)
	if err != nil {
		return nil, err
	}
	all := map[string]unseen{}
	var absent []string
	for vp, its := range lapses {
		u, named := unseen{vp: string(vp)}, slices.Contains(w.GetVantagePoints(), string(vp))
		for _, l := range its {
			if l.From > u.until && l.From < end {
				u.since = l.From
			} else if l.From > u.until {
				break
			}
			u.until = l.To.Add(catchUp)
		}
		var concerned bool
		if u.through, concerned = inv.hopsOfWindow(w, named); !concerned || u.until <= end {
			continue
		}
		allAlong := u.since < start
		if u.since = max(u.since, start); now < u.until {
			if u.paths, err = d.countUnseen(ctx, u); err != nil {
				return nil, err
			}
			if allAlong && !named && u.paths > 0 {
				absent = append(absent, u.vp)
			}
		}
		all[u.vp] = u
	}
	if len(absent) == 0 {
		return all, nil
	}
	// Some prober is always down. Others that cross the work speak for one that took no part in the window.
	vouched, err := d.othersWatch(ctx, inv, w, all, absent)
	if vouched {
		for _, vp := range absent {
			delete(all, vp)
		}
	}
	return all, err
}

// countUnseen counts nothing for a vantage point that has no paths left, since it will never catch up.
func (d *Desk) countUnseen(ctx context.Context, u unseen) (uint32, error) {
	left, err := d.host.CountPaths(ctx, unseen{vp: u.vp}.request())
	if connect.CodeOf(err) == connect.CodeNotFound {
		return 0, nil
	} else if left.GetPaths() == 0 {
		return 0, err
	}
	count, err := d.host.CountPaths(ctx, u.request())
	return count.GetPaths(), err
}

// othersWatch reports whether each of a window's hops that some absent vantage points cross is also crossed by one that is in no doubt.
func (d *Desk) othersWatch(ctx context.Context, inv inventory, w *api.Window, all map[string]unseen, absent []string) (_ bool, err error) {
	count := func(vp, through string) uint32 {
		res, failure := d.host.CountPaths(ctx, unseen{vp: vp, through: through, since: wire.Time(w.GetStart())}.request())
		err = cmp.Or(err, failure)
		return res.GetPaths()
	}
	places := []string{all[absent[0]].through}
	for _, hop := range w.GetHops() {
		if through, concerned := inv.hopsOfWindow(&api.Window{Hops: []string{hop}}, false); concerned && !slices.Contains(places, through) {
			places = append(places, through)
		}
	}
	for _, through := range places {
		doubted, crossed := uint32(0), false
		for vp, u := range all {
			if u.paths > 0 {
				n := count(vp, through)
				doubted, crossed = doubted+n, crossed || n > 0 && slices.Contains(absent, vp)
			}
		}
		if crossed && count("", through) <= doubted || err != nil {
			return false, err
		}
	}
	return true, nil
}

// hopsOfWindow returns the hops by which a vantage point's paths cross a window's work, and whether any can.
// There are none to go by for an AS, a prefix larger than a link's, or a vantage point that is itself worked on.
func (inv inventory) hopsOfWindow(w *api.Window, named bool) (through string, concerned bool) {
	const linkBits = 3
	if len(w.GetAsns()) > 0 || named && !inv.scope(w.GetHops()).Private {
		return "", true
	}
	var hops []route.Addr
	for _, hop := range w.GetHops() {
		addrs := slices.Clone(inv.Own(hop))
		if prefix, err := wire.ParsePrefix(hop); err == nil && (named || !allLocal(prefix)) {
			if prefix.Addr().BitLen()-prefix.Bits() > linkBits {
				return "", true
			}
			for addr := prefix.Masked().Addr(); prefix.Contains(addr); addr = addr.Next() {
				addrs = append(addrs, route.AddrOf(addr))
			}
		}
		for _, addr := range addrs {
			hops = append(hops, inv.wholeLink(addr)...)
		}
	}
	hops = slices.DeleteFunc(hops, func(hop route.Addr) bool { return hop.Local() && !named })
	return strings.Join(wire.Addrs(hops), ","), len(hops) > 0
}

// addUnseen adds the paths that may have moved unseen to some others, by destination. If brief is set, it reads only enough to summon.
func (d *Desk) addUnseen(ctx context.Context, u unseen, brief bool, paths map[string]*api.Path) error {
	req, read := u.request(), 0
	if req.Routes, req.PageSize = true, mostNamed; brief {
		req.PageSize = mostSummoned
	}
	for more := u.paths > 0; more; more = req.GetPageToken() != "" && (!brief || read < mostSummoned) {
		page, err := d.host.ListPaths(ctx, req)
		if err != nil {
			return err
		}
		for _, p := range page.GetPaths() {
			if read++; paths[p.GetDestination()] == nil {
				paths[p.GetDestination()] = &api.Path{VantagePoint: u.vp, Destination: p.GetDestination(), OldRoute: p.GetRoute(), Current: new(false)}
			}
		}
		req.PageToken = page.GetNextPageToken()
	}
	return nil
}
