package query

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
)

const (
	mostGaps, mostGapNames = 20, 5
	// sameGap is how far apart the ends of one gap may be at different vantage points.
	sameGap = 3 * time.Second
	// runUp is the span that stands for a past moment.
	runUp = time.Minute
)

// watchedQuestion is about the paths that pass a filter. Since may be zero.
type watchedQuestion struct {
	Filter       filter
	Since, Until route.Time
	// Checks asks which paths were probed themselves. UpToNow says that Until is only when the question was put.
	Checks, UpToNow bool
}

// end returns the time after which a check is outside the span.
func (q *watchedQuestion) end() route.Time {
	if q.UpToNow {
		return routeset.MaxTime
	}
	return q.Until
}

// watchedVP is one vantage point's part of the answer.
type watchedVP struct {
	Name   route.VP
	Paths  uint64
	Losses []watched.Loss
	Checks checks `cbor:",omitzero"`
}

// watched says how much of a span the paths that pass a filter were watched for. Either time may be zero.
func (a *answer) watched(f filter, since, until route.Time) (*api.Watched, error) {
	return a.watchedAfter(0, watchedQuestion{Filter: f, Since: since, Until: until})
}

// watchedAndChecked is watched for an answer that may have found nothing, and so must say which paths were probed themselves.
func (a *answer) watchedAndChecked(f filter, since, until route.Time) (*api.Watched, error) {
	return a.watchedAfter(0, watchedQuestion{Filter: f, Since: since, Until: until, Checks: true})
}

// watchedForEvents is watchedAndChecked for an answer about events, which may be gone while a shard still has its record of watching.
func (a *answer) watchedForEvents(f filter, since, until route.Time) (*api.Watched, error) {
	var kept route.Time
	if err := a.catalog(func(c *catalog.State) { kept = c.Pruned() }); err != nil {
		return nil, err
	}
	return a.watchedAfter(kept, watchedQuestion{Filter: f, Since: since, Until: until, Checks: true})
}

// watchedAfter takes all before a time to be before the history.
func (a *answer) watchedAfter(kept route.Time, q watchedQuestion) (*api.Watched, error) {
	now := a.store.Now()
	q.Until = notAfter(q.Until, now)
	f, since, until := q.Filter, q.Since, q.Until
	kept, q.UpToNow = min(kept, until), now.Sub(until) < sameGap
	parts, err := watchedOp.askAll(a, a.shardsOf(f.VP), &q)
	if err != nil {
		return nil, err
	}
	var all []watchedVP
	for _, part := range parts {
		all = append(all, *part...)
	}
	for i := 0; i < len(all) && kept > since; i++ {
		vp, gone := &all[i], watched.Loss{From: since, To: kept, Reason: watched.BeforeHistory, Paths: all[i].Paths, Stop: true}
		for _, l := range vp.Losses {
			if l.Reason == watched.BeforeHistory {
				gone.To = max(gone.To, l.To)
			}
		}
		vp.cutBefore(gone.To)
		vp.Losses = append(vp.Losses, gone)
	}
	res := watchedMessage(since, until, all)
	res.StandIn, res.Checks = f.standInName, checksMessage(all)
	return res, nil
}

// Lapses returns the times since some moment in which each vantage point with paths that pass a filter measured nothing, in order.
// After those come the lapses that only some of its paths had.
func (s *Service) Lapses(ctx context.Context, of *api.PathFilter, since route.Time) (map[route.VP][]watched.Lapse, error) {
	a := s.begin(ctx)
	f, err := a.parseFilter(of)
	if err != nil {
		return nil, err
	}
	parts, err := watchedOp.askAll(a, a.shardsOf(f.VP), &watchedQuestion{Filter: f, Since: since, Until: s.store.Now()})
	if err != nil {
		return nil, err
	}
	lapses := map[route.VP][]watched.Lapse{}
	for _, part := range parts {
		for _, vp := range *part {
			if its := append(watched.Lapses(vp.Losses), watched.OwnLapses(vp.Losses)...); its != nil {
				lapses[vp.Name] = its
			}
		}
	}
	return lapses, nil
}

func (vp *watchedVP) cutBefore(at route.Time) {
	for i := range vp.Losses {
		vp.Losses[i].From = max(vp.Losses[i].From, at)
	}
	vp.Losses = slices.DeleteFunc(vp.Losses, func(l watched.Loss) bool { return l.To <= l.From })
}

// watchedUpTo is watched for a choice by the routes of a past time. It returns nil for any other.
func (a *answer) watchedUpTo(c choice) (*api.Watched, error) {
	if c.At == 0 {
		return nil, nil
	}
	until := notAfter(c.At, a.store.Now())
	return a.watched(c.Filter, max(until.Add(-runUp), 1), until)
}

func notAfter(until, now route.Time) route.Time { return min(cmp.Or(until, now), now) }

var watchedOp = newOp("watched", func(r *read, q *watchedQuestion) (*[]watchedVP, error) {
	dests, errDests := r.matching(q.Filter)
	targets, err := r.matchingEverywhere(filter{Targets: onlyTargets})
	if err = cmp.Or(errDests, err); err != nil {
		return nil, err
	}
	var res []watchedVP
	var inventory ports.Inventory
	if q.Checks && r.Places != nil {
		inventory = r.Places.PeekPorts()
	}
	from := r.sources(q.Filter)
	lo, hi, err := r.vantagePoints(q.Filter.VP)
	for index := lo; index < hi && err == nil; index++ {
		err = r.hold(func(s *shard.State) error {
			vp := s.VPs()[index]
			record := s.Watched(vp, max(r.store.Judged(r.index), q.Until))
			if paths := dests.at(vp).narrow(roaring.Or(vp.Routes.Tracked(), record.Paths.TrackedAfter(q.Since))); !paths.IsEmpty() && from(vp.Name) {
				// Nobody meant to watch a foreign route's target all along, unless the question is about those alone.
				if paths.AndCardinality(targets.Bitmap) < paths.GetCardinality() {
					paths.AndNot(targets.Bitmap)
				}
				its := watchedVP{Name: vp.Name, Paths: paths.GetCardinality(), Losses: record.Losses(q.Since, q.Until, paths, s.Excluded())}
				if q.Checks {
					its.Checks = readChecks(vp, s.Table(), inventory, paths, max(checksRead/(hi-lo), fewestChecksRead), q.Since, q.end())
				}
				res = append(res, its)
			}
			return nil
		})
	}
	return &res, err
})

// watched says how much of a span the path was watched for. Either time may be zero.
func (p heldPath) watched(since, until route.Time) (*api.Watched, error) {
	until = notAfter(until, max(p.store.Now(), p.state.Now()))
	record := p.state.Watched(p.vp, max(p.store.Judged(p.index), until))
	losses := record.Losses(since, until, roaring.BitmapOf(uint32(p.dest)), p.state.Excluded())
	// The record has one time for many paths' discovery, and the history has this one's own.
	if i := slices.IndexFunc(losses, func(l watched.Loss) bool { return l.Reason == watched.Undiscovered }); i >= 0 {
		steps, err := p.state.History(p.vp, p.dest)
		if err != nil {
			return nil, err
		}
		if own := slices.IndexFunc(steps, func(s shard.Step) bool { return s.Source == routeset.Probed && !s.Trace.Mixed }); own >= 0 {
			losses[i].To = min(losses[i].To, steps[own].Trace.At)
		}
		losses = slices.DeleteFunc(losses, func(l watched.Loss) bool { return l.To <= l.From })
	}
	return watchedMessage(since, until, []watchedVP{{Name: p.vp.Name, Paths: 1, Losses: losses}}), nil
}

func watchedMessage(since, until route.Time, vps []watchedVP) *api.Watched {
	if since == 0 {
		since = startWithHistory(vps, until)
	}
	res, lost := &api.Watched{Since: wire.Stamp(min(since, until)), Until: wire.Stamp(until)}, 0.0
	for _, vp := range vps {
		res.Paths, lost = res.Paths+vp.Paths, lost+min(watched.Lost(vp.Losses), float64(vp.Paths)*float64(until-since))
	}
	if res.Paths == 0 || since >= until {
		return res
	}
	gaps := gather(vps)
	if res.Share = max(1-lost/float64(res.Paths)/float64(until-since), 0); len(gaps) > 0 {
		res.Share = min(res.Share, math.Nextafter(1, 0))
	}
	if len(gaps) > mostGaps {
		slices.SortStableFunc(gaps, func(a, b *gap) int { return cmp.Compare(b.cost, a.cost) })
		gaps, res.MoreGaps = gaps[:mostGaps], uint32(len(gaps)-mostGaps)
	}
	slices.SortStableFunc(gaps, func(a, b *gap) int { return cmp.Compare(a.From, b.From) })
	for _, g := range gaps {
		res.Gaps = append(res.Gaps, g.message())
	}
	return res
}

// startWithHistory returns when the first of some vantage points' histories begins, and cuts their losses to that.
// Shards begin theirs moments apart, so of those that begin with the first, the last counts.
func startWithHistory(vps []watchedVP, until route.Time) route.Time {
	var starts []route.Time
	for _, vp := range vps {
		for _, l := range vp.Losses {
			if l.Reason == watched.BeforeHistory {
				starts = append(starts, min(l.To, until))
			}
		}
	}
	slices.Sort(starts)
	since := until
	for _, start := range starts {
		if start.Sub(starts[0]) <= sameGap {
			since = start
		}
	}
	for i := range vps {
		vps[i].cutBefore(since)
	}
	return since
}

// gap is the like losses of several vantage points.
type gap struct {
	watched.Loss
	// firstEnd is that of the first loss, with which the others are compared.
	firstEnd route.Time
	paths    map[route.VP]uint64
	cost     float64
}

// gather makes one gap of the losses that have the same reason and times, and one of all discovery.
func gather(vps []watchedVP) (gaps []*gap) {
	type loss struct {
		watched.Loss
		vp *watchedVP
	}
	var losses []loss
	for i, vp := range vps {
		for _, l := range vp.Losses {
			losses = append(losses, loss{l, &vps[i]})
		}
	}
	slices.SortFunc(losses, func(a, b loss) int {
		return cmp.Or(cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	var open []*gap
	for _, l := range losses {
		all := l.Reason == watched.Undiscovered
		open = slices.DeleteFunc(open, func(g *gap) bool { return g.Reason != l.Reason || !all && l.From.Sub(g.From) > sameGap })
		same := func(g *gap) bool {
			return l.From < g.firstEnd && max(l.From.Sub(g.From), l.To.Sub(g.firstEnd).Abs()) <= sameGap
		}
		i := slices.IndexFunc(open, func(g *gap) bool { return all || same(g) })
		if i < 0 {
			i, open = len(open), append(open, &gap{Loss: l.Loss, firstEnd: l.To, paths: map[route.VP]uint64{}})
			gaps = append(gaps, open[i])
		}
		g := open[i]
		g.To, g.InPart = max(g.To, l.To), g.InPart || l.InPart || !same(g)
		g.paths[l.vp.Name] = min(g.paths[l.vp.Name]+l.Paths, l.vp.Paths)
		g.cost += float64(l.Paths) * float64(l.To-l.From)
	}
	return gaps
}

func (g *gap) message() *api.Gap {
	out := &api.Gap{Since: wire.Stamp(g.From), Until: wire.Stamp(g.To), Reason: api.GapReason(g.Reason), InPart: g.InPart, VantagePoints: uint32(len(g.paths))}
	for _, name := range slices.Sorted(maps.Keys(g.paths)) {
		if out.Paths += g.paths[name]; len(out.Names) < mostGapNames {
			out.Names = append(out.Names, string(name))
		}
	}
	return out
}
