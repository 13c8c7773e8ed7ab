package alike

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// A sorting of 250,000 destinations takes a megabyte or two. So a shard names the sortings that it has in every
// report, and one is sent only when the other side lacks it. Neither side need know that the other is new.

// Offer is a shard's word to the pool.
type Offer struct {
	// Own and Pooled are the digests of its own sorting, and of the pool's that it has.
	Own    uint64 `cbor:"1,keyasint,omitempty"`
	Pooled uint64 `cbor:"2,keyasint,omitempty"`
	// Sorting is its own, if that was wanted.
	Sorting *Sorting `cbor:"3,keyasint,omitempty"`
}

// Answer is the pool's to an Offer.
type Answer struct {
	// Wanted asks for the shard's own sorting.
	Wanted bool `cbor:"1,keyasint,omitempty"`
	// Pooled is sent to a shard that lacks it.
	Pooled *Sorting `cbor:"2,keyasint,omitempty"`
}

const (
	// Roll calls share the way. So transferGap spaces the transfers of all shards, beyond a first run,
	// and one that has not arrived is repeated ever more slowly.
	transferGap, transferRun = 100 * time.Millisecond, 800 * time.Millisecond
	firstRetry, lastRetry    = 2 * time.Second, 10 * time.Minute
	// patience is how long a new pool waits for all shards' sortings, beyond the time that their transfers take.
	// The shards have the last pool's meanwhile, which is better than one of a few shards.
	patience = 10 * time.Second
	// restEach, for each shard, passes between two merges. During an import, some shard always has a new sorting.
	restEach = time.Second
	// stepWork takes a few milliseconds.
	stepWork = 64_000
)

// Pool merges the shards' sortings. It is not safe for concurrent use.
type Pool struct {
	shards []member
	pooled *Sorting
	merger *Merger
	// outdated says that some sorting has come since the last merge began. due is when the next may.
	outdated bool
	due      route.Time
	// booked is the time until which transfers are spoken for.
	booked route.Time
}

type member struct {
	sorting *Sorting
	// asked and sent are the transfers from it and to it that have not arrived.
	asked, sent transfer
}

type transfer struct {
	at   route.Time
	wait time.Duration
}

// NewPool returns one that has heard from none of the shards.
func NewPool(now route.Time, shards int) *Pool {
	return &Pool{shards: make([]member, shards), due: now.Add(patience + time.Duration(shards)*transferGap)}
}

// Exchange takes in a shard's offer, and answers it.
func (p *Pool) Exchange(now route.Time, shard int, o Offer) (a Answer) {
	m := &p.shards[shard]
	if o.Sorting != nil {
		m.sorting, m.asked, p.outdated = o.Sorting, transfer{}, p.outdated || o.Sorting.ID() != m.sorting.ID()
	}
	if o.Own == 0 {
		return a // it has no atlas yet, or is of a release that knows no sortings
	}
	if p.pooled == nil || o.Pooled == p.pooled.ID() {
		m.sent = transfer{}
	} else if p.book(now, &m.sent) {
		a.Pooled = p.pooled
	}
	a.Wanted = o.Own != m.sorting.ID() && p.book(now, &m.asked)
	return a
}

func (p *Pool) book(now route.Time, last *transfer) bool {
	if p.booked > now || now < last.at.Add(last.wait) {
		return false
	}
	p.booked, *last = max(p.booked, now.Add(-transferRun)).Add(transferGap), transfer{now, min(max(2*last.wait, firstRetry), lastRetry)}
	return true
}

// Work does a few milliseconds of merging, if any is due.
func (p *Pool) Work(now route.Time) {
	lacking := func(m member) bool { return m.sorting == nil }
	if p.merger == nil && p.outdated && (now >= p.due || p.pooled == nil && !slices.ContainsFunc(p.shards, lacking)) {
		var from []*Sorting
		for _, m := range p.shards {
			if m.sorting != nil && len(m.sorting.Splits) > 0 {
				from = append(from, m.sorting)
			}
		}
		p.merger, p.outdated = Merge(from), false
	}
	if p.merger == nil {
		return
	}
	if merged := p.merger.Step(stepWork); merged != nil {
		p.pooled, p.merger, p.due = merged, nil, now.Add(time.Duration(len(p.shards))*restEach)
	}
}

// Shard is a shard leader's side of the exchange.
type Shard struct {
	// Pooled is the latest that any pool has sent, or nil.
	Pooled *Sorting
	wanted bool
}

// Offer returns what the next report says, given the shard's own sorting, which may be nil.
func (s *Shard) Offer(own *Sorting) Offer {
	o := Offer{Own: own.ID(), Pooled: s.Pooled.ID()}
	if s.wanted {
		o.Sorting, s.wanted = own, false
	}
	return o
}

// Hear takes the pool's answer.
func (s *Shard) Hear(a Answer) {
	if s.wanted = a.Wanted; a.Pooled != nil {
		s.Pooled = a.Pooled
	}
}
