package score

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// closingTime is how long after its repair began a round may still be open.
const closingTime = 40 * time.Second

// judgeRounds holds what each round claimed against the truth.
func (s *Scorer) judgeRounds(ctx context.Context, result *Result) error {
	read := slices.Clone(s.frozen)
	for _, r := range s.shown {
		if r.credit.to == nil {
			continue
		}
		if o := s.repairShownBy(r); o != nil {
			result.RepairEvents++
			s.breach(repairEvents, func() string {
				return fmt.Sprintf("#%d began at %v and was shown at %v with %d paths, which the repair of %s at %v had moved",
					r.id, s.firstSign(r), s.polls[r.told[0].at], r.credit.paths, o.Event.ID, o.Undo)
			})
			continue
		}
		if o, end := r.credit.to, s.endOf(r); end-o.Undo >= closingTime {
			result.LateClosings++
			s.breach(lateClosings, func() string {
				return fmt.Sprintf("#%d, of %d paths, was open until %v, and %s was repaired at %v", r.id, r.credit.paths, end, o.Event.ID, o.Undo)
			})
		}
		if end, over := r.end(); over && end.RepairUnseen && s.couldShowRepair(r) {
			result.FalseUnseen++
			s.breach(falseUnseen, func() string {
				return fmt.Sprintf("#%d closed at %v as repair_unseen, though its paths could show the repair of %s", r.id, s.endOf(r), r.credit.to.Event.ID)
			})
		}
		if r.open() {
			read = append(read, &frozen{round: r})
			if err := s.reread(ctx, read[len(read)-1]); err != nil {
				return fmt.Errorf("reading round %d of event %d: %w", r.round, r.id, err)
			}
		}
	}
	for _, f := range read {
		if o := f.round.credit.to; o != nil && s.firstSign(f.round) <= o.Undo {
			result.WrongOldRoutes += s.wrongOldRoutes(f, o)
			result.FalseStays += s.falseStays(f, o)
		}
	}
	return nil
}

// firstSign returns when a round began, by what clients were first told.
func (s *Scorer) firstSign(r *round) time.Duration { return r.told[0].Began.Sub(s.cfg.Start) }

// endOf returns when a round was shown as over, or else the end of the run.
func (s *Scorer) endOf(r *round) time.Duration {
	if end, over := r.end(); over {
		return s.polls[end.at]
	}
	return s.polls[len(s.polls)-1]
}

// drawKept picks some of the paths that a round has claimed and not passed on, but for those that o leaves out.
func (s *Scorer) drawKept(r *round, o *occurrence, n int) []Path {
	paths := slices.Repeat([]*roaring.Bitmap{none}, len(s.vps))
	for _, vp := range r.vps {
		paths[vp] = roaring.AndNot(s.vps[vp].accounts[r].kept(), o.noise[vp])
	}
	return draw(rand.New(rand.NewPCG(s.net.Scenario.Seed, uint64(r.id))), paths, n)
}

// repairShownBy returns the occurrence, if any, whose repair a credited round shows as if it were a failure.
// A repair on the detour of an older event gives that one's paths back to it, so the credit alone would hide it.
func (s *Scorer) repairShownBy(r *round) *occurrence {
	to, began, shown := r.credit.to, s.firstSign(r), s.polls[r.told[0].at]
	if began > to.Undo {
		return to
	}
	sample := s.drawKept(r, to, frozenSample)
	for _, o := range s.occurrences {
		if o.At <= to.Converged() || began <= o.Undo || began-o.Undo > closingTime {
			continue
		}
		restored := 0
		for _, p := range sample {
			if o.Affected.Has(p.VP, int(p.Dest)) && s.routeAt(o.At-1, p).Equal(s.routeAt(shown, p).Route) {
				restored++
			}
		}
		if 2*restored > len(sample) {
			return o
		}
	}
	return nil
}

// wrongOldRoutes counts the sampled paths of o whose old route a round gives as measured, though they were not on it as it began.
func (s *Scorer) wrongOldRoutes(f *frozen, o *occurrence) (wrong int) {
	r, began := f.round, s.firstSign(f.round)
	onset := min(began, o.At)
	for i, p := range f.paths[:len(f.routes)] {
		old := f.routes[i].Old
		if old == nil || old.Predicted || s.noise[p.VP].Contains(p.Dest) || !o.Affected.Has(p.VP, int(p.Dest)) {
			continue
		}
		had := !contradicts(s.net.Before(o.Occurrence, p.VP, int(p.Dest)), old.Route)
		latest := began // routers that converge take a path by other routes, but o's own detour is never its old one
		if !contradicts(s.net.After(o.Occurrence, p.VP, int(p.Dest)), old.Route) {
			latest = onset - 1
		}
		for t := latest; !had && t >= onset-evidenceSlack; t -= PollEvery {
			had = !contradicts(s.routeAt(t, p), old.Route)
		}
		if had {
			continue
		}
		if wrong++; wrong <= examples/2 {
			s.breach(wrongOldRoutes, func() string {
				return fmt.Sprintf("round %d of #%d, of %s: %s\n%s", r.round, r.id, o.Event.ID, s.name(p), pair("served", old.Route, "true", s.routeAt(onset-1, p).Route))
			})
		}
	}
	return wrong
}

// falseStays counts the paths of o that a round ended by calling inferred_unchanged, and that no round of o ever reported.
func (s *Scorer) falseStays(f *frozen, o *occurrence) (wrong int) {
	if f.round.last().Status == event.Merged {
		return 0
	}
	var example Path
	for vp := range s.vps {
		denied := roaring.And(f.states[vp].of(ledger.InferredUnchanged), o.truth.at(min(s.endOf(f.round), o.end)).owed[vp])
		for _, r := range o.rounds {
			if a := s.vps[vp].accounts[r]; a != nil {
				denied.AndNot(a.ever)
			}
		}
		if wrong += size(denied); !denied.IsEmpty() {
			example = Path{vp, denied.Minimum()}
		}
	}
	if wrong > 0 {
		s.breach(falseStays, func() string {
			return fmt.Sprintf("#%d has %d paths that %s moved as inferred_unchanged, such as %s", f.round.id, wrong, o.Event.ID, s.name(example))
		})
	}
	return wrong
}

// falseChanged counts the paths of a vantage point that a round showed as changed, though nothing ever moved them.
// Those that only lost one of a balancer's ways are counted apart. No probe tells the first way from the others.
func (s *Scorer) falseChanged(vp int) (unmoved, lostWay int) {
	v, moved, wrong, excused := &s.vps[vp], s.noise[vp].Clone(), roaring.New(), roaring.New()
	for _, o := range s.occurrences {
		moved.Or(o.truth.last().ever[vp])
	}
	for _, st := range v.steps {
		for dest := range roaring.Values(roaring.AndNot(st.changed.on, moved)) {
			p, at := Path{vp, dest}, s.polls[st.at]
			switch first, some := s.wavered(p, s.firstSign(st.round)-evidenceSlack, at); {
			case first:
			case some:
				excused.Add(dest)
			case wrong.CheckedAdd(dest):
				v.breach(falseChanged, func() string { return fmt.Sprintf("#%d served %s as changed at %v", st.round.id, s.name(p), at) })
			}
		}
	}
	return size(wrong), size(roaring.AndNot(excused, wrong))
}

// wavered reports whether a path was off its first route at some time of a span, if only while routers converged,
// or else whether it lacked some other of the ways that it began with.
func (s *Scorer) wavered(p Path, from, to time.Duration) (first, some bool) {
	const step = 50 * time.Millisecond
	was := s.routeAt(-s.net.Scenario.Start.Warmup, p)
	for t := to; t >= from; t -= step {
		is := s.routeAt(t, p)
		if !was.Equal(is.Route) {
			return true, false
		}
		some = some || slices.ContainsFunc(was.Others, func(way route.Route) bool { return !slices.ContainsFunc(is.Others, way.Equal) })
	}
	return false, some
}
