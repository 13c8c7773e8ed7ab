package oncall

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/fault"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/outage"
	"changewatch.dev/changewatch/internal/alert/recovery"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// Most of a large event's paths are never traced. So events add to the paths that are cut off those that they infer to be.

const (
	// mostTolls bounds the events that are sampled for one rule, and none is if it has under one in leastShare of the rule's paths.
	mostTolls, leastShare = 64, 16
	// youngEvery spaces the samples of an event that may be about to page.
	youngEvery = 3 * time.Second
)

// toll is what a sample says that a round does to a rule's paths.
type toll struct {
	// now, most and worst count those that are cut off, that may be, and that ever were. each is the mean weight of the last.
	now, most, worst uint32
	each             float64
	// ownWorst is worst without a large outage elsewhere.
	ownWorst uint32
	// seen counts the sample's paths that a probe of their own found cut off, and inferred has the others that are taken to be.
	seen     uint32
	inferred []drawn
	// onDetour says that a break of their detour matches by itself during a window.
	onDetour bool
	// outdated says that far more of its paths were last traced as cut off than still are, and that most are in no sample.
	outdated bool
	draw     *draw
}

// readEvents finds those that may add to an outage, and those of the outages that have been told of.
func (r *ruling) readEvents() error {
	least := max(min(r.rule.Least(0), r.rule.Least(r.tracked)/leastShare), 1)
	events, err := r.AllEvents(r.ctx, &api.ListEventsRequest{Since: wire.Stamp(r.since), Filter: r.rule.Filter(), MinPaths: least})
	for _, e := range events {
		r.events[e.GetId()] = e
	}
	for _, a := range r.claimants {
		for _, id := range slices.Concat(a.Claim.Events, a.Parts) {
			if r.events[id] != nil || err != nil {
				continue
			}
			life := describeEvery
			if id == a.Event {
				life = 0
			}
			e, failure := remember(r.looking, question{topic: eventOfClaim, event: id, rule: r.rule.Name}, life, func() (*api.Event, error) {
				res, err := r.Host.GetEvent(r.ctx, &api.GetEventRequest{Id: id, Filter: r.rule.Filter(), Top: 1})
				if connect.CodeOf(err) == connect.CodeNotFound {
					return nil, nil
				}
				return res.GetEvent(), err
			})
			if err = r.setAside(id, failure); e != nil {
				r.events[e.GetId()] = e
			}
		}
	}
	return err
}

func (r *ruling) claimed(id uint64) bool {
	return slices.ContainsFunc(r.claimants, func(a *alert.Alert) bool {
		return slices.Contains(a.Claim.Events, id) || slices.Contains(a.Parts, id) || r.look.Merged[a.Event] == id
	})
}

// largestEvents returns those that are worth a sample.
func (r *ruling) largestEvents(cuts map[uint64]outage.Cuts) (events []*api.Event) {
	for _, id := range sortedKeys(r.events) {
		if e := r.events[id]; len(cuts[id]) > 0 || r.claimed(id) || e.GetTally().GetReported() >= r.rule.Least(r.tracked) {
			events = append(events, e)
		}
	}
	slices.SortStableFunc(events, func(a, b *api.Event) int { return cmp.Compare(b.GetTally().GetReported(), a.GetTally().GetReported()) })
	return events[:min(len(events), mostTolls)]
}

// withToll returns an event's cuts as its sample bears them out, and one more for the paths that only it knows of.
// found is how many of its paths count under another event.
func (r *ruling) withToll(e *api.Event, cuts outage.Cuts, found uint32) (outage.Cuts, error) {
	id, open := e.GetId(), e.GetClosedAt() == nil
	// A round that came and went between two looks, or before anything could be confirmed, is told by its worst.
	brief := !open && wire.Time(e.GetOpenedAt()) >= r.since && !r.state.Told(e, r.rule.Name)
	if !open && !brief && !r.claimed(id) {
		return cuts, nil
	}
	t, err := r.toll(r.rule, e, r.claimed(id))
	if err != nil {
		return cuts, err
	}
	r.tolls[id] = &t
	var own, strays outage.Cuts
	for i, c := range cuts {
		if cuts[i] = r.cutOf(c.Path); c.Event == id {
			own = append(own, cuts[i])
		} else {
			if cuts[i], found = c, found+c.Paths; c.From >= wire.Time(e.GetBeganAt()).Add(-fault.Converging) { // it infers nothing from an earlier outage
				strays = append(strays, c)
			}
		}
	}
	measured, more := own.Measured(), own.Typical()
	less := func(n uint32) uint32 { return n - min(n, found) }
	if like := strays.Typical(); open && measured == 0 && like.Paths > 0 && like.Event == 0 && !r.claimed(id) {
		share, err := r.share(e, t.draw) // what it infers from those paths breaks where they do
		like.InferredBy, like.Paths, like.Inferred, like.Sure, like.Each = id, 0, less(t.now), 0, t.each
		if like.Ripe {
			like.Sure, like.Ripe = float64(like.Inferred)*share, false
		}
		return r.adding(cuts, like, 0), err
	}
	more.Event, more.Paths, more.Sure, more.Ripe, more.Each = id, 0, 0, false, t.each
	more.Began, more.Closed = wire.Time(e.GetBeganAt()), wire.Time(e.GetClosedAt())
	if i := slices.IndexFunc(r.claimants, func(a *alert.Alert) bool { return slices.Contains(a.Parts, id) }); i >= 0 && len(cuts) == 0 {
		more.Earlier = r.claimants[i].Event
	}
	if measured == 0 {
		more.Quiet = r.quiet(e)
	}
	switch {
	case open:
		t.outdated = t.now < measured/2 && host.OneIn(e, host.SampleSize) > 1
		more.Inferred = less(t.now) - min(less(t.now), measured)
		if r.claimed(id) {
			more.Inferred = less(max(t.most, t.now)) - min(less(max(t.most, t.now)), measured)
		}
		share, err := r.share(e, t.draw)
		if err != nil || !r.cfg.Ripe(e, r.now.Std()) {
			return r.adding(cuts, more, measured), err
		}
		for i, c := range cuts {
			if c.Event == id { // one trace will do, as far as the later traces of like paths agree
				cuts[i].Sure = max(c.Sure, float64(c.Paths)*min(float64(less(t.now))/float64(measured), 1))
			}
		}
		seen := min(measured, less(t.now))
		if measured == 0 {
			break
		}
		more.Sure = float64(seen-min(seen, measured)) + float64(less(t.now)-seen)*share
	case brief && t.seen > 0 && !r.claimed(id):
		cuts = append(cuts, outage.Cut{Path: cutoff.Path{Spell: cutoff.Spell{Event: id}}, Sure: float64(less(t.worst)), Each: t.each, Over: true, Quiet: more.Quiet})
		return cuts, nil
	case t.worst == 0 && !r.claimed(id): // it has cut nothing off, so a later fault has those of its paths that are now
		return cuts, nil
	default:
		left, err := r.leftBy(e)
		if err != nil {
			return cuts, err
		}
		more.Inferred = left.paths - min(left.paths, measured+found)
	}
	return r.adding(cuts, more, measured), nil
}

// adding leaves out an event that has cut none of the rule's paths off, or an outage beside it would name it and claim its later ones.
func (r *ruling) adding(cuts outage.Cuts, more outage.Cut, measured uint32) outage.Cuts {
	if measured+more.Inferred == 0 && more.Sure == 0 && !r.claimed(more.Event) {
		return cuts
	}
	return append(cuts, more)
}

// toll samples a round. If its outage has been told of, it has the paths traced that may have got through.
func (l *looking) toll(rule alert.Rule, e *api.Event, told bool) (toll, error) {
	q, life := about(e, tollOfRound, rule.Name), lifeOf(e)
	if q.ripe = l.cfg.Ripe(e, l.now.Std()); !told && e.GetClosedAt() == nil && l.now.Sub(wire.Time(e.GetOpenedAt())) < l.cfg.Waits()+recountEvery {
		life = youngEvery
	}
	t, err := remember(l, q, life, func() (t toll, err error) {
		sample, own, paths, err := l.SampleWithRider(l.ctx, e, rule.Filter())
		if err != nil {
			return t, err
		}
		x := alert.Extent{Paths: e.GetTally().GetReported()}
		if x.Weight, err = l.weight(rule, e); err != nil {
			return t, err
		}
		var weights *catalog.Weights
		l.Peek(func(c *catalog.State) { weights = c.Weights() })
		measure := func(s digest.Sample) alert.Extent {
			x.Unreachable, x.UnreachableWeight = s.Impact(x.Paths).GetUnreachable(), x.Weight*s.UnreachableShare(x.Paths, weights.Of)
			return x
		}
		most, worst := sample.AtMost(), slices.Clone(sample)
		l.Peek(func(c *catalog.State) {
			for i, p := range paths {
				if dest, _ := route.ParseAddr(p.GetDestination()); c.Rules().Excludes(dest) { // no trace could ever find it back
					sample.Dismiss(i)
					most.Dismiss(i)
				}
			}
		})
		if t.now, t.most = measure(sample).Unreachable, measure(most).Unreachable; told && e.GetClosedAt() == nil {
			l.Summons.CallSince(fmt.Sprint("rule ", rule.Name, " event ", e.GetId()), pick(paths, sample.WantsTrace), recovery.LeastWitnesses, l.now.Add(-retraceAfter))
		}
		for i, p := range paths {
			if sample.SeenCutOff(i) {
				t.seen++
			} else if sample.IsCutOff(i) {
				t.inferred = append(t.inferred, drawn{host.PlaceOf(p), sample.Usual(i)})
			}
		}
		sample = worst
		sample.AtWorst()
		x = measure(sample)
		t.worst, t.each = x.Unreachable, x.UnreachableWeight/float64(max(x.Unreachable, 1))
		if t.ownWorst = t.worst; own != nil {
			own.AtWorst()
			t.ownWorst = measure(own).Unreachable
		}
		if x.Tracked, err = l.tracked(rule); err == nil && l.state.MayCover(e, l.now) && sample.DetourBroke() {
			t.onDetour = rule.Pierces(measure(sample.Counting(func(o digest.Outage) bool { return o.OnDetour && o.Outlasts(o.From) })))
		}
		return t, err
	})
	// An answer is forgotten at the first look that does not ask for it.
	t.draw, _ = remember(l, about(e, drawOfRound, rule.Name), math.MaxInt64, func() (*draw, error) { return &draw{}, nil })
	return t, err
}

func pick(paths []*api.Path, wanted func(int) bool) (some []*api.Path) {
	for i, p := range paths {
		if wanted(i) {
			some = append(some, p)
		}
	}
	return some
}
