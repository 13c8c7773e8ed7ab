package oncall

import (
	"cmp"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/summons"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// An inference holds for an event's paths as a whole, and may be wrong for just those of one rule. So they count only as far as a draw bears it out.

const (
	firstDraw, mostDrawn = 4, 128
	// drawAwaited is how long a trace may take before another path is drawn beside it. Its prober may be down.
	drawAwaited = 20 * time.Second
)

// drawn is a path that is inferred to be cut off.
type drawn struct {
	host.Place
	usual route.Route
}

// draw is the paths that have been picked at random to be traced, and what became of them.
type draw struct {
	all, pending []drawn
	dark, traced int
	grew         route.Time
}

// next returns the paths whose traces are awaited, and draws more from some once those are few.
func (d *draw) next(from []drawn, now route.Time) (paths []*api.Path) {
	more := max(firstDraw, d.traced) - len(d.pending)
	if now.Sub(d.grew) > drawAwaited {
		more = max(more, firstDraw)
	}
	if more = min(more, mostDrawn-len(d.all)); more > 0 {
		from = slices.DeleteFunc(slices.Clone(from), func(p drawn) bool {
			return slices.ContainsFunc(d.all, func(o drawn) bool { return o.Place == p.Place })
		})
		slices.SortFunc(from, func(a, b drawn) int { return cmp.Compare(summons.DrawOf(a.Place), summons.DrawOf(b.Place)) })
		from = from[:min(more, len(from))]
		d.all, d.pending, d.grew = append(d.all, from...), append(d.pending, from...), now
	}
	return d.awaited()
}

func (d *draw) awaited() (paths []*api.Path) {
	for _, p := range d.pending {
		paths = append(paths, &api.Path{VantagePoint: p.VP, Destination: p.Dest})
	}
	return paths
}

// share takes in the traces of a round's draw. It returns the share of the inferred paths that are cut off at least, 19 times in 20.
func (l *looking) share(e *api.Event, d *draw) (float64, error) {
	err := l.EachAsItIs(l.ctx, d.awaited(), func(p, now *api.Path) {
		i := slices.IndexFunc(d.pending, func(o drawn) bool { return o.Place == host.PlaceOf(p) })
		if i < 0 || wire.Time(now.GetRoute().GetMeasuredAt()) <= wire.Time(e.GetBeganAt()) {
			return
		}
		if d.traced++; route.ReachOf(d.pending[i].usual, host.HopsOf(now.GetRoute())) == route.Short {
			d.dark++
		}
		d.pending = slices.Delete(d.pending, i, i+1)
	})
	if d.dark == 0 {
		return 0, err
	}
	const z = 1.645 // Wilson's bound
	n, p := float64(d.traced), float64(d.dark)/float64(d.traced)
	return (p + z*z/(2*n) - z*math.Sqrt(p*(1-p)/n+z*z/(4*n*n))) / (1 + z*z/n), err
}
