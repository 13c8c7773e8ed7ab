// Package quality makes figures of delay and loss, by link and by label, from what the shards' meters report each minute.
//
// It only listens: nothing here sends or chooses a probe. It has no socket, disk or clock.
package quality

import (
	"cmp"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// Slow is by how much a round trip must exceed its usual one to count as slow.
	Slow = 10 * time.Millisecond
	// SettleAfter is how long a round trip must stay slow to become the usual one.
	SettleAfter Minute = 6 * 60
	// lateResults is how long the last results of a minute are waited for.
	lateResults = 3 * time.Second
)

// Minute counts minutes since 1970.
type Minute uint32

// MinuteOf returns the minute that holds a time.
func MinuteOf(t route.Time) Minute { return Minute(t / 60_000) }

// Due returns the latest minute that can be judged.
func Due(now route.Time) Minute { return MinuteOf(now.Add(-lateResults)) - 1 }

// Start returns its first moment.
func (m Minute) Start() route.Time { return route.Time(m) * 60_000 }

// Link is known by the address at its far end, since a router answers from the port by which a probe came in.
type Link struct {
	_   struct{} `cbor:",toarray"`
	Hop route.Addr
	// Onward says that the far end never answers or is a destination, and that Hop is the near one.
	Onward bool
	// VP is set if Hop is a private address.
	VP route.VP
}

// Compare orders links.
func (l Link) Compare(o Link) int {
	if l.Hop != o.Hop || l.Onward == o.Onward {
		return cmp.Or(l.Hop.Compare(o.Hop), cmp.Compare(l.VP, o.VP))
	}
	if l.Onward {
		return 1
	}
	return -1
}

// Symptom is a way in which a probe may fare badly.
type Symptom int

// The symptoms.
const (
	Delay Symptom = iota
	Loss
	Symptoms
)

// Count says how many probes could have shown a symptom, and how many did.
type Count struct {
	_       struct{} `cbor:",toarray"`
	Of, Bad uint32
}

// Share is the part that did.
func (c Count) Share() float64 { return float64(c.Bad) / float64(max(c.Of, 1)) }

// Plus returns the sum.
func (c Count) Plus(o Count) Count { return Count{Of: c.Of + o.Of, Bad: c.Bad + o.Bad} }

// Tally is how some probes fared. Its times are sums, in milliseconds.
type Tally struct {
	_      struct{} `cbor:",toarray"`
	Counts [Symptoms]Count
	// AddedSlow is by how much the slow ones exceeded their usual round trips, and AddedRest the others.
	AddedSlow, AddedRest float32
	Replies              uint32
	RTT                  float32
}

// Add takes in another.
func (t *Tally) Add(o *Tally) {
	t.Counts[Delay], t.Counts[Loss] = t.Counts[Delay].Plus(o.Counts[Delay]), t.Counts[Loss].Plus(o.Counts[Loss])
	t.AddedSlow, t.AddedRest, t.Replies, t.RTT = t.AddedSlow+o.AddedSlow, t.AddedRest+o.AddedRest, t.Replies+o.Replies, t.RTT+o.RTT
}

// Crossing is how the probes fared that crossed a link.
type Crossing struct {
	_    struct{} `cbor:",toarray"`
	Link Link
	// Near is a hop that answered just before it on some route, and Depth its TTL there.
	Near  route.Addr
	Depth uint8
	VPs   uint32
	// At has the probes that were aimed at its far end, and Beyond those for later hops.
	At, Beyond Tally
	// Pressed is the loss at a far end that was asked so often that it may have run out of replies. No tally has it.
	Pressed Count
	// Strayed counts the probes that were answered by another hop than the stored route's. No tally has them either.
	// Replaced counts those of them that were aimed at its far end.
	Strayed, Replaced uint32
}

func (c *Crossing) add(o *Crossing) {
	c.At.Add(&o.At)
	c.Beyond.Add(&o.Beyond)
	c.Near, c.VPs, c.Pressed = cmp.Or(c.Near, o.Near), c.VPs+o.VPs, c.Pressed.Plus(o.Pressed)
	c.Strayed, c.Replaced = c.Strayed+o.Strayed, c.Replaced+o.Replaced
}

// left reports whether the probes that should have crossed it seem to have gone another way.
func (c *Crossing) left() bool {
	return 5*c.Strayed > c.At.Replies+c.Beyond.Replies || c.Replaced > 1 && 3*c.Replaced > c.At.Replies
}

// silentStrays estimates how many of Beyond's losses are none. A probe that leaves its route, as at a per-packet balancer,
// looks lost if it meets a silent hop there. That is taken to happen as often as another hop answers.
func (c *Crossing) silentStrays() uint32 {
	loss := c.Beyond.Counts[Loss] // which leaves out pressed hops, as Strayed does not
	return uint32(uint64(c.Strayed-c.Replaced) * uint64(loss.Of-loss.Bad) / uint64(max(c.Beyond.Replies, 1)))
}

// own counts every probe of the far end. Its router can only add to a symptom, so they may clear a link, but not blame it.
func (c *Crossing) own(s Symptom) Count {
	if s == Loss {
		return c.At.Counts[s].Plus(c.Pressed)
	}
	return c.At.Counts[s]
}

func (c *Crossing) all(s Symptom) Count { return c.At.Counts[s].Plus(c.Beyond.Counts[s]) }

// Witness is the way to one hop, on which some probes fared badly.
type Witness struct {
	_ struct{} `cbor:",toarray"`
	// Links are indexes into Report.Links.
	Links []uint32
	Bad   [Symptoms]uint32
	// AtLast says that the hop is the far end of the last of them.
	AtLast bool
}

// Anchor is one usual round trip of a vantage point, in the meter's own packing. Its low 16 bits are those of the minute in which it was last seen.
type Anchor uint64

// later returns it as if it had been seen some minutes later.
func (a Anchor) later(by Minute) Anchor { return a&^0xffff | Anchor(uint16(a)+uint16(by)) }

// Question asks a shard's meter for its report on a minute.
type Question struct {
	Shard  int    `cbor:"1,keyasint"`
	Minute Minute `cbor:"2,keyasint"`
	// Slowed are the links behind which no round trip is usual.
	Slowed []Link `cbor:"3,keyasint,omitempty"`
	// Anchors are what the shard's meter last reported, for a new one to start from.
	Anchors map[route.VP][]Anchor `cbor:"4,keyasint,omitempty"`
	// Lossy are the other degraded links. Those and the slowed ones are reported however few probes cross them.
	Lossy []Link `cbor:"5,keyasint,omitempty"`
}

// Report is one shard's minute.
type Report struct {
	// Whole says that one leader listened throughout.
	Whole     bool              `cbor:"1,keyasint,omitempty"`
	All       Tally             `cbor:"2,keyasint"`
	Links     []Crossing        `cbor:"3,keyasint,omitempty"`
	Witnesses []Witness         `cbor:"4,keyasint,omitempty"`
	Labels    map[string]*Tally `cbor:"5,keyasint,omitempty"`
	// Anchors keep the next leader from taking a slow link's round trips for usual.
	Anchors map[route.VP][]Anchor `cbor:"6,keyasint,omitempty"`
	// Unrationed is, for each of Links, the part of the loss beyond it that was of replies which nobody rations.
	Unrationed []Count `cbor:"7,keyasint,omitempty"`
}
