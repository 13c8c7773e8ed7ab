package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

// A black hole shows only as silence, and so does a router that has run out of replies, all the more
// when we ask it harder. This file keeps the two apart.

// witnessesOfDark counts the hops that a route gone dark has lost and that would surely have answered.
// A destination is enough, since hosts are not shared by other paths.
func (p *Planner) witnessesOfDark(ch *change) int {
	n := 0
	for i := len(ch.new.Hops); i < len(ch.old.Hops); i++ {
		switch h := ch.old.Hops[i]; {
		case i == len(ch.old.Hops)-1 && ch.old.Stop == route.Reached:
			n += 3
		case h.Answers() && !p.rations(h) && !p.state.Varies(h):
			n++
		}
	}
	return n
}

// dim reports whether a route went dark on so little evidence that it cannot start an event, or lead one on.
func (p *Planner) dim(ch *change) bool {
	return ch.new.Stop == route.Dark && p.witnessesOfDark(ch) < 3
}

// endsLoneSilence reports whether a route comes back from a silence that no event took. That is no more news than the
// silence was, even if it comes back by a balancer's other branch.
func (p *Planner) endsLoneSilence(ch *change) bool {
	if ch.old.Stop != route.Dark || ch.imported {
		return false
	}
	steps, _ := p.state.History(ch.v.VantagePoint, ch.key.Dest)
	last, ok := lastChange(slices.DeleteFunc(steps, func(s shard.Step) bool { return s.Trace.At >= ch.key.At }))
	return ok && last.Event == 0
}

// dark reports whether the event is a black hole.
func (q *inquiry) dark() bool { return q.event.Dark }

// dark reports whether the change on trial is a route that broke off in silence.
func (t *trial) dark() bool { return t.changes[0].new.Stop == route.Dark && !t.zone.Join.Answers() }

// hushed reports whether it also had no destination to lose. Only routers then bear it out, so more paths must, and for longer.
func (t *trial) hushed() bool { return t.dark() && t.changes[0].old.Stop != route.Reached }

// behind returns TTLs of hops beyond the first n that answer freely, or none. It goes from the far end, which is
// least busy, and leaves out the first skip of those. The last is always among them.
func (p *Planner) behind(r route.Route, n, skip int) [3]uint8 {
	var free []uint8
	for ttl := len(r.Hops); ttl > n; ttl-- {
		if h := r.At(ttl); h.Answers() && !p.rations(h) {
			free = append(free, uint8(ttl))
		}
	}
	if len(free) == 0 {
		return [3]uint8{}
	}
	return [3]uint8{free[0], free[(skip+1)%len(free)], free[(skip+2)%len(free)]}
}

// askDark repeats a trial's probe across the lost hops, the destination among them. Any reply is a return.
func (p *Planner) askDark(t *trial) {
	ch := t.changes[0]
	for i := range 2 {
		ttls := p.behind(ch.old, len(ch.new.Hops), 2*i)
		if ttls[0] == 0 {
			t.silences = maxSilences
			return
		}
		t.ask(ch.v, ch.key.Dest, ttls, route.Silent, func(f *shard.Finding) {
			switch {
			case f == nil:
			case f.Result.Hop.Answers():
				t.recanted = true
			case t.hushed():
				t.steady += steadyReplies / 4
			default:
				t.steady += steadyReplies / 2
			}
		})
	}
}

// silentShare of the cap is the most that may go to one router whose silence would be believed. It is the least that
// routers are known to answer, so that the silence is not of our own making.
const silentShare = 0.01

// mayAwaitSilence spends one such probe at a hop of a route. A destination has no other paths to answer for.
func (p *Planner) mayAwaitSilence(now route.Time, r route.Route, ttl int, fare float32) bool {
	id, ok := p.table.HopID(r.At(ttl))
	if !ok || ttl == len(r.Hops) && r.Stop == route.Reached {
		return true
	}
	b, at := p.throttle.bucket(now, id), p.throttle.since(now)
	if at < b.quiet {
		return false
	}
	b.quiet = at + uint32(1000*fare/(silentShare*p.throttle.limit))
	return true
}
