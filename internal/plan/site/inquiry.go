package site

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Inquiry is the shard's work on one site.
type Inquiry struct {
	*scene.Site
	e     *Set
	model *belief.Model
	tells tells
	swaps map[swap]*swapTest
	// parts are by the vantage point's index, as far as they have been gathered. One without paths is nil.
	parts []*Part
	// paths and groups count the parts' members and groups.
	paths, groups int

	// books holds, while it is gathered, the detours of other events as they were at its onset.
	books map[event.ID]*detour.Excerpt
	// kin spares it most predictions meanwhile.
	kin *detour.Kin

	// listed says that the ledger had the site already, so that paths were checked at it.
	listed bool
	// stale says that there are samples which have not been assessed.
	stale bool
	// movers are the other events that bear on its hop, while it is being gathered.
	movers []*scene.Footprint
	// restarted is the site's time of that name, as last acted on.
	restarted route.Time
	// lean says that it has shed the paths that stayed.
	// concluded says that its samples are gone, and its groups keep their standings.
	lean, concluded bool
	// shedTo of its first toShed parts have shed theirs so far.
	shedTo, toShed int
	// firstAssessed is when its sampling began.
	firstAssessed, assessed route.Time
	// reviewed is when all its groups were last judged, by so many samples. behind says that some have not been since a later one.
	reviewed   route.Time
	reviewedBy int
	behind     bool
	// owed says that some of its parts are, so that it goes on with the next slice.
	owed bool
	// expected is how many of its paths have moved, missing how many of those are not reported, and wrong the errors of both kinds.
	expected, missing, wrong float64
	// noise is the chance below which a path counts for none of those.
	noise float64
	// picked and sent count the latest assessment's picks, and those of them that went out.
	picked, sent int

	// stays are the sampled paths that stayed, in the order in which they are due to be asked again.
	stays    []stay
	rechecks belief.Count
	// The times until which its rates of rechecks, of audits and of traces for lessons are spent.
	rechecked, audited, taught route.Time
}

func (e *Set) newInquiry(s *scene.Site) *Inquiry {
	q := &Inquiry{
		Site: s, e: e, stale: true, listed: e.Ledger().HasSite(s.Cell.Hop, s.Cell.Past),
		swaps: map[swap]*swapTest{}, books: map[event.ID]*detour.Excerpt{},
		tells: tells{joined: map[route.Addr]int{}, byLeg: map[belief.Leg][]*pattern{}},
	}
	first := s.First
	if s.Restarted != 0 {
		first = belief.Count{}
	}
	q.model, e.concluded = belief.New(e.word, first), false
	e.inquiries, e.p.inquiries[s.ID] = append(e.inquiries, q), q
	return q
}

// restart forgets the stays up to a time.
func (q *Inquiry) restart(until route.Time) {
	if q.concluded {
		return
	}
	q.model.Restart(until)
	q.stays = slices.DeleteFunc(q.stays, func(s stay) bool { return s.at <= until || s.marks[s.member] != stayed })
	q.stale, q.firstAssessed = true, 0
	for _, part := range q.parts {
		if part != nil {
			part.forgetStays()
		}
	}
	for _, s := range q.stays {
		s.set(s.member, stayed)
	}
}

// step gathers the paths, and assesses them when that is due. A large site takes several slices.
func (q *Inquiry) step(now route.Time) {
	p := q.e.p
	for len(q.parts) < len(p.scene.Vantages()) && p.HasTime() {
		q.kin = &detour.Kin{Stem: q.stem}
		q.gather(now, p.scene.Vantages()[len(q.parts)])
		q.stale = true
		p.Pause()
	}
	if len(q.parts) < len(p.scene.Vantages()) {
		return
	}
	clear(q.books)
	q.movers, q.kin = nil, nil
	q.regroup()
	q.shed(now)
	every := max(150*time.Millisecond, time.Duration(q.groups)*q.leisure(), min(now.Sub(max(q.Seen, q.Restarted))/100, 5*time.Second))
	since := now.Sub(q.assessed)
	if q.concluded {
		every = max(every, 10*time.Second)
	} else if q.urgency() < pressing {
		every = max(every, min(time.Duration(q.groups)*100*time.Microsecond, now.Sub(max(q.Seen, q.Restarted))/8, 5*time.Second))
	}
	due := since >= every && (q.stale || q.behind && q.reviewDue(now) || q.picked > 0 && since >= time.Second)
	if q.assessed == 0 || q.owed && p.HasTime() || due && (p.HasTime() || q.runsDry(now, every)) {
		// On a busy server the next assessment will be late too, and the picks must last until then.
		q.assess(now, max(every, min(since, 2*time.Second)))
	}
	q.recheck(now)
}

// leisure is the wait between assessments, for each group.
func (q *Inquiry) leisure() time.Duration {
	const least, most = 3, 60
	// An event's sites share one site's time, by their errors.
	wait := least * max((q.e.wrong+1)/(q.wrong+1), 1)
	if q.urgency() < pressing {
		wait = max(wait, most/2)
	}
	return time.Duration(min(wait, most) * float64(time.Microsecond))
}

// failed reports whether the site's hop seems to have stopped answering altogether.
func (q *Inquiry) failed() bool {
	fresh := q.model.Fresh()
	return q.Cell.Wide() && !q.Cell.Past && q.First.Stayed == 0 && max(fresh.Moved, q.First.Moved) >= 4 && q.e.p.evidence.Heard(q.Cell.Hop) <= max(q.Seen, q.Restarted)
}

// share is the part of the site's paths that this shard has. Until the pool has added them up, all may have as many.
func (q *Inquiry) share() float64 {
	if q.paths > 2*q.Paths {
		return 1 / float64(q.e.p.Shards)
	}
	return min(float64(q.paths)/float64(max(q.Paths, 1)), 1)
}

func (q *Inquiry) rate() float64 { return q.e.p.spend.Rate(q.share()) }

func (q *Inquiry) part(v *scene.Vantage) *Part {
	if v.Index < len(q.parts) {
		return q.parts[v.Index]
	}
	return nil
}

// Hear takes in another shard's sample.
func (q *Inquiry) Hear(d routeset.Dest, s pool.Sample) {
	q.count(q.model.Row(s.Source, s.Leg), d, s.At, s.Moved, s.Fair)
}

// Reaches reports whether the site has members at a vantage point.
func (q *Inquiry) Reaches(v *scene.Vantage) bool { return q.part(v) != nil }

// count takes in a sample, from this shard or another.
func (q *Inquiry) count(row belief.Row, d routeset.Dest, at route.Time, moved, fair bool) {
	if q.concluded {
		return
	}
	if at < q.Restarted {
		if fair = false; !moved {
			return
		}
	}
	q.model.Add(belief.Sample{Row: row, Class: q.e.p.Atlas.Class(d), Dest: d, At: at, Moved: moved, Fair: fair})
	if q.stale = true; moved {
		q.SawAway(at)
		q.e.NoteMoved(d)
	}
}
