package score

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// maxSuspects is how many addresses an event may name and still count as located.
const maxSuspects = 5

// scoreOccurrences fills in the events' scores and those drawn from them. sent counts the probes by each poll.
func (s *Scorer) scoreOccurrences(result *Result, sent []int) {
	result.Events, result.FalseComplete = []EventScore{}, new(0)
	var reaches []float64
	reached, asked, definite := 0, 0, 0
	for _, o := range s.occurrences {
		e := s.scoreOf(o, sent)
		result.Events = append(result.Events, e)
		reach := math.Inf(1)
		if e.Reach != nil {
			reach = *e.Reach
		}
		reaches = append(reaches, reach)
		if reach <= Checkpoint.Seconds() {
			reached++
		}
		for _, answer := range []*bool{&e.Placed, e.RepairSeen} {
			if answer != nil {
				asked++
			}
			if answer != nil && *answer {
				definite++
			}
		}
		if e.Misplaced || e.WrongBorder {
			result.WrongPlaces++
		}
		if e.FalselyComplete() {
			*result.FalseComplete++
		}
		if worst := result.CompletenessError; e.CompletenessError120 != nil && (worst == nil || *e.CompletenessError120 > *worst) {
			result.CompletenessError = e.CompletenessError120
		}
	}
	if n := len(reaches); n > 0 {
		result.ReachedShare, result.DefiniteShare = new(share(reached, n)), new(share(definite, asked))
		slices.Sort(reaches)
		if median := (reaches[(n-1)/2] + reaches[n/2]) / 2; !math.IsInf(median, 1) {
			result.ReachMedian = &median
		}
	}
}

func (s *Scorer) scoreOf(o *occurrence, sent []int) EventScore {
	e := EventScore{
		ID: o.Event.ID, Repeat: o.Repeat, Kind: string(o.Event.Kind), Size: o.Event.Size, At: o.At.Seconds(),
		Affected: size(o.Affected...), Scored: o.truth[0].total, RoutesSample: len(o.sample),
	}
	if o.Undo < s.net.Scenario.Duration {
		e.UndoAt = new(o.Undo.Seconds())
	}
	held := make([]int, len(o.Affected))
	for vp, paths := range o.Affected {
		held[vp] = size(paths)
	}
	e.BusiestVantagePoint, e.Floor = slices.Max(held), floor(held, s.net.Scenario.Budget)

	first, last := s.pollsUntil(o.At-1), s.pollsUntil(o.end)
	while := func(counts []count, holds func(count) bool) *float64 {
		return spanStart(s.polls[first:last], o.At, func(i int) bool { return holds(counts[int(first)+i]) })
	}
	reach := func(counts []count, percent int) *float64 {
		return while(counts, func(c count) bool { return c.reaches(percent) })
	}
	e.Detect = while(o.counts, func(c count) bool { return c.found > 0 })
	e.Reach, e.Reach95, e.ReachFrozen = reach(o.counts, 99), reach(o.counts, 95), reach(o.frozenCounts, 99)
	e.Verified = while(o.counts, func(c count) bool { return atLeast(99, c.verified, c.owed) })
	if slices.ContainsFunc(o.counts, func(c count) bool { return atLeast(99, c.found, c.owed) }) {
		undone, end := s.pollsUntil(o.Undo), s.pollsUntil(s.net.Scenario.Duration)
		e.Undo = spanStart(s.polls[min(undone, end):end], o.Undo, func(i int) bool {
			c := o.counts[int(undone)+i]
			return atLeast(99, c.owed-c.found, c.owed)
		})
	}
	e.Largest120, e.Hashed, e.VerifyBound120 = s.largestShare(o), s.hashedShare(o), s.verifyBound(o)
	e.Found120, e.Swallowed120 = s.foundAndSwallowed(o)
	s.scoreRoutes(o, &e)
	s.scoreCheckpoint(o, &e)
	s.scoreGrouping(o, &e)

	until := o.end
	if e.Routes != nil {
		until = o.At + time.Duration(math.Round(*e.Routes*1000))*time.Millisecond
	}
	sentUntil := func(t time.Duration) int { return sent[max(s.pollsUntil(t)-1, 0)] }
	e.ProbesPerPath = share(sentUntil(until)-sentUntil(o.At), e.Affected)
	return e
}

// spanStart returns the seconds from origin to the first of the times from which a condition holds to the last of them.
func spanStart(times []time.Duration, origin time.Duration, holds func(i int) bool) *float64 {
	start := len(times)
	for start > 0 && holds(start-1) {
		start--
	}
	if start == len(times) {
		return nil
	}
	return new((times[start] - origin).Round(time.Millisecond).Seconds())
}

// atLeast reports whether part is that many percent of a whole that is not nothing.
func atLeast(percent, part, whole int) bool { return whole > 0 && part*100 >= whole*percent }

// reaches reports whether recall and precision are both that many percent.
func (c count) reaches(percent int) bool {
	return atLeast(percent, c.found, c.owed) && atLeast(percent, c.found, c.found+c.wrong)
}

func share(part, whole int) float64 { return float64(part) / float64(max(whole, 1)) }

// floor returns the least time in which vantage points that hold so many paths can probe 99% of them once.
func floor(held []int, budget int) float64 {
	held = slices.Sorted(slices.Values(held))
	left := 0.0
	for _, n := range held {
		left += 0.99 * float64(n)
	}
	for i, n := range held {
		if level := left / float64(len(held)-i); level <= float64(n) {
			return level / float64(budget)
		}
		left -= float64(n)
	}
	return 0
}

// readingAt returns the latest reading at or before t, or an empty one.
func (o *occurrence) readingAt(t time.Duration) (latest reading) {
	for _, r := range o.readings {
		if r.at <= t {
			latest = r
		}
	}
	return latest
}

func (s *Scorer) scoreRoutes(o *occurrence, e *EventScore) {
	var times []time.Duration
	for _, r := range o.readings {
		if r.at <= o.end {
			times = append(times, r.at)
		}
	}
	e.Routes = spanStart(times, o.At, func(i int) bool { return atLeast(99, size(o.readings[i].right.of(o)), o.readings[i].of) })
	read := o.readingAt(o.checkpoint)
	e.Routes120, e.RouteSets120 = share(size(read.right.of(o)), read.of), share(size(read.among.of(o)), read.of)
}

// countAt returns o's count as of the latest poll at or before t.
func (s *Scorer) countAt(o *occurrence, t time.Duration) count {
	if polls := s.pollsUntil(t); polls > 0 {
		return o.counts[polls-1]
	}
	return count{}
}

func (s *Scorer) scoreCheckpoint(o *occurrence, e *EventScore) {
	c := s.countAt(o, o.checkpoint)
	e.Recall120, e.Verified120, e.Missing120 = share(c.found, c.owed), share(c.verified, c.owed), c.owed-c.found
	if c.found+c.wrong > 0 {
		e.Precision120 = new(share(c.found, c.found+c.wrong))
	}
	byState, all, missing := map[ledger.State]int{}, 0, 0
	vouched, largest, ofLargest := 0.0, 0, 0.0
	for _, r := range o.rounds {
		whole := o.ledgers[r]
		if whole == nil {
			continue
		}
		missing += whole.Missing
		reported := 0
		for _, states := range whole.Paths {
			for state, paths := range states {
				byState[state] += size(paths)
				all += size(paths)
			}
			reported += size(states.reported())
		}
		if vouched += whole.Claimed * float64(reported); reported > largest {
			largest, ofLargest = reported, whole.Claimed
		}
	}
	e.Deferred120 = map[string]float64{}
	for state, n := range byState {
		if n > 0 && state.Deferred() {
			e.Deferred120[state.String()] = share(n, all)
		}
	}
	if reported := byState[ledger.Changed] + byState[ledger.InferredChanged]; reported > 0 {
		// Where pieces claim differently, the product gets whichever reading is worse for it.
		mean := vouched / float64(reported)
		if e.MissingEstimate120, e.Claimed120 = &missing, max(mean, ofLargest); !e.FalselyComplete() {
			e.Claimed120 = min(mean, ofLargest)
		}
		e.CompletenessError120 = new(math.Abs(share(reported, reported+missing) - e.Recall120))
	}
}

// largestShare returns how many of the paths found at the checkpoint lie in the event that has most of them.
func (s *Scorer) largestShare(o *occurrence) *float64 {
	held, found, largest := map[*round]int{}, 0, 0
	for vp, owed := range o.truth.at(o.checkpoint).owed {
		each := s.reportsAt(vp, s.pollsUntil(o.checkpoint), func(r *round) bool { return r.credit.to == o })
		found += int(each.any().AndCardinality(owed))
		for r, paths := range each {
			held[r] += int(paths.AndCardinality(owed))
			largest = max(largest, held[r])
		}
	}
	if found == 0 {
		return nil
	}
	return new(share(largest, found))
}

func (s *Scorer) hashedShare(o *occurrence) float64 {
	sample, hashed := draw(rand.New(rand.NewPCG(s.net.Scenario.Seed, 13)), o.truth[0].owed, RoutesSample), 0
	for _, p := range sample {
		if s.net.ByHash(o.Occurrence, p.VP, int(p.Dest)) {
			hashed++
		}
	}
	return share(hashed, len(sample))
}

func (s *Scorer) scoreGrouping(o *occurrence, e *EventScore) {
	var largest *round
	events, merged := map[event.ID]bool{}, 0
	// What a round passed on, in a merge too, is no longer its own.
	held := func(r *round) int { return r.credit.paths - r.credit.handed }
	for _, r := range o.rounds {
		events[r.id] = true
		if r.last().Status == event.Merged {
			merged++
		}
		if largest == nil || held(r) > held(largest) {
			largest = r
		}
	}
	if len(o.Ends) > 0 {
		e.BothEnds = new(false)
	}
	if o.Undo+closingTime/2 <= s.net.Scenario.Duration {
		e.RepairSeen = new(largest != nil && s.sawRepair(o, largest))
	}
	if largest == nil {
		return
	}
	told := largest.asOf(s.pollsUntil(o.end) - 1)
	suspects := told.Suspects
	e.Duplicates, e.Merged = len(events)-1, merged
	e.Located = len(suspects) <= maxSuspects && slices.ContainsFunc(suspects, func(a route.Addr) bool { return slices.Contains(o.Cause, a) })
	if e.BothEnds != nil {
		*e.BothEnds = e.Located && namesBoth(o.Ends, slices.Concat(suspects, told.Cause.Ends[:min(len(told.Cause.Ends), 2)]))
	}
	s.scorePlace(o, e)
}

// sawRepair reports whether a round was closed as repaired, after the repair and with no reservation.
func (s *Scorer) sawRepair(o *occurrence, r *round) bool {
	end, over := r.end()
	return over && end.Status == event.Undone && !end.RepairUnseen && s.polls[end.at] >= o.Undo
}

// namesBoth reports whether two of the addresses name one end of a link each.
func namesBoth(ends [][]route.Addr, named []route.Addr) bool {
	return slices.ContainsFunc(named, func(a route.Addr) bool {
		return slices.Contains(ends[0], a) && slices.ContainsFunc(named, func(b route.Addr) bool { return b != a && slices.Contains(ends[1], b) })
	})
}
