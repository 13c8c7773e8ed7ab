package shard

import (
	"iter"
	"math"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A read of memory that depends on the one before takes four times as long as one of many side by side.
// So what is kept of some paths is fetched together, before any of them is worked on. No answer depends on that.

// warmAtOnce is how many paths are fetched ahead, which keeps the lists of them off the heap.
const warmAtOnce = 64

// noDest stands for an address that the shard has no number for.
const noDest routeset.Dest = math.MaxUint32

// warmResults fetches what storing up to warmAtOnce results will read, and appends the path of each.
func (v *VantagePoint) warmResults(results []probe.Result, wants []routeset.Want) []routeset.Want {
	dests := make([]route.Addr, 0, warmAtOnce)
	for i := range results {
		dests = append(dests, results[i].Dest)
	}
	v.table.WarmDests(dests)
	for i := range results {
		d, known := v.table.DestOf(dests[i])
		if !known {
			d = noDest
		}
		wants = append(wants, routeset.Want{Set: v.Routes, Dest: d, TTL: int(results[i].TTL)})
		if t := results[i].Trace; t != nil {
			v.table.WarmHops(t.Route.Hops)
		}
	}
	v.replies.warm(wants)
	v.warm(wants)
	return wants
}

// warm fetches up to warmAtOnce paths' routes and records. Of a route that is in question it fetches all.
func (v *VantagePoint) warm(wants []routeset.Want) {
	v.flags.Warm(wants)
	whole := make([]routeset.Dest, 0, warmAtOnce)
	for i := range wants {
		if w := &wants[i]; w.TTL == 0 || v.questioned(w.Dest) || v.awaitsFreezing(w.Dest) {
			w.TTL, whole = 0, append(whole, w.Dest)
		}
	}
	v.notes.doubts.latest.Warm(whole, v.notes.doubts.marks)
	v.suspicions.single.at.Warm(whole, v.suspicions.single.marks)
	v.courses.at.Warm(whole, v.courses.marks)
	routeset.Warm(wants)
	v.suspicions.single.warmRecords(whole)
	v.courses.warmRecords(whole)
}

// warmPaths is warm for any number of paths.
func (v *VantagePoint) warmPaths(dests []routeset.Dest) {
	for wants := make([]routeset.Want, 0, warmAtOnce); len(dests) > 0; dests, wants = dests[len(wants):], wants[:0] {
		for _, d := range dests[:min(len(dests), warmAtOnce)] {
			wants = append(wants, routeset.Want{Set: v.Routes, Dest: d})
		}
		v.warm(wants)
	}
}

// warmed visits some paths in order, and fetches them ahead. The bitmap must not change meanwhile.
func (v *VantagePoint) warmed(paths *roaring.Bitmap) iter.Seq[routeset.Dest] {
	return func(yield func(routeset.Dest) bool) {
		var rest roaring.IntIterator
		for rest.Initialize(paths); rest.HasNext(); {
			some := make([]routeset.Dest, 0, warmAtOnce)
			for len(some) < warmAtOnce && rest.HasNext() {
				some = append(some, routeset.Dest(rest.Next()))
			}
			if len(some) > 1 {
				v.warmPaths(some)
			}
			for _, d := range some {
				if !yield(d) {
					return
				}
			}
		}
	}
}

// warmFates fetches the routes of some changes' paths.
func (s *State) warmFates(fates []Fate) {
	wants := make([]routeset.Want, 0, warmAtOnce)
	for _, f := range fates[:min(len(fates), warmAtOnce)] {
		if vp := s.VP(f.Change.VP); vp != nil {
			wants = append(wants, routeset.Want{Set: vp.Routes, Dest: f.Change.Dest})
		}
	}
	routeset.Warm(wants)
}

// What these return only keeps the compiler from dropping the reads.

//go:noinline
func (s *listedShelf) warmRecords(dests []routeset.Dest) (sum int) { //nolint:unparam // as above
	for _, d := range dests {
		if s.has(d) {
			at, _ := s.at.Get(d)
			sum += int(s.log[at])
		}
	}
	return sum
}

//go:noinline
func (rs *replies) warm(wants []routeset.Want) (sum uint32) {
	if len(rs.all) == 0 {
		return 0
	}
	for _, w := range wants {
		sum += rs.last[w.Dest%replyBuckets]
	}
	// About as many are dropped as are added.
	ahead := rs.all[len(rs.all):cap(rs.all)]
	for i := range min(len(wants), len(rs.all), len(ahead)) {
		sum += rs.all[i].before + ahead[i].before
	}
	return sum
}
