package score

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/route"
)

// examples is how many of each kind of mistake Explain shows.
const examples = 4

// timeline holds the seconds after an event, and after its undo, that Explain shows.
var timeline = []time.Duration{1, 2, 3, 5, 7, 10, 15, 20, 30, 45, 60, 90, 120, 180}

// Notes adds to a line of the timeline what the runner knows about that stretch of time,
// and about the vantage point with most affected paths. It may be nil.
type Notes func(from, to time.Duration, busiest int) string

// Explain tells whoever tunes a strategy how each occurrence went. Call it after Finish.
func (s *Scorer) Explain(w io.Writer, notes Notes) {
	for _, o := range s.occurrences {
		fmt.Fprintf(w, "\n=== %s: %s (%s) at %v, %d paths scored, cause %s\n", o.Event.ID, o.Event.Kind, o.What, o.At, o.truth[0].total, brief(o.Cause, 8, route.Addr.String))
		s.explainTimeline(w, o, notes)
		s.explainProgress(w, o)
		rounds := slices.Clone(o.rounds)
		slices.SortStableFunc(rounds, func(a, b *round) int { return b.credit.paths - a.credit.paths })
		for _, r := range rounds[:min(len(rounds), 2*examples)] {
			fmt.Fprintln(w, s.describe(r, o.At))
		}
		s.explainLosses(w, o)
		s.explainMistakes(w, o)
		s.explainRoutes(w, o)
	}
	s.explainFalse(w)
	s.explainBreaches(w)
}

func (s *Scorer) explainTimeline(w io.Writer, o *occurrence, notes Notes) {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer t.Flush()
	fmt.Fprintln(t, "time\trecall\tprecision\tverified\troutes\tevents (paths)\t")
	previous := o.At
	busiest, _ := o.Affected.Busiest()
	line := func(label string, at time.Duration) {
		c, note := s.countAt(o, at), ""
		if notes != nil {
			note = notes(previous, at, busiest)
		}
		fmt.Fprintf(t, "%s\t%.4f\t%.4f\t%.4f\t%.3f\t%s\t%s\n", label, share(c.found, c.owed), share(c.found, c.found+c.wrong),
			share(c.verified, c.owed), share(size(o.readingAt(at).right.of(o)), o.readingAt(at).of), s.standing(o, at), note)
		previous = at
	}
	for _, after := range timeline {
		if at := o.At + after*time.Second; at < o.end {
			line(fmt.Sprintf("%ds", after), at)
		}
	}
	line(fmt.Sprintf("%.0fs", (o.end-o.At).Seconds()), o.end)
	for _, after := range timeline {
		if at := o.Undo + after*time.Second; at <= s.net.Scenario.Duration && s.countAt(o, previous) != (count{}) {
			line(fmt.Sprintf("undo+%ds", after), at)
		}
	}
}

// standing lists the rounds credited to o that had been shown by a time.
func (s *Scorer) standing(o *occurrence, at time.Duration) string {
	polls := s.pollsUntil(at)
	rounds := slices.DeleteFunc(slices.Clone(o.rounds), func(r *round) bool { return r.told[0].at >= polls })
	return brief(rounds, 3, func(r *round) string {
		reported := 0
		for _, vp := range r.vps {
			reported += size(s.reportsAt(vp, polls, func(other *round) bool { return other == r }).any())
		}
		return fmt.Sprintf("#%d %s (%d)", r.id, r.asOf(polls-1).Status, reported)
	})
}

func (s *Scorer) describe(r *round, origin time.Duration) string {
	last := r.last()
	return fmt.Sprintf("#%d round %d: began %+.1fs, shown %+.1fs, %s as of %+.1fs; %d paths in all, %d never changed, %d passed on; suspects %s",
		r.id, r.round, (last.Began.Sub(s.cfg.Start) - origin).Seconds(), (s.polls[r.told[0].at] - origin).Seconds(), last.Status,
		(s.polls[last.at] - origin).Seconds(), r.credit.paths, r.credit.unmoved, r.credit.handed, brief(last.Suspects, maxSuspects, route.Addr.String))
}

func (s *Scorer) explainMistakes(w io.Writer, o *occurrence) {
	missed, wrong := make([]*roaring.Bitmap, len(s.vps)), make([]*roaring.Bitmap, len(s.vps))
	cores.Each(len(s.vps), func(vp int) {
		reported := s.reportsAt(vp, s.pollsUntil(o.checkpoint), func(r *round) bool { return r.credit.to == o }).any()
		then := o.truth.at(o.checkpoint)
		missed[vp], wrong[vp] = roaring.AndNot(then.owed[vp], reported), roaring.AndNot(reported, roaring.Or(then.ever[vp], o.noise[vp]))
	})
	s.explainSet(w, o, "missed", missed)
	s.explainSet(w, o, "wrongly reported", wrong)
}

// explainSet breaks down some paths, indexed by vantage point, as of o's checkpoint.
func (s *Scorer) explainSet(w io.Writer, o *occurrence, what string, paths []*roaring.Bitmap) {
	if size(paths...) == 0 {
		return
	}
	byState, byVP := map[string]int{}, map[string]int{}
	for vp, set := range paths {
		if set.IsEmpty() {
			continue
		}
		byVP[string(s.net.VPs[vp].Name)] = size(set)
		for label, n := range o.statesOf(vp, set) {
			byState[label] += n
		}
	}
	fmt.Fprintf(w, "%s at %v: %d\n  by state: %s\n  at %d vantage points: %s\n", what, o.checkpoint-o.At, size(paths...), ranked(byState), len(byVP), ranked(byVP))
	fmt.Fprintf(w, "  to %d destinations; %s\n", size(roaring.FastOr(paths...)), s.branches(o, paths))
	for _, p := range draw(rand.New(rand.NewPCG(s.net.Scenario.Seed, 6)), paths, examples) {
		fmt.Fprintf(w, "  %s [%s]\n", s.name(p), ranked(o.statesOf(p.VP, roaring.BitmapOf(p.Dest))))
		fmt.Fprintln(w, pair("true old", s.net.Before(o.Occurrence, p.VP, int(p.Dest)).Route, "true now", s.routeAt(o.checkpoint-1, p).Route))
	}
}

// branches sorts a sample of paths by the first hop that they left, and by whether another flow of theirs could still take
// the old route, in which case only a hash has moved them.
func (s *Scorer) branches(o *occurrence, paths []*roaring.Bitmap) string {
	sample, left, byHash := draw(rand.New(rand.NewPCG(s.net.Scenario.Seed, 10)), paths, 200), map[string]int{}, 0
	for _, p := range sample {
		old, now := s.net.Before(o.Occurrence, p.VP, int(p.Dest)), s.routeAt(o.checkpoint-1, p)
		hops := Change{Old: old.Route, New: now.Route}.left()
		if len(hops) == 0 {
			left["none"]++
			continue
		}
		left[hops[0].String()]++
		possible := s.net.CrossableAt(o.checkpoint-1, p.VP, int(p.Dest))
		if !slices.ContainsFunc(hops, func(hop route.Addr) bool { return !slices.Contains(possible, hop) }) {
			byHash++
		}
	}
	return fmt.Sprintf("of %d sampled, %d moved by hash alone; by the first hop left: %s", len(sample), byHash, ranked(left))
}

// statesOf counts paths by their state in the ledgers that were read at o's checkpoint.
func (o *occurrence) statesOf(vp int, paths *roaring.Bitmap) map[string]int {
	counts, rest := map[string]int{}, paths.Clone()
	for r, whole := range o.ledgers {
		for state, set := range whole.Paths[vp] {
			n := int(set.AndCardinality(paths))
			switch {
			case n == 0:
			case r.credit.to == o:
				counts[state.String()] += n
				rest.AndNot(set)
			case state.Reported():
				counts[fmt.Sprintf("%s by #%d, which is credited elsewhere", state, r.id)] += n
			}
		}
	}
	if !rest.IsEmpty() {
		counts["in no ledger"] = size(rest)
	}
	return counts
}

func (s *Scorer) explainRoutes(w io.Writer, o *occurrence) {
	right := o.readingAt(o.checkpoint).right.of(o)
	faults, shown := map[string]int{}, map[string]int{}
	var cases strings.Builder
	for _, i := range rand.New(rand.NewPCG(s.net.Scenario.Seed, 7)).Perm(len(o.sample)) {
		p := &o.sample[i]
		if right.ContainsInt(i) || !o.truth.at(o.checkpoint).owed[p.VP].Contains(p.Dest) {
			continue
		}
		fault, truth, served := s.routeFault(o, p)
		if faults[fault]++; served != nil && shown[fault] < examples {
			shown[fault]++
			fmt.Fprintf(&cases, "  %s [%s]\n", s.name(p.Path), fault)
			label := "served"
			if fault == noNewRoute {
				label = "its old"
			}
			fmt.Fprintln(&cases, pair("true", truth, label, served.Route))
		}
	}
	if len(faults) > 0 {
		fmt.Fprintf(w, "routes not right, of %d sampled: %s\n%s", len(o.sample), ranked(faults), cases.String())
	}
}

const noNewRoute = "no new route"

// routeFault says what was wrong with a sampled path's routes, and returns the true and the served one at fault.
func (s *Scorer) routeFault(o *occurrence, p *sampled) (string, route.Route, *Served) {
	for _, r := range o.rounds {
		served, ok := p.served[r]
		switch {
		case !ok:
		case served.Old == nil:
			return "no old route", p.old.Route, nil
		case !s.fitOld(o, p, served.Old).among:
			return "wrong old route", p.old.Route, served.Old
		case served.New == nil:
			return noNewRoute, p.new.Route, served.Old
		case s.fitNew(o, p, served.New, o.checkpoint-1).among:
			return "only among its equal-cost choices", p.new.Route, nil
		case served.New.Predicted:
			return "wrong prediction", p.new.Route, served.New
		default:
			return "wrong measured route", p.new.Route, served.New
		}
	}
	return "not reported", p.new.Route, nil
}

func (s *Scorer) explainFalse(w io.Writer) {
	untrue := slices.DeleteFunc(slices.Clone(s.shown), func(r *round) bool { return !r.credit.isFalse() })
	if len(untrue) > 0 {
		fmt.Fprintf(w, "\n=== %d false events\n", len(untrue))
	}
	random := rand.New(rand.NewPCG(s.net.Scenario.Seed, 8))
	for _, r := range pick(random, untrue, 2*examples) {
		fmt.Fprintln(w, s.describe(r, 0))
		unmoved := slices.Repeat([]*roaring.Bitmap{none}, len(s.vps))
		for _, vp := range r.vps {
			unmoved[vp] = roaring.AndNot(s.vps[vp].accounts[r].ever, s.noise[vp])
			for _, o := range s.occurrences {
				unmoved[vp].AndNot(o.Affected[vp])
			}
		}
		for _, p := range draw(random, unmoved, 2) {
			fmt.Fprintf(w, "  %s\n    %s\n", s.name(p), s.routeAt(s.polls[r.told[0].at], p))
		}
	}
}

func (s *Scorer) name(p Path) string {
	return fmt.Sprintf("%s -> %s", s.net.VPs[p.VP].Name, s.net.Dests[p.Dest])
}

// pair shows two routes, with the hops that are on only one of them in brackets.
func pair(aName string, a route.Route, bName string, b route.Route) string {
	line := func(name string, r, other route.Route) string {
		return fmt.Sprintf("    %-8s %s (%s)", name, brief(r.Hops, route.MaxHops, func(hop route.Addr) string {
			if hop.Answers() && !other.Crosses(hop) {
				return "[" + hop.String() + "]"
			}
			return hop.String()
		}), r.Stop)
	}
	return line(aName, a, b) + "\n" + line(bName, b, a)
}

// ranked lists the largest counts first.
func ranked(counts map[string]int) string {
	return brief(largestFirst(counts), 8, func(name string) string { return fmt.Sprintf("%s=%d", name, counts[name]) })
}

func largestFirst(counts map[string]int) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
}

// brief writes the first n items, and how many follow.
func brief[T any](items []T, n int, write func(T) string) string {
	var words []string
	for _, item := range items[:min(n, len(items))] {
		words = append(words, write(item))
	}
	if len(items) > n {
		words = append(words, fmt.Sprintf("and %d more", len(items)-n))
	}
	return strings.Join(words, " ")
}
