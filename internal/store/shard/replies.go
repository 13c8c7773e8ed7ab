package shard

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/routeset"
)

const (
	// traceSpan is how long before its end a trace may have measured a hop, unless it says that it took longer.
	traceSpan = 3 * time.Second
	// repliesKept is for how long replies are remembered. Within it, the order in which facts are saved makes no difference.
	// A fact that is saved later still may raise a doubt that a forgotten reply would have lifted, and never the reverse.
	repliesKept = 11 * time.Second
)

// reply is what answered a check, or some of a trace's probes.
type reply struct {
	at   route.Time
	ttls probe.TTLSet
	// hop answered the only one of ttls. It is silent if each was answered by the hop that the stored route has.
	hop    route.Addr
	traced bool
	manner probe.Manner
	// overrun is how much earlier still than traceSpan allows a slow trace may have heard it.
	overrun time.Duration
}

func ttlSet(ttl int) (s probe.TTLSet) {
	s.Add(min(max(ttl, 1), route.MaxHops))
	return s
}

func eachTTL(s probe.TTLSet) iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; s != 0 && yield(bits.TrailingZeros64(uint64(s))+1); s &= s - 1 {
		}
	}
}

// single returns the reply of one hop.
func (p reply) single() Doubt {
	return Doubt{p.at, bits.TrailingZeros64(uint64(p.ttls)) + 1, p.hop, p.manner}
}

// confirms returns the TTLs at which the reply agrees with r, the stored route.
func (p reply) confirms(r route.Route) probe.TTLSet {
	if p.hop.Answers() && r.Expect(p.single().TTL) != p.hop {
		return 0
	}
	return p.ttls
}

// follows reports whether the reply surely came after a time.
func (p reply) follows(t route.Time) bool {
	if p.traced {
		return p.at.Sub(t) >= traceSpan+p.overrun
	}
	return p.at > t
}

// replies holds a vantage point's latest replies, in the order in which they were saved.
type replies struct {
	// all is the end of block, whose start has been dropped.
	all, block []filedReply
	// forgotten is the time of the latest one that was dropped, and dropped counts those.
	forgotten route.Time
	dropped   uint32
	// last holds, for each bucket of paths, the serial number of its latest reply. Those count from 1, and may wrap round.
	last    *[replyBuckets]uint32
	unsaved bool
}

const replyBuckets = 4096

type filedReply struct {
	reply
	dest routeset.Dest
	// before is the serial number of the reply before it in its bucket.
	before uint32
}

func (rs *replies) add(d routeset.Dest, p reply) {
	if rs.last == nil {
		rs.last = new([replyBuckets]uint32)
	}
	if len(rs.all) == cap(rs.all) {
		rs.makeRoom()
	}
	last := &rs.last[d%replyBuckets]
	rs.all, rs.unsaved = append(rs.all, filedReply{p, d, *last}), true
	*last = rs.dropped + uint32(len(rs.all))
}

// makeRoom moves the replies to the start of their block, or of a new one if their number has changed much.
// Left to append, they would take a new block every two seconds.
func (rs *replies) makeRoom() {
	if n := len(rs.all) + 8; len(rs.block) < n+n/8 || len(rs.block) > 2*n {
		rs.block = make([]filedReply, n+n/3)
	}
	rs.all = rs.block[:copy(rs.block, rs.all)]
}

// forget drops the replies that are long before a new one, or that claim to be from long after now.
func (rs *replies) forget(next, now route.Time) {
	for len(rs.all) > 0 && (next.Sub(rs.all[0].at) > repliesKept || rs.all[0].at.Sub(now) > repliesKept) {
		rs.forgotten = max(rs.forgotten, min(rs.all[0].at, now))
		rs.all, rs.dropped, rs.unsaved = rs.all[1:], rs.dropped+1, true
	}
}

// void makes the replies on some paths say nothing.
func (rs *replies) void(paths *roaring.Bitmap) {
	for i, p := range rs.all {
		if paths.Contains(uint32(p.dest)) {
			rs.all[i].reply, rs.unsaved = reply{at: p.at}, true
		}
	}
}

// of visits a path's replies, which may be modified, from the last that was saved.
func (rs *replies) of(d routeset.Dest) iter.Seq[*reply] {
	return func(yield func(*reply) bool) {
		if rs.last == nil {
			return
		}
		for end, i := uint32(len(rs.all)), rs.last[d%replyBuckets]-rs.dropped-1; i < end; end, i = i, rs.all[i].before-rs.dropped-1 {
			if rs.all[i].dest == d && !yield(&rs.all[i].reply) {
				return
			}
		}
	}
}

// clone returns a copy that is good only for encoding.
func (rs *replies) clone() replies {
	return replies{all: slices.Clone(rs.all), forgotten: rs.forgotten}
}

func (rs *replies) encode() []byte {
	var w blob.Writer
	w.Int(int64(rs.forgotten))
	w.Len(len(rs.all))
	last := rs.forgotten
	for _, p := range rs.all {
		w.Uint(uint64(p.dest))
		w.Int(int64(p.at - last))
		w.Uint(uint64(p.ttls))
		w.Addr(p.hop)
		w.Uint(uint64(p.overrun.Milliseconds())<<3 | uint64(p.manner&3)<<1 | bitIf(p.traced, 1))
		last = p.at
	}
	return w
}

func (rs *replies) decode(value []byte) error {
	in := blob.NewReader(value)
	rs.forgotten = route.Time(in.Int())
	at := rs.forgotten
	for range in.Len() {
		d := routeset.Dest(in.Uint())
		at += route.Time(in.Int())
		ttls, hop, how := probe.TTLSet(in.Uint()), in.Addr(), in.Uint()
		rs.add(d, reply{at, ttls, hop, how&1 != 0, probe.Manner(how >> 1 & 3), time.Duration(how>>3) * time.Millisecond})
	}
	rs.unsaved = false
	return in.End()
}
