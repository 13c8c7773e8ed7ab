package score

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/network"
)

// evidenceSlack is how long before an event's first sign a probe may have been sent and still count as evidence,
// for an event that no true one explains: the first sign is a trace, and the probes that led to it came earlier.
const evidenceSlack = 10 * time.Second

// count is the standing of one occurrence at one poll. Paths that are left out are in none of the numbers.
type count struct {
	// found and wrong are the reported paths that are affected and that are not.
	found, wrong int
	// verified are the found ones that are served as measured, and that a probe has shown to be changed.
	verified int
	// owed is how many there are to find.
	owed int
}

func (c *count) add(d count) {
	c.found, c.wrong, c.verified = c.found+d.found, c.wrong+d.wrong, c.verified+d.verified
}

// replay goes through each vantage point's record beside the network's log. It fills in the occurrences'
// counts and the scores that rest on the log, and returns how many probes had been sent by each poll.
func (s *Scorer) replay(result *Result, all *network.Log) []int {
	sent := make([]int, len(s.polls)+1)
	for _, o := range s.occurrences {
		o.counts, o.frozenCounts = make([]count, len(s.polls)), make([]count, len(s.polls))
	}
	var totals sync.Mutex
	cores.Each(len(s.vps), func(vp int) {
		log := slices.Collect(all.Probes(vp))
		unproven, busiest, dropped := s.unproven(vp, log), busiestSecond(log), 0
		wrongCurrent, falseUnchanged := s.wrongCurrent(vp, log), s.falseUnchanged(vp)
		falseChanged, lostWay := s.falseChanged(vp)
		for _, p := range log {
			if p.Outcome == network.Limited {
				dropped++
			}
		}
		marks := make([]mark, len(s.net.Dests))
		changes, frozen := make([][]count, len(s.occurrences)), make([][]count, len(s.occurrences))
		for i, o := range s.occurrences {
			changes[i] = s.countChanges(o, o.truth, vp, func(r *round) bool { return r.credit.to == o }, log, marks)
			frozen[i] = s.countChanges(o, o.truth.frozen(), vp, func(r *round) bool { return r.credit.frozen == o }, nil, marks)
		}

		totals.Lock()
		defer totals.Unlock()
		result.Probes += len(log)
		result.ICMPDropped += dropped
		result.FalseVerified += unproven
		result.WrongCurrent += wrongCurrent
		result.FalseChanged += falseChanged
		result.ChangedByLostWay += lostWay
		result.FalseUnchanged += falseUnchanged
		result.MaxProbesPerSecond = max(result.MaxProbesPerSecond, busiest)
		for at, t := range s.polls {
			sent[at] += sentBy(log, t)
		}
		for i, o := range s.occurrences {
			for at, change := range changes[i] {
				o.counts[at].add(change)
			}
			for at, change := range frozen[i] {
				o.frozenCounts[at].add(change)
			}
		}
	})
	for _, o := range s.occurrences {
		s.accumulate(o.counts, o.truth)
		s.accumulate(o.frozenCounts, o.truth.frozen())
	}
	result.MaxProbesPerRouter = all.MaxProbesPerRouter
	return sent
}

// accumulate turns the change at each poll into the count. While other events hide all of an occurrence's paths, what
// had been found of them stands: having nothing to find neither wins nor loses a score.
func (s *Scorer) accumulate(counts []count, t truth) {
	var sum count
	for at := range counts {
		sum.add(counts[at])
		sum.owed = t.at(s.polls[at]).total
		if counts[at] = sum; sum.owed == 0 && at > 0 {
			counts[at] = counts[at-1]
			counts[at].wrong = sum.wrong
		}
	}
}

// sentBy returns how many probes of log were sent at or before t.
func sentBy(log []network.Seen, t time.Duration) int {
	return sort.Search(len(log), func(i int) bool { return log[i].At > t })
}

// busiestSecond returns the most probes in any sliding second.
func busiestSecond(log []network.Seen) int {
	most, first := 0, 0
	for last, p := range log {
		for p.At-log[first].At >= time.Second {
			first++
		}
		most = max(most, last-first+1)
	}
	return most
}

// never is the time of the last probe on a path that has had none.
const never time.Duration = math.MinInt64

// unproven counts the paths that were served as measured before a probe on them had been answered
// that could bear on the event. Silence proves nothing.
func (s *Scorer) unproven(vp int, log []network.Seen) int {
	v, unproven := &s.vps[vp], roaring.New()
	probed := slices.Repeat([]time.Duration{never}, len(s.net.Dests))
	for _, st := range v.steps {
		for ; len(log) > 0 && log[0].At <= s.polls[st.at]; log = log[1:] {
			if log[0].Outcome == network.Answered {
				probed[log[0].Dest] = log[0].At
			}
		}
		since := st.round.told[0].Began.Sub(s.cfg.Start) - evidenceSlack
		if o := st.round.credit.to; o != nil {
			since = o.At
		}
		for dest := range roaring.Values(st.measured) {
			// A stale import or a background change may have been measured long before an event took it in.
			earlier := probed[dest] < since && probed[dest] != never && s.noise[vp].Contains(dest) && !st.unchanged.on.Contains(dest)
			if probed[dest] >= since || earlier {
				continue
			}
			unproven.Add(dest)
			v.breach(falseVerified, func() string {
				last := "never, or only in vain"
				if probed[dest] != never {
					last = "last at " + probed[dest].String()
				}
				return fmt.Sprintf("#%d served %s as measured at %v; that needs a probe since %v, and it was probed %s",
					st.round.id, s.name(Path{vp, dest}), s.polls[st.at], since, last)
			})
		}
	}
	return size(unproven)
}

// mark is the standing of one path in one occurrence.
type mark struct {
	// reported and changed count the rounds that say so.
	reported, changed int32
	// A path that is not owed is wrong to report, unless it is excused.
	owed, excused bool
	// told says that a probe has told the new route from the old.
	told bool
}

func (m *mark) count() (c count) {
	switch {
	case m.reported == 0 || m.excused && !m.owed:
	case !m.owed:
		c.wrong = 1
	case m.changed > 0 && m.told:
		c.found, c.verified = 1, 1
	default:
		c.found = 1
	}
	return c
}

// countChanges returns by how much one vantage point changed o's count at each poll, or nil if it never did.
// marks is scratch space with an entry for each destination.
func (s *Scorer) countChanges(o *occurrence, t truth, vp int, credited func(*round) bool, log []network.Seen, marks []mark) []count {
	var steps []step
	for _, st := range s.vps[vp].steps {
		if credited(st.round) {
			steps = append(steps, st)
		}
	}
	if len(steps) == 0 {
		return nil
	}
	clear(marks)
	for dest := range roaring.Values(o.noise[vp]) {
		marks[dest].excused = true
	}

	changes := make([]count, len(s.polls))
	update := func(at poll, dest uint32, change func(*mark)) {
		m := &marks[dest]
		was := m.count()
		change(m)
		now := m.count()
		changes[at].add(count{found: now.found - was.found, wrong: now.wrong - was.wrong, verified: now.verified - was.verified})
	}
	shift := func(at poll, d delta, reported, changed int32) {
		for dest := range roaring.Values(d.on) {
			update(at, dest, func(m *mark) { m.reported, m.changed = m.reported+reported, m.changed+changed })
		}
		for dest := range roaring.Values(d.off) {
			update(at, dest, func(m *mark) { m.reported, m.changed = m.reported-reported, m.changed-changed })
		}
	}
	ever := none
	log = log[sentBy(log, o.At-1):sentBy(log, o.end)]
	for at := s.pollsUntil(o.At - 1); int(at) < len(s.polls) && len(log)+len(steps)+len(t) > 0; at++ {
		for ; len(t) > 0 && t[0].from <= s.polls[at]; t = t[1:] {
			ever = t[0].ever[vp]
			for dest := range roaring.Values(ever) {
				update(at, dest, func(m *mark) { m.owed, m.excused = t[0].owed[vp].Contains(dest), true })
			}
		}
		for ; len(log) > 0 && log[0].At <= s.polls[at]; log = log[1:] {
			if dest := log[0].Dest; !marks[dest].told && ever.ContainsInt(dest) && s.tells(o, vp, log[0]) {
				update(at, uint32(dest), func(m *mark) { m.told = true })
			}
		}
		for ; len(steps) > 0 && steps[0].at == at; steps = steps[1:] {
			shift(at, steps[0].reported, 1, 0)
			shift(at, steps[0].changed, 0, 1)
		}
	}
	return changes
}

// tells reports whether a probe had another outcome than it would have had on the path's old route.
func (s *Scorer) tells(o *occurrence, vp int, p network.Seen) bool {
	if !shows(p) {
		return false
	}
	old, _ := s.moveOf(o, Path{vp, uint32(p.Dest)})
	return !old.Admits(p.TTL, s.net.RouteAt(p.At, vp, p.Dest).Expect(p.TTL))
}

// shows reports whether a probe's outcome is down to the route. That of a lost or rate-limited one is not.
func shows(p network.Seen) bool {
	return p.Outcome == network.Answered || p.Outcome == network.Unanswered
}

// reportsAt returns the paths of a vantage point that each of some rounds reported after so many polls.
func (s *Scorer) reportsAt(vp int, polls poll, by func(*round) bool) byRound {
	each := byRound{}
	for _, st := range s.vps[vp].steps {
		if st.at < polls && !st.reported.empty() && by(st.round) {
			if each[st.round] == nil {
				each[st.round] = roaring.New()
			}
			each[st.round].Or(st.reported.on)
			each[st.round].AndNot(st.reported.off)
		}
	}
	return each
}
