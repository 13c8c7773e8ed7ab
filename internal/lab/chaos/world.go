package chaos

import (
	"net/netip"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

const (
	vantagePoints = 4
	destinations  = 24
	// crossing is how many of the destinations lie behind the link that fails.
	crossing = 16
	// wanderer is the destination whose last router changes by itself.
	wanderer = destinations - 1
)

// world is the measured network: a core link that fails and comes back, and one small change at the edge.
type world struct {
	linkDown, wandered bool
}

func address(kind, number int) route.Addr {
	return route.AddrOf(netip.AddrFrom4([4]byte{240, byte(kind), byte(number), 1}))
}

func destination(d int) route.Addr { return address(100, d) }

func numberOf(dest route.Addr) int { return int(dest.IP().As4()[2]) }

func (w world) route(vp, d int) route.Route {
	hops := []route.Addr{address(1, vp), address(2, vp%2), address(3, 0)}
	switch {
	case d >= crossing:
		hops = append(hops, address(4, 1), address(5, 1))
	case w.linkDown:
		hops = append(hops, address(4, 2), address(4, 3), address(5, 2))
	default:
		hops = append(hops, address(4, 0), address(5, 0))
	}
	last := address(7, d)
	if d == wanderer && w.wandered {
		last = address(8, d)
	}
	return route.Route{Hops: append(hops, address(6, d/4), last, destination(d)), Stop: route.Reached}
}

func (w world) answer(vp int, p packet.Probe) packet.Reply {
	reply := packet.Reply{ID: p.ID, Dest: p.Dest, From: w.route(vp, numberOf(p.Dest)).Expect(int(p.TTL)), Kind: packet.Expired}
	if reply.From == p.Dest {
		reply.Kind = packet.Arrived
	}
	return reply
}

// stir schedules the routing changes, all within the storm.
func (p *product) stir() {
	for range 1 + p.rand.IntN(3) {
		at := 3*time.Second + p.upTo(stormLasts-3*time.Second)
		if p.after(nil, at, p.flip); p.chance(0.25) {
			p.after(&p.storm.process, at+p.upTo(3*time.Second), p.stallPlanner)
		}
	}
	p.after(nil, p.upTo(stormLasts), func() {
		p.world.wandered = true
		p.truth.shift()
	})
}

func (p *product) flip() {
	p.world.linkDown, p.truth.flipped = !p.world.linkDown, p.now
	p.truth.shift()
	p.say("the core link is down: %v", p.world.linkDown)
}

// encore brings a failed link back, so that what the storm left of its event is closed, and read for long after.
func (p *product) encore() bool {
	down := p.world.linkDown
	if down {
		p.flip()
	}
	p.runFor(2 * staleAfter)
	return down
}
