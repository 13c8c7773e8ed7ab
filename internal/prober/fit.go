package prober

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
)

// fit is the largest size that the host let out at some time, when it had refused a path's own as too long.
type fit struct {
	size uint16
	at   lease.Mono
}

// fitLife is how soon a larger size is tried again.
const fitLife = time.Minute

func (f fit) holds(now lease.Mono) bool { return f.size != 0 && now-f.at < fitLife }

func (f fit) String() string {
	return fmt.Sprintf("its interface takes packets of at most %d bytes, so the watchlist's larger ones are cut to that", f.size)
}

// Send hands the packet that Next has just returned to the host. A tracked path's that is too long goes at the largest size that fits.
func (c *Core) Send(now lease.Mono, p packet.Probe, send func(packet.Probe) error) {
	err := send(p)
	if err == nil {
		return
	}
	if oneOff := c.flights.at(c.flights.len() - 1).job.order.OneOff; errors.Is(err, syscall.EMSGSIZE) && p.Shape != nil && !oneOff {
		smaller := *p.Shape
		p.Shape = &smaller
		if c.fit.holds(now) {
			smaller.Size = min(smaller.Size, c.fit.size+1)
		}
		for errors.Is(err, syscall.EMSGSIZE) && smaller.Size > probe.LeastSize {
			smaller.Size--
			err = send(p)
		}
		if err == nil && (!c.fit.holds(now) || smaller.Size != c.fit.size) {
			c.fit = fit{smaller.Size, now}
		}
	}
	if err != nil {
		c.unsent(now, err)
	}
}
