package probe

import "time"

// Timing is what a check shows of delay and loss, or zero. It is packed, since nearly every result has one.
type Timing uint32

const rationedBit = 1 << 7

// NewTiming takes a round trip of 16 s at most.
func NewTiming(rtt time.Duration, first uint8, rationed bool) Timing {
	t := Timing(rtt.Microseconds())<<8 | Timing(first)
	if rationed {
		t |= rationedBit
	}
	return t
}

// RTT is the round trip of the answered probe.
func (t Timing) RTT() time.Duration { return time.Duration(t>>8) * time.Microsecond }

// First is the TTL that was asked first.
func (t Timing) First() uint8 { return uint8(t % rationedBit) }

// Rationed says that a destination answers this prober with an ICMP error, which hosts ration.
func (t Timing) Rationed() bool { return t&rationedBit != 0 }
