package watched

import (
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
)

// Gaps are joined while there are more than these. One of each reason, ended and not, may still take more bytes.
const (
	mostPathGaps  = 64
	mostPathBytes = 64 << 10
)

// Paths holds the gaps that concern only some of a vantage point's paths. It never changes.
type Paths struct {
	// Covered are the paths that have a route and may be probed. Those that are neither here nor in a gap that lasts have never been.
	Covered *roaring.Bitmap `cbor:"1,keyasint"`
	Gaps    []Gap           `cbor:"2,keyasint,omitempty"`
	// Allowed is when an exclusion last ended.
	Allowed route.Time `cbor:"3,keyasint,omitempty"`
}

// NoPaths returns the record of a vantage point that has never had a route.
func NoPaths() *Paths { return &Paths{Covered: roaring.New()} }

// With returns the record once the paths that have a route, are excluded, or whose probes cannot be sent have changed at a time.
// If that changes nothing it returns p.
func (p *Paths) With(at route.Time, routed, excluded, unsent *roaring.Bitmap) *Paths {
	// As a rule all is as it was, which shows without making a bitmap.
	if all := routed.GetCardinality(); !slices.ContainsFunc(p.Gaps, func(g Gap) bool { return g.To == forever }) &&
		!routed.Intersects(excluded) && !routed.Intersects(unsent) && p.Covered.GetCardinality() == all && p.Covered.AndCardinality(routed) == all {
		return p
	}
	covered := roaring.AndNot(routed, excluded)
	lasting := map[Reason]*roaring.Bitmap{Excluded: roaring.And(routed, excluded), Removed: roaring.AndNot(p.known(), routed), Blind: roaring.And(covered, unsent)}
	covered.AndNot(unsent)
	next, changed := &Paths{Covered: covered, Allowed: p.Allowed}, !roaring.Xor(covered, p.Covered).IsEmpty() // Equals compares runs with other containers one by one
	for _, g := range p.Gaps {
		if g.To == forever {
			over := roaring.AndNot(g.Paths, lasting[g.Reason])
			if lasting[g.Reason].AndNot(g.Paths); !over.IsEmpty() {
				if changed = true; g.Reason == Excluded {
					next.Allowed = at
				}
				next.add(g.within(0, at), over)
				next.add(g, roaring.AndNot(g.Paths, over))
				continue
			}
		}
		next.Gaps = append(next.Gaps, g)
	}
	if !changed && lasting[Excluded].IsEmpty() && lasting[Blind].IsEmpty() {
		return p
	}
	next.add(Gap{To: at, Reason: Undiscovered}, roaring.AndNot(routed, p.known()))
	for _, why := range []Reason{Excluded, Removed, Blind} {
		next.add(Gap{From: at, To: forever, Reason: why}, lasting[why])
	}
	for next.Covered = compact(covered); next.overfull() && next.joinNearest(); {
		continue
	}
	return next
}

// known returns the paths that have ever had a route.
func (p *Paths) known() *roaring.Bitmap {
	all := p.Covered.Clone()
	for _, g := range p.Gaps {
		if g.To == forever {
			all.Or(g.Paths)
		}
	}
	return all
}

// compact gives equal sets equal bytes, however they were made, so that replicas join the same gaps.
func compact(paths *roaring.Bitmap) *roaring.Bitmap {
	paths = roaring.BitmapOf(paths.ToArray()...)
	paths.RunOptimize()
	return paths
}

func (p *Paths) add(g Gap, paths *roaring.Bitmap) {
	if !paths.IsEmpty() && g.length() > 0 {
		g.Paths = compact(paths)
		p.Gaps = append(p.Gaps, g)
	}
}

func (p *Paths) overfull() bool {
	var bytes uint64
	for _, g := range p.Gaps {
		bytes += g.Paths.GetSerializedSizeInBytes()
	}
	return len(p.Gaps) > mostPathGaps || bytes > mostPathBytes
}

// joinNearest makes one of the two like gaps with which least watching is lost. It reports false if no two are alike.
func (p *Paths) joinNearest() bool {
	first, second, least := 0, 0, math.Inf(1)
	for i, a := range p.Gaps {
		for j, b := range p.Gaps[:i] {
			if a.Reason != b.Reason || (a.To == forever) != (b.To == forever) {
				continue
			}
			length := max(a.To, b.To) - min(a.From, b.From)
			loss := func(g Gap) float64 { return float64(float64(length-g.length()) * float64(g.Paths.GetCardinality())) }
			if sum := loss(a) + loss(b); sum < least {
				first, second, least = j, i, sum
			}
		}
	}
	if second == 0 {
		return false
	}
	a, b := p.Gaps[first], p.Gaps[second]
	p.Gaps[first] = Gap{min(a.From, b.From), max(a.To, b.To), a.Reason, a.InPart || b.InPart || least > 0, compact(roaring.Or(a.Paths, b.Paths))}
	p.Gaps = slices.Delete(p.Gaps, second, second+1)
	return true
}

// Without returns the record less the gaps that had ended by a time. If there are none it returns p.
func (p *Paths) Without(before route.Time) *Paths {
	ended := func(g Gap) bool { return g.To <= before }
	if !slices.ContainsFunc(p.Gaps, ended) {
		return p
	}
	return &Paths{p.Covered, slices.DeleteFunc(slices.Clone(p.Gaps), ended), p.Allowed}
}

// AllowedAfter returns when a path's exclusion ended, if that was after a time, and otherwise zero.
func (p *Paths) AllowedAfter(path uint32, after route.Time) (at route.Time) {
	if p.Allowed <= after {
		return 0
	}
	for _, g := range p.Gaps {
		if g.Reason == Excluded && g.To > after && g.To != forever && g.Paths.Contains(path) {
			at = max(at, g.To)
		}
	}
	return at
}

// TrackedAfter returns the removed paths that may still have been tracked after a time.
func (p *Paths) TrackedAfter(at route.Time) *roaring.Bitmap { return p.lasting(Removed, at) }

// Unsent returns the paths whose probes cannot be sent.
func (p *Paths) Unsent() *roaring.Bitmap { return p.lasting(Blind, 0) }

func (p *Paths) lasting(why Reason, after route.Time) *roaring.Bitmap {
	paths := roaring.New()
	for _, g := range p.Gaps {
		if g.Reason == why && g.To == forever && g.From > after {
			paths.Or(g.Paths)
		}
	}
	return paths
}
