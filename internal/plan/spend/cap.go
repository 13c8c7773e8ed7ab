package spend

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Every order is booked against the cap at the routers that are likely to get its probes, and its result moves that to
// those which did. So work that can wait takes only what all the rest leaves of a router's cap.

// probesPerHop is what a trace sends to a hop that it asks again.
const probesPerHop = 2

// Booking is where an order's probes are expected to end.
type Booking struct {
	Hits []pace.Hit
	// Forecast, if set, adds where those of its like have, and learns from this one.
	Forecast *pace.Forecast
	// Silence, if set, stands for the router of the probes that get no reply.
	Silence route.Addr
	// foreseen is how many of the hits are not the forecast's.
	foreseen int
}

// Hit returns some probes at a hop.
func (p *Spender) Hit(hop route.Addr, probes float64) pace.Hit {
	return pace.Hit{Router: p.names.of(p.Term, hop), Hop: hop, Probes: probes}
}

// Hits returns so many probes at each hop that answers.
func (p *Spender) Hits(probes float64, hops ...route.Addr) (hits []pace.Hit) {
	for _, hop := range hops {
		if hop.Answers() {
			hits = append(hits, p.Hit(hop, probes))
		}
	}
	return hits
}

// Fits reports whether the cap has room for an order.
func (p *Spender) Fits(now route.Time, u pace.Urgency, b Booking) bool {
	full := func(h pace.Hit) bool { return !p.cap.Free(now, h.Router, u) }
	return !slices.ContainsFunc(b.Forecast.Hits(), full) && !slices.ContainsFunc(b.Hits, full)
}

func (p *Spender) charge(now route.Time, times float64, hits []pace.Hit) {
	for _, h := range hits {
		p.cap.Book(now, h.Router, h.Hop, times*h.Probes)
	}
}

// likely returns the booking of a task that brings none: its stored hops, or those that have lately answered in their place.
func (v *Prober) likely(t *Task) Booking {
	var buf [route.MaxHops + 1]route.Addr
	r, _ := v.Routes.Route(t.Dest, buf[:0])
	hops := []route.Addr{r.At(int(t.TTLs[0]))}
	if t.Kind != probe.Check {
		hops = Around(r, int(t.TTLs[0]))
	}
	var b Booking
	for _, hop := range hops {
		if other := v.p.standIn(hop); other != hop && t.Kind != probe.Check {
			b.Hits = append(b.Hits, v.p.Hit(other, probesPerHop))
		} else if hop.Answers() {
			b.Hits = append(b.Hits, v.p.Hit(other, 1))
		}
	}
	return b
}

func (p *Spender) standIn(stored route.Addr) route.Addr {
	return cmp.Or(p.standIns.Get(stored), stored)
}

// bookCap counts a task's probes as its order is given.
func (v *Prober) bookCap(now route.Time, t *Task) {
	b := &t.Booking
	if b.Hits == nil {
		b.Hits = v.likely(t).Hits
	}
	b.foreseen, b.Hits = len(b.Hits), append(slices.Clip(b.Hits), b.Forecast.Hits()...)
	v.p.charge(now, 1, b.Hits)
}

// settleCap corrects an order's booking by its result.
func (v *Prober) settleCap(now route.Time, b Booking, f *shard.Finding) {
	p, r := v.p, &f.Result
	hits := p.scratch[:0]
	switch {
	case r.Trace != nil:
		hits = p.traceHits(f, hits)
	case r.Unanswered > 0 && b.Silence.Answers():
		hits = append(hits, pace.Hit{Router: b.Silence, Hop: b.Silence, Probes: 1})
	case r.Unanswered > 0:
		b.Hits = nil // the router may only have been out of replies
	}
	if r.Trace == nil && r.Hop.Answers() && r.Hop != r.Dest {
		hits = append(hits, p.Hit(r.Hop, 1))
		if f.Verdict == shard.Confirmed {
			p.standIns.Delete(r.Hop)
		} else if was := v.storedHop(f.Dest, int(r.TTL)); was.Answers() && was != r.Hop {
			p.standIns.Set(was, r.Hop)
		}
	}
	p.charge(now, -1, b.Hits)
	p.charge(now, 1, hits)
	if p.scratch = hits; b.Forecast != nil {
		b.Forecast.Note(slices.DeleteFunc(hits, func(h pace.Hit) bool {
			return slices.ContainsFunc(b.Hits[:min(b.foreseen, len(b.Hits))], func(o pace.Hit) bool { return o.Router == h.Router })
		}))
	}
}

// traceHits adds the probes of a trace.
func (p *Spender) traceHits(f *shard.Finding, hits []pace.Hit) []pace.Hit {
	r, t := &f.Result, f.Result.Trace
	for i, d := range t.Details {
		hop, next, probes := t.Route.Hops[i], t.Route.At(i+2), float64(probesPerHop)
		switch {
		case d.Carried && !r.Missed.Has(i+1), hop == r.Dest:
			continue
		case r.Once.Has(i + 1):
			probes = 1
		case r.Missed.Has(i + 1):
			probes++
		}
		if !hop.Answers() {
			hop = p.names.between(p.Term, t.Route.At(i), next)
		} else if next.Answers() && f.Change != nil {
			p.names.link(p.Term, hop, next)
		}
		if hop.Answers() {
			hits = append(hits, p.Hit(hop, probes))
		}
	}
	return hits
}

// Foresee holds some work to the cap by where its own probes have lately ended. Its orders must be alike, or many would hide the routers of a few.
func (p *Spender) Foresee(now route.Time, f *pace.Forecast, next NextTask) NextTask {
	return func() (Task, bool) {
		if !p.Fits(now, pace.Pressing, Booking{Forecast: f}) {
			return Task{}, false
		}
		t, ok := next()
		t.Booking.Forecast = f
		return t, ok
	}
}

func (p *Spender) discovering(now route.Time) bool { return now.Sub(p.watchCap.discovering) <= JobLife }

// withinCap returns the tasks of a queue. The checks that test a balancer come ten at a time, so they wait for the cap at the back.
// New routes bring so many that during a discovery all checks wait, and the oldest of too many are dropped.
func (v *Prober) withinCap(now route.Time, queue *Tasks) NextTask {
	queue.dropLapsed(now)
	discovering := v.p.discovering(now)
	// A roll call needs its samples within seconds, however small the shard's part of the cap.
	roll := time.Duration(2 * term.RollDraw / (v.p.cap.Limit * v.p.cap.Share) * float64(time.Second))
	refused, ahead := 0, pace.Urgent
	if discovering {
		ahead = max(ahead, pace.Urgency(min(roll, urgentSavings)))
	}
	return func() (Task, bool) {
		for ; refused < min(len(*queue), 8*Refusals); refused++ {
			t, _ := queue.Next()
			switch {
			case t.Kind != probe.Check, !discovering && !t.isTest(), v.p.Fits(now, ahead, v.likely(&t)):
				return t, true
			case !discovering, len(*queue) < max(v.budget/2, 8*Refusals):
				*queue = append(*queue, t)
			case t.Done != nil:
				t.Done(now, nil)
			}
		}
		return Task{}, false
	}
}

// Discovery returns the first trace of a path that is likely to cross some hops, and whether the cap has room for it.
// One that is due holds back the other work even if it must wait, or the watch would keep the room that it waits for.
func (p *Spender) Discovery(now route.Time, d routeset.Dest, likely []route.Addr, due bool) (Task, bool) {
	if due {
		p.watchCap.discovering = now
	}
	t := TraceTask(d, 0, probe.Discover)
	t.Booking.Hits = p.Hits(probesPerHop, likely...)
	return t, p.Fits(now, pace.Idle, t.Booking)
}
