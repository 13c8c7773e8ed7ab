package oncall

import (
	"fmt"
	"math"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/impact"
	"changewatch.dev/changewatch/internal/alert/recovery"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// One round may hold several outages, and one outage may be spread over several events. Each pages once. journal/paging-by-outage.md has the reasons.

// harm is what a round's outages come to under a rule.
type harm struct {
	// untold leaves out those that have paged, or that a window has excused.
	untold alert.Extent
	// calm says that too few of its paths can still be cut off, and onDetour that a break of their detour matches by itself during a window.
	calm, onDetour bool
	// pagedElsewhere says that it would match but for other events' pages.
	pagedElsewhere bool
	witnesses      alert.Witnesses
	breaks         alert.Breaks
}

func (l *looking) harm(rule alert.Rule, e *api.Event, x alert.Extent) (harm, error) {
	pages, settled := l.state.PagesBeside(e, rule.Name), l.state.AnsweredUntil(e, rule.Name, l.now)
	q := about(e, harmToPaths, rule.Name)
	q.told = fmt.Sprint(pages, settled)
	return remember(l, q, describeEvery, func() (h harm, err error) {
		sample, paths, err := l.Sample(l.ctx, e, rule.Filter())
		if err != nil {
			return h, err
		}
		var weights *catalog.Weights
		l.Peek(func(c *catalog.State) { weights = c.Weights() })
		measure := func(s digest.Sample) alert.Extent {
			x.Unreachable, x.UnreachableWeight = s.Impact(x.Paths).GetUnreachable(), x.Weight*s.UnreachableShare(x.Paths, weights.Of)
			return x
		}
		if e.GetClosedAt() == nil {
			l.Summons.Call(fmt.Sprint("rule ", rule.Name, " event ", e.GetId()), pick(paths, sample.WantsTrace), recovery.LeastWitnesses)
			most, healed := sample.AtMost()
			healed = healed || impact.OneIn(e, host.SampleSize) > 1 // a few that have found a detour are in no sample
			h.calm = rule.MinUnreachable > 0 && healed && !rule.Matches(measure(most))
		}
		h.breaks = l.breaksOf(sample, x.Paths)
		if sample.AtWorst(); rule.MinUnreachable > 0 {
			h.witnesses = witnessesOf(sample, paths, measure(sample).Unreachable)
		}
		paged, err := l.pagedBy(pages, e, rule, pick(paths, sample.IsCutOff))
		if err != nil {
			return h, err
		}
		due := len(pages) > 0 && rule.Matches(measure(sample.Counting(func(_ int, o digest.Outage) bool { return o.Outlasts(settled) })))
		sample = sample.Counting(func(i int, o digest.Outage) bool { return o.Outlasts(settled) && !paged(paths[i], o) })
		h.untold = measure(sample)
		h.pagedElsewhere = due && !rule.Matches(h.untold)
		h.onDetour = l.state.MayCover(e, l.now) && sample.DetourBroke() &&
			rule.Pierces(measure(sample.Counting(func(_ int, o digest.Outage) bool { return o.OnDetour && o.Outlasts(o.From) })))
		return h, nil
	})
}

func pick(paths []*api.Path, wanted func(int) bool) (some []*api.Path) {
	for i, p := range paths {
		if wanted(i) {
			some = append(some, p)
		}
	}
	return some
}

// pagedBy returns a test of whether another event's alert has told of a path's outage. That alert holds while the path is cut off.
func (l *looking) pagedBy(pages []alert.Page, e *api.Event, rule alert.Rule, paths []*api.Path) (func(*api.Path, digest.Outage) bool, error) {
	type mention struct {
		alert.Page
		route *api.Route
	}
	mentions := map[host.Place][]mention{}
	for _, page := range pages[max(len(pages)-impact.MostLaterRounds, 0):] {
		req := &api.ListPathsRequest{EventId: page.Event, Round: page.Round, Filter: rule.Filter(), Routes: page.Overlaps}
		err := l.EachAlsoIn(l.ctx, req, paths, func(p *api.Path) {
			mentions[host.PlaceOf(p)] = append(mentions[host.PlaceOf(p)], mention{page, p.GetNewRoute()})
		})
		if err != nil {
			return nil, err
		}
	}
	return func(p *api.Path, o digest.Outage) bool {
		return slices.ContainsFunc(mentions[host.PlaceOf(p)], func(m mention) bool {
			goesOn := m.Event < e.GetId() && (o.Inherited || m.Overlaps && sameBreak(m.route, p.GetNewRoute()))
			cameFirst := rule.MinUnreachable > 0 && m.From > o.Earliest && (o.To == 0 || m.Began < o.To)
			return (goesOn || cameFirst) && (m.To == 0 || !o.Outlasts(m.To))
		})
	}, nil
}

// noteCalm says since when a rule has had too few paths cut off at every look.
func (l *looking) noteCalm(rule alert.Rule, e *api.Event) {
	// An answer is forgotten at the first look that does not ask for it.
	l.sight(e).Calm[rule.Name], _ = remember(l, about(e, calmSince, rule.Name), math.MaxInt64, func() (route.Time, error) { return l.now, nil })
}

// breaksOf takes a private address for another router at each vantage point, unless the inventory lists it.
func (d *Desk) breaksOf(sample digest.Sample, paths uint32) alert.Breaks {
	breaks, inv := alert.Breaks{}, d.Annotator().Inventory
	sample.EachBreak(paths, func(vp route.VP, after, lost route.Addr, refused bool, n float64) {
		name := func(hop route.Addr) string {
			switch {
			case !hop.Answers():
				return ""
			case hop.Local() && !inv.Listed(hop):
				return fmt.Sprint(hop, " at ", vp)
			}
			return hop.String()
		}
		breaks[alert.Break{After: name(after), Lost: name(lost), Refused: refused}] += n
	})
	return breaks
}

func (l *looking) noteOutage(rule alert.Rule, e *api.Event, h harm) (err error) {
	s := l.sight(e)
	if s.Witnesses == nil {
		s.Witnesses, s.Breaks, s.Crossing = map[string]alert.Witnesses{}, alert.Breaks{}, map[string]uint32{}
	}
	if s.Witnesses[rule.Name] = h.witnesses; h.pagedElsewhere {
		s.PagedElsewhere = append(s.PagedElsewhere, rule.Name)
	}
	beside := l.state.BreaksBeside(e.GetId())
	for at, n := range h.breaks {
		s.Breaks[at] = max(s.Breaks[at], n)
		if hop, bad := route.ParseAddr(at.After); bad != nil || at.Refused || hop.Local() || !slices.Contains(beside, at.After) {
			continue
		}
		s.Crossing[at.After], err = remember(l, question{topic: pathsThroughHop, told: at.After}, recountEvery, func() (uint32, error) {
			res, err := l.Host.CountPaths(l.ctx, &api.ListPathsRequest{Through: at.After})
			return res.GetPaths(), err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
