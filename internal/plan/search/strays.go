package search

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// strays are the paths near an event that differ from their routes, and that no site has.
type strays struct {
	// likely and possible wait for a trace. seen also has those that had one, and those that are no concern of the event's.
	likely, possible []stray
	seen             roaring.Bitmap
	// traced counts the traces that they have had, and taken those of them that proved to be the event's.
	traced, taken int
	// hits count the checks that found some of them, until they are traced. offered are those that have been, in order.
	hits    map[routeset.Dest]func(by int)
	offered []hit
	// read counts the loose mismatches that it has been through.
	read int
}

// hit is a check that differed. Most are stale imports, which any rank has, so it stands only if the event comes to report its path.
type hit struct {
	dest   routeset.Dest
	count  func(by int)
	traced route.Time
}

func (a *canvass) noteHit(d routeset.Dest, count func(by int)) {
	if count(1); a.strays.hits == nil {
		a.strays.hits = map[routeset.Dest]func(int){}
	}
	a.strays.hits[d] = count
}

// judgeHits takes back those whose paths triage has had time to give to the event, and has not.
func (a *canvass) judgeHits(now route.Time) {
	const ruling = 6 * time.Second
	for s := &a.strays; len(s.offered) > 0 && now.Sub(s.offered[0].traced) >= ruling; {
		if h := term.Pop(&s.offered); !a.Reports(h.dest) {
			h.count(-1)
		}
	}
}

// share is the part of them that is expected to be the event's.
func (s *strays) share() float64 { return min(float64(s.taken+1)/float64(s.traced+2), 1) }

type stray struct {
	spend.Suspect
	// measured is when its route was, as it began to wait, and tries counts its traces.
	measured route.Time
	tries    int
}

func (a *canvass) stray(queue *[]stray, s spend.Suspect, tries int) {
	measured, _ := a.v.Routes.Times(s.Dest)
	*queue = append(*queue, stray{s, measured, tries})
	a.strays.seen.Add(uint32(s.Dest))
	a.Rouse()
}

// keep has a path traced whose reply at a TTL differs from its route, and reports whether it will be. It is not if
// that looks like a stale import or a ration, unless the event's paths have done the same.
func (a *canvass) keep(d routeset.Dest, r route.Route, ttl int, reply route.Addr) bool {
	e, s := a.e, spend.Suspect{Dest: d, TTL: ttl}
	left, joined, kin := e.hasLeft(r.At(ttl)), e.hasJoined(reply), e.MovedOrigin(d)
	likely := left || joined || e.suggests(mismatchOn(d, r, ttl, reply))
	switch {
	case left && joined, (left || joined) && (!e.Wide() || e.HasMoved(d)):
		a.stray(&a.strays.likely, s, 0)
	case !reply.Answers() && r.Stop != route.Reached && !left, !likely && !kin && !e.Near(r.At(ttl)):
		return false
	case a.v.Excused(d, r, r.At(ttl), reply):
		if !kin || !left && !joined {
			return false
		}
		a.stray(&a.strays.possible, s, 0)
	case likely:
		a.stray(&a.strays.likely, s, 0)
	default:
		a.stray(&a.strays.possible, s, 0)
	}
	return true
}

// strayLanes adds their traces. One finds a single path, so while samples press it gets no more than its probes are worth.
func (a *canvass) strayLanes(now route.Time, lanes []spend.Lane) []spend.Lane {
	if len(a.strays.likely)+len(a.strays.possible) == 0 {
		return lanes
	}
	weight, pressed := spend.SuspectWeight*spend.PerTrace, a.v.IsPressed(now)
	if next := a.straysOf(now, &a.strays.likely); len(a.strays.likely) > 0 && (pressed || a.e.Background || a.strays.share() < promising) {
		lanes = append(lanes, spend.Lane{Weight: weight, Next: a.v.ForSuspects(now, next)})
	} else if len(a.strays.likely) > 0 {
		lanes = append(lanes, spend.Lane{Weight: 3 * weight, Next: a.v.ForSurveys(now, true, next)})
	}
	if next := a.straysOf(now, &a.strays.possible); len(a.strays.possible) > 0 && now.Sub(a.e.Began) < term.Pursuit {
		lanes = append(lanes, spend.Lane{Weight: weight / 4, Next: a.v.Rest(now, a.v.ForSuspects(now, next))})
	}
	return lanes
}

func (a *canvass) straysOf(now route.Time, queue *[]stray) spend.NextTask {
	return a.e.p.spend.Foresee(now, &a.e.traceEnds, func() (spend.Task, bool) { return a.nextStray(now, queue) })
}

func (a *canvass) nextStray(now route.Time, queue *[]stray) (spend.Task, bool) {
	const mostTries = 3
	p := a.e.p
	for refused := 0; refused < min(len(*queue), spend.Refusals); {
		s := term.Pop(queue)
		if measured, _ := a.v.Routes.Times(s.Dest); !a.Open(s.Dest) || measured != s.measured {
			a.strays.seen.Remove(uint32(s.Dest)) // it comes back if other work leaves it as it is
			p.looseAt(a.v).listed.Remove(uint32(s.Dest))
			continue
		}
		r, _ := a.v.Routes.Route(s.Dest, nil)
		if a.v.IsBusy(s.Dest) || !p.spend.Book(now, pace.Pressing, p.spend.EvenRate(), spend.Around(r, s.TTL)...) {
			*queue, refused = append(*queue, s), refused+1
			continue
		}
		a.strays.traced++
		t := spend.TraceTask(s.Dest, s.TTL, probe.Reach)
		t.Spreads, t.Done = true, func(now route.Time, f *shard.Finding) {
			// The hop in question may have had no reply left for the trace.
			if (f == nil || f.Change == nil && f.Result.Missed.Has(s.TTL)) && s.tries+1 < mostTries {
				a.stray(queue, s.Suspect, s.tries+1)
			} else if count := a.strays.hits[s.Dest]; count != nil {
				a.strays.offered = append(a.strays.offered, hit{s.Dest, count, now})
				delete(a.strays.hits, s.Dest)
			}
		}
		return t, true
	}
	return spend.Task{}, false
}
