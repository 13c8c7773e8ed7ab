package meter

import (
	"time"

	"changewatch.dev/changewatch/internal/quality"
)

// tenths is a time in tenths of a millisecond.
type tenths uint16

const (
	tenth = 100 * time.Microsecond
	slow  = int(quality.Slow / tenth)
	// idleMinutes is how long a way must go unasked before another may have its place.
	idleMinutes = 15
	// fasterMinutes is how long single replies must be faster to become the usual: they may be of a detour that is not yet found.
	fasterMinutes = 30
	// tripBits sizes a vantage point's table, at 8 bytes a place.
	tripBits = 15
)

// usualTrip is the usual round trip on one way to one hop. Its times are the low bits of minutes.
type usualTrip struct {
	tag              uint16
	rtt              tenths
	asked, confirmed uint16
}

// usualTrips has a place for each way, by its hash. In time it holds those that are asked most.
type usualTrips [1 << tripBits]usualTrip

func newUsualTrips(now quality.Minute, anchors []quality.Anchor) *usualTrips {
	u := new(usualTrips)
	for _, a := range anchors {
		way := wayOf(a)
		*u.place(way) = usualTrip{tag: uint16(way), rtt: tenths(a >> 16), asked: uint16(now), confirmed: uint16(a)}
	}
	return u
}

func (u *usualTrips) place(way uint32) *usualTrip { return &u[way>>(32-tripBits)] }

// find returns nil if the way has no usual round trip.
func (u *usualTrips) find(way uint32, now quality.Minute) *usualTrip {
	t := u.place(way)
	if t.rtt == 0 || t.tag != uint16(way) || quality.Minute(uint16(now)-t.confirmed) > quality.SettleAfter {
		return nil
	}
	return t
}

func (u *usualTrips) learn(way uint32, now quality.Minute, rtt tenths) {
	if t := u.place(way); t.rtt == 0 || t.tag == uint16(way) || uint16(now)-t.asked > idleMinutes {
		*t = usualTrip{uint16(way), rtt, uint16(now), uint16(now)}
	}
}

// follow takes in the median of a minute's replies. The usual never creeps upwards, or a queue that fills slowly would go unseen.
func (t *usualTrip) follow(now quality.Minute, median tenths, replies int) {
	t.asked = uint16(now)
	switch added := int(median) - int(t.rtt); {
	case added >= slow:
	case added > -slow:
		t.rtt, t.confirmed = t.rtt-tenths(max(-added, 0)/2), t.asked
	case replies > seldom || t.asked-t.confirmed > fasterMinutes:
		t.rtt, t.confirmed = median, t.asked
	}
}

func wayOf(a quality.Anchor) uint32 { return uint32(a >> 32) }

func (t *usualTrip) anchor(way uint32) quality.Anchor {
	return quality.Anchor(way)<<32 | quality.Anchor(t.rtt)<<16 | quality.Anchor(t.confirmed)
}
