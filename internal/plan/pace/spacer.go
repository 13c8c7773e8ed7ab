package pace

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// clock counts seconds from when it is first read.
type clock struct{ epoch route.Time }

func (c *clock) second(now route.Time) float64 {
	if c.epoch == 0 {
		c.epoch = now
	}
	return now.Sub(c.epoch).Seconds()
}

// hasRoom reports whether a router that is booked until some second may have another probe.
func (c *clock) hasRoom(now route.Time, booked float64, u Urgency) bool {
	return booked <= c.second(now)+time.Duration(u).Seconds()
}

// after returns until when it is booked with some more. Some work books without asking, and a router does not hold against us what it has dropped seconds ago.
func (c *clock) after(now route.Time, booked, probes, rate float64) float64 {
	second := c.second(now)
	return min(max(booked, second), second+window) + probes/rate
}

// Spacer is a Pacer that hears no replies, for work that comes to most routers. It keeps one number for each. The zero value is ready to use.
type Spacer struct {
	clock
	booked []float64 // by HopID
}

// Take books a probe at a router that may be sent rate of them in a second, if it has room. Router zero always has.
func (s *Spacer) Take(now route.Time, id routeset.HopID, u Urgency, rate float64) bool {
	if id == 0 {
		return true
	}
	if lack := int(id) + 1 - len(s.booked); lack > 0 {
		s.booked = append(s.booked, make([]float64, lack)...)
	}
	free := s.booked[id] == 0 || s.hasRoom(now, s.booked[id], u)
	if free {
		s.booked[id] = s.after(now, s.booked[id], 1, rate)
	}
	return free
}

// Warm is like that of a Pacer.
//
//go:noinline
func (s *Spacer) Warm(ids []routeset.HopID) (sum float64) {
	for i := 0; i < len(ids) && len(s.booked) > 0; i++ {
		sum += s.booked[min(int(ids[i]), len(s.booked)-1)]
	}
	return sum
}
