// Package reach works out, from beacons that servers send each other at every tick, which way to reach each server
// and whether this one is much slower than the rest. It only decides, and no answer's truth rests on it.
package reach

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// Silence is counted in ticks, so that a server which was itself paused blames no link.
const (
	silentTicks = 2  // a link that has brought nothing for longer is in doubt
	cutTicks    = 2  // and is cut if it stays so while a third server has both ends
	healTicks   = 50 // it is trusted again once pings have ended the connections that the cut left hanging
	downTicks   = 15
)

// Beacon goes straight from one server to another, or is lost.
type Beacon struct {
	From roster.ID     `cbor:"1,keyasint"`
	To   roster.ID     `cbor:"2,keyasint"`
	Sent time.Duration `cbor:"3,keyasint"`
	// Echo is the receiver's last Sent, plus how long the sender has had it. It is zero if that link is silent.
	Echo time.Duration `cbor:"4,keyasint,omitempty"`
	// Reaches lists the servers with which the sender's links work both ways.
	Reaches []roster.ID `cbor:"5,keyasint,omitempty"`
	// Delay is the longest that the sender took to respond, in its last spell or more than once lately.
	Delay time.Duration `cbor:"6,keyasint,omitempty"`
	Slow  bool          `cbor:"7,keyasint,omitempty"`
	// Late is how late the sender's ticks have lately been.
	Late time.Duration `cbor:"8,keyasint,omitempty"`
	// Faint lists those of Reaches that are silent, but still within their grace.
	Faint []roster.ID `cbor:"9,keyasint,omitempty"`
}

// Way says how to reach a server.
type Way struct {
	// Via is the server that should pass traffic on, or zero for none.
	Via roster.ID
	// Down means that the server has long been silent, to the others too.
	Down bool
}

type peer struct {
	id      roster.ID
	last    *Beacon
	heard   int
	heardAt time.Duration

	helped   int // ticks in a row in which only a third server reached it
	cutUntil int
	reached  int // the last tick at which there was a way
	via      roster.ID
	worst    time.Duration // round trip in this spell

	trip   time.Duration // the last round trip
	jitter peaks         // of the differences between one and the next
	grace  int
}

// Map is one server's picture. It is not safe for concurrent use.
type Map struct {
	self  roster.ID
	now   int
	peers []*peer
	pace
	ticked  time.Duration
	stalled int   // the last tick that came a whole tick late
	late    peaks // of this server's ticks
}

// New returns the Map of a server that has heard nothing yet.
func New(self roster.ID) *Map { return &Map{self: self} }

func (m *Map) peer(id roster.ID) *peer {
	if i := slices.IndexFunc(m.peers, func(p *peer) bool { return p.id == id }); i >= 0 {
		return m.peers[i]
	}
	return nil
}

// Hear takes a beacon. The time is on the monotonic clock, and above zero.
func (m *Map) Hear(now time.Duration, b *Beacon) {
	if p := m.peer(b.From); p != nil && b.To == m.self {
		p.last, p.heard, p.heardAt = b, m.now, now
		if b.Echo != 0 {
			trip := max(now-b.Echo, 1)
			p.jitter.note((trip - cmp.Or(p.trip, trip)).Abs())
			p.worst, p.trip = max(p.worst, trip), trip
		}
	}
}

// Tick moves on by one tick, and returns a beacon for each of the other servers.
func (m *Map) Tick(now time.Duration, servers []roster.Server) (beacons []*Beacon) {
	m.now++
	m.enrol(servers)
	m.judgeGrace(now)
	m.judgePace(now)
	var reaches, faint []roster.ID
	for _, p := range m.peers {
		if m.steer(now, p); m.direct(p) {
			if reaches = append(reaches, p.id); !p.works(now) {
				faint = append(faint, p.id)
			}
		}
	}
	delay, late := max(m.recent[0], m.delays.recurring()), m.late.recurring()
	for _, p := range m.peers {
		b := &Beacon{From: m.self, To: p.id, Sent: now, Reaches: reaches, Faint: faint, Delay: delay, Slow: m.Slow(), Late: late}
		if m.heardWithin(p, silentTicks) {
			b.Echo = p.last.Sent + now - p.heardAt
		}
		beacons = append(beacons, b)
	}
	return beacons
}

func (m *Map) enrol(servers []roster.Server) {
	var peers []*peer
	for _, s := range servers {
		if id := roster.IDOf(s.Name); m.peer(id) != nil {
			peers = append(peers, m.peer(id))
		} else if id != m.self {
			peers = append(peers, &peer{id: id, reached: m.now})
		}
	}
	m.peers = peers
}

func (m *Map) heardWithin(p *peer, ticks int) bool {
	return p.last != nil && m.now-p.heard <= ticks+p.grace
}

func (m *Map) direct(p *peer) bool { return m.heardWithin(p, silentTicks) && p.last.Echo != 0 }

// works reports whether the link has just been seen to, with no grace. Only such a link is a reason to give up another.
func (p *peer) works(now time.Duration) bool {
	return p.last != nil && now-p.heardAt <= silentTicks*TickEvery && p.last.Echo != 0
}

func (m *Map) steer(now time.Duration, p *peer) {
	helper := m.helper(now, p)
	// After a stall here, the others say for a moment that they do not hear this server.
	if p.helped++; m.direct(p) || helper == 0 || m.now-m.stalled <= silentTicks {
		p.helped = 0
	}
	if p.helped >= cutTicks {
		p.cutUntil = m.now + healTicks
	}
	if helper != 0 || m.heardWithin(p, silentTicks) {
		p.reached = m.now
	}
	switch {
	case m.now >= p.cutUntil:
		p.via = 0
	case helper != 0 || m.direct(p): // with neither, the last way is as good as any
		p.via = helper
	}
}

// helper returns a server that reaches both this one and p: the one in use if it still does, or else a quick one.
func (m *Map) helper(now time.Duration, p *peer) (best roster.ID) {
	for _, h := range m.peers {
		switch {
		case !m.direct(h) || !slices.Contains(h.last.Reaches, p.id):
		case h.id != p.via && (!h.works(now) || slices.Contains(h.last.Faint, p.id)):
		case h.id == p.via && !h.last.Slow:
			return h.id
		case best == 0 || !h.last.Slow:
			best = h.id
		}
	}
	return best
}

// Way says how to reach a server, as of the last tick.
func (m *Map) Way(id roster.ID) Way {
	if p := m.peer(id); p != nil {
		return Way{Via: p.via, Down: m.now-p.reached > downTicks}
	}
	return Way{}
}
