package chart

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// A path of deepest hops, or that has had mostProbes, is left to a full trace.
	deepest, mostProbes = 40, 80
	// gapLimit silent hops in a row end a route.
	gapLimit = 5
)

// Walk is the discovery of one path.
type Walk struct {
	name route.VP
	vp   key
	dest *dest
	dice key
	// seen and misses are by TTL. top is the highest that has been seen, and last the highest at which a router answered.
	seen      [deepest + gapLimit + 1]hopID
	misses    [deepest + gapLimit + 1]uint8
	top, last int
	probes    int
	looped    bool
	// drawn holds the TTLs that were asked with no sign of what they would show, so that they are fair trials of the odds.
	drawn  probe.TTLSet
	trials []trial
}

// trial is a probe that put a guess at the ASes to the test.
type trial struct {
	tally     *tally
	guess     key
	surprised bool
}

// Begin starts on a path whose destination lies in a known AS. dice is a random number.
func (c *Chart) Begin(vp route.VP, dest route.Addr, dice uint64) *Walk {
	return &Walk{name: vp, vp: keyOfVP(vp), dest: c.dest(dest), dice: key(dice)}
}

// gapped reports whether the route is known to end in silence.
func (w *Walk) gapped() bool {
	for ttl := w.last + 1; ttl <= max(w.last+gapLimit, w.top); ttl++ {
		if w.seen[ttl] != silent {
			return false
		}
	}
	return true
}

// at returns what the replies alone put at a TTL.
func (w *Walk) at(ttl int) hopID {
	if ttl == w.last+1 && w.gapped() {
		return arrival
	}
	return w.seen[ttl]
}

// allows reports whether the replies leave room for a hop at a TTL.
func (w *Walk) allows(ttl int, id hopID) bool {
	if at := w.at(ttl); id != arrival || at == arrival {
		return at == unknown || at == id
	}
	for _, seen := range w.seen[ttl : max(w.top, ttl)+1] {
		if seen >= firstHop || seen != unknown && (seen == arrival) != w.dest.answers {
			return false
		}
	}
	return true
}

// Hear takes in who answered a Question, or route.Silent. wary says that a likely router has been short of replies.
// It returns how many earlier probes of that TTL went unanswered.
func (c *Chart) Hear(w *Walk, q *Question, from route.Addr, wary bool) (missed int) {
	const waryTries = 4
	id := c.id(w.vp, w.dest, from)
	w.probes, missed, c.laidFor = w.probes+1, int(w.misses[q.TTL]), nil
	if id == silent {
		if w.misses[q.TTL]++; missed+1 < q.tries+waryTries*one(wary) {
			return missed
		}
	}
	if id >= firstHop {
		for ttl, seen := range w.seen {
			w.looped = w.looped || seen == id && max(ttl-q.TTL, q.TTL-ttl) > 1
		}
		w.last = max(w.last, q.TTL)
	}
	if w.seen[q.TTL], w.top = id, max(w.top, q.TTL); q.drawn {
		w.drawn.Add(q.TTL)
	}
	if t := q.trial; t.tally != nil {
		t.surprised = !q.expects(from)
		w.trials = append(w.trials, t)
	}
	return missed
}

// Lost reports whether the path is none for a chart: it loops, is very long, or nothing on it answers.
func (w *Walk) Lost() bool {
	return w.looped || w.probes >= mostProbes || w.top >= deepest-1 || w.last == 0 && w.gapped()
}

// Finish returns a walk's route. If it still had questions, the hops in doubt are silent, and ok is false if even the length is in doubt.
// news says that other charts should Learn it.
func (c *Chart) Finish(w *Walk) (s Sketch, news, ok bool) {
	l := c.laid
	if c.laidFor != w {
		l = c.likeliest(w)
	}
	c.laidFor = nil
	doubts, n := c.doubts(w, l), len(l.best)
	if w.last >= n {
		return s, false, false // a router has answered from beyond its end, so the route has shrunk under the walk
	}
	s = Sketch{VP: w.name, Dest: w.dest.addr, Route: route.Route{Hops: make([]route.Addr, n)}}
	ids, whole := make([]hopID, 0, deepest), true
	for ttl := 1; ttl <= n; ttl++ {
		d, id := doubts[ttl], l.at(ttl).hop
		if d.needed || id == unknown || ttl == n && (id != arrival || d.risk > mostRisk) || d.ofAS > mostRisk {
			return s, false, false
		}
		if id >= firstHop && l.best[ttl-1].surprise && slices.Contains(ids, id) {
			return s, false, false // the route has grown under the walk
		}
		if ids = append(ids, id); w.seen[ttl] != unknown {
			s.Probed.Add(ttl)
		}
		if d.risk > mostRisk {
			whole = false
		} else {
			s.Route.Hops[ttl-1] = c.hops[id].addr
		}
	}
	if w.seen[n] == arrival || w.seen[n] == unknown && w.dest.answers {
		s.Route.Hops[n-1], s.Route.Stop = w.dest.addr, route.Reached
	}
	s.Route.Hops = route.Trim(s.Route.Hops)
	if whole {
		news = c.learnWalk(w, ids, s)
	}
	return s, news, w.last > 0 || w.seen[n] == arrival
}
