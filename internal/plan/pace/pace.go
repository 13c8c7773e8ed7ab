// Package pace keeps one shard's probes within what routers will bear.
package pace

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Urgency is how far ahead a probe may book a router, so that pressing work finds room where idle work does not.
type Urgency time.Duration

// A prober holds orders for about 300 ms, so bookings further ahead than twice that would leave in one burst.
const (
	Idle     = Urgency(150 * time.Millisecond)
	Pressing = Urgency(400 * time.Millisecond)
	Urgent   = Urgency(700 * time.Millisecond)
)

const (
	// memory is the number of probes over which a router's silence is averaged.
	memory = 16
	// rationing is the share of silence that loss alone does not explain: at 4% loss it takes four of the last few probes.
	rationing = 0.2
	// slowest keeps a router in use, so that it can show that it has recovered.
	slowest = 1
	// window is the seconds over which its replies are counted. A ration is often handed out by the second.
	window = 2
)

// Pacer books probes at routers. The zero value is ready to use.
type Pacer struct {
	clock
	// routers holds those that have been booked lately. places has one more than each one's index there, by its number.
	routers []router
	places  []uint32
	// madeUp stands in for places from firstMadeUp on.
	madeUp map[routeset.HopID]uint32
}

// From firstMadeUp on, numbers are no hop's. They are hashes that stand for routers which no route has shown.
const firstMadeUp = 1 << 31

type router struct {
	// booked is the second, from the epoch, until which its replies are spoken for.
	booked float64
	// ration is the most that it seems to answer for this shard in a second, or zero if no limit has shown.
	ration float32
	// silence is the share of probes lately unanswered, and rate the one at which it was last booked.
	silence, rate float32
	// replies counts those in the window that began at a second, and earlier those in the one before.
	began            float64
	replies, earlier float32
	id               routeset.HopID
}

func (r *router) advance(second float64) {
	if second >= r.began+window {
		if r.earlier = r.replies; second >= r.began+2*window {
			r.earlier = 0
		}
		r.began, r.replies = second, 0
	}
}

// Forget lets go of the routers that have not been booked lately. A ration is kept for longer.
func (p *Pacer) Forget(now route.Time) {
	kept := p.routers[:0]
	for _, r := range p.routers {
		if idle := p.second(now) - r.booked; idle > 60 || r.ration == 0 && idle > 10 {
			p.place(r.id, 0)
		} else {
			kept = append(kept, r)
			p.place(r.id, len(kept))
		}
	}
	p.routers = kept
}

func (p *Pacer) place(id routeset.HopID, at int) {
	switch {
	case id < firstMadeUp:
		if lack := int(id) + 1 - len(p.places); lack > 0 {
			p.places = append(p.places, make([]uint32, lack)...)
		}
		p.places[id] = uint32(at)
	case at == 0:
		delete(p.madeUp, id)
	case p.madeUp == nil:
		p.madeUp = map[routeset.HopID]uint32{id: uint32(at)}
	default:
		p.madeUp[id] = uint32(at)
	}
}

// find returns nil for a router that has not been booked lately.
func (p *Pacer) find(id routeset.HopID) *router {
	var at uint32
	if int(id) < len(p.places) {
		at = p.places[id]
	} else if id >= firstMadeUp {
		at = p.madeUp[id]
	}
	if at == 0 {
		return nil
	}
	return &p.routers[at-1]
}

// Warm brings some routers into the processor's cache, waiting for all of them at once. What it returns only keeps the reads from being dropped.
//
//go:noinline
func (p *Pacer) Warm(ids []routeset.HopID) (sum uint32) {
	if len(p.routers) == 0 || len(p.places) == 0 {
		return 0
	}
	for _, id := range ids {
		sum += uint32(p.routers[max(p.places[min(int(id), len(p.places)-1)], 1)-1].id)
	}
	return sum
}

// Free reports whether a router has room for a probe. Router zero, which stands for any unknown one, always has.
func (p *Pacer) Free(now route.Time, id routeset.HopID, u Urgency) bool {
	r := p.find(id)
	return r == nil || p.hasRoom(now, r.booked, u)
}

// Book counts some probes, or a chance of one, against a router that may be sent rate of them in a second.
func (p *Pacer) Book(now route.Time, id routeset.HopID, probes, rate float64) {
	if id == 0 {
		return
	}
	r := p.find(id)
	if r == nil {
		p.routers = append(p.routers, router{id: id})
		p.place(id, len(p.routers))
		r = &p.routers[len(p.routers)-1]
	}
	if r.rate = float32(rate); r.ration > 0 {
		rate = min(rate, float64(r.ration))
	}
	r.booked = p.after(now, r.booked, probes, rate)
}

// Rations reports whether a router has been leaving probes unanswered.
func (p *Pacer) Rations(id routeset.HopID) bool {
	r := p.find(id)
	return r != nil && r.ration > 0
}

// Answered notes a reply. A ration grows by a tenth a second while it is used, until it no longer binds.
func (p *Pacer) Answered(now route.Time, id routeset.HopID) {
	r := p.find(id)
	if r == nil {
		return
	}
	r.advance(p.second(now))
	if r.replies, r.silence = r.replies+1, r.silence-r.silence/memory; r.ration > 0 {
		if r.ration += 0.1; r.ration > r.rate {
			r.ration = 0
		}
	}
}

// Silent notes a probe that a router should have answered. If there are many, its ration is a little under the rate at which
// it has answered this shard. Those rates add up to the router's own ration, so shards need not confer.
func (p *Pacer) Silent(now route.Time, id routeset.HopID) {
	r := p.find(id)
	if r == nil {
		return
	}
	r.advance(p.second(now))
	if r.silence += (1 - r.silence) / memory; r.silence > rationing {
		r.ration, r.silence = max(0.9*max(r.replies, r.earlier)/window, 0.6*r.ration, slowest), 0
	}
}

// Excuse forgets a router's silence, which has turned out to have had another cause.
func (p *Pacer) Excuse(id routeset.HopID) {
	if r := p.find(id); r != nil {
		r.ration, r.silence = 0, 0
	}
}
