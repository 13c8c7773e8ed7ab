package digest

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// A path is cut off from evidence that it stops short until evidence that it does not. journal/harm-in-time.md has the reasons.

// lot is what a round is doing to a path at some time.
type lot uint8

const (
	unknown lot = iota
	rerouted
	dark
	home
	// lastDark is dark when last seen, by a vantage point that has since ceased to watch.
	lastDark
	lots
)

func (l lot) unseen() lot {
	if l == dark {
		return lastDark
	}
	return unknown
}

// turn is a path's lot from a time on, or as it was seen then.
type turn struct {
	at  route.Time
	lot lot
}

// Stretch is some time. To is zero while it goes on.
type Stretch struct{ From, To route.Time }

// Name names a path.
type Name struct {
	VP   route.VP
	Dest route.Addr
}

// Round is what is known of a sample's round beyond its paths' old and new routes.
type Round struct {
	// Now is set unless Closed is.
	Began, Closed, Now route.Time
	Trails             []route.Trail
	// Holds are the times in which later rounds of other events have each path.
	Holds map[Name][]Hold
	// Others are further paths of the round, which help to tell what became of those that were seldom traced.
	Others Sample
	Stages []Stage
}

// leastOutage is how long a path must have been cut off for that to be told once it has a detour. Routers take some seconds to converge.
const leastOutage = 10 * time.Second

// retraceAfter spaces one path's traces. Where paths waver, each batch of traces shows a new wave, which would ask for the next without end.
const retraceAfter = 35 * time.Second

// Paths returns the sample's destinations by vantage point.
func (s Sample) Paths() map[route.VP][]route.Addr {
	paths := map[route.VP][]route.Addr{}
	for _, m := range s {
		paths[m.vp] = append(paths[m.vp], m.dest)
	}
	return paths
}

// Follow works out each path's course in time. The sample then tells how things are now or, if the round is closed, its worst.
func (s Sample) Follow(r Round) {
	byName := map[Name]*move{}
	var all []*move
	for n, some := range []Sample{s, r.Others} {
		for i := range some {
			if name := (Name{some[i].vp, some[i].dest}); byName[name] == nil {
				byName[name], all, some[i].other = &some[i], append(all, &some[i]), n > 0
			}
		}
	}
	reroute := mostGetThrough(all)
	for _, t := range r.Trails {
		if m := byName[Name{t.VP, t.Dest}]; m != nil {
			m.inherit(t)
			m.findEarlierBreak(t, reroute)
			m.witness(t)
			m.untracked, m.unprobed = untracked(t), unprobed(t, r.Now)
		}
	}
	for _, m := range all {
		m.witnessRound(r.Began)
		m.holds = r.Holds[Name{m.vp, m.dest}]
	}
	// Paths that were picked for being cut off must not speak for the rest.
	even := len(s.Even())
	tides, stages := tidesOf(slices.DeleteFunc(slices.Clone(all), func(m *move) bool { return m.added })), r.stagesOf(s[:even])
	for i := range s {
		if i == even {
			tides = tidesOf(all)
		}
		m := &s[i]
		m.holds = r.Holds[Name{m.vp, m.dest}]
		m.course = tides.of(m).carry(m, r.Began)
		m.postdate(stages)
		m.yield(r.Now)
		m.sumUp(r.Closed)
		m.overtaken, m.closed = !m.removed() && tides.of(m).overtakes(m), r.Closed
		retraced := *m
		retraced.traced = r.Now
		m.wantsTrace = m.overtaken && !tides.of(m).overtakes(&retraced) && r.Now.Sub(m.traced) >= retraceAfter
		m.leaveOffUntracked()
	}
	if r.Closed != 0 {
		s.AtWorst()
	}
}

// lot is what the round's new route for the path says.
func (m move) lot() lot {
	switch {
	case m.broken():
		return dark
	case !m.known || m.fades():
		return unknown
	}
	return rerouted
}

// inherit judges a path that the round found cut off by the whole route that it had before.
func (m *move) inherit(t route.Trail) {
	if m.usual.Stop.Broken() && len(t.Usual.Hops) > 0 && route.ReachOf(t.Usual, m.usual) == route.Short {
		m.usual, m.inherited = t.Usual, true
	}
}

// witness takes in the path's traces during the round.
func (m *move) witness(t route.Trail) {
	for _, stay := range t.Stays {
		now := rerouted
		m.traced = slices.Max(stay.Times)
		switch reach := route.ReachOf(m.usual, stay.Route); {
		case reach == route.Untold || len(m.usual.Hops) == 0 || m.asBefore(stay.Route):
			continue
		case reach == route.Short && m.inTunnel(): // the IGP has a way round, so this is another fault, with an event of its own
			continue
		case reach == route.Short:
			now, m.lostHop = dark, cmp.Or(m.lostHop, firstLost(m.usual, stay.Route))
			m.cut, m.firstCut = &stay.Route, cmp.Or(m.firstCut, &stay.Route)
			m.astray = stay.Route.Last().Answers() && !m.usual.Crosses(stay.Route.Last())
		case m.cut == nil && m.mayMissRefusal(stay.Route):
			continue
		case m.inTunnel():
		case len(route.Diff(m.usual, stay.Route)) == 0, m.leftBothDetours(t, stay.Route):
			now = home
		}
		for _, at := range stay.Times {
			m.seen = append(m.seen, turn{at, now})
		}
	}
}

// inTunnel reports whether the round has the path moved with no change of its hops. No trace can then show it to be home.
func (m *move) inTunnel() bool {
	return m.known && m.new.At == 0 && m.new.Route.Equal(m.old.Route)
}

// leftBothDetours reports whether the round found a path on an earlier detour, and a route is the one from before that.
func (m *move) leftBothDetours(t route.Trail, r route.Route) bool {
	return len(t.Settled.Hops) > 0 && !t.Settled.Stop.Broken() && len(route.Diff(t.Settled, r)) == 0 && m.known && len(route.Diff(m.new.Route, r)) > 0
}

// mayMissRefusal reports whether a route is the usual one, and lacks only the refusal that the round has put beyond its gap.
// Routers ration those, so it does not show that the path gets through.
func (m *move) mayMissRefusal(r route.Route) bool {
	return m.new.Route.Stop == route.Unreachable && route.BreaksBeyondGap(m.usual, m.new.Route) && route.BreaksBeyondGap(r, m.new.Route)
}

// witnessRound adds the evidence that the round itself holds.
func (m *move) witnessRound(began route.Time) {
	if m.broken() {
		m.lostHop = cmp.Or(m.lostHop, firstLost(m.usual, m.new.Route))
	}
	switch {
	case m.lot() == unknown || len(m.seen) > 0:
	case m.basis == traced:
		m.seen = []turn{{max(m.new.At, began), m.lot()}}
	case m.basis == checked:
		m.seen = []turn{{max(m.proved, began), m.lot()}}
	}
	if len(m.seen) > 0 && !slices.ContainsFunc(m.seen, func(t turn) bool { return t.lot != home }) {
		m.seen = slices.Insert(m.seen, 0, turn{began, unknown}) // it had moved, but was first traced when it was back
	}
}

// firstLost returns the first router of the usual route that a short one lacks or, if it lacks only the destination, its last.
func firstLost(usual, short route.Route) route.Addr {
	kept := 0
	for i, hop := range usual.Hops {
		if hop.Answers() && short.Crosses(hop) {
			kept = i + 1
		}
	}
	routers := usual.Hops
	if usual.Stop == route.Reached && len(routers) > kept {
		routers = routers[:len(routers)-1]
	}
	if i := slices.IndexFunc(routers[kept:], route.Addr.Answers); i >= 0 {
		return routers[kept+i]
	}
	return short.Last()
}

func (m move) lastSeen() turn {
	if len(m.seen) == 0 {
		return turn{}
	}
	return m.seen[len(m.seen)-1]
}

// yield leaves an outage to the later round in which it began, whichever of the two was given its traces, for as long as that lasts.
// Such a round takes some seconds to be shown, so a further outage does not count at once.
func (m *move) yield(now route.Time) {
	for i := 1; i < len(m.course); i++ {
		t, was := m.course[i], m.course[i-1].lot
		if t.lot != dark {
			continue
		}
		if now != 0 && now.Sub(t.at) < leastOutage && was != unknown {
			m.course[i].lot = was
		} else if m.heldAround(t.at) {
			m.course[i].lot = was
			free, ends := m.freeFrom(t.at.Add(traceLag)), never
			if i+1 < len(m.course) {
				ends = m.course[i+1].at
			}
			// The paths of a round that is undone are traced, so some of them would show an outage that goes on.
			if slices.ContainsFunc(m.seen, func(s turn) bool { return s.lot == dark && s.at > free && s.at < ends }) {
				m.course[i] = turn{free, dark}
			}
		}
	}
}

// freeFrom returns the first time from at on when no later round has the path.
func (m *move) freeFrom(at route.Time) route.Time {
	for _, h := range slices.SortedFunc(slices.Values(m.holds), func(a, b Hold) int { return cmp.Compare(a.From, b.From) }) {
		if h.From <= at {
			at = max(at, cmp.Or(h.To, never))
		}
	}
	return at
}

func (m *move) heldAt(at route.Time) bool {
	return slices.ContainsFunc(m.holds, func(h Hold) bool { return h.covers(at) })
}

// heldAround allows for a trace that was under way as the later round began.
func (m *move) heldAround(at route.Time) bool { return m.heldAt(at) || m.heldAt(at.Add(traceLag)) }

func (s Stretch) covers(at route.Time) bool { return s.From <= at && (s.To == 0 || at < s.To) }

// sumUp has the path count by the end of its course, and notes whether it had an outage.
func (m *move) sumUp(closed route.Time) {
	var darkFor time.Duration
	var healedAt route.Time
	last, hadDetour := unknown, false
	for i, t := range m.course {
		if i > 0 && m.course[i-1].lot == dark {
			darkFor, healedAt = darkFor+t.at.Sub(m.course[i-1].at), t.at
		}
		if t.lot != home {
			last, hadDetour = t.lot, hadDetour || t.lot == rerouted
		}
	}
	now := m.course[len(m.course)-1].lot
	m.outage = now == dark || last == dark && !hadDetour || darkFor >= leastOutage
	m.healed = m.outage && now != dark && (closed == 0 || last != dark || closed.Sub(healedAt) > 3*leastOutage)
	switch {
	case now == home:
		m.since = through
	case now == rerouted:
		m.since = detoured
	case now == dark && !m.onlyPredicted():
		m.since = cutOff
	}
}

// onlyPredicted reports whether nothing but the round's prediction has the path cut off.
func (m move) onlyPredicted() bool {
	return m.basis == guessed && m.broken() &&
		!slices.ContainsFunc(m.seen, func(t turn) bool { return t.lot == dark }) && !slices.ContainsFunc(m.course, func(t turn) bool { return t.lot == rerouted })
}

// AtWorst has each path count by the worst that the round has done to it.
func (s Sample) AtWorst() {
	for i := range s {
		switch m := &s[i]; {
		case m.outage && m.onlyPredicted():
			m.since = 0
		case m.outage:
			m.since = cutOff
		case m.since == through && m.lot() != unknown:
			m.since = detoured
		}
	}
}

// Phase is a round's harm from a time on.
type Phase struct {
	From                    route.Time
	Rerouted, Dark, Unknown uint32
	// LastDark are unknown too: they were dark when their vantage point ceased to watch.
	LastDark uint32
}

// Phases returns the harm to so many paths over time, to the second. That of a path is not known while its vantage point is not watching.
func (s Sample) Phases(paths uint32, unwatched map[route.VP][]Stretch) []Phase {
	if len(s) == 0 {
		return []Phase{{Unknown: paths}}
	}
	type change struct {
		turn
		by float64
	}
	var changes []change
	trust, share := s.trust(), s.shares(paths)
	for i, m := range s {
		times := make([]route.Time, 0, len(m.course)+2*len(m.holds))
		for _, t := range m.course {
			times = append(times, t.at)
		}
		lapses := slices.DeleteFunc(slices.Concat(unwatched[m.vp], m.unprobed), func(l Stretch) bool {
			return len(times) == 0 || l.To != 0 && l.To <= times[0] || m.closed != 0 && l.From >= m.closed
		})
		for _, h := range m.holds {
			times = append(times, h.From, max(h.From, h.To))
		}
		for _, l := range lapses {
			times = append(times, l.From, max(l.From, l.To))
		}
		slices.Sort(times)
		add := func(t turn, by float64) {
			if t.lot == dark && m.onlyPredicted() {
				changes, by = append(changes, change{turn{t.at, unknown}, by * (1 - trust)}), by*trust
			}
			changes = append(changes, change{t, by})
		}
		was, next := home, 0
		for _, at := range times {
			for next < len(m.course) && m.course[next].at <= at {
				next++
			}
			now := home
			if next > 0 && (!m.heldAt(at) || m.course[next-1].lot == dark && m.keepsOutage(at)) {
				now = m.course[next-1].lot
			}
			if now != home && slices.ContainsFunc(lapses, func(l Stretch) bool { return l.covers(at) }) {
				now = now.unseen()
			}
			add(turn{at, was}, -share(&s[i]))
			add(turn{at, now}, share(&s[i]))
			was = now
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	var phases []Phase
	var n [lots]float64
	for _, c := range changes {
		if len(phases) == 0 || c.at.Sub(phases[len(phases)-1].From) >= time.Second {
			phases = append(phases, Phase{From: c.at})
		}
		n[c.lot] += c.by
		p := &phases[len(phases)-1]
		p.Rerouted, p.Dark, p.Unknown, p.LastDark = whole(n[rerouted]), whole(n[dark]), whole(n[unknown]), whole(n[lastDark])
	}
	return phases
}

// OfLabels splits the sample by its destinations' labels.
func (s Sample) OfLabels(dir Directory) map[string]Sample { return s.groups(dir.labelsOf) }

// Traced reports whether each of so many paths is in the sample, and was seen by a probe of its own.
func (s Sample) Traced(paths uint32) bool {
	return len(s) >= int(paths) && !slices.ContainsFunc(s, func(m move) bool { return len(m.seen) == 0 || m.seen[0].lot != m.course[0].lot })
}
