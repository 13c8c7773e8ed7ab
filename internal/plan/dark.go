package plan

import (
	"changewatch.dev/changewatch/internal/probe"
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

// dark reports whether the event is a black hole.
func (q *inquiry) dark() bool { return q.event.Dark }

// askDark repeats a trial's probe across the lost hops, the destination among them. Any reply is a return.
func (p *Planner) askDark(t *trial) {
	ch := t.changes[0]
	var lost []uint8
	for ttl := len(ch.old.Hops); ttl > len(ch.new.Hops); ttl-- {
		if h := ch.old.At(ttl); h.Answers() && !p.rations(h) {
			lost = append(lost, uint8(ttl))
		}
	}
	if len(lost) == 0 {
		t.moved = 0
		return
	}
	for i := range 2 {
		t.waiting++
		ch.v.urgent = append(ch.v.urgent, task{
			kind: probe.Check, purpose: probe.Triage, ttls: [3]uint8{lost[i%len(lost)], lost[(i+2)%len(lost)], lost[0]},
			job: job{dest: ch.key.Dest, done: func(_ route.Time, f *shard.Finding) {
				switch t.waiting--; {
				case f == nil:
				case f.Result.Hop.Answers():
					t.moved = 0
				default:
					t.steady += steadyReplies / 2
				}
			}},
		})
	}
}
