package prober

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
)

// budget keeps the packets in any sliding second under a limit, and spreads them over it.
type budget struct {
	// step is how often the prober gets to send. A burst holds two steps' worth at most.
	step time.Duration
	// sent holds a time taken after each packet of the last second had left, so a slow send only makes it safer.
	sent queue[lease.Mono]
	// leaving says that a packet has been allowed and has no time in sent yet.
	leaving bool
	// paid is the time up to which the even rate has been used.
	paid lease.Mono
	// held has the packets that waited in the host at each step of the last second, if any did, as while a link is down.
	// They may all leave at once, so the most of them, mostHeld, count as sent in this second.
	held     []holding
	mostHeld int
	// meanHeld is the mean of mostHeld over some heldMemory, as of weighed, since it was last zero.
	meanHeld float64
	weighed  lease.Mono
}

// holding is a count of packets that have been sent and have not left. It stands until the next.
type holding struct {
	until   lease.Mono
	packets int
}

// usable leaves 2% of a budget unspent, and at least one packet, for jitter between here and the wire.
func usable(perSecond int) (packets int, window time.Duration) {
	if perSecond <= 1 {
		return 1, 2 * time.Second
	}
	return perSecond - (perSecond+49)/50, time.Second
}

// allows reports whether a packet may go now. The one before it must have left.
func (b *budget) allows(now lease.Mono, perSecond int) bool {
	if b.leaving {
		b.sent.push(now)
		b.leaving = false
	}
	packets, window := usable(perSecond)
	for b.sent.len() > 0 && now-*b.sent.at(0) >= window {
		b.sent.pop()
	}
	return b.sent.len()+b.mostHeld < packets && b.paid <= now
}

// hold notes how many packets wait in the host.
func (b *budget) hold(now lease.Mono, packets, perSecond int) {
	if n := len(b.held); n > 0 && b.held[n-1].until == 0 {
		b.held[n-1].until = now
	}
	b.held = slices.DeleteFunc(b.held, func(h holding) bool { return now-h.until >= time.Second })
	if b.mostHeld = packets; packets > 0 {
		b.held = append(b.held, holding{packets: packets})
	}
	for _, h := range b.held {
		b.mostHeld = max(b.mostHeld, h.packets)
	}
	if b.mostHeld == 0 {
		b.meanHeld = 0
	}
	allowed, _ := usable(perSecond)
	b.meanHeld += (float64(min(b.mostHeld, allowed)) - b.meanHeld) * min(float64(now-b.weighed)/float64(heldMemory), 1)
	b.weighed = now
}

// heldMemory is a few times as long as Linux keeps packets for a next hop, so that the rhythm of their dropping evens out.
const heldMemory = 10 * time.Second

// withheld returns the part of the budget that such packets have lately taken, unless it is slight.
func (b *budget) withheld(perSecond int) int {
	const slight = 10
	if slight*b.meanHeld < float64(perSecond) {
		return 0
	}
	return int(b.meanHeld)
}

// crowded reports whether more packets wait in the host than the budget, or a socket's buffer, can spare.
func (b *budget) crowded(perSecond int) bool {
	const share, most = 16, 64
	n := len(b.held)
	return n > 0 && b.held[n-1].until == 0 && b.held[n-1].packets > min(perSecond/share, most)
}

// spend notes that a packet is about to go.
func (b *budget) spend(now lease.Mono, perSecond int) {
	b.leaving = true
	b.paid = max(b.paid, now-2*b.step) + time.Second/time.Duration(perSecond)
}
