package score

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

const (
	// grace is how long the product may take to act on what it has learnt.
	grace = 10 * time.Second
	// Each second, the routes of so many paths are read for each recent occurrence, and of so many others.
	currentPerOccurrence, currentOthers = 125, 100
	// recentFor is how long after its undo an occurrence's paths are read at that rate. Then they count among the others.
	recentFor = 90 * time.Second
	// traceSpan is how long before its time stamp a trace may have seen some of its hops.
	traceSpan = 3 * time.Second
)

// freshness is the record of the reads that ask whether a route is current.
type freshness struct {
	// others holds stale imports, paths that background change touches, and paths picked from all.
	others []Path
	ticks  int
	// untrue holds the answers that were served as current with an untrue route, by vantage point and in time order.
	untrue [][]untrueAnswer
	// Of all answers, notCurrent were served as such, and needlessly of those had the true route.
	answers, notCurrent, needlessly int
}

// untrueAnswer is a route served as current, which was untrue both when it was asked for and when it arrived.
type untrueAnswer struct {
	Path
	Standing
	asked time.Duration
}

func (s *Scorer) newFreshness() freshness {
	const each = 1000
	random := rand.New(rand.NewPCG(s.net.Scenario.Seed, 9))
	f := freshness{untrue: make([][]untrueAnswer, len(s.vps))}
	f.others = slices.Concat(draw(random, s.net.Stale(), each), draw(random, s.net.Background(s.net.Scenario.Duration), each))
	for range each {
		f.others = append(f.others, Path{random.IntN(len(s.vps)), uint32(random.IntN(len(s.net.Dests)))})
	}
	f.others = pick(random, f.others, len(f.others))
	return f
}

// dueForCurrent returns the paths whose turn it is, in parts. Each sample is gone through again and again.
func (s *Scorer) dueForCurrent(now time.Duration) (parts [][]Path) {
	f := &s.fresh
	f.ticks++
	turn := func(of, n int, path func(int) Path) (paths []Path) {
		stride := (of + n - 1) / n
		for i := f.ticks % max(stride, 1); i < of; i += stride {
			paths = append(paths, path(i))
		}
		return paths
	}
	others := turn(len(f.others), currentOthers, func(i int) Path { return f.others[i] })
	for _, o := range s.occurrences {
		sampled := func(i int) Path { return o.sample[i].Path }
		if now > o.Undo+recentFor {
			others = append(others, turn(len(o.sample), 2, sampled)...)
		} else if now >= o.At {
			parts = append(parts, turn(len(o.sample), currentPerOccurrence, sampled))
		}
	}
	return slices.AppendSeq(parts, slices.Chunk(others, currentPerOccurrence))
}

// sampleCurrent reads some paths' routes, and keeps the answers that may prove to be wrong.
func (s *Scorer) sampleCurrent(ctx context.Context) error {
	asked := s.cfg.Clock()
	parts := s.dueForCurrent(asked)
	answers, untrue := make([][]Standing, len(parts)), make([][]bool, len(parts))
	err := cores.Try(len(parts), func(i int) (err error) {
		if len(parts[i]) == 0 {
			return nil
		}
		if answers[i], err = s.product.Current(ctx, parts[i]); err != nil {
			return fmt.Errorf("reading current routes: %w", err)
		}
		arrived := s.cfg.Clock()
		for j, a := range answers[i] {
			p := parts[i][j]
			untrue[i] = append(untrue[i], a.Route == nil ||
				contradicts(s.routeAt(asked, p), *a.Route) && (arrived == asked || contradicts(s.routeAt(arrived, p), *a.Route)))
		}
		return nil
	})
	f := &s.fresh
	for i, part := range answers {
		for j, a := range part {
			f.answers++
			switch p := parts[i][j]; {
			case !a.Current && untrue[i][j]:
				f.notCurrent++
			case !a.Current:
				f.notCurrent, f.needlessly = f.notCurrent+1, f.needlessly+1
			case untrue[i][j] && a.Route != nil:
				f.untrue[p.VP] = append(f.untrue[p.VP], untrueAnswer{p, a, asked})
			}
		}
	}
	return err
}

// contradicts reports whether a trace could tell the truth from r. A hop that r merely lacks is no contradiction.
func contradicts(truth network.Truth, r route.Route) bool {
	for _, way := range append([]route.Route{truth.Route}, truth.Others...) {
		if len(route.Diff(r, way)) == 0 {
			return false
		}
	}
	// The probes of one trace may each have taken another way through a per-packet balancer.
	for i, hop := range r.Hops {
		if hop.Answers() && !truth.Admits(i+1, hop) {
			return true
		}
	}
	return len(truth.Others) == 0 || r.Stop.Broken() && !truth.Stop.Broken()
}

// wrongCurrent returns how many paths of a vantage point were served as current, with an untrue route, though the
// product had reason to doubt it.
func (s *Scorer) wrongCurrent(vp int, log []network.Seen) int {
	v, answers := &s.vps[vp], s.fresh.untrue[vp]
	if len(answers) == 0 {
		return 0
	}
	asked, probes := roaring.New(), map[uint32][]network.Seen{}
	for _, a := range answers {
		asked.Add(a.Dest)
	}
	for _, p := range log {
		if p.Outcome == network.Answered && asked.ContainsInt(p.Dest) && (s.cfg.Deaf == nil || !s.cfg.Deaf(vp, p.At)) {
			probes[uint32(p.Dest)] = append(probes[uint32(p.Dest)], p)
		}
	}
	reports := map[uint32][]report{}
	for _, st := range v.steps {
		for dest := range roaring.Values(roaring.And(st.reported.on, asked)) {
			if !slices.ContainsFunc(reports[dest], func(r report) bool { return r.round == st.round }) {
				reports[dest] = append(reports[dest], report{round: st.round, at: s.polls[st.at]})
			}
		}
	}
	// A split passes a path on with its doubt. The round that gave it away stands for nothing from then on.
	for _, st := range v.steps {
		for dest := range roaring.Values(roaring.And(roaring.And(st.reported.off, asked), v.accounts[st.round].handed)) {
			then := func(at time.Duration) bool { return (at - s.polls[st.at]).Abs() <= PollEvery }
			taken := slices.ContainsFunc(reports[dest], func(r report) bool { return r.round != st.round && then(r.at) })
			for r, a := range v.accounts { // a part that is split off as mended is never open
				taken = taken || r != st.round && r.shown() && then(s.polls[r.told[0].at]) && a.ever.Contains(dest)
			}
			if i := slices.IndexFunc(reports[dest], func(r report) bool { return r.round == st.round }); taken && i >= 0 {
				reports[dest][i].passed = s.polls[st.at]
			}
		}
	}
	wrong := roaring.New()
	for _, a := range answers {
		if wrong.Contains(a.Dest) {
			continue
		}
		why := s.contradicted(a, probes[a.Dest])
		if why == "" {
			why = s.doubtedByEvent(a, reports[a.Dest])
		}
		if why == "" {
			continue
		}
		wrong.Add(a.Dest)
		v.breach(wrongCurrent, func() string {
			return fmt.Sprintf("%s at %v, measured at %v: %s\n%s", s.name(a.Path), a.asked, a.Measured.Sub(s.cfg.Start), why,
				pair("served", *a.Route, "true", s.routeAt(a.asked, a.Path).Route))
		})
	}
	return size(wrong)
}

// report is when a round was first seen to report a path.
type report struct {
	round *round
	at    time.Duration
	// passed is when another round took it over, or zero.
	passed time.Duration
}

// trueSince reports whether an answer's route was true when it was measured or last checked, if that was after a time.
func (s *Scorer) trueSince(a untrueAnswer, since time.Duration) bool {
	for _, stamp := range []route.Time{a.Measured, a.Checked} {
		at := stamp.Sub(s.cfg.Start)
		for t := at + time.Second; at > since && t >= max(at-traceSpan, since); t -= time.Second / 2 {
			if !contradicts(s.routeAt(t, a.Path), *a.Route) {
				return true
			}
		}
	}
	return false
}

// contradicted describes a probe that contradicted the route long enough before, and that nothing has made good.
// The probes are the path's answered ones.
func (s *Scorer) contradicted(a untrueAnswer, probes []network.Seen) string {
	var agreed [route.MaxHops + 1]bool
	for _, p := range slices.Backward(probes[:sentBy(probes, a.asked)]) {
		if p.At < a.Measured.Sub(s.cfg.Start)-grace {
			break
		}
		hop := a.Route.Expect(p.TTL)
		knows := hop.Answers() || a.Route.Stop == route.Dark && p.TTL > len(a.Route.Hops)
		if agreed[p.TTL] = agreed[p.TTL] || !knows || s.routeAt(p.At, a.Path).Admits(p.TTL, hop); agreed[p.TTL] {
			continue
		}
		if p.At < a.asked-grace && !s.routeAt(a.asked, a.Path).Admits(p.TTL, hop) && !s.trueSince(a, p.At) {
			return fmt.Sprintf("a probe with TTL %d contradicted it at %v", p.TTL, p.At)
		}
	}
	return ""
}

// doubtedByEvent describes an event, open or undone, that speaks against the route.
func (s *Scorer) doubtedByEvent(a untrueAnswer, reports []report) string {
	polls, excused := s.pollsUntil(a.asked), false
	for _, r := range reports {
		if r.at > a.asked || r.passed != 0 && r.passed <= a.asked || r.round.asOf(polls-1).Status != event.Open {
			continue
		}
		excused = true
		if r.round.asOf(polls).Status != event.Open {
			continue // it may have closed before the answer was given
		}
		before := r.round.told[0].Began.Sub(s.cfg.Start) - evidenceSlack
		if o := r.round.credit.to; o != nil {
			before = o.At - 1
		}
		since := r.at - PollEvery
		if contradicts(s.routeAt(before, a.Path), *a.Route) {
			since = before // a detour
		}
		if !s.trueSince(a, since) {
			return fmt.Sprintf("#%d, which is open, reported the path at %v", r.round.id, r.at)
		}
	}
	for _, o := range s.occurrences {
		if excused || a.asked < o.Undo || !o.Affected.Has(a.VP, int(a.Dest)) || !s.isDetour(o, a) {
			continue
		}
		if r, closed := s.undoneRound(o, a, reports); r != nil && !s.trueSince(a, closed) {
			return fmt.Sprintf("it is the detour of #%d, which was shown as closed at %v", r.id, closed)
		}
	}
	return ""
}

// isDetour is false for an import, which is from before any event, though a stale one may look just like a detour.
func (s *Scorer) isDetour(o *occurrence, a untrueAnswer) bool {
	return a.Measured >= s.cfg.Start && !contradicts(s.net.After(o.Occurrence, a.VP, int(a.Dest)), *a.Route) && contradicts(s.net.Before(o.Occurrence, a.VP, int(a.Dest)), *a.Route)
}

// undoneRound returns the round that stands for o at the answer's path, if that was shown as closed long enough before.
// It is one that reported the path or, failing that, the last of o's rounds to close.
func (s *Scorer) undoneRound(o *occurrence, a untrueAnswer, reports []report) (last *round, closed time.Duration) {
	rounds := o.rounds
	if own := slices.DeleteFunc(slices.Clone(rounds), func(r *round) bool {
		return r.last().Status == event.Merged || !slices.ContainsFunc(reports, func(by report) bool { return by.round == r })
	}); len(own) > 0 {
		rounds = own
	}
	for _, r := range rounds {
		switch end, over := r.end(); {
		case s.polls[r.told[0].at] > a.asked, over && end.Status == event.Merged:
		case !over || s.polls[end.at] >= a.asked-grace:
			return nil, 0
		case s.polls[end.at] >= closed:
			last, closed = r, s.polls[end.at]
		}
	}
	return last, closed
}
