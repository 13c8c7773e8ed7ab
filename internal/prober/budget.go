package prober

import (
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
	return b.sent.len() < packets && b.paid <= now
}

// spend notes that a packet is about to go.
func (b *budget) spend(now lease.Mono, perSecond int) {
	b.leaving = true
	b.paid = max(b.paid, now-2*b.step) + time.Second/time.Duration(perSecond)
}
