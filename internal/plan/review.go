package plan

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// One probe can mislead: it may hit a hop that the detour keeps, a router out of replies, or a passing route.
// So no verdict but a move is final. The others are reviewed, ever less often, against what like paths did.

const (
	// A review looks at reviewStep paths in one assessment, and traces tracesPerStep of them at most.
	reviewStep    = 128
	tracesPerStep = 8
	// A search traces freeTraces paths, and tracesPerFind more for each that turns out to have moved.
	freeTraces    = 24
	tracesPerFind = 8
)

// review is a search's second look at the paths that were not found to have moved.
type review struct {
	// done holds those looked at in this pass, and upheld the stays that a full trace has confirmed.
	done, upheld roaring.Bitmap
	// presumed holds the paths that give no usable reply, and whose like have nearly all moved.
	presumed roaring.Bitmap
	// resting holds those that gave none in this pass, and are not checked again until the next.
	resting roaring.Bitmap
	next    route.Time
	traces  int
}

// suspicion estimates the chance that a path moved from its pool alone, or from its destination at other vantage points.
func (s *search) suspicion(pos routeset.Pos) float64 {
	d, movedN, all := s.tree.Dest(pos), 0, 0
	for _, o := range s.q.searches {
		switch {
		case o == nil || o == s:
		case o.has(d, moved):
			movedN, all = movedN+1, all+1
		case o.has(d, stayed):
			all++
		}
	}
	chance := float64(movedN) / float64(all+1)
	if all == 0 && s.q.notes.dests[d].moved {
		chance = 0.5
	}
	if g := s.groupOf(pos); g != nil && g.pool.sig != 0 {
		hits := g.pool.evidence() + g.pool.found
		chance = max(chance, float64(hits)/float64(hits+g.pool.stayed+1))
	}
	return chance
}

// reviewSome goes on with the current pass, or starts the next.
func (s *search) reviewSome(now route.Time, a *assessment) {
	r := &s.review
	if now >= r.next {
		r.next = now.Add(max(time.Second, now.Sub(max(s.q.event.Began, s.q.ages.spread))/3))
		r.done.Clear()
		r.resting.Clear()
		s.doubtEarlyStays(now)
	}
	if s.q.converging(now) {
		r.upheld.Clear()
	}
	r.presumed.And(&s.seen[mute])
	open := roaring.FastOr(roaring.AndNot(&s.seen[stayed], &r.upheld), &s.seen[mute], &s.seen[elsewhere], roaring.AndNot(&s.aside, &s.seen[moved]))
	if !open.IsEmpty() && now.Sub(s.q.event.Began) < 3*memory {
		s.remind(r.next)
	}
	for _, x := range s.q.p.some(roaring.AndNot(open, &r.done), reviewStep) {
		pos := routeset.Pos(x)
		verdict, probed := s.verdictOf(pos)
		if s.takeIn(now, pos) || !probed || verdict == elsewhere {
			r.done.Add(x)
			continue
		}
		chance := s.suspicion(pos)
		if verdict == mute && chance >= 0.9 {
			r.presumed.Add(x)
		} else {
			r.presumed.Remove(x)
		}
		switch {
		case chance < [...]float64{stayed: 0.6, mute: 0.1}[verdict] || r.traces >= freeTraces:
		case verdict == stayed && s.q.converging(now) && s.groupOf(pos).pool.stayed > tracesPerStep:
		case len(a.odd) == tracesPerStep:
			s.remind(now)
			continue
		default:
			a.odd = append(a.odd, pick{pos: pos, chance: 0.5, vet: true})
		}
		r.done.Add(x)
	}
	s.q.p.work += min(open.GetCardinality(), reviewStep) * uint64(len(s.q.searches))
}

// slowest is how long routers may take to switch without any sample having shown it.
const slowest = 24 * time.Second

// doubtEarlyStays drops the stays of origins that have moved elsewhere, if this path's routers may just have been slower.
func (s *search) doubtEarlyStays(now route.Time) {
	q := s.q
	if !q.p.uses(recheck) || now.Sub(q.event.Began) > 3*slowest || q.firm {
		return
	}
	words, doubted := q.words(), roaring.New()
	for age, b := range s.byAge {
		if end := q.ageEnd(age); b == nil || end > now.Add(-end.Sub(q.event.Began)) || end.Sub(q.event.Began) > slowest {
			continue
		}
		for x := range roaring.Values(roaring.And(b, &s.seen[stayed])) {
			d := s.tree.Dest(routeset.Pos(x))
			if word := words[q.p.origins.of[d]] &^ hasDests; len(q.movedOrigins) >= manyOrigins && (word == originMoved || word == originSplit) || q.notes.dests[d].moved {
				doubted.Add(x)
			}
		}
		q.p.work += b.GetCardinality()
	}
	s.forget(doubted)
}

// vetted takes the verdict of a review's trace.
func (s *search) vetted(pos routeset.Pos, v verdict) {
	switch x := uint32(pos); v {
	case moved:
		s.review.traces -= tracesPerFind
	case stayed:
		s.review.upheld.Add(x)
	default:
		s.forget(roaring.BitmapOf(x))
	}
}

// judgeSuspect offers a change to the events that were about to probe its path.
func (p *Planner) judgeSuspect(now route.Time, ch *change) bool {
	pos, planted := ch.v.tree.Pos(ch.key.Dest)
	return planted && slices.ContainsFunc(ch.marks, func(m event.Mark) bool {
		return !m.Joined && slices.ContainsFunc(p.inquiries.byLead[m.Hop], func(q *inquiry) bool {
			s := q.existing(ch.v)
			return s != nil && !q.firm && s.takeIn(now, pos)
		})
	})
}

// takeIn makes a member of a suspect path whose change no event has taken, because it came early or looks like none of
// this one's. An unrelated change at just that time is far less likely. The event learns nothing from it, so it cannot
// be led astray. It reports whether the path is now a member.
func (s *search) takeIn(now route.Time, pos routeset.Pos) bool {
	q, p, d := s.q, s.q.p, s.tree.Dest(pos)
	ch := p.triage.latest[path{s.v, d}]
	if ch == nil || ch.placed && !ch.dim || p.owner(s.v, d) != nil || !p.uses(learnRates) {
		return false
	}
	if q.event.FirstSeen.Sub(ch.since) > shard.EarlySighting || ch.dim && !q.dark() && len(ch.new.Hops) > 1 && !q.joinsDetour(ch) {
		return false
	}
	left := func(m event.Mark) bool {
		return !m.Joined && m.Hop.Answers() && (q.leads[m.Hop] || q.power(m.Hop) > 0.5)
	}
	fit := ch.marks.Fit(q.event.Causes)
	sameHole := q.dark() && ch.new.Stop == route.Dark && len(ch.new.Hops) > 0 && q.endsAt(ch.new.Hops[len(ch.new.Hops)-1])
	if fit == event.NoFit && !ch.new.Stop.Broken() && !slices.ContainsFunc(ch.marks, left) || fit < event.OneSide && p.corrects(ch) || !sameHole && s.suspicion(pos) < 0.4 {
		return false
	}
	if other, _ := p.inquiries.match(ch, nil); other != nil && other != q && !ch.dim {
		return false
	}
	ch.dim = false
	q.enrol(now, ch)
	return true
}
