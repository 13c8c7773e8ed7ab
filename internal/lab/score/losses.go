package score

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// lossSample is the most errors of one sort that are labelled. Their counts stand for all.
const lossSample = 2000

// An error's loss is the first of these that holds. They come from the truth, the network's log and what clients were
// told, so they mean the same whatever planner is scored.
const (
	lostToOther     = "reported by an event that did not move it"
	lostNoEvent     = "no event"
	lostOverlapped  = "unlisted, and moved by another event too"
	lostUnlisted    = "at no site"
	lostNoReply     = "probed, with no usable reply"
	lostAsStaying   = "probed, and read as staying"
	lostUnwitnessed = "its vantage point has not met the event"
	lostUnderBar    = "listed, but not believed to have moved"
	takenFromOther  = "another event's path"
	reportedUnmoved = "unmoved"
)

// hindsight is what one vantage point had been told, and had sent, at some poll of an occurrence.
type hindsight struct {
	*Scorer
	o  *occurrence
	vp int
	at time.Duration
	// reports has all rounds', and own joins those credited to o.
	reports byRound
	own     *roaring.Bitmap
	// probes holds those since o began, of the missed paths that are labelled.
	probes map[uint32][]network.Seen
}

// worstPoll returns the one with most errors, from the checkpoint to the end. Any of those can cost the reach.
func (s *Scorer) worstPoll(o *occurrence) poll {
	errors := func(at poll) int { return max(o.counts[at].owed-o.counts[at].found, o.counts[at].wrong) }
	worst := max(s.pollsUntil(o.checkpoint)-1, 0)
	for at := worst; at < s.pollsUntil(o.end); at++ {
		if errors(at) > errors(worst) {
			worst = at
		}
	}
	return worst
}

// explainLosses says why paths were missing or wrong, and which one loss would have been enough to mend.
func (s *Scorer) explainLosses(w io.Writer, o *occurrence) {
	at := s.worstPoll(o)
	then, random := o.truth.at(s.polls[at]), rand.New(rand.NewPCG(s.net.Scenario.Seed, 12))
	var missed, wrong network.Paths
	var views []*hindsight
	for vp := range s.vps {
		v := &hindsight{Scorer: s, o: o, vp: vp, at: s.polls[at], reports: s.reportsAt(vp, at+1, func(*round) bool { return true }), probes: map[uint32][]network.Seen{}}
		v.own = v.reports.of(o)
		views = append(views, v)
		missed, wrong = append(missed, roaring.AndNot(then.owed[vp], v.own)), append(wrong, roaring.AndNot(v.own, roaring.Or(then.ever[vp], o.noise[vp])))
	}
	someMissed, someWrong := draw(random, missed, lossSample), draw(random, wrong, lossSample)
	for _, p := range someMissed {
		views[p.VP].probes[p.Dest] = nil
	}
	for _, v := range views {
		v.readProbes()
	}
	losses, mistakes, traits, lags := map[string]int{}, map[string]int{}, map[string]int{}, s.laggingFamily(then.owed, missed)
	for _, p := range someMissed {
		losses[views[p.VP].lossOf(p.Dest)]++
		for trait, has := range views[p.VP].traitsOf(p.Dest, lags) {
			if has {
				traits[trait]++
			}
		}
	}
	for _, p := range someWrong {
		mistakes[views[p.VP].mistakeOf(p.Dest)]++
	}
	if len(losses)+len(mistakes) == 0 {
		return
	}
	c := o.counts[at]
	fmt.Fprintf(w, "losses at their worst, at %v:\n", s.polls[at]-o.At)
	list := func(sort string, counts map[string]int, all, sampled int, mended func(n int) count) {
		for _, label := range largestFirst(counts) {
			n, verdict := counts[label]*all/sampled, ""
			if !c.reaches(99) && mended(n).reaches(99) {
				verdict = " (reached but for these)"
			}
			fmt.Fprintf(w, "  %8d %s: %s%s\n", n, sort, label, verdict)
		}
	}
	found := func(n int) count { return count{found: c.found + n, wrong: c.wrong, owed: c.owed} }
	list("missed", losses, missed.Count(), len(someMissed), found)
	list("wrong", mistakes, wrong.Count(), len(someWrong), func(n int) count { return count{found: c.found, wrong: c.wrong - n, owed: c.owed} })
	list("of the missed", traits, missed.Count(), len(someMissed), found)
}

func (v *hindsight) readProbes() {
	if len(v.probes) == 0 {
		return
	}
	for p := range v.log.Probes(v.vp) {
		if earlier, wanted := v.probes[uint32(p.Dest)]; wanted && v.o.At <= p.At && p.At <= v.at-traceSpan {
			v.probes[uint32(p.Dest)] = append(earlier, p)
		}
	}
}

func (v *hindsight) lossOf(dest uint32) string {
	for r, paths := range v.reports {
		if other := r.credit.to; paths.Contains(dest) && (other == nil || !v.movedBy(other, dest, v.at)) {
			return lostToOther
		}
	}
	opened := slices.ContainsFunc(v.o.rounds, func(r *round) bool { return v.polls[r.told[0].at] <= v.at })
	switch state := v.stateOf(dest); {
	case !opened:
		return lostNoEvent
	case state == ledger.None && v.overlapped(dest):
		return lostOverlapped
	case state == ledger.None:
		return lostUnlisted
	case state == ledger.NoAnswer:
		return lostNoReply
	case state == ledger.Unchanged || v.told(dest):
		return lostAsStaying
	case v.own.IsEmpty():
		return lostUnwitnessed
	}
	return lostUnderBar
}

func (v *hindsight) mistakeOf(dest uint32) string {
	if v.overlapped(dest) {
		return takenFromOther
	}
	return reportedUnmoved
}

// stateOf returns a path's state in the ledgers that were read at the checkpoint.
func (v *hindsight) stateOf(dest uint32) ledger.State {
	for _, r := range v.o.rounds {
		for state := range ledger.States {
			if whole := v.o.ledgers[r]; whole != nil && whole.Paths[v.vp].of(state).Contains(dest) {
				return state
			}
		}
	}
	return ledger.None
}

// movedBy reports whether an occurrence of another event has moved a path, and was not long over at a time.
func (v *hindsight) movedBy(other *occurrence, dest uint32, since time.Duration) bool {
	return other.Event.ID != v.o.Event.ID && other.At <= v.at && since-other.Event.Converge-grace <= other.Undo && other.truth.at(v.at).ever[v.vp].Contains(dest)
}

func (v *hindsight) overlapped(dest uint32) bool {
	return slices.ContainsFunc(v.occurrences, func(other *occurrence) bool { return v.movedBy(other, dest, v.o.At) })
}

func (v *hindsight) told(dest uint32) bool {
	return slices.ContainsFunc(v.probes[dest], func(p network.Seen) bool { return v.tells(v.o, v.vp, p) })
}

// traitsOf says what may have made a missed path hard to find, whatever its loss.
func (v *hindsight) traitsOf(dest uint32, lags func(dest uint32) bool) map[string]bool {
	old, now := v.net.Before(v.o.Occurrence, v.vp, int(dest)), v.net.After(v.o.Occurrence, v.vp, int(dest))
	zones := route.Diff(old.Route, now.Route)
	silent := func(hops []route.Addr) bool { return len(hops) > 0 && !hops[0].Answers() }
	return map[string]bool{
		"a probe had told old from new":         v.told(dest),
		"its vantage point reported nothing":    v.own.IsEmpty(),
		"the first changed hop is silent":       len(zones) == 0 && !old.Equal(now.Route) || len(zones) > 0 && (silent(zones[0].Old) || silent(zones[0].New)),
		"moved by hash":                         v.net.ByHash(v.o.Occurrence, v.vp, int(dest)),
		"a per-packet balancer is on the route": len(old.Others)+len(now.Others) > 0,
		"its address family lags":               lags(dest),
	}
}

// laggingFamily tells the destinations of an address family of which over half is missed, and under a tenth of the other.
func (s *Scorer) laggingFamily(owed, missed network.Paths) func(dest uint32) bool {
	v4 := roaring.New()
	for dest, addr := range s.net.Dests {
		if addr.IP().Is4() {
			v4.AddInt(dest)
		}
	}
	owed4, missed4 := 0, 0
	for vp := range owed {
		owed4, missed4 = owed4+int(owed[vp].AndCardinality(v4)), missed4+int(missed[vp].AndCardinality(v4))
	}
	lost := map[bool]float64{true: share(missed4, owed4), false: share(missed.Count()-missed4, owed.Count()-owed4)}
	both := owed4 > 0 && owed4 < owed.Count()
	return func(dest uint32) bool { return both && lost[v4.Contains(dest)] > 0.5 && lost[!v4.Contains(dest)] < 0.1 }
}
