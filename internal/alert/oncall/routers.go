package oncall

import (
	"context"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route"
)

// successors has, for some hops, those that come next on a sample of their routes.
type successors map[route.Addr][]route.Addr

// routers knows which hops are ports of one.
type routers struct {
	inventory.Annotator
	successors successors
}

// successorsOf reads those of the degraded links that have a silent end, and began together with another.
func (t routers) successorsOf(ctx context.Context, server host.Host, all []*quality.Degradation) (successors, error) {
	const mostHops = 64
	silent := slices.DeleteFunc(slices.Clone(all), func(d *quality.Degradation) bool {
		return d.Ended != 0 || !d.Figures.Link.Onward && d.Figures.Near.Answers() || d.Figures.Link.Hop.Local()
	})
	next := successors{}
	for _, d := range silent[:min(len(silent), mostHops)] {
		hop := d.Figures.Link.Hop
		if !slices.ContainsFunc(silent, func(o *quality.Degradation) bool { return o != d && t.mayShareRouter(d, o) }) {
			continue
		}
		res, err := server.CountPaths(ctx, &api.ListPathsRequest{Through: hop.String()})
		if err != nil {
			return nil, err
		}
		req := &api.ListPathsRequest{Through: hop.String(), Routes: true, OneIn: res.GetPaths() / host.SampleSize}
		err = host.EachListed(ctx, server.ListPaths, req, func(p *api.Path) {
			hops := host.HopsOf(p.GetRoute()).Hops
			if i := slices.Index(hops, hop) + 1; i > 0 && i < len(hops) && hops[i].Answers() && !slices.Contains(next[hop], hops[i]) {
				next[hop] = append(next[hop], hops[i])
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return next, nil
}

// oneRouter reports whether two degradations' hops are ports of one router. Where the inventory does not say, they are if both lead to the same hop.
func (t routers) oneRouter(a, b *quality.Degradation) bool {
	x, y := a.Figures.Link.Hop, b.Figures.Link.Hop
	shared := func(hop route.Addr) bool { return slices.Contains(t.successors[y], hop) }
	return t.Inventory.OneRouter(x, y) || t.mayShareRouter(a, b) && slices.ContainsFunc(t.successors[x], shared)
}

// mayShareRouter asks for a common beginning, since the many routers of an exchange lead to the same hops too.
func (t routers) mayShareRouter(a, b *quality.Degradation) bool {
	return beganTogether(a, b) && (!t.Inventory.Listed(a.Figures.Link.Hop) || !t.Inventory.Listed(b.Figures.Link.Hop))
}

func beganTogether(a, b *quality.Degradation) bool {
	return max(a.Began, b.Began)-min(a.Began, b.Began) <= 1
}
