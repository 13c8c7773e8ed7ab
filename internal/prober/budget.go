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
func (b *budget) hold(now lease.Mono, packets int) {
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
