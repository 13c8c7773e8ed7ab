package site

import (
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// stay is a member that was in place, and when to ask it again: its router may not have heard yet.
type stay struct {
	*Part
	member  int32
	at, due route.Time
}

const (
	// rechecksPerSecond, in all shards, show within a second or two that a tenth of the stays were too early.
	rechecksPerSecond = 40
	mostStays         = 4096
)

func (q *Inquiry) noteStay(now route.Time, t *Part, i int32, at route.Time) {
	if age := now.Sub(q.Seen); age < term.Converging && len(q.stays) < mostStays {
		q.stays = append(q.stays, stay{t, i, at, now.Add(min(max(age, 1500*time.Millisecond), term.Converging/4))})
	}
}

// recheck asks the oldest stays again. The pool has the site start afresh if many have moved.
func (q *Inquiry) recheck(now route.Time) {
	p := q.e.p
	if now.Sub(q.Seen) > term.Pursuit/2 || q.e.Ebbing(now) {
		q.stays = nil
	}
	// A small site asks all of its stays again, since each is a fair share of it.
	rate := rechecksPerSecond*q.share() + min(float64(len(q.stays))/4, 2*float64(len(p.scene.Vantages())))
	for len(q.stays) > 0 && q.stays[0].due <= now && q.rechecked <= now {
		s := term.Pop(&q.stays)
		if s.marks[s.member] != stayed || s.v.Offline() || !s.v.MayProbe(s.Dests[s.member]) {
			continue
		}
		if !s.v.AffordsRecheck(now, s.e.Stirring(now) && !s.v.HasBacklog(now), !s.e.Young(now)) {
			q.stays = append(q.stays, s)
			return
		}
		x, ok := s.ask(now, s.member, toLearn, pace.Urgent)
		if spend.Allow(&q.rechecked, now, rate); !ok {
			q.stays = append(q.stays, s)
			return
		}
		s.v.Urge(x.task(probe.Reach, false, func(found reading) {
			if found == inPlace || found == gone {
				q.rechecks.Add(found == gone)
				q.e.Retell()
			}
		}))
	}
}
